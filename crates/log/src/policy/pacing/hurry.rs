//! Widens the window of a host whose batch is late, for as long as the array shows no queue (R29).
//!
//! The pacer takes any excess over the lowest latency of the last minutes for a queue, and its window grows slowly. This
//! compares only with the lowest of the last seconds, so it also works on an idle array that has become slower. The latency
//! of just one moment would not do: other hosts give way, so it stays the same while this one takes the array from them.

use blockpool_block::Time;
use std::time::Duration;

/// An answer counts towards the lowest latency for one or two of these, and for as long as the window is widened.
const PERIOD: Duration = Duration::from_secs(2);
const GREATEST_WINDOW: f64 = 32.0;

#[derive(Default)]
pub(super) struct Hurry {
    window: f64,
    /// The lowest latency of the period before, and of this one.
    lowest: [Option<f64>; 2],
    period_began: Time,
}

impl Hurry {
    pub fn window(&self) -> f64 {
        self.window
    }

    /// Call for every answer. `usual_window` is what the host would have without a hurry.
    pub fn note(&mut self, now: Time, seconds: f64, usual_window: f64) {
        let age = now.since(self.period_began);
        if self.window <= usual_window && age >= PERIOD {
            (self.lowest, self.period_began) = ([self.lowest[1].filter(|_| age < 2 * PERIOD), None], now);
        }
        self.lowest[1] = Some(self.lowest[1].map_or(seconds, |lowest| lowest.min(seconds)));
    }

    /// Doubles the window in each round trip while `seconds` is at most so many times the lowest, and otherwise halves it.
    pub fn steer(&mut self, seconds: f64, most_latencies: f64, usual_window: f64) {
        let has_queue = self.lowest.iter().flatten().any(|lowest| seconds > most_latencies * lowest);
        let window = self.window.max(usual_window);
        let step = window.max(1.0).recip();
        self.window = (window * if has_queue { -step } else { step }.exp2()).min(GREATEST_WINDOW);
    }

    pub fn end(&mut self) {
        self.window = 0.0;
    }
}
