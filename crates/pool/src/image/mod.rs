//! From an address in an image to its block. A mistake in this folder can give a guest wrong data.
//!
//! A read takes what it can from this host's `pages`. For the rest this host *asks* the page's `home`, which every
//! host can compute, and which reads the array once for all of them.
//!
//! A host serves whoever takes it for the home, and never passes such an ask on. So hosts that disagree about the
//! membership read a block twice, but never wait for each other.

mod array_reads;
mod home;
mod map;
mod open_page;
mod pages;
mod reads;
mod waiter;

pub use array_reads::ArrayRead;
pub use map::{Origin, Usage};
pub use open_page::AwaitedExtras;
pub use waiter::Client;

use crate::members::{PROBE_AFTER_TICKS, relay_for};
use crate::message::{Answer, Ask, Message, Route};
use crate::page::{self, Mask, PageId};
use crate::services::Services;
use array_reads::ArrayReads;
use blockpool_block::{ArrayResult, Block, BlockRange, Image, Incarnation, Store, Time, mix};
use home::Home;
use map::Maps;
use open_page::OpenAsk;
use pages::Pages;

const REPEAT_TICKS: u32 = 3;
/// If a home answers probes but not asks, and nothing shows why, this host tries for itself after this long.
const PATIENCE_TICKS: u32 = 20;
/// After this long extras are no longer expected.
const EXTRAS_TICKS: u32 = 3;
/// A host that comes back for a block within this time has not made it any more popular.
const SAME_USE_SECONDS: u64 = 8;

pub struct Images {
    pages: Pages,
    home: Home,
    /// Sent with each ask, for the home's read-ahead.
    is_clustered: bool,
}

/// The user, for eviction, as which a host's asks count.
pub fn user_of(host: Incarnation, now: Time) -> u64 {
    mix(host.host.0.into()) ^ (now.since(Time::default()).as_secs() / SAME_USE_SECONDS)
}

impl Images {
    pub fn new(store: Store) -> Images {
        Images { pages: Pages::new(store), home: Home::default(), is_clustered: false }
    }

    pub fn maps(&self) -> &Maps {
        self.pages.maps()
    }

    pub fn pages(&mut self) -> &mut Pages {
        &mut self.pages
    }

    pub fn array_reads(&self) -> &ArrayReads {
        self.home.array_reads()
    }

    pub fn is_idle(&self) -> bool {
        self.pages.is_idle()
    }

    pub fn set_clustered(&mut self, is_clustered: bool) {
        self.is_clustered = is_clustered;
    }

    /// A guest's read. It is answered by exactly one `Output::Found`.
    pub fn read(&mut self, services: &mut Services, tag: u64, reader: u64, image: &Image, range: BlockRange) {
        for (page, mask) in self.pages.read(&mut services.io, tag, reader, image, range) {
            self.obtain(services, page, mask);
        }
    }

    /// Brings those of the blocks that this host lacks here, although no read is waiting for them.
    pub fn prefetch(&mut self, services: &mut Services, reader: u64, image: &Image, page: PageId, mask: Mask) {
        let mask = self.pages.lacking(page, mask, reader);
        if mask != 0 {
            self.pages.open(image, page);
            self.obtain(services, page, mask);
        }
    }

    /// Reads blocks of a page whose home this host is from the array, although no read is waiting for them.
    pub fn read_ahead(&mut self, services: &mut Services, image: &Image, page: PageId, mask: Mask) {
        if mask != 0 {
            self.pages.open(image, page);
            self.home.read_array(&mut services.io, &mut self.pages, page, mask);
        }
    }

    /// Returns whether this host has taken the ask on as the page's home.
    pub fn handle_ask(&mut self, services: &mut Services, from: Incarnation, ask: &Ask) -> bool {
        let Services { io, members, relays, .. } = services;
        let (page, mask) = (ask.page_id(), ask.mask);
        let mut waiters = self.pages.get(page).into_iter().flat_map(|open| open.waiters());
        let is_senders = |client| matches!(client, Client::Host { host, .. } if host == from);
        let is_repeat = waiters.any(|waiter| is_senders(waiter.client()) && mask & !waiter.wanted() == 0);
        if is_repeat {
            return false;
        }
        if !self.pages.can_serve(&ask.image, page, mask) {
            io.send(from, Message::Refuse { page, mask });
            return false;
        }
        relays.count_ask(io, members.homes(), from, ask);
        let client = Client::Host { host: from, is_ahead: ask.is_ahead };
        let waiter = self.pages.gather(page, mask, client, user_of(from, io.now()));
        let missing = waiter.missing();
        self.pages.serve(io, &ask.image, page, waiter);
        if ask.route == Route::ToRelay {
            self.obtain_as_relay(services, page, missing);
            return false;
        }
        self.home.load(services, &mut self.pages, page, missing);
        true
    }

    pub fn handle_answer(&mut self, services: &mut Services, from: Incarnation, answer: Answer) {
        let Answer { page, mask, blocks, from_array, .. } = answer;
        // A map takes entries only from a host that was asked for them (R11).
        let asks = self.pages.get(page).map_or(&[][..], |open| open.asks());
        let Some(ask) = asks.iter().find(|ask| ask.to == from && ask.mask & mask != 0) else { return };
        // A prefetch travels by a slower way, and a relay waits for the home, so neither shows how quick a host is.
        if !ask.is_ahead && ask.route != Route::ToRelay {
            let now = services.io.now();
            services.members.note_answer(from, now.since(ask.sent_at), self.array_reads().expected_wait(now));
        }
        if !self.pages.accept(&mut services.io, page, mask, &blocks, from_array) {
            self.handle_refuse(services, from, page, mask);
        }
    }

    pub fn handle_refuse(&mut self, services: &mut Services, from: Incarnation, page: PageId, mask: Mask) {
        let Some(open) = self.pages.get_mut(page) else { return };
        let refused = open.take_asks(|ask| ask.to == from && ask.mask & mask != 0).fold(0, |all, ask| all | ask.mask);
        self.home.load(services, &mut self.pages, page, refused);
    }

    pub fn handle_lookup(&mut self, services: &mut Services, page: PageId, mask: Mask, blocks: Vec<Option<Block>>) {
        self.home.handle_lookup(&mut services.io, &mut self.pages, page, mask, blocks);
    }

    /// Returns the read that has ended, if the tag was one of this part's.
    pub fn handle_array(&mut self, services: &mut Services, tag: u64, result: ArrayResult) -> Option<ArrayRead> {
        self.home.handle_array(services, &mut self.pages, tag, result)
    }

    /// Takes back the asks to hosts that are now avoided. An absent host's go to the next home. A laggard's are loaded
    /// here: if it is the array that is slow, asking the next home would make that one a laggard as well.
    pub fn reroute_asks(&mut self, services: &mut Services) {
        let mut orphans = Vec::new();
        for (page, open) in self.pages.iter_mut() {
            orphans.extend(open.take_asks(|ask| services.members.is_avoided(ask.to)).map(|ask| (page, ask)));
        }
        for (page, ask) in orphans {
            if services.members.is_absent(ask.to) {
                self.ask(services, page, ask.mask, services.members.home_of(page), Route::FromRelay);
            } else {
                self.home.load(services, &mut self.pages, page, ask.mask);
            }
        }
    }

    pub fn tick(&mut self, services: &mut Services) {
        let mut late = Vec::new();
        for (page, open) in self.pages.iter_mut() {
            open.tick_asks();
            let asks = open.asks().iter().filter(|ask| ask.ticks >= PROBE_AFTER_TICKS);
            late.extend(asks.map(|ask| (page, open.image().clone(), *ask)));
        }
        for (page, image, ask) in late {
            services.members.probe(&mut services.io, ask.to);
            if ask.ticks >= PATIENCE_TICKS {
                self.handle_refuse(services, ask.to, page, ask.mask);
            } else if ask.ticks.is_multiple_of(REPEAT_TICKS) {
                // It may be the bulk lane that is blocked.
                self.send_ask(services, image, page, OpenAsk { is_ahead: false, ..ask });
            }
        }

        let mut expired = Vec::new();
        for (page, open) in self.pages.iter_mut() {
            open.extras.iter_mut().for_each(|awaited| awaited.ticks += 1);
            expired.extend(open.extras.take_if(|awaited| awaited.ticks >= EXTRAS_TICKS).map(|_| page));
        }
        expired.into_iter().for_each(|page| self.pages.settle(&mut services.io, page));
    }

    /// Sends for those blocks of an open page that aren't on their way already.
    fn obtain(&mut self, services: &mut Services, page: PageId, mask: Mask) {
        let (me, home) = (services.io.me(), services.members.home_of(page));
        if home == me || !services.relays.is_hot(services.io.now(), page.image, home) {
            return self.ask(services, page, self.widen(page, mask, 0), home, Route::ToHome);
        }
        for (window, mask) in page::by_window(mask) {
            let is_usable = |relay: &Incarnation| *relay != me && *relay != home && services.members.answers(*relay);
            match relay_for(page, window, me, services.members.homes()).filter(is_usable) {
                Some(relay) => self.ask(services, page, self.widen(page, mask, Mask::MAX), relay, Route::ToRelay),
                None => self.obtain_as_relay(services, page, mask),
            }
        }
    }

    /// A few blocks beside others that are on their way, or are known and `recent`, bring the rest of their window.
    fn widen(&self, page: PageId, mask: Mask, recent: Mask) -> Mask {
        let Some(open) = self.pages.get(page).filter(|_| mask.count_ones() < 8) else { return mask };
        let (known, window) = (self.maps().known(page), page::windows(mask));
        let is_second = (open.asked() | known & recent) & window & !mask != 0;
        if is_second { mask | window & page.extent(open.image()) & !known } else { mask }
    }

    /// A relay asks the home for whole windows, or the relays alone would keep that busy.
    fn obtain_as_relay(&mut self, services: &mut Services, page: PageId, mask: Mask) {
        let Some(open) = self.pages.get(page) else { return };
        let user = user_of(services.io.me(), services.io.now());
        let lacking = self.pages.lacking(page, page::windows(mask) & page.extent(open.image()), user);
        self.ask(services, page, lacking | mask, services.members.home_of(page), Route::FromRelay);
    }

    fn ask(&mut self, services: &mut Services, page: PageId, mask: Mask, to: Incarnation, route: Route) {
        let Some(open) = self.pages.get_mut(page) else { return };
        // A relay never waits for another relay, which might be waiting for it.
        let will_do = open.asks().iter().filter(|ask| route != Route::FromRelay || ask.route != Route::ToRelay);
        let mask = will_do.fold(mask & !open.loading(), |mask, ask| mask & !ask.mask);
        if to == services.io.me() || mask == 0 {
            return self.home.load(services, &mut self.pages, page, mask);
        }
        let ask = OpenAsk { mask, to, route, is_ahead: !open.is_urgent(mask), sent_at: services.io.now(), ticks: 0 };
        open.add_ask(ask);
        let image = open.image().clone();
        self.send_ask(services, image, page, ask);
    }

    fn send_ask(&self, services: &mut Services, image: Image, page: PageId, ask: OpenAsk) {
        let OpenAsk { mask, to, route, is_ahead, .. } = ask;
        let (used, is_clustered) = (self.maps().usage(page).used, self.is_clustered);
        let load = services.relays.load(services.io.now());
        let ask = Ask { image, page: page.number, mask, used, route, load, is_ahead, is_clustered };
        services.io.send(to, Message::Ask(ask));
    }
}
