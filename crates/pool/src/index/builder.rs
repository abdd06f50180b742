//! Builds an index from its pieces, in one pass and in little memory.

use super::{ENTRIES, Layout, NO_BLOCK, Node, listing};
use blockpool_block::{Block, BlockAddr, Fingerprint};

pub struct Builder {
    layout: Layout,
    next_page: u64,
    /// By level: the fingerprints of the blocks whose parent isn't full yet.
    unlisted: Vec<Vec<Fingerprint>>,
    finished: Vec<(BlockAddr, Block)>,
}

impl Builder {
    pub fn new(layout: Layout) -> Builder {
        let unlisted = vec![Vec::new(); layout.header().level as usize];
        Builder { layout, next_page: 0, unlisted, finished: Vec::new() }
    }

    /// Pages come in rising order, and those that are passed over are zeros. With no piece, the index will say nothing
    /// of this page.
    pub fn add(&mut self, page: u64, piece: Option<Block>) {
        assert!((self.next_page..self.layout.pages()).contains(&page), "page {page} is out of order or of range");
        self.add_zeros_until(page);
        let node = Node { level: 0, number: page };
        match piece {
            Some(piece) => self.add_block(node, piece),
            None => self.add_entry(node, NO_BLOCK),
        }
        self.next_page = page + 1;
    }

    /// Gives the digest. Call [`Builder::take_blocks`] once more after it.
    pub fn finish(&mut self) -> Fingerprint {
        self.add_zeros_until(self.layout.pages());
        let entries = self.unlisted.pop().expect("there is a level below the header");
        let header = self.layout.block_at(self.layout.header(), entries);
        self.finished.push((self.layout.addr(self.layout.header()), header.clone()));
        header.fingerprint()
    }

    /// What is ready to be written to the index's volume, in order of address.
    pub fn take_blocks(&mut self) -> Vec<(BlockAddr, Block)> {
        self.finished.sort_unstable_by_key(|(addr, _)| *addr);
        std::mem::take(&mut self.finished)
    }

    fn add_zeros_until(&mut self, page: u64) {
        (self.next_page..page).for_each(|number| self.add_entry(Node { level: 0, number }, Fingerprint::ZERO));
    }

    fn add_block(&mut self, node: Node, block: Block) {
        let fingerprint = block.fingerprint();
        if !block.is_zero() {
            self.finished.push((self.layout.addr(node), block));
        }
        self.add_entry(node, fingerprint);
    }

    fn add_entry(&mut self, node: Node, fingerprint: Fingerprint) {
        let parent = Node { level: node.level + 1, number: node.number / ENTRIES };
        let entries = &mut self.unlisted[node.level as usize];
        entries.push(fingerprint);
        if parent != self.layout.header() && node.number + 1 == self.layout.children(parent).end {
            let block = listing(entries.drain(..));
            self.add_block(parent, block);
        }
    }
}

/// A whole index at once, from what [`Builder::add`] takes: its digest and its blocks.
pub fn build(
    layout: Layout,
    pieces: impl IntoIterator<Item = (u64, Option<Block>)>,
) -> (Fingerprint, Vec<(BlockAddr, Block)>) {
    let mut builder = Builder::new(layout);
    pieces.into_iter().for_each(|(page, piece)| builder.add(page, piece));
    (builder.finish(), builder.take_blocks())
}
