//! The sizes that a writer works with. A reader needs none of them. journal/write-once-store.md has their reasons.

use crate::codec::Codec;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Settings {
    /// For new blocks. Each block names its own, so this may change at any time.
    pub codec: Codec,
    /// The longest write that is asked for. It is rounded down to whole blocks.
    pub write_bytes: u32,
    /// A segment takes no more once it is this long.
    pub segment_bytes: u32,
    /// The longest page of the map.
    pub page_bytes: u16,
    /// A checkpoint follows this many batches, which is what opening the disk must read. The format allows 32.
    pub checkpoint_batches: u8,
    /// It comes sooner if they have this many entries.
    pub checkpoint_entries: u32,
    /// A checkpoint merges layers of up to this many entries, while batches wait. A job merges larger ones.
    pub merge_entries: u32,
    /// What a disk may take beyond 1.5 times its live data (D6).
    pub slack_bytes: u64,
    /// The most blocks that a job holds in memory.
    pub job_blocks: u32,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            codec: Codec::Zstd,
            write_bytes: 1 << 20,
            segment_bytes: 64 << 20,
            page_bytes: u16::MAX,
            checkpoint_batches: 32,
            checkpoint_entries: 32 << 10,
            merge_entries: 128 << 10,
            slack_bytes: 1 << 30,
            job_blocks: 16 << 10,
        }
    }
}

impl Settings {
    /// For tests. A disk of a few dozen blocks then checkpoints, merges and cleans all the time.
    pub fn tiny() -> Settings {
        Settings {
            codec: Codec::Raw,
            write_bytes: 16 << 10,
            segment_bytes: 64 << 10,
            page_bytes: 256,
            checkpoint_batches: 3,
            checkpoint_entries: 24,
            merge_entries: 32,
            slack_bytes: 128 << 10,
            job_blocks: 8,
        }
    }
}
