//! Read-ahead at a page's home: which blocks to read from the array before anybody has asked for them.
//!
//! The more of a page has been used, the likelier the blocks around are to be. A wrong guess costs an op, which
//! matters only while the array has a queue. So the reach shrinks fast when reads slow down, and grows back slowly.

use super::credit::Credit;
use crate::image::Usage;
use crate::page::{Mask, PAGE_BLOCKS, WINDOW_BLOCKS, span, windows};
use blockpool_block::Time;
use std::time::Duration;

/// Even on a full array this much pays: a desktop's misses come one after another, and each costs a whole latency.
const LEAST_BOLDNESS: f64 = 1.5;
/// One block brings in its whole page.
const GREATEST_BOLDNESS: f64 = PAGE_BLOCKS as f64;
/// Where boldness starts, and from where on the array counts as idle.
const AT_EASE: f64 = 32.0;
/// The array has a queue if every read of a round takes this many times the least latency. Jitter slows only some.
const ROUND_READS: usize = 6;
const QUEUED: f64 = 1.4;
/// A long read takes longer with no queue at all: by about half for a whole page, on the networks that we measured.
const SLOWER_BY_BLOCK: f64 = 0.5 / PAGE_BLOCKS as f64;
const SHRINK: f64 = 0.2;
const GROW: f64 = 1.05;
/// The least latency is that of the last two such periods, so that one lucky read doesn't set it for ever.
const PERIOD: Duration = Duration::from_secs(300);

pub struct Ahead {
    /// Blocks to read ahead for each block of the page that has been used.
    boldness: f64,
    /// The array's latency with no queue.
    least_latency: [Duration; 2],
    period_start: Time,
    /// How many reads this round has had, and its least latency.
    round: (usize, Duration),
    credit: Credit,
}

impl Default for Ahead {
    fn default() -> Ahead {
        Ahead {
            boldness: AT_EASE,
            least_latency: [Duration::MAX; 2],
            period_start: Time::default(),
            credit: Credit::FULL,
            round: (0, Duration::MAX),
        }
    }
}

impl Ahead {
    pub fn note_latency(&mut self, now: Time, latency: Duration, blocks: u32) {
        if now.since(self.period_start) > PERIOD {
            (self.period_start, self.least_latency) = (now, [Duration::MAX, self.least_latency[0]]);
        }
        self.least_latency[0] = self.least_latency[0].min(latency);
        let latency = latency.div_f64(1.0 + SLOWER_BY_BLOCK * f64::from(blocks.saturating_sub(WINDOW_BLOCKS)));
        self.round = (self.round.0 + 1, self.round.1.min(latency));
        if self.round.0 < ROUND_READS {
            return;
        }
        let (_, latency) = std::mem::replace(&mut self.round, (0, Duration::MAX));
        let is_queued = latency > self.least_latency[0].min(self.least_latency[1]).mul_f64(QUEUED);
        let factor = if is_queued { SHRINK } else { GROW };
        self.boldness = (self.boldness * factor).clamp(LEAST_BOLDNESS, GREATEST_BOLDNESS);
    }

    /// From 0 to 1: how much of the array's time is to spare.
    pub fn slack(&self) -> f64 {
        (self.boldness / AT_EASE).min(1.0)
    }

    pub fn is_at_ease(&self) -> bool {
        self.boldness >= AT_EASE
    }

    /// Notes that a host which has read `used` now reads `asked`. Returns which of the candidates to read ahead:
    /// forwards from there, and half as far backwards.
    pub fn guess(&mut self, map: &mut Usage, asked: Mask, used: Mask, candidates: Mask) -> Mask {
        let is_news = asked & !map.used != 0;
        let entered = windows(asked | used) & !windows(map.used);
        map.used |= asked | used;
        self.credit.earn(entered, map.guessed);
        if !is_news {
            return 0;
        }

        let reach = (self.boldness * f64::from(map.used.count_ones())) as u32;
        let around =
            span(asked.trailing_zeros().saturating_sub(reach / 2)..PAGE_BLOCKS - asked.leading_zeros() + reach);
        let guess = windows(around) & !windows(asked) & candidates;
        if !self.credit.covers(guess) {
            return 0;
        }
        self.credit.spend(guess);
        map.guessed |= guess;
        guess
    }
}
