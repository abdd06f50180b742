//! The unapplied blocks that could not be read back from the ring (R16, R32).
//!
//! Bad blocks soon are a disk's oldest, and a round of applying takes the oldest first. So rounds take turns: one
//! begins with the other blocks, and the next with the bad ones that have gone longest without a try.

use crate::safety::redo::{Place, Unapplied};
use blockpool_block::BlockAddr;
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct BadBlocks {
    /// By their addresses in the disk.
    blocks: BTreeMap<BlockAddr, Bad>,
    rounds: u64,
}

struct Bad {
    place: Place,
    /// The last round that failed to read it.
    round: u64,
    /// An earlier round has failed too, so it wasn't one read that went wrong.
    is_confirmed: bool,
}

/// The bad blocks that a takeover in ranges takes along to its next round.
#[derive(Default)]
pub(crate) struct PassedBlocks {
    pub entries: Unapplied,
    /// Some are left out, or have been since the chain was last read from its first address. They would pass for applied,
    /// so no note may move the chain's start, and the disk can't be served.
    pub is_partial: bool,
}

impl PassedBlocks {
    /// The next round needs the memory.
    pub(super) const MOST: usize = 1024;

    pub(super) fn new(bad: &Unapplied, was_partial: bool) -> PassedBlocks {
        let mut entries = bad.clone();
        let first_left_out = bad.starting_at(0).nth(Self::MOST).inspect(|(run, _)| entries.truncate(run.start));
        PassedBlocks { entries, is_partial: was_partial || first_left_out.is_some() }
    }
}

impl BadBlocks {
    /// Finding so many bad anew would take each round of the takeover as long as it took the first.
    pub fn inherit(&mut self, passed: &PassedBlocks) {
        let bad = |place| Bad { place, round: 0, is_confirmed: true };
        self.blocks.extend(passed.entries.starting_at(0).map(|(run, place)| (run.start, bad(place))));
    }

    pub fn confirmed(&self) -> usize {
        self.blocks.values().filter(|bad| bad.is_confirmed).count()
    }

    /// The order in which a new round takes the entries, each by its first block.
    pub fn next_round<'a>(&'a mut self, unapplied: &'a Unapplied) -> impl Iterator<Item = BlockAddr> {
        // The last round may have failed on a block that was replaced meanwhile.
        self.review(unapplied);
        self.rounds += 1;
        let mut last = Vec::from_iter(self.blocks.keys().copied());
        last.sort_by_key(|addr| self.blocks[addr].round);
        let first = if self.rounds.is_multiple_of(2) { std::mem::take(&mut last) } else { Vec::new() };
        first.into_iter().chain(unapplied.oldest_first().filter(|addr| !self.blocks.contains_key(addr))).chain(last)
    }

    pub fn failed(&mut self, addr: BlockAddr, place: Place) {
        let is_confirmed = self.blocks.get(&addr).is_some_and(|bad| bad.place == place);
        self.blocks.insert(addr, Bad { place, round: self.rounds, is_confirmed });
    }

    pub fn found(&mut self, addr: BlockAddr) {
        self.blocks.remove(&addr);
    }

    /// Forgets those that a later write has replaced.
    pub fn review(&mut self, unapplied: &Unapplied) {
        self.blocks.retain(|addr, bad| unapplied.get(*addr).is_some_and(|(_, place)| place == bad.place));
    }
}
