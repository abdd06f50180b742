//! What can be wrong with a redo log.

use serde::{Deserialize, Serialize};

/// Why a redo log can't be used. Its disk waits for the operator (R8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Damage {
    #[error("the disk has no redo log")]
    Missing,
    #[error("the redo log has no readable note")]
    NoNote,
    #[error("the redo log has format {0}, which this version of blockpool doesn't know")]
    UnknownFormat(u32),
    #[error("the redo log's size is not the one that it was made with")]
    WrongSize,
    #[error("the redo log ends before writes that are known to have been logged")]
    EndsEarly,
    #[error("the redo log has writes beyond the end of the disk")]
    OutsideDisk,
    /// Found when applying. The disk is served meanwhile, but for that block, and can't be drained.
    #[error("a block in the redo log is not what was logged there")]
    BadBlock,
}
