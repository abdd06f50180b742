//! Reads a page in its home's place, if the home has been at work on it for far longer than this host's reads take.
//!
//! The home's path may have failed, or the array may stand still for all. So a host tries one page at a time: a sound
//! path is soon through them all, and a stall costs the array one more read for each host.

use super::home::Home;
use super::open_page::{OpenAsk, Stage, Turn};
use super::pages::Pages;
use crate::message::Need;
use crate::page::PageId;
use crate::services::Services;
use blockpool_block::{TICK, Time};
use std::collections::VecDeque;

/// A younger ask is not given up, whether its home works on it or its answers are lost.
pub const PATIENCE_TICKS: u32 = 20;
/// A home may need four reads in a row, for the index and the blocks.
const TIMES_OWN_LATENCY: u32 = 4;

#[derive(Default)]
pub struct Overdue {
    /// As of the last tick.
    pages: VecDeque<PageId>,
    /// The pages that are being tried, one of an image at most, and when the last try began.
    tried: Vec<PageId>,
    tried_at: Time,
}

fn is_overdue(ask: &OpenAsk) -> bool {
    ask.need == Need::Now && ask.stage == Stage::Delayed && ask.ticks >= PATIENCE_TICKS && ask.turn != Turn::Again
}

impl Overdue {
    pub fn tick(&mut self, pages: &mut Pages) {
        let overdue = pages.iter_mut().filter(|(_, open)| open.asks().iter().any(is_overdue));
        self.pages = overdue.map(|(page, _)| page).collect();
    }

    /// Call after each input.
    pub fn advance(&mut self, services: &mut Services, pages: &mut Pages, home: &mut Home) {
        let now = services.io.now();
        self.tried.retain(|page| pages.get(*page).is_some_and(|open| open.loading() != 0));
        // If the array answers other reads, only the image that is being tried hangs.
        while (self.tried.is_empty() || home.array_reads().last_answered() > self.tried_at)
            && let Some(place) = self.pages.iter().position(|page| self.tried.iter().all(|it| it.image != page.image))
            && let Some(page) = self.pages.remove(place)
        {
            let least_wait = home.array_reads().recent_latency(now) * TIMES_OWN_LATENCY;
            let Some(open) = pages.get_mut(page) else { continue };
            let mut mask = 0;
            for ask in open.asks_mut().iter_mut().filter(|ask| is_overdue(ask) && TICK * ask.ticks >= least_wait) {
                (mask, ask.turn) = (mask | ask.mask, Turn::Again);
            }
            if mask != 0 {
                self.tried.push(page);
                self.tried_at = now;
                home.load(services, pages, page, mask, Need::Now);
            }
        }
    }
}
