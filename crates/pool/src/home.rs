//! A page's home: it finds the page's blocks for every host, and so reads the array once for all of them.
//!
//! A host serves whoever takes it for the home, and never passes such an ask on. So hosts that disagree about the
//! membership read a block twice, but never wait for each other.

use crate::maps::Origin;
use crate::message::{Ask, Change, Route};
use crate::page::{Mask, PageId, bit, indices, runs, span, windows};
use crate::search::Purpose;
use crate::waiting::{Client, Waiter};
use crate::{Message, Output, Pool};
use blockpool_block::{ArrayOp, ArrayReply, ArrayResult, Block, Image, Incarnation, Time};
use std::ops::Range;
use std::time::Duration;

const MAX_WAITING_HOSTS: usize = 8192;

impl Pool {
    pub(crate) fn handle_ask(&mut self, from: Incarnation, ask: &Ask) {
        let (image, page, mask) = (&ask.image, PageId { image: ask.image.id, number: ask.page }, ask.mask);
        let (client, open) = (Client::Host(from), self.open_pages.get(&page));
        if open.is_some_and(|open| open.waiters.iter().any(|it| it.client == client && mask & !it.mask == 0)) {
            return;
        }
        if !self.can_serve(image, page, mask) {
            return self.send(from, Message::Refuse { page, mask });
        }
        let user = self.user_of(from);
        self.weigh_ask(from, ask);
        let waiter = Waiter { is_ahead: ask.is_ahead, ..self.gather(page, mask, client, user) };
        let missing = waiter.missing;
        self.serve(image, page, waiter);
        if ask.route == Route::ToDeputy {
            self.obtain_as_deputy(page, missing);
        } else {
            self.load(page, missing);
            self.read_ahead(image, page, mask, ask.used, ask.is_clustered);
        }
    }

    pub(crate) fn can_serve(&self, image: &Image, page: PageId, mask: Mask) -> bool {
        let is_same_image = self.open_pages.get(&page).is_none_or(|open| open.image == *image);
        is_same_image && mask != 0 && mask & !page.extent(image) == 0 && self.waiting_hosts < MAX_WAITING_HOSTS
    }

    /// Notes what a host reads now and has read before, and reads what will be wanted next. This comes after the
    /// blocks that were asked for, so that they don't queue behind it.
    pub(crate) fn read_ahead(&mut self, image: &Image, page: PageId, asked: Mask, used: Mask, is_clustered: bool) {
        let loading = self.open_pages.get(&page).map_or(0, |open| open.loading);
        let map = self.maps.open(page, Origin::Own);
        let is_first_use = map.used == 0;
        let guess = self.ahead.guess(map, asked, used, page.extent(image) & !loading);
        if guess != 0 {
            self.open_page(image, page);
            self.read_array(page, guess);
        }
        if is_first_use && is_clustered && self.ahead.is_at_ease() {
            self.tell_neighbours(image, page);
        }
    }

    /// Gets blocks of an open page without its home: from the pool if their fingerprints are known, else the array.
    pub(crate) fn load(&mut self, page: PageId, mask: Mask) {
        let Some(open) = self.open_pages.get_mut(&page) else { return };
        let mask = mask & !open.loading;
        let map = self.maps.peek(page);
        let known = map.map_or(0, |map| map.known & mask);
        let fingerprints: Vec<_> = indices(known).filter_map(|index| map?.fingerprint(index).copied()).collect();
        open.loading |= known;
        self.read_array(page, mask & !known);
        if known != 0 {
            let blocks = fingerprints.iter().map(|fingerprint| self.store.peek(fingerprint)).collect();
            self.search(Purpose::Page { page, mask: known }, fingerprints, blocks);
        }
    }

    pub(crate) fn handle_searched(&mut self, page: PageId, mask: Mask, blocks: Vec<Option<Block>>) {
        let Some(open) = self.open_pages.get_mut(&page) else { return };
        open.loading &= !mask;
        let hits = indices(mask).zip(&blocks).filter(|(_, block)| block.is_some());
        let found = hits.fold(0, |all, (index, _)| all | bit(index));
        self.read_array(page, mask & !found);
        self.deliver(page, found, &blocks.into_iter().flatten().collect::<Vec<_>>(), 0);
    }

    /// Reads these blocks, and those around them that cost nothing more.
    fn read_array(&mut self, page: PageId, mask: Mask) {
        let Some(open) = self.open_pages.get_mut(&page).filter(|_| mask != 0) else { return };
        let wanted = windows(mask) & page.extent(&open.image) & !open.loading;
        runs(wanted).filter(|run| span(run.clone()) & mask != 0).for_each(|run| self.start_array_read(page, run));
    }

    fn start_array_read(&mut self, page: PageId, run: Range<u32>) {
        let (tag, range) = (self.next_id(), page.addr(run.start)..page.addr(run.end));
        let open = self.open_pages.get_mut(&page).expect("a page is open while it loads");
        open.loading |= span(run.clone());
        self.array_reads.insert(tag, (page, span(run), self.now));
        self.outputs.push_back(Output::Array { tag, op: ArrayOp::Read { volume: open.image.volume.clone(), range } });
    }

    /// The bad block may be one that nobody wants, or that only some do. So each wanted block is tried alone.
    fn handle_array_error(&mut self, page: PageId, mask: Mask) {
        if planted!(PoolServesZerosOnError) {
            return self.deliver(page, mask, &vec![Block::ZERO; mask.count_ones() as usize], mask);
        }
        if mask.count_ones() == 1 {
            return self.fail(page, mask);
        }
        let wanted = self.open_pages[&page].waiters.iter().fold(0, |all, waiter| all | waiter.missing);
        indices(mask & wanted).for_each(|index| self.start_array_read(page, index..index + 1));
        self.settle(page);
    }

    /// How long this host's oldest unanswered read has waited.
    pub(crate) fn array_wait(&self) -> Duration {
        self.array_reads.first_key_value().map_or(Duration::ZERO, |(_, (.., began))| self.now.since(*began))
    }

    /// How long a read of this host's own would probably take. A slow answer says less the longer ago it came.
    pub(crate) fn expected_array_wait(&self) -> Duration {
        let (took, at) = self.last_array_read;
        self.array_wait().max(took.saturating_sub(self.now.since(at) / 8))
    }

    pub fn handle_array(&mut self, now: Time, tag: u64, result: ArrayResult) {
        self.set_time(now);
        let Some((page, mask, began)) = self.array_reads.remove(&tag) else { return };
        self.last_array_read = (now.since(began), now);
        self.ahead.note_latency(now, now.since(began), mask.count_ones());
        self.open_pages.get_mut(&page).expect("a page is open while it loads").loading &= !mask;
        let blocks = match result {
            Ok(ArrayReply::Blocks(blocks)) if blocks.len() == mask.count_ones() as usize => blocks,
            _ => return self.handle_array_error(page, mask),
        };
        self.stats.blocks_loaded += blocks.len() as u64;
        self.maps.learn(page, Origin::Own, mask, &blocks);
        blocks.iter().for_each(|block| self.keep_block(block, Change::Claim));
        self.deliver(page, mask, &blocks, mask);
    }
}
