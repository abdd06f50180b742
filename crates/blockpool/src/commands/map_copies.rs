//! Keeping a copy of each linked clone's block map with its volume, so that drained zeros outlive the redo log (R24).

use super::Operator;
use super::redo_logs::noted_block_map;
use anyhow::{Context, Result};
use blockpool_array::{Array, map_copy};
use blockpool_block::DiskId;
use blockpool_log::redo::BlockMap;
use blockpool_log::{Record, Revised};
use futures::{StreamExt, stream};
use std::time::Duration;
use tokio::time::timeout;

const COPIES_IN_FLIGHT: usize = 64;
const COPY_WITHIN: Duration = Duration::from_secs(30);
/// The map is read again after it has been copied, since another command may have copied a later one just before.
const MOST_ROUNDS: usize = 2;
/// An owner that is at work can make a reading of the map fail.
const MOST_READINGS: usize = 3;

impl Operator {
    /// Call after these disks have been drained. It only warns if it fails, as on a full array, since they are drained.
    pub(super) async fn copy_block_maps(&self, disks: &[Revised]) {
        let copy = async |disk: &Record| {
            let copied = timeout(COPY_WITHIN, self.copy_latest_block_map(disk.id)).await;
            match copied.context("the array doesn't answer").and_then(|copied| copied) {
                Err(_) if self.etcd.record(disk.id).await?.is_none_or(|it| it.record.deleted) => Ok(()),
                copied => copied,
            }
        };
        let warn_unless_copied = async |disk: &Record| {
            if let Err(why) = copy(disk).await {
                let name = &disk.volume;
                eprintln!("blockpool: disk {name} is drained, but its block map is not copied to its volume: {why:#}");
            }
        };
        let clones = disks.iter().map(|disk| &disk.record).filter(|disk| disk.is_linked());
        let copies = Vec::from_iter(clones.map(warn_unless_copied));
        stream::iter(copies).buffer_unordered(COPIES_IN_FLIGHT).collect().await
    }

    /// A later drain moves the record's mark, and a reopen may replace its redo log. This one may have written over their copy.
    async fn copy_latest_block_map(&self, id: DiskId) -> Result<()> {
        let (mut copied, mut outcome) = (None, Ok(()));
        while let Some(Revised { record, .. }) = self.etcd.record(id).await?
            && !record.deleted
            && let source = (record.logged, record.redo_log.as_ref().map(|redo_log| redo_log.id))
            && copied.replace(source) != Some(source)
        {
            outcome = match copy_block_map(&self.array, &record).await {
                Ok(false) => return Ok(()),
                unsure => unsure.map(drop),
            };
        }
        outcome
    }
}

/// Call before leftovers are taken off a linked clone's volume. If the disk has gone back, its copy may still list them,
/// and would make zeros of the image's blocks.
pub(super) async fn unlist_leftovers(array: &Array, disk: &Record, listed: &BlockMap) -> Result<()> {
    let copies = array.read_map_copy(&disk.volume).await?;
    let mut maps = copies.iter().filter_map(|copy| BlockMap::from_bytes(copy, disk.blocks()));
    if maps.any(|map| map.runs().any(|run| !listed.contains_all(&run))) {
        for slot in 0..map_copy::SLOTS {
            array.write_map_copy(&disk.volume, slot, listed.to_bytes()).await?;
        }
    }
    Ok(())
}

/// Adds what any of these copies lists, since nothing says which is the newest.
pub(super) fn list_copied_blocks(listed: &mut BlockMap, copies: &[Vec<u8>], disk_blocks: u64) {
    for copied in copies.iter().filter_map(|copy| BlockMap::from_bytes(copy, disk_blocks)) {
        copied.runs().for_each(|run| listed.insert(run));
    }
}

/// True if the map has changed in every round, so that the copy may be out of date.
///
/// The map is read anew for each slot. A command that is held up and then killed therefore leaves an old map in only one,
/// and a later drain's in the other.
async fn copy_block_map(array: &Array, disk: &Record) -> Result<bool> {
    for slot in (0..MOST_ROUNDS).flat_map(|_| 0..map_copy::SLOTS) {
        let copies = array.read_map_copy(&disk.volume).await.unwrap_or_default();
        let listed = read_map(array, disk).await?;
        let wanted = listed.to_bytes();
        if copies == [&wanted[..]; map_copy::SLOTS as usize] || copies.is_empty() && listed.runs().next().is_none() {
            return Ok(false);
        }
        array.write_map_copy(&disk.volume, slot, wanted).await?;
    }
    Ok(true)
}

async fn read_map(array: &Array, disk: &Record) -> Result<BlockMap> {
    for _ in 1..MOST_READINGS {
        if let Ok(listed) = noted_block_map(array, disk).await? {
            return Ok(listed);
        }
    }
    Ok(noted_block_map(array, disk).await??)
}
