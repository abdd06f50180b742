//! The other hosts of the pool, and which of them answer.
//!
//! A late answer proves nothing, since a home may be waiting for the array. It only starts a probe, and a host is
//! judged by how long it leaves that unanswered. One that does answer may still turn out to be among the `laggards`.

use crate::laggards::Laggards;
use crate::placement::Placement;
use crate::{Message, Pool};
use blockpool_block::{Incarnation, Member, Set, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A request this old starts a probe.
pub const PROBE_AFTER_TICKS: u32 = 2;
/// A search soon passes a silent host by, since that costs one array read at most.
const SILENT_TICKS: u32 = 2;
/// Moving a host's pages to other homes costs many, so that waits longer.
const ABSENT_TICKS: u32 = 5;
const GREETINGS_PER_TICK: usize = 8;
/// How many hosts those under watch are compared with.
const WITNESSES: usize = 2;

pub struct Peers {
    me: Incarnation,
    members: Set<Incarnation>,
    /// Over the members that aren't leaving.
    pub directory: Placement,
    /// Over those of them that aren't avoided.
    pub homes: Placement,
    /// For how many ticks each probe has gone unanswered.
    probes: BTreeMap<Incarnation, u32>,
    laggards: Laggards,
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
            laggards: Laggards::default(),
            to_greet: Vec::new(),
        }
    }

    pub fn is_member(&self, host: Incarnation) -> bool {
        host == self.me || self.members.contains(&host)
    }

    /// Whether a search should wait for this host.
    pub fn answers(&self, host: Incarnation) -> bool {
        let is_silent = self.probes.get(&host).is_some_and(|ticks| *ticks >= SILENT_TICKS);
        self.is_member(host) && !is_silent && !self.laggards.contains(host)
    }

    pub fn is_absent(&self, host: Incarnation) -> bool {
        !self.is_member(host) || self.probes.get(&host).is_some_and(|ticks| *ticks >= ABSENT_TICKS)
    }

    /// Whether its pages have other homes for now.
    pub fn is_avoided(&self, host: Incarnation) -> bool {
        self.is_absent(host) || self.laggards.contains(host)
    }

    pub fn homes_passed_by(&self) -> u64 {
        self.laggards.times_found()
    }

    pub fn is_probing(&self) -> bool {
        !self.probes.is_empty() || !self.to_greet.is_empty() || !self.laggards.is_idle()
    }

    /// The homes that follow this host, so that each is a witness for equally many.
    fn witnesses(&self) -> Vec<Incarnation> {
        let homes = self.homes.hosts();
        let (before, after) = homes.split_at(homes.iter().position(|host| *host == self.me).unwrap_or(0));
        after.iter().chain(before).copied().filter(|host| *host != self.me).take(WITNESSES).collect()
    }

    fn place_homes(&mut self) {
        let present = self.directory.hosts().iter().copied().filter(|host| !self.is_avoided(*host));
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
        peers.laggards.keep_only(&peers.members);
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
            self.ping(peer);
            self.route_around_absent();
        }
    }

    pub(crate) fn probe(&mut self, peer: Incarnation) {
        if peer != self.config.me && self.peers.is_member(peer) && !self.peers.probes.contains_key(&peer) {
            self.peers.probes.insert(peer, 0);
            self.peers.laggards.watch(peer);
            self.ping(peer);
        }
    }

    pub(crate) fn time_answer(&mut self, home: Incarnation, asked_at: Time) {
        let own_wait = self.expected_array_wait();
        self.peers.laggards.ask_answered(home, self.now.since(asked_at), own_wait);
    }

    fn ping(&mut self, peer: Incarnation) {
        self.send(peer, Message::Ping { asked_at: self.now });
    }

    pub(crate) fn handle_pong(&mut self, from: Incarnation, asked_at: Time, array_wait: Duration) {
        let own_wait = self.expected_array_wait();
        self.peers.laggards.answered(self.now, from, asked_at, array_wait, own_wait);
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
            self.send(peer, Message::Pong { asked_at: Time::default(), array_wait: self.array_wait() });
        }
        self.peers.probes.values_mut().for_each(|ticks| *ticks += 1);
        let probes = self.peers.probes.clone();
        let is_absent = |host| probes.get(&host).is_some_and(|ticks| *ticks >= ABSENT_TICKS);
        let witnesses = self.peers.witnesses();
        let mut to_ping = BTreeSet::from_iter(self.peers.laggards.begin_round(self.now, &witnesses, is_absent));
        let is_due = |ticks: u32| ticks < ABSENT_TICKS || ticks.is_multiple_of(ABSENT_TICKS);
        to_ping.extend(probes.iter().filter(|(_, ticks)| is_due(**ticks)).map(|(peer, _)| *peer));
        to_ping.into_iter().for_each(|peer| self.ping(peer));

        let recovered = self.peers.laggards.review(self.now);
        if recovered.is_some() || probes.values().any(|ticks| *ticks == ABSENT_TICKS) {
            self.route_around_absent();
        }
        recovered.into_iter().flatten().for_each(|peer| self.claim_again_at(peer));
    }

    fn route_around_absent(&mut self) {
        self.peers.place_homes();
        self.abandon_silent_requests();
        self.redirect_asks();
    }
}
