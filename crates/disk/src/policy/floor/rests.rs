//! When all hosts' floors slow down together, so that the array's queue drains.
//!
//! That works only if their clocks agree. So each host goes by the most advanced clock that it has heard of.

use std::time::Duration;

/// It divides the range of the clock that hosts tell each other.
const EVERY: Duration = Duration::from_millis(2048);
const SHORTEST: Duration = Duration::from_millis(150);
/// A rest must outlast the queue that it is to drain.
const LASTS_LATENCIES: f64 = 2.5;
/// Of the floor's pace. With less, there would be too few answers to judge by.
const PACE: f64 = 0.25;
/// The queue is shortest around a rest's end, so the requests that count as *rested* are later by this part of a rest.
const LAG: f64 = 0.25;

/// When a request was sent.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Phase {
    /// A rest has just begun, so its latency says nothing.
    Draining,
    Rested,
    Working,
}

#[derive(Default)]
pub(super) struct Rests {
    /// Of the shared clock, over this host's time of day.
    lead: Duration,
    length: Duration,
}

impl Rests {
    /// Only shortly before a rest, since that itself lowers the latency.
    pub fn set_latency(&mut self, time_of_day: Duration, seconds: f64) {
        if self.length.is_zero() || self.since_rest(time_of_day).1 > 0.75 * EVERY.as_secs_f64() {
            self.length = Duration::from_secs_f64(LASTS_LATENCIES * seconds).clamp(SHORTEST, EVERY / 2);
        }
    }

    pub fn clock_millis(&self, time_of_day: Duration) -> u32 {
        (time_of_day + self.lead).as_millis() as u32
    }

    pub fn hear(&mut self, time_of_day: Duration, clock_millis: u32) {
        let ahead = clock_millis.wrapping_sub(self.clock_millis(time_of_day)).cast_signed();
        // Both are rounded. Hosts that overtook each other by that would drift away from other cells.
        self.lead += Duration::from_millis(u64::from(ahead.max(1).cast_unsigned()) - 1);
    }

    /// With the number of the last rest that has begun.
    pub fn phase(&self, time_of_day: Duration) -> (u128, Phase) {
        let (rest, seconds) = self.since_rest(time_of_day);
        match seconds / self.length.as_secs_f64() - LAG {
            ..0.0 => (rest, Phase::Draining),
            0.0..1.0 => (rest, Phase::Rested),
            _ => (rest, Phase::Working),
        }
    }

    pub fn working_part(&self) -> f64 {
        1.0 - (1.0 + LAG) * self.length.div_duration_f64(EVERY)
    }

    /// How long a gap of these seconds lasts if it begins at this time, since it passes slowly in a rest.
    pub fn stretch(&self, time_of_day: Duration, gap: f64) -> f64 {
        let (every, length, start) = (EVERY.as_secs_f64(), self.length.as_secs_f64(), self.since_rest(time_of_day).1);
        let passed_after = |seconds: f64| seconds - (1.0 - PACE) * seconds.min(length);
        let (end, whole) = (passed_after(start) + gap, passed_after(every));
        let (periods, left) = ((end / whole).floor(), end % whole);
        (periods * every + (left / PACE).min(left + (1.0 - PACE) * length) - start).max(0.0)
    }

    fn since_rest(&self, time_of_day: Duration) -> (u128, f64) {
        let micros = (time_of_day + self.lead).as_micros();
        (micros / EVERY.as_micros(), (micros % EVERY.as_micros()) as f64 / 1e6)
    }
}
