//! Paces this host's destage by the array's latency, with no coordinator.
//!
//! The rate is a window divided by the latest latency, so it falls the moment the array's queue grows. The window is
//! fractional, because the array is full with fewer requests in flight than there are hosts, and follows PARDA's
//! rule: it shrinks in proportion while latency is above a target, and gains a small constant that evens out hosts.

use blockpool_block::Time;
use std::time::Duration;

const LEAST_WINDOW: f64 = 0.02;
const GREATEST_WINDOW: f64 = 128.0;
/// How far the window moves towards its goal in one round trip.
const GAIN: f64 = 0.3;
/// Sending may catch up by this much, since timers are coarse.
const SLACK: Duration = Duration::from_millis(2);
/// One very slow answer must not stop sending for long after the array is back.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// The least latency is that of the last two such periods, so that a slower array is in time accepted as such.
const BASE_PERIOD: Duration = Duration::from_secs(300);

pub(crate) struct Pacer {
    window: f64,
    in_flight: usize,
    next_send: Time,
    latency_seconds: f64,
    least_seconds: [f64; 2],
    period_start: Time,
    /// The window has held something back since the last answer, so it has been put to the test.
    limited: bool,
}

impl Default for Pacer {
    fn default() -> Pacer {
        Pacer {
            window: 0.5,
            in_flight: 0,
            next_send: Time::default(),
            latency_seconds: 0.005,
            least_seconds: [f64::INFINITY; 2],
            period_start: Time::default(),
            limited: false,
        }
    }
}

impl Pacer {
    pub fn ops_per_second(&self) -> f64 {
        self.window / self.latency_seconds
    }

    /// Whether one more write may go now, which is then counted.
    pub fn try_send(&mut self, now: Time) -> bool {
        if !self.has_room() || now < self.next_send {
            self.limited = true;
            return false;
        }
        let gap = Duration::from_secs_f64(1.0 / self.ops_per_second()).min(LONGEST_GAP);
        let earliest = Time { nanos: now.nanos.saturating_sub(SLACK.as_nanos() as u64) };
        self.next_send = self.next_send.max(earliest) + gap;
        self.in_flight += 1;
        true
    }

    fn has_room(&self) -> bool {
        (self.in_flight as f64) < self.window + 1.0
    }

    /// When `try_send` will agree, unless it waits for an answer.
    pub fn next_send(&self) -> Option<Time> {
        self.has_room().then_some(self.next_send)
    }

    /// `latency` is None if the write failed. The fuller the buffers, the more delay destage may cause to reads.
    pub fn answered(&mut self, now: Time, latency: Option<Duration>, pressure: f64) {
        self.in_flight -= 1;
        let Some(latency) = latency else { return };
        let seconds = latency.as_secs_f64().max(1e-5);
        if now.since(self.period_start) > BASE_PERIOD {
            (self.period_start, self.least_seconds) = (now, [f64::INFINITY, self.least_seconds[0]]);
        }
        self.least_seconds[0] = self.least_seconds[0].min(seconds);
        self.latency_seconds = (self.latency_seconds + seconds) / 2.0;

        let pressure = pressure.min(1.0);
        let target = self.least_seconds[0].min(self.least_seconds[1]) * (1.1 + 0.6 * pressure) + 0.0005;
        let goal = self.window * (target / seconds).min(2.0) + 0.04 * (1.0 + 2.0 * pressure);
        if std::mem::take(&mut self.limited) || goal < self.window {
            self.window += (goal - self.window) * GAIN / self.window.max(1.0);
            self.window = self.window.clamp(LEAST_WINDOW, GREATEST_WINDOW);
        }
    }
}
