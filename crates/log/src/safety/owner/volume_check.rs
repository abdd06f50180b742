//! Makes sure that a disk's volume has not gone back, with or without its redo log (R34).
//!
//! A *check* reads the newest witness. What has been read from the volume or written there counts only once a check that
//! began afterwards has passed. Batches don't wait for it, so a volume that hangs doesn't hold up logging.

use super::continuity::CheckNumber;
use crate::interface::ids::Version;
use crate::interface::io::{Caller, Io};
use crate::safety::destage::read_failures::blocks_of;
use crate::safety::metadata::record::Record;
use crate::safety::redo::{Ring, Witness, Witnesses};
use blockpool_block::{ArrayOp, ArrayResult, Time};
use std::time::Duration;

/// The operator may put the right volume back.
const RETRY: Duration = Duration::from_secs(2);
/// A witness that can't be read says nothing, so a check goes on to the next, up to this many times.
const MOST_UNREADABLE: usize = 4;

pub(super) struct VolumeCheck {
    wanted: CheckNumber,
    /// No drain is answered until this one has passed.
    gate: CheckNumber,
    begun: CheckNumber,
    passed: CheckNumber,
    /// By tag.
    reads: Vec<(u64, Witness)>,
    /// Each began a round, in the middle of which the array may have gone back. Or a read has found it wrong.
    unseen: Vec<Witness>,
    unreadable: Vec<Witness>,
    /// The check under way has shown nothing, and another must follow.
    is_void: bool,
    state: State,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Sound,
    /// This block is missing, but the chain has it. The newest witness that the chain has passed shows whether that is enough.
    Behind(Witness),
    /// The chain can't make up for this block, so the disk waits. The block is read again at this time.
    Lacks(Witness, Time),
    /// The chain has to be applied again.
    NeedsTakeover,
}

impl VolumeCheck {
    pub fn new(now: Time, lacked: Option<Witness>) -> VolumeCheck {
        let (begun, passed, reads, unseen, unreadable, is_void) = Default::default();
        let first = CheckNumber::default().next();
        let state = lacked.map_or(State::Sound, |witness| State::Lacks(witness, now));
        VolumeCheck { wanted: first, gate: first, begun, passed, reads, unseen, unreadable, is_void, state }
    }

    /// Asks for a check that has not begun yet.
    pub fn ask(&mut self) -> CheckNumber {
        self.wanted = self.begun.next();
        self.wanted
    }

    pub fn has_passed(&self, number: CheckNumber) -> bool {
        self.passed >= number
    }

    pub fn check_again(&mut self) {
        if self.has_passed(self.gate) {
            self.gate = self.ask();
        }
    }

    /// The next check reads this one too.
    pub fn check_new(&mut self, witness: Witness) {
        self.unseen.push(witness);
    }

    /// A round that has not counted lacks this block, so the volume has gone back. Earlier rounds may be missing too.
    pub fn round_lacks(&mut self, witness: Witness) {
        if self.is_sound() {
            self.state = State::Behind(witness);
        }
    }

    pub fn allows_drains(&self) -> bool {
        self.has_passed(self.gate) && self.unseen.is_empty()
    }

    pub fn is_sound(&self) -> bool {
        self.state == State::Sound
    }

    /// The block for which the disk waits.
    pub fn lacked(&self) -> Option<Witness> {
        if let State::Lacks(witness, _) = self.state { Some(witness) } else { None }
    }

    pub fn needs_takeover(&self) -> bool {
        self.state == State::NeedsTakeover
    }

    pub fn step(&mut self, io: &mut Io, record: &Record, (ring, witnesses): (&Ring, &Witnesses)) {
        let is_readable = |witness: &Witness| !self.unreadable.contains(witness);
        let mut wanted = Vec::new();
        match self.state {
            _ if !self.reads.is_empty() => return,
            State::Lacks(witness, retry_at) if io.now() >= retry_at => wanted.push(witness),
            State::Behind(missing) => match ring.passed(witnesses).find(|witness| !witness.is_zeros()) {
                Some(witness) => wanted.push(witness),
                None if ring.chain_start().version == Version::default() => self.state = State::NeedsTakeover,
                None => self.state = State::Lacks(missing, io.now() + RETRY),
            },
            State::Sound if !self.has_passed(self.wanted) => {
                if self.unreadable.len() < MOST_UNREADABLE {
                    for witness in witnesses.newest_first().filter(is_readable) {
                        wanted.push(witness);
                        if !witness.is_zeros() {
                            break;
                        }
                    }
                }
                self.unseen.retain(|first| witnesses.contains(*first) && !wanted.contains(first));
                wanted.append(&mut self.unseen);
                (self.begun, self.is_void) = (self.begun.next(), false);
            }
            _ => return,
        }
        for witness in wanted {
            let read = ArrayOp::Read { volume: record.volume.clone(), range: witness.addr..witness.addr + 1 };
            self.reads.push((io.array(Caller::Continuity(record.id), read), witness));
        }
        self.pass_if_done();
    }

    pub fn handle_array(&mut self, now: Time, (ring, witnesses): (&Ring, &Witnesses), tag: u64, result: &ArrayResult) {
        let Some((_, witness)) = self.reads.extract_if(.., |(awaited, _)| *awaited == tag).next() else { return };
        let is_shown = blocks_of(result).first().map(|block| witness.is_shown_by(block));
        let is_passed = || ring.passed(witnesses).any(|passed| passed == witness);
        match (self.state, is_shown) {
            (State::Lacks(lacked, _), Some(true)) if lacked == witness => self.state = State::NeedsTakeover,
            (State::Lacks(lacked, _), _) => self.state = State::Lacks(lacked, now + RETRY),
            (State::Behind(_), Some(true)) if ring.passed(witnesses).find(|it| !it.is_zeros()) == Some(witness) => {
                self.state = State::NeedsTakeover
            }
            (State::Behind(missing), None) => self.state = State::Lacks(missing, now + RETRY),
            // A round has begun to write there again, perhaps on top of an old copy.
            _ if !witnesses.contains(witness) => self.is_void = true,
            (_, Some(true)) => {}
            (_, Some(false)) if is_passed() => self.state = State::Lacks(witness, now + RETRY),
            (_, Some(false)) => self.state = State::Behind(witness),
            (_, None) => {
                self.unreadable.push(witness);
                self.is_void = true;
            }
        }
        self.pass_if_done();
    }

    fn pass_if_done(&mut self) {
        if self.reads.is_empty() && self.is_sound() && !self.is_void {
            self.passed = self.begun;
            self.unreadable.clear();
        }
    }
}
