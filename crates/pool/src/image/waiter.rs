//! One client's wait for some blocks of one page.

use super::map::MapPage;
use crate::io::Io;
use crate::message::Need;
use crate::page::{Mask, bit, indices, rank};
use crate::stats::Stats;
use blockpool_block::{Block, Fingerprint, Incarnation, Store, Time};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Client {
    /// A guest on this host, by the number of its read.
    Read(u64),
    /// A host that has asked for these blocks.
    Host { host: Incarnation, need: Need },
}

impl Client {
    pub fn is_remote(self) -> bool {
        !matches!(self, Client::Read(_))
    }

    /// Whether a guest is waiting, on this host or another.
    pub fn is_urgent(self) -> bool {
        matches!(self, Client::Read(_) | Client::Host { need: Need::Now, .. })
    }

    /// Gets a block from the store. Unless that is for a guess, it counts as a use of the block.
    fn take(self, store: &Store, fingerprint: &Fingerprint, user: u64) -> Option<Block> {
        match self {
            Client::Read(_) => store.get(fingerprint, user),
            Client::Host { need: Need::Guess, .. } => store.peek(fingerprint),
            Client::Host { .. } => store.get_for_search(fingerprint, user),
        }
    }
}

pub struct Waiter {
    client: Client,
    /// Whose use of the blocks this is, for eviction.
    user: u64,
    began: Time,
    wanted: Mask,
    /// The wanted blocks that have neither come nor been given up on.
    missing: Mask,
    /// Those that have come since it began, and those of them that came from the array.
    awaited: Mask,
    from_array: Mask,
    /// One for each that is wanted. They are held here, since the store may evict them at any moment.
    blocks: Vec<Option<Block>>,
}

impl Waiter {
    /// Starts with all the wanted blocks that this host has.
    pub fn gather(store: &Store, map: Option<&MapPage>, wanted: Mask, client: Client, user: u64, now: Time) -> Waiter {
        if let Some(map) = map.filter(|_| wanted.count_ones() > 1) {
            store.warm(indices(wanted).filter_map(|index| map.fingerprint(index)));
        }
        let mut missing = 0;
        let find = |index| {
            let block = map.and_then(|map| client.take(store, map.fingerprint(index)?, user));
            missing |= if block.is_none() { bit(index) } else { 0 };
            block
        };
        let mut blocks = Vec::with_capacity(wanted.count_ones() as usize);
        blocks.extend(indices(wanted).map(find));
        Waiter { client, user, began: now, wanted, missing, awaited: 0, from_array: 0, blocks }
    }

    pub fn client(&self) -> Client {
        self.client
    }

    /// None for another host.
    pub fn reader(&self) -> Option<u64> {
        (!self.client.is_remote()).then_some(self.user)
    }

    pub fn began(&self) -> Time {
        self.began
    }

    pub fn wanted(&self) -> Mask {
        self.wanted
    }

    pub fn missing(&self) -> Mask {
        self.missing
    }

    /// The blocks for which it had to wait for the array.
    pub fn waited_for_array(&self) -> Mask {
        self.from_array
    }

    /// Tells the operator's figures what a guest has waited for.
    pub fn report(&self, io: &mut Io) {
        for (is_from_array, mask) in [(false, self.awaited & !self.from_array), (true, self.from_array)] {
            if mask != 0 && !self.client.is_remote() {
                io.report_wait(self.user, is_from_array, mask.count_ones() as usize);
            }
        }
    }

    pub fn blocks(&self) -> &[Option<Block>] {
        &self.blocks
    }

    pub fn into_blocks(self) -> Vec<Option<Block>> {
        self.blocks
    }

    /// Takes what it is missing of these blocks, which are one for each of the mask.
    pub fn fill(&mut self, store: &Store, stats: &mut Stats, mask: Mask, blocks: &[Block], from_array: Mask) {
        debug_assert_eq!(blocks.len(), mask.count_ones() as usize);
        for index in indices(self.missing & mask) {
            let block = &blocks[rank(mask, index)];
            self.client.take(store, &block.fingerprint(), self.user);
            self.blocks[rank(self.wanted, index)] = Some(block.clone());
            if !self.client.is_remote() {
                stats.count_awaited(block, from_array & bit(index) != 0);
            }
        }
        self.awaited |= self.missing & mask;
        self.from_array |= self.missing & mask & from_array;
        self.missing &= !mask;
    }

    /// It no longer wants these blocks.
    pub fn strike(&mut self, mask: Mask) {
        let mut wanted = indices(self.wanted);
        self.blocks.retain(|_| wanted.next().is_some_and(|index| mask & bit(index) == 0));
        for part in [&mut self.wanted, &mut self.missing, &mut self.awaited, &mut self.from_array] {
            *part &= !mask;
        }
    }

    /// Those of these blocks that it is missing stay `None`.
    pub fn give_up(&mut self, mask: Mask) {
        self.missing &= !mask;
    }
}
