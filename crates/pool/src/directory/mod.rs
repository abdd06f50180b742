//! From a fingerprint to the host that has the block.
//!
//! Each clean block has one *primary* copy in the pool, which its host `publish`es to the directory. Each host holds a
//! `shard` of that, and answers other hosts' `lookup`s from it. A full host `spill`s its primaries to one with room.
//!
//! Entries may be missing, late or wrong. That only costs a read of the array, because a lookup checks what it gets.

mod evictions;
mod lookup;
mod publish;
mod shard;
mod spill;

pub use lookup::{Finished, LookupFor, Lookups};

use crate::io::Io;
use crate::members::{Members, Placement};
use crate::message::{Change, MAX_BLOCKS, Message};
use blockpool_block::{BLOCK_BYTES, Block, Fingerprint, Incarnation, Role, Store};
use publish::Publisher;
use shard::Shard;
use spill::Spill;

pub struct Directory {
    store: Store,
    shard: Shard,
    lookups: Lookups,
    publisher: Publisher,
    spill: Spill,
}

impl Directory {
    pub fn new(store: Store, sharing: bool) -> Directory {
        Directory {
            shard: Shard::new(store.capacity_bytes()),
            lookups: Lookups::new(store.clone(), sharing),
            publisher: Publisher::new(store.clone(), sharing),
            spill: Spill::default(),
            store,
        }
    }

    pub fn bytes(&self) -> usize {
        self.shard.bytes()
    }

    pub fn is_idle(&self) -> bool {
        self.lookups.is_idle() && self.publisher.is_idle() && self.spill.is_idle()
    }

    /// How many primaries this host offers to take.
    pub fn room(&self) -> u32 {
        self.publisher.room()
    }

    pub fn lookups(&mut self) -> &mut Lookups {
        &mut self.lookups
    }

    /// Starts a lookup of a disk's own blocks, and returns its result if it needs no other host.
    pub fn fetch(&mut self, io: &mut Io, members: &Members, tag: u64, wanted: Vec<Fingerprint>) -> Option<Finished> {
        // A disk's own blocks have one reader, so each fetch must count as a new user.
        let user = io.next_id();
        let blocks: Vec<_> = wanted.iter().map(|fingerprint| self.store.get_for_search(fingerprint, user)).collect();
        blocks.iter().flatten().for_each(|block| io.stats.count_local(block));
        self.lookups.start(io, members, LookupFor::Fetch { tag }, wanted, blocks)
    }

    /// Stores blocks as primaries. If the directory knows of others already, these become cached copies.
    pub fn keep(&mut self, io: &mut Io, members: &Members, blocks: &[Block]) {
        self.claim(io, members, blocks, Store::insert);
    }

    /// Like `keep`, for blocks that nobody may want. Those that no reader then takes count as prefetched.
    pub fn keep_loaded(&mut self, io: &mut Io, members: &Members, blocks: &[Block]) {
        self.claim(io, members, blocks, Store::insert_prefetched);
    }

    fn claim(&mut self, io: &mut Io, members: &Members, blocks: &[Block], insert: fn(&Store, &Block, Role) -> bool) {
        for block in blocks {
            // An earlier eviction of this very block must be withdrawn before it is claimed again.
            self.collect_evicted(io, members);
            if insert(&self.store, block, Role::Primary) {
                self.publisher.publish(io, members, block.fingerprint().key(), Change::Claim);
            }
        }
    }

    /// Makes blocks that a disk has overwritten the first to be evicted, here or wherever their primaries are. They stay
    /// listed until then, since an image or another disk may have the same content.
    pub fn give_up(&mut self, io: &mut Io, members: &Members, fingerprints: &[Fingerprint]) {
        for fingerprint in fingerprints.iter().filter(|fingerprint| **fingerprint != Fingerprint::ZERO) {
            let key = fingerprint.key();
            match self.store.give_up(key) {
                Some(Role::Primary) => {}
                _ if self.store.is_pinned(fingerprint) => {}
                _ => self.publisher.publish(io, members, key, Change::Overwritten),
            }
        }
    }

    /// Withdraws the primaries that the store has evicted, and offers those that were not given up to other hosts.
    pub fn collect_evicted(&mut self, io: &mut Io, members: &Members) {
        for key in self.store.take_discarded() {
            self.publisher.publish(io, members, key, Change::Withdraw);
        }
        for block in self.store.take_evicted() {
            self.publisher.publish(io, members, block.fingerprint().key(), Change::Withdraw);
            self.spill.add(io, members, block);
        }
    }

    pub fn handle_locate(&self, io: &mut Io, from: Incarnation, request: u64, keys: &[u64]) {
        let holders = keys.iter().take(MAX_BLOCKS).map(|key| self.shard.holder(*key)).collect();
        io.send(from, Message::Located { request, holders });
    }

    pub fn handle_fetch(
        &mut self,
        io: &mut Io,
        members: &Members,
        from: Incarnation,
        request: u64,
        fingerprints: &[Fingerprint],
        listed: bool,
    ) {
        let user = io.next_id();
        let mut blocks = Vec::new();
        for fingerprint in fingerprints.iter().take(MAX_BLOCKS) {
            match self.store.get_for_search(fingerprint, user) {
                Some(block) => blocks.push(block),
                // A withdrawal was lost, and the entry would stop any other host from holding the primary.
                None if listed => self.publisher.publish(io, members, fingerprint.key(), Change::Withdraw),
                None => {}
            }
        }
        io.send(from, Message::Fetched { request, blocks });
    }

    /// Returns about how many of the claimed blocks had lately been evicted from the pool.
    pub fn handle_update(
        &mut self,
        io: &mut Io,
        members: &Members,
        from: Incarnation,
        changes: Vec<(u64, Change)>,
        its_room: u32,
    ) -> usize {
        let notices = self.shard.apply(io.now(), from, changes, |host| members.is_absent(host));
        let room = self.room();
        notices.overwritten.into_iter().for_each(|(holder, keys)| io.send(holder, Message::Overwritten { keys }));
        self.spill.note_room(members, from, its_room);
        for (giver, duplicates) in notices.displaced {
            io.send(giver, Message::Updated { duplicates, room });
        }
        // A host that is filling up should hear of others' room before it needs it.
        let is_filling_up = (its_room as usize) < self.store.capacity_bytes() / BLOCK_BYTES / 2;
        if !notices.duplicates.is_empty() || (is_filling_up && room > 0) {
            io.send(from, Message::Updated { duplicates: notices.duplicates, room });
        }
        notices.reread_blocks
    }

    pub fn handle_updated(&mut self, members: &Members, from: Incarnation, duplicates: &[u64], room: u32) {
        duplicates.iter().for_each(|key| self.store.demote(*key));
        self.spill.note_room(members, from, room);
    }

    pub fn handle_overwritten(&mut self, keys: &[u64]) {
        keys.iter().for_each(|key| _ = self.store.give_up(*key));
    }

    /// What doesn't fit is spilled in turn. That ends, since the answer tells the giver that there is no room.
    pub fn handle_spill(&mut self, io: &mut Io, members: &Members, giver: Incarnation, id: u64, blocks: &[Block]) {
        if !self.spill.accept(giver, id) {
            return;
        }
        for block in blocks.iter().take(MAX_BLOCKS) {
            self.collect_evicted(io, members);
            self.store.insert(block, Role::Primary);
            self.publisher.publish(io, members, block.fingerprint().key(), Change::Inherit { giver });
        }
        io.send(giver, Message::Updated { duplicates: Vec::new(), room: self.room() });
    }

    /// A change of membership has moved entries from one shard to another.
    pub fn handle_new_placement(&mut self, members: &Members, former: Placement) {
        self.shard.retain(|key, holder| members.directory().owner(key) == members.me() && members.is_member(holder));
        self.spill.forget_former_members(members);
        self.publisher.publish_moved(former);
    }

    /// The host was out of reach, and its shard may have missed updates.
    pub fn publish_again_to(&mut self, host: Incarnation) {
        self.publisher.publish_again_to(host);
    }

    pub fn tick(&mut self, io: &mut Io, members: &Members) {
        self.publisher.continue_rescan(io, members);
        self.spill.flush(io, members);
        self.publisher.send_some_updates(io);
    }
}
