//! Turns one image's trace into another's, by content. Blocks are known by their fingerprints' keys.

use super::{MAX_STEPS, Step};
use crate::page::PAGE_BLOCKS;
use blockpool_block::{BlockAddr, BlockRange, Map};
use std::collections::{BTreeMap, BTreeSet};

/// Of a block that occurs more often than this, the other places are not remembered.
const MOST_PLACES: usize = 4;
/// A block that the new image lacks is taken to have been replaced, and to have moved as the nearest block did that
/// the new image has, if that is no further away than this.
const NEIGHBOUR_BLOCKS: u64 = 64;
/// Of the blocks in a trace's pages that it doesn't read, one in this many is followed too.
const UNREAD_STRIDE: usize = 4;

/// The old image's blocks whose keys [`translate`] needs. Those that the boot doesn't read lie in the same pieces of the
/// index, and show where the replaced ones have gone.
pub fn blocks_to_follow(trace: &[Step]) -> BTreeSet<BlockAddr> {
    let page_blocks = u64::from(PAGE_BLOCKS);
    let pages = BTreeSet::from_iter(trace.iter().map(|step| step.start() / page_blocks * page_blocks));
    let unread = pages.into_iter().flat_map(|start| (start..start + page_blocks).step_by(UNREAD_STRIDE));
    trace.iter().flat_map(|step| step.range()).chain(unread).collect()
}

/// Where in the new image some blocks are.
pub struct Places(Map<u64, Vec<BlockAddr>>);

impl Places {
    pub fn of(keys: impl Iterator<Item = u64>) -> Places {
        Places(keys.map(|key| (key, Vec::new())).collect())
    }

    /// Blocks that weren't asked for are ignored.
    pub fn note(&mut self, addr: BlockAddr, key: u64) {
        if let Some(places) = self.0.get_mut(&key).filter(|places| places.len() < MOST_PLACES) {
            places.push(addr);
        }
    }

    pub fn has(&self, key: u64) -> bool {
        self.0.get(&key).is_some_and(|places| !places.is_empty())
    }

    fn nearest(&self, key: u64, expected: BlockAddr) -> Option<BlockAddr> {
        self.0.get(&key)?.iter().copied().min_by_key(|place| place.abs_diff(expected))
    }
}

/// `keys` says what the old image has at the [`blocks_to_follow`].
pub fn translate(trace: &[Step], keys: &Map<BlockAddr, u64>, places: &Places) -> Vec<Step> {
    // By old address: how far each block has moved. Of several copies, it is the one that moved with the block before.
    let (mut moves, mut last_move) = (BTreeMap::new(), 0);
    for (old, key) in BTreeMap::from_iter(keys) {
        if let Some(new) = places.nearest(*key, old.wrapping_add(last_move)) {
            last_move = new.wrapping_sub(*old);
            moves.insert(*old, last_move);
        }
    }
    let new_place = |old: BlockAddr| {
        let before = moves.range(old.saturating_sub(NEIGHBOUR_BLOCKS)..=old).next_back();
        let after = moves.range(old..=old + NEIGHBOUR_BLOCKS).next();
        let (_, moved) = before.into_iter().chain(after).min_by_key(|(addr, _)| addr.abs_diff(old))?;
        old.checked_add_signed(moved.cast_signed())
    };
    let mut steps = Vec::new();
    for step in trace {
        let addresses: Vec<BlockAddr> = step.range().filter_map(new_place).collect();
        let runs =
            addresses.chunk_by(|a, b| a + 1 == *b).map(|run| -> BlockRange { run[0]..run[0] + run.len() as u64 });
        steps.extend(runs.flat_map(Step::of));
    }
    steps.truncate(MAX_STEPS);
    steps
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The old image's block at each address has that address for its key.
    fn translated(reads: &[BlockRange], new_image: impl Iterator<Item = (BlockAddr, u64)>) -> Vec<BlockRange> {
        let trace: Vec<Step> = reads.iter().cloned().flat_map(Step::of).collect();
        let keys: Map<_, _> = blocks_to_follow(&trace).into_iter().map(|addr| (addr, addr)).collect();
        let mut places = Places::of(keys.values().copied());
        new_image.for_each(|(addr, key)| places.note(addr, key));
        translate(&trace, &keys, &places).into_iter().map(Step::range).collect()
    }

    #[test]
    fn reads_keep_their_order_and_follow_their_content() {
        let new_image = (1000..1020).zip(0..).chain((120..140).zip(500..));
        assert_eq!(translated(&[500..510, 0..4], new_image), [120..128, 128..130, 1000..1004]);
    }

    #[test]
    fn new_content_is_read_where_its_neighbours_are_and_what_is_gone_is_left_out() {
        let new_image = (1000..1020).zip(0..).filter(|(_, key)| !(4..12).contains(key));
        assert_eq!(translated(&[6..10, 5000..5004, 0..2], new_image), [1006..1010, 1000..1002]);
    }

    #[test]
    fn new_content_is_found_by_neighbours_that_the_boot_does_not_read() {
        let new_image = (1024..1152).zip(0..).filter(|(_, key)| !(32..48).contains(key));
        assert_eq!(translated(&[34..38, 40..44], new_image), [1058..1062, 1064..1068]);
    }

    #[test]
    fn of_two_copies_the_one_among_its_old_neighbours_is_taken() {
        assert_eq!(
            translated(&[0..4, 8..9], [(3, 2)].into_iter().chain((1000..1020).zip(0..))),
            [1000..1004, 1008..1009]
        );
    }
}
