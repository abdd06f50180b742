//! Power-off orders. They share one key in etcd, under no lease, so every change is a compare-and-swap over them all.

use crate::interface::ids::Revision;
use blockpool_block::{HostId, Incarnation};
use serde::{Deserialize, Serialize};

/// Says that a host may lose its power at any moment. It names no incarnation, since a restart doesn't stop an agent.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PowerOffOrder {
    pub host: HostId,
    /// The hosts that have started an agent for it, and have not said how that ended.
    pub issuers: Vec<Incarnation>,
    /// The orders' revision when an agent last failed. Its command may still have reached the power switch.
    pub failed_at: Option<Revision>,
}

/// All orders, as they were at one revision. That is 0 if there has never been one.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct PowerOffOrders {
    pub revision: Revision,
    pub list: Vec<PowerOffOrder>,
}

/// How an issuer's part in an order ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Ending {
    /// By an agent that was started after this revision of the orders.
    ConfirmedOff(Revision),
    AgentFailed,
    AgentNotStarted,
}

impl PowerOffOrders {
    pub fn of(&self, host: HostId) -> Option<&PowerOffOrder> {
        self.list.iter().find(|order| order.host == host)
    }

    pub fn cover(&self, host: Incarnation) -> bool {
        self.of(host.host).is_some()
    }

    /// The list after the operator's word that the host is off.
    pub fn without(&self, host: HostId) -> Vec<PowerOffOrder> {
        self.list.iter().filter(|order| order.host != host).cloned().collect()
    }

    pub(crate) fn issuers(&self, host: HostId) -> &[Incarnation] {
        self.of(host).map_or(&[], |order| &order.issuers)
    }

    /// The list with one more agent for the host, under a new order or the one that stands.
    pub(crate) fn with_issuer(&self, host: HostId, issuer: Incarnation) -> Vec<PowerOffOrder> {
        let mut list = self.list.clone();
        match list.iter_mut().find(|order| order.host == host) {
            Some(order) => order.issuers.push(issuer),
            None => list.push(PowerOffOrder { host, issuers: vec![issuer], failed_at: None }),
        }
        list
    }

    /// The list after an issuer's part has ended. An order goes once no agent can cut the power any more.
    pub(crate) fn after(&self, host: HostId, issuer: Incarnation, ending: Ending) -> Vec<PowerOffOrder> {
        if planted!(FailedAgentEndsOrder) && ending == Ending::AgentFailed {
            return self.after(host, issuer, Ending::AgentNotStarted);
        }
        let mut list = self.list.clone();
        if let Some(order) = list.iter_mut().find(|order| order.host == host) {
            let was_issuer = order.issuers.contains(&issuer);
            order.issuers.retain(|other| *other != issuer);
            match ending {
                Ending::ConfirmedOff(since) => order.failed_at = order.failed_at.filter(|at| *at >= since),
                Ending::AgentFailed if was_issuer => order.failed_at = Some(self.revision),
                Ending::AgentFailed | Ending::AgentNotStarted => {}
            }
        }
        list.retain(|order| !order.issuers.is_empty() || order.failed_at.is_some());
        list
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOST: HostId = HostId(0);
    const FIRST: Incarnation = Incarnation { host: HostId(1), run: 1 };
    const SECOND: Incarnation = Incarnation { host: HostId(2), run: 1 };

    fn change(orders: &mut PowerOffOrders, change: impl Fn(&PowerOffOrders) -> Vec<PowerOffOrder>) {
        *orders = PowerOffOrders { revision: Revision(orders.revision.0 + 1), list: change(orders) };
    }

    #[test]
    fn an_order_outlasts_an_issuer_that_never_reports() {
        let mut orders = PowerOffOrders::default();
        change(&mut orders, |orders| orders.with_issuer(HOST, FIRST));
        change(&mut orders, |orders| orders.with_issuer(HOST, SECOND));
        change(&mut orders, |orders| orders.after(HOST, SECOND, Ending::ConfirmedOff(orders.revision)));
        assert_eq!(orders.issuers(HOST), [FIRST]);
        assert_eq!(orders.without(HOST), []);
    }

    #[test]
    fn a_failure_is_settled_only_by_an_agent_that_was_started_after_it() {
        let mut orders = PowerOffOrders::default();
        change(&mut orders, |orders| orders.with_issuer(HOST, FIRST));
        change(&mut orders, |orders| orders.with_issuer(HOST, SECOND));
        let before_the_failure = orders.revision;
        change(&mut orders, |orders| orders.after(HOST, FIRST, Ending::AgentFailed));
        change(&mut orders, |orders| orders.after(HOST, SECOND, Ending::ConfirmedOff(before_the_failure)));
        assert!(orders.of(HOST).is_some());
        change(&mut orders, |orders| orders.with_issuer(HOST, FIRST));
        assert_eq!(orders.after(HOST, FIRST, Ending::AgentNotStarted).len(), 1);
        assert_eq!(orders.after(HOST, FIRST, Ending::ConfirmedOff(orders.revision)), []);
    }

    #[test]
    fn an_agent_that_fails_after_the_operators_word_brings_no_order_back() {
        assert_eq!(PowerOffOrders::default().after(HOST, FIRST, Ending::AgentFailed), []);
    }
}
