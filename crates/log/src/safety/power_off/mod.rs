//! When the fence agent may power a host off (R20).
//!
//! A power-off is a crash: it destroys the logs in that host's memory. So it needs an *order* in etcd, which is placed
//! only for a host that is silent everywhere and whose logs all have copies on hosts that answer. While the order
//! stands, that host counts as no copy and is given no new log.

pub mod case;
pub mod evidence;
pub mod facts;
pub mod orders;

use crate::interface::agent::FenceAgent;
use crate::interface::etcd::{EtcdOp, EtcdReply};
use crate::interface::io::{Caller, Io};
use blockpool_block::{ArrayError, ArrayResult, HostId, Incarnation, Time};
use case::Case;
use orders::PowerOffOrders;
use std::collections::BTreeMap;
use std::time::Duration;

/// How often the orders are read while there are any. Nobody is told of an order's end.
const READ_ORDERS_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct PowerOffs {
    me: Incarnation,
    agent: Option<FenceAgent>,
    cases: BTreeMap<HostId, Case>,
    /// The latest that this host has seen. They may be old: a swap that depends on them checks their revision.
    orders: PowerOffOrders,
    /// None while they are being read.
    read_orders_at: Option<Time>,
}

impl PowerOffs {
    pub fn new(me: Incarnation, agent: Option<FenceAgent>) -> PowerOffs {
        let (cases, orders) = Default::default();
        PowerOffs { me, agent, cases, orders, read_orders_at: Some(Time::default()) }
    }

    pub fn orders(&self) -> &PowerOffOrders {
        &self.orders
    }

    /// The hosts that must be given no new log.
    pub fn hosts_under_order(&self) -> Vec<HostId> {
        if planted!(OrderedHostTakesLog) {
            return Vec::new();
        }
        self.orders.list.iter().map(|order| order.host).collect()
    }

    /// A host that exited now would leave an order that only the operator can end.
    pub fn is_busy(&self) -> bool {
        self.cases.values().any(Case::may_be_issuer)
    }

    /// A takeover has tried to fence one of this host's sessions.
    pub fn handle_fence_result(&mut self, io: &mut Io, host: HostId, result: &ArrayResult) {
        if planted!(StillWritingIsSilent) && matches!(result, Err(ArrayError::StillWriting { .. })) {
            return self.open_case(io, host);
        }
        match result {
            Err(ArrayError::Silent) => self.open_case(io, host),
            Ok(_) | Err(ArrayError::StillWriting { .. }) => self.call_off(host),
            Err(_) => {}
        }
    }

    fn open_case(&mut self, io: &mut Io, host: HostId) {
        if let Some(agent) = self.agent.filter(|_| host != self.me.host) {
            self.cases.entry(host).or_insert_with(|| Case::open(io, self.me, host, agent));
        }
    }

    /// Any message shows that its sender is alive.
    pub fn heard_from(&mut self, host: Incarnation) {
        if planted!(OrderDespiteAnswer) {
            return;
        }
        self.call_off(host.host);
    }

    fn call_off(&mut self, host: HostId) {
        self.cases.entry(host).and_modify(Case::call_off);
    }

    pub fn handle_roll_call_reply(&mut self, io: &mut Io, from: Incarnation, number: u64) {
        self.cases.values_mut().for_each(|case| case.handle_answer(io, from, number));
    }

    /// Takes the orders from any answer of etcd's that has them. True if they are news.
    pub fn observe(&mut self, reply: &EtcdReply) -> bool {
        let orders = match reply {
            EtcdReply::Orders(orders) => orders,
            EtcdReply::HostFacts(facts) => &facts.orders,
            _ => return false,
        };
        let is_news = orders.revision > self.orders.revision;
        if is_news {
            self.orders = orders.clone();
        }
        is_news
    }

    pub fn orders_were_read(&mut self, now: Time) {
        self.read_orders_at = Some(now + READ_ORDERS_EVERY);
    }

    pub fn handle_etcd(&mut self, io: &mut Io, host: HostId, reply: EtcdReply) {
        self.cases.entry(host).and_modify(|case| case.handle_etcd(io, reply));
    }

    pub fn handle_agent(&mut self, io: &mut Io, host: HostId, is_off: bool) {
        self.cases.entry(host).and_modify(|case| case.handle_agent(io, is_off));
    }

    pub fn step(&mut self, io: &mut Io) {
        self.cases.values_mut().for_each(|case| case.step(io));
    }

    pub fn tick(&mut self, io: &mut Io) {
        let now = io.now();
        self.cases.retain(|_, case| !case.is_over(now));
        self.cases.values_mut().for_each(|case| case.tick(io));
        if !self.orders.list.is_empty() && self.read_orders_at.take_if(|at| now >= *at).is_some() {
            io.etcd(Caller::Orders, EtcdOp::ReadOrders);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{HostFacts, Output, PowerOffOrders, Revision};
    use blockpool_block::SessionId;

    const ME: Incarnation = Incarnation { host: HostId(0), run: 1 };
    const SILENT: Incarnation = Incarnation { host: HostId(1), run: 1 };

    #[test]
    fn a_host_never_powers_itself_off_for_an_earlier_session_that_is_silent() {
        let (mut power_offs, io) =
            (PowerOffs::new(ME, Some(FenceAgent::OffOnly)), &mut Io::new(ME, Time::default(), 0));
        power_offs.handle_fence_result(io, ME.host, &Err(ArrayError::Silent));
        assert!(power_offs.cases.is_empty());
    }

    fn outputs(io: &mut Io) -> Vec<Output> {
        std::iter::from_fn(|| io.pop_output()).collect()
    }

    /// The simulator seldom hits the race that this condition closes.
    #[test]
    fn an_order_holds_only_if_its_host_is_unchanged_since_the_facts_were_read() {
        let (mut power_offs, io) =
            (PowerOffs::new(ME, Some(FenceAgent::OffOnly)), &mut Io::new(ME, Time::default(), 0));
        power_offs.handle_fence_result(io, SILENT.host, &Err(ArrayError::Silent));
        let facts = HostFacts {
            revision: Revision(7),
            host: SILENT,
            name: "silent".into(),
            sessions: vec![(SILENT, SessionId(1))],
            records: Vec::new(),
            members: vec![ME],
            orders: PowerOffOrders::default(),
        };
        power_offs.handle_etcd(io, SILENT.host, EtcdReply::HostFacts(Box::new(facts)));
        (0..20).for_each(|_| power_offs.tick(io));
        let Some(Output::Etcd { op: EtcdOp::SwapOrders { unless_changed, .. }, .. }) = outputs(io).pop() else {
            panic!("no order was proposed")
        };
        assert_eq!(unless_changed, Some((SILENT.host, Revision(7))));

        power_offs.handle_etcd(io, SILENT.host, EtcdReply::Orders(PowerOffOrders::default()));
        power_offs.step(io);
        assert!(!outputs(io).iter().any(|output| matches!(output, Output::RunAgent { .. })));
    }
}
