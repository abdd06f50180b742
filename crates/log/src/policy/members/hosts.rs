//! All that a host believes about the other hosts.

use super::membership::{Liveness, Membership};
use super::peers::PeerSet;
use crate::interface::io::Io;
use blockpool_block::{Incarnation, Time};

pub(crate) struct Hosts {
    pub membership: Membership,
    pub peers: PeerSet,
    /// This host has been told to stop in good order.
    pub this_host_is_leaving: bool,
}

impl Hosts {
    pub fn new(me: Incarnation, replicas: usize) -> Hosts {
        let peers = PeerSet::new(me, replicas);
        Hosts { membership: Membership::default(), peers, this_host_is_leaving: false }
    }

    pub fn liveness(&self, host: Incarnation) -> Liveness {
        self.membership.liveness(host)
    }

    /// Keeps `liveness` fresh for a host of another cell. Call for as long as something depends on that host.
    pub fn look_up(&mut self, io: &mut Io, host: Incarnation) {
        let now = io.now();
        self.membership.look_up(io, now, host);
    }

    pub fn is_link_down(&self, now: Time, host: Incarnation) -> bool {
        self.peers.is_down(now, host)
    }

    /// Whether any of these peers is silent, or about to stop or to be powered off.
    pub fn any_is_failing(&self, peers: &[Incarnation]) -> bool {
        peers.iter().any(|peer| self.peers.is_failing(*peer))
    }

    /// Whether all of these peers have granted room for another write.
    pub fn all_give_credit(&mut self, peers: &[Incarnation]) -> bool {
        peers.iter().all(|peer| {
            let link = self.peers.link(*peer);
            link.spent < link.credit
        })
    }
}
