//! Finds where a volume differs from an image, so that the rest can be read through the image's map.

use super::Operator;
use anyhow::Result;
use blockpool_block::{BLOCK_BYTES, BlockRange, Image, Volume};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

pub(super) const CHUNK_BYTES: usize = 1 << 20;
const CHUNKS_IN_FLIGHT: usize = 16;

impl Operator {
    /// The diverged blocks, in rising order. Those past the image's end are among them.
    pub(super) async fn scan(&self, volume: &Volume, image: &Image) -> Result<Vec<BlockRange>> {
        let bar = self.byte_bar("scanning", volume.size_bytes);
        let read_both = |offset| async move {
            let ours = self.read_chunk(volume, offset);
            let theirs = self.read_chunk(&image.volume, offset);
            tokio::try_join!(ours, theirs).map(|(ours, theirs)| (offset, ours, theirs))
        };
        let mut chunks =
            stream::iter((0..volume.size_bytes).step_by(CHUNK_BYTES)).map(read_both).buffered(CHUNKS_IN_FLIGHT);
        let mut diverged: Vec<BlockRange> = Vec::new();
        while let Some((offset, ours, theirs)) = chunks.try_next().await? {
            let mut theirs = theirs.chunks(BLOCK_BYTES);
            for (addr, block) in (offset / BLOCK_BYTES as u64..).zip(ours.chunks(BLOCK_BYTES)) {
                match diverged.last_mut() {
                    _ if theirs.next() == Some(block) => {}
                    Some(run) if run.end == addr => run.end += 1,
                    _ => diverged.push(addr..addr + 1),
                }
            }
            bar.inc(ours.len() as u64);
        }
        Ok(diverged)
    }

    async fn read_chunk(&self, volume: &Volume, offset: u64) -> Result<Bytes> {
        match volume.size_bytes.saturating_sub(offset).min(CHUNK_BYTES as u64) {
            0 => Ok(Bytes::new()),
            length => Ok(self.array.read(volume, offset, length as usize).await?),
        }
    }
}
