//! Why a procedure has failed.

use blockpool_block::{ArrayError, BlockAddr, FileName};

/// Every procedure may be called again after any error.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the array is full")]
    Full,
    /// An operation has failed, and it may work the next time.
    #[error("the array has failed: {0}")]
    Array(String),
    /// The array answers, but what is needed is gone or is not what was written (D1, D2).
    #[error("{0} is missing, damaged or old")]
    Damaged(FileName),
    /// D13.
    #[error("block {0} of the home volume is not what was written there")]
    HomeDiffers(BlockAddr),
    #[error("{file} has format {version}, which needs a newer blockpool")]
    Version { file: FileName, version: u32 },
    /// The request makes no sense for this disk. Nothing has changed.
    #[error("{0}")]
    Refused(String),
}

pub type Result<T> = std::result::Result<T, Error>;

/// Turns damage into `None`. Any other error says nothing about what the folder holds, and stays.
pub(crate) fn unless_damaged<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(Error::Damaged(_)) => Ok(None),
        other => other.map(Some),
    }
}

impl Error {
    pub(crate) fn refused<T>(why: impl Into<String>) -> Result<T> {
        Err(Error::Refused(why.into()))
    }
}

impl From<ArrayError> for Error {
    fn from(error: ArrayError) -> Error {
        Error::Array(format!("the home volume: {error}"))
    }
}
