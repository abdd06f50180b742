//! Making and removing disks' redo logs (R18).
//!
//! A claim or a record names a redo log before it is made, and until it has been removed. So whatever an interrupted
//! command leaves of one, the next command finds.

use super::Operator;
use anyhow::{Context, Result};
use blockpool_array::RedoLogName;
use blockpool_block::{BLOCK_BYTES, Volume, VolumeId};
use blockpool_log::redo::{self, Key, Layout};

/// The redo log with this identity, for the disk that has this volume.
pub(super) fn redo_log_of(volume: &Volume, id: VolumeId) -> Volume {
    let name = RedoLogName { disk: volume.name.to_string(), volume: volume.id, id };
    Volume::new(name.to_string(), id, Layout::for_disk(volume.size_bytes).volume_bytes())
}

impl Operator {
    /// Makes it empty and flushed, with a new key.
    pub(super) async fn make_redo_log(&self, redo_log: &Volume) -> Result<()> {
        let layout = Layout::of_volume(redo_log.size_bytes).context("that size has no room for a ring")?;
        self.array.create(redo_log).await?;
        for (address, block) in redo::first_blocks(layout, Key(rand::random())) {
            self.array.store(redo_log, address * BLOCK_BYTES as u64, block.to_vec().into()).await?;
        }
        self.array.sync(redo_log).await?;
        Ok(self.array.close(&[redo_log.to_string()]).await?)
    }

    /// Succeeds also if it is gone, or was never made.
    pub(super) async fn remove_redo_log(&self, name: &RedoLogName) -> Result<()> {
        Ok(self.array.delete(&name.to_string(), name.id).await?)
    }
}
