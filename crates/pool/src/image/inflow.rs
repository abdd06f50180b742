//! Bounds the blocks that are on their way to this host along boot traces. No read's result depends on it.
//!
//! All lanes share one link, and a mirrored write waits behind whatever is queued there. So asks wait here instead.

use super::open_page::{OpenAsk, Stage};
use super::pages::Pages;
use crate::io::Io;
use crate::message::Need;
use crate::page::PageId;
use std::collections::VecDeque;

/// 2 MiB. journal/resident-boots.md has the figures for other sizes.
const WINDOW_BLOCKS: u32 = 512;
/// An ask of this age is lost, or its home stands still. It is in no queue of this host's link.
const STALE_TICKS: u32 = 2;

/// While guests wait for room on the link, one block is prefetched for so many of theirs.
const GUESTS_PARTS: u32 = 8;

#[derive(Default)]
pub struct Inflow {
    /// The pages with an ask that waits for room, the oldest first.
    queued: VecDeque<PageId>,
    /// The pages with an ask that has been sent, the oldest first.
    flying: Vec<PageId>,
    /// How many blocks must come for guests before the next prefetch, unless they leave room.
    owed_blocks: u32,
}

/// Whether its answer may be on this host's link.
pub fn is_flying(ask: &&OpenAsk) -> bool {
    ask.need == Need::Soon && ask.stage == Stage::Sent && ask.ticks < STALE_TICKS
}

fn flying_blocks(pages: &Pages, page: PageId) -> u32 {
    pages.get(page).map_or(0, |open| open.asks().iter().filter(is_flying).map(|ask| ask.mask.count_ones()).sum())
}

impl Inflow {
    /// The page has a new ask at [`Stage::Queued`].
    pub fn enqueue(&mut self, page: PageId) {
        self.queued.push_back(page);
    }

    pub fn note_guests_blocks(&mut self, blocks: u32) {
        self.owed_blocks = self.owed_blocks.saturating_sub(blocks);
    }

    /// Sends the asks that there is room for. Call it whenever one may have ended.
    pub fn advance(&mut self, io: &mut Io, pages: &mut Pages, guests_wait: bool) {
        if !guests_wait {
            self.owed_blocks = 0;
        }
        if self.queued.is_empty() || self.owed_blocks > 0 {
            return;
        }
        // An ask that a later one has overtaken waits for its home, and not in this host's link.
        let ended = self.flying.iter().rposition(|page| flying_blocks(pages, *page) == 0);
        self.flying.drain(..ended.map_or(0, |last| last + 1));
        let mut flying: u32 = self.flying.iter().map(|page| flying_blocks(pages, *page)).sum();
        while let Some(page) = self.queued.pop_front_if(|_| flying < WINDOW_BLOCKS && self.owed_blocks == 0) {
            let Some(open) = pages.get_mut(page) else { continue };
            let by_guests = open.asks().iter().filter(|ask| ask.need == Need::Now).fold(0, |all, ask| all | ask.mask);
            for ask in Vec::from_iter(open.take_asks(|ask| ask.need == Need::Soon && ask.stage == Stage::Queued)) {
                // The content may have come meanwhile, for another image.
                let ask = OpenAsk { mask: pages.lacking(page, ask.mask & !by_guests, None), stage: Stage::Sent, ..ask };
                let Some(open) = pages.get_mut(page).filter(|_| ask.mask != 0) else { continue };
                open.add_ask(ask);
                io.send(ask.to, ask.message(open.image().clone(), page));
                flying += ask.mask.count_ones();
                self.owed_blocks += if guests_wait { GUESTS_PARTS * ask.mask.count_ones() } else { 0 };
            }
            if !self.flying.contains(&page) && flying_blocks(pages, page) > 0 {
                self.flying.push(page);
            }
            pages.settle(io, page);
        }
    }
}
