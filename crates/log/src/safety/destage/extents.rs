//! Chooses what a pass destages: the oldest dirty blocks, each with all the neighbours that can share its write.

use crate::interface::ids::Version;
use crate::policy::backpressure::memory::Memory;
use crate::policy::backpressure::trims::PASS_BLOCKS;
use crate::safety::contents::disk_contents::{DiskContents, Location};
use blockpool_block::{Block, BlockAddr, ImageId};
use std::collections::BTreeMap;

/// An array charges about the same for any write up to 64 KiB.
const EXTENT_BLOCKS: u64 = 16;
/// How far below the oldest block a chain of neighbours is followed.
const REACH_BLOCKS: u64 = 256;

/// The images' blocks that this host has at hand, for filling gaps between dirty blocks.
pub trait ImageCache {
    fn peek(&self, image: ImageId, addr: BlockAddr) -> Option<Block>;
}

/// One array write.
pub(crate) struct Extent {
    pub start: BlockAddr,
    pub blocks: Vec<Block>,
    /// The dirty ones among them. The others are written as the array has them already.
    pub versions: Vec<(BlockAddr, Version)>,
}

impl Extent {
    fn end(&self) -> BlockAddr {
        self.start + self.blocks.len() as u64
    }

    /// Appends a dirty block.
    fn push(&mut self, version: Version, block: &Block) {
        self.versions.push((self.end(), version));
        self.blocks.push(block.clone());
    }
}

struct Planner<'a> {
    contents: &'a mut DiskContents,
    memory: &'a Memory,
    images: &'a dyn ImageCache,
    /// By their starts. They never overlap, which with one pass at a time gives one write in flight per block (R6).
    extents: BTreeMap<BlockAddr, Extent>,
    most_extents: usize,
    dirty_blocks: usize,
    content_blocks: usize,
}

/// About `most_extents` extents, in order of address.
pub(crate) fn plan_extents(
    contents: &mut DiskContents,
    memory: &Memory,
    images: &dyn ImageCache,
    most_extents: usize,
) -> Vec<Extent> {
    let oldest: Vec<BlockAddr> = contents.dirty().oldest_first().take(most_extents * EXTENT_BLOCKS as usize).collect();
    let (extents, dirty_blocks, content_blocks) = Default::default();
    let mut planner = Planner { contents, memory, images, extents, most_extents, dirty_blocks, content_blocks };
    for addr in oldest {
        if planner.is_full() {
            break;
        } else if !planner.is_taken(addr) {
            planner.take_chain(addr);
        }
    }
    let extents: Vec<Extent> = planner.extents.into_values().collect();
    debug_assert!(extents.is_sorted_by(|one, next| one.end() <= next.start), "no block is written twice at once (R6)");
    extents
}

impl Planner<'_> {
    /// A pass keeps blocks alive that are overwritten meanwhile, so its memory is bounded too.
    fn is_full(&self) -> bool {
        let most_blocks = (self.memory.limits().dirty_bytes / 4 / blockpool_block::BLOCK_BYTES).clamp(1, 4096);
        self.extents.len() >= self.most_extents
            || self.content_blocks >= most_blocks
            || self.dirty_blocks >= PASS_BLOCKS
    }

    /// The present content of a clean block, if it is at hand.
    fn clean(&mut self, addr: BlockAddr) -> Option<Block> {
        match self.contents.locate(addr) {
            Location::Image(image) => self.images.peek(image, addr),
            Location::Log(block) => Some(block.clone()),
            Location::Mapped(fingerprint) => self.memory.store().peek(&fingerprint),
            Location::Volume => None,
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
        while let Some(before) = self.contents.dirty().before(addr).filter(|before| oldest - before <= REACH_BLOCKS)
            && !self.is_taken(before)
            && self.gap(before, addr).is_some()
        {
            addr = before;
        }
        loop {
            let last = self.take_extent(addr);
            let next = self.contents.dirty().after(last).filter(|next| !self.is_taken(*next));
            match next {
                Some(next) if last < oldest || !self.is_full() && self.gap(last, next).is_some() => addr = next,
                _ => return,
            }
        }
    }

    fn is_taken(&self, addr: BlockAddr) -> bool {
        self.extents.range(..=addr).next_back().is_some_and(|(_, extent)| addr < extent.end())
    }

    /// Returns its last block.
    fn take_extent(&mut self, start: BlockAddr) -> BlockAddr {
        let next_taken = self.extents.range(start..).next().map_or(BlockAddr::MAX, |(start, _)| *start);
        let mut extent = Extent { start, blocks: Vec::new(), versions: Vec::new() };
        let mut all_zeros = true;
        loop {
            let addr = extent.end();
            let (version, block) = self.contents.log().get(addr).expect("a dirty block is in the log");
            all_zeros &= block.is_zero();
            extent.push(version, block);
            if all_zeros {
                self.take_zeros(&mut extent, next_taken);
            }
            let last = extent.end() - 1;
            let next =
                self.contents.dirty().after(last).filter(|next| *next < next_taken && next - start < EXTENT_BLOCKS);
            let Some(gap) = next.and_then(|next| self.gap(last, next)) else { break };
            all_zeros &= gap.iter().all(Block::is_zero);
            extent.blocks.extend(gap);
        }
        self.content_blocks += if all_zeros { 0 } else { extent.blocks.len() };
        self.dirty_blocks += extent.versions.len();
        self.extents.entry(start).or_insert(extent).end() - 1
    }

    /// Adds the dirty zeros that follow an extent of zeros. It may be far longer than a write, as it becomes a discard.
    fn take_zeros(&self, extent: &mut Extent, next_taken: BlockAddr) {
        let end = next_taken.min(extent.start + PASS_BLOCKS as u64);
        let entries = self.contents.log().starting_at(extent.end());
        for (dirty, (addr, version, block)) in self.contents.dirty().starting_at(extent.end()).zip(entries) {
            let continues_run = dirty == extent.end() && addr == dirty && addr < end && block.is_zero();
            if !continues_run {
                return;
            }
            extent.push(version, block);
        }
    }
}
