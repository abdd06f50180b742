//! Who waits for which blocks of a page, and how blocks reach them.

use crate::asking::OpenAsk;
use crate::extras::AwaitedExtras;
use crate::message::Answer;
use crate::page::{Mask, PageId, bit, indices, rank};
use crate::{Message, Pool};
use blockpool_block::{Block, Fingerprint, Image, Incarnation, Store, Time, mix};

const SAME_USE_SECONDS: u64 = 8;

/// A page that has anything going on.
pub struct OpenPage {
    pub image: Image,
    pub waiters: Vec<Waiter>,
    /// Sent to the page's home, or its deputy.
    pub asks: Vec<OpenAsk>,
    pub extras: Option<AwaitedExtras>,
    /// Being searched for, or read from the array, by this host.
    pub loading: Mask,
}

impl OpenPage {
    pub fn asked(&self) -> Mask {
        self.asks.iter().fold(0, |all, ask| all | ask.mask)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Client {
    Read(u64),
    Host(Incarnation),
    /// A host that takes whichever of the blocks can be had.
    Extras(Incarnation),
}

impl Client {
    fn take(self, store: &Store, fingerprint: &Fingerprint, user: u64) -> Option<Block> {
        match self {
            Client::Read(_) => store.get(fingerprint, user),
            Client::Host(_) | Client::Extras(_) => store.get_for_search(fingerprint, user),
        }
    }
}

pub struct Waiter {
    pub client: Client,
    /// Whose use of the blocks this is, for eviction.
    pub user: u64,
    pub mask: Mask,
    pub missing: Mask,
    pub from_array: Mask,
    /// For the answer to another host.
    pub is_ahead: bool,
    /// One for each of the mask. Held here, since the store may evict them at any moment.
    pub blocks: Vec<Option<Block>>,
}

impl Pool {
    /// A waiter with all that this host has.
    pub(crate) fn gather(&mut self, page: PageId, mask: Mask, client: Client, user: u64) -> Waiter {
        let map = self.maps.get(page, user);
        if let Some(map) = map.as_ref().filter(|_| mask.count_ones() > 1) {
            self.store.warm(indices(mask).filter_map(|index| map.fingerprint(index)));
        }
        let mut missing = 0;
        let find = |index| {
            let block = map.as_ref().and_then(|map| client.take(&self.store, map.fingerprint(index)?, user));
            missing |= if block.is_none() { bit(index) } else { 0 };
            block
        };
        let mut blocks = Vec::with_capacity(mask.count_ones() as usize);
        blocks.extend(indices(mask).map(find));
        Waiter { client, user, mask, missing, from_array: 0, is_ahead: false, blocks }
    }

    /// A host that comes back for a block within moments is still making the same use of it.
    pub(crate) fn user_of(&self, host: Incarnation) -> u64 {
        mix(host.host.0.into()) ^ (self.now.since(Time::default()).as_secs() / SAME_USE_SECONDS)
    }

    pub(crate) fn open_page(&mut self, image: &Image, page: PageId) -> &mut OpenPage {
        let new = || OpenPage { image: image.clone(), waiters: Vec::new(), asks: Vec::new(), extras: None, loading: 0 };
        self.open_pages.entry(page).or_insert_with(new)
    }

    /// Hands blocks, one for each of the mask, to all who wait for them.
    pub(crate) fn deliver(&mut self, page: PageId, mask: Mask, blocks: &[Block], from_array: Mask) {
        let Some(open) = self.open_pages.get_mut(&page) else { return };
        for waiter in &mut open.waiters {
            for index in indices(waiter.missing & mask) {
                let block = &blocks[rank(mask, index)];
                waiter.client.take(&self.store, &block.fingerprint(), waiter.user);
                waiter.blocks[rank(waiter.mask, index)] = Some(block.clone());
                if let Client::Read(_) = waiter.client {
                    self.stats.count_awaited(block, from_array & bit(index) != 0);
                }
            }
            waiter.from_array |= waiter.missing & mask & from_array;
            waiter.missing &= !mask;
        }
        open.asks.retain_mut(|ask| {
            ask.mask &= !mask;
            ask.mask != 0
        });
        self.settle(page);
    }

    /// The array would not give these blocks.
    pub(crate) fn fail(&mut self, page: PageId, mask: Mask) {
        let Some(open) = self.open_pages.get_mut(&page) else { return };
        // A home may still give them, and if it refuses they are tried again here.
        let asked = open.asked();
        for waiter in &mut open.waiters {
            waiter.missing &= if let Client::Read(_) = waiter.client { !mask | asked } else { !mask };
        }
        self.settle(page);
    }

    /// Answers those who wait for nothing more.
    pub(crate) fn settle(&mut self, page: PageId) {
        let Some(open) = self.open_pages.get_mut(&page) else { return };
        let done: Vec<Waiter> = open.waiters.extract_if(.., |waiter| waiter.missing == 0).collect();
        if open.waiters.is_empty() && open.asks.is_empty() && open.extras.is_none() && open.loading == 0 {
            self.open_pages.remove(&page);
        }
        for waiter in done {
            self.waiting_hosts -= usize::from(!matches!(waiter.client, Client::Read(_)));
            self.release(page, waiter);
        }
    }

    /// Answers another host now, or once the missing blocks have come.
    pub(crate) fn serve(&mut self, image: &Image, page: PageId, waiter: Waiter) {
        if waiter.missing == 0 {
            return self.release(page, waiter);
        }
        self.waiting_hosts += 1;
        self.open_page(image, page).waiters.push(waiter);
    }

    fn release(&mut self, page: PageId, waiter: Waiter) {
        match waiter.client {
            Client::Read(id) => self.finish_part(id, page, waiter),
            Client::Host(host) => self.answer(host, page, waiter),
            Client::Extras(host) => self.send_extras(host, page, waiter),
        }
    }

    fn answer(&mut self, to: Incarnation, page: PageId, waiter: Waiter) {
        let Waiter { mask, from_array, is_ahead, blocks, .. } = waiter;
        match blocks.into_iter().collect() {
            Some(blocks) => self.send(to, Message::Answer(Answer { page, mask, blocks, from_array, is_ahead })),
            None => self.send(to, Message::Refuse { page, mask }),
        }
    }
}
