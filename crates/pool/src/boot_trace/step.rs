//! Steps and boots.

use crate::page::{Mask, PAGE_BLOCKS, PageId, span, split};
use blockpool_block::{BlockAddr, BlockRange, ImageId};
use serde::{Deserialize, Serialize};

/// How many boots, each of another desktop, an image's trace is merged from.
pub const BOOTS: usize = 5;
/// The most steps of one boot. A heavy Windows boot and login has about this many.
pub const MAX_STEPS: usize = 160_000;

/// One read, or the part of it that lies within one page. Every value is a valid step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Step(pub(super) u64);

const LENGTH_BITS: u32 = PAGE_BLOCKS.ilog2();

impl Step {
    /// The steps of a read.
    pub fn of(range: BlockRange) -> impl Iterator<Item = Step> {
        split(ImageId(0), range).map(|(page, mask)| Step::new(page.addr(mask.trailing_zeros()), mask.count_ones()))
    }

    pub(super) fn new(start: BlockAddr, blocks: u32) -> Step {
        debug_assert!((1..=PAGE_BLOCKS).contains(&blocks));
        Step(start << LENGTH_BITS | u64::from(blocks - 1))
    }

    pub fn range(self) -> BlockRange {
        self.start()..self.start() + u64::from(self.blocks())
    }

    pub fn start(self) -> BlockAddr {
        self.0 >> LENGTH_BITS
    }

    pub fn blocks(self) -> u32 {
        (self.0 % u64::from(PAGE_BLOCKS)) as u32 + 1
    }

    pub(crate) fn overlaps(self, other: Step) -> bool {
        self.start() < other.range().end && other.start() < self.range().end
    }

    pub(crate) fn place(self, image: ImageId) -> (PageId, Mask) {
        let (page, first) = PageId::of(image, self.start());
        (page, span(first..first + self.blocks()))
    }
}

/// What one desktop read as it booted, in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Boot {
    /// Tells one desktop from another.
    pub reader: u64,
    pub steps: Vec<Step>,
    /// False if the desktop was still booting.
    pub is_complete: bool,
}

/// The blocks of some steps, by page, in the order in which the pages first occur.
pub(crate) fn by_page(image: ImageId, steps: &[Step]) -> Vec<(PageId, Mask)> {
    let mut pages: Vec<(PageId, Mask)> = Vec::new();
    for (page, mask) in steps.iter().map(|step| step.place(image)) {
        match pages.iter_mut().rfind(|(other, _)| *other == page) {
            Some((_, all)) => *all |= mask,
            None => pages.push((page, mask)),
        }
    }
    pages
}
