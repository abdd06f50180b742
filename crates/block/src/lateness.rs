//! Tells a host that is slow, or on a lossy path, from one that is no slower than the rest.
//!
//! The asker questions several hosts at the same moments, in rounds, and counts the answers that come late. A late
//! answer alone proves nothing: the asker may be slow itself, or every host busy. So a host is judged only against
//! others that were asked in the same rounds.

use crate::Time;
use std::time::Duration;

/// Of the last 64 rounds each late one scores a point, and each unbroken run of them this many more. Packet loss makes
/// short runs, and would otherwise take too long to show.
const POINTS_PER_RUN: u32 = 2;
/// Ten late rounds in a row, or four apart. One pause that is too short to count as a failure scores less.
const SCORE_TO_BECOME_SLOW: u32 = 12;
/// A lossy host is late less often once traffic avoids it.
const SCORE_TO_STAY_SLOW: u32 = 6;
/// How many times another host's score it must have.
const TIMES_OTHERS_SCORE: u32 = 4;
/// After its last late round.
const SLOW_FOR: Duration = Duration::from_secs(15);

/// One host's record.
#[derive(Clone, Copy, Debug, Default)]
pub struct Lateness {
    /// A bit for each finished round, set if it was late. The lowest is the newest.
    history: u64,
    rounds: u32,
    open: Option<Round>,
    slow_until: Time,
}

#[derive(Clone, Copy, Debug)]
struct Round {
    asked_at: Time,
    due: Time,
    is_answered: bool,
    has_late_request: bool,
}

impl Lateness {
    /// Ends the last round, and begins one in which an answer is late after `allowance`.
    pub fn asked(&mut self, now: Time, allowance: Duration) {
        let round = Round { asked_at: now, due: now + allowance, is_answered: false, has_late_request: false };
        if let Some(last) = self.open.replace(round) {
            let was_late = last.has_late_request || !last.is_answered && now > last.due;
            self.history = self.history << 1 | u64::from(was_late);
            self.rounds = u64::BITS.min(self.rounds + 1);
        }
    }

    pub fn answered(&mut self, now: Time, asked_at: Time) {
        if let Some(round) = &mut self.open {
            round.is_answered |= asked_at >= round.asked_at && now <= round.due;
        }
    }

    /// Real work was answered late, which makes the open round late too. The rounds' own questions miss most packet
    /// loss: each is the very packet that makes TCP notice what was lost before it, and is then answered at once.
    pub fn request_was_late(&mut self) {
        if let Some(round) = &mut self.open {
            round.has_late_request = true;
        }
    }

    /// Leaves the open round out of the record, as when the host is known to be away.
    pub fn excuse(&mut self) {
        self.open = None;
    }

    /// Finds the host slow if it was late in the last round, and far more often than `quorum` of the others.
    pub fn judge<'a>(&mut self, now: Time, others: impl Iterator<Item = &'a Lateness>, quorum: usize) {
        let was_just_late = self.open.is_some() && self.history & 1 == 1;
        let least = if self.is_slow(now) { SCORE_TO_STAY_SLOW } else { SCORE_TO_BECOME_SLOW };
        let is_far_better = |other: &&Lateness| {
            let rounds = self.rounds.min(other.rounds);
            let is_fair_match = other.open.is_some() && !other.is_slow(now);
            is_fair_match && self.score_in(rounds) >= least.max(TIMES_OTHERS_SCORE * other.score_in(rounds))
        };
        if was_just_late && others.filter(is_far_better).count() >= quorum.max(1) {
            self.slow_until = now + SLOW_FOR;
        }
    }

    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    /// Often enough to be slow, if others did better.
    pub fn is_often_late(&self) -> bool {
        self.score_in(self.rounds) >= SCORE_TO_BECOME_SLOW
    }

    fn score_in(&self, last_rounds: u32) -> u32 {
        let late = self.history.unbounded_shl(u64::BITS - last_rounds);
        let runs = (late & !(late >> 1)).count_ones();
        late.count_ones() + POINTS_PER_RUN * runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rounds in which the first of two hosts counts as slow. `is_late` gets the host and the round.
    fn slow_rounds(is_late: impl Fn(usize, u64) -> bool) -> Vec<u64> {
        let mut hosts = [Lateness::default(); 2];
        let mut slow = Vec::new();
        for round in 0..600 {
            let now = Time::default() + Duration::from_millis(100 * round);
            for (index, host) in hosts.iter_mut().enumerate() {
                host.asked(now, Duration::from_millis(10));
                host.answered(now + Duration::from_millis(if is_late(index, round) { 50 } else { 1 }), now);
            }
            let [first, second] = &mut hosts;
            first.judge(now, [&*second].into_iter(), 1);
            slow.extend(first.is_slow(now).then_some(round));
        }
        slow
    }

    #[test]
    fn a_host_is_slow_from_its_tenth_late_round_until_15_seconds_after_its_last() {
        assert_eq!(slow_rounds(|host, round| host == 0 && (100..200).contains(&round)), Vec::from_iter(110..350));
    }

    #[test]
    fn four_separate_late_rounds_make_a_host_slow() {
        assert_eq!(slow_rounds(|host, round| host == 0 && [100, 110, 120, 130].contains(&round))[0], 131);
    }

    #[test]
    fn neither_one_pause_nor_lateness_all_round_makes_a_host_slow() {
        assert_eq!(slow_rounds(|host, round| host == 0 && (100..108).contains(&round)), []);
        assert_eq!(slow_rounds(|host, round| host == 0 || round % 2 == 0), []);
    }
}
