//! BLAKE3 of many blocks at once.
//!
//! A block is four of BLAKE3's chunks, so by itself it fills only four of the sixteen lanes of AVX-512. Here each block
//! has a lane. The library does all the arithmetic, but through an interface that it doesn't promise to keep. So its
//! version is pinned, and a test compares the results with `blake3::hash`.

use blake3::platform::Platform;
use blake3::{CHUNK_LEN, IncrementCounter, OUT_LEN};

pub const LANES: usize = 16;
/// Fewer blocks are hashed sooner one by one.
const FEWEST: usize = 5;

// From sections 2.2 and 2.5 of BLAKE3's specification.
const IV: [u32; 8] = [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const PARENT: u8 = 4;
const ROOT: u8 = 8;

type Hashes = [[u8; OUT_LEN]; LANES];

/// The first results are the hashes of the blocks, of which there are at most [`LANES`].
pub fn hash(blocks: &[&[u8; 4 * CHUNK_LEN]]) -> Hashes {
    if blocks.len() < FEWEST {
        return std::array::from_fn(|lane| blocks.get(lane).map_or([0; OUT_LEN], |block| blake3::hash(*block).into()));
    }
    // An idle lane costs nothing, and a second, narrower pass does.
    let platform = Platform::detect();
    let lanes = blocks.len().next_multiple_of(platform.simd_degree()).min(LANES);
    let chunk = |index: usize| {
        let inputs: [&[u8; CHUNK_LEN]; LANES] =
            std::array::from_fn(|lane| &blocks[lane.min(blocks.len() - 1)].as_chunks().0[index]);
        let mut values = Hashes::default();
        let out = values.as_flattened_mut();
        platform.hash_many(&inputs[..lanes], &IV, index as u64, IncrementCounter::No, 0, CHUNK_START, CHUNK_END, out);
        values
    };
    let parent = |left: Hashes, right: Hashes, flags: u8| {
        let pairs: [_; LANES] = std::array::from_fn(|lane| [left[lane], right[lane]]);
        let inputs = pairs.each_ref().map(|pair| &pair.as_flattened().as_chunks::<{ 2 * OUT_LEN }>().0[0]);
        let mut values = Hashes::default();
        platform.hash_many(&inputs[..lanes], &IV, 0, IncrementCounter::No, flags, 0, 0, values.as_flattened_mut());
        values
    };
    parent(parent(chunk(0), chunk(1), PARENT), parent(chunk(2), chunk(3), PARENT), PARENT | ROOT)
}
