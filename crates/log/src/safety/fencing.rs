//! Fences a disk's former owners (R12), side by side. That begins in step 3 of a takeover (R7), and goes on while the
//! disk is served (R23).
//!
//! A former owner needs no fence if it says over the network that it is quiet. That is the only way for one that has
//! lost the array, or while etcd doesn't list its sessions.

use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::ids::Epoch;
use crate::interface::io::{Caller, Io};
use crate::interface::message::Message;
use crate::policy::backpressure::limits::TICK;
use crate::policy::members::hosts::Hosts;
use crate::safety::metadata::record::{FormerOwner, Record, Revised};
use blockpool_block::{ArrayError, ArrayOp, ArrayResult, Incarnation, SessionId, Time, VolumeId};
use std::time::Duration;

/// A fence that fails waits for a reboot or a report, neither of which is quick. Each try doubles the rest after it.
const SHORTEST_REST: Duration = Duration::from_millis(500);
const LONGEST_REST: Duration = Duration::from_secs(2);
/// Being fenced ends all of a healthy host's passes. So one that is probably quiet gets this long to say so.
const TIME_TO_ANSWER: Duration = Duration::from_millis(300);

/// The former owners that have yet to be fenced. This host isn't among them: its takeover waits for its own writes.
#[derive(Default)]
pub(crate) struct Fencing(Vec<Fence>);

struct Fence {
    owner: FormerOwner,
    /// Those still to be fenced. None until they have been listed.
    sessions: Option<Vec<SessionId>>,
    /// What was left at the last failure. A session that has been opened since can't write this disk (R12).
    left_at_failure: Option<Vec<SessionId>>,
    /// The tag of the call to etcd or the array that is under way.
    call: Option<u64>,
    retry_at: Time,
    rest: Duration,
    /// When to ask the host whether it is quiet. None before the first step.
    ask_at: Option<Time>,
}

impl Fencing {
    pub fn new(record: &Record, me: Incarnation) -> Fencing {
        let mut former_owners = record.former_owners.as_slice();
        if planted!(NoFence) {
            former_owners = &[];
        }
        if planted!(FenceLastOwnerOnly) {
            former_owners = &former_owners[former_owners.len().saturating_sub(1)..];
        }
        let fence = |owner: &FormerOwner| {
            let (sessions, left_at_failure, call, retry_at, ask_at) = Default::default();
            Fence { owner: *owner, sessions, left_at_failure, call, retry_at, rest: SHORTEST_REST, ask_at }
        };
        Fencing(former_owners.iter().filter(|owner| owner.host != me).map(fence).collect())
    }

    pub fn unfenced(&self) -> impl ExactSizeIterator<Item = FormerOwner> {
        self.0.iter().map(|fence| fence.owner)
    }

    /// The last epoch whose owner's writes may still land.
    pub fn newest_unfenced(&self) -> Option<Epoch> {
        self.unfenced().map(|owner| owner.epoch).max()
    }

    /// Call only once the seal is over, since the writer may say with its log that it is quiet.
    pub fn step(&mut self, io: &mut Io, hosts: &Hosts, known: &Revised) {
        self.0.iter_mut().for_each(|fence| fence.step(io, hosts, known));
    }

    /// The host's sessions stay recorded, since other disks may need them fenced.
    pub fn handle_quiet(&mut self, host: Incarnation) {
        self.0.retain(|fence| fence.owner.host != host);
    }

    pub fn handle_etcd(&mut self, now: Time, tag: u64, reply: EtcdReply) {
        self.answered(tag, |fence| fence.handle_listing(now, reply));
    }

    pub fn handle_array(&mut self, io: &mut Io, record: &Record, tag: u64, result: ArrayResult) {
        self.answered(tag, |fence| fence.handle_result(io, record, result));
    }

    fn answered(&mut self, tag: u64, handle: impl FnOnce(&mut Fence)) {
        if let Some(fence) = self.0.iter_mut().find(|fence| fence.call == Some(tag)) {
            fence.call = None;
            handle(fence);
        }
        self.0.retain(|fence| !fence.sessions.as_ref().is_some_and(Vec::is_empty));
    }
}

impl Fence {
    fn step(&mut self, io: &mut Io, hosts: &Hosts, known: &Revised) {
        let (now, host, record) = (io.now(), self.owner.host, &known.record);
        if self.ask_at.is_none() {
            let is_writer = record.writer.is_some_and(|writer| writer.host == host);
            let is_asked_first = !is_writer && hosts.liveness(host).seems_alive();
            (self.ask_at, self.retry_at) =
                if is_asked_first { (Some(now), now + TIME_TO_ANSWER) } else { (Some(now + self.rest), now) };
        }
        if self.ask_at <= Some(now) {
            io.send(host, Message::AskQuiet(Box::new(known.clone())));
            self.ask_at = Some(now + self.rest);
        }
        if self.call.is_some() || now < self.retry_at {
            return;
        }
        let caller = Caller::Fence(record.id);
        self.call = Some(match self.sessions.as_ref().and_then(|sessions| sessions.last()) {
            None => io.etcd(caller, EtcdOp::ListSessions { hosts: vec![host] }),
            Some(&session) => {
                if planted!(ForgetBeforeFence) {
                    io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host, session });
                }
                io.array(caller, ArrayOp::Fence { session })
            }
        });
    }

    fn handle_listing(&mut self, now: Time, reply: EtcdReply) {
        let EtcdReply::Sessions(sessions) = reply else {
            self.retry_at = now + TICK / 2;
            return;
        };
        let is_left = |session: &SessionId| self.left_at_failure.as_ref().is_none_or(|left| left.contains(session));
        self.sessions = Some(sessions.into_iter().map(|(_, session)| session).filter(is_left).collect());
    }

    fn handle_result(&mut self, io: &mut Io, record: &Record, result: ArrayResult) {
        let (host, Some(sessions)) = (self.owner.host, &mut self.sessions) else { return };
        match result {
            Ok(_) => {
                if let Some(session) = sessions.pop() {
                    io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host, session });
                }
            }
            // It counts as fenced for this disk, but stays recorded for the disks that it can still change.
            Err(ArrayError::StillWriting { volumes: Some(volumes) }) if !is_changed_by_writes_to(record, &volumes) => {
                sessions.pop();
            }
            Err(error) => {
                if self.left_at_failure.is_none() {
                    tracing::warn!(disk = %record.volume, ?host, %error, "can't fence a former owner");
                }
                // `blockpool fence --powered-off` removes a host's sessions from etcd, so they are listed again.
                self.left_at_failure = self.sessions.take();
                self.retry_at = io.now() + self.rest;
                self.rest = LONGEST_REST.min(2 * self.rest);
            }
        }
    }
}

fn is_changed_by_writes_to(record: &Record, volumes: &[VolumeId]) -> bool {
    if planted!(IgnoreUnfinishedWrites) {
        return false;
    }
    let changes_redo_log = record.redo_log.as_ref().is_some_and(|redo_log| volumes.contains(&redo_log.id));
    volumes.contains(&record.volume.id) || changes_redo_log
}
