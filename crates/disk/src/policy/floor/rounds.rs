//! When the floor may try for more on a host whose many guests fill its buffers. The array is then probably full.
//!
//! All such hosts try at the same times of day, so none can take its gain from the others. Between the rounds no floor is
//! on, so the latency at a round's start is not a floor's doing. A round may add only a little to that.

use std::time::Duration;

/// A round begins when the time of day is a multiple of one of these seconds, the next one after each failure.
const EVERY_SECONDS: [f64; 3] = [2.0, 8.0, 32.0];
/// Failures are forgotten this long after the last round began.
const FORGET_AFTER: Duration = Duration::from_secs(40);
/// The floor stops growing at this many times the latency that it began with.
const TOLERATED_SLOWDOWN: f64 = 1.2;
/// The round has failed if the latency stays this many times as high.
const FAILING_SLOWDOWN: f64 = 1.5;

#[derive(Default)]
pub(super) struct Rounds {
    /// The lowest usual latency since the floor rose above the pacer.
    first_seconds: Option<f64>,
    failures: usize,
    next: Duration,
}

impl Rounds {
    pub fn tick(&mut self, time_of_day: Duration, usual_seconds: f64, is_floor_on: bool) {
        self.first_seconds = self.first_seconds.filter(|_| is_floor_on).map(|first| first.min(usual_seconds));
        if time_of_day > self.next + FORGET_AFTER {
            self.failures = 0;
        }
    }

    pub fn note_growth(&mut self, usual_seconds: f64) {
        self.first_seconds.get_or_insert(usual_seconds);
    }

    pub fn may_grow(&self, time_of_day: Duration, mean_seconds: f64) -> bool {
        time_of_day >= self.next && self.first_seconds.is_none_or(|first| mean_seconds < TOLERATED_SLOWDOWN * first)
    }

    pub fn has_slowed_array(&self, usual_seconds: f64) -> bool {
        self.first_seconds.is_some_and(|first| usual_seconds > FAILING_SLOWDOWN * first)
    }

    pub fn has_failed_lately(&self) -> bool {
        self.failures > 0
    }

    pub fn fail(&mut self, time_of_day: Duration) {
        let every = EVERY_SECONDS[self.failures.min(EVERY_SECONDS.len() - 1)];
        // At least half a period away, so that the queue has drained.
        self.next = Duration::from_secs_f64((time_of_day.as_secs_f64() / every + 0.5).ceil() * every);
        (self.first_seconds, self.failures) = (None, self.failures + 1);
    }
}
