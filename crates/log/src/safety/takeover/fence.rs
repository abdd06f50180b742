//! Step 3 of a takeover (R7): lists the sessions of the disk's former owners, and fences them one by one (R12).
//!
//! A former owner that has lost the array can't give a session up there. So a host whose fence is slow is also asked
//! over the network, and needs no fence if it is quiet. All of them are asked while etcd doesn't list their sessions.

use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::io::{Caller, Io};
use crate::interface::message::Message;
use crate::policy::backpressure::limits::TICK;
use crate::policy::members::hosts::Hosts;
use crate::policy::members::membership::Liveness;
use crate::safety::destage::session::Session;
use crate::safety::metadata::record::{Record, Revised};
use blockpool_block::{ArrayError, ArrayOp, ArrayResult, Incarnation, SessionId, Time, VolumeId};
use std::time::Duration;

/// A fence that fails waits for the session's host, or for a report that it is off. Neither is quick.
const FENCE_RETRY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Fencing {
    /// Those still to be fenced, from the last to the first. None until they have been listed.
    sessions: Option<Vec<(Incarnation, SessionId)>>,
    /// The tag of the call to etcd or the array that is under way.
    call: Option<u64>,
    retry_at: Time,
    /// What was left to fence at the last failure. A session that has been opened since can't write this disk (R12).
    left_at_failure: Option<Vec<(Incarnation, SessionId)>>,
    /// The host whose fence failed last, and the dead hosts that were still to come.
    waits_for: Vec<Incarnation>,
    /// The host whose session was last sent a fence that hasn't succeeded, and when to ask it whether it is quiet.
    slow_host: Option<(Incarnation, Time)>,
    /// When to ask all former owners whether they are quiet. None unless the last listing has failed.
    ask_all_at: Option<Time>,
    /// The former owners that have said that they are quiet.
    quiet: Vec<Incarnation>,
}

impl Fencing {
    /// For a later round of a takeover, whose first has fenced the former owners.
    pub fn done_already() -> Fencing {
        Fencing { sessions: Some(Vec::new()), ..Fencing::default() }
    }

    pub fn waits_for(&self) -> &[Incarnation] {
        &self.waits_for
    }

    /// True once no write to the disk can land any more, this host's own included. `quiet_writer` needs no fence.
    pub fn step(&mut self, io: &mut Io, own: &Session, known: &Revised, quiet_writer: Option<Incarnation>) -> bool {
        let record = &known.record;
        if let Some((host, ask_at)) = self.slow_host.as_mut().filter(|(_, ask_at)| io.now() >= *ask_at) {
            io.send(*host, Message::AskQuiet(Box::new(known.clone())));
            *ask_at = io.now() + FENCE_RETRY;
        }
        if self.ask_all_at.is_some() {
            self.ask_all(io, known, quiet_writer);
        }
        if self.call.is_some() || io.now() < self.retry_at {
            return false;
        }
        if self.sessions.is_none() {
            let hosts = hosts_to_fence(record, io.me(), quiet_writer);
            if !hosts.is_empty() {
                self.call = Some(io.etcd(Caller::Takeover(record.id), EtcdOp::ListSessions { hosts }));
                return false;
            }
        }
        let sessions = self.sessions.get_or_insert_default();
        sessions.retain(|(host, _)| !self.quiet.contains(host));
        self.slow_host.take_if(|(slow, _)| sessions.last().is_none_or(|(host, _)| host != slow));
        if let Some(&(host, session)) = sessions.last() {
            self.slow_host.get_or_insert((host, io.now() + FENCE_RETRY));
            if planted!(ForgetBeforeFence) {
                io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host, session });
            }
            self.call = Some(io.array(Caller::Takeover(record.id), ArrayOp::Fence { session }));
            return false;
        }
        let mut is_quiet = own.is_quiet(record.id);
        if planted!(OwnWritesOutstanding) {
            is_quiet = true;
        }
        if is_quiet {
            self.waits_for.clear();
        }
        is_quiet
    }

    /// Does without the list of sessions once every former owner has said that it is quiet.
    fn ask_all(&mut self, io: &mut Io, known: &Revised, quiet_writer: Option<Incarnation>) {
        let mut hosts = hosts_to_fence(&known.record, io.me(), quiet_writer);
        hosts.retain(|host| !self.quiet.contains(host));
        if hosts.is_empty() {
            (self.sessions, self.call, self.retry_at, self.ask_all_at) = (Some(Vec::new()), None, io.now(), None);
        } else if self.ask_all_at.is_some_and(|ask_at| io.now() >= ask_at) {
            hosts.into_iter().for_each(|host| io.send(host, Message::AskQuiet(Box::new(known.clone()))));
            self.ask_all_at = Some(io.now() + FENCE_RETRY);
        }
    }

    /// The host's sessions stay recorded, since other disks may need them fenced.
    pub fn handle_quiet(&mut self, host: Incarnation) {
        if !self.quiet.contains(&host) {
            self.quiet.push(host);
        }
        if self.slow_host.take_if(|(slow, _)| *slow == host).is_some() {
            (self.call, self.retry_at) = (None, Time::default());
        }
    }

    pub fn handle_etcd(&mut self, now: Time, hosts: &Hosts, tag: u64, reply: EtcdReply) {
        if self.call.take_if(|call| *call == tag).is_none() {
            return;
        }
        let EtcdReply::Sessions(mut sessions) = reply else {
            self.retry_at = now + TICK / 2;
            self.ask_all_at.get_or_insert(now);
            return;
        };
        self.ask_all_at = None;
        sessions.retain(|session| self.left_at_failure.as_ref().is_none_or(|left| left.contains(session)));
        // Being fenced ends all of a healthy host's passes. So the fences that are likeliest to fail are tried first.
        sessions.sort_by_key(|(host, _)| match hosts.liveness(*host) {
            Liveness::Listed | Liveness::LeaseExpired => 0,
            Liveness::Unknown => 1,
            Liveness::Suspect | Liveness::Dead => 2,
        });
        self.sessions = Some(sessions);
    }

    pub fn handle_array(&mut self, io: &mut Io, hosts: &Hosts, record: &Record, tag: u64, result: ArrayResult) {
        let (Some(_), Some(sessions)) = (self.call.take_if(|call| *call == tag), &mut self.sessions) else { return };
        match result {
            Ok(_) => {
                if let Some((host, session)) = sessions.pop() {
                    io.etcd(Caller::Nobody, EtcdOp::ForgetSession { host, session });
                }
            }
            // It counts as fenced for this disk, but stays recorded for the disks that it can still change.
            Err(ArrayError::StillWriting { volumes: Some(volumes) }) if !is_changed_by_writes_to(record, &volumes) => {
                sessions.pop();
            }
            Err(error) => {
                if self.waits_for.is_empty() {
                    tracing::warn!(disk = %record.volume, %error, "can't fence a former owner");
                }
                let failed = sessions.last().map(|(host, _)| *host);
                let is_doubtful = |host: &Incarnation| Some(*host) == failed || !hosts.liveness(*host).seems_alive();
                self.waits_for = sessions.iter().map(|(host, _)| *host).filter(is_doubtful).collect();
                self.waits_for.dedup();
                // `blockpool fence --powered-off` removes a host's sessions from etcd, so they are listed again.
                self.left_at_failure = self.sessions.take();
                self.retry_at = io.now() + FENCE_RETRY;
            }
        }
    }
}

fn hosts_to_fence(record: &Record, me: Incarnation, quiet_writer: Option<Incarnation>) -> Vec<Incarnation> {
    let mut former_owners = record.former_owners.as_slice();
    if planted!(NoFence) {
        former_owners = &[];
    }
    if planted!(FenceLastOwnerOnly) {
        former_owners = &former_owners[former_owners.len().saturating_sub(1)..];
    }
    former_owners.iter().copied().filter(|host| *host != me && Some(*host) != quiet_writer).collect()
}

fn is_changed_by_writes_to(record: &Record, volumes: &[VolumeId]) -> bool {
    if planted!(IgnoreUnfinishedWrites) {
        return false;
    }
    let changes_redo_log = record.redo_log.as_ref().is_some_and(|redo_log| volumes.contains(&redo_log.id));
    volumes.contains(&record.volume.id) || changes_redo_log
}
