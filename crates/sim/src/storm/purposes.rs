//! What each read and write of the array was for, and how few reads a perfect cache would make.
//!
//! Purposes are judged from outside the hosts, by what guests were waiting for when the read was sent. That keeps the
//! counts comparable between designs. It can't tell a guess from a read along a boot trace: both are read-ahead.

use super::blocks;
use super::desktop::{Desktop, Flight};
use super::hardware::OP_BLOCKS;
use crate::redo_format::{Header, Region};
use blockpool_block::{Block, BlockAddr, BlockRange, Map, Set};
use blockpool_log::redo::BlockMap;
use blockpool_workload::content::{Image, Pattern};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    /// Of an image, for a guest's read.
    Miss,
    /// Of an image, before any guest wanted it. A guest needed a part of it at some time.
    AheadUsed,
    AheadUnused,
    /// Of an image, and all of it had been read before. This goes before the other purposes.
    Again,
    Index,
    /// Of a saved boot trace itself.
    Trace,
    /// Of a disk's own volume, for a guest's read or around it.
    OwnVolume,
    /// Of any volume, for the rest of a block that a guest writes in part.
    Merge,
    /// Of a redo log, for a guest's read.
    RingForGuest,
    /// Of a redo log, to apply it to the disk's volume.
    RingToApply,
    /// Of a redo log, to open a disk or take it over.
    Takeover,
    /// Of the slots that hold a block map, for the same.
    MapRead,

    /// A write to a disk's volume of blocks that have never been in its ring (R24).
    Direct,
    Ring,
    /// A write to a disk's volume of blocks from its ring.
    Apply,
    Note,
    /// A write to the slots that hold a block map.
    MapWrite,
}

/// Sets of images' blocks, by the image and its window of 64 KiB.
#[derive(Default)]
struct ImageBlocks(Map<(Image, u64), u16>);

impl ImageBlocks {
    /// Returns whether the block is new to the set.
    fn insert(&mut self, image: Image, addr: BlockAddr) -> bool {
        let (mask, bit) = (self.0.entry((image, addr / OP_BLOCKS)).or_default(), 1 << (addr % OP_BLOCKS));
        std::mem::replace(mask, *mask | bit) & bit == 0
    }

    fn contains(&self, image: Image, addr: BlockAddr) -> bool {
        self.0.get(&(image, addr / OP_BLOCKS)).is_some_and(|mask| mask >> (addr % OP_BLOCKS) & 1 == 1)
    }

    /// Whether all of a range is in the set. It costs one look-up for each window.
    fn covers(&self, image: Image, range: &BlockRange) -> bool {
        (range.start / OP_BLOCKS..range.end.div_ceil(OP_BLOCKS)).all(|window| {
            let first = window * OP_BLOCKS;
            let (start, end) = (range.start.max(first) - first, range.end.min(first + OP_BLOCKS) - first);
            let wanted = ((1u32 << end) - (1 << start)) as u16;
            self.0.get(&(image, window)).is_some_and(|mask| mask & wanted == wanted)
        })
    }
}

#[derive(Default)]
pub struct Purposes {
    ops: Map<Purpose, u64>,
    /// What the hosts have read since they started.
    loaded: ImageBlocks,
    /// What guests have needed since then.
    needed: ImageBlocks,
    /// One for each op of read-ahead.
    ahead: Vec<(Image, BlockRange)>,
    perfect: PerfectCache,
    /// By desktop, the blocks that a batch has taken through the ring.
    logged: Map<usize, BlockMap>,
}

/// Never forgets, knows all content by its hash, and fills the window of 64 KiB around each miss with one op.
#[derive(Default)]
struct PerfectCache {
    content: Set<Pattern>,
    /// By desktop: the windows with its own blocks that a restart has left only on the array.
    lost: Map<usize, Set<u64>>,
    ops: u64,
}

impl Purposes {
    /// All hosts have lost their memory.
    pub fn forget<'a>(&mut self, desktops: impl Iterator<Item = &'a Desktop>) {
        *self = Purposes { logged: std::mem::take(&mut self.logged), ..Purposes::default() };
        let windows = |desktop: &Desktop| desktop.ledger().written_blocks().map(|addr| addr / OP_BLOCKS).collect();
        self.perfect.lost = desktops.map(windows).enumerate().collect();
    }

    /// Call as a desktop sends a request.
    pub fn note_request(&mut self, number: usize, desktop: &Desktop, request: &Flight) {
        let (ledger, perfect) = (desktop.ledger(), &mut self.perfect);
        let image = ledger.image();
        for range in request.needs() {
            if let Some(lost) = perfect.lost.get_mut(&number).filter(|lost| !lost.is_empty()) {
                let own = range.clone().filter(|addr| ledger.is_written(*addr));
                perfect.ops += own.filter(|addr| lost.remove(&(addr / OP_BLOCKS))).count() as u64;
            }
            if range.is_empty() || self.needed.covers(image, &range) {
                continue;
            }
            for addr in range.filter(|addr| !ledger.is_written(*addr)) {
                if self.needed.insert(image, addr) && !perfect.content.contains(&image.pattern(addr)) {
                    let first = addr - addr % OP_BLOCKS;
                    perfect.content.extend((first..first + OP_BLOCKS).map(|addr| image.pattern(addr)));
                    perfect.ops += 1;
                }
            }
        }
    }

    /// `clones` must include all of the image's clones that have requests in flight.
    pub fn note_image_read<'a>(&mut self, image: Image, range: BlockRange, clones: impl Iterator<Item = &'a Desktop>) {
        let waiting: Vec<&Flight> = clones.flat_map(Desktop::in_flight).filter(|it| needs_any(it, &range)).collect();
        for op in ops(range) {
            let new_blocks = op.clone().filter(|addr| self.loaded.insert(image, *addr)).count();
            match waiting.iter().filter(|flight| needs_any(flight, &op)).map(|flight| flight.is_write()).min() {
                _ if new_blocks == 0 => self.count(Purpose::Again, op),
                Some(false) => self.count(Purpose::Miss, op),
                Some(true) => self.count(Purpose::Merge, op),
                None => self.ahead.push((image, op)),
            }
        }
    }

    pub fn note_volume_read(&mut self, desktop: &Desktop, range: BlockRange) {
        let waiting = desktop.in_flight().iter().filter(|flight| needs_any(flight, &range));
        let is_merge = waiting.map(Flight::is_write).min() == Some(true);
        self.count(if is_merge { Purpose::Merge } else { Purpose::OwnVolume }, range);
    }

    /// Of a disk that is open. `found` is what the ring holds there.
    pub fn note_ring_read(&mut self, desktop: &Desktop, range: BlockRange, found: &[Block]) {
        let is_found = |addr| {
            desktop.ledger().is_written(addr) && found.iter().any(|block| desktop.may_hold(addr, block, |_, _| false))
        };
        let waiting = desktop.in_flight().iter().filter(|flight| flight.needs().into_iter().flatten().any(is_found));
        let purpose = match waiting.map(Flight::is_write).min() {
            Some(false) => Purpose::RingForGuest,
            Some(true) => Purpose::Merge,
            None => Purpose::RingToApply,
        };
        self.count(purpose, range);
    }

    /// A write that applies the ring begins with a block from there, whatever gaps it fills.
    pub fn note_volume_write(&mut self, desktop: usize, range: BlockRange) {
        let is_logged = self.logged.get(&desktop).is_some_and(|logged| logged.contains(range.start));
        self.count(if is_logged { Purpose::Apply } else { Purpose::Direct }, range);
    }

    pub fn note_redo_log_write(&mut self, desktop: usize, region: Region, start: BlockAddr, blocks: &[Block]) {
        let range = start..start + blocks.len() as u64;
        match region {
            Region::Notes(_) => return self.count(Purpose::Note, range),
            Region::MapSlots(_) => return self.count(Purpose::MapWrite, range),
            Region::Ring(_) => {}
        }
        // In the ring, only a header is not made of patterns.
        let headers = blocks.iter().filter(|block| blocks::patterns(block).is_none()).filter_map(Header::parse);
        let logged = self.logged.entry(desktop).or_default();
        headers
            .flat_map(|header| header.entries)
            .filter(|it| !it.is_in_place())
            .for_each(|it| logged.insert(it.range()));
        self.count(Purpose::Ring, range);
    }

    pub fn count(&mut self, purpose: Purpose, range: BlockRange) {
        *self.ops.entry(purpose).or_default() += ops(range).count() as u64;
    }

    /// Since the last call: the ops for each purpose, and those of the perfect cache.
    pub fn take_ops(&mut self) -> (Map<Purpose, u64>, u64) {
        for (image, op) in std::mem::take(&mut self.ahead) {
            let is_used = op.clone().any(|addr| self.needed.contains(image, addr));
            self.count(if is_used { Purpose::AheadUsed } else { Purpose::AheadUnused }, op);
        }
        (std::mem::take(&mut self.ops), std::mem::take(&mut self.perfect.ops))
    }
}

fn needs_any(flight: &Flight, range: &BlockRange) -> bool {
    flight.needs().iter().any(|needed| needed.start.max(range.start) < needed.end.min(range.end))
}

/// Cuts a read or a write into the ops that the array charges for it.
fn ops(range: BlockRange) -> impl Iterator<Item = BlockRange> {
    range.clone().step_by(OP_BLOCKS as usize).map(move |start| start..range.end.min(start + OP_BLOCKS))
}
