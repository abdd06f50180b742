//! Reads drained disks from the array, with their guests stopped, and records what is there for the checker.

use super::check::Promise;
use super::history::{Action, Connection, NEVER, Outcome, Request, Via};
use super::rig::{Rig, STUCK_AFTER};
use super::stamp::{SECTOR_BYTES, recognise};
use crate::cluster::Backend;
use crate::stored::{Storage, StoredDisk};
use anyhow::{Context, Result};
use tokio::time::timeout;

/// Reads each disk as its origin, block map and volume make it up. None of these disks has lost a direct write, so its
/// volume alone is read too, unless it is a linked clone's.
pub fn read_from_array(rig: &Rig, disks: &[usize]) -> Result<()> {
    let (storage, mut whole) = (Storage::of_lab(rig.lab), Vec::new());
    for &export in disks {
        let name = rig.name(export);
        let read = async {
            let disk = StoredDisk::open(&storage, &name).await?.context("it has no manifest")?;
            record_all(rig, export, &disk).await.map(|()| disk.is_linked)
        };
        let is_linked = rig.runtime.block_on(async { timeout(STUCK_AFTER, read).await? });
        let is_linked = is_linked.with_context(|| format!("reading {name} from the array"))?;
        rig.expect(Promise::WritesSurvive, !is_linked || rig.lab.spec().backend != Backend::StandIn, || {
            format!("{name} is a linked clone, although the array can clone")
        });
        whole.extend((!is_linked).then_some(export));
    }
    rig.read_whole(&whole, |_| Via::DrainedArray)
}

async fn record_all(rig: &Rig<'_>, export: usize, disk: &StoredDisk) -> Result<()> {
    let connection = {
        let connections = &mut rig.recorder.history().connections;
        connections.push(Connection { export, via: Via::DrainedDisk, attachment: None, abandoned: NEVER });
        connections.len() - 1
    };
    for (_, sector, sectors) in rig.reads_of_all(export) {
        let sent = rig.recorder.now();
        let bytes = disk.read(u64::from(sector) * SECTOR_BYTES as u64, sectors as usize * SECTOR_BYTES).await?;
        let (action, answered, outcome) = (Action::Read, rig.recorder.now(), Outcome::Done(recognise(&bytes)));
        rig.recorder.history().requests.push(Request { connection, action, sector, sectors, sent, answered, outcome });
    }
    Ok(())
}
