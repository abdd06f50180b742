//! For each image, how many of the blocks that a home lacks the rest of the pool has. Only speed depends on it.
//!
//! Finding out whether the pool has a block takes time: a read of the index, and two round trips. That pays for a new
//! version of a warm image. For one that nobody has seen, it would make every miss slower for nothing.

use blockpool_block::{ImageId, Map};

const MOSTLY: f64 = 0.7;
const RARELY: f64 = 0.3;
/// The rate is an average over about this many of the latest blocks.
const MEMORY_BLOCKS: f64 = 256.0;
const MAX_IMAGES: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pooled {
    Unknown,
    Rarely,
    Partly,
    Mostly,
}

#[derive(Default)]
struct Counts {
    found: f64,
    wanted: f64,
}

#[derive(Default)]
pub struct HitRates(Map<ImageId, Counts>);

impl HitRates {
    pub fn of(&self, image: ImageId) -> Pooled {
        match self.0.get(&image).map(|counts| counts.found / counts.wanted) {
            None => Pooled::Unknown,
            Some(MOSTLY..) => Pooled::Mostly,
            Some(RARELY..) => Pooled::Partly,
            Some(_) => Pooled::Rarely,
        }
    }

    /// Of blocks that a guest or a trace has asked for. Guesses don't count.
    pub fn note(&mut self, image: ImageId, found: u32, wanted: u32) {
        if self.0.len() > MAX_IMAGES {
            self.0.clear();
        }
        if wanted > 0 {
            let (counts, kept) = (self.0.entry(image).or_default(), 1.0 - f64::from(wanted) / MEMORY_BLOCKS);
            counts.found = counts.found * kept + f64::from(found);
            counts.wanted = counts.wanted * kept + f64::from(wanted);
        }
    }
}
