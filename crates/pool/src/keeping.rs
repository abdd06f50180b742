//! The blocks that this host keeps for the cluster: telling the directory, and passing on what doesn't fit.

use crate::message::{Change, MAX_BLOCKS};
use crate::placement::Placement;
use crate::{Message, Pool};
use blockpool_block::{BLOCK_BYTES, Block, Fingerprint, Incarnation, Role, Time};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

const UPDATE_CHANGES: usize = 512;
/// The directory's owners take turns, so that a larger pool has later updates and not more of them.
const UPDATES_PER_TICK: usize = 16;
const PASS_BLOCKS: usize = 64;
const REMEMBERED_PASSES: usize = 256;
const REBUILD_SLOTS_PER_TICK: usize = 1 << 16;
/// After more changes of membership than this in one rebuild, every block is claimed again.
const MAX_FORMER_PLACEMENTS: usize = 4;

#[derive(Default)]
pub struct Keeping {
    /// Not yet sent, by the directory's owner.
    changes: BTreeMap<Incarnation, Vec<(u64, Change)>>,
    last_updated: Option<Incarnation>,
    /// Evicted, and waiting to be passed on together.
    spilled: Vec<Block>,
    /// The latest that came here. Taken twice, their blocks would multiply as full hosts passed them round.
    passes: VecDeque<(Incarnation, u64)>,
    /// The hosts that last said they had room, and for how many blocks.
    room: BTreeMap<Incarnation, u32>,
    rebuild: Option<Rebuild>,
}

impl Keeping {
    pub fn is_idle(&self) -> bool {
        self.changes.is_empty() && self.spilled.is_empty() && self.rebuild.is_none()
    }
}

/// A walk over the kept blocks, to claim again those that the directory may not know.
#[derive(Default)]
struct Rebuild {
    next_slot: usize,
    former: Vec<Placement>,
    /// Owners that were out of reach, and may have missed updates.
    returned: Vec<Incarnation>,
}

impl Rebuild {
    fn concerns(&self, key: u64, owner: Incarnation) -> bool {
        self.former.len() > MAX_FORMER_PLACEMENTS
            || self.returned.contains(&owner)
            || self.former.iter().any(|former| former.owner(key) != owner)
    }
}

impl Pool {
    /// Offers a disk's own blocks, just destaged or read from the array, as clean cache.
    pub fn keep(&mut self, now: Time, blocks: Vec<Block>) {
        self.set_time(now);
        blocks.iter().for_each(|block| self.keep_block(block, Change::Claim));
    }

    /// A disk has overwritten these blocks of its own. Kept until they were evicted, they would crowd out the copies.
    pub fn give_up(&mut self, fingerprints: &[Fingerprint]) {
        for fingerprint in fingerprints.iter().filter(|fingerprint| **fingerprint != Fingerprint::ZERO) {
            let key = fingerprint.key();
            match self.store.give_up(key) {
                Some(Role::Kept) => self.tell_directory(key, Change::Withdraw),
                _ if self.store.is_pinned(fingerprint) => {}
                _ => self.tell_directory(key, Change::Overwritten),
            }
        }
    }

    pub(crate) fn handle_overwritten(&mut self, keys: &[u64]) {
        for &key in keys {
            if self.store.give_up(key) == Some(Role::Kept) {
                self.tell_directory(key, Change::Withdraw);
            }
        }
    }

    pub(crate) fn keep_block(&mut self, block: &Block, change: Change) {
        // An earlier eviction of this very block must be withdrawn before it is claimed again.
        self.collect_evicted();
        if self.store.insert(block, Role::Kept) || change != Change::Claim {
            self.tell_directory(block.fingerprint().key(), change);
        }
    }

    pub(crate) fn tell_directory(&mut self, key: u64, change: Change) {
        if !self.config.sharing {
            return;
        }
        let owner = self.peers.directory.owner(key);
        let changes = self.keeping.changes.entry(owner).or_default();
        changes.push((key, change));
        if changes.len() >= UPDATE_CHANGES {
            self.send_update(owner);
        }
    }

    pub(crate) fn handle_updated(&mut self, from: Incarnation, duplicates: &[u64], room: u32) {
        duplicates.iter().for_each(|key| self.store.demote(*key));
        self.note_room(from, room);
    }

    pub(crate) fn room(&self) -> u32 {
        self.store.room_blocks().try_into().unwrap_or(u32::MAX)
    }

    /// Whether a host with so little room should hear of others' room, before it needs it.
    pub(crate) fn is_short_of_room(&self, room: u32) -> bool {
        (room as usize) < self.store.capacity_bytes() / BLOCK_BYTES / 2
    }

    pub(crate) fn note_room(&mut self, host: Incarnation, room: u32) {
        if room > 0 && host != self.config.me && self.peers.directory.hosts().contains(&host) {
            self.keeping.room.insert(host, room);
        } else {
            self.keeping.room.remove(&host);
        }
    }

    pub(crate) fn collect_evicted(&mut self) {
        for block in self.store.take_evicted() {
            self.tell_directory(block.fingerprint().key(), Change::Withdraw);
            if !self.keeping.room.is_empty() {
                self.keeping.spilled.push(block);
            }
            if self.keeping.spilled.len() >= PASS_BLOCKS {
                self.pass_spilled();
            }
        }
    }

    /// To the roomier of two hosts drawn at random, so that full hosts don't all pick the same one.
    fn pass_spilled(&mut self) {
        let blocks = std::mem::take(&mut self.keeping.spilled);
        let room = &self.keeping.room;
        let drawn = [(); 2].map(|()| room.iter().nth(self.random.below(room.len() as u64) as usize));
        let Some((&host, &room)) = drawn.into_iter().flatten().max_by_key(|(_, room)| **room) else { return };
        if !self.peers.answers(host) {
            return self.note_room(host, 0);
        }
        self.note_room(host, room.saturating_sub(blocks.len() as u32));
        self.stats.blocks_passed += blocks.len() as u64;
        let id = self.next_id();
        self.send(host, Message::Pass { id, blocks });
    }

    /// What doesn't fit is passed on in turn. That ends, since the answer tells the giver that there is no room.
    pub(crate) fn handle_pass(&mut self, from: Incarnation, id: u64, blocks: &[Block]) {
        if self.keeping.passes.contains(&(from, id)) {
            return;
        }
        self.keeping.passes.truncate(REMEMBERED_PASSES);
        self.keeping.passes.push_front((from, id));
        blocks.iter().take(MAX_BLOCKS).for_each(|block| self.keep_block(block, Change::Inherit { giver: from }));
        self.send(from, Message::Updated { duplicates: Vec::new(), room: self.room() });
    }

    pub(crate) fn rebuild_directory(&mut self, former: Placement) {
        let (peers, me) = (&self.peers, self.config.me);
        self.directory.retain(|key, holder| peers.directory.owner(key) == me && peers.is_member(holder));
        self.keeping.room.retain(|host, _| peers.directory.hosts().contains(host));
        let rebuild = self.keeping.rebuild.get_or_insert_default();
        rebuild.next_slot = 0;
        if rebuild.former.len() <= MAX_FORMER_PLACEMENTS {
            rebuild.former.push(former);
        }
    }

    pub(crate) fn claim_again_at(&mut self, owner: Incarnation) {
        let rebuild = self.keeping.rebuild.get_or_insert_default();
        if !rebuild.returned.contains(&owner) {
            rebuild.returned.push(owner);
            rebuild.next_slot = 0;
        }
    }

    pub(crate) fn tick_keeping(&mut self) {
        self.continue_rebuild();
        if !self.keeping.spilled.is_empty() {
            self.pass_spilled();
        }
        for _ in 0..UPDATES_PER_TICK {
            let Keeping { changes, last_updated, .. } = &mut self.keeping;
            let after = last_updated.map_or(Bound::Unbounded, Bound::Excluded);
            let Some((&owner, _)) = changes.range((after, Bound::Unbounded)).chain(&*changes).next() else { break };
            *last_updated = Some(owner);
            self.send_update(owner);
        }
    }

    fn send_update(&mut self, owner: Incarnation) {
        let changes = self.keeping.changes.remove(&owner).unwrap_or_default();
        self.send(owner, Message::Update { changes, room: self.room() });
    }

    fn continue_rebuild(&mut self) {
        let Some(mut rebuild) = self.keeping.rebuild.take() else { return };
        let Some(keys) = self.store.kept_keys(rebuild.next_slot, REBUILD_SLOTS_PER_TICK) else { return };
        for key in keys {
            if rebuild.concerns(key, self.peers.directory.owner(key)) {
                self.stats.blocks_claimed_again += 1;
                self.tell_directory(key, Change::Claim);
            }
        }
        rebuild.next_slot += REBUILD_SLOTS_PER_TICK;
        self.keeping.rebuild = Some(rebuild);
    }
}
