//! BLAKE3 of several blocks at once.
//!
//! The library spreads one input's 1 KiB chunks over the processor's SIMD lanes, so a block fills only four of up to
//! sixteen. Here each lane takes another block instead. That needs an entry point which the library doesn't promise
//! to keep, so its version is pinned, and a test holds the results to `blake3::hash`.

use crate::BLOCK_BYTES;
use blake3::platform::Platform;
use blake3::{CHUNK_LEN, IncrementCounter, OUT_LEN};

/// The most that any processor has.
pub(crate) const LANES: usize = 16;
/// With fewer blocks than a block has chunks, the library's own way fills more lanes.
const CHUNKS: usize = BLOCK_BYTES / CHUNK_LEN;

// From the BLAKE3 specification.
const IV: [u32; 8] =
    [0x6A09_E667, 0xBB67_AE85, 0x3C6E_F372, 0xA54F_F53A, 0x510E_527F, 0x9B05_688C, 0x1F83_D9AB, 0x5BE0_CD19];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

type Hashes = [[u8; OUT_LEN]; LANES];

/// Takes at most [`LANES`] blocks, and gives their hashes in order.
pub(crate) fn hash_blocks(blocks: &[&[u8; BLOCK_BYTES]]) -> Hashes {
    let (together, alone) = blocks.split_at(blocks.len() - blocks.len() % CHUNKS);
    let mut hashes = if together.is_empty() { Hashes::default() } else { hash_trees(together) };
    for (hash, block) in hashes[together.len()..].iter_mut().zip(alone) {
        *hash = blake3::hash(*block).into();
    }
    hashes
}

/// A block's tree has four chunks under two parents under the root.
fn hash_trees(blocks: &[&[u8; BLOCK_BYTES]]) -> Hashes {
    let (platform, count, same) = (Platform::detect(), blocks.len(), IncrementCounter::No);
    let chunk = |index: usize| {
        let inputs: [&[u8; CHUNK_LEN]; LANES] = std::array::from_fn(|lane| &blocks[lane % count].as_chunks().0[index]);
        let mut out = Hashes::default();
        platform.hash_many(
            &inputs[..count],
            &IV,
            index as u64,
            same,
            0,
            CHUNK_START,
            CHUNK_END,
            out.as_flattened_mut(),
        );
        out
    };
    let parent = |left: Hashes, right: Hashes, flags: u8| {
        let pairs: [_; LANES] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        let inputs: [&[u8; 2 * OUT_LEN]; LANES] =
            std::array::from_fn(|lane| &pairs[lane].as_flattened().as_chunks().0[0]);
        let mut out = Hashes::default();
        platform.hash_many(&inputs[..count], &IV, 0, same, flags, 0, 0, out.as_flattened_mut());
        out
    };
    parent(parent(chunk(0), chunk(1), PARENT), parent(chunk(2), chunk(3), PARENT), PARENT | ROOT)
}

#[cfg(test)]
mod tests {
    use crate::{BLOCK_BYTES, Block, Random};

    #[test]
    fn a_block_that_waits_to_be_hashed_on_one_thread_has_its_fingerprint_on_another() {
        let block = Block::new(&[7; BLOCK_BYTES]);
        let fingerprint = std::thread::spawn(move || block.fingerprint()).join().unwrap();
        assert_eq!(fingerprint.0, *blake3::hash(&[7; BLOCK_BYTES]).as_bytes());
    }

    #[test]
    fn any_number_of_blocks_get_the_librarys_hashes() {
        let mut random = Random::new(1);
        // Each round reuses the last one's memory, so a fingerprint that was left behind would show too.
        for count in 0..=40 {
            let bytes: Vec<u8> = (0..count * BLOCK_BYTES / 8).flat_map(|_| random.next_u64().to_le_bytes()).collect();
            for (block, bytes) in Block::split(&bytes).iter().zip(bytes.chunks(BLOCK_BYTES)).rev() {
                assert_eq!(block.fingerprint().0, *blake3::hash(bytes).as_bytes(), "one of {count}");
            }
        }
    }
}
