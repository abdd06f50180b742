//! A log's contents: the newest version of each block above the watermark (R2).

use crate::interface::ids::Version;
use crate::policy::backpressure::usage::{Charge, LogSize, Usage};
use crate::safety::contents::runs::{Runs, remainders};
use blockpool_block::{Block, BlockAddr, BlockRange, Pinned};
use std::collections::BTreeSet;

/// One block, or a range of zeros.
#[derive(Clone)]
pub(crate) struct Entry {
    pub range: BlockRange,
    pub version: Version,
    pub block: Pinned,
}

pub(crate) struct Entries {
    watermark: Version,
    by_addr: Runs<(Version, Pinned)>,
    /// A range that a later write has cut in two is here twice, with one version.
    by_version: BTreeSet<(Version, BlockAddr)>,
    charge: Charge,
}

impl Entries {
    pub fn new(usage: &Usage) -> Entries {
        let charge = usage.charge();
        Entries { watermark: Version::default(), by_addr: Runs::default(), by_version: BTreeSet::new(), charge }
    }

    pub fn watermark(&self) -> Version {
        self.watermark
    }

    pub fn size(&self) -> LogSize {
        self.charge.size()
    }

    pub fn is_empty(&self) -> bool {
        self.by_version.is_empty()
    }

    pub fn get(&self, addr: BlockAddr) -> Option<&Block> {
        self.by_addr.get(addr).map(|(_, (_, block))| &**block)
    }

    /// Ignores what is no longer needed, so entries may come late, twice or out of order.
    pub fn insert(&mut self, Entry { mut range, version, block }: Entry) {
        let is_well_formed = block.is_zero() || range.end.checked_sub(range.start) == Some(1);
        if version <= self.watermark || !is_well_formed {
            return;
        }
        while !range.is_empty() {
            let Some(held) = self.remove_overlapping(&range) else { return self.add(Entry { range, version, block }) };
            let mut is_newer = held.version >= version;
            if planted!(PeerKeepsLastArrived) {
                is_newer = false;
            }
            if is_newer {
                if held.range.end < range.end {
                    self.add(Entry { range: held.range.end..range.end, version, block: block.clone() });
                }
                range.end = held.range.start;
                self.add(held);
            } else {
                remainders(&held.range, &range).for_each(|range| self.add(Entry { range, ..held.clone() }));
            }
        }
    }

    /// The only way to forget.
    pub fn raise_watermark(&mut self, watermark: Version) {
        self.watermark = self.watermark.max(watermark);
        while let Some(&(_, addr)) = self.by_version.first().filter(|(oldest, _)| *oldest <= watermark) {
            self.remove_overlapping(&(addr..addr + 1)).expect("both indexes hold every entry");
        }
    }

    /// Cuts a slice short, and returns where it ends now. No log that anyone relies on may forget like this.
    pub fn drop_last_entry(&mut self) -> Option<BlockAddr> {
        self.remove_overlapping(&(0..BlockAddr::MAX)).map(|entry| entry.range.start)
    }

    /// In order of address. The first is clipped if it starts earlier.
    pub fn starting_at(&self, start: BlockAddr) -> impl Iterator<Item = (BlockRange, Version, &Pinned)> {
        self.by_addr.starting_at(start).map(|(range, (version, block))| (range, *version, block))
    }

    /// In order of version, and then of address.
    pub fn oldest_first(&self, from: (Version, BlockAddr)) -> impl Iterator<Item = Entry> {
        self.by_version.range(from..).filter_map(|(_, addr)| {
            let (range, (version, block)) = self.by_addr.get(*addr)?;
            Some(Entry { range, version: *version, block: block.clone() })
        })
    }

    fn add(&mut self, Entry { range, version, block }: Entry) {
        self.charge.add(LogSize::of(&block));
        self.by_version.insert((version, range.start));
        self.by_addr.insert(range, (version, block));
    }

    fn remove_overlapping(&mut self, range: &BlockRange) -> Option<Entry> {
        let (range, (version, block)) = self.by_addr.pop_overlapping(range)?;
        self.by_version.remove(&(version, range.start));
        self.charge.remove(LogSize::of(&block));
        Some(Entry { range, version, block })
    }
}
