//! Read-ahead at a page's home: which blocks to read from the array before anybody has asked for them.
//!
//! The more of a page has been used, the likelier the blocks around are to be. A wrong guess costs an op, which
//! matters only while the array has a queue. So the reach shrinks fast when reads slow down, and grows back slowly.

use crate::page::{Mask, PAGE_BLOCKS, span};
use blockpool_block::trial;
use std::time::Duration;

pub struct Ahead {
    /// Blocks to read ahead for each block of the page that has been used.
    boldness: f64,
    /// The array's latency with no queue.
    least_latency: Duration,
}

impl Default for Ahead {
    fn default() -> Ahead {
        Ahead { boldness: trial!("MAX", 32.0), least_latency: Duration::MAX }
    }
}

impl Ahead {
    pub fn note_latency(&mut self, latency: Duration) {
        // It creeps up, so that one lucky read doesn't set it for ever.
        self.least_latency = self.least_latency.saturating_add(self.least_latency / 1024).min(latency);
        let is_queued = latency > self.least_latency.mul_f64(trial!("QUEUED", 1.3));
        let factor = if is_queued { trial!("DOWN", 0.7) } else { trial!("UP", 1.03) };
        self.boldness = (self.boldness * factor).clamp(trial!("MIN", 1.5), trial!("MAX", 32.0));
    }

    /// Forwards from what was just asked for, and half as far backwards.
    pub fn around(&self, used: Mask, asked: Mask) -> Mask {
        let reach = (self.boldness * f64::from(used.count_ones())) as u32;
        span(asked.trailing_zeros().saturating_sub(reach / 2)..PAGE_BLOCKS - asked.leading_zeros() + reach)
    }
}
