//! One disk's folder: batches, the map, checkpoints and cleaning.
#![allow(unused_variables, dead_code, missing_docs)]

mod description;
mod error;
mod io;
mod position;

pub use description::{Change, Description, Home, Snapshot};
pub use error::{Error, Result};
pub use io::{HomeOp, Io, Purpose};
pub use position::{Epoch, Position};

use blockpool_block::{Block, BlockAddr, BlockRange, DiskId, FileName, Fingerprint};

/// Pages of the maps of all of a host's disks (D5). Clones share it.
#[derive(Clone)]
pub struct PageCache;
impl PageCache {
    pub fn new(capacity_bytes: usize) -> PageCache {
        unimplemented!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Codec {
    Raw,
    Zstd,
}

/// `Default` is for real disks. Simulators use `Settings::tiny()`, which checkpoints, merges and cleans all the time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Settings {
    pub codec: Option<Codec>,
}
impl Settings {
    pub fn tiny() -> Settings {
        unimplemented!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Place;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// The origin's, or zeros.
    Unwritten,
    Zeros,
    /// Exactly one block.
    Block {
        fingerprint: Fingerprint,
        place: Place,
    },
    /// In an adopted home volume, with no fingerprint yet. After reading it, check that it is still unwritten (R16).
    Adopted,
    /// A page of the map can't be read now (D1).
    Unreadable,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Extent {
    pub range: BlockRange,
    pub content: Content,
}

/// The disk at one position. Immutable, and cheap to clone.
#[derive(Clone)]
pub struct View;
impl View {
    pub async fn open(io: &impl Io, cache: &PageCache, disk: DiskId, position: Position) -> Result<View> {
        unimplemented!()
    }
    pub fn position(&self) -> Position {
        unimplemented!()
    }
    /// That of the last cut, change or rescue file.
    pub fn sequence(&self) -> u64 {
        unimplemented!()
    }
    pub fn description(&self) -> &Description {
        unimplemented!()
    }
    /// Extents that cover the range exactly, in order.
    pub async fn locate(&self, io: &impl Io, range: BlockRange, purpose: Purpose) -> Vec<Extent> {
        unimplemented!()
    }
    /// None if that needs I/O.
    pub fn locate_cached(&self, range: BlockRange) -> Option<Vec<Extent>> {
        unimplemented!()
    }
    /// One result for each block of the `Block` and `Adopted` extents, in their order. Other extents are skipped.
    /// After an error, locate the block again in the newest view (D1).
    pub async fn read(&self, io: &impl Io, extents: &[Extent], purpose: Purpose) -> Vec<(BlockAddr, Result<Block>)> {
        unimplemented!()
    }
    /// Whether a plain disk's home volume holds all of it.
    pub fn is_written_back(&self) -> bool {
        unimplemented!()
    }
}

/// What some writes have left. Later calls replace what earlier ones gave for the same blocks.
#[derive(Clone, Debug, Default)]
pub struct Cut {
    pub sequence: u64,
}
impl Cut {
    /// Blocks and zeroed ranges together. `append` refuses more. A rescue has no limit.
    pub const MAX_ENTRIES: usize = 32768;
    pub fn new(sequence: u64) -> Cut {
        unimplemented!()
    }
    pub fn write(&mut self, address: BlockAddr, block: Block) {
        unimplemented!()
    }
    pub fn zero(&mut self, range: BlockRange) {
        unimplemented!()
    }
    pub fn entries(&self) -> usize {
        unimplemented!()
    }
}

/// Makes the draft folder and its first checkpoint. Publish it with a head whose base is the result. Later epochs must
/// have higher numbers than this one.
pub async fn create(io: &impl Io, disk: DiskId, epoch: Epoch, description: Description) -> Result<Position> {
    unimplemented!()
}

/// Writes one epoch's batches, one at a time (S3). Make only one for an epoch. Each call that succeeds has flushed and
/// read back (D2), and gives the view at the new mark. After an error or a dropped call, call anything again.
pub struct Writer;
impl Writer {
    pub fn new(base: View, epoch: Epoch, settings: Settings) -> Writer {
        unimplemented!()
    }
    pub fn view(&self) -> &View {
        unimplemented!()
    }
    /// Writes a checkpoint first if one is due.
    pub async fn append(&mut self, io: &impl Io, cut: &Cut) -> Result<View> {
        unimplemented!()
    }
    /// For closing, and before the write-back of a drain. Does nothing at a checkpoint.
    pub async fn checkpoint(&mut self, io: &impl Io) -> Result<View> {
        unimplemented!()
    }
    pub async fn change(&mut self, io: &impl Io, change: &Change, sequence: u64) -> Result<View> {
        unimplemented!()
    }
    /// The upkeep that is due, if any: merging large layers, cleaning, write-back or fingerprinting. None while another
    /// job or its `Prepared` exists, or until the last checkpoint counts. Write-back only if `may_write_home`.
    pub fn upkeep(&mut self, counted: Position, may_write_home: bool) -> Option<Job> {
        unimplemented!()
    }
    /// Writes the checkpoint that puts a job's work to use.
    pub async fn commit(&mut self, io: &impl Io, prepared: &Prepared) -> Result<View> {
        unimplemented!()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    Merge,
    Clean,
    WriteBack,
    Fingerprint,
}
/// Slow work that runs beside the writer's appends. Drop it to give it up.
pub struct Job;
pub struct Prepared;
impl Job {
    pub fn chore(&self) -> Chore {
        unimplemented!()
    }
    pub async fn run(self, io: &impl Io) -> Result<Prepared> {
        unimplemented!()
    }
}

/// D3. `replaces` is this epoch's record before, which is deleted. Two ops.
pub async fn record(io: &impl Io, disk: DiskId, counted: Position, replaces: Option<Position>) -> Result<()> {
    unimplemented!()
}

/// S11, for the owner of `epoch` once its rename has landed. Pass the view that the writer gave, or the base. It is
/// worth calling when `counted.checkpoint()` has changed. Gives the number of files deleted.
pub async fn delete_unneeded(io: &impl Io, epoch: Epoch, counted: &View) -> Result<usize> {
    unimplemented!()
}
impl View {
    /// The position of its last checkpoint.
    pub fn checkpoint(&self) -> Position {
        unimplemented!()
    }
}

/// S9. `holder` is the holder's index in the head, and `log` all its writes above `mark`. It reads nothing. After an
/// error, repeat it with the same arguments.
pub async fn rescue(
    io: &impl Io,
    disk: DiskId,
    epoch: Epoch,
    holder: u8,
    mark: Position,
    log: &Cut,
    settings: Settings,
) -> Result<Position> {
    unimplemented!()
}

/// A whole rescue file of this epoch (S6, step 1).
pub async fn find_rescue(io: &impl Io, disk: DiskId, epoch: Epoch) -> Result<Option<Position>> {
    unimplemented!()
}

/// What the folder alone gives (S10).
pub struct End {
    pub view: View,
    /// A later position that the folder is known to have had, and that can't be opened: the folder is damaged or old,
    /// and only the operator may go on (D3). None if at most a torn batch is left out.
    pub lost: Option<Position>,
    /// The files that hold something beyond `view`. A reopen passes each to `KeepGivenUp` first (D4).
    pub given_up: Vec<FileName>,
}
/// `epoch` and `base` are the head's. `recorded` is a position noted elsewhere, as in etcd.
pub async fn find_end(
    io: &impl Io,
    cache: &PageCache,
    disk: DiskId,
    epoch: Epoch,
    base: Position,
    recorded: Option<Position>,
) -> Result<End> {
    unimplemented!()
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub checked_blocks: u64,
    pub unreadable_blocks: u64,
}
/// Reads and verifies all that the view needs. This is how much is unreadable (D4).
pub async fn check(io: &impl Io, view: &View) -> Result<Report> {
    unimplemented!()
}
