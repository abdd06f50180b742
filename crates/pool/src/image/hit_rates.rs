//! For each image, whether the blocks that its index names tend to be in the pool already. Only speed depends on it.
//!
//! If they do, as for a new version of a warm image, a miss waits for its piece of the index, and reads from the array
//! only what the pool lacks. If not, that wait would double the time of most misses for nothing.

use blockpool_block::{ImageId, Map};

const MOSTLY: f64 = 0.7;
/// A new image gets the benefit of the doubt, for about five misses.
const FIRST: f64 = 0.8;
const WEIGHT: f64 = 1.0 / 32.0;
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
        if wanted > 0 {
            let rate = self.0.entry(image).or_insert(FIRST);
            *rate += (f64::from(found) / f64::from(wanted) - *rate) * WEIGHT;
        }
    }
}
