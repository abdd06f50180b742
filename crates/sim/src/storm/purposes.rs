//! What each read and write of the array was for, and how few reads a perfect cache would make.
//!
//! Purposes are judged from outside the hosts, by what guests were waiting for when the read was sent. That keeps the
//! counts comparable between designs. It can't tell a guess from a read along a boot trace: both are read-ahead.

use super::desktop::{Desktop, Flight};
use crate::site::array::Work;
use crate::site::hardware::OP_BLOCKS;
use blockpool_block::{BlockAddr, BlockRange, FolderOp, Map, Set};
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
    /// Of a disk's segments or home volume, while its guest waits for a read.
    Own,
    /// For the rest of a block that a guest writes in part.
    Merge,
    /// Of a disk's segments or home volume, while its guest waits for nothing there.
    Upkeep,
    /// Of what has just been written (D2), or of headers to open a disk.
    ReadBack,
    MapRead,
    /// Heads, listings, lengths and the array's room.
    Look,

    /// A write to a segment: a batch, or a checkpoint's header.
    Batch,
    /// A write of a map's layer, or of a header's copy.
    MapWrite,
    Cleaning,
    WriteBack,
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
        *self = Purposes::default();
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
        self.count(purpose_for(desktop.in_flight().iter().filter(|flight| needs_any(flight, &range))), range);
    }

    /// `desktop` is the folder's.
    pub fn note_folder_op(&mut self, desktop: Option<&Desktop>, op: &FolderOp) {
        let purpose = match (op, desktop) {
            (FolderOp::Write { file, .. }, _) if file.ends_with(".log") => Purpose::Batch,
            (FolderOp::Write { file, .. }, _) if file.ends_with(".data") => Purpose::Cleaning,
            (FolderOp::Write { .. }, _) => Purpose::MapWrite,
            (FolderOp::ReadBack { .. }, _) => Purpose::ReadBack,
            (FolderOp::Read { file, .. }, _) if file.contains(".map") => Purpose::MapRead,
            (FolderOp::Read { .. }, Some(desktop)) => {
                let is_written = |addr| desktop.ledger().is_written(addr);
                purpose_for(
                    desktop.in_flight().iter().filter(|flight| flight.needs().into_iter().flatten().any(is_written)),
                )
            }
            _ if op.only_looks() => Purpose::Look,
            _ => return,
        };
        *self.ops.entry(purpose).or_default() += Work::on_folder(op).ops();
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

/// Of a read of a disk's own blocks.
fn purpose_for<'a>(waiting: impl Iterator<Item = &'a Flight>) -> Purpose {
    match waiting.map(Flight::is_write).min() {
        Some(false) => Purpose::Own,
        Some(true) => Purpose::Merge,
        None => Purpose::Upkeep,
    }
}

fn needs_any(flight: &Flight, range: &BlockRange) -> bool {
    flight.needs().iter().any(|needed| needed.start.max(range.start) < needed.end.min(range.end))
}

/// Cuts a read or a write into the ops that the array charges for it.
fn ops(range: BlockRange) -> impl Iterator<Item = BlockRange> {
    range.clone().step_by(OP_BLOCKS as usize).map(move |start| start..range.end.min(start + OP_BLOCKS))
}
