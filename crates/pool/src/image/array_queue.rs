//! Turns the blocks that a home lacks into reads of the array. Prefetches wait here until the array has room.

use super::array_reads::ArrayReads;
use super::map::Origin;
use super::open_page::OpenPage;
use super::pages::Pages;
use crate::io::Io;
use crate::page::{Mask, PageId, by_window, hull, indices, runs, span, windows};
use blockpool_block::{Block, ImageId, Set};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

#[derive(Default)]
pub struct ArrayQueue {
    reads: ArrayReads,
    /// Pages with prefetches that wait for the array to have room, the oldest first.
    backlog: VecDeque<PageId>,
    /// Pages with hurried blocks whose image has too many reads at the array, the oldest first.
    held: BTreeMap<ImageId, VecDeque<PageId>>,
}

impl ArrayQueue {
    pub fn reads(&self) -> &ArrayReads {
        &self.reads
    }

    pub fn reads_mut(&mut self) -> &mut ArrayReads {
        &mut self.reads
    }

    /// Reads these blocks, and those in their windows that are `worth_reading` too, since that costs no more ops.
    /// Call [`ArrayQueue::work_off_backlog`] afterwards.
    pub fn read(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, mask: Mask, worth_reading: Mask) {
        let Some(open) = pages.get_mut(page) else { return };
        let was_in_backlog = open.queued() != 0;
        let useful = windows(mask) & worth_reading | mask;
        let rounded = by_window(useful).fold(0, |all, (_, part)| all | hull(part));
        let rounded = rounded & page.extent(open.image()) & !open.loading();
        runs(rounded).map(span).filter(|run| run & mask != 0).for_each(|run| open.enqueue(run));
        let hurried = open.queued() & open.hurried();
        if open.queued() != hurried && !was_in_backlog {
            self.backlog.push_back(page);
        }
        if hurried != 0 && self.reads.is_full(page.image) {
            return self.held.entry(page.image).or_default().push_back(page);
        }
        runs(hurried).for_each(|run| self.start(io, pages, page, run));
    }

    /// Gives up what is queued of the held pages that nobody waits for any more, and lists each other page once.
    pub fn drop_abandoned(&mut self, io: &mut Io, pages: &mut Pages) {
        let mut listed = Set::default();
        for held in self.held.values_mut() {
            held.retain(|&page| {
                let Some(open) = pages.get_mut(page) else { return false };
                if !open.waiters().is_empty() {
                    return listed.insert(page);
                }
                let queued = open.queued();
                open.dequeue(queued);
                open.end_loading(queued);
                pages.settle(io, page);
                false
            });
        }
    }

    /// Prefetches that were queued behind a held read are in no backlog, and so go along with it.
    fn release_held(&mut self, io: &mut Io, pages: &mut Pages) {
        for (image, mut held) in std::mem::take(&mut self.held) {
            while let Some(page) = held.pop_front_if(|_| !self.reads.is_full(image)) {
                runs(pages.get(page).map_or(0, OpenPage::queued)).for_each(|run| self.start(io, pages, page, run));
            }
            self.held.extend((!held.is_empty()).then_some((image, held)));
        }
    }

    pub fn work_off_backlog(&mut self, io: &mut Io, pages: &mut Pages) {
        self.release_held(io, pages);
        while let Some(&page) = self.backlog.front().filter(|_| self.reads.has_room()) {
            match pages.get(page).and_then(|open| runs(open.queued()).next()) {
                Some(run) => self.start(io, pages, page, run),
                None => drop(self.backlog.pop_front()),
            }
        }
    }

    /// The bad block may be one that nobody wants, or that only some do. So each wanted block is tried alone.
    pub fn handle_error(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, mask: Mask) {
        let open = pages.get_mut(page).expect("a page is open while it loads");
        open.end_loading(mask);
        if planted!(PoolServesZerosOnError) {
            return pages.deliver(io, page, mask, &vec![Block::ZERO; mask.count_ones() as usize], mask);
        }
        if mask.count_ones() == 1 {
            return pages.fail(io, page, mask);
        }
        let wanted = open.waiters().iter().fold(0, |all, waiter| all | waiter.missing());
        open.enqueue(mask & wanted);
        indices(mask & wanted).for_each(|index| self.start(io, pages, page, index..index + 1));
        pages.settle(io, page);
    }

    fn start(&mut self, io: &mut Io, pages: &mut Pages, page: PageId, run: Range<u32>) {
        let open = pages.get_mut(page).expect("only an open page is loaded");
        let mask = span(run.clone());
        open.dequeue(mask);
        self.reads.start(io, &open.image().volume, page, run);
        let prefetched = mask & !windows(open.urgent());
        if prefetched != 0 {
            pages.maps_mut().open(page, Origin::Own).unread().add_from_array(&mut io.stats, prefetched);
        }
    }
}
