//! How much memory requests in flight may take.
//!
//! Reads and writes each have a budget, so throttled writes never hold up reads. A connection may always hold as much
//! as one piece, so it waits only for itself: clients that sit on the host's budget, as those of a hung volume do, slow
//! the others' large requests down, and stop none. Pieces overdraw the budget, and shrink to one block once too many do.

use blockpool_block::BLOCK_BYTES;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// What a request is cut into when it doesn't fit whole.
pub const PIECE_BYTES: u32 = 128 << 10;

const MAX_CONNECTION_BYTES: usize = 4 << 20;
/// What a connection's writes may take if they get no answer. Reads queue behind a write that doesn't fit, so this
/// covers the 16 requests that QEMU keeps open, at a usual 1 MiB each.
const WAITING_BYTES: usize = 16 << 20;
/// Beyond this, a budget is overdrawn by no more than a block for each connection.
const OVERDRAFT_BYTES: usize = 6 << 20;

/// The host's reads, or its writes. Clones are the same budget.
#[derive(Clone, Debug)]
pub struct Budget {
    limit_bytes: usize,
    connection_limit_bytes: usize,
    used_bytes: Arc<AtomicUsize>,
}

/// One connection's part of a budget.
#[derive(Debug, Default)]
pub struct Share {
    bytes: usize,
    /// Those that it has been full at, since it last gave anything back.
    full_sweeps: u8,
}

impl Share {
    /// Call it every second while the share is full. Returns whether it may now take more.
    pub fn note_full(&mut self) -> bool {
        self.full_sweeps = self.full_sweeps.saturating_add(1);
        self.is_waiting()
    }

    fn is_waiting(&self) -> bool {
        self.full_sweeps > 1
    }
}

/// Whole blocks are counted, which also bounds the number of requests.
pub fn cost(offset: u64, length: u32) -> usize {
    ((offset % BLOCK_BYTES as u64) as usize + length as usize).next_multiple_of(BLOCK_BYTES)
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Budget {
        Budget {
            limit_bytes,
            connection_limit_bytes: MAX_CONNECTION_BYTES.min(limit_bytes / 2),
            used_bytes: Arc::default(),
        }
    }

    /// For migrations' destinations, whose writes may wait for good and must not crowd out other guests' (A5).
    pub fn for_incoming(limit_bytes: usize) -> Budget {
        Budget {
            limit_bytes: limit_bytes.max(WAITING_BYTES),
            connection_limit_bytes: WAITING_BYTES,
            used_bytes: Arc::default(),
        }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes.load(Relaxed)
    }

    pub fn is_overdrawn(&self) -> bool {
        self.used_bytes() > self.limit_bytes
    }

    /// Whether pieces have shrunk to one block.
    pub fn is_exhausted(&self) -> bool {
        self.used_bytes() + PIECE_BYTES as usize > self.limit_bytes + OVERDRAFT_BYTES
    }

    /// The first piece of a range. It ends on a block's boundary, so that no block is written in two halves.
    pub fn first_piece(&self, offset: u64, length: u32) -> u32 {
        length.min(self.piece_bytes() - (offset % BLOCK_BYTES as u64) as u32)
    }

    fn piece_bytes(&self) -> u32 {
        if self.is_exhausted() { BLOCK_BYTES as u32 } else { PIECE_BYTES }
    }

    pub fn try_take(&mut self, share: &mut Share, bytes: usize) -> bool {
        // Half of the overdraft spares a connection's only request from being cut into pieces.
        let host_limit = self.limit_bytes + if share.bytes == 0 { OVERDRAFT_BYTES / 2 } else { 0 };
        let own_limit = if share.is_waiting() { WAITING_BYTES } else { self.connection_limit_bytes };
        let fits = |used: usize| share.bytes + bytes <= own_limit && used + bytes <= host_limit;
        let take = |used| (fits(used) || share.bytes + bytes <= self.piece_bytes() as usize).then_some(used + bytes);
        let granted = self.used_bytes.fetch_update(Relaxed, Relaxed, take).is_ok();
        if granted {
            share.bytes += bytes;
        }
        granted
    }

    /// For what `first_piece` has cut. Another thread may have exhausted the budget since. An empty share gets the piece
    /// all the same, because only the end of one of its own requests would make the connection ask again.
    pub fn try_take_piece(&mut self, share: &mut Share, bytes: usize) -> bool {
        if share.bytes > 0 {
            return self.try_take(share, bytes);
        }
        share.bytes = bytes;
        self.used_bytes.fetch_add(bytes, Relaxed);
        true
    }

    pub fn give_back(&mut self, share: &mut Share, bytes: usize) {
        *share = Share { bytes: share.bytes - bytes, full_sweeps: 0 };
        self.used_bytes.fetch_sub(bytes, Relaxed);
    }

    /// From now on the share counts against the other budget, which it may overdraw.
    pub fn pass_on(&mut self, share: &Share, other: &mut Budget) {
        self.used_bytes.fetch_sub(share.bytes, Relaxed);
        other.used_bytes.fetch_add(share.bytes, Relaxed);
    }

    pub fn give_back_all(&mut self, share: &mut Share) {
        self.give_back(share, share.bytes);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn many_hung_connections_overdraw_the_budget_by_6_mib_and_a_block_each() {
        let mut budget = Budget::new(4 << 20);
        for connections in 1..=1000 {
            let mut share = Share::default();
            while budget.try_take(&mut share, BLOCK_BYTES) {}
            assert!(share.bytes > 0 && budget.used_bytes() <= (10 << 20) + connections * BLOCK_BYTES);
        }
    }

    #[test]
    fn a_connection_that_holds_nothing_gets_its_piece_although_another_thread_has_exhausted_the_budget() {
        let (mut budget, mut share) = (Budget::new(4 << 20), Share::default());
        let piece = budget.first_piece(0, 1 << 20) as usize;
        while !budget.is_exhausted() {
            assert!(budget.clone().try_take(&mut Share::default(), piece));
        }
        assert!(budget.try_take_piece(&mut share, piece));
        assert!(!budget.try_take_piece(&mut share, BLOCK_BYTES));
    }

    #[test]
    fn small_requests_still_go_side_by_side_when_hung_connections_hold_the_whole_budget() {
        let mut budget = Budget::new(4 << 20);
        let mut requests_granted = || {
            let mut share = Share::default();
            std::iter::from_fn(|| budget.try_take(&mut share, BLOCK_BYTES).then_some(())).count()
        };
        assert_eq!([(); 4].map(|()| requests_granted()), [512, 512, 32, 32]);
    }
}
