//! A log's contents: the newest version of each block above the watermark (R2).

use crate::interface::ids::Version;
use crate::policy::backpressure::usage::{Charge, LogSize, Usage};
use blockpool_block::{Block, BlockAddr, Pinned};
use std::collections::BTreeMap;
use std::ops::Bound;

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
        let mut is_superseded = self.get(addr).is_some_and(|(held, _)| held >= version);
        if planted!(PeerKeepsLastArrived) {
            is_superseded = false;
        }
        let is_flushed = version <= self.watermark;
        // Only a faulty sender gives one version to two blocks.
        let is_version_taken = self.by_version.contains_key(&version);
        if is_superseded || is_flushed || is_version_taken {
            return;
        }
        self.charge.add(LogSize::of(&block));
        self.by_version.insert(version, addr);
        if let Some((version, block)) = self.by_addr.insert(addr, (version, block)) {
            self.by_version.remove(&version);
            self.charge.remove(LogSize::of(&block));
        }
        self.check();
    }

    fn check(&self) {
        debug_assert_eq!(self.by_addr.len(), self.by_version.len(), "both indexes hold every entry");
        debug_assert_eq!(self.by_addr.len(), self.size().entries, "every entry is charged for");
    }

    pub fn oldest(&self) -> Option<(Version, BlockAddr)> {
        self.by_version.first_key_value().map(|(version, addr)| (*version, *addr))
    }

    /// The only way in which a log forgets (R2). Hands each dropped block to `dropped`.
    pub fn raise_watermark(&mut self, watermark: Version, mut dropped: impl FnMut(BlockAddr, &Block)) {
        self.watermark = self.watermark.max(watermark);
        while let Some(oldest) = self.by_version.first_entry().filter(|oldest| *oldest.key() <= watermark) {
            let addr = oldest.remove();
            let (_, block) = self.by_addr.remove(&addr).expect("both indexes hold every entry");
            self.charge.remove(LogSize::of(&block));
            dropped(addr, &block);
        }
        self.check();
    }

    /// Shortens a slice (R7). This is safe only because the sealed hosts still hold the block, and the next slice
    /// gathers it again.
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
