//! The array's answers to long reads, which wait here while the driver does what is quicker.
//!
//! Hashing and storing 512 KiB takes the driver half a millisecond. A miss's read-ahead arrives together with its own
//! blocks, and the guest would wait for all of that (journal/what-cold-reads-cost.md).

use blockpool_array::Outcome;
use std::collections::VecDeque;

/// One op of the array. It takes the driver about as long as a guest's request.
const SHORT_BYTES: usize = 64 << 10;

/// With their tags, the oldest first. Each ends a read that the host has asked for, so they need no bound.
#[derive(Default)]
pub struct LongAnswers(VecDeque<(u64, Outcome)>);

impl LongAnswers {
    /// Gives the answer back if it is short.
    pub fn put_off(&mut self, tag: u64, outcome: Outcome) -> Option<Outcome> {
        if !matches!(&outcome, Outcome::Bytes(bytes) if bytes.len() > SHORT_BYTES) {
            return Some(outcome);
        }
        self.0.push_back((tag, outcome));
        None
    }

    /// Those for one turn of the driver: more if more wait, so that they keep up however long its turns are.
    pub fn take_some(&mut self) -> Vec<(u64, Outcome)> {
        self.0.drain(..self.0.len().div_ceil(4)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_answers_come_in_order_one_in_a_turn_and_faster_when_many_wait() {
        let mut answers = LongAnswers::default();
        let of = |kib: usize| Outcome::Bytes(vec![0; kib << 10].into());
        assert!(answers.put_off(0, of(64)).is_some() && answers.put_off(0, Outcome::Done).is_some());
        (0..12).for_each(|tag| assert!(answers.put_off(tag, of(128)).is_none()));
        let turns = std::iter::from_fn(|| (!answers.is_empty()).then(|| answers.take_some()));
        let turns = Vec::from_iter(turns.map(|turn| Vec::from_iter(turn.into_iter().map(|(tag, _)| tag))));
        assert_eq!(turns, [&[0, 1, 2][..], &[3, 4, 5], &[6, 7], &[8], &[9], &[10], &[11]]);
    }
}
