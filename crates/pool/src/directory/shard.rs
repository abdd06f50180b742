//! This host's part of the directory: which host holds the primary of each block whose key is placed here.

use super::evictions::Evictions;
use crate::message::Change;
use blockpool_block::{Incarnation, Map, Time};
use std::collections::BTreeMap;

/// The entries take at most one part in this many of the host's memory.
const MEMORY_SHARE: usize = 16;
/// The memory of one entry, at worst: in a hash table that has just doubled.
const ENTRY_BYTES: usize = 40;
/// Many small tables, so that none takes long to grow.
const TABLES: usize = 64;

pub struct Shard {
    tables: Vec<Map<u64, Incarnation>>,
    len: usize,
    limit: usize,
    evictions: Evictions,
}

/// Who has to be told what, after an update. The numbers are blocks' keys.
#[derive(Default)]
pub struct Notices {
    /// For the sender: another host holds these primaries.
    pub duplicates: Vec<u64>,
    /// For hosts that spilled these to the sender, and may have read them again since.
    pub displaced: BTreeMap<Incarnation, Vec<u64>>,
    /// For their holders: a disk has no more use for these.
    pub overwritten: BTreeMap<Incarnation, Vec<u64>>,
    /// For this host: about so many of the claimed blocks had lately been evicted from the pool.
    pub reread_blocks: usize,
}

impl Shard {
    pub fn new(memory_bytes: usize) -> Shard {
        let (limit, evictions) = (memory_bytes / MEMORY_SHARE / ENTRY_BYTES, Evictions::new(memory_bytes));
        Shard { tables: vec![Map::default(); TABLES], len: 0, limit, evictions }
    }

    pub fn bytes(&self) -> usize {
        self.len * ENTRY_BYTES
    }

    pub fn holder(&self, key: u64) -> Option<Incarnation> {
        self.tables[key as usize % TABLES].get(&key).copied()
    }

    pub fn retain(&mut self, keep: impl Fn(u64, Incarnation) -> bool) {
        self.tables.iter_mut().for_each(|table| table.retain(|key, holder| keep(*key, *holder)));
        self.len = self.tables.iter().map(Map::len).sum();
    }

    /// The first host to claim a block holds its primary, for as long as that host is present.
    pub fn apply(
        &mut self,
        now: Time,
        from: Incarnation,
        changes: Vec<(u64, Change)>,
        is_absent: impl Fn(Incarnation) -> bool,
    ) -> Notices {
        let mut notices = Notices::default();
        for (key, change) in changes {
            let holder = self.holder(key);
            let rival = holder.filter(|holder| *holder != from && !is_absent(*holder));
            match (change, rival) {
                (Change::Claim, None) => {
                    notices.reread_blocks += self.evictions.take(now, key);
                    self.insert(key, from);
                }
                (Change::Inherit { .. }, None) => {
                    self.evictions.take(now, key);
                    self.insert(key, from);
                }
                (Change::Inherit { giver }, Some(rival)) if rival == giver => {
                    notices.displaced.entry(giver).or_default().push(key);
                    self.insert(key, from);
                }
                (Change::Claim | Change::Inherit { .. }, Some(_)) => notices.duplicates.push(key),
                (Change::Withdraw, _) if holder == Some(from) => {
                    self.evictions.note(now, key);
                    self.remove(key);
                }
                (Change::Withdraw, _) => {}
                (Change::Overwritten, _) => {
                    holder.into_iter().for_each(|holder| notices.overwritten.entry(holder).or_default().push(key))
                }
            }
        }
        // The sender may have lost a claim, and then inherited that very block.
        notices.duplicates.retain(|key| self.holder(*key) != Some(from));
        debug_assert_eq!(self.len, self.tables.iter().map(Map::len).sum::<usize>());
        notices
    }

    fn insert(&mut self, key: u64, holder: Incarnation) {
        let table = &mut self.tables[key as usize % TABLES];
        if self.len >= self.limit {
            // Lost withdrawals have piled up, or this host is far smaller than the others.
            self.len -= std::mem::take(table).len();
        }
        self.len += usize::from(table.insert(key, holder).is_none());
    }

    fn remove(&mut self, key: u64) {
        self.len -= usize::from(self.tables[key as usize % TABLES].remove(&key).is_some());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::HostId;

    #[test]
    fn an_entry_changes_hands_only_by_a_spill_or_when_its_holder_is_absent() {
        let [a, b, c] = [0, 1, 2].map(|host| Incarnation { host: HostId(host), run: 1 });
        let (mut shard, now) = (Shard::new(1 << 20), Time::default());
        shard.apply(now, a, vec![(7, Change::Claim)], |_| false);
        assert_eq!(shard.apply(now, b, vec![(7, Change::Claim), (7, Change::Withdraw)], |_| false).duplicates, [7]);
        assert_eq!(shard.holder(7), Some(a));
        let notices = shard.apply(now, b, vec![(7, Change::Claim), (7, Change::Inherit { giver: a })], |_| false);
        assert_eq!((&notices.displaced[&a][..], &notices.duplicates[..]), (&[7][..], &[][..]));
        assert_eq!(shard.holder(7), Some(b));
        shard.apply(now, c, vec![(7, Change::Claim)], |host| host == b);
        assert_eq!(shard.holder(7), Some(c));
    }
}
