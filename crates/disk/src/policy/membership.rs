//! Which hosts of this cell are alive, judged by etcd's membership and by whether they answer probes.
//!
//! Leases also lapse when etcd itself is slow. So a host that it drops is probed, and keeps its place while it answers.

use crate::interface::message::Message;
use crate::runtime::io::Io;
use blockpool_block::{Cell, CellMembers, FailureDetector, IDLE_TICKS, Incarnation, Member, Patience};
use std::collections::BTreeMap;

/// A host that answers but stays out of etcd can finish no takeover, and so must not be relied on for ever.
const LAPSE_TICKS: u64 = 300;

#[derive(Default)]
pub(crate) struct Membership {
    cell: Cell,
    listed: BTreeMap<Incarnation, Member>,
    /// The hosts that etcd has dropped, and for how many ticks.
    lapsed: BTreeMap<Incarnation, (Member, u64)>,
}

impl Membership {
    pub fn cells(&self) -> usize {
        self.cell.count()
    }

    pub fn has_lapsed(&self, host: Incarnation) -> bool {
        self.lapsed.contains_key(&host)
    }

    /// In order of id.
    pub fn members(&self, detector: &FailureDetector) -> Vec<Member> {
        let lapsed = self.lapsed.values().map(|(member, _)| member);
        let answering = lapsed.filter(|member| !detector.is_silent(member.id, Patience::Log));
        let mut members: Vec<Member> = self.listed.values().chain(answering).cloned().collect();
        members.sort_by_key(|member| member.id);
        members
    }

    pub fn handle_members(&mut self, io: &Io, detector: &mut FailureDetector, CellMembers { cell, list }: CellMembers) {
        let before = std::mem::replace(&mut self.listed, list.into_iter().map(|member| (member.id, member)).collect());
        for member in before.into_values().filter(|member| !member.leaving && !self.listed.contains_key(&member.id)) {
            probe(io, detector, member.id);
            self.lapsed.insert(member.id, (member, 0));
        }
        self.cell = cell;
        let is_back = |id: &Incarnation| {
            self.listed.range(Incarnation { run: 0, ..*id }..=Incarnation { run: u32::MAX, ..*id }).next().is_some()
        };
        self.lapsed.retain(|id, _| cell.contains(id.host) && !is_back(id));
    }

    pub fn give_up(&mut self, host: Incarnation) {
        self.lapsed.remove(&host);
    }

    /// Returns whether the members may have changed.
    pub fn tick(&mut self, io: &Io, detector: &mut FailureDetector) -> bool {
        let had_lapses = !self.lapsed.is_empty();
        self.lapsed.retain(|host, (_, ticks)| {
            *ticks += 1;
            let is_urgent = detector.is_awaited(*host) && !detector.is_silent(*host, Patience::Log);
            if is_urgent || ticks.is_multiple_of(IDLE_TICKS) {
                probe(io, detector, *host);
            }
            *ticks < LAPSE_TICKS
        });
        had_lapses
    }
}

fn probe(io: &Io, detector: &mut FailureDetector, host: Incarnation) {
    if host != io.me {
        detector.asked(host);
        io.send(host, Message::Probe);
    }
}
