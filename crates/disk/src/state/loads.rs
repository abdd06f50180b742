//! The reads of disks' own blocks that are at the array, so that no block is asked for twice at once.

use super::adopted::Stay;
use blockpool_block::{Block, BlockAddr, BlockRange};
use futures::channel::oneshot;
use futures::future::Shared;
use std::collections::BTreeMap;
use std::rc::Rc;

/// The blocks that could be read, in order. It fails if the read was cancelled.
pub(crate) type Load = Shared<oneshot::Receiver<Rc<[(BlockAddr, Block)]>>>;

/// By their starts, ranges that don't overlap.
#[derive(Default)]
pub(crate) struct Loads(BTreeMap<(Stay, BlockAddr), (BlockAddr, Load)>);

impl Loads {
    pub fn of(&self, stay: Stay, addr: BlockAddr) -> Option<&Load> {
        let (_, (end, load)) = self.0.range((stay, 0)..=(stay, addr)).next_back()?;
        (addr < *end).then_some(load)
    }

    pub fn begin(&mut self, stay: Stay, ranges: &[BlockRange], load: &Load) {
        self.0.extend(ranges.iter().map(|range| ((stay, range.start), (range.end, load.clone()))));
    }

    pub fn end(&mut self, stay: Stay, ranges: &[BlockRange]) {
        ranges.iter().for_each(|range| drop(self.0.remove(&(stay, range.start))));
    }
}
