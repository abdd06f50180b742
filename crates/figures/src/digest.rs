//! One host's part of a report. Its size is bounded by the span's steps, and two numbers for each boot.

use crate::records::{Boot, KEPT_FOR, PERIOD, Period, Stage, UnixMillis};
use crate::traffic::Reads;
use crate::waits::Waits;
use serde::{Deserialize, Serialize};
use std::time::Duration;

pub const SLOWEST_BOOTS: usize = 10;
/// A week has 10,080 minutes, and a span may begin and end inside a step.
const MOST_STEPS: u64 = 10_082;
/// The first of these that gives no more steps than that is taken.
const STEPS: [Duration; 3] = [PERIOD, Duration::from_secs(60), Duration::from_secs(300)];

/// Far longer than a question may take to reach a host.
const CLOCKS_DIFFER: Duration = Duration::from_secs(60);

/// The time that a report is about. Its steps begin at multiples of their length.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub since: UnixMillis,
    pub until: UnixMillis,
    pub step_millis: u64,
}

impl Span {
    /// No longer than figures are kept for.
    pub fn last(length: Duration, now: UnixMillis) -> Span {
        let since = now.saturating_sub(length.min(KEPT_FOR).as_millis() as u64);
        let mut spans = STEPS.iter().map(|step| Span { since, until: now, step_millis: step.as_millis() as u64 });
        spans.find(|span| span.step_of(now) < MOST_STEPS).expect("the longest step is long enough")
    }

    pub fn steps(&self) -> usize {
        self.step_of(self.until).saturating_add(1).min(MOST_STEPS) as usize
    }

    pub fn start_of(&self, step: usize) -> UnixMillis {
        (self.since / self.step_millis.max(1)).saturating_add(step as u64).saturating_mul(self.step_millis)
    }

    pub fn step_of(&self, time: UnixMillis) -> u64 {
        time.saturating_sub(self.start_of(0)) / self.step_millis.max(1)
    }

    /// Deals a period's count to the steps that it overlaps. So a period that was prolonged makes no false peak.
    fn deal(&self, period: &Period, count: u64, steps: &mut [u64]) {
        let millis = period.millis.max(1);
        let share_before = |time: UnixMillis| {
            (u128::from(count) * u128::from(time.saturating_sub(period.began).min(millis)) / u128::from(millis)) as u64
        };
        let (first, last) = (self.step_of(period.began) as usize, self.step_of(period.ended()) as usize);
        for (step, sum) in steps.iter_mut().enumerate().take(last.saturating_add(1)).skip(first) {
            let earlier = share_before(self.start_of(step).max(self.since));
            *sum = sum.saturating_add(share_before(self.start_of(step + 1)).saturating_sub(earlier));
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Digest {
    /// For each step of the span.
    pub array_ops: Vec<u64>,
    pub guest_ops: Vec<u64>,
    pub sources: Reads,
    /// Its age in milliseconds, and the end of the period in which it was seen.
    pub oldest_unlogged: (u64, UnixMillis),
    /// Of each boot: the seconds from the span's beginning to its own, and its wait in microseconds.
    pub boots: Vec<(u32, u64)>,
    /// The slowest first.
    pub slowest: Vec<Boot>,
    /// Of all boots together.
    pub waits: Waits,
    pub boots_under_way: u64,
    pub boots_cut_short: u64,
    /// Why it may lack some of the span.
    pub gap: Option<String>,
}

impl Digest {
    pub fn new(span: &Span) -> Digest {
        Digest { array_ops: vec![0; span.steps()], guest_ops: vec![0; span.steps()], ..Digest::default() }
    }

    /// A host whose clock is not the asker's has figures of another span.
    pub fn note_clock(&mut self, span: &Span, now: UnixMillis) {
        let difference = Duration::from_millis(now.abs_diff(span.until));
        if difference > CLOCKS_DIFFER {
            let (seconds, side) = (difference.as_secs(), if now > span.until { "ahead of" } else { "behind" });
            self.gap.get_or_insert(format!("its clock is {seconds} s {side} this machine's"));
        }
    }

    pub fn add_period(&mut self, span: &Span, period: &Period) {
        if period.ended() > span.since {
            span.deal(period, period.array_ops, &mut self.array_ops);
            span.deal(period, period.guest_ops, &mut self.guest_ops);
            self.sources = self.sources.plus(period.sources);
            self.oldest_unlogged = self.oldest_unlogged.max((period.oldest_unlogged_millis, period.ended()));
        }
    }

    /// One that began after the span's end counts too, since this host's clock may be ahead.
    pub fn add_boot(&mut self, span: &Span, boot: Boot) {
        let Some(after_millis) = boot.began.checked_sub(span.since) else { return };
        let wait = boot.waits.total();
        self.boots.push(((after_millis / 1000).try_into().unwrap_or(u32::MAX), wait.as_micros() as u64));
        self.waits = self.waits.plus(&boot.waits);
        self.boots_under_way += u64::from(boot.stage == Stage::UnderWay);
        self.boots_cut_short += u64::from(boot.stage == Stage::CutShort);
        self.slowest.insert(self.slowest.partition_point(|slower| slower.waits.total() >= wait), boot);
        self.slowest.truncate(SLOWEST_BOOTS);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: UnixMillis = 1_800_000_005_000;

    #[test]
    fn a_longer_span_has_longer_steps() {
        let step = |hours: u64| Span::last(Duration::from_secs(hours * 3600), NOW).step_millis / 1000;
        assert_eq!([0, 24, 7 * 24, 30 * 24, 99_999_999].map(step), [10, 10, 60, 300, 300]);
    }

    #[test]
    fn a_period_counts_in_the_steps_that_it_overlaps() {
        let span = Span::last(Duration::from_secs(30), NOW);
        let dealt = |before_now: u64, millis, array_ops| {
            let mut digest = Digest::new(&span);
            digest.add_period(&span, &Period { began: NOW - before_now, millis, array_ops, ..Period::default() });
            digest.array_ops
        };
        assert_eq!(dealt(25_000, 10_000, 7), [0, 7, 0, 0]);
        assert_eq!(dealt(20_000, 20_000, 100), [0, 25, 50, 25]);
        assert_eq!(dealt(55_000, 40_000, 100), [13, 25, 0, 0]);
        assert_eq!(dealt(15_000, 0, 3), [0, 0, 3, 0]);
        assert_eq!(dealt(55_000, 10_000, 100), [0; 4]);
    }

    #[test]
    fn a_host_with_another_clock_says_so() {
        let gap = |now| {
            let mut digest = Digest::default();
            digest.note_clock(&Span::last(PERIOD, NOW), now);
            digest.gap.unwrap_or_default()
        };
        assert_eq!([NOW - 5000, NOW + 5000].map(gap), ["", ""]);
        assert!(gap(NOW + 7_200_000).contains("7200 s ahead") && gap(NOW - 61_000).contains("61 s behind"));
    }

    #[test]
    fn no_span_and_no_record_makes_a_host_panic_or_take_much_memory() {
        let values = [0, 1, NOW, u64::MAX];
        for number in 0..values.len().pow(5) {
            let [since, until, step_millis, began, millis] = [0, 1, 2, 3, 4].map(|it| values[number >> (2 * it) & 3]);
            let span = Span { since, until, step_millis };
            let mut digest = Digest::new(&span);
            digest.add_period(&span, &Period { began, millis, array_ops: u64::MAX, ..Period::default() });
            assert!(digest.array_ops.len() <= MOST_STEPS as usize);
        }
    }
}
