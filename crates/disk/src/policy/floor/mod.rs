//! The least pace of a host that has a batch due: as fast as it needs, unless that slows the array down.
//!
//! High latency doesn't show a queue, since a long or busy path has that too. But a queue drains when all hosts send less,
//! and a path stays as it is. So all floors take [`Rests`] together, and the *slowdown* is how much longer an answer takes
//! than in the last rest. The floor grows while the slowdown is small, and shrinks while it is large.
//!
//! A latency that has risen and stays as high in a rest is a longer path. The floor then takes the window that gives it
//! its former pace, in one step.
//!
//! One host has too few answers to tell, and could gain at the others' cost. So hosts pool their slowdowns, and each moves
//! toward the *share* of their needs that the others get. Whoever holds the most thus sends the most, whatever came before.
//!
//! On a full array, many hosts may each have an answer only now and then. The floor of such a *starved* host grows only as
//! far as answers show room, and fades while it isn't used.
//! See journal/one-floor-for-all-hosts.md.

mod rests;

use crate::interface::message::FloorNews;
use rests::{Phase, Rests};
use std::mem::take;
use std::time::Duration;

/// The slowdown that the floor aims at on a long path, which doubles the latency. A rest must undo much more than that.
const TOLERATED_SLOWDOWN: f64 = 0.7;
/// The aim falls to nothing as the path nears this many times the idle latency, since the pacer is right there.
const NEAR: f64 = 0.7;
/// The same while buffers fill. The array is then probably full, and the pacer keeps a queue of its own.
const NEAR_IF_PRESSED: f64 = 1.6;
/// So that a standstill counts for no more than a long queue.
const GREATEST_SLOWDOWN: f64 = 1.2;
/// The window's logarithm moves by this part of the error in a tick. With more, jitter would make queues.
const GAIN: f64 = 0.08;
/// How far a host moves toward the others' share in a tick.
const PULL: f64 = 0.5;
/// What a tick leaves of the pooled answers' weight.
const KEPT_WEIGHT: f64 = 0.5;
/// Answers that weigh no more than this have only half of their say.
const FAINT_WEIGHT: f64 = 0.3;
/// A large floor shrinks quickly above this latency. No rest drains a longer queue, and requests would soon be sent twice.
const LONGEST_SECONDS: f64 = 0.5;
/// The path has become longer if a rest's answers take this many times as long as those of the rest before.
const LONGER_PATH: f64 = 2.0;
/// But a rest has drained a queue if the answers before it took this many times as long as its own.
const DRAINED: f64 = 1.25;
/// A starved host needs so many answers in the rest, since a single one may have met a passing queue.
const ANSWERS_FOR_PATH: f64 = 3.0;
/// A tick leaves this much of its floor while that isn't used. Hosts take turns, and what one had alone is too much for all.
const KEPT_UNUSED: f64 = 0.9;
/// Other hosts' figures beyond these make no sense.
const MOST_ANSWERS: f64 = 1e6;
const LEAST_SHARE: f64 = -30.0;

/// What the pacer knows.
#[derive(Clone, Copy)]
pub(crate) struct Pace {
    /// Zero while no batch is due.
    pub needed_ops_per_second: f64,
    pub mean_seconds: f64,
    pub idle_seconds: Option<f64>,
    /// Without the floor.
    pub window: f64,
    /// What any array bears from each host, however slowly it answers.
    pub bearable_window: f64,
    /// Its buffers fill.
    pub is_pressed: bool,
    pub time_of_day: Duration,
}

impl Pace {
    /// Its buffers fill, and the pacer allows it less than one op at a time.
    fn is_starved(&self) -> bool {
        self.is_pressed && self.window < 1.0
    }
}

#[derive(Clone, Copy, Default)]
struct Mean {
    sum: f64,
    weight: f64,
}

impl Mean {
    fn add(&mut self, value: f64, weight: f64) {
        (self.sum, self.weight) = (self.sum + value * weight, self.weight + weight);
    }

    fn get(self) -> Option<f64> {
        (self.weight > 0.0).then(|| self.sum / self.weight)
    }
}

/// Windows are in ops. Latencies, slowdowns and shares are logarithms.
#[derive(Default)]
pub(crate) struct Floor {
    /// It outlasts the batch that it was for.
    allowed: f64,
    /// None while no batch is due.
    share: Option<f64>,
    rests: Rests,
    /// The last rest in which this host had answers, and their latency.
    rested: (u128, Mean),
    /// The last two rests that were judged, each with its latency and what was allowed then. A path may have changed amid
    /// the later one.
    former: [Option<(f64, f64)>; 2],
    /// The mean latency when the last rest began. None once that rest has been judged.
    before_rest: Option<f64>,
    /// Outside rests.
    mean_seconds: f64,
    /// Of the answers that this host and others have lately had.
    slowdown: Mean,
    news: News,
}

/// Since the last tick.
#[derive(Default)]
struct News {
    own_slowdown: Mean,
    others_slowdown: Mean,
    others: u32,
    others_share: Mean,
}

impl Floor {
    pub fn window(&self) -> f64 {
        self.share.map_or(0.0, |_| self.allowed)
    }

    /// The gap after requests that would take these seconds one after another. None while the floor is off.
    pub fn gap(&self, time_of_day: Duration, seconds: f64) -> Option<Duration> {
        self.share?;
        Duration::try_from_secs_f64(self.rests.stretch(time_of_day, seconds / self.allowed)).ok()
    }

    /// What other hosts should [`hear`](Self::hear).
    pub fn to_tell(&self, time_of_day: Duration) -> FloorNews {
        FloorNews {
            slowdown: self.slowdown.get().map(|slowdown| slowdown as f32),
            answers: Some(self.slowdown.weight as f32),
            share: self.share.map(|share| share as f32),
            clock_millis: Some(self.rests.clock_millis(time_of_day).to_le_bytes()),
        }
    }

    pub fn hear(&mut self, time_of_day: Duration, other: FloorNews) {
        let within = |figure: Option<f32>, least, most| figure.map(f64::from).filter(|it| (least..=most).contains(it));
        self.news.others += 1;
        let slowdown = within(other.slowdown, -2.0 * GREATEST_SLOWDOWN, 2.0 * GREATEST_SLOWDOWN);
        if let Some((slowdown, answers)) = slowdown.zip(within(other.answers, 0.0, MOST_ANSWERS)) {
            self.news.others_slowdown.add(slowdown, answers);
        }
        if let Some(share) = within(other.share, LEAST_SHARE, 0.0) {
            self.news.others_share.add(share, 1.0);
        }
        if let Some(millis) = other.clock_millis {
            self.rests.hear(time_of_day, u32::from_le_bytes(millis));
        }
    }

    /// A write that was sent at this time of day has succeeded after this long.
    pub fn learn(&mut self, sent_at: Duration, seconds: f64) {
        match (self.rests.phase(sent_at), self.rested.1.get()) {
            ((rest, Phase::Rested), _) => {
                if rest > self.rested.0 {
                    (self.rested, self.before_rest) = ((rest, Mean::default()), Some(self.mean_seconds));
                }
                self.rested.1.add(seconds.ln(), 1.0);
            }
            ((rest, Phase::Working), Some(rested)) if rest <= self.rested.0 => {
                self.news.own_slowdown.add((seconds.ln() - rested).clamp(-GREATEST_SLOWDOWN, GREATEST_SLOWDOWN), 1.0);
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, pace: Pace, greatest_window: f64) {
        self.rests.set_latency(pace.time_of_day, pace.mean_seconds);
        self.follow_path(pace);
        let news = take(&mut self.news);
        let (kept, before) = (KEPT_WEIGHT / f64::from(1 + news.others), self.slowdown);
        self.slowdown = Mean {
            sum: news.own_slowdown.sum + kept * (before.sum + news.others_slowdown.sum),
            weight: news.own_slowdown.weight + kept * (before.weight + news.others_slowdown.weight),
        };
        let needed = pace.needed_ops_per_second * pace.mean_seconds;
        if needed == 0.0 && pace.is_starved() {
            self.allowed *= KEPT_UNUSED;
        }
        self.share = (needed > 0.0).then(|| {
            let present = self.allowed.max(pace.window);
            let lag = news.others_share.get().map_or(0.0, |others| others - (present / needed).ln());
            self.allowed = (present * (PULL * lag + GAIN * self.error(pace)).exp()).min(needed).min(greatest_window);
            (self.allowed / needed).ln()
        });
    }

    /// Judges each rest as it ends.
    fn follow_path(&mut self, pace: Pace) {
        if self.rests.phase(pace.time_of_day + Duration::from_secs_f64(pace.mean_seconds)).1 != Phase::Working {
            return;
        }
        self.mean_seconds = pace.mean_seconds;
        let Some((before, rested)) = self.before_rest.take().zip(self.rested.1.get().map(f64::exp)) else { return };
        let seconds = rested.min(pace.mean_seconds);
        let is_sure = !pace.is_starved() || self.rested.1.weight >= ANSWERS_FOR_PATH;
        let is_path = is_sure && before < DRAINED * seconds && seconds < LONGEST_SECONDS;
        let shorter = self.former.into_iter().flatten().find(|(former, _)| is_path && seconds > LONGER_PATH * former);
        if let Some((former, allowed)) = shorter {
            self.allowed = self.allowed.max(allowed) * seconds / former;
            // All that was measured or heard since has taken the path for a queue.
            (self.slowdown, self.news, self.former) = Default::default();
        }
        self.former = [self.former[1], Some((seconds, self.allowed))];
    }

    /// Above zero, the array has room.
    fn error(&self, pace: Pace) -> f64 {
        let seconds = self.rested.1.get().map_or(pace.mean_seconds, f64::exp).min(pace.mean_seconds);
        let near = if pace.is_pressed { NEAR_IF_PRESSED } else { NEAR };
        let tolerated = (1.0 - near * pace.idle_seconds.unwrap_or(seconds) / seconds).clamp(0.0, TOLERATED_SLOWDOWN);
        let Mean { sum, weight } = self.slowdown;
        let tolerated = if pace.is_starved() { tolerated * weight / (weight + FAINT_WEIGHT) } else { tolerated };
        let slowdown = sum / (weight + FAINT_WEIGHT);
        // The answers of a rest show no slowdown, however full the array is. The others make up for them.
        let sent_at = pace.time_of_day.saturating_sub(Duration::from_secs_f64(pace.mean_seconds));
        let is_working = self.rests.phase(sent_at).1 == Phase::Working;
        let error = if is_working { (tolerated - slowdown) / self.rests.working_part() } else { 0.0 };
        if self.allowed <= pace.bearable_window {
            return error;
        }
        error.min(3.0 * (LONGEST_SECONDS / pace.mean_seconds).ln())
    }
}

#[cfg(test)]
mod tests;
