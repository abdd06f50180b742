//! The other hosts of the pool, and which of them answer.
//!
//! A late answer proves nothing, since a home may be waiting for the array. It only starts a probe, and a host is
//! judged by how long it leaves that unanswered.

use crate::placement::Placement;
use crate::{Message, Pool};
use blockpool_block::{Incarnation, Member, Set, Time};
use std::collections::BTreeMap;

/// A request this old starts a probe.
pub const PROBE_AFTER_TICKS: u32 = 2;
/// A search soon passes a silent host by, since that costs one array read at most.
const SILENT_TICKS: u32 = 2;
/// Moving a host's pages to other homes costs many, so that waits longer.
const ABSENT_TICKS: u32 = 5;
const GREETINGS_PER_TICK: usize = 8;

pub struct Peers {
    me: Incarnation,
    members: Set<Incarnation>,
    /// Over the members that aren't leaving.
    pub directory: Placement,
    /// Over those of them that aren't absent.
    pub homes: Placement,
    /// For how many ticks each probe has gone unanswered.
    probes: BTreeMap<Incarnation, u32>,
    /// New members. Telling them of this host's room also makes the links, which a storm's first reads would wait for.
    to_greet: Vec<Incarnation>,
}

impl Peers {
    pub fn new(me: Incarnation) -> Peers {
        let alone = || Placement::new(std::iter::empty(), me);
        Peers {
            me,
            members: Set::default(),
            directory: alone(),
            homes: alone(),
            probes: BTreeMap::new(),
            to_greet: Vec::new(),
        }
    }

    pub fn is_member(&self, host: Incarnation) -> bool {
        host == self.me || self.members.contains(&host)
    }

    /// Whether a search should wait for this host.
    pub fn answers(&self, host: Incarnation) -> bool {
        self.is_member(host) && self.probes.get(&host).is_none_or(|ticks| *ticks < SILENT_TICKS)
    }

    pub fn is_absent(&self, host: Incarnation) -> bool {
        !self.is_member(host) || self.probes.get(&host).is_some_and(|ticks| *ticks >= ABSENT_TICKS)
    }

    pub fn is_probing(&self) -> bool {
        !self.probes.is_empty() || !self.to_greet.is_empty()
    }

    fn place_homes(&mut self) {
        let present = self.directory.hosts().iter().copied().filter(|host| !self.is_absent(*host));
        self.homes = Placement::new(present, self.me);
    }
}

impl Pool {
    /// Those of this host's cell.
    pub fn handle_members(&mut self, now: Time, members: &[Member]) {
        self.set_time(now);
        if !self.config.sharing {
            return;
        }
        let peers = &mut self.peers;
        let cell = || members.iter().map(|member| member.id);
        peers.to_greet.extend(cell().filter(|host| *host != peers.me && !peers.members.contains(host)));
        peers.members = cell().collect();
        peers.to_greet.retain(|host| peers.members.contains(host));
        peers.probes.retain(|host, _| peers.members.contains(host));
        let staying = members.iter().filter(|member| !member.leaving);
        let directory = Placement::new(staying.map(|member| member.id), peers.me);
        if directory.hosts() != peers.directory.hosts() {
            let former = std::mem::replace(&mut peers.directory, directory);
            self.rebuild_directory(former);
        }
        self.route_around_absent();
    }

    pub fn handle_link_down(&mut self, now: Time, peer: Incarnation) {
        self.set_time(now);
        if peer != self.config.me && !self.peers.is_absent(peer) {
            self.peers.probes.insert(peer, ABSENT_TICKS);
            // The link may be back at once, and until then this host's pages are read from the array again.
            self.send(peer, Message::Ping);
            self.route_around_absent();
        }
    }

    pub(crate) fn probe(&mut self, peer: Incarnation) {
        if peer != self.config.me && self.peers.is_member(peer) && !self.peers.probes.contains_key(&peer) {
            self.peers.probes.insert(peer, 0);
            self.send(peer, Message::Ping);
        }
    }

    pub(crate) fn handle_pong(&mut self, from: Incarnation) {
        if self.peers.probes.remove(&from).is_some_and(|ticks| ticks >= ABSENT_TICKS) {
            self.peers.place_homes();
            self.claim_again_at(from);
        }
    }

    pub(crate) fn tick_probes(&mut self) {
        for _ in 0..GREETINGS_PER_TICK.min(self.peers.to_greet.len()) {
            let drawn = self.random.below(self.peers.to_greet.len() as u64) as usize;
            let peer = self.peers.to_greet.swap_remove(drawn);
            self.send(peer, Message::Update { changes: Vec::new(), room: self.room() });
            // The update makes only the bulk lane's link.
            self.send(peer, Message::Pong);
        }
        self.peers.probes.values_mut().for_each(|ticks| *ticks += 1);
        let probes = self.peers.probes.clone();
        for (peer, ticks) in &probes {
            if *ticks < ABSENT_TICKS || ticks.is_multiple_of(ABSENT_TICKS) {
                self.send(*peer, Message::Ping);
            }
        }
        if probes.values().any(|ticks| *ticks == ABSENT_TICKS) {
            self.route_around_absent();
        }
    }

    fn route_around_absent(&mut self) {
        self.peers.place_homes();
        self.abandon_silent_requests();
        self.redirect_asks();
    }
}
