//! For each image, whether the blocks that its index names tend to be in the pool already. Only speed depends on it.
//!
//! If they do, as for a new version of a warm image, a miss waits for its piece of the index, and reads from the array
//! only what the pool lacks. If not, that wait would double the time of most misses for nothing.

use blockpool_block::{ImageId, Map};

const MOSTLY: f64 = 0.7;
/// A new image gets the benefit of the doubt for about 100 blocks. Its first reads are of the file system's metadata,
/// which is new in every version.
const FIRST: f64 = 0.85;
/// The rate is an average over about this many of the latest blocks.
const MEMORY_BLOCKS: f64 = 512.0;
const MAX_IMAGES: usize = 1024;

#[derive(Default)]
pub struct HitRates(Map<ImageId, f64>);

impl HitRates {
    pub fn is_mostly_pooled(&self, image: ImageId) -> bool {
        *self.0.get(&image).unwrap_or(&FIRST) >= MOSTLY
    }

    /// A lookup of `wanted` blocks has ended.
    pub fn note(&mut self, image: ImageId, found: u32, wanted: u32) {
        if self.0.len() > MAX_IMAGES {
            self.0.clear();
        }
        let rate = self.0.entry(image).or_insert(FIRST);
        *rate += (f64::from(found) - *rate * f64::from(wanted)) / MEMORY_BLOCKS;
    }
}
