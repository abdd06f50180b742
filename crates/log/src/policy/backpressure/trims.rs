//! Keeps long trims from taking the host over.
//!
//! A trim is a write of zeros, with an entry in the log for each block (R1). It costs a guest nothing to ask for
//! terabytes, and nothing else would slow that down: there is no data to send, and little for the array to do. So
//! entries of zeros are made and dropped in short slices, at a fixed pace, and other disks are served in between.

use super::limits::Limits;
use super::usage::ENTRY_BYTES;
use blockpool_block::Time;
use std::time::Duration;

/// About as much work as one large write.
pub(crate) const SLICE_BLOCKS: usize = 128;
/// A disk with this many entries of zeros is destaged without waiting for more: 32 MiB of trims.
pub(crate) const DUE_BLOCKS: usize = 8192;
/// The most that one pass destages, so that planning it is short: 128 MiB.
pub(crate) const PASS_BLOCKS: usize = 32_768;
/// A pace may catch up by this much, since timers are coarse.
const SLACK: Duration = Duration::from_millis(1);

/// How many entries of zeros a disk's log may have before its trims wait: one pass under way, and the next.
pub(crate) fn most_blocks(limits: &Limits) -> usize {
    (2 * PASS_BLOCKS).min(limits.dirty_bytes / 4 / ENTRY_BYTES).max(1)
}

pub(crate) struct TrimPace {
    per_slice: Duration,
    ready_at: Time,
}

impl TrimPace {
    /// For numbering the trims of all of a host's disks: 1 GiB a second.
    pub fn for_numbering() -> TrimPace {
        TrimPace { per_slice: Duration::from_micros(488), ready_at: Time::default() }
    }

    /// For dropping one pass's entries, which has to be faster.
    pub fn for_truncating(now: Time) -> TrimPace {
        TrimPace { per_slice: Duration::from_micros(250), ready_at: now }
    }

    pub fn ready_at(&self) -> Time {
        self.ready_at
    }

    pub fn spend(&mut self, now: Time, blocks: usize) {
        let earliest = Time { nanos: now.nanos.saturating_sub(SLACK.as_nanos() as u64) };
        self.ready_at = self.ready_at.max(earliest) + self.per_slice * blocks as u32 / SLICE_BLOCKS as u32;
    }
}
