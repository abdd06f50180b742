//! Which hosts are alive, judged by etcd's membership and by whether they answer probes.
//!
//! etcd tells a host only of its own cell. An *outsider*, a host of another cell, is looked up when something waits for
//! it, and counts as alive until etcd says otherwise. Nor is etcd believed at once, since leases also lapse when etcd
//! itself is slow: a host that it drops is probed, and keeps its place while it answers.

use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::io::{Caller, Io};
use crate::interface::message::Message;
use blockpool_block::{Cell, CellMembers, FailureDetector, IDLE_TICKS, Incarnation, Member, Patience, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A host that answers but stays out of etcd can finish no takeover, and so must not be relied on for ever.
const EXPIRED_LEASE_TICKS: u64 = 300;
const LOOK_UP_AGAIN: Duration = Duration::from_millis(250);
const FORGET_OUTSIDER: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Liveness {
    /// An outsider that etcd has not answered for.
    Unknown,
    Listed,
    /// etcd has dropped it, but it answers.
    LeaseExpired,
    /// etcd has dropped it, and it has not answered yet.
    Suspect,
    Dead,
}

impl Liveness {
    pub fn may_be_listed(self) -> bool {
        matches!(self, Liveness::Unknown | Liveness::Listed)
    }

    pub fn seems_alive(self) -> bool {
        self.may_be_listed() || self == Liveness::LeaseExpired
    }
}

#[derive(Default)]
pub(crate) struct Membership {
    cell: Cell,
    listed: BTreeMap<Incarnation, Member>,
    lapses: BTreeMap<Incarnation, Lapse>,
    outsiders: BTreeMap<Incarnation, Outsider>,
    has_changed: bool,
}

/// A host that etcd has dropped.
struct Lapse {
    /// As it was last listed. None for an outsider.
    member: Option<Member>,
    ticks: u64,
    has_answered: bool,
    /// As of the last review.
    is_silent: bool,
}

#[derive(Default)]
struct Outsider {
    is_listed: Option<bool>,
    /// None while etcd is being asked.
    answered_at: Option<Time>,
}

impl Lapse {
    fn liveness(&self) -> Liveness {
        match self.has_answered {
            _ if self.is_silent => Liveness::Dead,
            true => Liveness::LeaseExpired,
            false => Liveness::Suspect,
        }
    }
}

impl Membership {
    pub fn liveness(&self, host: Incarnation) -> Liveness {
        let is_listed = match self.cell.contains(host.host) {
            true => Some(self.listed.contains_key(&host)),
            false => self.outsiders.get(&host).and_then(|outsider| outsider.is_listed),
        };
        match is_listed {
            None => Liveness::Unknown,
            Some(true) => Liveness::Listed,
            Some(false) => self.lapses.get(&host).map_or(Liveness::Dead, Lapse::liveness),
        }
    }

    pub fn listed(&self, host: Incarnation) -> Option<&Member> {
        self.listed.get(&host)
    }

    /// The hosts of this cell that are not gone, in order of id.
    pub fn members(&self) -> Vec<Member> {
        let lapses = self.lapses.values().filter(|lapse| lapse.liveness() != Liveness::Dead);
        let lapsed = lapses.filter_map(|lapse| lapse.member.as_ref());
        let mut members: Vec<Member> = self.listed.values().chain(lapsed).cloned().collect();
        members.sort_by_key(|member| member.id);
        members
    }

    /// About how many hosts the whole cluster has.
    pub fn cluster_hosts(&self) -> usize {
        self.listed.len() * self.cell.count()
    }

    pub fn handle_members(
        &mut self,
        io: &mut Io,
        detector: &mut FailureDetector,
        CellMembers { cell, list }: CellMembers,
    ) {
        let before = std::mem::replace(&mut self.listed, list.into_iter().map(|member| (member.id, member)).collect());
        if std::mem::replace(&mut self.cell, cell) != cell {
            self.outsiders.clear();
            self.lapses.retain(|id, lapse| lapse.member.is_some() && cell.contains(id.host));
        }
        let is_back = |id: &Incarnation| self.listed.range(*id..=Incarnation { run: u32::MAX, ..*id }).next().is_some();
        self.lapses.retain(|id, _| !is_back(id));
        let has_lapsed = |member: &Member| cell.contains(member.id.host) && !member.leaving && !is_back(&member.id);
        for member in before.into_values().filter(has_lapsed).collect::<Vec<_>>() {
            self.suspect(io, detector, member.id, Some(member));
        }
        self.has_changed = true;
    }

    fn suspect(&mut self, io: &mut Io, detector: &mut FailureDetector, host: Incarnation, member: Option<Member>) {
        self.lapses.insert(host, Lapse { member, ticks: 0, has_answered: false, is_silent: false });
        probe(io, detector, host);
    }

    /// Whether the host's liveness depends on its answers.
    pub fn has_lapsed(&self, host: Incarnation) -> bool {
        self.lapses.contains_key(&host)
    }

    /// Keeps an outsider's liveness fresh. To be called for as long as something depends on it.
    pub fn look_up(&mut self, io: &mut Io, now: Time, host: Incarnation) {
        let is_due = |outsider: &Outsider| outsider.answered_at.is_some_and(|at| now.since(at) >= LOOK_UP_AGAIN);
        if !self.cell.contains(host.host) && self.outsiders.get(&host).is_none_or(is_due) {
            self.outsiders.entry(host).or_default().answered_at = None;
            io.etcd(Caller::Membership(host), EtcdOp::IsMember { host });
        }
    }

    pub fn handle_etcd(&mut self, io: &mut Io, detector: &mut FailureDetector, host: Incarnation, reply: &EtcdReply) {
        let Some(outsider) = self.outsiders.get_mut(&host) else { return };
        outsider.answered_at = Some(io.now());
        let EtcdReply::IsMember(is_listed) = *reply else { return };
        if outsider.is_listed.replace(is_listed) != Some(is_listed) {
            self.has_changed = true;
            if is_listed { drop(self.lapses.remove(&host)) } else { self.suspect(io, detector, host, None) }
        }
    }

    /// A host that is leaving is given up at once, as it is when etcd drops one that has announced it.
    pub fn handle_probe_reply(&mut self, host: Incarnation, is_leaving: bool) {
        if is_leaving {
            self.has_changed |= self.lapses.remove(&host).is_some();
        } else if let Some(lapse) = self.lapses.get_mut(&host) {
            lapse.has_answered = true;
        }
    }

    pub fn tick(&mut self, io: &mut Io, detector: &mut FailureDetector) {
        let now = io.now();
        self.outsiders.retain(|_, outsider| outsider.answered_at.is_none_or(|at| now.since(at) < FORGET_OUTSIDER));
        for (host, lapse) in &mut self.lapses {
            lapse.ticks += 1;
            self.has_changed |= lapse.ticks == EXPIRED_LEASE_TICKS && !lapse.is_silent;
            let is_due = detector.is_awaited(*host) || lapse.ticks.is_multiple_of(IDLE_TICKS);
            if is_due && !lapse.is_silent {
                probe(io, detector, *host);
            }
        }
        let matters = |host: &Incarnation, lapse: &Lapse| lapse.member.is_some() || self.outsiders.contains_key(host);
        self.lapses.retain(|host, lapse| lapse.ticks < EXPIRED_LEASE_TICKS && matters(host, lapse));
    }

    /// Takes in the detector's verdicts, and says whether any host's liveness may have changed since the last review.
    pub fn review(&mut self, detector: &FailureDetector) -> bool {
        for (host, lapse) in &mut self.lapses {
            let is_silent = detector.is_silent(*host, Patience::Log);
            self.has_changed |= std::mem::replace(&mut lapse.is_silent, is_silent) != is_silent;
        }
        std::mem::take(&mut self.has_changed)
    }
}

fn probe(io: &mut Io, detector: &mut FailureDetector, host: Incarnation) {
    detector.asked(host);
    io.send(host, Message::Probe);
}
