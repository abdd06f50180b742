//! Chooses what a pass destages: the oldest dirty blocks, each with all the neighbours that can share its write.

use super::Owner;
use crate::context::Context;
use crate::{Record, Version};
use blockpool_block::{Block, BlockAddr, ImageId, Set};

/// An array charges about the same for any write up to 64 KiB.
const EXTENT_BLOCKS: u64 = 16;
/// How far below the oldest block a chain of neighbours is followed.
const REACH_BLOCKS: u64 = 256;
const LONGEST_DISCARD_BLOCKS: usize = 32_768;

/// The images' blocks that this host has at hand, for filling gaps between dirty blocks.
pub trait ImageCache {
    fn peek(&self, image: ImageId, addr: BlockAddr) -> Option<Block>;
}

/// One array write.
pub(super) struct Extent {
    pub start: BlockAddr,
    pub blocks: Vec<Block>,
    /// The dirty ones among them. The others are written as the array has them already.
    pub versions: Vec<(BlockAddr, Version)>,
}

impl Extent {
    fn end(&self) -> BlockAddr {
        self.start + self.blocks.len() as u64
    }
}

struct Planner<'a> {
    owner: &'a mut Owner,
    cx: &'a Context,
    record: &'a Record,
    images: &'a dyn ImageCache,
    /// Extents never overlap, which with one pass at a time gives one write in flight per block (R6).
    taken: Set<BlockAddr>,
    extents: Vec<Extent>,
    most_extents: usize,
    content_blocks: usize,
}

impl Owner {
    pub(super) fn plan(
        &mut self,
        cx: &Context,
        record: &Record,
        images: &dyn ImageCache,
        most_extents: usize,
    ) -> Vec<Extent> {
        let oldest: Vec<BlockAddr> = self.dirty.oldest_first().take(most_extents * EXTENT_BLOCKS as usize).collect();
        let (taken, extents) = Default::default();
        let mut planner = Planner { owner: self, cx, record, images, taken, extents, most_extents, content_blocks: 0 };
        for addr in oldest {
            if planner.is_full() {
                break;
            } else if !planner.taken.contains(&addr) {
                planner.take_chain(addr);
            }
        }
        planner.extents.sort_by_key(|extent| extent.start);
        planner.extents
    }
}

impl Planner<'_> {
    /// A pass keeps blocks alive that are overwritten meanwhile, so its memory is bounded too.
    fn is_full(&self) -> bool {
        let most_blocks = (self.cx.limits.dirty_bytes / 4 / blockpool_block::BLOCK_BYTES).clamp(1, 4096);
        self.extents.len() >= self.most_extents || self.content_blocks >= most_blocks || self.taken.len() > 1 << 17
    }

    /// The present content of a clean block, if it is at hand.
    fn clean(&mut self, addr: BlockAddr) -> Option<Block> {
        match &self.record.origin {
            Some(origin) if self.owner.is_inherited(self.record, addr) => self.images.peek(origin.image.id, addr),
            _ => match self.owner.log.get(addr) {
                Some((_, block)) => Some(block.clone()),
                None => self.cx.store.peek(&self.owner.maps.own.get(addr)?),
            },
        }
    }

    /// The blocks between two dirty ones, if one write can take both and the pass has neither yet.
    fn gap(&mut self, low: BlockAddr, high: BlockAddr) -> Option<Vec<Block>> {
        let is_near = high - low < EXTENT_BLOCKS;
        is_near.then(|| (low + 1..high).map(|addr| self.clean(addr)).collect())?
    }

    /// Cuts the chain of neighbours around a block into extents, from its low end.
    fn take_chain(&mut self, oldest: BlockAddr) {
        let mut addr = oldest;
        while let Some(before) = self.owner.dirty.before(addr).filter(|before| oldest - before <= REACH_BLOCKS)
            && !self.taken.contains(&before)
            && self.gap(before, addr).is_some()
        {
            addr = before;
        }
        loop {
            let last = self.take_extent(addr);
            let next = self.owner.dirty.after(last).filter(|next| !self.taken.contains(next));
            match next {
                Some(next) if last < oldest || !self.is_full() && self.gap(last, next).is_some() => addr = next,
                _ => return,
            }
        }
    }

    /// Returns its last block. A run of zeros may be of any length, since it becomes a discard.
    fn take_extent(&mut self, start: BlockAddr) -> BlockAddr {
        let mut extent = Extent { start, blocks: Vec::new(), versions: Vec::new() };
        let (mut addr, mut all_zeros) = (start, true);
        loop {
            let (version, block) = self.owner.log.get(addr).expect("a dirty block is in the log");
            all_zeros &= block.is_zero();
            extent.blocks.push(block.clone());
            extent.versions.push((addr, version));
            self.taken.insert(addr);
            let Some(next) = self.owner.dirty.after(addr).filter(|next| !self.taken.contains(next)) else { break };
            let more_zeros = all_zeros
                && next == extent.end()
                && extent.blocks.len() < LONGEST_DISCARD_BLOCKS
                && self.owner.log.get(next).is_some_and(|(_, block)| block.is_zero());
            if !more_zeros {
                let Some(gap) = (next - start < EXTENT_BLOCKS).then(|| self.gap(addr, next)).flatten() else { break };
                all_zeros &= gap.iter().all(Block::is_zero);
                extent.blocks.extend(gap);
            }
            addr = next;
        }
        self.content_blocks += if all_zeros { 0 } else { extent.blocks.len() };
        self.extents.push(extent);
        addr
    }
}
