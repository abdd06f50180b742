//! Extras: blocks that a home sends before they are asked for. They spare a host that has no boot order yet a round
//! trip for each read.
//!
//! No read ever relies on them, so they are asked for once and may be left out.

use crate::maps::Origin;
use crate::page::{Mask, PageId, bit, indices, windows};
use crate::waiting::{Client, OpenPage, Waiter};
use crate::{Message, Pool};
use blockpool_block::{Block, Image, Incarnation};
use serde::{Deserialize, Serialize};

/// After this long they are no longer expected.
const EXTRAS_TICKS: u32 = 3;

/// Tells a home how far a host has come in a page, and asks for whatever it is likely to need next.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AskExtras {
    pub image: Image,
    pub page: u64,
    /// The read that has just been made, and those before it.
    pub read: Mask,
    pub used: Mask,
    /// The blocks that the host has never had.
    pub unseen: Mask,
    /// As in an ask.
    pub is_clustered: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extras {
    pub page: PageId,
    pub mask: Mask,
    pub blocks: Vec<Block>,
    /// Those that no host has read yet. The home wants to hear when one does.
    pub guessed: Mask,
}

pub struct AwaitedExtras {
    home: Incarnation,
    /// Who pays for them.
    reader: u64,
    ticks: u32,
}

impl Pool {
    /// Notes a read that is the first of some of its blocks on this host, of a page with its home elsewhere.
    pub(crate) fn ask_extras(&mut self, reader: u64, image: &Image, page: PageId, read: Mask, home: Incarnation) {
        let map = self.maps.open(page, Origin::Borrowed);
        let asked = self.open_pages.get(&page).map_or(0, OpenPage::asked);
        let (used, unseen) = (map.used, page.extent(image) & !map.known & !read & !asked);
        map.used |= read;
        let credit = &mut self.readers.entry((image.id, reader)).or_default().extras_credit;
        credit.earn(read & !used, !asked);
        let is_news = read & !windows(used) & (map.guessed | !map.known) != 0;
        // A single block says little about its neighbours.
        if !is_news || read.count_ones() == 1 || !credit.covers(unseen) {
            return;
        }
        let open = self.open_page(image, page);
        if open.extras.is_none() {
            open.extras = Some(AwaitedExtras { home, reader, ticks: 0 });
            let is_clustered = self.clustering.is_worth_guessing();
            let ask = AskExtras { image: image.clone(), page: page.number, read, used, unseen, is_clustered };
            self.send(home, Message::AskExtras(ask));
        }
    }

    pub(crate) fn handle_ask_extras(&mut self, from: Incarnation, ask: &AskExtras) {
        let (image, page) = (&ask.image, PageId { image: ask.image.id, number: ask.page });
        if !self.can_serve(image, page, ask.read) {
            return;
        }
        self.read_ahead(image, page, ask.read, ask.used, ask.is_clustered);
        // Read-ahead that has lain unused since an earlier desktop came by was a wrong guess.
        let loading = self.open_pages.get(&page).map_or(0, |open| open.loading);
        let used = self.maps.peek(page).map_or(0, |map| windows(map.used));
        let mut waiter = self.gather(page, ask.unseen & (used | loading), Client::Extras(from), self.user_of(from));
        waiter.missing &= loading;
        self.serve(image, page, waiter);
    }

    pub(crate) fn send_extras(&mut self, to: Incarnation, page: PageId, waiter: Waiter) {
        let present = indices(waiter.mask).zip(&waiter.blocks).filter(|(_, block)| block.is_some());
        let mask = present.fold(0, |all, (index, _)| all | bit(index));
        let guessed = mask & !self.maps.peek(page).map_or(0, |map| windows(map.used));
        let blocks = waiter.blocks.into_iter().flatten().collect();
        self.send(to, Message::Extras(Extras { page, mask, blocks, guessed }));
    }

    pub(crate) fn handle_extras(&mut self, from: Incarnation, extras: &Extras) {
        let page = extras.page;
        let open = self.open_pages.get_mut(&page);
        if let Some(awaited) = open.and_then(|open| open.extras.take_if(|awaited| awaited.home == from)) {
            if let Some(reader) = self.readers.get_mut(&(page.image, awaited.reader)) {
                reader.extras_credit.spend(extras.mask);
            }
            self.maps.open(page, Origin::Borrowed).guessed |= extras.guessed;
            self.accept(page, extras.mask, &extras.blocks, 0);
            self.settle(page);
        }
    }

    pub(crate) fn tick_extras(&mut self) {
        let mut expired = Vec::new();
        for (page, open) in &mut self.open_pages {
            open.extras.iter_mut().for_each(|awaited| awaited.ticks += 1);
            expired.extend(open.extras.take_if(|awaited| awaited.ticks >= EXTRAS_TICKS).map(|_| *page));
        }
        expired.into_iter().for_each(|page| self.settle(page));
    }
}
