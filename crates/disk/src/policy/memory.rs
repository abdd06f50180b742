//! Counts the memory that logs take, and shares it out.

use crate::interface::message::MESSAGE_BLOCKS;
use crate::runtime::signal::Finally;
use blockpool_block::{BLOCK_BYTES, Block, Store};
use blockpool_store::Cut;
use std::cell::Cell;
use std::rc::Rc;

/// What an entry of a log costs in tables, besides its block.
const ENTRY_BYTES: usize = 128;
pub(crate) const FULL_ENTRY_BYTES: usize = ENTRY_BYTES + BLOCK_BYTES;
/// That is 64 MiB of blocks (D5). Each write may also split a range of zeros, and so add two entries.
const MOST_CUT_WRITES: usize = Cut::MAX_ENTRIES / 2;

/// From this share of the buffers on, large logs don't wait for the interval. The pacer needs some seconds to speed up.
const PRESSURE: f64 = 0.15;
/// All jobs of upkeep together hold blocks in one part of the memory in so many,
const JOBS_SHARE: usize = 64;
/// but each may always have those of one op. So none waits for a job that hangs.
const LEAST_JOB_BLOCKS: usize = 16;

/// The batches that are compressed at one time have at most so many full cuts, so that one can follow another,
const COMPRESSED_CUTS: usize = 2;
/// or 32 MiB if that is more.
const LEAST_COMPRESSED_BLOCKS: usize = 8192;

/// The limits are ceilings: whatever the logs don't use is the read cache's.
pub(crate) struct Memory {
    pub store: Store,
    /// The logs that this host has numbered, and those that it holds for others.
    pub own: Usage,
    pub mirrored: Usage,
    /// What takeovers have brought here, as their owner or as a peer. It counts only against the ceiling, or one death
    /// would stop its neighbours' writers until all that it has left is logged.
    pub inherited: Usage,
    pub own_limit_bytes: usize,
    /// Above N times the limit for own logs, so that credit binds only when the load on peers is uneven.
    pub mirrored_limit_bytes: usize,
    /// For all logs, after deduplication. What the two limits leave of it is the reserve for takeovers.
    ceiling_bytes: usize,
    /// For the pages of maps.
    pub map_bytes: usize,
    /// A batch frees nothing before its end, so a cut is a small part of the buffers.
    pub cut_writes: usize,
    pub piece_writes: usize,
    /// What jobs have been granted.
    job_blocks: Cell<usize>,
    compressed_blocks: Cell<usize>,
}

impl Memory {
    pub fn new(store: Store, replicas: usize) -> Memory {
        let memory_bytes = store.capacity_bytes();
        let own_limit_bytes = memory_bytes * 55 / 100 / (1 + replicas);
        let cut_writes = (own_limit_bytes / 8 / FULL_ENTRY_BYTES).clamp(1, MOST_CUT_WRITES);
        Memory {
            store,
            own: Usage::default(),
            mirrored: Usage::default(),
            inherited: Usage::default(),
            own_limit_bytes,
            mirrored_limit_bytes: own_limit_bytes * replicas * 3 / 2,
            ceiling_bytes: memory_bytes * 85 / 100,
            map_bytes: memory_bytes / 10,
            cut_writes,
            job_blocks: Cell::default(),
            compressed_blocks: Cell::default(),
            piece_writes: (cut_writes / 4).clamp(1, MESSAGE_BLOCKS),
        }
    }

    /// Replaces the grant that a job has `held`. It leaves half of what is free to the next.
    pub fn grant_job_blocks(&self, held: usize, wanted: usize) -> usize {
        let others = self.job_blocks.get() - held;
        let free = (self.store.capacity_bytes() / JOBS_SHARE / BLOCK_BYTES).saturating_sub(others);
        let granted = wanted.min(LEAST_JOB_BLOCKS.max(free / 2));
        self.job_blocks.set(others + granted);
        granted
    }

    /// Room for a batch's compressed copy, until the result is dropped. A raw batch needs no copy, so one that gets no
    /// room needn't wait for batches that hang.
    pub fn room_to_compress(&self, blocks: usize) -> Option<impl Sized> {
        let total = self.compressed_blocks.get() + blocks;
        (total <= LEAST_COMPRESSED_BLOCKS.max(COMPRESSED_CUTS * self.cut_writes)).then(|| {
            self.compressed_blocks.set(total);
            Finally(move || self.compressed_blocks.update(|total| total - blocks))
        })
    }

    /// A block is read into one buffer, and written from another.
    pub fn job_bytes(&self) -> usize {
        2 * self.job_blocks.get() * BLOCK_BYTES
    }

    pub fn entry_bytes(&self) -> usize {
        (self.own.entries() + self.mirrored.entries() + self.inherited.entries()) * ENTRY_BYTES
    }

    /// Whether the logs, with all that is pinned just now, are within their ceiling.
    pub fn is_within_ceiling(&self) -> bool {
        self.store.pinned_bytes() + self.entry_bytes() <= self.ceiling_bytes
    }

    pub fn is_pressed(&self) -> bool {
        self.own.bytes() as f64 > PRESSURE * self.own_limit_bytes as f64
    }

    /// How much more may be mirrored here for writers.
    pub fn mirror_room_bytes(&self) -> usize {
        self.mirrored_limit_bytes.saturating_sub(self.mirrored.bytes()).min(self.bytes_below_ceiling())
    }

    /// For one disk's whole log. Only moves take a log past the limit for own ones, and then it leaves as much as it takes.
    pub fn log_limit_bytes(&self) -> usize {
        self.own_limit_bytes.max(self.bytes_below_ceiling())
    }

    fn bytes_below_ceiling(&self) -> usize {
        self.ceiling_bytes.saturating_sub(self.store.pinned_bytes() + self.entry_bytes())
    }
}

/// The total size of a group of logs, before deduplication.
#[derive(Clone, Default)]
pub(crate) struct Usage(Rc<Cell<Size>>);

#[derive(Clone, Copy, Default)]
struct Size {
    entries: usize,
    bytes: usize,
}

impl Usage {
    pub fn entries(&self) -> usize {
        self.0.get().entries
    }

    pub fn bytes(&self) -> usize {
        self.0.get().bytes
    }

    pub fn is(&self, other: &Usage) -> bool {
        Rc::ptr_eq(&self.0, &other.0)
    }

    pub fn charge(&self) -> Charge {
        Charge { size: Size::default(), usage: self.clone() }
    }
}

/// One holder's part of a [`Usage`], which is given back when it is dropped.
pub(crate) struct Charge {
    size: Size,
    usage: Usage,
}

impl Charge {
    pub fn entries(&self) -> usize {
        self.size.entries
    }

    pub fn bytes(&self) -> usize {
        self.size.bytes
    }

    pub fn usage(&self) -> &Usage {
        &self.usage
    }

    pub fn add(&mut self, block: &Block) {
        self.set(Size { entries: self.size.entries + 1, bytes: self.size.bytes + bytes_of(block) });
    }

    pub fn remove(&mut self, block: &Block) {
        self.set(Size { entries: self.size.entries - 1, bytes: self.size.bytes - bytes_of(block) });
    }

    fn set(&mut self, size: Size) {
        let (total, before) = (self.usage.0.get(), std::mem::replace(&mut self.size, size));
        let entries = total.entries + size.entries - before.entries;
        self.usage.0.set(Size { entries, bytes: total.bytes + size.bytes - before.bytes });
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set(Size::default());
    }
}

fn bytes_of(block: &Block) -> usize {
    if block.is_zero() { ENTRY_BYTES } else { FULL_ENTRY_BYTES }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_that_hang_hold_no_more_than_two_compressed_cuts() {
        let memory = Memory::new(Store::new(1 << 30), 1);
        let mut hung = Vec::from_iter((0..8).filter_map(|_| memory.room_to_compress(memory.cut_writes)));
        assert!(hung.len() == 2 && memory.room_to_compress(1).is_none());
        hung.pop();
        assert!(memory.room_to_compress(memory.cut_writes).is_some());
    }
}
