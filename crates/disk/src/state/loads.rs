//! The reads of disks' own blocks that are at the array, or at the pool, so that neither is asked for a block twice at
//! once.

use super::adopted::Stay;
use blockpool_block::{Block, BlockAddr, BlockRange};
use futures::channel::oneshot;
use futures::future::Shared;
use std::collections::BTreeMap;
use std::rc::Rc;

/// The blocks that could be read, in order.
pub(crate) type Blocks = Rc<[(BlockAddr, Block)]>;
/// It fails if the read was cancelled.
pub(crate) type Load = Shared<oneshot::Receiver<Blocks>>;

/// No budget counts guesses, so they are made only while the host waits for fewer blocks than this. That is 2 MiB.
const MOST_BLOCKS_FOR_GUESSES: u64 = 512;

#[derive(Default)]
pub(crate) struct Loads {
    /// By their starts, ranges that don't overlap.
    ranges: BTreeMap<(Stay, BlockAddr), (BlockAddr, Load)>,
    blocks: u64,
}

impl Loads {
    pub fn of(&self, stay: Stay, addr: BlockAddr) -> Option<&Load> {
        let (_, (end, load)) = self.ranges.range((stay, 0)..=(stay, addr)).next_back()?;
        (addr < *end).then_some(load)
    }

    pub fn has_room_for_guesses(&self) -> bool {
        self.blocks < MOST_BLOCKS_FOR_GUESSES
    }

    pub fn begin(&mut self, stay: Stay, ranges: &[BlockRange], load: &Load) {
        self.blocks += blocks_in(ranges);
        self.ranges.extend(ranges.iter().map(|range| ((stay, range.start), (range.end, load.clone()))));
    }

    pub fn end(&mut self, stay: Stay, ranges: &[BlockRange]) {
        self.blocks -= blocks_in(ranges);
        ranges.iter().for_each(|range| drop(self.ranges.remove(&(stay, range.start))));
    }
}

fn blocks_in(ranges: &[BlockRange]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}
