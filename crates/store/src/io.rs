//! What the store needs from its caller.

use blockpool_block::{ArrayError, Block, BlockAddr, BlockRange, Fingerprint, FolderOp, FolderResult, Volume};

/// Why an operation is made, so that the caller can pace it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    GuestRead,
    /// Opening a disk, and finding out where its folder ends.
    Takeover,
    /// Batches, checkpoints, records and rescue files.
    Logging,
    /// Merging, cleaning, write-back, deleting, checking and exporting.
    Upkeep,
}

/// What is asked of a plain disk's home volume.
#[derive(Clone, Debug)]
pub enum HomeOp {
    /// Gives one block for each address, from the array and not from a cache.
    Read(BlockRange),
    Write(BlockAddr, Vec<Block>),
    /// Makes the range read as zeros.
    Zero(BlockRange),
    /// The same, and leaves no hole.
    Allocate(BlockRange),
    Flush,
}

/// The array. A procedure of the store has a bounded number of operations under way, and may be dropped at any await.
pub trait Io {
    fn folder(&self, op: FolderOp, purpose: Purpose) -> impl Future<Output = FolderResult>;

    /// Only a read gives blocks. Writes must go through the session that the head names. Once one has failed or was
    /// dropped, start no other write-back until it can't land any more (S13).
    fn home(
        &self,
        volume: &Volume,
        op: HomeOp,
        purpose: Purpose,
    ) -> impl Future<Output = Result<Vec<Block>, ArrayError>>;

    /// An address up to which the home volume is known to have a hole that begins at `start`.
    fn end_of_hole(&self, _volume: &Volume, start: BlockAddr) -> impl Future<Output = BlockAddr> {
        async move { start }
    }

    /// How many blocks a job may hold until it asks again or ends: from one to `wanted`.
    fn job_blocks(&self, wanted: usize) -> usize {
        wanted
    }

    /// The bytes that may be taken for good, if [`FolderOp::Room`] also counts room that must be given back (D6).
    fn room_to_keep(&self) -> impl Future<Output = Option<u64>> {
        async { None }
    }

    /// How many bytes of compressed blocks and new pages a rescue may hold until it asks again or ends: up to `wanted`.
    fn rescue_bytes(&self, wanted: usize) -> usize {
        wanted
    }

    /// A batch has been compressed, and holds a copy of so many bytes until it ends.
    fn note_compressed(&self, _bytes: usize) {}

    /// The block, if the caller has it in memory.
    fn cached(&self, _fingerprint: &Fingerprint) -> Option<Block> {
        None
    }

    /// Whether a guest has lately read any of these blocks of an adopted volume, before they had fingerprints.
    fn has_read_adopted(&self, _range: &BlockRange) -> bool {
        false
    }

    /// What such a guest has got for this block.
    fn served_adopted(&self, _address: BlockAddr) -> Option<Fingerprint> {
        None
    }

    /// Ends once fingerprinting should commit what it has done, because other upkeep is awaited.
    fn hurried(&self) -> impl Future<Output = ()> {
        std::future::pending()
    }

    /// Runs a few milliseconds of compression. A caller that can't spare its thread passes that to another.
    fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> impl Future<Output = T> {
        async { work() }
    }
}
