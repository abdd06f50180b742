//! How much memory requests in flight may take.
//!
//! Reads and writes each have a budget, so throttled writes never hold up reads. A connection that holds nothing may
//! always take one small piece, so it waits only for itself: a client that sits on the host's budget slows the others'
//! largest requests down, and stops none.

use blockpool_block::BLOCK_BYTES;

/// What a request is cut into when it doesn't fit whole.
pub const PIECE_BYTES: u32 = 128 << 10;

const MAX_CONNECTION_BYTES: usize = 4 << 20;

/// The host's reads, or its writes.
#[derive(Debug)]
pub struct Budget {
    limit_bytes: usize,
    used_bytes: usize,
}

/// One connection's part of a budget.
#[derive(Debug, Default)]
pub struct Share {
    bytes: usize,
}

/// Whole blocks are counted, which also bounds the number of requests.
pub fn cost(offset: u64, length: u32) -> usize {
    ((offset % BLOCK_BYTES as u64) as usize + length as usize).next_multiple_of(BLOCK_BYTES)
}

/// The first piece of a range. It ends on a block's boundary, so that no block is written in two halves.
pub fn first_piece(offset: u64, length: u32) -> u32 {
    length.min(PIECE_BYTES - (offset % BLOCK_BYTES as u64) as u32)
}

impl Budget {
    pub fn new(limit_bytes: usize) -> Budget {
        Budget { limit_bytes, used_bytes: 0 }
    }

    pub fn used_bytes(&self) -> usize {
        self.used_bytes
    }

    pub fn try_take(&mut self, share: &mut Share, bytes: usize) -> bool {
        let connection_limit = MAX_CONNECTION_BYTES.min(self.limit_bytes / 2);
        let fits = share.bytes + bytes <= connection_limit && self.used_bytes + bytes <= self.limit_bytes;
        let granted = fits || (share.bytes == 0 && bytes <= PIECE_BYTES as usize);
        if granted {
            share.bytes += bytes;
            self.used_bytes += bytes;
        }
        granted
    }

    pub fn give_back(&mut self, share: &mut Share, bytes: usize) {
        share.bytes -= bytes;
        self.used_bytes -= bytes;
    }

    pub fn give_back_all(&mut self, share: &mut Share) {
        self.give_back(share, share.bytes);
    }
}
