//! What a write to the array takes when nothing is queued, which the pacer measures the queue against.
//!
//! It is a mean and not the least ever seen: an array's latency varies by itself, and a pacer that takes that for a
//! queue starves. And under a steady overload there is always a queue, so all hosts make a short lull together, by the
//! time of day. Clocks that disagree cost fairness, and nothing else.

use blockpool_block::Time;
use std::time::Duration;

const ROUND_ANSWERS: f64 = 16.0;
const LULL_EVERY: Duration = Duration::from_secs(150);
const LULL: Duration = Duration::from_millis(1500);
/// Of the window. The rate falls by less, since latency does too.
const LULL_SHARE: f64 = 0.33;

#[derive(Default)]
pub(crate) struct IdleLatency {
    /// Added to a reading of this host's clock, it gives the time of day.
    clock_offset_nanos: u64,
    answers: f64,
    sum: f64,
    sum_of_squares: f64,
    /// The lowest round since each of the last lulls, the newest first, so that a slower array is in time accepted.
    lowest: [Option<f64>; 4],
    period: u64,
}

impl IdleLatency {
    pub fn new(now: Time, time_of_day: Duration) -> IdleLatency {
        let clock_offset_nanos = (time_of_day.as_nanos() as u64).wrapping_sub(now.nanos);
        IdleLatency { clock_offset_nanos, ..IdleLatency::default() }
    }

    /// None until the first round of answers is in.
    pub fn seconds(&self) -> Option<f64> {
        self.lowest.into_iter().flatten().reduce(f64::min)
    }

    pub fn add(&mut self, now: Time, seconds: f64) {
        self.answers += 1.0;
        self.sum += seconds;
        self.sum_of_squares += seconds * seconds;
        if self.answers < ROUND_ANSWERS {
            return;
        }
        let mean = self.sum / self.answers;
        let standard_error = ((self.sum_of_squares / self.answers - mean * mean).max(0.0) / self.answers).sqrt();
        (self.answers, self.sum, self.sum_of_squares) = (0.0, 0.0, 0.0);
        let period = self.time_of_day_nanos(now) / LULL_EVERY.as_nanos() as u64;
        if std::mem::replace(&mut self.period, period) != period {
            self.lowest.rotate_right(1);
            self.lowest[0] = None;
        }
        // The luckiest of many rounds lies about three standard errors below the true mean.
        let estimate = mean + 3.0 * standard_error;
        self.lowest[0] = Some(self.lowest[0].map_or(estimate, |lowest| lowest.min(estimate)));
    }

    pub fn is_lull(&self, now: Time) -> bool {
        let is_rival = crate::trial::is("parda") || crate::trial::is("fixed");
        !is_rival && self.time_of_day_nanos(now) % (LULL_EVERY.as_nanos() as u64) < LULL.as_nanos() as u64
    }

    pub fn share_of_pace(&self, now: Time) -> f64 {
        if self.is_lull(now) { LULL_SHARE } else { 1.0 }
    }

    fn time_of_day_nanos(&self, now: Time) -> u64 {
        now.nanos.wrapping_add(self.clock_offset_nanos)
    }
}
