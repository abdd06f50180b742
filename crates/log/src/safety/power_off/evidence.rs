//! The test that comes before a power-off: does every disk that relies on the host have its whole log elsewhere?

use super::facts::HostFacts;
use super::orders::PowerOffOrders;
use crate::interface::io::Io;
use crate::interface::message::Message;
use crate::safety::metadata::record::Record;
use blockpool_block::Incarnation;
use std::collections::BTreeSet;

/// The facts, and which hosts have answered since the orders in them were read. An earlier answer proves nothing,
/// since a whole order for that host may have come and gone after it.
pub(crate) struct Evidence {
    facts: Box<HostFacts>,
    roll_call: u64,
    answered: BTreeSet<Incarnation>,
}

impl Evidence {
    /// Begins the roll call.
    pub fn new(io: &mut Io, facts: Box<HostFacts>) -> Evidence {
        let evidence = Evidence { facts, roll_call: io.serial(), answered: BTreeSet::new() };
        evidence.call_the_silent(io);
        evidence
    }

    /// Begins again, because the orders have changed.
    pub fn renew(mut self, io: &mut Io, orders: PowerOffOrders) -> Evidence {
        self.facts.orders = orders;
        Evidence::new(io, self.facts)
    }

    pub fn facts(&self) -> &HostFacts {
        &self.facts
    }

    /// Calls the host itself, and the other hosts with replicas that have yet to answer.
    pub fn call_the_silent(&self, io: &mut Io) {
        let replica_hosts = self.facts.records.iter().flat_map(Record::replica_hosts);
        let hosts: BTreeSet<_> = replica_hosts.chain([self.facts.host]).collect();
        for host in hosts.difference(&self.answered) {
            io.send(*host, Message::RollCall { number: self.roll_call });
        }
    }

    pub fn handle_answer(&mut self, from: Incarnation, number: u64) {
        if number == self.roll_call {
            self.answered.insert(from);
        }
    }

    /// The disks whose log a power-off might destroy.
    pub fn at_risk(&self) -> impl Iterator<Item = &Record> {
        self.facts.records.iter().filter(|record| record.is_lost_without(self.facts.host, |host| self.is_copy(host)))
    }

    fn is_copy(&self, host: Incarnation) -> bool {
        let (has_answered, is_under_order) = (self.answered.contains(&host), self.facts.orders.cover(host));
        if planted!(SilentHostIsCopy) {
            return !is_under_order;
        }
        if planted!(OrderedHostIsCopy) {
            return has_answered;
        }
        has_answered && !is_under_order
    }

    /// Whether a live host is running an agent for it already. Power switches often allow only one login.
    pub fn is_in_other_hands(&self) -> bool {
        let HostFacts { orders, host, members, .. } = &*self.facts;
        orders.issuers(host.host).iter().any(|issuer| members.contains(issuer))
    }
}
