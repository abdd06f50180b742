//! A home's work: getting a page's blocks from wherever they are, without asking another home.
//!
//! A block whose fingerprint is known is looked up in the pool first. All others are read from the array, which is
//! how their fingerprints become known. A host does the same for itself when a page's home fails it.

use super::array_reads::{ArrayRead, ArrayReads};
use super::map::Origin;
use super::pages::Pages;
use crate::directory::LookupFor;
use crate::io::Io;
use crate::message::Need;
use crate::page::{Mask, PageId, bit, indices, runs, span, windows};
use crate::services::Services;
use blockpool_block::{ArrayReply, ArrayResult, Block};
use std::collections::VecDeque;
use std::ops::Range;

#[derive(Default)]
pub struct Home {
    array_reads: ArrayReads,
    /// Pages with prefetches that wait for the array to have room, the oldest first.
    backlog: VecDeque<PageId>,
}

impl Home {
    pub fn array_reads(&self) -> &ArrayReads {
        &self.array_reads
    }

    /// Gets those of these blocks of an open page that aren't being loaded already.
    pub fn load(&mut self, services: &mut Services, pages: &mut Pages, page: PageId, mask: Mask, need: Need) {
        let Some(open) = pages.get_mut(page) else { return };
        if need != Need::Soon {
            open.hurry(mask);
        }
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

    /// Reads these blocks, and those around them that cost nothing more. Prefetches may have to wait their turn.
    fn read_array(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, mask: Mask) {
        let Some(open) = pages.get_mut(page) else { return };
        let was_in_backlog = open.queued() != 0;
        let rounded = windows(mask) & page.extent(open.image()) & !open.loading();
        runs(rounded).map(span).filter(|run| run & mask != 0).for_each(|run| open.enqueue(run));
        let hurried = open.queued_and_hurried();
        if open.queued() != hurried && !was_in_backlog {
            self.backlog.push_back(page);
        }
        runs(hurried).for_each(|run| self.start_array_read(io, pages, page, run));
        self.work_off_backlog(io, pages);
    }

    fn work_off_backlog(&mut self, io: &mut Io, pages: &mut Pages) {
        while let Some(&page) = self.backlog.front().filter(|_| self.array_reads.has_room()) {
            match pages.get(page).and_then(|open| runs(open.queued()).next()) {
                Some(run) => self.start_array_read(io, pages, page, run),
                None => drop(self.backlog.pop_front()),
            }
        }
    }

    pub fn handle_array(&mut self, services: &mut Services, pages: &mut Pages, tag: u64, result: ArrayResult) {
        let Services { io, members, directory, .. } = services;
        let Some(ArrayRead { page, mask, .. }) = self.array_reads.finish(io.now(), tag) else { return };
        pages.get_mut(page).expect("a page is open while it loads").end_loading(mask);
        match result {
            Ok(ArrayReply::Blocks(blocks)) if blocks.len() == mask.count_ones() as usize => {
                io.stats.blocks_loaded += blocks.len() as u64;
                pages.maps_mut().learn(page, Origin::Own, mask, &blocks);
                directory.keep_loaded(io, members, &blocks);
                pages.deliver(io, page, mask, &blocks, mask);
            }
            _ => self.handle_array_error(io, pages, page, mask),
        }
        self.work_off_backlog(io, pages);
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
        pages.get_mut(page).expect("it was just there").enqueue(mask & wanted);
        indices(mask & wanted).for_each(|index| self.start_array_read(io, pages, page, index..index + 1));
        pages.settle(io, page);
    }

    fn start_array_read(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, run: Range<u32>) {
        let open = pages.get_mut(page).expect("only an open page is loaded");
        let mask = span(run.clone());
        open.dequeue(mask);
        self.array_reads.start(io, &open.image().volume, page, run);
        let prefetched = mask & !windows(open.urgent());
        if prefetched != 0 {
            pages.maps_mut().open(page, Origin::Own).unread().add_from_array(&mut io.stats, prefetched);
        }
    }
}
