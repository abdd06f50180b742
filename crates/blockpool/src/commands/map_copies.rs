//! Keeping a copy of each linked clone's block map with its volume, so that drained zeros outlive the redo log (R24).

use super::Operator;
use super::redo_logs::noted_block_map;
use anyhow::{Context, Result};
use blockpool_array::map_copy::{self, MapCopy};
use blockpool_array::{Array, Error};
use blockpool_block::DiskId;
use blockpool_cluster::etcd::WhichPair;
use blockpool_log::redo::BlockMap;
use blockpool_log::{Record, Revised};
use futures::{StreamExt, stream};
use std::time::Duration;
use tokio::time::timeout;

const COPIES_IN_FLIGHT: usize = 64;
const COPY_WITHIN: Duration = Duration::from_secs(30);
/// An owner that is at work can make a reading of the map fail.
const MOST_READINGS: usize = 3;

/// A write of the copy has failed, and may yet land.
#[derive(Debug, thiserror::Error)]
#[error("can't write the copy of its block map")]
pub(super) struct UnfinishedCopy;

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

    /// A reopen may take the disk back meanwhile. The copy would then list blocks that the disk has given up.
    async fn copy_latest_block_map(&self, id: DiskId) -> Result<()> {
        let (mut reopen_number, mut outcome) = (None, Ok(()));
        while let Some(Revised { record, .. }) = self.etcd.record(id).await?
            && !record.deleted
            && reopen_number.replace(record.reopen_number) != Some(record.reopen_number)
        {
            outcome = self.copy_block_map_unless_current(&record).await;
        }
        outcome
    }

    async fn copy_block_map_unless_current(&self, disk: &Record) -> Result<()> {
        let listed = read_map(&self.array, disk).await?;
        let wanted = listed.to_bytes();
        // A pair that follows the copy may yet get an older map.
        let is_current = self.array.read_map_copy(&disk.volume).await.is_ok_and(|copy| {
            copy.is_last && copy.maps == [&wanted[..]; map_copy::SLOTS as usize]
                || copy.pairs == 0 && listed.runs().next().is_none()
        });
        let outcome = if is_current { Ok(()) } else { self.copy_block_map(disk, WhichPair::LastIfFree).await };
        if outcome.is_err() {
            _ = self.copy_block_map_unclaimed(disk).await;
        }
        outcome
    }

    /// A full etcd takes no claim, and a full array has no room for a new pair. This writes one slot of the pair that counts,
    /// so a later drain's map stays in the other however late the write lands.
    async fn copy_block_map_unclaimed(&self, disk: &Record) -> Result<()> {
        let pair = self.array.read_map_copy(&disk.volume).await?.pair;
        let listed = read_map(&self.array, disk).await?;
        Ok(self.array.write_map_copy(&disk.volume, map_copy::slots_of(pair).start, listed.to_bytes()).await?)
    }

    /// Call before leftovers are taken off a linked clone's volume. If the disk has gone back, its copy may still list them,
    /// and would make zeros of the image's blocks.
    pub(super) async fn unlist_leftovers(&self, disk: &Record, listed: &BlockMap) -> Result<()> {
        let (mut copied, copy) = (BlockMap::default(), self.array.read_map_copy(&disk.volume).await?);
        list_copied_blocks(&mut copied, &copy, disk.blocks());
        if copied.runs().any(|run| !listed.contains_all(&run)) {
            self.copy_block_map(disk, WhichPair::LastIfFree).await?;
        }
        // A drain that is held up may yet write such a map, with or without a claim that etcd still shows.
        if copy.pairs == 0 && !self.etcd.is_map_pair_claimed(disk.id).await? {
            return Ok(());
        }
        match self.copy_block_map(disk, WhichPair::New).await {
            // A full array has no room for the pair that would hide it.
            Err(error) if matches!(error.downcast_ref(), Some(Error::Refused(_))) => Ok(()),
            outcome => outcome,
        }
    }

    /// The map is read once the pair is claimed and the file has room for it. So it covers every drain that has used that
    /// pair or an earlier one, however long this command is held up.
    async fn copy_block_map(&self, disk: &Record, which: WhichPair) -> Result<()> {
        let (array, volume) = (&self.array, &disk.volume);
        let pairs = array.count_map_pairs(volume).await?;
        let Some(claimed) = self.etcd.claim_map_pair(disk.id, pairs, which).await? else { return Ok(()) };
        let prepared = async {
            array.make_room_for_map_pair(volume, claimed.pair).await.context(UnfinishedCopy)?;
            read_map(array, &claimed.record).await
        };
        let prepared = prepared.await;
        if let Ok(listed) = &prepared {
            for slot in map_copy::slots_of(claimed.pair) {
                // A write that fails may still land, so its pair stays claimed.
                array.write_map_copy(volume, slot, listed.to_bytes()).await.context(UnfinishedCopy)?;
            }
        }
        // A pair that is not given back costs only room.
        _ = self.etcd.give_back_map_pair(claimed).await;
        prepared.map(drop)
    }
}

/// Adds what either slot lists, since nothing says which is the newer.
pub(super) fn list_copied_blocks(listed: &mut BlockMap, copy: &MapCopy, disk_blocks: u64) {
    for copied in copy.maps.iter().filter_map(|map| BlockMap::from_bytes(map, disk_blocks)) {
        copied.runs().for_each(|run| listed.insert(run));
    }
}

async fn read_map(array: &Array, disk: &Record) -> Result<BlockMap> {
    for _ in 1..MOST_READINGS {
        if let Ok(listed) = noted_block_map(array, disk).await? {
            return Ok(listed);
        }
    }
    Ok(noted_block_map(array, disk).await??)
}
