//! Fingerprints for the blocks of adopted volumes that guests have read, until the map has them (D13).
//!
//! The cache finds blocks only by fingerprint, so it couldn't serve these otherwise. An entry is used only while the map
//! says that its block has never been written, and so is never out of date. Later reads must match it, and it goes into the map.

use blockpool_block::{BlockAddr, BlockRange, Fingerprint};
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};

/// What an entry takes in both tables.
const ENTRY_BYTES: usize = 96;

/// One disk's time on this host. Others may have restored its volume between two stays, so no entry outlasts one.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Stay(pub u64);

pub(crate) struct AdoptedBlocks {
    most_entries: usize,
    fingerprints: BTreeMap<(Stay, BlockAddr), Fingerprint>,
    oldest_first: VecDeque<(Stay, BlockAddr)>,
}

impl AdoptedBlocks {
    pub fn new(most_entries: usize) -> AdoptedBlocks {
        AdoptedBlocks { most_entries, fingerprints: BTreeMap::new(), oldest_first: VecDeque::new() }
    }

    pub fn bytes(&self) -> usize {
        self.oldest_first.len() * ENTRY_BYTES
    }

    pub fn insert(&mut self, stay: Stay, addr: BlockAddr, fingerprint: Fingerprint) {
        if let Entry::Vacant(entry) = self.fingerprints.entry((stay, addr)) {
            entry.insert(fingerprint);
            self.oldest_first.push_back((stay, addr));
        }
        if self.oldest_first.len() > self.most_entries {
            self.oldest_first.pop_front().map(|oldest| self.fingerprints.remove(&oldest));
        }
    }

    pub fn at(&self, stay: Stay, addr: BlockAddr) -> Option<Fingerprint> {
        self.fingerprints.get(&(stay, addr)).copied()
    }

    pub fn within(&self, stay: Stay, range: &BlockRange) -> impl Iterator<Item = (BlockAddr, Fingerprint)> {
        self.fingerprints.range((stay, range.start)..(stay, range.end)).map(|((_, addr), it)| (*addr, *it))
    }
}
