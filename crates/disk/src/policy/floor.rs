//! The least pace of a host that has a batch due: as fast as it needs, unless that makes a queue at the array.
//!
//! High latency doesn't show a queue, since a long or busy path has that too. But a queue that hosts make is *new*, and
//! it delays *every* answer to *every* host. So hosts tell each other how far their quickest answers have risen lately.
//! While all have risen, the floor is off. A queue then drains, and a longer path soon counts as usual.
//!
//! Like a TCP sender, a host learns its share of the array's capacity from those queues: each cuts the floor, which then
//! grows back slowly at first. See journal/a-floor-for-logging.md.

use crate::interface::message::Rises;
use blockpool_block::TICK;
use std::collections::VecDeque;

/// A rise is measured against this many ticks. So a path that becomes longer turns the floor off for that long.
const USUAL_TICKS: usize = 15;
/// The pacer keeps a queue this short on purpose.
const HARMLESS_RISE_SECONDS: f64 = 0.003;
/// A rise may be jitter up to this share of the way from the quickest answer to the mean. More would hide real queues.
const JITTER_SHARE: f64 = 0.75;
/// What a queue leaves of the floor.
const SHARE_AFTER_QUEUE: f64 = 0.7;
/// The floor's relative growth in a second rises by this much with each second since the last queue, up to the most.
/// So it is back after 1.3 s, and ten times as high after 3.6 s.
const GROWTH_PER_CALM_SECOND: f64 = 0.4;
const MOST_GROWTH: f64 = 2.5;
/// Any array takes this from each host.
const LEAST_OPS_PER_SECOND: f64 = 4.0;
const FIRST_OPS_PER_SECOND: f64 = 16.0;

/// This host's latencies in one tick.
#[derive(Clone, Copy)]
struct Latencies {
    quickest_seconds: f64,
    mean_seconds: f64,
}

pub(crate) struct Floor {
    allowed_ops_per_second: f64,
    needed_ops_per_second: f64,
    quickest_seconds: Option<f64>,
    /// The newest first. A tick without answers repeats the one before.
    usual: VecDeque<Latencies>,
    rises: Rises,
    /// Since the last queue. Zero while there is one.
    calm_seconds: f64,
}

impl Default for Floor {
    fn default() -> Floor {
        Floor {
            allowed_ops_per_second: FIRST_OPS_PER_SECOND,
            needed_ops_per_second: 0.0,
            quickest_seconds: None,
            usual: VecDeque::new(),
            rises: Rises::default(),
            calm_seconds: f64::INFINITY,
        }
    }
}

impl Floor {
    pub fn ops_per_second(&self) -> f64 {
        if self.calm_seconds > 0.0 { self.allowed_ops_per_second.min(self.needed_ops_per_second) } else { 0.0 }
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

    /// The need is zero while no batch is due.
    pub fn tick(&mut self, needed_ops_per_second: f64, mean_seconds: f64) {
        self.needed_ops_per_second = needed_ops_per_second;
        let used_ops_per_second = self.ops_per_second();
        if self.is_queued_after_tick(mean_seconds) {
            if used_ops_per_second > 0.0 {
                self.allowed_ops_per_second = (SHARE_AFTER_QUEUE * used_ops_per_second).max(LEAST_OPS_PER_SECOND);
            }
            self.calm_seconds = 0.0;
            return;
        }
        self.calm_seconds += TICK.as_secs_f64();
        if self.allowed_ops_per_second < needed_ops_per_second {
            let growth = (GROWTH_PER_CALM_SECOND * self.calm_seconds).min(MOST_GROWTH);
            self.allowed_ops_per_second *= (growth * TICK.as_secs_f64()).exp();
        }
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

    fn answer_for(floor: &mut Floor, ticks: usize, seconds: f64) {
        for _ in 0..ticks {
            floor.learn(seconds);
            floor.tick(NEED, seconds);
        }
    }

    fn at_its_need() -> Floor {
        let mut floor = Floor::default();
        answer_for(&mut floor, 20, 0.005);
        assert_eq!(floor.ops_per_second(), NEED);
        floor
    }

    #[test]
    fn a_queue_turns_the_floor_off_and_leaves_it_lower() {
        let mut floor = at_its_need();
        answer_for(&mut floor, Rises::TICKS, 0.05);
        assert_eq!(floor.ops_per_second(), 0.0);
        answer_for(&mut floor, 2, 0.005);
        assert!((0.7 * NEED..0.75 * NEED).contains(&floor.ops_per_second()));
    }

    #[test]
    fn a_longer_path_has_the_whole_floor_again_after_three_seconds() {
        let mut floor = at_its_need();
        answer_for(&mut floor, 30, 0.25);
        assert_eq!(floor.ops_per_second(), NEED);
    }

    #[test]
    fn a_delay_that_spares_another_host_is_no_queue() {
        let (mut near, mut far) = (at_its_need(), at_its_need());
        for _ in 0..USUAL_TICKS {
            answer_for(&mut near, 1, 0.005);
            far.hear(near.to_tell());
            answer_for(&mut far, 1, 0.25);
            assert_eq!(far.ops_per_second(), NEED);
        }
    }
}
