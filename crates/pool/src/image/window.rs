//! Bounds the blocks that guests' asks have on their way to this host. No read's result depends on it.
//!
//! Answers that queue on a link make pongs late too, so sound homes would seem to lag. Asks wait here instead, where no
//! timer runs.

use super::open_page::{OpenAsk, Stage, Turn};
use super::pages::Pages;
use crate::io::Io;
use crate::members::Members;
use crate::message::Need;
use crate::page::PageId;
use blockpool_block::{Incarnation, Set};
use std::collections::VecDeque;

/// 2 MiB. Above that, the window is what has arrived in half a tick, so it holds no fast link back.
const LEAST_BLOCKS: u32 = 512;

#[derive(Default)]
pub struct Window {
    /// The pages with an ask that waits for room, the oldest first. Readers take turns, so a light one waits little.
    queued: VecDeque<(Option<u64>, VecDeque<PageId>)>,
    /// The pages that may have blocks on their way, and no fewer blocks than those are.
    flying: Set<PageId>,
    flying_blocks: u32,
    /// The blocks that have arrived in this tick and the last.
    arrived: [u32; 2],
}

/// Whether its answer may be on this host's link.
pub fn is_flying(members: &Members, ask: &OpenAsk) -> bool {
    let is_sent = ask.stage == Stage::Sent && ask.timed_from.is_some();
    is_sent && ask.turn != Turn::Overtaken && !members.stands_still(ask.to)
}

fn flying_blocks(members: &Members, pages: &Pages, page: PageId, except: Option<Incarnation>) -> u32 {
    let asks = pages.get(page).into_iter().flat_map(|open| open.asks());
    asks.filter(|ask| Some(ask.to) != except && is_flying(members, ask)).map(|ask| ask.mask.count_ones()).sum()
}

impl Window {
    /// The page has a guest's ask at [`Stage::Queued`].
    pub fn enqueue(&mut self, page: PageId, reader: Option<u64>) {
        match self.queued.iter_mut().find(|(waiting, _)| *waiting == reader) {
            Some((_, pages)) => pages.push_back(page),
            None => self.queued.push_back((reader, [page].into())),
        }
    }

    pub fn is_full(&self) -> bool {
        !self.queued.is_empty()
    }

    pub fn note_sent(&mut self, page: PageId, ask: &OpenAsk) {
        self.flying.insert(page);
        self.flying_blocks += ask.mask.count_ones();
    }

    pub fn note_arrival(&mut self, blocks: u32) {
        self.arrived[0] = self.arrived[0].saturating_add(blocks);
    }

    pub fn tick(&mut self, members: &Members, pages: &Pages) {
        self.arrived = [0, self.arrived[0]];
        self.recount(members, pages);
    }

    /// Whether other hosts' answers fill most of the window. The link then explains why this `home` is late, and a
    /// second answer would make all of them later.
    pub fn is_busy_beside(&self, members: &Members, pages: &Pages, home: Incarnation) -> bool {
        let others = || self.flying.iter().map(|page| flying_blocks(members, pages, *page, Some(home))).sum::<u32>();
        self.flying_blocks >= self.blocks() / 2 && others() >= self.blocks() / 2
    }

    /// Sends the asks that there is room for, and tells of each. Call it whenever one may have ended.
    pub fn advance(
        &mut self,
        io: &mut Io,
        members: &Members,
        pages: &mut Pages,
        mut sent: impl FnMut(PageId, &OpenAsk),
    ) {
        if !self.queued.is_empty() && self.flying_blocks >= self.blocks() {
            self.recount(members, pages);
        }
        while self.flying_blocks < self.blocks()
            && let Some((reader, mut waiting)) = self.queued.pop_front()
        {
            let page = waiting.pop_front().expect("a reader is listed only while it has pages");
            self.queued.extend((!waiting.is_empty()).then_some((reader, waiting)));
            let Some(open) = pages.get_mut(page) else { continue };
            let image = open.image().clone();
            for ask in open.asks_mut().iter_mut().filter(|ask| ask.need == Need::Now && ask.stage == Stage::Queued) {
                *ask = OpenAsk::timed(ask.mask, ask.to, io.now());
                io.send(ask.to, ask.message(image.clone(), page));
                self.note_sent(page, ask);
                sent(page, ask);
            }
        }
    }

    fn blocks(&self) -> u32 {
        LEAST_BLOCKS.max(self.arrived[0].max(self.arrived[1]) / 2)
    }

    fn recount(&mut self, members: &Members, pages: &Pages) {
        self.flying_blocks = 0;
        self.flying.retain(|page| {
            let blocks = flying_blocks(members, pages, *page, None);
            self.flying_blocks += blocks;
            blocks > 0
        });
    }
}
