//! etcd: linearizable, but an operation that timed out may have applied, or may still (R5).

use super::members::Membership;
use super::{Cluster, Event, Notice, machine_of};
use crate::queue::{MILLISECOND, Nanos, SECOND};
use blockpool_block::{DiskId, Incarnation, Map, SessionId, Set};
use blockpool_host::Input;
use blockpool_log::{EtcdOp, EtcdReply, Record, Revised, Revision};
use std::collections::{BTreeMap, BTreeSet};

const TIMEOUT: Nanos = 2 * SECOND;

#[derive(Default)]
pub struct Etcd {
    revision: u64,
    records: BTreeMap<DiskId, Revised>,
    sessions: BTreeMap<Incarnation, BTreeSet<SessionId>>,
    /// Operations on their way, by number.
    pending: Map<u64, EtcdOp>,
    calls: u64,
}

pub(super) struct Call {
    number: u64,
    /// Nobody, if the caller has been told that the outcome is unknown.
    reply_to: Option<(Incarnation, u64)>,
}

impl Etcd {
    pub fn get(&self, disk: DiskId) -> Box<Revised> {
        Box::new(self.records[&disk].clone())
    }

    pub fn put(&mut self, record: Record) {
        self.revision += 1;
        self.records.insert(record.id, Revised { revision: Revision(self.revision), record });
    }

    pub fn records(&self) -> impl Iterator<Item = &Record> {
        self.records.values().map(|revised| &revised.record)
    }

    /// The records, and what swaps that are on their way may make of them.
    pub fn possible_records(&self) -> impl Iterator<Item = &Record> {
        self.records().chain(self.pending.values().filter_map(|op| match op {
            EtcdOp::Swap { expected, record } if self.is_at(record.id, *expected) => Some(&**record),
            _ => None,
        }))
    }

    fn is_at(&self, disk: DiskId, revision: Revision) -> bool {
        self.records.get(&disk).is_some_and(|revised| revised.revision == revision)
    }

    fn read(&self, disk: DiskId) -> EtcdReply {
        self.records.get(&disk).map_or(EtcdReply::Missing, |revised| EtcdReply::Record(Box::new(revised.clone())))
    }

    pub fn apply(&mut self, op: EtcdOp, members: &Membership) -> EtcdReply {
        match op {
            EtcdOp::Read { disk } => self.read(disk),
            EtcdOp::Swap { expected, record } => {
                let disk = record.id;
                if self.is_at(disk, expected) {
                    self.put(*record);
                }
                self.read(disk)
            }
            EtcdOp::RecordSession { host, session } => {
                self.sessions.entry(host).or_default().insert(session);
                EtcdReply::Done
            }
            EtcdOp::ForgetSession { host, session } => {
                self.sessions.entry(host).or_default().remove(&session);
                EtcdReply::Done
            }
            EtcdOp::ListSessions { hosts } => {
                let of = |host| self.sessions.get(&host).into_iter().flatten().map(move |session| (host, *session));
                EtcdReply::Sessions(hosts.into_iter().flat_map(of).collect())
            }
            EtcdOp::IsMember { host } => EtcdReply::IsMember(members.has(host)),
            EtcdOp::CheckProgress => EtcdReply::Done,
        }
    }
}

impl Cluster {
    /// Whether a crash is within the promise: of each segment's N peers and its writer, at most N would be gone.
    pub fn can_lose(&self, machine: usize) -> bool {
        let survives = |host: Incarnation| machine_of(host) != machine && self.is_alive(host);
        self.etcd.possible_records().all(|record| {
            record.writer.is_some_and(|writer| survives(writer.host))
                || record.segments.iter().all(|segment| segment.peers.iter().copied().any(survives))
        })
    }

    pub fn cut_from_etcd(&mut self, machine: usize, span: Nanos) {
        let until = &mut self.machines[machine].etcd_cut_until;
        *until = (*until).max(self.now + span);
        if let Some(host) = self.machines[machine].incarnation() {
            self.fall_silent(host, span);
        }
    }

    /// No lease ends while etcd itself is down.
    pub fn stop_etcd(&mut self, span: Nanos) {
        for machine in &mut self.machines {
            machine.etcd_cut_until = machine.etcd_cut_until.max(self.now + span);
        }
    }

    pub(super) fn call_etcd(&mut self, from: Incarnation, tag: u64, op: EtcdOp) {
        if let EtcdOp::Swap { record, .. } = &op
            && !self.has_full_segments(record)
        {
            return self.misuse(from, format!("proposed a segment without N peers beside its writer: {record:?}"));
        }
        if let EtcdOp::Swap { record, .. } = &op {
            self.note_logged_mark(record.id, record.logged);
        }
        let machine = &mut self.machines[machine_of(from)];
        machine.traffic.etcd_ops += 1;
        let reachable = machine.etcd_cut_until.max(self.now);
        let (mut at, mut reply_to) = (reachable + self.etcd_delay(), Some((from, tag)));
        if at > self.now + TIMEOUT || self.dice.percent(self.weather.etcd_timeouts) {
            let gives_up = self.now + self.dice.span(MILLISECOND, TIMEOUT);
            self.events.push(gives_up, Event::Input(from, Input::Etcd { tag, reply: EtcdReply::Unknown }));
            reply_to = None;
            match self.dice.below(3) {
                0 => return,
                1 => at = at.max(gives_up) + self.dice.span(MILLISECOND, 4 * SECOND),
                _ => {}
            }
        }
        self.etcd.calls += 1;
        self.etcd.pending.insert(self.etcd.calls, op);
        self.events.push(at, Event::Etcd(Call { number: self.etcd.calls, reply_to }));
    }

    pub(super) fn apply_etcd(&mut self, call: Call) {
        let Some(op) = self.etcd.pending.remove(&call.number) else { return };
        let revision = self.etcd.revision;
        let swapped = if let EtcdOp::Swap { record, .. } = &op { Some(record.id) } else { None };
        // A message that has been tampered with may name a disk that there isn't.
        let swapped = swapped.filter(|disk| self.tamperer.is_none() || self.etcd.records.contains_key(disk));
        let before = swapped.map(|disk| self.etcd.get(disk).record);
        let reply = self.etcd.apply(op, &self.members);
        if self.etcd.revision != revision {
            self.note(format_args!("etcd has {reply:?}"));
            self.notices.extend(before.map(|record| Notice::Swapped(Box::new(record))));
        }
        if let Some((host, tag)) = call.reply_to {
            let at = self.now + self.etcd_delay();
            self.events.push(at, Event::Input(host, Input::Etcd { tag, reply }));
        }
    }

    fn etcd_delay(&mut self) -> Nanos {
        let is_late = self.dice.percent(self.weather.late_etcd_ops);
        if is_late { self.dice.span(MILLISECOND, TIMEOUT / 2) } else { self.about(self.setup.etcd_latency) }
    }

    /// Which crashes are allowed is judged from the records, so they must not be able to flatter themselves.
    fn has_full_segments(&self, record: &Record) -> bool {
        let writer = record.writer.map(|writer| writer.host.host);
        record.segments.iter().all(|segment| {
            let others = segment.peers.iter().map(|peer| peer.host).filter(|peer| Some(*peer) != writer);
            others.collect::<Set<_>>().len() >= self.setup.replicas
        })
    }
}
