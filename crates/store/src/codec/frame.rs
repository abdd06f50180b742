//! One block as a zstd frame.

use blockpool_block::{BLOCK_BYTES, Block};
use std::cell::RefCell;
use zstd::bulk::{Compressor, Decompressor};

/// A block that compresses to more than this isn't worth decompressing at each read.
const LONGEST_FRAME_BYTES: usize = BLOCK_BYTES / 8 * 7;

thread_local! {
    // A context takes longer to make than a block takes to compress.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::new(Compressor::new(1).expect("level 1 exists"));
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// None if it hardly shrinks.
pub(super) fn compress(block: &Block) -> Option<Vec<u8>> {
    let mut room = [0; LONGEST_FRAME_BYTES];
    let bytes = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress_to_buffer(&block[..], &mut room[..])).ok()?;
    Some(room[..bytes].to_vec())
}

/// It takes no more than a block's room, whatever the frame claims.
pub(super) fn decompress(frame: &[u8]) -> Option<Block> {
    let mut block = [0; BLOCK_BYTES];
    let bytes = DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress_to_buffer(frame, &mut block[..])).ok()?;
    (bytes == BLOCK_BYTES).then(|| Block::new(&block))
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::Random;

    #[test]
    fn a_frame_of_more_or_less_than_a_block_is_refused() {
        for length in [0, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 64 << 20] {
            let content = vec![7; length];
            // Only the first says how long its content is.
            for frame in [zstd::bulk::compress(&content, 1), zstd::encode_all(&content[..], 1)] {
                assert_eq!(decompress(&frame.unwrap()).is_some(), length == BLOCK_BYTES);
            }
        }
    }

    #[test]
    fn a_damaged_frame_does_not_spoil_the_next() {
        let mut random = Random::new(1);
        let block = Block::new(&std::array::from_fn(|at| if at % 64 < 32 { random.below(9) as u8 } else { at as u8 }));
        let frame = compress(&block).unwrap();
        for at in 0..frame.len() {
            assert_eq!(decompress(&frame[..at]), None);
            for bit in 0..8 {
                let mut damaged = frame.clone();
                damaged[at] ^= 1 << bit;
                decompress(&damaged);
                assert_eq!(decompress(&frame).as_ref(), Some(&block));
            }
        }
    }
}
