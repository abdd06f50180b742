//! The least pace of a host that has a batch due: as fast as it needs, unless that makes a queue at the array.
//!
//! High latency doesn't show a queue, since a long or busy path has that too. But a queue that hosts make is *new*, and
//! it delays *every* answer to *every* host. So hosts tell each other how far their quickest answers have risen lately.
//! While all have risen, the floor is off. A queue then drains, and a longer path soon counts as usual.
//!
//! The floor is a window that grows from the pacer's own, and only while no queue is in sight. So the latency that it
//! causes never makes it larger. After a queue it goes back to what it was a second before. An array that stands still
//! for a moment looks like a queue too, but comes whether the floor has just grown or not. Only if it has, the floor
//! waits before it grows again, and each time for longer if the host is swamped.
//!
//! One host can gain on a full array too, at the others' cost. So hosts whose many guests fill the buffers try in [`Rounds`].
//! See journal/a-floor-that-backs-off.md.

mod rounds;

use crate::interface::message::Rises;
use blockpool_block::TICK;
use rounds::Rounds;
use std::collections::VecDeque;
use std::time::Duration;

/// A rise is measured against this many ticks. So a path that becomes longer turns the floor off for that long.
const USUAL_TICKS: usize = 15;
/// A window that makes a queue shows that within this many ticks. A queue that lasts as long without it is not the floor's.
const PROOF_TICKS: usize = 10;
/// The pacer keeps a queue this short on purpose.
const HARMLESS_RISE_SECONDS: f64 = 0.002;
/// A rise may be jitter up to this share of the way from the quickest answer to the mean. More would hide real queues.
const JITTER_SHARE: f64 = 0.75;
/// From this many times the idle latency on, the path is *far*: the pacer's window is much too small for it.
const FAR: f64 = 4.5;
/// The window's growth in a tick. Near the idle latency the array may well be full, and a queue must be noticed while it is short.
const RAMP: f64 = 1.2;
const FAR_RAMP: f64 = 1.5;
/// What a queue leaves of a window that had worked for a second, and of one that had not.
const LEFT_OF_PROVEN: f64 = 0.9;
const LEFT_OF_UNPROVEN: f64 = 0.5;
/// Less growth than this is not blamed for a queue.
const BLAMED_GROWTH: f64 = 1.5;
/// A window that has worked for a second shows that the array has room, if it is this share of the need, or this many times the pacer's.
const ROOMY_SHARE_OF_NEED: f64 = 0.8;
const ROOMY_TIMES_PACER: f64 = 3.0;
/// A round goes on after a queue only if this many times the pacer's window had worked for a second.
const KEPT_TIMES_PACER: f64 = 4.0;
const FIRST_WAIT_SECONDS: f64 = 0.3;
const WAIT_GROWTH: f64 = 3.0;
const LONGEST_WAIT_SECONDS: f64 = 30.0;
/// A wait is forgotten once it has been over for its own length and this.
const FORGET_WAIT_SECONDS: f64 = 10.0;

/// What the pacer knows.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Zero while no batch is due.
    pub needed_ops_per_second: f64,
    pub mean_seconds: f64,
    pub idle_seconds: Option<f64>,
    /// Without the floor.
    pub window: f64,
    /// Its buffers fill, or it has been late for long. Otherwise it needs little, and may still log in time.
    pub is_swamped: bool,
    /// Many guests fill them.
    pub is_crowded: bool,
    pub time_of_day: Duration,
}

/// This host's latencies in one tick.
#[derive(Clone, Copy, Default)]
struct Latencies {
    quickest_seconds: f64,
    mean_seconds: f64,
}

/// All windows are in ops.
#[derive(Default)]
pub(crate) struct Floor {
    allowed: f64,
    needed: f64,
    /// What was allowed in the last ticks in which the floor was above the pacer, since the last queue. The oldest first.
    tried: VecDeque<f64>,
    queue: Option<Queue>,
    /// The last wait before growing, and how long ago it began.
    wait_seconds: f64,
    waited_seconds: f64,
    rounds: Rounds,
    quickest_seconds: Option<f64>,
    /// The newest first. A tick without answers repeats the one before.
    latencies: VecDeque<Latencies>,
    rises: Rises,
}

struct Queue {
    ticks: usize,
    usual_seconds: f64,
    greatest_rise_seconds: f64,
}

impl Floor {
    pub fn window(&self) -> f64 {
        if self.queue.is_some() { 0.0 } else { self.allowed.min(self.needed) }
    }

    /// What other hosts should [`hear`](Self::hear).
    pub fn to_tell(&self) -> Rises {
        self.rises
    }

    pub fn hear(&mut self, other: Rises) {
        for (own, other) in self.rises.0.iter_mut().zip(other.0) {
            *own = own.iter().copied().chain(other).reduce(f32::min);
        }
    }

    /// A write has succeeded after this long.
    pub fn learn(&mut self, seconds: f64) {
        self.quickest_seconds = Some(self.quickest_seconds.map_or(seconds, |quickest| quickest.min(seconds)));
    }

    pub fn tick(&mut self, pace: Pace, greatest_window: f64) {
        let usual = self.measure(pace.mean_seconds);
        let harmless = HARMLESS_RISE_SECONDS + JITTER_SHARE * (usual.mean_seconds - usual.quickest_seconds).max(0.0);
        let [newest, earlier @ ..] = self.rises.0.map(|rise| rise.map(|rise| f64::from(rise) > harmless));
        self.needed = pace.needed_ops_per_second * pace.mean_seconds;
        // Other hosts have yet to tell of the newest tick. A gap in the others means too few answers to judge by.
        if newest != Some(false) && earlier.iter().all(|is_high| *is_high == Some(true)) {
            let new = Queue { ticks: 0, usual_seconds: usual.mean_seconds, greatest_rise_seconds: 0.0 };
            let (queue, rises) = (self.queue.get_or_insert(new), self.rises.0[1..].iter().flatten());
            queue.greatest_rise_seconds = rises.copied().map(f64::from).fold(queue.greatest_rise_seconds, f64::max);
            queue.ticks += 1;
            return;
        }
        if let Some(queue) = self.queue.take() {
            self.learn_from(&queue, pace);
            self.tried.clear();
        }
        self.waited_seconds += TICK.as_secs_f64();
        if self.waited_seconds > 2.0 * self.wait_seconds + FORGET_WAIT_SECONDS {
            self.wait_seconds = 0.0;
        }
        let is_far = pace.idle_seconds.is_some_and(|idle| usual.mean_seconds > FAR * idle);
        let is_queue_in_sight = !is_far && [newest, earlier[0]].into_iter().flatten().min() == Some(true);
        let present = self.allowed.max(pace.window);
        self.rounds.tick(pace.time_of_day, usual.mean_seconds, self.allowed > pace.window);
        let may_grow = match self.is_cautious(pace) {
            true if self.rounds.has_slowed_array(usual.mean_seconds) => return self.end_round(pace),
            true => self.rounds.may_grow(pace.time_of_day, pace.mean_seconds),
            false => self.waited_seconds >= self.wait_seconds,
        };
        if present < self.needed && may_grow && !is_queue_in_sight {
            self.rounds.note_growth(usual.mean_seconds);
            self.allowed = (present * if is_far { FAR_RAMP } else { RAMP }).min(self.needed).min(greatest_window);
        }
        if self.window() > pace.window {
            let is_roomy =
                |proven: f64| proven >= (ROOMY_SHARE_OF_NEED * self.needed).min(ROOMY_TIMES_PACER * pace.window);
            if self.tried.len() == PROOF_TICKS && self.tried.pop_front().is_some_and(is_roomy) {
                self.wait_seconds = 0.0;
            }
            self.tried.push_back(self.allowed);
        }
    }

    fn learn_from(&mut self, queue: &Queue, pace: Pace) {
        if queue.ticks >= PROOF_TICKS {
            self.waited_seconds = self.wait_seconds;
            return;
        }
        let (Some(&oldest), Some(&newest)) = (self.tried.front(), self.tried.back()) else { return };
        let proven = (self.tried.len() == PROOF_TICKS).then_some(oldest);
        if self.is_cautious(pace) {
            match proven.filter(|proven| *proven > KEPT_TIMES_PACER * pace.window) {
                Some(proven) => self.allowed = LEFT_OF_PROVEN * proven,
                None => self.end_round(pace),
            }
            return;
        }
        let slowdown = 1.0 + queue.greatest_rise_seconds / queue.usual_seconds;
        // A full array slows down as much as the windows have grown. This was jitter.
        if slowdown < 2.0 && newest / slowdown > 2.0 * pace.window {
            self.allowed = (newest / slowdown).max(proven.unwrap_or(0.0));
            return;
        }
        self.allowed = oldest * if proven.is_some() { LEFT_OF_PROVEN } else { LEFT_OF_UNPROVEN };
        if proven.is_none_or(|proven| newest > BLAMED_GROWTH * proven) {
            let before = if pace.is_swamped { self.wait_seconds } else { 0.0 };
            self.wait_seconds = (WAIT_GROWTH * before + FIRST_WAIT_SECONDS).min(LONGEST_WAIT_SECONDS);
            self.waited_seconds = 0.0;
        }
    }

    fn is_cautious(&self, pace: Pace) -> bool {
        pace.is_crowded || self.rounds.has_failed_lately()
    }

    fn end_round(&mut self, pace: Pace) {
        self.rounds.fail(pace.time_of_day);
        self.allowed = 0.0;
        self.tried.clear();
    }

    /// Notes this tick's rise, and gives the usual latencies.
    fn measure(&mut self, mean_seconds: f64) -> Latencies {
        let newest = self.quickest_seconds.take().map(|quickest_seconds| Latencies { quickest_seconds, mean_seconds });
        if let Some(latencies) = newest.or(self.latencies.front().copied()) {
            self.latencies.push_front(latencies);
            self.latencies.truncate(USUAL_TICKS);
        }
        let lowest = self.latencies.iter().copied().reduce(|one, other| Latencies {
            quickest_seconds: one.quickest_seconds.min(other.quickest_seconds),
            mean_seconds: one.mean_seconds.min(other.mean_seconds),
        });
        let usual = lowest.unwrap_or_default();
        self.rises.0.rotate_right(1);
        self.rises.0[0] = newest.map(|newest| (newest.quickest_seconds - usual.quickest_seconds) as f32);
        usual
    }
}

#[cfg(test)]
mod tests;
