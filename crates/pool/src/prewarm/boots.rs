//! Keeps every image's boot *resident* on this host, so that no block has to move while desktops boot.
//!
//! A *round* asks the keepers for the boots, and goes through their pages in the `order` of their worth. It fetches what
//! this host lacks, and tells the store to keep it. Once residents have all the room that they may have, it gets only
//! fingerprints. What the round hasn't named stops being resident at its end. So do the last of the residents when
//! their room goes out on `loan`. journal/resident-boots.md has the measurements.

use super::common::Common;
use super::guests::Guests;
use super::loan::Loan;
use super::order::{Demand, Order, Pass, Place};
use super::quiet::Quiet;
use crate::image::Images;
use crate::message::{BootPages, ImageList, MAX_BOOT_PAGES, Message, Need};
use crate::page::{Mask, PageId};
use crate::services::Services;
use blockpool_block::{Image, ImageId, Residence, Store, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The lists of pages take at most one part in this many of the host's memory.
const LIST_SHARE: usize = 128;
const PAGE_BYTES: usize = size_of::<(u64, Mask)>();
/// Enough to keep a link busy while some wait for the array.
const MOST_FLIGHTS: usize = 32;
/// A turn goes through this many pages, or retires that many blocks, so that it holds no request up.
const TURN_PAGES: usize = 64;
const TURN_BLOCKS: usize = 8192;
const BETWEEN_TURNS: Duration = Duration::from_millis(1);
/// A round begins without the boots whose keepers haven't answered by then.
const ANSWER_WITHIN: Duration = Duration::from_secs(2);
/// A page that takes this long has failed.
const PATIENCE: Duration = Duration::from_secs(30);
/// After this many failures in a row, an image is left out of the round. Its volume may be missing, or hang.
const MOST_FAILURES: usize = MOST_FLIGHTS;
/// This often a host looks whether dirty data has taken room, or left it. One part in so many is worth a round.
const LOOK_EVERY: Duration = Duration::from_secs(5);
const CHANGE_SHARE: usize = 32;
/// A round finds the traces of which no word has come. After a failure the pause doubles from `LOOK_EVERY` up to this.
const BETWEEN_ROUNDS: Duration = Duration::from_secs(600);

struct Boot {
    image: Image,
    has_clones: bool,
    /// It has been booted or warmed, and may be about to get its first clones.
    is_awaited: bool,
    version: u64,
    pages: Vec<(u64, Mask)>,
}

struct Flight {
    page: PageId,
    mask: Mask,
    place: Place,
    /// Otherwise only fingerprints were sent for.
    wants_blocks: bool,
    since: Time,
}

struct Round {
    order: Order,
    /// If the last round was short. That has brought the fingerprints.
    common: Option<Common>,
    flights: Vec<Flight>,
    /// Of each image, since its last success.
    failures: BTreeMap<ImageId, usize>,
    has_failed: bool,
    /// It has left blocks out for lack of room.
    is_short: bool,
}

enum State {
    Resting { until: Time, is_short: bool, resident_blocks: usize, limit_blocks: usize },
    Asking { awaited: BTreeSet<ImageId>, until: Time },
    Pulling(Round),
}

pub struct Boots {
    store: Store,
    boots: BTreeMap<ImageId, Boot>,
    list_bytes: usize,
    state: State,
    /// The images, a trace or the hosts have changed since the last round began.
    is_outdated: bool,
    /// The last whole round has left blocks out.
    was_short: bool,
    pause: Duration,
    next_turn: Option<Time>,
    loan: Loan,
    guests: Guests,
    pub quiet: Quiet,
}

impl Boots {
    pub fn new(store: Store) -> Boots {
        let state = State::Resting { until: Time::default(), is_short: false, resident_blocks: 0, limit_blocks: 0 };
        let (boots, list_bytes, is_outdated, next_turn, loan, guests, quiet) = Default::default();
        Boots {
            store,
            boots,
            list_bytes,
            state,
            is_outdated,
            was_short: false,
            pause: LOOK_EVERY,
            next_turn,
            loan,
            guests,
            quiet,
        }
    }

    pub fn bytes(&self) -> usize {
        let State::Pulling(Round { common: Some(common), .. }) = &self.state else { return self.list_bytes };
        self.list_bytes + common.bytes()
    }

    /// Whether this host has all of the boots that it can get.
    pub fn is_done(&self) -> bool {
        !self.is_outdated && matches!(self.state, State::Resting { .. })
    }

    pub fn lacks_room(&self) -> bool {
        matches!(self.state, State::Resting { is_short: true, .. } | State::Pulling(Round { is_short: true, .. }))
    }

    /// When [`Boots::advance`] has work, if no input comes before.
    pub fn due(&self) -> Option<Time> {
        self.next_turn.map(|turn| turn.max(self.quiet.from()))
    }

    pub fn handle_images(&mut self, now: Time, list: &ImageList) {
        let mut former = std::mem::take(&mut self.boots);
        let mut has_changed = false;
        for (image, has_clones) in list.iter() {
            let known = former.remove(&image.id);
            has_changed |= known.as_ref().is_none_or(|boot| (&boot.image, boot.has_clones) != (image, has_clones));
            let boot = known.unwrap_or_else(|| Boot::of(image));
            let is_awaited = boot.is_awaited && !has_clones;
            self.boots.insert(image.id, Boot { image: image.clone(), has_clones, is_awaited, ..boot });
        }
        if has_changed || !former.is_empty() {
            self.list_bytes = self.boots.values().map(Boot::bytes).sum();
            self.outdate(now);
        }
    }

    pub fn handle_new_boot(&mut self, now: Time, image: &Image, version: u64) {
        if self.boots.len() < ImageList::MOST || self.boots.contains_key(&image.id) {
            let boot = self.boots.entry(image.id).or_insert_with(|| Boot::of(image));
            let is_news = boot.version != version || !boot.is_in_use();
            boot.is_awaited = !boot.has_clones;
            if is_news {
                self.outdate(now);
            }
        }
    }

    /// This host may have become the home of other pages.
    pub fn handle_new_placement(&mut self, now: Time) {
        if !self.boots.is_empty() {
            self.outdate(now);
        }
    }

    pub fn handle_boot(&mut self, now: Time, BootPages { image, version, pages }: BootPages) {
        let Some(boot) = self.boots.get_mut(&image) else { return };
        let State::Asking { awaited, .. } = &mut self.state else {
            if boot.version != version {
                self.outdate(now);
            }
            return;
        };
        if let Some(mut pages) = pages {
            self.list_bytes -= boot.bytes();
            let room = (self.store.capacity_bytes() / LIST_SHARE).saturating_sub(self.list_bytes) / PAGE_BYTES;
            pages.truncate(room.min(MAX_BOOT_PAGES));
            pages.shrink_to_fit();
            (boot.version, boot.pages) = (version, pages);
            self.list_bytes += boot.bytes();
        }
        if awaited.remove(&image) && awaited.is_empty() {
            self.next_turn = Some(now);
        }
    }

    pub fn note_guest(&mut self, now: Time, guest: u64, image: ImageId) {
        let in_use = self.boots.values().filter(|boot| boot.is_in_use()).map(|boot| boot.image.id);
        if self.guests.note(guest, image, in_use) {
            self.outdate(now);
        }
    }

    pub fn lent_blocks(&self, now: Time) -> usize {
        self.loan.blocks(now, self.store.resident_limit_blocks())
    }

    /// The residents whose room is lent become ordinary copies, and stay until it is needed.
    pub fn note_rereads(&mut self, now: Time, blocks: usize) {
        self.loan.update(now, self.store.resident_limit_blocks(), blocks, self.store.resident_uses());
        if blocks == 0 || self.lent_blocks(now) == 0 {
            return;
        }
        let (limit, before) = (self.limit_blocks(now), self.store.resident_blocks());
        self.store.retire_spare_residents(limit, TURN_BLOCKS);
        let retired = before - self.store.resident_blocks();
        match &mut self.state {
            _ if retired == 0 => {}
            State::Resting { is_short, resident_blocks, limit_blocks, .. } => {
                (*is_short, *resident_blocks, *limit_blocks) = (true, resident_blocks.saturating_sub(retired), limit);
            }
            State::Pulling(round) => round.is_short = true,
            State::Asking { .. } => {}
        }
    }

    fn limit_blocks(&self, now: Time) -> usize {
        self.store.resident_limit_blocks() - self.lent_blocks(now)
    }

    fn outdate(&mut self, now: Time) {
        (self.is_outdated, self.next_turn) = (true, Some(now));
    }

    /// Call after each input.
    pub fn advance(&mut self, services: &mut Services, images: &mut Images) {
        let now = services.io.now();
        if self.land_flights(services, images) {
            self.next_turn = Some(now);
        }
        if self.due().is_none_or(|due| now < due) {
            return;
        }
        self.quiet.note_turn(now);
        self.next_turn = match &self.state {
            State::Asking { awaited, until } if !awaited.is_empty() && now < *until => Some(*until),
            State::Asking { awaited, .. } => Some(self.begin_round(services, images, !awaited.is_empty())),
            _ if self.is_outdated => Some(self.ask_keepers(services)),
            State::Pulling(_) => self.take_turn(services, images),
            State::Resting { until, .. } if *until <= now || self.has_room_changed(now) => {
                Some(self.ask_keepers(services))
            }
            State::Resting { until, .. } => Some((*until).min(now + LOOK_EVERY)),
        };
    }

    fn has_room_changed(&self, now: Time) -> bool {
        let State::Resting { is_short, resident_blocks, limit_blocks, .. } = self.state else { return false };
        // While room is lent, the regular rounds take it back.
        if self.lent_blocks(now) > 0 {
            return false;
        }
        let has_lost = self.store.resident_blocks() + resident_blocks / CHANGE_SHARE < resident_blocks;
        has_lost
            || is_short && self.limit_blocks(now) > limit_blocks + self.store.resident_limit_blocks() / CHANGE_SHARE
    }

    fn ask_keepers(&mut self, services: &mut Services) -> Time {
        let Services { io, members, .. } = services;
        for Boot { image, version, .. } in self.boots.values() {
            io.send(members.keeper_of(image.id), Message::AskBoot { image: image.clone(), version: *version });
        }
        let until = io.now() + if self.boots.is_empty() { Duration::ZERO } else { ANSWER_WITHIN };
        (self.is_outdated, self.state) =
            (false, State::Asking { awaited: self.boots.keys().copied().collect(), until });
        until
    }

    fn begin_round(&mut self, services: &mut Services, images: &mut Images, has_failed: bool) -> Time {
        self.store.review_residents();
        images.review_residents();
        let foreign = self.guests.foreign();
        let demand = |boot: &Boot| match boot.is_in_use() {
            true if foreign.contains(&boot.image.id) => Demand::Elsewhere,
            true => Demand::Here,
            false => Demand::Nowhere,
        };
        let boots = self.boots.values().map(|boot| (boot.image.id, boot.pages.len(), demand(boot)));
        let hosts = services.members.directory().hosts();
        let rank = hosts.iter().position(|host| *host == services.io.me()).unwrap_or(0);
        let pages = self.boots.values().filter(|boot| demand(boot) == Demand::Here).flat_map(|boot| &boot.pages);
        let blocks = pages.map(|(_, mask)| mask.count_ones() as usize).sum();
        let common = self.was_short.then(|| Common::new(blocks, self.store.capacity_bytes()));
        let (order, (flights, failures)) =
            (Order::new(boots, common.is_some(), (rank, hosts.len())), Default::default());
        self.state = State::Pulling(Round { order, common, flights, failures, has_failed, is_short: false });
        services.io.now()
    }

    /// Returns whether any has ended.
    fn land_flights(&mut self, services: &mut Services, images: &mut Images) -> bool {
        let State::Pulling(round) = &mut self.state else { return false };
        let (now, room) = (services.io.now(), self.store.resident_limit_blocks());
        let has_ended = |it: &mut Flight| images.on_their_way(it.page) & it.mask == 0 || it.since + PATIENCE <= now;
        let ended = Vec::from_iter(round.flights.extract_if(.., has_ended));
        for Flight { page, mask, place, wants_blocks, .. } in &ended {
            let missing = if *wants_blocks { images.lacking(*page, *mask) } else { mask & !images.maps().known(*page) };
            images.make_resident(
                *page,
                *mask,
                place.residence(),
                place.limit_blocks(room, self.loan.blocks(now, room)),
            );
            let failures = round.failures.entry(page.image).or_default();
            *failures = if missing == *mask { *failures + 1 } else { 0 };
            round.has_failed |= missing != 0 && *wants_blocks;
            if *failures >= MOST_FAILURES {
                round.order.skip(*place);
                round.failures.remove(&page.image);
            }
        }
        !ended.is_empty()
    }

    /// Returns when the next turn is due, if no flight ends before.
    fn take_turn(&mut self, services: &mut Services, images: &mut Images) -> Option<Time> {
        let (now, State::Pulling(round)) = (services.io.now(), &mut self.state) else { return None };
        let room = self.store.resident_limit_blocks();
        // Otherwise what this round brings would take the primaries' room, beside the residents that it replaces.
        self.store.retire_spare_residents(room, TURN_BLOCKS);
        for _ in 0..TURN_PAGES {
            let page_of = |it: &Place| PageId { image: it.image, number: self.boots[&it.image].pages[it.index].0 };
            let has_room = |place: &Place| images.maps().has_room_for_resident(page_of(place));
            let place = round.order.peek().filter(|it| matches!(it.pass, Pass::Compare | Pass::Common) || has_room(it));
            if let Some(oldest) =
                round.flights.first().filter(|_| place.is_none() || round.flights.len() == MOST_FLIGHTS)
            {
                // A flight that had nothing to send for gets no answer to wake this host.
                let has_ended = round.flights.iter().any(|it| images.on_their_way(it.page) & it.mask == 0);
                return Some(if has_ended { now + BETWEEN_TURNS } else { oldest.since + PATIENCE });
            }
            let Some(place) = place else { return self.end_round(now) };
            let Boot { image, pages, .. } = &self.boots[&place.image];
            let (page, has_room) = (page_of(&place), has_room(&place));
            let mask = pages[place.index].1 & page.extent(image);
            // A host that is passed by for a while keeps its pages.
            let is_own = services.members.directory().owner(page.key()) == services.io.me();
            let mask = match (place.pass, &mut round.common) {
                (Pass::Compare, Some(common)) => {
                    common.add(images, page, mask);
                    0
                }
                (Pass::Common, Some(common)) => common.among(images, page, mask),
                _ => mask,
            };
            if is_own == (place.pass == Pass::Own) && mask != 0 && has_room {
                let limit = place.limit_blocks(room, self.loan.blocks(now, room));
                // Once short, it stays so. Otherwise it would fetch more whenever dirty data ebbs, and drop that again.
                let may_fetch = !round.is_short || place.residence() == Residence::Essential;
                let wants_blocks = may_fetch && self.store.reviewed_residents() < limit;
                let is_whole = images.lacking(page, mask) == 0;
                round.is_short |= !wants_blocks;
                if is_whole {
                    images.make_resident(page, mask, place.residence(), limit);
                } else if wants_blocks {
                    let reads = images.array_reads();
                    if is_own && !reads.has_room() && reads.oldest_wait(now) < PATIENCE {
                        return Some(now + BETWEEN_TURNS);
                    }
                    images.prefetch(services, 0, image, page, mask, Need::Soon);
                } else {
                    images.prefetch_fingerprints(services, image, page, mask);
                }
                let is_flying = !is_whole && (wants_blocks || !is_own);
                round.flights.extend(is_flying.then_some(Flight { page, mask, place, wants_blocks, since: now }));
            }
            round.order.advance();
        }
        Some(now + BETWEEN_TURNS)
    }

    fn end_round(&mut self, now: Time) -> Option<Time> {
        let State::Pulling(Round { has_failed, is_short, .. }) = self.state else { return None };
        if self.store.retire_residents(TURN_BLOCKS) {
            return Some(now + BETWEEN_TURNS);
        }
        let is_newly_short = !std::mem::replace(&mut self.was_short, is_short) && is_short;
        let pause = if has_failed { self.pause } else { BETWEEN_ROUNDS };
        let until = if is_newly_short { now } else { now + pause };
        self.pause = if has_failed { BETWEEN_ROUNDS.min(2 * self.pause) } else { LOOK_EVERY };
        let (resident_blocks, limit_blocks) = (self.store.resident_blocks(), self.limit_blocks(now));
        self.state = State::Resting { until, is_short, resident_blocks, limit_blocks };
        (!self.boots.is_empty()).then_some(until.min(now + LOOK_EVERY))
    }
}

impl Boot {
    fn of(image: &Image) -> Boot {
        Boot { image: image.clone(), has_clones: false, is_awaited: false, version: 0, pages: Vec::new() }
    }

    fn is_in_use(&self) -> bool {
        self.has_clones || self.is_awaited
    }

    fn bytes(&self) -> usize {
        self.pages.capacity() * PAGE_BYTES
    }
}
