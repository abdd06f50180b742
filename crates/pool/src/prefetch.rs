//! Fetching an image's blocks to this host before its reader asks: along the boot order, or along a stream.

use crate::Pool;
use crate::page::{self, Mask, PAGE_BLOCKS, PageId};
use blockpool_block::{BlockAddr, BlockRange, Image};

/// The most that is fetched ahead of one reader, in blocks and as a part of the room for new copies.
const MAX_LEAD_BLOCKS: usize = 2048;
const LEAD_SHARE: usize = 4;
/// Reads in flight together may arrive out of order by this much.
const STREAM_GAP_BLOCKS: u64 = PAGE_BLOCKS as u64;
/// Shorter runs are left to the home's read-ahead within the page.
const LEAST_STREAM_BLOCKS: u64 = 3 * PAGE_BLOCKS as u64;
/// A guest that streams a file reads ahead itself, and so in large requests.
const LEAST_STREAM_READ_BLOCKS: u64 = 8;
const MAX_READERS: usize = 1024;

/// One reader of one image.
#[derive(Default)]
pub struct Reader {
    cursor: crate::order::Cursor,
    pub novelties: crate::hearsay::Novelties,
    /// Its own, or a stream would earn extras for its neighbours' random reads.
    pub extras_credit: crate::credit::Credit,
    /// Its latest run of reads in address order.
    run_end: BlockAddr,
    run_blocks: u64,
    streamed_to: BlockAddr,
}

impl Reader {
    fn extend_run(&mut self, range: &BlockRange) {
        if range.start.abs_diff(self.run_end) > STREAM_GAP_BLOCKS {
            (self.run_end, self.run_blocks, self.streamed_to) = (range.start, 0, 0);
        }
        self.run_blocks += range.end.saturating_sub(self.run_end.max(range.start));
        self.run_end = self.run_end.max(range.end);
    }

    /// The whole pages that come next in the run.
    fn stream(&mut self, lead_blocks: u64) -> BlockRange {
        let end = self.run_end + lead_blocks.min(self.run_blocks / 2);
        let start = self.streamed_to.max(self.run_end);
        self.streamed_to = start.max(end - end % u64::from(PAGE_BLOCKS));
        start..self.streamed_to
    }
}

impl Pool {
    /// Notes a read, and fetches what its reader will want next.
    pub(crate) fn prefetch_after(&mut self, user: u64, image: &Image, range: &BlockRange) {
        if self.readers.len() > MAX_READERS {
            self.readers.clear();
        }
        let lead_blocks = (self.store.copy_probation_blocks() / LEAD_SHARE).min(MAX_LEAD_BLOCKS);
        let reader = self.readers.entry((image.id, user)).or_default();
        reader.extend_run(range);
        let next = self.orders.follow(image.id, &mut reader.cursor, range, lead_blocks);
        let is_novel = next.is_none();
        let mut ranges = next.unwrap_or_default();
        if reader.run_blocks >= LEAST_STREAM_BLOCKS && range.end - range.start >= LEAST_STREAM_READ_BLOCKS {
            // A stream's blocks are mostly cold, and others' misses would queue behind them.
            ranges.push(reader.stream((lead_blocks as f64 * self.ahead.slack()) as u64));
        }
        self.prefetch(user, image, ranges);
        if is_novel {
            self.note_novelty(image.id, user, range.start);
        }
    }

    fn prefetch(&mut self, user: u64, image: &Image, ranges: Vec<BlockRange>) {
        let mut wanted: Vec<(PageId, Mask)> = Vec::new();
        for (page, mask) in ranges.into_iter().flat_map(|range| page::split(image.id, range)) {
            let mask = mask & page.extent(image);
            match wanted.iter_mut().find(|(other, _)| *other == page) {
                Some((_, all)) => *all |= mask,
                None => wanted.extend((mask != 0).then_some((page, mask))),
            }
        }
        for (page, mask) in wanted {
            let mask = self.lacking(page, mask, user);
            if mask != 0 {
                self.open_page(image, page);
                self.obtain(page, mask);
            }
        }
    }

    /// Those of the blocks that this host doesn't have. The others count as used now, or they might be evicted
    /// to make way for the very blocks that are fetched to join them.
    pub(crate) fn lacking(&self, page: PageId, mask: Mask, user: u64) -> Mask {
        let Some(map) = self.maps.peek(page) else { return mask };
        let is_here = |index: &u32| map.fingerprint(*index).is_some_and(|it| self.store.touch(it, user));
        page::indices(mask).filter(is_here).fold(mask, |rest, index| rest & !page::bit(index))
    }
}
