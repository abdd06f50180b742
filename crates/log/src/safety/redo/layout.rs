//! Where things are in a redo log's volume.

use blockpool_block::{BLOCK_BYTES, BlockAddr, BlockRange};
use std::ops::Range;

/// Its top bits are a ring. The rest count the blocks written to that ring since it was opened, and so tell one lap
/// from another.
pub type Position = u64;
pub type RingId = usize;

/// An owner that may not use its predecessor's ring opens another (R23).
pub(super) const RINGS: usize = 4;
const COUNT_BITS: u32 = 60;

/// A ring's two slots are far enough apart not to share a page of the array's. All slots are near enough for one read.
const SECOND_NOTE_SLOTS: BlockAddr = 8;
pub const NOTES: BlockRange = 0..SECOND_NOTE_SLOTS + RINGS as u64;
const FIRST_RING_START: BlockAddr = 16;
/// A block that is never written. Reading it shows whether the volume can be read at all (R32).
pub const CONTROL: BlockRange = FIRST_RING_START - 1..FIRST_RING_START;

/// One header has room to list the rest of a stripe this long.
pub(super) const LONGEST_STRIPE_BLOCKS: u64 = 96;
const LEAST_STRIPES: u64 = 8;
const SHORTEST_RING_BLOCKS: u64 = 32;
/// A ring has to hold a peak's writes, which can be many times a small disk's size. It is sparse, so its size costs
/// nothing: only the chain takes space on the array.
const USUAL_RING_BYTES: u64 = 1536 << 20;
/// But a disk of a few megabytes, as for a firmware's variables, should not come with a file of that size.
const TINY_DISK_BYTES: u64 = 6 << 20;
const TINY_RING_BYTES: u64 = 24 << 20;
/// The other rings hold all that is written until a former owner is fenced. They are as long as the disk, up to this.
const LONGEST_RING_BYTES: u64 = 16 << 30;
/// With the short rings of tests, they are this many times as long as the first.
const LONG_RING_FACTOR: u64 = 2;

/// The ring's first blocks stay allocated, so that a batch this large can be logged on a full array. A tiny disk's
/// reserve holds the whole disk.
const RESERVE_BYTES: u64 = 1 << 20;
/// With the short rings of tests, the reserve is no more than this share of the ring.
const MOST_RESERVE_SHARE: u64 = 3;

/// Blocks from here on, which is 16 TiB, always count as listed.
pub const MAPPED_BLOCKS: BlockAddr = 1 << 32;
/// A roaring bitmap takes at most a bit for each block, and a few bytes more for each of its chunks.
pub(super) const MAP_CHUNK_BLOCKS: u64 = 1 << 16;
const MAP_CHUNK_BYTES: u64 = MAP_CHUNK_BLOCKS / 8 + 32;
const MOST_MAP_BYTES_IN_NOTE: u64 = 3264;
/// A direct write takes this share of a stripe, which is 64 KiB in the usual ring.
const DIRECT_WRITE_SHARE: u64 = 6;

/// Where the rings are, and which one is meant by a method that takes no position. Each ring is followed by its slots
/// for the block map.
///
/// A ring is cut into *stripes*, and no part crosses from one into the next. So every stripe of the chain begins
/// with a header, and a reader can follow many at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Layout {
    ring: RingId,
    pub(super) first_ring_blocks: u64,
    pub(super) long_ring_blocks: u64,
    stripe_blocks: u64,
    map_slot_blocks: u64,
    reserve_entries: u64,
}

pub(super) fn ring_of(position: Position) -> RingId {
    (position >> COUNT_BITS) as RingId
}

pub(super) fn count_of(position: Position) -> u64 {
    position % (1 << COUNT_BITS)
}

impl Layout {
    /// For a new redo log.
    pub fn for_disk(disk_bytes: u64) -> Layout {
        let ring_bytes = if disk_bytes <= TINY_DISK_BYTES { TINY_RING_BYTES } else { USUAL_RING_BYTES };
        let layout = Layout::with_ring(ring_bytes / BLOCK_BYTES as u64, disk_bytes.div_ceil(BLOCK_BYTES as u64));
        let layout = layout.expect("the usual rings are long enough");
        let long_blocks = disk_bytes.clamp(ring_bytes, LONGEST_RING_BYTES).div_ceil(BLOCK_BYTES as u64);
        Layout { long_ring_blocks: long_blocks - long_blocks % layout.stripe_blocks, ..layout }
    }

    /// With a first ring of this length, rounded down to whole stripes. None if that is too short.
    pub fn with_ring(blocks: u64, disk_blocks: u64) -> Option<Layout> {
        let stripe_blocks = (blocks / LEAST_STRIPES).min(LONGEST_STRIPE_BLOCKS);
        let first_ring_blocks = (blocks >= SHORTEST_RING_BLOCKS).then(|| blocks - blocks % stripe_blocks)?;
        let is_tiny = disk_blocks <= TINY_DISK_BYTES / BLOCK_BYTES as u64;
        Some(Layout {
            ring: 0,
            first_ring_blocks,
            long_ring_blocks: LONG_RING_FACTOR * first_ring_blocks,
            stripe_blocks,
            map_slot_blocks: map_slot_blocks(disk_blocks),
            reserve_entries: if is_tiny { disk_blocks } else { RESERVE_BYTES / BLOCK_BYTES as u64 },
        })
    }

    /// Of an existing redo log.
    pub fn of_volume(size_bytes: u64, disk_blocks: u64) -> Option<Layout> {
        let usual = Layout::for_disk(disk_blocks.saturating_mul(BLOCK_BYTES as u64));
        if usual.volume_bytes() == size_bytes {
            return Some(usual);
        }
        let beside_rings = FIRST_RING_START + 2 * RINGS as u64 * usual.map_slot_blocks;
        let in_rings = (size_bytes / BLOCK_BYTES as u64).checked_sub(beside_rings)?;
        Layout::with_ring(in_rings / (1 + LONG_RING_FACTOR * (RINGS as u64 - 1)), disk_blocks)
    }

    pub fn of_ring(self, ring: RingId) -> Layout {
        assert!(ring < RINGS, "there is no such ring");
        Layout { ring, ..self }
    }

    pub(super) fn at(self, position: Position) -> Layout {
        self.of_ring(ring_of(position))
    }

    pub fn volume_bytes(self) -> u64 {
        self.of_ring(RINGS - 1).map_slot(true).end * BLOCK_BYTES as u64
    }

    fn ring_start(self) -> BlockAddr {
        let earlier_rings = (0..self.ring).map(|ring| self.of_ring(ring).ring_blocks() + 2 * self.map_slot_blocks);
        FIRST_RING_START + earlier_rings.sum::<u64>()
    }

    pub fn first_position(self) -> Position {
        (self.ring as u64) << COUNT_BITS
    }

    pub fn note_slots(self) -> [BlockAddr; 2] {
        [0, SECOND_NOTE_SLOTS].map(|slots| slots + self.ring as u64)
    }

    /// All that belongs to the ring: its slots for notes, itself, and its slots for the block map.
    pub fn extents(self) -> impl Iterator<Item = BlockRange> {
        let notes = self.note_slots().map(|slot| slot..slot + 1);
        notes.into_iter().chain(std::iter::once(self.ring_start()..self.map_slot(true).end))
    }

    /// The beginning of the ring, which is allocated with its first batch and kept for as long as the ring is in use.
    pub fn reserve(self) -> BlockRange {
        let blocks = self.batch_blocks(self.reserve_entries).min(self.first_ring_blocks / MOST_RESERVE_SHARE);
        self.ring_start()..self.ring_start() + blocks
    }

    pub fn map_slot(self, is_second: bool) -> BlockRange {
        let start = self.ring_start() + self.ring_blocks() + u64::from(is_second) * self.map_slot_blocks;
        start..start + self.map_slot_blocks
    }

    /// How much of the block map a note holds itself. With a short ring it is less, so that tests use the slots often.
    pub(super) fn map_bytes_in_note(self) -> usize {
        (self.first_ring_blocks * 3 / 4).min(MOST_MAP_BYTES_IN_NOTE) as usize
    }

    /// The blocks in one direct write (R24).
    pub fn direct_write_blocks(self) -> usize {
        (self.stripe_blocks / DIRECT_WRITE_SHARE).max(1) as usize
    }

    pub fn ring_blocks(self) -> u64 {
        if self.ring == 0 { self.first_ring_blocks } else { self.long_ring_blocks }
    }

    /// The most of the ring that a batch with this many entries takes, wherever it starts.
    pub fn batch_blocks(self, entries: u64) -> u64 {
        entries + entries / (self.stripe_blocks - 1) + 2
    }

    /// How many entries a disk may have that are not logged, and how many more one piece of a write may add (R14). Their
    /// batch then takes less than half of any ring, and fits in all of it even as slices of one entry each.
    pub fn most_unlogged_entries(self) -> (usize, usize) {
        (self.first_ring_blocks as usize / 4, self.first_ring_blocks as usize / 16)
    }

    /// Where a position is in the volume.
    pub fn address(self, position: Position) -> BlockAddr {
        self.at(position).ring_start() + (position - self.lap_start(position))
    }

    /// The same for up to a lap of positions: one range, or two if they wrap round.
    pub fn addresses(self, positions: Range<Position>) -> impl Iterator<Item = BlockRange> {
        let lap_end = self.lap_end(positions.start).min(positions.end);
        let pieces = [positions.start..lap_end, lap_end..positions.end].into_iter().filter(|piece| !piece.is_empty());
        pieces.map(move |piece| self.address(piece.start)..self.address(piece.end - 1) + 1)
    }

    pub fn lap_start(self, position: Position) -> Position {
        position - count_of(position) % self.at(position).ring_blocks()
    }

    pub(super) fn lap_end(self, position: Position) -> Position {
        self.lap_start(position) + self.at(position).ring_blocks()
    }

    pub(super) fn stripe_start(self, position: Position) -> Position {
        position - count_of(position) % self.stripe_blocks
    }

    pub(super) fn stripe_end(self, position: Position) -> Position {
        self.stripe_start(position) + self.stripe_blocks
    }
}

/// Room for the largest snapshot of a disk's block map, and as much again for additions.
fn map_slot_blocks(disk_blocks: u64) -> u64 {
    let chunks = disk_blocks.clamp(1, MAPPED_BLOCKS).div_ceil(MAP_CHUNK_BLOCKS);
    2 * (chunks * MAP_CHUNK_BYTES).div_ceil(BLOCK_BYTES as u64)
}
