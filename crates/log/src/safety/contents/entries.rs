//! A log's contents: the newest version of each block above the watermark (R2).

use crate::policy::backpressure::usage::{Charge, LogSize, Usage};
use crate::safety::metadata::record::Epoch;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Pinned};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ops::Bound;

/// What an entry costs in tables, besides its block.
pub(crate) const ENTRY_BYTES: usize = 192;
pub(crate) const FULL_ENTRY_BYTES: usize = ENTRY_BYTES + BLOCK_BYTES;

/// Orders a disk's writes. Each block of a write has its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    pub epoch: Epoch,
    pub sequence: u64,
}

impl Version {
    pub(crate) fn next(self) -> Version {
        Version { epoch: self.epoch, sequence: self.sequence + 1 }
    }
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub addr: BlockAddr,
    pub version: Version,
    pub block: Pinned,
}

pub(crate) struct Entries {
    watermark: Version,
    by_addr: BTreeMap<BlockAddr, (Version, Pinned)>,
    by_version: BTreeMap<Version, BlockAddr>,
    charge: Charge,
}

impl Entries {
    pub fn new(usage: &Usage) -> Entries {
        let charge = usage.charge();
        Entries { watermark: Version::default(), by_addr: BTreeMap::new(), by_version: BTreeMap::new(), charge }
    }

    pub fn watermark(&self) -> Version {
        self.watermark
    }

    pub fn size(&self) -> LogSize {
        self.charge.size()
    }

    pub fn get(&self, addr: BlockAddr) -> Option<(Version, &Block)> {
        self.by_addr.get(&addr).map(|(version, block)| (*version, &**block))
    }

    /// Ignores a version that is no longer needed, so entries may come late, twice or out of order.
    pub fn insert(&mut self, Entry { addr, version, block }: Entry) {
        let is_replaced = self.get(addr).is_some_and(|(held, _)| held >= version) && !planted!(PeerKeepsLastArrived);
        let is_old = version <= self.watermark || is_replaced;
        if is_old || self.by_version.contains_key(&version) {
            return;
        }
        self.charge.add(LogSize::of(&block));
        self.by_version.insert(version, addr);
        if let Some((version, block)) = self.by_addr.insert(addr, (version, block)) {
            self.by_version.remove(&version);
            self.charge.remove(LogSize::of(&block));
        }
    }

    pub fn oldest(&self) -> Option<(Version, BlockAddr)> {
        self.by_version.first_key_value().map(|(version, addr)| (*version, *addr))
    }

    /// The only way to forget. Hands each dropped block to `dropped`.
    pub fn raise_watermark(&mut self, watermark: Version, mut dropped: impl FnMut(BlockAddr, &Block)) {
        self.watermark = self.watermark.max(watermark);
        while let Some(oldest) = self.by_version.first_entry().filter(|oldest| *oldest.key() <= watermark) {
            let addr = oldest.remove();
            let (_, block) = self.by_addr.remove(&addr).expect("both indexes hold every entry");
            self.charge.remove(LogSize::of(&block));
            dropped(addr, &block);
        }
    }

    /// Cuts a slice short. No log that anyone relies on may forget like this.
    pub fn drop_last_block(&mut self) -> Option<BlockAddr> {
        let (addr, (version, block)) = self.by_addr.pop_last()?;
        self.by_version.remove(&version);
        self.charge.remove(LogSize::of(&block));
        Some(addr)
    }

    /// In order of address.
    pub fn starting_at(&self, start: BlockAddr) -> impl Iterator<Item = (BlockAddr, Version, &Block)> {
        self.by_addr.range(start..).map(|(addr, (version, block))| (*addr, *version, &**block))
    }

    /// In order of version.
    pub fn after(&self, version: Version) -> impl Iterator<Item = (BlockAddr, Version, &Pinned)> {
        let newer = self.by_version.range((Bound::Excluded(version), Bound::Unbounded));
        newer.map(|(version, addr)| (*addr, *version, &self.by_addr[addr].1))
    }
}
