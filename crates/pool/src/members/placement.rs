//! Which host a key belongs to: fixed slots, assigned by rendezvous hashing.

use blockpool_block::{Incarnation, mix};
use std::cell::Cell;

const SLOTS: usize = 1 << 14;
const UNKNOWN: u16 = u16::MAX;

pub struct Placement {
    hosts: Vec<Incarnation>,
    /// Filled on first use, so that a change of membership costs little.
    owners: Vec<Cell<u16>>,
}

impl Placement {
    /// With no hosts, everything belongs to `fallback`.
    pub fn new(hosts: impl Iterator<Item = Incarnation>, fallback: Incarnation) -> Placement {
        let mut hosts: Vec<Incarnation> = hosts.take(UNKNOWN.into()).collect();
        if hosts.is_empty() {
            hosts.push(fallback);
        }
        Placement { hosts, owners: vec![Cell::new(UNKNOWN); SLOTS] }
    }

    pub fn hosts(&self) -> &[Incarnation] {
        &self.hosts
    }

    pub fn owner(&self, key: u64) -> Incarnation {
        let slot = slot_of(key);
        if self.owners[slot].get() == UNKNOWN {
            let best = (0..self.hosts.len()).max_by_key(|index| score(self.hosts[*index], slot));
            self.owners[slot].set(best.unwrap_or(0) as u16);
        }
        self.hosts[usize::from(self.owners[slot].get())]
    }

    /// The owner if there were only these hosts.
    pub fn owner_among(&self, key: u64, is_candidate: impl Fn(Incarnation) -> bool) -> Option<Incarnation> {
        self.hosts.iter().copied().filter(|host| is_candidate(*host)).max_by_key(|host| score(*host, slot_of(key)))
    }
}

fn slot_of(key: u64) -> usize {
    (key >> 24) as usize % SLOTS
}

/// By host and not by incarnation, so that a restart moves no other host's slots.
fn score(id: Incarnation, slot: usize) -> (u64, u32) {
    (mix((u64::from(id.host.0) << 32) | slot as u64), id.run)
}
