//! The least time that a run's machines could need.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::rc::Rc;
use std::time::Duration;

use blockpool_workload::load::Scripts;

use super::run::{Run, rank};
use crate::content::{BLOCK_BYTES, Image};
use crate::desktops::trace::OP_BYTES;
use crate::desktops::{Assignment, Kind, Playhead, Script};
use crate::fleet::record::Echo;
use crate::scenario::Setup;

/// A tenth of the round trips were this quick. A median would count the run's own load as hardware.
const ROUND_TRIP_PERCENT: usize = 10;

pub struct Limit {
    pub local_answer: Duration,
    pub round_trip: Duration,
    /// Of the last desktop to power on, if each request takes a local answer, and each write a round trip more.
    pub boot: Boot,
    pub last_power_on: Duration,
    /// The seconds that the array needs in whole ops: for the images' blocks that were read, each once.
    pub array_reads: f64,
    /// For the bytes that were written.
    pub array_writes: f64,
}

#[derive(Debug, PartialEq)]
pub struct Boot {
    pub length: Duration,
    pub wait: Duration,
}

impl Limit {
    pub fn of(run: &Run, setup: &Setup, last: &Assignment) -> Limit {
        let hosts = run.hosts();
        let local_answer = rank(hosts.iter().map(|machine| machine.hardware.local_answer.as_secs_f64()), 50);
        let echoes = hosts.iter().flat_map(|machine| &machine.echoes).map(|(_, Echo(_, micros))| *micros as f64 / 1e6);
        let [local_answer, round_trip] = [local_answer, rank(echoes, ROUND_TRIP_PERCENT)]
            .map(|seconds| Duration::try_from_secs_f64(seconds).unwrap_or_default());
        let script = Scripts::default().script(last.load, Image::new(setup.seed, last.image), last.desktop);
        let latency = |kind| if kind == Kind::Write { local_answer + round_trip } else { local_answer };
        let array_seconds = |bytes: f64| bytes / OP_BYTES as f64 / setup.scale.array_iops as f64;
        // This counter leaves out blocks that an earlier storm has read, so the whole of it is taken.
        let blocks = run.peak("array/array_distinct_image_blocks_read_total", &(0.0..run.end()));
        let blocks = blocks.min(run.growth("array/array_image_blocks_read_total", &(0.0..run.end())));
        Limit {
            local_answer,
            round_trip,
            boot: replay(script, latency),
            last_power_on: last.power_on,
            array_reads: array_seconds(blocks * BLOCK_BYTES as f64),
            array_writes: array_seconds(run.outcome.total().write_bytes as f64) * setup.scale.array_write_cost,
        }
    }

    pub fn all_ready(&self) -> f64 {
        (self.last_power_on + self.boot.length).as_secs_f64().max(self.array_reads)
    }

    pub fn all_logged(&self) -> f64 {
        self.all_ready().max(self.array_reads + self.array_writes)
    }
}

fn replay(script: Rc<Script>, latency: impl Fn(Kind) -> Duration) -> Boot {
    let (mut now, mut wait) = (Duration::ZERO, Duration::ZERO);
    let mut playhead = Playhead::start(script, now);
    let (mut sent, mut answers) = (Vec::new(), BinaryHeap::new());
    loop {
        let answer = answers.peek().map(|Reverse(answer): &Reverse<(Duration, usize)>| *answer);
        let request = playhead.peek(now).filter(|(due, _)| answer.is_none_or(|(answered, _)| *due < answered));
        let Some(next) = request.map(|(due, _)| due.max(now)).or(answer.map(|(answered, _)| answered)) else {
            return Boot { length: now, wait };
        };
        wait += if answer.is_some() { next - now } else { Duration::ZERO };
        now = next;
        if let Some((_, step)) = request {
            playhead.advance();
            answers.push(Reverse((now + latency(step.kind), sent.len())));
            sent.push(step);
        } else if let Some(Reverse((_, step))) = answers.pop() {
            playhead.finish(&sent[step], now);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::desktops::trace::Request;

    #[test]
    fn requests_that_overlap_are_waited_for_once_and_gaps_not_at_all() {
        let ms = Duration::from_millis;
        let request = |start, end, kind| Request { start: ms(start), end: ms(end), kind, offset: 0, length: 512 };
        let script =
            Script::replay(&[request(0, 9, Kind::Read), request(1, 9, Kind::Write), request(19, 20, Kind::Read)]);
        let boot = replay(Rc::new(script), |kind| ms(if kind == Kind::Write { 5 } else { 2 }));
        assert_eq!(boot, Boot { length: ms(1 + 5 + 10 + 2), wait: ms(1 + 5 + 2) });
    }
}
