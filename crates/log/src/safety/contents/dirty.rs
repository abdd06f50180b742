//! Which of an owner's blocks the array still lacks, and since when.

use crate::interface::ids::Version;
use crate::policy::backpressure::limits::TICK;
use blockpool_block::{BlockAddr, Time};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A block is as old as its first unflushed write, not its newest: otherwise one that is overwritten again and again
/// would never reach the array, and a drain could end with none of its versions there.
#[derive(Default)]
pub(crate) struct Dirty {
    /// The version of each block's first unflushed write.
    since: BTreeMap<BlockAddr, Version>,
    by_age: BTreeSet<(Version, BlockAddr)>,
    /// When a sample of the versions was committed: at most one for each tick.
    times: VecDeque<(Version, Time)>,
}

impl Dirty {
    pub fn blocks(&self) -> usize {
        self.since.len()
    }

    pub fn contains(&self, addr: BlockAddr) -> bool {
        self.since.contains_key(&addr)
    }

    /// Versions come in rising order.
    pub fn written(&mut self, now: Time, addr: BlockAddr, version: Version) {
        if *self.since.entry(addr).or_insert(version) == version {
            self.by_age.insert((version, addr));
        }
        if self.times.back().is_none_or(|(_, time)| now.since(*time) >= TICK) {
            self.times.push_back((version, now));
        }
    }

    /// `still_since` is given if the block has been written again meanwhile.
    pub fn flushed(&mut self, addr: BlockAddr, still_since: Option<Version>) {
        if let Some(since) = self.since.remove(&addr) {
            self.by_age.remove(&(since, addr));
        }
        if let Some(since) = still_since {
            self.since.insert(addr, since);
            self.by_age.insert((since, addr));
        }
        debug_assert_eq!(self.since.len(), self.by_age.len(), "both indexes hold every block");
        match self.oldest() {
            None => self.times.clear(),
            Some(oldest) => {
                while self.times.get(1).is_some_and(|(version, _)| *version <= oldest) {
                    self.times.pop_front();
                }
            }
        }
    }

    pub fn oldest(&self) -> Option<Version> {
        self.by_age.first().map(|(version, _)| *version)
    }

    pub fn oldest_time(&self) -> Option<Time> {
        self.times.front().map(|(_, time)| *time)
    }

    /// How long the oldest block has been dirty.
    pub fn age(&self, now: Time) -> Duration {
        now.since(self.oldest_time().unwrap_or(now))
    }

    pub fn newest_time(&self) -> Option<Time> {
        self.times.back().map(|(_, time)| *time)
    }

    pub fn oldest_first(&self) -> impl Iterator<Item = BlockAddr> {
        self.by_age.iter().map(|(_, addr)| *addr)
    }

    pub fn before(&self, addr: BlockAddr) -> Option<BlockAddr> {
        self.since.range(..addr).next_back().map(|(addr, _)| *addr)
    }

    /// In order of address.
    pub fn starting_at(&self, start: BlockAddr) -> impl Iterator<Item = BlockAddr> {
        self.since.range(start..).map(|(addr, _)| *addr)
    }

    pub fn after(&self, addr: BlockAddr) -> Option<BlockAddr> {
        self.since.range(addr + 1..).next().map(|(addr, _)| *addr)
    }
}
