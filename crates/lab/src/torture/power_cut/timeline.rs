//! Every state that a disk has had, and which of them it is in now.
//!
//! A disk is written in *rounds*. The writes of a round are sent together and don't overlap, and the next round waits
//! for all their answers. So at any moment the disk has some whole rounds, and any of the blocks of the next.

use crate::torture::history::Time;
use crate::torture::stamp::Stamp;

/// For each block, the stamp of its first sector.
pub type Content = Vec<Stamp>;
/// Blocks, each with its new content.
pub type Round = Vec<(usize, Stamp)>;

pub struct Timeline {
    initial: Content,
    rounds: Vec<Round>,
    /// When each round had all its answers. The last round may not have.
    acknowledged: Vec<Time>,
    /// How many rounds a drain or a flush has made durable.
    promised: usize,
}

impl Timeline {
    pub fn new(initial: Content) -> Timeline {
        Timeline { initial, rounds: Vec::new(), acknowledged: Vec::new(), promised: 0 }
    }

    /// Gives the timeline so far.
    pub fn restart_from(&mut self, content: Content) -> Timeline {
        std::mem::replace(self, Timeline::new(content))
    }

    /// Call it before any of its writes is sent.
    pub fn begin(&mut self, round: Round) {
        self.rounds.push(round);
    }

    pub fn acknowledge(&mut self, now: Time) {
        self.acknowledged.push(now);
    }

    pub fn promise(&mut self, rounds: usize) {
        self.promised = self.promised.max(rounds);
    }

    pub fn acknowledged_rounds(&self) -> usize {
        self.acknowledged.len()
    }

    pub fn promised_rounds(&self) -> usize {
        self.promised
    }

    pub fn acknowledged_at(&self, round: usize) -> Option<Time> {
        self.acknowledged.get(round).copied()
    }

    /// The whole rounds of the latest moment at which the disk was like this. Otherwise says how near it comes to one.
    pub fn rounds_kept_in(&self, found: &Content) -> Result<usize, String> {
        let mut state = self.initial.clone();
        let mut differing = state.iter().zip(found).filter(|(had, found)| had != found).count();
        // The fewest blocks that nothing explains, and after how many rounds.
        let mut nearest = (usize::MAX, 0);
        for (whole, next) in self.rounds.iter().chain([&Round::new()]).enumerate() {
            let has_landed = |(block, stamp): &&(usize, Stamp)| found[*block] == *stamp && state[*block] != *stamp;
            let unexplained = differing - next.iter().filter(has_landed).count();
            if unexplained <= nearest.0 {
                nearest = (unexplained, whole);
            }
            for &(block, stamp) in next {
                differing -= usize::from(state[block] != found[block]);
                differing += usize::from(stamp != found[block]);
                state[block] = stamp;
            }
        }
        match nearest {
            (0, whole) => Ok(whole),
            (blocks, whole) => Err(format!(
                "is in a state that it never had: the nearest, after {whole} of {} rounds, differs in {blocks} blocks",
                self.rounds.len()
            )),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_rounds_and_a_part_of_the_next_are_a_past_state() {
        let mut timeline = Timeline::new(vec![Stamp(9); 3]);
        timeline.begin(vec![(0, Stamp(1)), (1, Stamp(2))]);
        timeline.begin(vec![(2, Stamp(3))]);
        timeline.begin(vec![(0, Stamp(4)), (1, Stamp::ZERO)]);
        let past = [([9, 9, 9], 0), ([1, 9, 9], 0), ([9, 2, 9], 0), ([1, 2, 9], 1)];
        let past = [past, [([1, 2, 3], 2), ([4, 2, 3], 2), ([1, 0, 3], 2), ([4, 0, 3], 3)]].concat();
        let stamps = [0, 1, 2, 3, 4, 9];
        for found in stamps.iter().flat_map(|a| stamps.iter().flat_map(move |b| stamps.map(|c| [*a, *b, c]))) {
            let expected = past.iter().find(|(state, _)| *state == found).map(|(_, rounds)| *rounds);
            assert_eq!(timeline.rounds_kept_in(&found.map(Stamp).into()).ok(), expected, "{found:?}");
        }
    }
}
