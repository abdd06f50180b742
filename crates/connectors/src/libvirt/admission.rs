//! Whether a VM may have a disk. Nothing here changes a disk.

use super::domain::{Domain, Layer, Uuid};
use super::lineage::is_only_read_since;
use super::stamp::{SaveNames, Stamp};
use super::wanted::Wanted;
use crate::manager::site::Site;
use anyhow::{Result, bail, ensure};
use blockpool_admin::{AttachMode, Operator};
use blockpool_block::{Attachments, Token};
use blockpool_cluster::etcd::Versions;
use blockpool_disk::Head;

pub const BOOT: &str = "boot the VM afresh, with `virsh start --force-boot` if it has a managed save";

pub const OLD_LIBVIRT: &str = "libvirt before 10.5 doesn't tell its hooks that a VM has migrated, so the disks would never \
    be handed over; upgrade libvirt on both hosts, or stop the VM and start it here";

/// A save without etcd can only guess the version of the VM's read-only disks. It keeps just these bits of that, which shows
/// a restore that it is a guess.
pub const GUESSED_VERSION: u64 = 0xffff_ffff;

/// How a qcow2 file of version 3 begins. Earlier ones have no bitmaps.
const QCOW2_V3: &[u8] = b"QFI\xfb\0\0\0\x03";
/// The last byte of the header's `autoclear_features`, whose lowest bit says that it has bitmaps.
const BITMAPS_BYTE: usize = 95;

pub fn for_boot(domain: &Domain, Wanted { disk, layer, .. }: &Wanted, head: &Head) -> Result<AttachMode> {
    ensure!(
        !(domain.restarts_on_poweroff && head.switches.auto_reset && layer.is_written()),
        "disk {disk} has auto-reset, but with <on_poweroff>restart</on_poweroff> libvirt tells of no shutdown, so the next \
         user would get the last one's data; remove that setting, and start the VM again after each shutdown"
    );
    Ok(AttachMode::Start)
}

/// An internal snapshot holds the VM's own disks, but not those that it only reads.
pub fn for_revert(snapshot: &Stamp, shared: &Versions) -> Result<()> {
    for (name, version) in shared {
        ensure!(
            snapshot.shared.get(name).is_none_or(|then| then == version),
            "{name} has changed since the VM of this snapshot got it, and the guest would mix the two contents; if that \
             is certain to do no harm, put the name from `blockpool disk uri` in its place with `virsh snapshot-edit`, \
             or in the file for `virsh create`, and otherwise {BOOT}"
        );
    }
    Ok(())
}

/// Nor does any snapshot hold an attached disk that is read-only, or lies under an overlay.
pub fn for_revert_on(snapshot: &Stamp, Wanted { disk, layer, .. }: &Wanted, head: &Head) -> Result<()> {
    let then = snapshot.token(disk).filter(|_| snapshot.has_lineage && !layer.is_written());
    ensure!(
        then.is_none_or(|then| is_only_read_since(then, head.version())),
        "disk {disk} has been reset or has had a writer since this snapshot, which doesn't hold it, so the guest would mix \
         two contents; if that is certain to do no harm, remove lineage=\"yes\" with `virsh snapshot-edit`, or from the \
         file for `virsh create`, and otherwise {BOOT}"
    );
    Ok(())
}

/// The memory may also fit the content that a failed boot has kept.
pub async fn for_restore(
    site: &Site,
    operator: &Operator,
    domain: &Domain,
    disk: &str,
    head: &Head,
    saved: &Stamp,
    managed_save: Option<Token>,
) -> Result<AttachMode> {
    let judge = |attachments| judge_memory(site, operator, domain, disk, attachments, saved, managed_save);
    let verdict = judge(head.attachments).await;
    if verdict.is_err()
        && let Some(kept) = operator.kept(disk).await?
        && let Ok(mode) = judge(Attachments { last_writer: Some(kept), ..Attachments::default() }).await
    {
        return Ok(mode);
    }
    verdict
}

pub fn has_been_in_use(disks: &str) -> String {
    format!("disk {disks} has been in use since this memory was saved, and resuming could corrupt it; {BOOT}")
}

async fn judge_memory(
    site: &Site,
    operator: &Operator,
    domain: &Domain,
    disk: &str,
    Attachments { current, last_writer, .. }: Attachments,
    saved: &Stamp,
    managed_save: Option<Token>,
) -> Result<AttachMode> {
    let SaveNames { unconfirmed: token, certain: memory_token } = saved.save_names(&domain.uuid, disk);
    let shared = site.shared_by(domain);
    let mut versions = operator.versions_for_restore(disk, &shared).await?.to_vec();
    let present = versions[0];
    versions.extend([present & GUESSED_VERSION, 0]);
    let files = [0, managed_save.map_or(0, |file| file.0)];
    let mut names =
        Vec::from_iter(versions.iter().flat_map(|version| files.map(|file| Token(memory_token.0 ^ version ^ file))));
    names.push(site.ledger.stand_in(&domain.uuid, disk, memory_token)?);
    // A current token that is not the last writer is that of a restore whose guest is not known to have written.
    if let Some(after) = last_writer.filter(|last| names.contains(last))
        && current.is_none_or(|current| current.token != after)
    {
        return Ok(AttachMode::Reserve { after });
    }
    let last_writer = current.map(|current| current.token).or(last_writer);
    let state = if current.is_some() { "is still attached" } else { "was detached without this save" };
    let confirm = |last_token: Token, version: u64| {
        let saved_token = Token(memory_token.0 ^ version);
        format!("run `blockpool libvirt confirm-save {disk} {last_token} {saved_token}`, and otherwise {BOOT}")
    };
    // A restored VM that has written nothing has left its disk's last writer as it was.
    let version_of = |last: Token| if saved.resumed.get(disk) == Some(&last) { 0 } else { last.0 ^ token.0 };
    if let Some(last) = last_writer.filter(|last| versions.contains(&version_of(*last))) {
        bail!(
            "disk {disk} {state}, so its VM may have run on since this memory was saved; if it is certain that it has \
             not, {}",
            confirm(last, version_of(last))
        );
    }
    let is_guess = |last: Token| [token, memory_token].iter().any(|it| it.0 ^ last.0 <= GUESSED_VERSION);
    ensure!(
        saved.token(disk).is_some() || last_writer.is_some_and(is_guess),
        "this saved memory names no token of disk {disk}, which may have changed since; {BOOT}"
    );
    let others = String::from_iter(shared.iter().map(|name| format!(" or {name}")));
    if let Some(last) = last_writer.filter(|last| is_guess(*last)) {
        bail!(
            "disk {disk}{others} has been in use since this memory was saved, or only before that, which is not known \
             since etcd was down; if it is certain that none has changed since, {}",
            confirm(last, present)
        );
    }
    bail!(has_been_in_use(&format!("{disk}{others}")))
}

pub async fn for_migration(
    site: &Site,
    operator: &Operator,
    vm: &Uuid,
    wanted: &Wanted,
    head: &Head,
    source: &Stamp,
) -> Result<AttachMode> {
    let Wanted { disk, layer, .. } = wanted;
    ensure!(!source.cannot_migrate, OLD_LIBVIRT);
    let Some(source) = source.token(disk) else {
        // The migration copies the storage to it.
        let is_new = !head.marks.used && head.content_since <= 1;
        // The VM doesn't run here, so a token on this host is that of a try which has ended.
        let here = operator.id_of_host(&site.host).await?;
        let has_failed_copy =
            head.attachments.last_writer == Some(vm.failed_copy()) && head.attachments.iter().all(|it| it.host == here);
        ensure!(
            head.attachments.is_empty() && is_new || has_failed_copy,
            "the XML of the VM that migrates names no token of disk {disk}, so it may have lost that disk; make the file \
             for --xml from `virsh dumpxml --migratable`, without --inactive. If the VM has only just got the disk, \
             repeat this. If its storage is to be copied there, give it a new disk"
        );
        return Ok(AttachMode::Reserve { after: vm.failed_copy() });
    };
    ensure!(
        head.attachments.current.is_some_and(|current| current.token == source),
        "the VM that migrates doesn't have disk {disk}, since its token {source} is not the current one; see \
         `blockpool status`"
    );
    // That write comes after libvirt has begun to call the VM running, when it is too late to make the migration fail.
    ensure!(
        *layer != Layer::Qcow2Variables,
        "disk {disk} holds the firmware's variables as a qcow2, which the destination would have to write while the \
         source still has the disk; keep them raw, or stop the VM to move it"
    );
    ensure!(*layer != Layer::Qcow2 || !has_bitmaps(operator, disk).await?, bitmap_refusal(disk));
    Ok(AttachMode::Incoming { from: None })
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
