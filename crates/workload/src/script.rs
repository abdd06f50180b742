//! The requests that one desktop makes, and what each has to wait for.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::Duration;

use crate::trace::{Kind, Request};

#[derive(Clone, Copy, Debug)]
pub struct Step {
    pub kind: Kind,
    /// Logical. A step that runs past its region goes on with whatever follows that on the disk.
    pub offset: u64,
    pub length: u32,
    /// For a write of content that all desktops write: the number of its first block in that content.
    pub common: Option<u32>,
    /// The step's place in the order in which the steps finished when they were recorded.
    pub(crate) rank: u32,
    /// The step waits for all of a lower rank than this, and then for the gap.
    pub(crate) after: u32,
    pub(crate) gap: Duration,
}

impl Step {
    pub fn new(kind: Kind, offset: u64, length: u32) -> Step {
        Step { kind, offset, length, common: None, rank: 0, after: 0, gap: Duration::ZERO }
    }
}

/// Steps, in the order of their `after`.
#[derive(Clone, Debug, Default)]
pub struct Script {
    steps: Vec<Step>,
    /// Steps that have not been sent by then are dropped.
    limit: Option<Duration>,
}

impl Script {
    pub fn steps(&self) -> &[Step] {
        &self.steps
    }

    /// A closed loop: each request waits for those that had finished before it began, then for the recorded gap.
    pub fn replay(requests: &[Request]) -> Script {
        let mut by_end: Vec<usize> = (0..requests.len()).collect();
        by_end.sort_by_key(|i| requests[*i].end);
        let step = |(i, request): (usize, &Request)| {
            // Scaling can round a request's duration to nothing, and it must not wait for itself.
            let after = by_end.partition_point(|j| (requests[*j].end, *j) < (request.start, i));
            let gap = request.start - by_end[..after].last().map_or(Duration::ZERO, |j| requests[*j].end);
            Step { after: after as u32, gap, ..Step::new(request.kind, request.offset, request.length) }
        };
        let mut steps: Vec<Step> = requests.iter().enumerate().map(step).collect();
        for (rank, i) in by_end.iter().enumerate() {
            steps[*i].rank = rank as u32;
        }
        Script { steps, limit: None }
    }

    /// An open loop: each step is offered at its time, whatever became of the others.
    pub fn timed(steps: impl IntoIterator<Item = (Duration, Step)>, limit: Duration) -> Script {
        let steps = steps.into_iter().zip(0..).map(|((gap, step), rank)| Step { gap, rank, ..step }).collect();
        Script { steps, limit: Some(limit) }
    }

    /// Adds steps that begin once all earlier ones have finished, and run `depth` at a time without gaps.
    pub fn then(mut self, depth: u32, steps: impl IntoIterator<Item = Step>) -> Script {
        let earlier = self.steps.len() as u32;
        let place =
            |(step, i): (Step, u32)| Step { rank: earlier + i, after: earlier + (i + 1).saturating_sub(depth), ..step };
        self.steps.extend(steps.into_iter().zip(0..).map(place));
        self
    }
}

/// How far one desktop has come through a script.
pub struct Playhead {
    script: Rc<Script>,
    finished: Vec<bool>,
    /// All steps of a lower rank have finished.
    finished_below: usize,
    /// The steps before this one no longer wait for others.
    released: usize,
    due: BinaryHeap<Reverse<(Duration, u32)>>,
    limit: Option<Duration>,
}

impl Playhead {
    pub fn start(script: Rc<Script>, now: Duration) -> Playhead {
        let (finished, limit) = (vec![false; script.steps.len()], script.limit.map(|limit| now + limit));
        let mut playhead = Playhead { script, finished, finished_below: 0, released: 0, due: BinaryHeap::new(), limit };
        playhead.release(now);
        playhead
    }

    /// The next step and when it is due. There is none while all that remain wait for unfinished ones.
    pub fn peek(&self, now: Duration) -> Option<(Duration, Step)> {
        let Reverse((due, i)) = self.due.peek().filter(|_| self.limit.is_none_or(|limit| now < limit))?;
        Some((*due, self.script.steps[*i as usize]))
    }

    pub fn advance(&mut self) {
        self.due.pop();
    }

    pub fn finish(&mut self, step: &Step, now: Duration) {
        self.finished[step.rank as usize] = true;
        while self.finished.get(self.finished_below) == Some(&true) {
            self.finished_below += 1;
        }
        self.release(now);
    }

    fn release(&mut self, now: Duration) {
        while let Some(step) = self.script.steps.get(self.released).filter(|s| s.after as usize <= self.finished_below)
        {
            self.due.push(Reverse((now + step.gap, self.released as u32)));
            self.released += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_waits_for_those_that_had_finished_and_then_for_the_gap() {
        let ms = Duration::from_millis;
        let request =
            |start, end| Request { start: ms(start), end: ms(end), kind: Kind::Read, offset: start, length: 512 };
        let script = Script::replay(&[request(0, 10), request(1, 3), request(5, 6), request(12, 13)]);
        let mut playhead = Playhead::start(Rc::new(script), ms(0));
        let take = |playhead: &mut Playhead, due| {
            let (at, step) = playhead.peek(ms(0)).unwrap();
            assert_eq!(at, ms(due));
            playhead.advance();
            step
        };
        let (long, short) = (take(&mut playhead, 0), take(&mut playhead, 1));
        assert!(playhead.peek(ms(0)).is_none());
        playhead.finish(&short, ms(100));
        let third = take(&mut playhead, 102);
        playhead.finish(&long, ms(150));
        assert!(playhead.peek(ms(0)).is_none());
        playhead.finish(&third, ms(200));
        take(&mut playhead, 202);
    }
}
