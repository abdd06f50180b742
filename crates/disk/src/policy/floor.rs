//! The least pace of a host that has a batch due: as fast as it needs, unless that makes a queue at the array.
//!
//! High latency doesn't show a queue, since a long or busy path has that too. But a queue that hosts make is *new*, and
//! it delays *every* answer to *every* host. So hosts tell each other how far their quickest answers have risen lately.
//! While all have risen, the floor is off. A queue then drains, and a longer path soon counts as usual.
//!
//! The floor is a window, sized by the usual latency, so it can make only a short queue. An array that stands still for a
//! moment looks the same, so the floor tries once more, and is cut only if the queue comes back. If the latency is then near
//! the array's idle one, the array may simply be full. The pacer's own window is right for that, so the floor stays below it
//! until the host is late. Otherwise the floor grows back, later after each cut that soon follows another.
//! See journal/a-floor-for-logging.md and journal/the-floor-on-a-full-array.md.

use crate::interface::message::Rises;
use blockpool_block::TICK;
use std::collections::VecDeque;

/// A rise is measured against this many ticks. So a path that becomes longer turns the floor off for that long.
const USUAL_TICKS: usize = 15;
/// A queue that the floor has made is back within this many ticks of the floor's return.
const RETRY_TICKS: usize = 10;
/// The pacer keeps a queue this short on purpose.
const HARMLESS_RISE_SECONDS: f64 = 0.002;
/// A rise may be jitter up to this share of the way from the quickest answer to the mean. More would hide real queues.
const JITTER_SHARE: f64 = 0.75;
/// Below this many times the idle latency, the path adds too little to mislead the pacer.
const NEAR_IDLE: f64 = 4.5;
/// What a queue leaves of the floor near the idle latency, and elsewhere, where jitter may have passed for a queue.
const SHARE_ON_FULL_ARRAY: f64 = 0.2;
const SHARE_ON_LONG_PATH: f64 = 0.7;
const LEAST_SHARE: f64 = 0.01;
/// A cut is undone if the latency stays above this share of what it was at the queue. The floor had not caused that.
const LASTING_SHARE: f64 = 0.7;
/// A queue that comes this soon after the floor could grow again doubles the next wait, and adds a second to it.
const SOON_SECONDS: f64 = 3.0;
const LONGEST_WAIT_SECONDS: f64 = 30.0;
/// The floor's relative growth in a second rises by this much with each second of growth, up to the most. So it has
/// doubled after 1.9 s, and is ten times as high after 3.4 s.
const GROWTH_PER_SECOND: f64 = 0.4;
const MOST_GROWTH: f64 = 2.5;
/// Near the idle latency, the floor's window may grow by this factor in a tick, from the pacer's own. A queue is then noticed
/// before it is long. A host on a longer path has no time for that.
const RAMP: f64 = 1.2;
/// While no batch is due, it grows at least by this much.
const RECOVERY: f64 = 0.05;

/// What the pacer knows.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Zero while no batch is due.
    pub needed_ops_per_second: f64,
    pub mean_seconds: f64,
    pub idle_seconds: Option<f64>,
    /// Without the floor.
    pub window: f64,
    pub is_late: bool,
    /// It is so late that reads no longer come first: the floor neither waits nor ramps up anew after a queue.
    pub is_overdue: bool,
}

/// This host's latencies in one tick.
#[derive(Clone, Copy)]
struct Latencies {
    quickest_seconds: f64,
    mean_seconds: f64,
}

pub(crate) struct Floor {
    /// Of the need. Hosts have like shares, so those that are furthest behind get the most.
    share: f64,
    needed_ops_per_second: f64,
    greatest_window: f64,
    quickest_seconds: Option<f64>,
    /// The newest first. A tick without answers repeats the one before.
    usual: VecDeque<Latencies>,
    rises: Rises,
    ticks: usize,
    queue: Option<Queue>,
    /// How long the share waits after its last cut, how long ago that was, and how long it has been growing.
    wait_seconds: f64,
    since_cut_seconds: f64,
    growing_seconds: f64,
    unconfirmed: Option<Cut>,
    /// The last queue has ended, and until this tick the floor tries the same share again.
    retry_until: usize,
}

/// It stands unless the latency has stayed high by the time that the usual one is measured wholly after its queue began.
struct Cut {
    queue: Queue,
    share_before: f64,
    wait_seconds_before: f64,
    since_cut_seconds_before: f64,
}

/// As it was when it was noticed.
struct Queue {
    mean_seconds: f64,
    floors_window: f64,
    /// Otherwise the pacer's own window was the larger, and the floor has had no part in it.
    was_binding: bool,
    tick: usize,
}

impl Default for Floor {
    fn default() -> Floor {
        Floor {
            share: 1.0,
            needed_ops_per_second: 0.0,
            greatest_window: f64::INFINITY,
            quickest_seconds: None,
            usual: VecDeque::new(),
            rises: Rises::default(),
            queue: None,
            wait_seconds: 0.0,
            since_cut_seconds: f64::INFINITY,
            growing_seconds: 0.0,
            unconfirmed: None,
            retry_until: 0,
            ticks: 0,
        }
    }
}

impl Floor {
    /// In ops.
    pub fn window(&self, mean_seconds: f64) -> f64 {
        let share = if self.queue.is_none() { self.share } else { 0.0 };
        (share * self.needed_ops_per_second * self.usual_seconds(mean_seconds)).min(self.greatest_window)
    }

    fn usual_seconds(&self, mean_seconds: f64) -> f64 {
        self.usual.iter().map(|it| it.mean_seconds).fold(mean_seconds, f64::min)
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

    /// Once it has found the array full, it gives the window that fits, for the pacer to go on from.
    pub fn tick(&mut self, pace: Pace) -> Option<f64> {
        let Pace { needed_ops_per_second, mean_seconds, .. } = pace;
        let (before, is_queued) = (self.window(mean_seconds), self.is_queued_after_tick(mean_seconds));
        let usual_seconds = self.usual_seconds(mean_seconds);
        let is_near_idle = pace.idle_seconds.is_some_and(|idle| usual_seconds < NEAR_IDLE * idle);
        self.needed_ops_per_second = needed_ops_per_second;
        self.greatest_window = if is_near_idle { RAMP * before.max(pace.window) } else { f64::INFINITY };
        let floors_window = self.window(mean_seconds);
        self.ticks += 1;
        if is_queued {
            self.queue.get_or_insert(Queue {
                mean_seconds,
                floors_window,
                was_binding: floors_window > pace.window,
                tick: self.ticks,
            });
            return None;
        }
        self.since_cut_seconds += TICK.as_secs_f64();
        if pace.is_overdue {
            self.wait_seconds = 0.0;
        }
        let mut fitting = None;
        match self.queue.take().filter(|queue| queue.was_binding && self.unconfirmed.is_none()) {
            Some(queue) if queue.tick > self.retry_until => {
                self.retry_until = self.ticks + RETRY_TICKS;
                self.greatest_window =
                    self.greatest_window.max(if pace.is_overdue { queue.floors_window } else { 0.0 });
            }
            Some(queue) => {
                let fitted = (usual_seconds / queue.mean_seconds).min(1.0);
                fitting = is_near_idle.then_some(queue.floors_window * fitted);
                self.cut(
                    queue,
                    if is_near_idle { SHARE_ON_FULL_ARRAY * fitted } else { SHARE_ON_LONG_PATH * fitted.sqrt() },
                );
            }
            None if self.ticks <= self.retry_until => {}
            None if pace.is_late && self.since_cut_seconds > self.wait_seconds => {
                self.share = self.share.max(pace.window / (needed_ops_per_second * usual_seconds)).min(1.0);
                self.grow(true);
            }
            None => self.grow(floors_window > pace.window || !is_near_idle),
        }
        if let Some(cut) = self.unconfirmed.take_if(|cut| self.ticks >= cut.queue.tick + USUAL_TICKS)
            && !is_near_idle
            && usual_seconds > LASTING_SHARE * cut.queue.mean_seconds
        {
            (self.share, self.wait_seconds) = (cut.share_before, cut.wait_seconds_before);
            self.since_cut_seconds += cut.since_cut_seconds_before;
        }
        fitting
    }

    fn cut(&mut self, queue: Queue, left: f64) {
        self.unconfirmed = Some(Cut {
            queue,
            share_before: self.share,
            wait_seconds_before: self.wait_seconds,
            since_cut_seconds_before: self.since_cut_seconds,
        });
        let is_soon = self.since_cut_seconds < self.wait_seconds + SOON_SECONDS;
        self.wait_seconds = if is_soon { (2.0 * self.wait_seconds + 1.0).min(LONGEST_WAIT_SECONDS) } else { 0.0 };
        (self.share, self.since_cut_seconds, self.growing_seconds) = ((self.share * left).max(LEAST_SHARE), 0.0, 0.0);
    }

    fn grow(&mut self, is_needed: bool) {
        let grows = is_needed && self.since_cut_seconds > self.wait_seconds;
        self.growing_seconds = if grows { self.growing_seconds + TICK.as_secs_f64() } else { 0.0 };
        let least = if self.needed_ops_per_second == 0.0 { RECOVERY } else { 0.0 };
        let growth = (GROWTH_PER_SECOND * self.growing_seconds).clamp(least, MOST_GROWTH);
        self.share = (self.share * (growth * TICK.as_secs_f64()).exp()).min(1.0);
    }

    fn is_queued_after_tick(&mut self, mean_seconds: f64) -> bool {
        let newest = self.quickest_seconds.take().map(|quickest_seconds| Latencies { quickest_seconds, mean_seconds });
        if let Some(latencies) = newest.or(self.usual.front().copied()) {
            self.usual.push_front(latencies);
            self.usual.truncate(USUAL_TICKS);
        }
        let lowest = |figure: fn(&Latencies) -> f64| self.usual.iter().map(figure).reduce(f64::min).unwrap_or(0.0);
        let (quickest_seconds, mean_seconds) = (lowest(|it| it.quickest_seconds), lowest(|it| it.mean_seconds));
        self.rises.0.rotate_right(1);
        self.rises.0[0] = newest.map(|newest| (newest.quickest_seconds - quickest_seconds) as f32);
        let jitter_seconds = JITTER_SHARE * (mean_seconds - quickest_seconds).max(0.0);
        let is_high = |rise: f32| f64::from(rise) > HARMLESS_RISE_SECONDS + jitter_seconds;
        // Other hosts have yet to tell of the newest tick. A gap in the others means too few answers to judge by.
        self.rises.0[0].is_none_or(is_high) && self.rises.0[1..].iter().all(|rise| rise.is_some_and(is_high))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NEED: f64 = 1000.0;

    const IDLE_SECONDS: f64 = 0.005;

    /// The pacer's own window is `window`. Gives the floor's pace at the end.
    fn answer_beside(floor: &mut Floor, window: f64, ticks: usize, seconds: f64) -> f64 {
        for _ in 0..ticks {
            floor.learn(seconds);
            let idle_seconds = Some(IDLE_SECONDS);
            floor.tick(Pace {
                needed_ops_per_second: NEED,
                mean_seconds: seconds,
                idle_seconds,
                window,
                is_late: false,
                is_overdue: false,
            });
        }
        (floor.window(seconds) / seconds).round()
    }

    fn answer_for(floor: &mut Floor, ticks: usize, seconds: f64) -> f64 {
        answer_beside(floor, 0.45, ticks, seconds)
    }

    fn at_its_need() -> Floor {
        let mut floor = Floor::default();
        assert_eq!(answer_for(&mut floor, 20, IDLE_SECONDS), NEED);
        floor
    }

    /// One queue has come and gone, so the next one counts.
    fn on_its_second_try() -> Floor {
        let mut floor = at_its_need();
        assert_eq!(answer_for(&mut floor, Rises::TICKS, 0.01), 0.0);
        assert_eq!(answer_beside(&mut floor, NEED * IDLE_SECONDS / RAMP, 2, IDLE_SECONDS), NEED);
        floor
    }

    #[test]
    fn a_queue_turns_the_floor_off_and_leaves_it_lower_if_it_comes_back() {
        let mut floor = on_its_second_try();
        assert_eq!(answer_for(&mut floor, Rises::TICKS, 0.01), 0.0);
        assert!((0.1 * NEED..0.11 * NEED).contains(&answer_for(&mut floor, 2, IDLE_SECONDS)));
    }

    #[test]
    fn on_a_full_array_it_grows_back_only_if_the_pacer_falls_below_it() {
        let mut floor = on_its_second_try();
        answer_for(&mut floor, Rises::TICKS, 0.01);
        assert_eq!(answer_beside(&mut floor, 2.0, 600, IDLE_SECONDS), 0.1 * NEED);
        assert_eq!(answer_beside(&mut floor, 0.1, 50, IDLE_SECONDS), NEED);
    }

    #[test]
    fn a_longer_path_has_the_whole_floor_again_after_three_seconds() {
        assert_eq!(answer_for(&mut at_its_need(), 30, 0.25), NEED);
    }

    #[test]
    fn a_cut_is_undone_if_the_latency_stays_high() {
        let mut floor = on_its_second_try();
        answer_for(&mut floor, Rises::TICKS, 0.04);
        assert!(answer_for(&mut floor, 1, IDLE_SECONDS) < 0.1 * NEED);
        answer_for(&mut floor, 2 * USUAL_TICKS, 0.04);
        assert_eq!(floor.share, 1.0);
    }

    /// As on 120 hosts, where each late one has a window of 0.2 without the floor.
    #[test]
    fn an_array_that_stands_still_every_three_seconds_leaves_a_late_host_much_of_its_floor() {
        let [late, overdue] = [false, true].map(pace_between_standstills);
        assert!(late > 0.25 * NEED && overdue > 0.5 * NEED, "{late} {overdue}");
    }

    fn pace_between_standstills(is_overdue: bool) -> f64 {
        let mut floor = Floor::default();
        let paces = (0..1200).map(|tick| {
            let seconds = if tick % 30 < 25 { 0.014 } else { 0.05 };
            floor.learn(seconds);
            let idle_seconds = Some(IDLE_SECONDS);
            floor.tick(Pace {
                needed_ops_per_second: NEED,
                mean_seconds: seconds,
                idle_seconds,
                window: 0.2,
                is_late: true,
                is_overdue,
            });
            floor.window(seconds) / seconds
        });
        paces.sum::<f64>() / 1200.0
    }

    #[test]
    fn a_delay_that_spares_another_host_is_no_queue() {
        let (mut near, mut far) = (at_its_need(), at_its_need());
        for _ in 0..USUAL_TICKS {
            answer_for(&mut near, 1, IDLE_SECONDS);
            far.hear(near.to_tell());
            answer_for(&mut far, 1, 0.25);
            assert!(far.share == 1.0 && far.queue.is_none());
        }
    }
}
