//! How memory is shared out, and how long things may take.

use super::usage::FULL_ENTRY_BYTES;
use blockpool_block::BLOCK_BYTES;
pub(crate) use blockpool_block::TICK;
use std::time::Duration;

/// The wait after one more failure of the array in a row.
pub(crate) fn backoff(last: Duration) -> Duration {
    (last * 2).clamp(TICK / 2, Duration::from_secs(5))
}

/// The most blocks in one message.
pub(crate) const MESSAGE_BLOCKS: usize = 256;
/// The most entries in one message, of which those beyond `MESSAGE_BLOCKS` are zeros.
pub(crate) const MESSAGE_ENTRIES: usize = 4096;

/// What a request to the array usually reads or writes at most.
pub(crate) const REQUEST_BLOCKS: usize = 16;

/// Shares of a host's memory. They are ceilings: whatever the log doesn't use is the read cache's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    pub memory_bytes: usize,
    /// How many copies there are of each dirty block: N + 1.
    pub copies: usize,
    /// For the logs of the disks that this host owns. `MemorySplit` allows less while the cache needs the room.
    pub dirty_bytes: usize,
    /// For what other owners send on credit. Above N times `dirty_bytes`, so that credit binds only when the load
    /// on peers is uneven.
    pub mirrored_bytes: usize,
    /// For all logs. What the two above leave of it is the reserve for takeovers and for replacing peers.
    pub recovery_bytes: usize,
    /// Takeovers that have begun, and credit that is out, may take the logs this far.
    pub ceiling_bytes: usize,
    /// Slices (R7) may take them this far, since those are sure to be destaged and dropped. The rest is for maps.
    /// Logs that are at their ceiling leave room for a slice of one block, however small the host is.
    pub slice_bytes: usize,
    /// For the entries of all that this host's disks have yet to apply.
    pub entry_bytes: usize,
    /// The most that one pass applies. It holds those blocks in memory until they are written.
    pub pass_bytes: usize,
    /// How many requests all passes together may have at the array, and how many all takeovers may. A request takes
    /// memory outside the cache: its bytes, and on files a thread.
    pub requests_in_flight: usize,
    /// A batch with fewer direct writes than this makes none (R24). A small host cuts small batches, so it asks for fewer.
    pub least_direct_writes: usize,
    /// For disks' own fingerprints, and before those for their block maps.
    pub map_bytes: usize,
    /// Block maps can't forget, so they may take this much. The disks with the most scattered ones then wait (R30).
    pub block_map_bytes: usize,
    /// A larger write is numbered in pieces, so that it needs no more room at once than a small host has.
    pub piece_bytes: usize,
}

impl Limits {
    pub fn new(memory_bytes: usize, replicas: usize) -> Limits {
        let dirty_bytes = memory_bytes * 6 / 10 / (1 + replicas);
        let ceiling_bytes = memory_bytes * 92 / 100;
        Limits {
            memory_bytes,
            copies: 1 + replicas,
            dirty_bytes,
            mirrored_bytes: dirty_bytes * replicas * 3 / 2,
            recovery_bytes: memory_bytes * 88 / 100,
            ceiling_bytes,
            slice_bytes: (memory_bytes * 95 / 100).max(ceiling_bytes + FULL_ENTRY_BYTES),
            entry_bytes: memory_bytes / 4,
            pass_bytes: (dirty_bytes / 4).clamp(FULL_ENTRY_BYTES, 16 << 20),
            requests_in_flight: (memory_bytes / 32 / (REQUEST_BLOCKS * BLOCK_BYTES)).clamp(16, 256),
            least_direct_writes: (memory_bytes / (16 << 20)).clamp(4, 16),
            map_bytes: memory_bytes / 10,
            block_map_bytes: memory_bytes / 4,
            piece_bytes: (dirty_bytes / 8).clamp(FULL_ENTRY_BYTES, 64 * FULL_ENTRY_BYTES),
        }
    }
}
