//! Decides which blocks to fetch before a guest asks for them. Nothing here can change what a read returns.
//!
//! [`Prefetcher`] is told of reads after they have been started, so that they never queue behind its guesses.

mod ahead;
mod credit;
mod extras;
mod hearsay;
mod neighbours;
mod order;
mod stream;

use crate::image::{ArrayRead, Images, Origin};
use crate::message::{Ask, AskOrder, Hearsay, Message};
use crate::page::{self, Mask, PageId};
use crate::services::Services;
use blockpool_block::{BlockRange, Image, ImageId, Incarnation, Map, Store, Time};

/// Boot orders take at most one part in this many of the host's memory.
const ORDER_SHARE: usize = 128;
/// The most that is fetched ahead of one reader, in blocks and as a part of the room for new cached copies.
const MAX_LEAD_BLOCKS: usize = 2048;
const LEAD_SHARE: usize = 4;
const MAX_READERS: usize = 1024;

/// One reader of one image.
#[derive(Default)]
struct Reader {
    cursor: order::Cursor,
    novelties: hearsay::Novelties,
    /// Its own, or a stream would earn extras for its neighbours' random reads.
    extras_credit: credit::Credit,
    stream: stream::Stream,
}

pub struct Prefetcher {
    store: Store,
    orders: order::Orders,
    readers: Map<(ImageId, u64), Reader>,
    ahead: ahead::Ahead,
    clustering: neighbours::Clustering,
}

impl Prefetcher {
    pub fn new(store: Store) -> Prefetcher {
        let (readers, ahead, clustering) = Default::default();
        Prefetcher {
            orders: order::Orders::new(store.capacity_bytes() / ORDER_SHARE),
            store,
            readers,
            ahead,
            clustering,
        }
    }

    pub fn bytes(&self) -> usize {
        self.orders.bytes()
    }

    /// A guest on this host has read.
    pub fn after_read(
        &mut self,
        services: &mut Services,
        images: &mut Images,
        reader: u64,
        image: &Image,
        range: BlockRange,
    ) {
        for (page, mask) in page::split(image.id, range.clone()) {
            let mask = mask & page.extent(image);
            if mask & !images.maps().usage(page).used == 0 {
                continue;
            }
            self.clustering.note(images, page);
            let (is_clustered, home) = (self.clustering.is_worth_guessing(), services.members.home_of(page));
            images.set_clustered(is_clustered);
            if home == services.io.me() {
                self.read_ahead(services, images, image, page, (mask, 0), is_clustered);
            } else if !services.relays.is_hot(services.io.now(), image.id, home) {
                let credit = &mut self.readers.entry((image.id, reader)).or_default().extras_credit;
                if let Some(ask) = extras::note_read(images, credit, image, page, mask, is_clustered) {
                    extras::ask(&mut services.io, images, home, reader, ask);
                }
            }
        }
        self.follow(services, images, reader, image, &range);
    }

    /// This host is serving another's ask, as the page's home.
    pub fn after_ask(&mut self, services: &mut Services, images: &mut Images, ask: &Ask) {
        self.read_ahead(services, images, &ask.image, ask.page_id(), (ask.mask, ask.used), ask.is_clustered);
    }

    pub fn after_array_read(&mut self, now: Time, read: &ArrayRead) {
        self.ahead.note_latency(now, now.since(read.began), read.mask.count_ones());
    }

    pub fn handle_message(
        &mut self,
        services: &mut Services,
        images: &mut Images,
        from: Incarnation,
        message: Message,
    ) {
        match message {
            Message::Neighbour { image, page: number } => {
                let (page, pages) = (PageId { image: image.id, number }, images.pages());
                let is_new = pages.maps().peek(page).is_none() && pages.get(page).is_none();
                if is_new && self.ahead.is_at_ease() && page.extent(&image) != 0 {
                    pages.maps_mut().usage_mut(page, Origin::Own).guessed = page.extent(&image);
                    images.read_ahead(services, &image, page, page.extent(&image));
                }
            }
            Message::AskExtras(ask) => {
                let page = PageId { image: ask.image.id, number: ask.page };
                if images.pages().can_serve(&ask.image, page, ask.read) {
                    self.read_ahead(services, images, &ask.image, page, (ask.read, ask.used), ask.is_clustered);
                    extras::serve(&mut services.io, images, from, page, &ask);
                }
            }
            Message::Extras(sent) => {
                let payer = extras::accept(&mut services.io, images, from, &sent);
                if let Some(reader) = payer.and_then(|payer| self.readers.get_mut(&(sent.page.image, payer))) {
                    reader.extras_credit.spend(sent.mask);
                }
            }
            Message::AskOrder(AskOrder { image, reader, landmarks }) => {
                let next = self.orders.after(image, &landmarks).into_iter().flatten();
                let steps: Vec<_> = next.take(hearsay::MAX_STEPS).collect();
                if !steps.is_empty() {
                    services.io.send(from, Message::Hearsay(Hearsay { image, reader, steps }));
                }
            }
            Message::Hearsay(Hearsay { image, reader, steps }) => {
                let Some(reader) = self.readers.get_mut(&(image, reader)) else { return };
                if self.orders.adopt(image, steps.into_iter().take(hearsay::MAX_STEPS)) >= hearsay::WORTHWHILE_STEPS {
                    reader.novelties = Default::default();
                }
            }
            _ => {}
        }
    }

    /// At a page's home: notes what a host reads now and has read before, and reads what will be wanted next.
    fn read_ahead(
        &mut self,
        services: &mut Services,
        images: &mut Images,
        image: &Image,
        page: PageId,
        (asked, used): (Mask, Mask),
        is_clustered: bool,
    ) {
        let pages = images.pages();
        let loading = pages.get(page).map_or(0, |open| open.loading());
        let mut usage = *pages.maps_mut().usage_mut(page, Origin::Own);
        let is_first_use = usage.used == 0;
        let guess =
            self.ahead.guess(&mut usage, asked, used, page.extent(image) & !loading & !pages.maps().known(page));
        pages.maps_mut().set_usage(page, usage);
        images.read_ahead(services, image, page, guess);
        if is_first_use && is_clustered && self.ahead.is_at_ease() {
            neighbours::tell(services, image, page);
        }
    }

    /// Fetches what the reader will want next, by the boot order or as a stream.
    fn follow(&mut self, services: &mut Services, images: &mut Images, user: u64, image: &Image, range: &BlockRange) {
        if self.readers.len() > MAX_READERS {
            self.readers.clear();
        }
        let lead_blocks = (self.store.copy_probation_blocks() / LEAD_SHARE).min(MAX_LEAD_BLOCKS);
        let reader = self.readers.entry((image.id, user)).or_default();
        reader.stream.extend_run(range);
        let next = self.orders.follow(image.id, &mut reader.cursor, range, lead_blocks);
        let is_novel = next.is_none();
        let mut ranges = next.unwrap_or_default();
        if reader.stream.is_streaming(range) {
            // A stream's blocks are mostly cold, and others' misses would queue behind them.
            ranges.push(reader.stream.stream((lead_blocks as f64 * self.ahead.slack()) as u64));
        }

        let mut wanted: Vec<(PageId, Mask)> = Vec::new();
        for (page, mask) in ranges.into_iter().flat_map(|range| page::split(image.id, range)) {
            let mask = mask & page.extent(image);
            match wanted.iter_mut().find(|(other, _)| *other == page) {
                Some((_, all)) => *all |= mask,
                None => wanted.extend((mask != 0).then_some((page, mask))),
            }
        }
        wanted.into_iter().for_each(|(page, mask)| images.prefetch(services, user, image, page, mask));

        if let Some(landmarks) = is_novel.then(|| reader.novelties.note(range.start)).flatten() {
            let homes = services.members.homes();
            let host = homes[services.io.random_below(homes.len())];
            if host != services.io.me() {
                services.io.send(host, Message::AskOrder(AskOrder { image: image.id, reader: user, landmarks }));
            }
        }
    }
}
