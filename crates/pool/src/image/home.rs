//! A home's work: getting a page's blocks from wherever they are, without asking another home.
//!
//! A block whose fingerprint is known is looked up in the pool first. All others are read from the array, which is
//! how their fingerprints become known. A host does the same for itself when a page's home fails it.

use super::array_reads::{ArrayRead, ArrayReads};
use super::map::Origin;
use super::pages::Pages;
use crate::directory::LookupFor;
use crate::io::Io;
use crate::page::{Mask, PageId, bit, indices, runs, span, windows};
use crate::services::Services;
use blockpool_block::{ArrayReply, ArrayResult, Block};
use std::ops::Range;

#[derive(Default)]
pub struct Home {
    array_reads: ArrayReads,
}

impl Home {
    pub fn array_reads(&self) -> &ArrayReads {
        &self.array_reads
    }

    /// Gets those of these blocks of an open page that aren't being loaded already.
    pub fn load(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask) {
        let Some(open) = pages.get(page) else { return };
        let mask = mask & !open.loading();
        let map = pages.maps().peek(page);
        let known = map.map_or(0, |map| map.known() & mask);
        let fingerprints: Vec<_> = indices(known).filter_map(|index| map?.fingerprint(index).copied()).collect();
        pages.get_mut(page).expect("it was just there").begin_loading(known);
        self.read_array(&mut services.io, pages, page, mask & !known);
        if known == 0 {
            return;
        }
        let blocks = fingerprints.iter().map(|fingerprint| pages.store().peek(fingerprint)).collect();
        let Services { io, members, directory, .. } = services;
        let purpose = LookupFor::Page { page, mask: known };
        if let Some(finished) = directory.lookups().start(io, members, purpose, fingerprints, blocks) {
            self.handle_lookup(io, pages, page, known, finished.blocks);
        }
    }

    pub fn handle_lookup(
        &mut self,
        io: &mut Io,
        pages: &mut Pages,
        page: PageId,
        mask: Mask,
        blocks: Vec<Option<Block>>,
    ) {
        pages.get_mut(page).expect("a page is open while it loads").end_loading(mask);
        let hits = indices(mask).zip(&blocks).filter(|(_, block)| block.is_some());
        let found = hits.fold(0, |all, (index, _)| all | bit(index));
        self.read_array(io, pages, page, mask & !found);
        pages.deliver(io, page, found, &blocks.into_iter().flatten().collect::<Vec<_>>(), 0);
    }

    /// Reads these blocks, and those around them that cost nothing more.
    pub fn read_array(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, mask: Mask) {
        let Some(open) = pages.get(page).filter(|_| mask != 0) else { return };
        let rounded = windows(mask) & page.extent(open.image()) & !open.loading();
        for run in runs(rounded).filter(|run| span(run.clone()) & mask != 0) {
            self.start_array_read(io, pages, page, run);
        }
    }

    /// Returns the read that has ended, if the tag was one of this part's.
    pub fn handle_array(
        &mut self,
        services: &mut Services,
        pages: &mut Pages,
        tag: u64,
        result: ArrayResult,
    ) -> Option<ArrayRead> {
        let Services { io, members, directory, .. } = services;
        let read = self.array_reads.finish(io.now(), tag)?;
        let ArrayRead { page, mask, .. } = read;
        pages.get_mut(page).expect("a page is open while it loads").end_loading(mask);
        match result {
            Ok(ArrayReply::Blocks(blocks)) if blocks.len() == mask.count_ones() as usize => {
                io.stats.blocks_loaded += blocks.len() as u64;
                pages.maps_mut().learn(page, Origin::Own, mask, &blocks);
                directory.keep(io, members, &blocks);
                pages.deliver(io, page, mask, &blocks, mask);
            }
            _ => self.handle_array_error(io, pages, page, mask),
        }
        Some(read)
    }

    /// The bad block may be one that nobody wants, or that only some do. So each wanted block is tried alone.
    fn handle_array_error(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, mask: Mask) {
        if planted!(PoolServesZerosOnError) {
            return pages.deliver(io, page, mask, &vec![Block::ZERO; mask.count_ones() as usize], mask);
        }
        if mask.count_ones() == 1 {
            return pages.fail(io, page, mask);
        }
        let waiters = pages.get(page).expect("a page is open while it loads").waiters();
        let wanted = waiters.iter().fold(0, |all, waiter| all | waiter.missing());
        indices(mask & wanted).for_each(|index| self.start_array_read(io, pages, page, index..index + 1));
        pages.settle(io, page);
    }

    fn start_array_read(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, run: Range<u32>) {
        let open = pages.get_mut(page).expect("only an open page is loaded");
        open.begin_loading(span(run.clone()));
        self.array_reads.start(io, &open.image().volume, page, run);
    }
}
