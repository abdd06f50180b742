//! Which part of a ring takes space on the array, and when the array gets that back (R15).

use crate::safety::redo::{Position, Ring};
use blockpool_block::BlockRange;

/// While a chain has batches, the array is given back what notes have passed once that is this share of the ring.
const DISCARD_SHARE: u64 = 64;
const LEAST_DISCARD_BLOCKS: u64 = 16;

/// Apart from its reserve, the ring takes space only between two positions.
#[derive(Clone, Copy)]
pub(super) struct Space {
    from: Position,
    to: Position,
}

impl Space {
    /// For a ring whose last owner has discarded all that it could.
    pub fn of_chain(ring: &Ring) -> Space {
        Space { from: ring.start().position, to: ring.tip().position }
    }

    /// For a ring of which any part may take space.
    pub fn unknown(ring: &Ring) -> Space {
        let from = ring.start().position;
        let lap_start = if planted!(SweepCoversChain) { ring.tip().position } else { from };
        Space { from, to: lap_start + ring.layout().ring_blocks() }
    }

    /// A batch that ends here is being written. It may take space even if it never counts.
    pub fn extend_to(&mut self, end: Position) {
        self.to = self.to.max(end);
    }

    /// The ring has just been restarted, so all that it has used lies after its new tip.
    pub fn restart(&mut self, ring: &Ring) {
        let (lap, start) = (ring.layout().ring_blocks(), ring.start().position);
        let used = self.to - ring.layout().lap_start(self.from);
        *self = Space { from: start, to: start + used.min(lap) };
    }

    /// What the array can have back while the ring is written up to `tip`: what lies before the durable note's start,
    /// unless the next lap has come to it, and what lies after `tip`. Nothing if that isn't worth a request yet.
    pub fn unused(self, ring: &Ring, tip: Position, is_urgent: bool) -> impl Iterator<Item = BlockRange> + use<> {
        let (layout, start) = (ring.layout(), ring.start().position);
        let passed = self.from.max(self.to.max(tip).saturating_sub(layout.ring_blocks()))..start;
        let worthwhile = (layout.ring_blocks() / DISCARD_SHARE).max(LEAST_DISCARD_BLOCKS);
        let is_due = is_urgent || start == ring.tip().position || passed.start + worthwhile <= passed.end;
        let stretches = [passed, tip..self.to].into_iter().filter(move |_| is_due);
        let ranges = stretches.flat_map(move |positions| layout.addresses(positions));
        ranges.map(move |range| range.start.max(layout.reserve().end)..range.end).filter(|range| !range.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::safety::redo::{BlockMap, Key, Layout, Point, first_blocks, read_chain};
    use blockpool_block::{Block, Map};

    #[test]
    fn a_restart_gives_back_both_ends_of_a_chain_that_has_wrapped_round() {
        let layout = Layout::with_ring(64, 1).unwrap();
        let volume = Map::from_iter(first_blocks(layout, Key([7; 32]), &BlockMap::default()));
        let read = |range: BlockRange| range.map(|addr| volume.get(&addr).cloned().unwrap_or(Block::ZERO)).collect();
        let mut ring = read_chain(layout, 1, read).unwrap().ring;
        let mut end: Point = ring.end();
        (end.position, end.version.sequence) = (64 + 20, 1);
        ring.extend_to(end);
        let mut space = Space { from: 40, to: end.position };
        ring.note_counts(ring.restarting_note(&BlockMap::default()).0);
        space.restart(&ring);
        let unused = Vec::from_iter(space.unused(&ring, ring.tip().position, false).flatten());
        assert_eq!(unused, Vec::from_iter(layout.reserve().end..=layout.address(63)));
    }
}
