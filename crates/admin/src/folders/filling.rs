//! A command's writes to a new volume, which count only once they have been flushed and read back.
//!
//! An array that crashes loses what wasn't flushed. The command's next write goes through a new mount or connection, and
//! a later flush succeeds, so nothing else shows the loss.

use super::BLOCK;
use anyhow::{Result, ensure};
use blockpool_array::Array;
use blockpool_block::{Block, BlockRange, Volume};
use bytes::Bytes;
use futures::{TryStreamExt, stream};
use std::sync::Mutex;
use tokio::task::spawn_blocking;

/// 1 MiB.
const BLOCKS_PER_WRITE: usize = 256;
const OPS_AT_ONCE: usize = 16;
/// Their notes take 3 MiB.
const MOST_UNPROVEN_WRITES: usize = 1 << 16;

/// No byte may be written twice.
pub struct Filling<'a> {
    array: &'a Array,
    volume: &'a Volume,
    unproven: Mutex<Vec<Written>>,
}

struct Written {
    offset: u64,
    length: usize,
    hash: blake3::Hash,
}

impl<'a> Filling<'a> {
    pub fn of(array: &'a Array, volume: &'a Volume) -> Filling<'a> {
        Filling { array, volume, unproven: Mutex::default() }
    }

    pub async fn store(&self, offset: u64, mut bytes: Bytes) -> Result<()> {
        self.array.store(self.volume, offset, bytes.clone()).await?;
        // The volume may end inside its last block.
        bytes.truncate(self.volume.size_bytes.saturating_sub(offset) as usize);
        let written = Written { offset, length: bytes.len(), hash: hash(bytes).await? };
        let is_due = {
            let mut unproven = self.unproven.lock().expect("not poisoned");
            unproven.push(written);
            unproven.len() >= MOST_UNPROVEN_WRITES
        };
        if is_due { self.prove().await } else { Ok(()) }
    }

    /// Leaves the zeros out.
    pub async fn store_blocks(&self, blocks: Vec<(BlockRange, Block)>) -> Result<()> {
        let writes = stream::iter(runs_of(blocks).into_iter().map(Ok));
        writes.try_for_each_concurrent(OPS_AT_ONCE, |(offset, bytes)| self.store(offset, bytes)).await
    }

    /// Succeeds if the array durably has all that was stored before the call.
    pub async fn prove(&self) -> Result<()> {
        let (volume, unproven) = (self.volume, std::mem::take(&mut *self.unproven.lock().expect("not poisoned")));
        self.array.sync(volume).await?;
        let compare = |written: Written| async move {
            let found = hash(self.array.read(volume, written.offset, written.length).await?).await?;
            ensure!(
                found == written.hash,
                "the array has lost some of what was just written to {volume}, as it does in a crash; run this again"
            );
            Ok(())
        };
        stream::iter(unproven.into_iter().map(Ok)).try_for_each_concurrent(OPS_AT_ONCE, compare).await
    }
}

async fn hash(bytes: Bytes) -> Result<blake3::Hash> {
    Ok(spawn_blocking(move || blake3::hash(&bytes)).await?)
}

/// The offsets and the bytes of all that isn't zeros.
pub fn runs_of(mut blocks: Vec<(BlockRange, Block)>) -> Vec<(u64, Bytes)> {
    blocks.retain(|(_, block)| !block.is_zero());
    let runs = blocks.chunk_by(|a, b| a.0.end == b.0.start).flat_map(|run| run.chunks(BLOCKS_PER_WRITE));
    let bytes = |run: &[(_, Block)]| run.iter().map(|(_, block)| &block[..]).collect::<Vec<_>>().concat().into();
    runs.map(|run| (run[0].0.start * BLOCK, bytes(run))).collect()
}
