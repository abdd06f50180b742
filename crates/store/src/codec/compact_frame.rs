//! The storm model's stand-in for zstd. Its blocks are a few words, which zstd would shrink a hundred times.
//!
//! Only `--cfg compact_blocks` puts it in place, and the daemon refuses to compile with that.

use blockpool_block::Block;

/// A real block shrinks 2.2 times.
const FRAME_BYTES: usize = 1864;

pub(super) fn compress(block: &Block) -> Option<Vec<u8>> {
    let mut frame = block.words()?.map(u64::to_le_bytes).concat();
    frame.resize(FRAME_BYTES, 0);
    Some(frame)
}

pub(super) fn decompress(frame: &[u8]) -> Option<Block> {
    Some(Block::of_words(frame.as_chunks().0.first_chunk()?.map(u64::from_le_bytes)))
}
