//! A *branch* of an index: sixteen neighbouring blocks of the level above the pieces, which one op of the array gives,
//! and the blocks that lead to them. It describes 1 GiB of the image.

use crate::index::{ENTRIES, Layout, Node, entry};
use crate::page::{PageId, WINDOW_BLOCKS};
use blockpool_block::{Block, Fingerprint, Image};

const BRANCH_PAGES: u64 = ENTRIES * WINDOW_BLOCKS as u64;

/// Names a branch by its first page, whose home reads it for the cell.
pub fn branch_of(page: PageId) -> PageId {
    PageId { number: page.number / BRANCH_PAGES * BRANCH_PAGES, ..page }
}

/// The verified blocks from the header down to the one that lists the page's piece, if `find` has them all.
pub fn way_to(image: &Image, page: u64, find: impl Fn(&Fingerprint) -> Option<Block>) -> Option<Vec<Block>> {
    let (layout, mut expected) = (Layout::of(&image.volume), image.index?);
    let step = |level| {
        let block = find(&expected).filter(|block| layout.verifies(Node::above(page, level), expected, block))?;
        expected = entry(&block, Node::above(page, level - 1).number);
        Some(block)
    };
    (page < layout.pages()).then(|| (1..=layout.header().level).rev().map(step).collect())?
}

/// Those verified blocks of the page's branch that `find` has.
pub fn branch(image: &Image, page: u64, find: impl Fn(&Fingerprint) -> Option<Block>) -> Vec<Block> {
    let first = branch_of(PageId { image: image.id, number: page }).number;
    let ways = (0..BRANCH_PAGES).step_by(ENTRIES as usize).filter_map(|offset| way_to(image, first + offset, &find));
    let mut blocks = Vec::from_iter(ways.flatten());
    blocks.sort_by_key(|block| block.fingerprint().key());
    blocks.dedup_by_key(|block| block.fingerprint());
    blocks
}
