//! Membership, which hosts learn late, and which may be wrong.

use super::{Cluster, machine_of};
use crate::queue::{MILLISECOND, Nanos, SECOND};
use blockpool_block::{HostId, Incarnation, Member};
use blockpool_host::Input;
use std::collections::BTreeMap;
use std::rc::Rc;

/// How long after its last renewal etcd ends a lease.
const LEASE: Nanos = 2400 * MILLISECOND;

#[derive(Default)]
pub(super) struct Members {
    list: BTreeMap<HostId, Member>,
    version: u64,
    unpublished_changes: u64,
}

pub(super) enum Event {
    Join(Incarnation),
    Expire(Incarnation),
    Publish,
    Arrive { to: Incarnation, version: u64, list: Rc<Vec<Member>> },
}

impl Cluster {
    /// Takes a live host out of the membership for a while.
    pub fn disown(&mut self, machine: usize, span: Nanos) {
        if let Some(host) = self.machines[machine].incarnation() {
            self.schedule(self.now, Event::Expire(host));
            self.join(host, self.now + span);
        }
    }

    pub(super) fn join(&mut self, host: Incarnation, at: Nanos) {
        let at = at.max(self.machines[machine_of(host)].etcd_cut_until) + self.setup.etcd_latency;
        self.schedule(at, Event::Join(host));
    }

    pub(super) fn expire(&mut self, host: Incarnation) {
        let at = self.now + self.dice.between(LEASE / 2, LEASE);
        self.schedule(at, Event::Expire(host));
    }

    /// The host won't renew its lease for this long.
    pub(super) fn fall_silent(&mut self, host: Incarnation, span: Nanos) {
        if span > LEASE {
            self.expire(host);
            self.join(host, self.now + span);
        }
    }

    fn schedule(&mut self, at: Nanos, event: Event) {
        self.events.push(at, super::Event::Members(event));
    }

    pub(super) fn handle_members(&mut self, event: Event) {
        match event {
            Event::Join(id) if self.is_alive(id) => {
                let domain = format!("rack-{}", machine_of(id) % self.setup.domains);
                let leaving = self.machines[machine_of(id)].is_leaving();
                let member = Member { id, domain, memory_bytes: self.setup.memory_bytes as u64, leaving };
                self.members.list.insert(id.host, member);
                self.count_change();
            }
            Event::Expire(id) if self.members.list.get(&id.host).is_some_and(|member| member.id == id) => {
                self.members.list.remove(&id.host);
                self.count_change();
            }
            Event::Join(_) | Event::Expire(_) => {}
            Event::Publish => self.publish(),
            Event::Arrive { to, version, list } => {
                if let Some(process) = self.process(to).filter(|process| process.members_version < version) {
                    process.members_version = version;
                    self.deliver(to, Input::Members(list.to_vec()));
                }
            }
        }
    }

    fn count_change(&mut self) {
        self.members.unpublished_changes += 1;
        if self.members.unpublished_changes == 1 {
            self.schedule(self.now, Event::Publish);
        }
    }

    fn publish(&mut self) {
        self.members.version += 1;
        let changes = std::mem::take(&mut self.members.unpublished_changes);
        let list = Rc::new(Vec::from_iter(self.members.list.values().cloned()));
        for machine in 0..self.machines.len() {
            let Some(to) = self.machines[machine].incarnation() else { continue };
            self.machines[machine].traffic.member_changes += changes;
            let mut at = self.now.max(self.machines[machine].etcd_cut_until) + self.about(self.setup.etcd_latency);
            if self.dice.percent(self.weather.late_members) {
                at += self.dice.span(10 * MILLISECOND, 5 * SECOND);
            }
            self.schedule(at, Event::Arrive { to, version: self.members.version, list: list.clone() });
        }
    }
}
