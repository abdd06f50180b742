//! A map from runs of blocks to values, so that a trim of any length is one entry.

use blockpool_block::{BlockAddr, BlockRange};
use std::collections::BTreeMap;

/// Runs never overlap. Cutting into one leaves its value on what remains at either side.
#[derive(Clone, Debug)]
pub(crate) struct Runs<V> {
    /// From the start of each run to its end and value.
    by_start: BTreeMap<BlockAddr, (BlockAddr, V)>,
}

impl<V> Default for Runs<V> {
    fn default() -> Runs<V> {
        Runs { by_start: BTreeMap::new() }
    }
}

impl<V: Clone> Runs<V> {
    pub fn len(&self) -> usize {
        self.by_start.len()
    }

    /// The run that holds this block.
    pub fn get(&self, addr: BlockAddr) -> Option<(BlockRange, &V)> {
        self.last_before(addr + 1).filter(|(run, _)| addr < run.end)
    }

    /// The last run that starts before this block.
    pub fn last_before(&self, addr: BlockAddr) -> Option<(BlockRange, &V)> {
        self.by_start.range(..addr).next_back().map(|(start, (end, value))| (*start..*end, value))
    }

    /// The runs from this block on, in order. The first is clipped if it starts earlier.
    pub fn starting_at(&self, addr: BlockAddr) -> impl Iterator<Item = (BlockRange, &V)> {
        let straddling = self.last_before(addr).filter(|(run, _)| addr < run.end);
        let later = self.by_start.range(addr..).map(|(start, (end, value))| (*start..*end, value));
        straddling.map(|(run, value)| (addr..run.end, value)).into_iter().chain(later)
    }

    /// The range must be free.
    pub fn insert(&mut self, range: BlockRange, value: V) {
        debug_assert!(!range.is_empty() && self.last_before(range.end).is_none_or(|(run, _)| run.end <= range.start));
        self.by_start.insert(range.start, (range.end, value));
    }

    /// Removes the last run that overlaps the range, whole.
    pub fn pop_overlapping(&mut self, range: &BlockRange) -> Option<(BlockRange, V)> {
        let (run, _) = self.last_before(range.end).filter(|(run, _)| range.start < run.end)?;
        self.by_start.remove(&run.start).map(|(_, value)| (run, value))
    }
}

/// What is left of a run below and above a range that overlaps it.
pub(crate) fn remainders(run: &BlockRange, cut: &BlockRange) -> impl Iterator<Item = BlockRange> + use<> {
    [run.start..cut.start, cut.end..run.end].into_iter().filter(|rest| !rest.is_empty())
}

pub(crate) fn overlap(one: &BlockRange, other: &BlockRange) -> BlockRange {
    one.start.max(other.start)..one.end.min(other.end)
}
