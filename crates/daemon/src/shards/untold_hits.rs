//! The hits that the host has yet to hear of. Replaying one takes it as long as a read, and no guest waits for that. So
//! it is told a few at a time between its turns, and writes and other guests' reads go first (journal/polling.md).

use blockpool_block::{BlockRange, Map};
use blockpool_disk::{ConnectionId, Request};
use blockpool_host::{Hits, Input};
use std::collections::VecDeque;

/// About as long as a wake-up takes.
const READS_PER_TURN: usize = 8;
/// Beyond either, hits are only counted. A connection always keeps one, which renews its disk's lease.
const MOST_READS_OF_ONE: usize = 256;
const MOST_READS: usize = 4096;

#[derive(Default)]
pub struct UntoldHits {
    /// None is empty.
    reads: Map<ConnectionId, VecDeque<BlockRange>>,
    /// The same connections, whose turns come in this order.
    turns: VecDeque<ConnectionId>,
    count: usize,
    /// As in [`Hits`]. They go with the next reads.
    blocks: u64,
    zero_blocks: u64,
}

impl UntoldHits {
    pub fn is_empty(&self) -> bool {
        self.turns.is_empty()
    }

    pub fn add(&mut self, Hits { reads, blocks, zero_blocks }: Hits) {
        self.blocks += blocks;
        self.zero_blocks += zero_blocks;
        for (id, range) in reads {
            let untold = self.reads.entry(id).or_default();
            if untold.is_empty() {
                self.turns.push_back(id);
            } else if untold.len() >= MOST_READS_OF_ONE || self.count >= MOST_READS {
                continue;
            }
            untold.push_back(range);
            self.count += 1;
        }
    }

    /// Those that the host must hear of before this input. Prefetch and boot traces follow each guest's reads in order.
    pub fn take_before(&mut self, input: &Input) -> Option<Hits> {
        let id = match input {
            Input::Request { id, request: Request::Read { .. } } => id.connection,
            Input::Disconnect { connection } => *connection,
            _ => return None,
        };
        let hits = self.take(id, usize::MAX)?;
        self.turns.retain(|other| *other != id);
        Some(hits)
    }

    pub fn take_some(&mut self) -> Option<Hits> {
        let id = self.turns.pop_front()?;
        let hits = self.take(id, READS_PER_TURN);
        self.turns.extend(self.reads.contains_key(&id).then_some(id));
        hits
    }

    fn take(&mut self, id: ConnectionId, most: usize) -> Option<Hits> {
        let untold = self.reads.get_mut(&id)?;
        let reads = Vec::from_iter(untold.drain(..most.min(untold.len())).map(|range| (id, range)));
        if untold.is_empty() {
            self.reads.remove(&id);
        }
        self.count -= reads.len();
        Some(Hits {
            reads,
            blocks: std::mem::take(&mut self.blocks),
            zero_blocks: std::mem::take(&mut self.zero_blocks),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_disk::RequestId;

    fn hits(connection: u64, addrs: BlockRange) -> Hits {
        let reads = Vec::from_iter(addrs.map(|addr| (ConnectionId(connection), addr..addr + 1)));
        Hits { blocks: reads.len() as u64, reads, zero_blocks: 0 }
    }

    fn asks(connection: u64, request: Request) -> Input {
        Input::Request { id: RequestId { connection: ConnectionId(connection), cookie: 0 }, request }
    }

    #[test]
    fn only_a_guests_own_read_waits_for_its_hits() {
        let (mut untold, read) = (UntoldHits::default(), || Request::Read { offset: 0, length: 512 });
        untold.add(hits(1, 0..20));
        untold.add(hits(2, 0..3));
        assert!(untold.take_before(&asks(1, Request::Zero { offset: 0, length: 512 })).is_none());
        assert!(untold.take_before(&asks(3, read())).is_none());
        assert_eq!(untold.take_some().unwrap().reads, hits(1, 0..8).reads);
        assert_eq!(untold.take_before(&asks(1, read())).unwrap().reads, hits(1, 8..20).reads);
        assert_eq!(untold.take_some().unwrap().reads, hits(2, 0..3).reads);
        assert!(untold.is_empty());
    }

    #[test]
    fn a_driver_that_is_far_behind_still_counts_all_blocks_and_hears_of_each_connection() {
        let mut untold = UntoldHits::default();
        (0..100).for_each(|connection| untold.add(hits(connection, 0..1000)));
        let told = Vec::from_iter(std::iter::from_fn(|| untold.take_some()));
        assert_eq!(told.iter().map(|it| it.blocks).sum::<u64>(), 100_000);
        assert!(told.iter().map(|it| it.reads.len()).sum::<usize>() <= MOST_READS + 100);
        assert!(told.iter().map(|it| it.reads[0].0.0).take(100).eq(0..100));
    }
}
