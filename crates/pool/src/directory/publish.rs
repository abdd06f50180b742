//! Tells the directory's shards which primaries this host holds.

use crate::io::Io;
use crate::members::{Members, Placement};
use crate::message::{Change, Message};
use blockpool_block::{Incarnation, Store};
use std::collections::BTreeMap;
use std::ops::Bound;

/// This many changes for one shard are sent without waiting for its turn.
const UPDATE_CHANGES: usize = 512;
/// Shards take turns, so that a larger pool has later updates and not more of them.
const UPDATES_PER_TICK: usize = 16;
const RESCAN_SLOTS_PER_TICK: usize = 1 << 16;
/// After more changes of membership than this in one rescan, every primary is claimed again.
const MAX_FORMER_PLACEMENTS: usize = 4;

pub struct Publisher {
    store: Store,
    sharing: bool,
    /// Not yet sent, by the shard's host.
    changes: BTreeMap<Incarnation, Vec<(u64, Change)>>,
    last_updated: Option<Incarnation>,
    rescan: Option<Rescan>,
}

/// A walk over the store, to claim again the primaries that the directory may not know.
#[derive(Default)]
struct Rescan {
    next_slot: usize,
    former: Vec<Placement>,
    /// Hosts that were out of reach, and may have missed updates.
    returned: Vec<Incarnation>,
}

impl Rescan {
    fn concerns(&self, key: u64, owner: Incarnation) -> bool {
        let has_lost_track = self.former.len() > MAX_FORMER_PLACEMENTS;
        let has_moved = || self.former.iter().any(|former| former.owner(key) != owner);
        has_lost_track || self.returned.contains(&owner) || has_moved()
    }
}

impl Publisher {
    pub fn new(store: Store, sharing: bool) -> Publisher {
        Publisher { store, sharing, changes: BTreeMap::new(), last_updated: None, rescan: None }
    }

    pub fn is_idle(&self) -> bool {
        self.changes.is_empty() && self.rescan.is_none()
    }

    /// How many primaries this host offers to take. Blocks in room that dirty data soon takes back would only be passed on.
    pub fn room(&self) -> u32 {
        self.store.lasting_room_blocks().try_into().unwrap_or(u32::MAX)
    }

    pub fn publish(&mut self, io: &mut Io, members: &Members, key: u64, change: Change) {
        if !self.sharing {
            return;
        }
        let owner = members.directory().owner(key);
        let changes = self.changes.entry(owner).or_default();
        changes.push((key, change));
        if changes.len() >= UPDATE_CHANGES {
            self.send_update(io, owner);
        }
    }

    /// Claims again, over the next ticks, each primary whose entry was on another host in this placement.
    pub fn publish_moved(&mut self, former: Placement) {
        let rescan = self.rescan.get_or_insert_default();
        rescan.next_slot = 0;
        if rescan.former.len() <= MAX_FORMER_PLACEMENTS {
            rescan.former.push(former);
        }
    }

    /// Claims again, over the next ticks, each primary whose entry is on this host.
    pub fn publish_again_to(&mut self, owner: Incarnation) {
        let rescan = self.rescan.get_or_insert_default();
        if !rescan.returned.contains(&owner) {
            rescan.returned.push(owner);
            rescan.next_slot = 0;
        }
    }

    pub fn continue_rescan(&mut self, io: &mut Io, members: &Members) {
        let Some(mut rescan) = self.rescan.take() else { return };
        let Some(keys) = self.store.primary_keys(rescan.next_slot, RESCAN_SLOTS_PER_TICK) else { return };
        for key in keys.into_iter().filter(|key| rescan.concerns(*key, members.directory().owner(*key))) {
            io.stats.blocks_claimed_again += 1;
            self.publish(io, members, key, Change::Claim);
        }
        rescan.next_slot += RESCAN_SLOTS_PER_TICK;
        self.rescan = Some(rescan);
    }

    pub fn send_some_updates(&mut self, io: &mut Io) {
        for _ in 0..UPDATES_PER_TICK {
            let after = self.last_updated.map_or(Bound::Unbounded, Bound::Excluded);
            let mut in_turn = self.changes.range((after, Bound::Unbounded)).chain(&self.changes);
            let Some((&owner, _)) = in_turn.next() else { break };
            self.last_updated = Some(owner);
            self.send_update(io, owner);
        }
    }

    fn send_update(&mut self, io: &mut Io, owner: Incarnation) {
        let changes = self.changes.remove(&owner).unwrap_or_default();
        io.send(owner, Message::Update { changes, room: self.room() });
    }
}
