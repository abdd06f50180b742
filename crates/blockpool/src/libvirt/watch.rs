//! The process that stays with a VM from `prepare` until it runs here and has its stamp.

use super::domain::Uuid;
use super::stamp::Stamp;
use super::virsh::{self, VirshError};
use crate::commands::Operator;
use crate::manager::background::log;
use crate::manager::ending::end_all;
use crate::manager::ledger::Step;
use crate::manager::site::{Manager, Site};
use anyhow::{Result, bail};
use std::path::Path;
use std::time::Duration;
use tokio::time::sleep;

/// A VM that is saved sooner than this after its migration may lack its stamp.
const POLL: Duration = Duration::from_millis(100);
/// libvirt is being restarted, or is busy with this VM.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

/// How a qcow2 file of version 3 begins. Earlier ones have no bitmaps.
const QCOW2_V3: &[u8] = b"QFI\xfb\0\0\0\x03";
/// The last byte of the header's `autoclear_features`, whose lowest bit says that it has bitmaps.
const BITMAPS_BYTE: usize = 95;

/// `overlays` are those of its disks that QEMU writes as qcow2.
pub async fn watch(config: &Path, vm: &Uuid, is_incoming: bool, overlays: &[String]) -> Result<()> {
    let site = Site::load(config, Manager::Libvirt)?;
    let (mut stamped, mut operator) = (Stamp::default(), None);
    loop {
        let stamp = site.ledger.stamp(vm)?;
        if stamp.0.is_empty() || stamp == stamped {
            return Ok(());
        }
        // A change of the metadata would wait for the whole migration, on one of the few threads that libvirt needs to
        // finish it. It may wait for a start, and so is ahead of any save.
        let outcome = match if is_incoming { virsh::is_arriving(vm) } else { Ok(false) } {
            Ok(false) => virsh::set_stamp(vm, &stamp.to_xml()?).map(|()| stamped = stamp),
            Ok(true) => {
                if let Ok(Some(disk)) = deadlocked(&site, &mut operator, &stamp, overlays).await {
                    log(&format!("the migration of VM {vm} is made to fail: {}", bitmap_refusal(disk)));
                    return end_all(&site, vm, Step::Detach).await;
                }
                sleep(POLL).await;
                Ok(())
            }
            Err(error) => Err(error),
        };
        match outcome {
            Ok(()) => {}
            Err(VirshError::Failed(_)) => sleep(RETRY_PAUSE).await,
            Err(error) => bail!("{error}; if VM {vm} is saved, it can't be restored"),
        }
    }
}

/// QEMU stores a new bitmap only in the migration's last step, too late for `prepare` to see it. The destination then
/// marks it as in use before it lets the source end, and that write waits for the source's end (A5).
async fn deadlocked<'a>(
    site: &Site,
    operator: &mut Option<Operator>,
    stamp: &Stamp,
    overlays: &'a [String],
) -> Result<Option<&'a str>> {
    for (disk, token) in overlays.iter().filter_map(|disk| Some((disk, stamp.token(disk)?))) {
        let operator = match operator {
            Some(operator) => operator,
            None => operator.insert(site.operator().await?),
        };
        if has_bitmaps(operator, disk).await? && operator.waits_for_handover(token).await? {
            return Ok(Some(disk));
        }
    }
    Ok(None)
}

pub async fn has_bitmaps(operator: &Operator, disk: &str) -> Result<bool> {
    let header = operator.header_of(disk).await?;
    Ok(header.starts_with(QCOW2_V3) && header.get(BITMAPS_BYTE).is_some_and(|byte| byte & 1 != 0))
}

pub fn bitmap_refusal(disk: &str) -> String {
    format!(
        "the qcow2 on disk {disk} has a persistent bitmap, which the destination would have to write while the source \
         still has the disk; remove it with `virsh checkpoint-delete`, or stop the VM to move it"
    )
}
