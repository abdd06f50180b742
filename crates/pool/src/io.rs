//! What every part of the pool needs from the outside world: the time, random numbers, and a way to send.

use crate::message::Message;
use crate::stats::Stats;
use blockpool_block::{ArrayOp, Block, Incarnation, Random, Survey, Time};
use std::collections::VecDeque;

#[derive(Debug)]
pub enum Output {
    Send {
        to: Incarnation,
        message: Message,
    },
    Array {
        tag: u64,
        op: ArrayOp,
    },
    /// This `Array` read needs no answer any more.
    CancelRead {
        tag: u64,
    },
    /// Answers `read_image` or `fetch`, block for block. `None` is a miss of a fetch, or an array error of a read.
    Found {
        tag: u64,
        blocks: Vec<Option<Block>>,
    },
    /// For the operator's figures: a part of this reader's read has waited for so many blocks. Its `Found` comes later.
    Awaited {
        reader: u64,
        is_from_array: bool,
        blocks: usize,
    },
    /// Answers `survey_image`.
    Surveyed {
        tag: u64,
        survey: Survey,
    },
}

pub struct Io {
    me: Incarnation,
    now: Time,
    outputs: VecDeque<Output>,
    /// Messages from this host to itself, which spare the parts a special case.
    loopback: VecDeque<Message>,
    last_id: u64,
    random: Random,
    pub stats: Stats,
}

impl Io {
    pub fn new(me: Incarnation, seed: u64) -> Io {
        let (now, outputs, loopback, last_id, stats) = Default::default();
        Io { me, now, outputs, loopback, last_id, random: Random::new(seed), stats }
    }

    pub fn me(&self) -> Incarnation {
        self.me
    }

    pub fn now(&self) -> Time {
        self.now
    }

    pub fn set_time(&mut self, now: Time) {
        self.now = now;
    }

    /// A number that this incarnation has not used before.
    pub fn next_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn random_below(&mut self, limit: usize) -> usize {
        self.random.below(limit as u64) as usize
    }

    pub fn cancel_read(&mut self, tag: u64) {
        self.outputs.push_back(Output::CancelRead { tag });
    }

    pub fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.me {
            self.loopback.push_back(message);
        } else {
            self.outputs.push_back(Output::Send { to, message });
        }
    }

    /// Returns the tag that the result will have.
    pub fn start_array_op(&mut self, op: ArrayOp) -> u64 {
        let tag = self.next_id();
        self.outputs.push_back(Output::Array { tag, op });
        tag
    }

    pub fn reply(&mut self, tag: u64, blocks: Vec<Option<Block>>) {
        self.outputs.push_back(Output::Found { tag, blocks });
    }

    pub fn report_wait(&mut self, reader: u64, is_from_array: bool, blocks: usize) {
        self.outputs.push_back(Output::Awaited { reader, is_from_array, blocks });
    }

    pub fn report_survey(&mut self, tag: u64, survey: Survey) {
        self.outputs.push_back(Output::Surveyed { tag, survey });
    }

    pub fn has_output(&self) -> bool {
        !self.outputs.is_empty()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn poll_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }
}
