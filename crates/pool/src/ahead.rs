//! Read-ahead at a page's home: which blocks to read from the array before anybody has asked for them.

use crate::page::{Mask, PAGE_BLOCKS, span};
use blockpool_block::{ImageId, Map, trial};
use std::time::Duration;

#[derive(Default)]
pub struct Ahead {
    fastest: Option<f64>,
    latency: f64,
    crowds: Map<ImageId, f64>,
    last: Map<ImageId, blockpool_block::Time>,
}

impl Ahead {
    pub fn note_read(&mut self, now: blockpool_block::Time, image: ImageId, latency: Duration, waiters: usize) {
        self.last.insert(image, now);
        self.crowds.retain(|image, _| now.since(self.last[image]) < Duration::from_millis(400));
        let latency = latency.as_secs_f64();
        self.fastest = Some(self.fastest.map_or(latency, |fastest| fastest.min(latency)));
        self.latency += (latency - self.latency) * trial!("EWMA", 0.125);
        if waiters > 0 {
            let crowd = self.crowds.entry(image).or_insert(1.0);
            *crowd += (waiters as f64 - *crowd) / 4.0;
        }
    }

    pub fn delay(&self, image: ImageId) -> f64 {
        let crowd = self.crowds.get(&image).copied().unwrap_or(1.0);
        self.crowds.values().copied().fold(1.0, f64::max) / crowd
    }

    pub fn around(&self, image: ImageId, used: Mask, asked: Mask) -> Mask {
        let crowd = self.crowds.get(&image).copied().unwrap_or(1.0);
        let slowdown = self.fastest.map_or(1.0, |fastest| (self.latency / fastest).max(1.0));
        let boldness = trial!("K", 16.0) * crowd.powf(trial!("CROWD", 0.0))
            / slowdown.powf(trial!("SLOW", 4.0))
            / self.delay(image).powf(trial!("REL", 3.0));
        let reach = (boldness * f64::from(used.count_ones())).min(256.0) as u32;
        span(asked.trailing_zeros().saturating_sub(reach / 2)..PAGE_BLOCKS - asked.leading_zeros() + reach)
    }
}
