//! What the state machines ask of the array.

use crate::{Block, BlockAddr, BlockRange, Volume, VolumeId};
use serde::{Deserialize, Serialize};

/// The unit of fencing (R12). Chosen by the array's back end, and never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SessionId(pub u64);

/// What becomes of the space of a range that is zeroed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Space {
    Freed,
    /// It is allocated, also if it was a hole before. NBD's `NO_HOLE` demands that.
    Kept,
}

/// Every operation gets exactly one result, however long that takes. If a volume ends inside a block, the rest of
/// that block reads as zeros and is not written.
#[derive(Clone, Debug)]
pub enum ArrayOp {
    /// Gives `Blocks`. The driver keeps trying while the array is unreachable, so an error is final.
    Read { volume: Volume, range: BlockRange },
    /// Gives `HoleUpTo`, or `Done` where the storage shows no holes.
    FindData { volume: Volume, start: BlockAddr },
    /// Never retried by the driver: after any error but [`ArrayError::Refused`] and [`ArrayError::Ended`], the outcome
    /// is unknown until the session is fenced (S13).
    Write { session: SessionId, volume: Volume, start: BlockAddr, blocks: Vec<Block> },
    /// A write after which the range reads as zeros. Storage that can't punch holes has them written.
    Discard { session: SessionId, volume: Volume, range: BlockRange, space: Space },
    /// Fails if the session was fenced, or may have lost a completed write.
    Flush { session: SessionId, volume: Volume },
    /// Writes to the [`Volume::boot_trace`] of this image, and flushes it. That needs no session, since a late or torn
    /// write there costs only speed, and the op can reach no other volume.
    SaveTrace { image: VolumeId, start: BlockAddr, blocks: Vec<Block> },
    /// The host has no more use for the volume, and lets go of its handle (R19).
    Close { volume: Volume },
    /// Gives `Session`.
    OpenSession,
    /// Succeeds once none of the session's writes can land any more, also if it was fenced before. Where the array
    /// can't fence, it may fail with [`ArrayError::StillWriting`] or [`ArrayError::Silent`].
    Fence { session: SessionId },
}

#[derive(Clone, Debug)]
pub enum ArrayReply {
    Done,
    Blocks(Vec<Block>),
    HoleUpTo(BlockAddr),
    Session(SessionId),
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArrayError {
    #[error("the session has been fenced")]
    Fenced,
    /// The session's holder has just answered through the array, so it is alive. If it has named `volumes`, the session
    /// takes no more writes, and is as good as fenced for every other volume.
    #[error("the session's holder answers, but its writes have not ended")]
    StillWriting { volumes: Option<Vec<VolumeId>> },
    /// The session's holder has not answered for a whole grace period, throughout which this host could use the array.
    #[error("the session's holder doesn't answer")]
    Silent,
    /// The array has turned a write down, as when it is full. A part may have landed, but no more of it will.
    #[error("{0}")]
    Refused(String),
    /// A write has failed for another reason, and the driver knows that it is over. A part may have landed.
    ///
    /// After a flush that fails in any way, the writes before it must be made again. Linux reports their loss only once.
    #[error("{0}")]
    Ended(String),
    #[error("{0}")]
    Failed(String),
}

pub type ArrayResult = Result<ArrayReply, ArrayError>;
