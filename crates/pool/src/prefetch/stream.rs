//! Prefetch for a reader that goes through an image in address order.

use crate::page::PAGE_BLOCKS;
use blockpool_block::{BlockAddr, BlockRange};

/// Reads in flight together may arrive out of order by this much.
const STREAM_GAP_BLOCKS: u64 = PAGE_BLOCKS as u64;
/// Shorter runs are left to the home's read-ahead within the page.
const LEAST_STREAM_BLOCKS: u64 = 3 * PAGE_BLOCKS as u64;
/// A guest that streams a file reads ahead itself, and so in large requests.
const LEAST_STREAM_READ_BLOCKS: u64 = 8;

/// A reader's latest run of reads in address order.
#[derive(Default)]
pub struct Stream {
    run_end: BlockAddr,
    run_blocks: u64,
    streamed_to: BlockAddr,
}

impl Stream {
    pub fn extend_run(&mut self, range: &BlockRange) {
        if range.start.abs_diff(self.run_end) > STREAM_GAP_BLOCKS {
            (self.run_end, self.run_blocks, self.streamed_to) = (range.start, 0, 0);
        }
        self.run_blocks += range.end.saturating_sub(self.run_end.max(range.start));
        self.run_end = self.run_end.max(range.end);
    }

    pub fn is_streaming(&self, latest: &BlockRange) -> bool {
        self.run_blocks >= LEAST_STREAM_BLOCKS && latest.end - latest.start >= LEAST_STREAM_READ_BLOCKS
    }

    /// The whole pages that come next in the run.
    pub fn stream(&mut self, lead_blocks: u64) -> BlockRange {
        let end = self.run_end + lead_blocks.min(self.run_blocks / 2);
        let start = self.streamed_to.max(self.run_end);
        self.streamed_to = start.max(end - end % u64::from(PAGE_BLOCKS));
        start..self.streamed_to
    }
}
