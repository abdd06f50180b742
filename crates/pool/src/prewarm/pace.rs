//! How long prewarming rests after each read, so that the array has no queue that a guest would notice.
//!
//! The whole cell's rate falls with the square of the queueing delay. Hosts share it equally, and need not talk for that.

use blockpool_block::Time;
use std::time::Duration;

/// The ops a second that a cell takes while reads queue for one millisecond. At 5 ms it takes a 25th of them.
const OPS_AT_ONE_MS: f64 = 6_000.0;
/// Without guests a queue costs nothing, and a host takes this many times as many. Noisy machines look like a queue of
/// 2 ms, and would otherwise leave most of the array idle.
const UNDISTURBED_FACTOR: f64 = 12.0;
const GUESTS_STAY: Duration = Duration::from_secs(60);
/// Hosts that start together must not fill the array before any has measured it.
const FIRST_DELAY_MS: f64 = 3.0;
/// The weight of a new sample in the average.
const GAIN: f64 = 0.25;
/// So that a host notices in time that the array has become idle.
const LONGEST_REST_S: f64 = 10.0;

pub struct Pace {
    /// Only the least of these counts, since jitter delays single reads and a queue delays all.
    latest: [Duration; 3],
    delay_ms: f64,
    guests_until: Time,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { latest: [Duration::MAX; _], delay_ms: FIRST_DELAY_MS, guests_until: Time::default() }
    }
}

impl Pace {
    pub fn note_guest(&mut self, now: Time) {
        self.guests_until = now + GUESTS_STAY;
    }

    /// A read of so many `ops` has queued for `delay`, in a cell of so many `hosts`.
    pub fn rest_after(&mut self, now: Time, ops: u32, delay: Duration, hosts: usize) -> Duration {
        self.latest.rotate_right(1);
        self.latest[0] = delay;
        let least = self.latest.into_iter().fold(delay, Duration::min);
        self.delay_ms += GAIN * (least.as_secs_f64() * 1e3 - self.delay_ms);
        let rate = OPS_AT_ONE_MS * if now < self.guests_until { 1.0 } else { UNDISTURBED_FACTOR };
        let seconds = f64::from(ops) * hosts as f64 * self.delay_ms.powi(2) / rate;
        Duration::from_secs_f64(seconds.min(LONGEST_REST_S))
    }
}
