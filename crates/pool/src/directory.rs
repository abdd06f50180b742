//! This host's part of the directory: which host keeps each block. Only ever a hint.

use crate::message::{Change, MAX_BLOCKS};
use crate::{Message, Pool};
use blockpool_block::{Incarnation, Map};
use std::collections::BTreeMap;

/// An entry in a hash table that has just doubled.
const ENTRY_BYTES: usize = 40;
/// Many small tables, so that none takes long to grow.
const SHARDS: usize = 64;

pub struct Directory {
    shards: Vec<Map<u64, Incarnation>>,
    len: usize,
    limit: usize,
}

impl Directory {
    pub fn new(limit_bytes: usize) -> Directory {
        Directory { shards: vec![Map::default(); SHARDS], len: 0, limit: limit_bytes / ENTRY_BYTES }
    }

    pub fn bytes(&self) -> usize {
        self.len * ENTRY_BYTES
    }

    pub fn retain(&mut self, keep: impl Fn(u64, Incarnation) -> bool) {
        self.shards.iter_mut().for_each(|shard| shard.retain(|key, holder| keep(*key, *holder)));
        self.len = self.shards.iter().map(Map::len).sum();
    }

    fn holder(&self, key: u64) -> Option<Incarnation> {
        self.shards[key as usize % SHARDS].get(&key).copied()
    }

    fn insert(&mut self, key: u64, holder: Incarnation) {
        let shard = &mut self.shards[key as usize % SHARDS];
        if self.len >= self.limit {
            // Lost withdrawals have piled up, or this host is far smaller than the others.
            self.len -= std::mem::take(shard).len();
        }
        self.len += usize::from(shard.insert(key, holder).is_none());
    }

    fn remove(&mut self, key: u64) {
        self.len -= usize::from(self.shards[key as usize % SHARDS].remove(&key).is_some());
    }
}

impl Pool {
    pub(crate) fn handle_locate(&mut self, from: Incarnation, request: u64, keys: &[u64]) {
        let holders = keys.iter().take(MAX_BLOCKS).map(|key| self.directory.holder(*key)).collect();
        self.send(from, Message::Located { request, holders });
    }

    /// The first host to claim a block keeps it.
    pub(crate) fn handle_update(&mut self, from: Incarnation, changes: Vec<(u64, Change)>, room: u32) {
        let (mut duplicates, mut overwritten) = (Vec::new(), BTreeMap::<_, Vec<u64>>::new());
        let mut displaced = BTreeMap::<_, Vec<u64>>::new();
        for (key, change) in changes {
            let holder = self.directory.holder(key);
            let has_rival = holder.is_some_and(|holder| holder != from && !self.peers.is_absent(holder));
            match change {
                Change::Claim if has_rival => duplicates.push(key),
                Change::Inherit { giver } if has_rival && holder != Some(giver) => duplicates.push(key),
                // The giver may have read the block again since, and be keeping it too.
                Change::Inherit { giver } if has_rival => {
                    displaced.entry(giver).or_default().push(key);
                    self.directory.insert(key, from);
                }
                Change::Claim | Change::Inherit { .. } => self.directory.insert(key, from),
                Change::Withdraw if holder == Some(from) => self.directory.remove(key),
                Change::Withdraw => {}
                Change::Overwritten => {
                    holder.into_iter().for_each(|holder| overwritten.entry(holder).or_default().push(key))
                }
            }
        }
        overwritten.into_iter().for_each(|(holder, keys)| self.send(holder, Message::Overwritten { keys }));
        self.note_room(from, room);
        for (giver, duplicates) in displaced {
            self.send(giver, Message::Updated { duplicates, room: self.room() });
        }
        if !duplicates.is_empty() || (self.is_short_of_room(room) && self.room() > 0) {
            self.send(from, Message::Updated { duplicates, room: self.room() });
        }
    }
}
