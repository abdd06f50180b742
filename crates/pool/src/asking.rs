//! Reading an image: what this host lacks, it asks each page's home for.

use crate::deputies::deputy;
use crate::maps::Origin;
use crate::message::{Answer, Ask, Route};
use crate::page::{self, Mask, PageId};
use crate::peers::PROBE_AFTER_TICKS;
use crate::waiting::{Client, Waiter};
use crate::{Message, Output, Pool};
use blockpool_block::{Block, BlockAddr, BlockRange, Image, ImageId, Incarnation, Role, Time};

const REPEAT_TICKS: u32 = 3;
/// If a home answers probes but not asks, and nothing shows why, this host tries for itself after this long.
const PATIENCE_TICKS: u32 = 20;

#[derive(Clone, Copy)]
pub struct OpenAsk {
    pub mask: Mask,
    to: Incarnation,
    route: Route,
    is_ahead: bool,
    sent_at: Time,
    ticks: u32,
}

/// A call of `read_image` that has to wait.
pub struct Read {
    tag: u64,
    start: BlockAddr,
    blocks: Vec<Option<Block>>,
    open_parts: usize,
}

impl Pool {
    /// `reader` tells one desktop's reads from another's. `tag` is below 2^62.
    pub fn read_image(&mut self, now: Time, tag: u64, reader: u64, image: &Image, range: BlockRange) {
        self.set_time(now);
        let image = if planted!(PoolSharesMapsOfImages) { &Image { id: ImageId(0), ..image.clone() } } else { image };
        self.start_read(tag, reader, image, range.clone());
        for (page, mask) in page::split(image.id, range.clone()) {
            let mask = mask & page.extent(image);
            if mask & !self.maps.peek(page).map_or(0, |map| map.used) == 0 {
                continue;
            }
            self.note_clustering(page);
            match self.peers.homes.owner(page.key()) {
                home if home == self.config.me => {
                    self.read_ahead(image, page, mask, 0, self.clustering.is_worth_guessing())
                }
                home if self.deputies.is_hot(now, image.id, home) => {}
                home => self.ask_extras(reader, image, page, mask, home),
            }
        }
        self.prefetch_after(reader, image, &range);
    }

    fn start_read(&mut self, tag: u64, reader: u64, image: &Image, range: BlockRange) {
        let id = self.next_id();
        let mut read = Read { tag, start: range.start, blocks: Vec::new(), open_parts: 0 };
        let mut lacking = Vec::new();
        for (page, mask) in page::split(image.id, range) {
            let mut waiter = self.gather(page, mask, Client::Read(id), reader);
            waiter.blocks.iter().flatten().for_each(|block| self.stats.count_local(block));
            // What lies past the image's end is an error, and nothing to wait for.
            waiter.missing &= page.extent(image);
            if waiter.missing != 0 {
                read.blocks.resize(read.blocks.len() + waiter.blocks.len(), None);
                lacking.push((page, waiter.missing));
                self.open_page(image, page).waiters.push(waiter);
            } else if read.blocks.is_empty() {
                read.blocks = waiter.blocks;
            } else {
                read.blocks.append(&mut waiter.blocks);
            }
        }
        if lacking.is_empty() {
            self.outputs.push_back(Output::Found { tag, blocks: read.blocks });
        } else {
            self.reads.insert(id, Read { open_parts: lacking.len(), ..read });
            lacking.into_iter().for_each(|(page, mask)| self.obtain(page, mask));
        }
    }

    /// An image's block, if both its fingerprint and its content are on this host.
    pub fn peek(&self, image: ImageId, addr: BlockAddr) -> Option<Block> {
        let (page, index) = PageId::of(image, addr);
        self.store.peek(self.maps.peek(page)?.fingerprint(index)?)
    }

    pub(crate) fn finish_part(&mut self, id: u64, page: PageId, waiter: Waiter) {
        let read = self.reads.get_mut(&id).expect("a read outlives its parts");
        let first = (page.addr(waiter.mask.trailing_zeros()) - read.start) as usize;
        read.blocks[first..].iter_mut().zip(waiter.blocks).for_each(|(place, block)| *place = block);
        read.open_parts -= 1;
        if read.open_parts == 0 {
            let Read { tag, blocks, .. } = self.reads.remove(&id).expect("it was just there");
            self.outputs.push_back(Output::Found { tag, blocks });
        }
    }

    /// Sends for those blocks of an open page that aren't on their way already.
    pub(crate) fn obtain(&mut self, page: PageId, mask: Mask) {
        let (me, home) = (self.config.me, self.peers.homes.owner(page.key()));
        if home == me || !self.deputies.is_hot(self.now, page.image, home) {
            return self.ask(page, self.widen(page, mask, 0), home, Route::ToHome);
        }
        for (window, mask) in page::by_window(mask) {
            let deputy = deputy(page, window, me, self.peers.homes.hosts());
            match deputy.filter(|deputy| *deputy != me && *deputy != home && self.peers.answers(*deputy)) {
                Some(deputy) => self.ask(page, self.widen(page, mask, Mask::MAX), deputy, Route::ToDeputy),
                None => self.obtain_as_deputy(page, mask),
            }
        }
    }

    /// A few blocks beside others that are on their way, or are known and `recent`, bring the rest of their window.
    fn widen(&self, page: PageId, mask: Mask, recent: Mask) -> Mask {
        let Some(open) = self.open_pages.get(&page).filter(|_| mask.count_ones() < 8) else { return mask };
        let (known, window) = (self.maps.peek(page).map_or(0, |map| map.known), page::windows(mask));
        let is_second = (open.asked() | known & recent) & window & !mask != 0;
        if is_second { mask | window & page.extent(&open.image) & !known } else { mask }
    }

    /// By whole windows, or deputies alone would keep the home busy.
    pub(crate) fn obtain_as_deputy(&mut self, page: PageId, mask: Mask) {
        let Some(open) = self.open_pages.get(&page) else { return };
        let lacking = self.lacking(page, page::windows(mask) & page.extent(&open.image), self.user_of(self.config.me));
        self.relay(page, lacking | mask);
    }

    /// Asks the home, and never waits for a deputy, which might be waiting for this host.
    fn relay(&mut self, page: PageId, mask: Mask) {
        self.ask(page, mask, self.peers.homes.owner(page.key()), Route::Relayed);
    }

    fn ask(&mut self, page: PageId, mask: Mask, to: Incarnation, route: Route) {
        let Some(open) = self.open_pages.get_mut(&page) else { return };
        let will_do = open.asks.iter().filter(|ask| route != Route::Relayed || ask.route != Route::ToDeputy);
        let mask = will_do.fold(mask & !open.loading, |mask, ask| mask & !ask.mask);
        if to == self.config.me || mask == 0 {
            return self.load(page, mask);
        }
        let is_ahead = open.waiters.iter().all(|waiter| waiter.is_ahead || waiter.missing & mask == 0);
        let (image, ask) = (open.image.clone(), OpenAsk { mask, to, route, is_ahead, sent_at: self.now, ticks: 0 });
        open.asks.push(ask);
        self.send_ask(image, page, ask);
    }

    fn send_ask(&mut self, image: Image, page: PageId, OpenAsk { mask, to, route, is_ahead, .. }: OpenAsk) {
        let used = self.maps.peek(page).map_or(0, |map| map.used);
        self.deputies.keep_time(self.now);
        let (load, is_clustered) = (self.deputies.load, self.clustering.is_worth_guessing());
        self.send(to, Message::Ask(Ask { image, page: page.number, mask, used, route, load, is_ahead, is_clustered }));
    }

    pub(crate) fn handle_answer(&mut self, from: Incarnation, answer: Answer) {
        let Answer { page, mask, blocks, from_array, .. } = answer;
        let Some(open) = self.open_pages.get(&page) else { return };
        let Some(&ask) = open.asks.iter().find(|ask| ask.to == from && ask.mask & mask != 0) else { return };
        // A prefetch travels by a slower way, and a deputy waits for the home.
        if !ask.is_ahead && ask.route != Route::ToDeputy {
            self.time_answer(from, ask.sent_at);
        }
        if !self.accept(page, mask, &blocks, from_array) {
            self.handle_refuse(from, page, mask);
        }
    }

    /// Takes in blocks of an open page from a host that was asked for them, unless they can't be right.
    pub(crate) fn accept(&mut self, page: PageId, mask: Mask, blocks: &[Block], from_array: Mask) -> bool {
        let extent = page.extent(&self.open_pages[&page].image);
        if blocks.len() != mask.count_ones() as usize || mask & !extent != 0 || !self.maps.agrees(page, mask, blocks) {
            self.stats.answers_rejected += 1;
            return false;
        }
        self.maps.learn(page, Origin::Borrowed, mask, blocks);
        for block in blocks {
            self.store.insert(block, Role::Copy);
        }
        self.deliver(page, mask, blocks, from_array);
        true
    }

    pub(crate) fn handle_refuse(&mut self, from: Incarnation, page: PageId, mask: Mask) {
        let refused = self.drop_asks(page, |ask| ask.to == from && ask.mask & mask != 0);
        self.load(page, refused);
    }

    /// Returns the blocks that they were for.
    fn drop_asks(&mut self, page: PageId, which: impl Fn(&OpenAsk) -> bool) -> Mask {
        let Some(open) = self.open_pages.get_mut(&page) else { return 0 };
        open.asks.extract_if(.., |ask| which(ask)).fold(0, |all, ask| all | ask.mask)
    }

    /// What a laggard was asked for, this host loads itself. If it is the array that is slow, that soon shows here too,
    /// whereas asking the next home would make that one a laggard as well.
    pub(crate) fn redirect_asks(&mut self) {
        let mut orphans = Vec::new();
        for (page, open) in &mut self.open_pages {
            orphans.extend(open.asks.extract_if(.., |ask| self.peers.is_avoided(ask.to)).map(|ask| (*page, ask)));
        }
        for (page, ask) in orphans {
            if self.peers.is_absent(ask.to) { self.relay(page, ask.mask) } else { self.load(page, ask.mask) }
        }
    }

    pub(crate) fn tick_asks(&mut self) {
        let mut late = Vec::new();
        for (page, open) in &mut self.open_pages {
            open.asks.iter_mut().for_each(|ask| ask.ticks += 1);
            let asks = open.asks.iter().filter(|ask| ask.ticks >= PROBE_AFTER_TICKS);
            late.extend(asks.map(|ask| (*page, open.image.clone(), *ask)));
        }
        for (page, image, ask) in late {
            self.probe(ask.to);
            if ask.ticks >= PATIENCE_TICKS {
                self.handle_refuse(ask.to, page, ask.mask);
            } else if ask.ticks.is_multiple_of(REPEAT_TICKS) {
                // It may be the slower way that is blocked.
                self.send_ask(image, page, OpenAsk { is_ahead: false, ..ask });
            }
        }
    }
}
