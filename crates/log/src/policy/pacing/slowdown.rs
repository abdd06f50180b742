//! Tells an array that has become slower from one that has a queue.
//!
//! Hosts shrink their windows together, so a queue of their making shrinks too. A latency that stays the same while a
//! window is halved again and again, or rests at its floor, is none of their making, and holding back can't lower it.

use blockpool_block::Time;
use std::time::Duration;

/// A halving would take a queue down by far more than this factor.
const SAME_LATENCY: f64 = 1.15;
/// A window at its floor counts as halved after this long, and this many answers.
const AT_FLOOR: (Duration, f64) = (Duration::from_millis(750), 4.0);

/// The answers since the window had this size.
#[derive(Clone, Copy, Default)]
struct Stage {
    began: Time,
    window: f64,
    answers: f64,
    total_seconds: f64,
}

#[derive(Default)]
pub(super) struct Slowdown {
    /// The one that ended with the last halving.
    earlier: Option<Stage>,
    present: Stage,
}

/// The array takes this long whatever is sent, and this window was not too large.
pub(super) struct Finding {
    pub seconds: f64,
    pub window: f64,
}

impl Stage {
    fn mean_seconds(&self) -> f64 {
        self.total_seconds / self.answers
    }
}

impl Slowdown {
    pub fn answered(&mut self, now: Time, seconds: f64, window: f64, floor: f64) -> Option<Finding> {
        let next = Stage { began: now, window, ..Stage::default() };
        if window > self.present.window.max(floor) {
            *self = Slowdown { earlier: None, present: next };
        }
        self.present.answers += 1.0;
        self.present.total_seconds += seconds;
        let has_rested = now.since(self.present.began) >= AT_FLOOR.0 && self.present.answers >= AT_FLOOR.1;
        let has_ended = if window <= floor { has_rested } else { window <= self.present.window / 2.0 };
        if !has_ended {
            return None;
        }
        let ended = std::mem::replace(&mut self.present, next);
        let earlier = self.earlier.replace(ended)?;
        let (before, after) = (earlier.mean_seconds(), ended.mean_seconds());
        let is_same = before.max(after) < SAME_LATENCY * before.min(after);
        is_same.then_some(Finding { seconds: before.max(after), window: earlier.window })
    }
}
