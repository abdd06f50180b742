//! The log's connection to its driver: the time and random numbers come in, and outputs and counters go out.

use super::client::Stats;
use super::etcd::EtcdOp;
use super::message::Message;
use super::output::Output;
use blockpool_block::{ArrayOp, DiscardMode, DiskId, Incarnation, Map, Random, SessionId, Time, VolumeId};
use std::collections::{BTreeSet, VecDeque};

/// The part of the log that an answer is routed to. That part may have ended or moved on, so it also checks the tag.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Caller {
    Nobody,
    Session,
    /// Asks whether etcd could record another session.
    Renewal,
    Lingering(SessionId),
    FailedFlush(DiskId, VolumeId, SessionId),
    Membership(Incarnation),
    Replicas(DiskId),
    Record(DiskId),
    ProgressCheck(DiskId),
    Takeover(DiskId),
    Fence(DiskId),
    Read(DiskId),
    Continuity(DiskId),
    Destage(DestageOp),
}

/// The two steps of destage.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Work {
    /// Writing batches and notes to the redo log.
    Logging,
    /// Writing what is logged to the volume.
    Applying,
}

/// One request of a pass.
#[derive(Clone, Copy, Debug)]
pub(crate) struct DestageOp {
    pub disk: DiskId,
    pub work: Work,
    pub session: SessionId,
    pub volume: VolumeId,
    pub kind: OpKind,
    /// How many of the disk's entries it takes a step further.
    pub entries: usize,
    /// When the pacer let it go, unless it went without asking.
    pub paced_at: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum OpKind {
    Read,
    Write,
    Discard(DiscardMode),
    Flush,
}

pub(crate) struct Io {
    me: Incarnation,
    now: Time,
    random: Random,
    stats: Stats,
    outputs: VecDeque<Output>,
    /// Messages to this host itself, such as a seal of the log that it holds as a peer.
    loopback: VecDeque<Message>,
    /// Disks that want a step before the next tick.
    alarms: BTreeSet<(Time, DiskId)>,
    /// Who waits for each tag.
    callers: Map<u64, Caller>,
    last_serial: u64,
}

impl Io {
    pub fn new(me: Incarnation, now: Time, seed: u64) -> Io {
        let (stats, outputs, loopback, alarms, callers) = Default::default();
        Io { me, now, random: Random::new(seed), stats, outputs, loopback, alarms, callers, last_serial: 0 }
    }

    pub fn me(&self) -> Incarnation {
        self.me
    }

    pub fn now(&self) -> Time {
        self.now
    }

    /// The time never goes back.
    pub fn set_time(&mut self, now: Time) {
        self.now = self.now.max(now);
    }

    pub fn random(&mut self) -> &mut Random {
        &mut self.random
    }

    pub fn stats(&self) -> &Stats {
        &self.stats
    }

    pub fn stats_mut(&mut self) -> &mut Stats {
        &mut self.stats
    }

    /// A number never given before.
    pub fn serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn output(&mut self, output: Output) {
        self.outputs.push_back(output);
    }

    pub fn send(&mut self, to: Incarnation, message: Message) {
        if to == self.me { self.loopback.push_back(message) } else { self.output(Output::Send { to, message }) }
    }

    /// Makes an output that will be answered, and returns its tag.
    pub fn call(&mut self, caller: Caller, output: impl FnOnce(u64) -> Output) -> u64 {
        let tag = self.serial();
        self.callers.insert(tag, caller);
        self.output(output(tag));
        tag
    }

    pub fn array(&mut self, caller: Caller, op: ArrayOp) -> u64 {
        self.call(caller, |tag| Output::Array { tag, op })
    }

    pub fn etcd(&mut self, caller: Caller, op: EtcdOp) -> u64 {
        self.stats.etcd_ops += 1;
        self.call(caller, |tag| Output::Etcd { tag, op })
    }

    /// Ends a call, and returns who made it.
    pub fn answered(&mut self, tag: u64) -> Caller {
        self.callers.remove(&tag).unwrap_or(Caller::Nobody)
    }

    /// Asks for the disk to get a step at this time.
    pub fn set_alarm(&mut self, at: Time, disk: DiskId) {
        self.alarms.insert((at, disk));
    }

    pub fn next_alarm(&self) -> Option<Time> {
        self.alarms.first().map(|(at, _)| *at)
    }

    pub fn pop_due_alarm(&mut self) -> Option<DiskId> {
        self.next_alarm().filter(|at| *at <= self.now)?;
        self.alarms.pop_first().map(|(_, disk)| disk)
    }

    pub fn pop_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn pop_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }
}
