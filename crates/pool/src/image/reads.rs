//! Guests' reads that have to wait. Each is put together from one part for each of its pages.

use blockpool_block::{Block, BlockAddr, Map};
use std::collections::BTreeSet;

struct Read {
    tag: u64,
    start: BlockAddr,
    blocks: Vec<Option<Block>>,
    open_parts: usize,
}

#[derive(Default)]
pub struct Reads(Map<u64, Read>);

impl Reads {
    /// `blocks` has the read's whole length, with gaps for the open parts.
    pub fn begin(&mut self, id: u64, tag: u64, start: BlockAddr, blocks: Vec<Option<Block>>, open_parts: usize) {
        debug_assert!(open_parts > 0 && !self.0.contains_key(&id));
        self.0.insert(id, Read { tag, start, blocks, open_parts });
    }

    /// Forgets the reads with these tags, and returns their ids.
    pub fn cancel(&mut self, tags: &BTreeSet<u64>) -> BTreeSet<u64> {
        self.0.extract_if(|_, read| tags.contains(&read.tag)).map(|(id, _)| id).collect()
    }

    /// Returns the read's tag and blocks if this part was its last.
    pub fn finish_part(
        &mut self,
        id: u64,
        start: BlockAddr,
        part: Vec<Option<Block>>,
    ) -> Option<(u64, Vec<Option<Block>>)> {
        let read = self.0.get_mut(&id).expect("a read outlives its parts");
        let places = &mut read.blocks[(start - read.start) as usize..][..part.len()];
        debug_assert!(places.iter().all(Option::is_none), "parts don't overlap");
        places.iter_mut().zip(part).for_each(|(place, block)| *place = block);
        read.open_parts -= 1;
        if read.open_parts > 0 {
            return None;
        }
        self.0.remove(&id).map(|read| (read.tag, read.blocks))
    }
}
