//! Read-ahead at a page's home: which blocks to read from the array before anybody has asked for them.
//!
//! The more of a page has been used, the likelier the blocks around are to be. A wrong guess costs an op, which
//! matters only while the array has a queue. So the reach shrinks fast when reads slow down, and grows back slowly.

use crate::maps::MapPage;
use crate::page::{Mask, PAGE_BLOCKS, span, windows};
use std::time::Duration;

/// Even on a full array this much pays: a desktop's misses come one after another, and each costs a whole latency.
const LEAST_BOLDNESS: f64 = 1.5;
/// One block brings in its whole page.
const GREATEST_BOLDNESS: f64 = PAGE_BLOCKS as f64;
/// Where boldness starts, and from where on the array counts as idle.
const AT_EASE: f64 = 32.0;
/// A read that takes this many times the least latency has queued.
const QUEUED: f64 = 1.3;
const SHRINK: f64 = 0.7;
const GROW: f64 = 1.03;

/// Credit is counted in blocks. A guess costs its size and a right one earns this many times that, so guessing all but
/// stops under random reads, where fewer than a quarter are right.
const REWARD: u32 = 4;
/// A miss earns this part of its size, so that guessing can start again.
const MISS_REWARD_SHARE: u32 = 4;
const MAX_CREDIT: u32 = 64 * PAGE_BLOCKS;

pub struct Ahead {
    /// Blocks to read ahead for each block of the page that has been used.
    boldness: f64,
    /// The array's latency with no queue.
    least_latency: Duration,
    credit: u32,
}

impl Default for Ahead {
    fn default() -> Ahead {
        Ahead { boldness: AT_EASE, least_latency: Duration::MAX, credit: MAX_CREDIT }
    }
}

impl Ahead {
    pub fn note_latency(&mut self, latency: Duration) {
        // It creeps up, so that one lucky read doesn't set it for ever.
        self.least_latency = self.least_latency.saturating_add(self.least_latency / 1024).min(latency);
        let is_queued = latency.as_secs_f64() > self.least_latency.as_secs_f64() * QUEUED;
        let factor = if is_queued { SHRINK } else { GROW };
        self.boldness = (self.boldness * factor).clamp(LEAST_BOLDNESS, GREATEST_BOLDNESS);
    }

    /// From 0 to 1: how much of the array's time is to spare.
    pub fn slack(&self) -> f64 {
        (self.boldness / AT_EASE).min(1.0)
    }

    /// Notes that a host which has read `used` now reads `asked`. Returns which of the candidates to read ahead:
    /// forwards from there, and half as far backwards.
    pub fn guess(&mut self, map: &mut MapPage, asked: Mask, used: Mask, candidates: Mask) -> Mask {
        let is_news = asked & !map.used != 0;
        let entered = windows(asked | used) & !windows(map.used);
        map.used |= asked | used;
        let (right, missed) = ((entered & map.guessed).count_ones(), (entered & !map.guessed).count_ones());
        self.credit = (self.credit + right * REWARD + missed / MISS_REWARD_SHARE).min(MAX_CREDIT);
        if !is_news {
            return 0;
        }

        let reach = (self.boldness * f64::from(map.used.count_ones())) as u32;
        let around =
            span(asked.trailing_zeros().saturating_sub(reach / 2)..PAGE_BLOCKS - asked.leading_zeros() + reach);
        let guess = windows(around) & !windows(asked) & candidates & !map.known;
        let Some(credit) = self.credit.checked_sub(guess.count_ones()) else { return 0 };
        self.credit = credit;
        map.guessed |= guess;
        guess
    }
}
