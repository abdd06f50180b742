//! Counts the memory that logs take, and shares it out.

use crate::interface::message::MESSAGE_BLOCKS;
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

/// All rescues and spare copies together hold compressed blocks in one part of the memory in so many, or in 8 MiB. The
/// daemon keeps so much free, since what the cache gives up is of no use to the threads that compress.
const RESCUES_SHARE: usize = 128;
const LEAST_RESCUES_BYTES: usize = 8 << 20;
/// Each may always fill an op, so that none waits for one that hangs.
const LEAST_RESCUE_BYTES: usize = 128 << 10;

/// The maps' entries since their last checkpoints take one part of the memory in so many, or 8 MiB.
const TAILS_SHARE: usize = 32;
const LEAST_TAILS_BYTES: usize = 8 << 20;

/// A takeover's copy of a log grows only to this many times the room that it leaves. That room is the light writers'.
const COPY_PER_ROOM: usize = 8;

/// What a host keeps for a disk that it has had to do with, which is mostly its steward's task.
const REMEMBERED_DISK_BYTES: usize = 20 << 10;
/// Disks that nothing uses are remembered only while all disks take less than one part of the memory in so many, or 4 MiB.
const REMEMBERED_SHARE: usize = 128;
const LEAST_REMEMBERED_BYTES: usize = 4 << 20;

/// The limits are ceilings: whatever the logs don't use is the read cache's.
pub(crate) struct Memory {
    pub store: Store,
    /// The logs that this host has numbered, and those that it holds for others.
    pub own: Usage,
    pub mirrored: Usage,
    /// What takeovers have brought here, as their owner and as a peer. Neither counts against those limits, or one death
    /// would stop its neighbours' writers until all that it has left is logged.
    pub inherited: Usage,
    pub copied: Usage,
    /// What the maps of its own disks have gained since their last checkpoints. Each such disk is one entry.
    pub tails: Usage,
    /// How many disks the host has to do with.
    pub disks: Cell<usize>,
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
    /// How many of the batches with such room have yet to say what they need of it.
    compressing: Cell<usize>,
    /// Each rescue that has a grant is one entry.
    rescues: Cell<Size>,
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
            copied: Usage::default(),
            tails: Usage::default(),
            disks: Cell::default(),
            rescues: Cell::default(),
            own_limit_bytes,
            mirrored_limit_bytes: own_limit_bytes * replicas * 3 / 2,
            ceiling_bytes: memory_bytes * 85 / 100,
            map_bytes: memory_bytes / 10,
            cut_writes,
            job_blocks: Cell::default(),
            compressed_blocks: Cell::default(),
            compressing: Cell::default(),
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

    /// Replaces the grant that a rescue has `held`. It gets an equal share, and leaves half of what is free to the next.
    pub fn grant_rescue_bytes(&self, held: usize, wanted: usize) -> usize {
        let Size { entries, bytes } = self.rescues.get();
        let (others, others_bytes) = (entries - usize::from(held > 0), bytes - held);
        let all = LEAST_RESCUES_BYTES.max(self.store.capacity_bytes() / RESCUES_SHARE);
        let share = (all / (others + 1)).min(all.saturating_sub(others_bytes) / 2);
        let granted = wanted.min(share.max(LEAST_RESCUE_BYTES));
        self.rescues.set(Size { entries: others + usize::from(granted > 0), bytes: others_bytes + granted });
        granted
    }

    pub fn are_tails_too_long(&self) -> bool {
        self.tails.bytes() > LEAST_TAILS_BYTES.max(self.store.capacity_bytes() / TAILS_SHARE)
    }

    /// Whether this tail is among the longer ones, which should be checkpointed to make room.
    pub fn wants_shortened(&self, tail: &Charge) -> bool {
        self.are_tails_too_long() && tail.bytes() * self.tails.entries() >= self.tails.bytes()
    }

    pub fn may_remember_disks(&self) -> bool {
        let room_bytes = LEAST_REMEMBERED_BYTES.max(self.store.capacity_bytes() / REMEMBERED_SHARE);
        self.disks.get() * REMEMBERED_DISK_BYTES <= room_bytes
    }

    /// Room for a batch's compressed copy, until the result is dropped. A raw batch needs no copy, so one that gets no
    /// room needn't wait for batches that hang.
    pub fn room_to_compress(&self, blocks: usize) -> Option<RoomToCompress<'_>> {
        let total = self.compressed_blocks.get() + blocks;
        (total <= LEAST_COMPRESSED_BLOCKS.max(COMPRESSED_CUTS * self.cut_writes)).then(|| {
            self.compressed_blocks.set(total);
            self.compressing.update(|batches| batches + 1);
            RoomToCompress { memory: self, blocks: Cell::new(blocks), is_shrunk: Cell::default() }
        })
    }

    /// Whether some of that room will probably be free in a moment.
    pub fn is_compressing(&self) -> bool {
        self.compressing.get() > 0
    }

    /// A block is read into one buffer, and written from another.
    pub fn job_bytes(&self) -> usize {
        2 * self.job_blocks.get() * BLOCK_BYTES
    }

    pub fn entry_bytes(&self) -> usize {
        (self.own.entries() + self.mirrored.entries() + self.inherited.entries() + self.copied.entries()) * ENTRY_BYTES
    }

    /// As their owner or as a peer.
    pub fn brought_bytes(&self) -> usize {
        self.inherited.bytes() + self.copied.bytes()
    }

    /// Whether what is pinned just now may stay, if a takeover's copy has taken this much of it before.
    pub fn has_room_after(&self, copy_bytes: usize) -> bool {
        self.is_within_ceiling() && copy_bytes / COPY_PER_ROOM <= self.bytes_below_ceiling()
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

    pub fn bytes_below_ceiling(&self) -> usize {
        self.ceiling_bytes.saturating_sub(self.store.pinned_bytes() + self.entry_bytes())
    }
}

/// It is given back when it is dropped.
pub(crate) struct RoomToCompress<'a> {
    memory: &'a Memory,
    blocks: Cell<usize>,
    is_shrunk: Cell<bool>,
}

impl RoomToCompress<'_> {
    /// The copy's size is known only once it has been made. What it leaves lets other batches be compressed.
    pub fn shrink_to(&self, bytes: usize) {
        let spare = self.blocks.get().saturating_sub(bytes.div_ceil(BLOCK_BYTES));
        self.blocks.update(|blocks| blocks - spare);
        self.memory.compressed_blocks.update(|total| total - spare);
        self.memory.compressing.update(|batches| batches - usize::from(!self.is_shrunk.replace(true)));
    }
}

impl Drop for RoomToCompress<'_> {
    fn drop(&mut self) {
        self.shrink_to(0);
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

    /// For one entry of this size.
    pub fn charge_for(&self, bytes: usize) -> Charge {
        let mut charge = self.charge();
        charge.set(Size { entries: 1, bytes });
        charge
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

    pub fn move_to(&mut self, usage: &Usage) {
        let size = self.size;
        *self = usage.charge();
        self.set(size);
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
    fn rescues_share_a_small_part_of_the_memory_and_each_can_go_on() {
        let memory = Memory::new(Store::new(8 << 30), 1);
        let mut grants = [0; 64];
        for _ in 0..20 {
            for grant in &mut grants {
                *grant = memory.grant_rescue_bytes(*grant, 16 << 20);
            }
            assert!(grants.iter().all(|grant| *grant >= 128 << 10) && grants.iter().sum::<usize>() <= 72 << 20);
        }
        assert!(grants.iter().all(|grant| (512 << 10..=1 << 20).contains(grant)), "{grants:?}");
    }

    #[test]
    fn batches_that_hang_hold_no_more_than_two_compressed_cuts() {
        let memory = Memory::new(Store::new(1 << 30), 1);
        let mut hung = Vec::from_iter((0..8).filter_map(|_| memory.room_to_compress(memory.cut_writes)));
        assert!(hung.len() == 2 && memory.room_to_compress(1).is_none());
        hung.pop();
        assert!(memory.room_to_compress(memory.cut_writes).is_some());
    }
}
