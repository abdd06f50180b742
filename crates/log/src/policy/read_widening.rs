//! Widens reads of a disk's own blocks to the 64 KiB windows that cost the array no more, for as long as that pays.

use blockpool_block::BlockRange;

const WINDOW_BLOCKS: u64 = 16;
const ALLOWANCE: u32 = 64;
/// With the allowance used up, this many misses go by between two tries.
const PROBE_EVERY: u32 = 16;

/// Each widened read uses up one of an allowance, and each read that the cache answers gives one back. So a desktop's
/// clustered reads stay widened, and scattered ones don't move sixteen times their bytes and flush the cache.
#[derive(Default)]
pub(crate) struct ReadWidening {
    spent: u32,
    narrow_reads: u32,
}

/// One array read, and the stretches of it that were asked for.
#[derive(Debug, PartialEq)]
pub(crate) struct Span {
    pub range: BlockRange,
    pub wanted: Vec<BlockRange>,
}

impl Span {
    pub fn exact(range: BlockRange) -> Span {
        Span { wanted: vec![range.clone()], range }
    }
}

impl ReadWidening {
    pub fn hit(&mut self) {
        self.spent = self.spent.saturating_sub(1);
    }

    fn should_widen(&mut self) -> bool {
        if self.spent < ALLOWANCE {
            self.spent += 1;
            return true;
        }
        self.narrow_reads = (self.narrow_reads + 1) % PROBE_EVERY;
        self.narrow_reads == 0
    }

    /// `runs` are in rising order.
    pub fn cover(&mut self, runs: Vec<BlockRange>, disk_blocks: u64) -> Vec<Span> {
        if runs.is_empty() || !self.should_widen() {
            return runs.into_iter().map(Span::exact).collect();
        }
        let mut spans: Vec<Span> = Vec::new();
        for run in runs {
            let (start, end) = (run.start - run.start % WINDOW_BLOCKS, run.end.next_multiple_of(WINDOW_BLOCKS));
            match spans.last_mut().filter(|last| start < last.range.end) {
                Some(last) => {
                    last.range.end = end.min(disk_blocks);
                    last.wanted.push(run);
                }
                None => spans.push(Span { range: start..end.min(disk_blocks), wanted: vec![run] }),
            }
        }
        spans
    }
}

#[cfg(test)]
#[expect(clippy::single_range_in_vec_init, reason = "these are lists of ranges")]
mod tests {
    use super::*;

    #[test]
    fn runs_in_one_window_share_a_read_that_ends_with_the_disk() {
        let spans = ReadWidening::default().cover(vec![1..2, 14..18, 50..51], 52);
        let expected =
            [Span { range: 0..32, wanted: vec![1..2, 14..18] }, Span { range: 48..52, wanted: vec![50..51] }];
        assert_eq!(spans, expected);
    }

    #[test]
    fn reads_that_never_hit_are_seldom_widened_until_they_do() {
        let mut windows = ReadWidening::default();
        let is_widened = |windows: &mut ReadWidening| windows.cover(vec![5..6], 100) != [Span::exact(5..6)];
        assert_eq!((0..64 + 160).filter(|_| is_widened(&mut windows)).count(), 64 + 10);
        windows.hit();
        assert!(is_widened(&mut windows));
    }
}
