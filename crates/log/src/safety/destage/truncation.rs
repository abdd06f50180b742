//! The end of a pass: what it flushed is no longer dirty, and leaves the log as the watermark rises (R2).
//!
//! That takes one step, unless the pass held a long trim. The disk's next pass waits for it.

use crate::interface::ids::Version;
use crate::policy::backpressure::trims::{SLICE_BLOCKS, TrimPace};
use crate::safety::contents::disk_contents::DiskContents;
use blockpool_block::{Block, BlockAddr, Time};

pub(crate) struct Truncation {
    /// Flushed at these versions, and still marked dirty.
    flushed: std::vec::IntoIter<(BlockAddr, Version)>,
    /// The pass held no write later than this.
    committed: Version,
    pace: TrimPace,
    /// The rest of a long trim stays out of the disk's map, where it would take memory from the cache.
    is_first_step: bool,
}

/// What one step has dropped from the log.
pub(crate) struct Truncated {
    /// The blocks that are not zeros.
    pub clean: Vec<Block>,
    pub bytes: usize,
    pub ends_pass: bool,
}

impl Truncation {
    pub fn new(now: Time, flushed: Vec<(BlockAddr, Version)>, committed: Version) -> Truncation {
        Truncation { flushed: flushed.into_iter(), committed, pace: TrimPace::for_truncating(now), is_first_step: true }
    }

    pub fn ready_at(&self) -> Time {
        self.pace.ready_at()
    }

    /// Marks blocks as clean, and raises the watermark up to the oldest dirty one. Each stops after so many zeros.
    pub fn step(&mut self, now: Time, contents: &mut DiskContents) -> Truncated {
        let is_all_marked = self.mark_clean(contents);
        let (mut clean, mut zeros, bytes_before) = (Vec::new(), 0, contents.log().size().bytes());
        while zeros < SLICE_BLOCKS
            && let Some(block) = contents.drop_oldest_if_clean(self.is_first_step)
        {
            if block.is_zero() { zeros += 1 } else { clean.push(block) }
        }
        self.is_first_step = false;
        self.pace.spend(now, SLICE_BLOCKS);
        let bytes = bytes_before - contents.log().size().bytes();
        Truncated { clean, bytes, ends_pass: is_all_marked && zeros < SLICE_BLOCKS }
    }

    /// False if it had to stop.
    fn mark_clean(&mut self, contents: &mut DiskContents) -> bool {
        let mut zeros = 0;
        while zeros < SLICE_BLOCKS {
            let Some((addr, version)) = self.flushed.next() else { return true };
            zeros += usize::from(contents.log().get(addr).is_some_and(|(_, block)| block.is_zero()));
            contents.mark_flushed(addr, version, self.committed);
        }
        false
    }
}
