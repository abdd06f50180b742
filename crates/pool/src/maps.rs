//! The parts of images' maps that this host knows.
//!
//! A wrong entry here is the one way for the pool to give wrong data. Entries come from two places only: this host's
//! own array reads, and the answer of a home that this host asked.

use crate::page::{Mask, PageId, bit, indices, rank};
use blockpool_block::{Block, Fingerprint, Map};
use std::collections::VecDeque;

/// A page's place in the table and the clock, at their emptiest.
const PAGE_OVERHEAD_BYTES: usize = 320;
const MAX_USES: u8 = 3;

#[derive(Default)]
pub struct MapPage {
    pub known: Mask,
    /// One for each known block, in order.
    fingerprints: Vec<Fingerprint>,
    uses: u8,
}

impl MapPage {
    pub fn fingerprint(&self, index: u32) -> Option<&Fingerprint> {
        (self.known & bit(index) != 0).then(|| &self.fingerprints[rank(self.known, index)])
    }

    fn bytes(&self) -> usize {
        self.fingerprints.capacity() * size_of::<Fingerprint>()
    }
}

pub struct Maps {
    pages: Map<PageId, MapPage>,
    clock: VecDeque<PageId>,
    fingerprint_bytes: usize,
    limit_bytes: usize,
}

impl Maps {
    pub fn new(limit_bytes: usize) -> Maps {
        Maps { pages: Map::default(), clock: VecDeque::new(), fingerprint_bytes: 0, limit_bytes }
    }

    pub fn bytes(&self) -> usize {
        self.fingerprint_bytes + self.pages.len() * PAGE_OVERHEAD_BYTES
    }

    pub fn peek(&self, id: PageId) -> Option<&MapPage> {
        self.pages.get(&id)
    }

    /// Like `peek`, and counts as a use.
    pub fn get(&mut self, id: PageId) -> Option<&mut MapPage> {
        let page = self.pages.get_mut(&id)?;
        page.uses = (page.uses + 1).min(MAX_USES);
        Some(page)
    }

    /// Whether the blocks, one for each of the mask, are what the map says wherever it says anything.
    pub fn agrees(&self, id: PageId, mask: Mask, blocks: &[Block]) -> bool {
        let Some(page) = self.peek(id) else { return true };
        indices(mask)
            .zip(blocks)
            .all(|(index, block)| page.fingerprint(index).is_none_or(|f| *f == block.fingerprint()))
    }

    pub fn learn(&mut self, id: PageId, mask: Mask, blocks: &[Block]) {
        self.make_way();
        let page = self.pages.entry(id).or_insert_with(|| {
            self.clock.push_back(id);
            MapPage::default()
        });
        self.fingerprint_bytes -= page.bytes();
        page.fingerprints.reserve_exact((mask & !page.known).count_ones() as usize);
        for (index, block) in indices(mask).zip(blocks) {
            let place = rank(page.known, index);
            if page.known & bit(index) == 0 {
                page.fingerprints.insert(place, block.fingerprint());
                page.known |= bit(index);
            } else {
                page.fingerprints[place] = block.fingerprint();
            }
        }
        self.fingerprint_bytes += page.bytes();
    }

    fn make_way(&mut self) {
        while self.bytes() > self.limit_bytes {
            let id = self.clock.pop_front().expect("every page is on the clock");
            let page = self.pages.get_mut(&id).expect("the clock holds only pages");
            if page.uses > 0 {
                page.uses -= 1;
                self.clock.push_back(id);
            } else {
                self.fingerprint_bytes -= page.bytes();
                self.pages.remove(&id);
            }
        }
    }
}
