//! Tells a host that is slow, or on a lossy path, from one that is no slower than the rest.
//!
//! The asker questions several hosts at the same moments, in rounds, and keeps each round's longest delay. Delay alone
//! proves nothing: the asker may be slow itself, or every host busy. So a host is slow only if it is late again and
//! again, and has also cost several times as much time as others did in the same rounds.

use crate::Time;
use std::collections::VecDeque;
use std::time::Duration;

const ROUNDS: usize = 64;
/// A round with a longer delay is late.
const LATE: Duration = Duration::from_millis(10);
/// Each late round scores a point, and each unbroken run of them this many more. Packet loss makes short runs, and
/// would otherwise take too long to show.
const POINTS_PER_RUN: usize = 2;
/// Ten late rounds in a row, or four apart. One pause that is too short to count as a failure scores less.
const SCORE_TO_BECOME_SLOW: usize = 12;
/// A lossy host is late less often once traffic avoids it.
const SCORE_TO_STAY_SLOW: usize = 6;
/// A slow host's delays add up to this many times another's,
const TIMES_OTHERS_DELAY: u32 = 5;
/// and to no less than this, which a move must be worth.
const LEAST_DELAY: Duration = Duration::from_millis(200);
/// After its last late round.
const SLOW_FOR: Duration = Duration::from_secs(15);

/// One host's record.
#[derive(Clone, Debug, Default)]
pub struct Lateness {
    /// Of the finished rounds, the newest first.
    delays: VecDeque<Duration>,
    open: Option<Round>,
    slow_until: Time,
}

#[derive(Clone, Copy, Debug)]
struct Round {
    asked_at: Time,
    /// Delay counts from here.
    due: Time,
    is_answered: bool,
    longest_delay: Duration,
}

impl Lateness {
    /// Ends the last round, and begins one. `queue` is how long the asker's own traffic may hold the question up.
    pub fn asked(&mut self, now: Time, queue: Duration) {
        let round = Round { asked_at: now, due: now + queue, is_answered: false, longest_delay: Duration::ZERO };
        if let Some(last) = self.open.replace(round) {
            let unanswered = if last.is_answered { Duration::ZERO } else { now.since(last.due) };
            self.delays.truncate(ROUNDS - 1);
            self.delays.push_front(last.longest_delay.max(unanswered));
        }
    }

    pub fn answered(&mut self, now: Time, asked_at: Time) {
        if let Some(round) = self.open.as_mut().filter(|round| !round.is_answered && asked_at >= round.asked_at) {
            round.is_answered = true;
            round.longest_delay = round.longest_delay.max(now.since(round.due));
        }
    }

    /// Real work counts too, since the rounds' own questions miss most packet loss: each is the very packet that makes
    /// TCP notice what was lost before it, and is then answered at once.
    pub fn request_delayed(&mut self, delay: Duration) {
        if let Some(round) = &mut self.open {
            round.longest_delay = round.longest_delay.max(delay);
        }
    }

    /// Leaves the open round out of the record, as when the host is known to be away.
    pub fn excuse(&mut self) {
        self.open = None;
    }

    /// Whether the last round shows the host to be slow beside `quorum` of the others.
    pub fn stands_out<'a>(&self, now: Time, others: impl Iterator<Item = &'a Lateness>, quorum: usize) -> bool {
        let was_just_late = self.open.is_some() && self.delays.front().is_some_and(|delay| *delay > LATE);
        let least_score = if self.is_slow(now) { SCORE_TO_STAY_SLOW } else { SCORE_TO_BECOME_SLOW };
        let is_far_better = |other: &&Lateness| {
            let rounds = self.delays.len().min(other.delays.len());
            let is_fair_match = other.open.is_some() && !other.is_slow(now);
            let least_delay = LEAST_DELAY.max(other.delay_in(rounds).saturating_mul(TIMES_OTHERS_DELAY));
            is_fair_match && self.score_in(rounds) >= least_score && self.delay_in(rounds) >= least_delay
        };
        was_just_late && others.filter(is_far_better).count() >= quorum.max(1)
    }

    pub fn mark_slow(&mut self, now: Time) {
        self.slow_until = now + SLOW_FOR;
    }

    pub fn is_slow(&self, now: Time) -> bool {
        now < self.slow_until
    }

    /// Enough to be slow, if others did better.
    pub fn is_often_late(&self) -> bool {
        self.score_in(ROUNDS) >= SCORE_TO_BECOME_SLOW && self.delay_in(ROUNDS) >= LEAST_DELAY
    }

    fn delay_in(&self, last_rounds: usize) -> Duration {
        self.delays.iter().take(last_rounds).sum()
    }

    fn score_in(&self, last_rounds: usize) -> usize {
        let (mut score, mut is_in_run) = (0, false);
        for is_late in self.delays.iter().take(last_rounds).map(|delay| *delay > LATE) {
            score += usize::from(is_late) + if is_late && !is_in_run { POINTS_PER_RUN } else { 0 };
            is_in_run = is_late;
        }
        score
    }
}
