//! Keeping a copy of each linked clone's block map with its volume, so that drained zeros outlive the redo log (R24).

use super::Operator;
use super::redo_logs::noted_block_map;
use anyhow::{Context, Result};
use blockpool_array::{Array, map_copy};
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
            let Some(now) = self.etcd.record(disk.id).await?.filter(|it| !it.record.deleted) else { return Ok(()) };
            let copied = timeout(COPY_WITHIN, copy_block_map(&self.array, &now.record)).await;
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
}

/// Call before leftovers are taken off a linked clone's volume. If the disk has gone back, its copy may still list them,
/// and would make zeros of the image's blocks.
pub(super) async fn unlist_leftovers(array: &Array, disk: &Record, listed: &BlockMap) -> Result<()> {
    let copies = array.read_map_copy(&disk.volume).await?;
    let mut maps = copies.iter().filter_map(|copy| BlockMap::from_bytes(copy, disk.blocks()));
    if maps.any(|map| map.runs().any(|run| !listed.contains_all(&run))) {
        array.write_map_copy(&disk.volume, listed.to_bytes()).await?;
    }
    Ok(())
}

/// Adds what the newest of these copies lists.
pub(super) fn list_copied_blocks(listed: &mut BlockMap, copies: &[Vec<u8>], disk_blocks: u64) {
    if let Some(copied) = copies.iter().find_map(|copy| BlockMap::from_bytes(copy, disk_blocks)) {
        copied.runs().for_each(|run| listed.insert(run));
    }
}

async fn copy_block_map(array: &Array, disk: &Record) -> Result<()> {
    let mut copies = array.read_map_copy(&disk.volume).await.unwrap_or_default();
    for _ in 0..MOST_ROUNDS {
        let listed = read_map(array, disk).await?;
        let wanted = vec![listed.to_bytes(); map_copy::SLOTS as usize];
        if copies == wanted || copies.is_empty() && listed.runs().next().is_none() {
            break;
        }
        array.write_map_copy(&disk.volume, wanted[0].clone()).await?;
        copies = wanted;
    }
    Ok(())
}

async fn read_map(array: &Array, disk: &Record) -> Result<BlockMap> {
    for _ in 1..MOST_READINGS {
        if let Ok(listed) = noted_block_map(array, disk).await? {
            return Ok(listed);
        }
    }
    Ok(noted_block_map(array, disk).await??)
}
