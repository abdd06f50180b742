//! Why a procedure has failed.

use blockpool_block::{ArrayError, BlockAddr, FileName, FolderError};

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

impl Error {
    pub(crate) fn of(error: FolderError, file: &FileName) -> Error {
        match error {
            FolderError::Missing => Error::Damaged(file.clone()),
            FolderError::Full => Error::Full,
            FolderError::Failed(why) => Error::Array(format!("{file}: {why}")),
        }
    }

    pub(crate) fn refused<T>(why: impl Into<String>) -> Result<T> {
        Err(Error::Refused(why.into()))
    }
}

impl From<ArrayError> for Error {
    fn from(error: ArrayError) -> Error {
        Error::Array(format!("the home volume: {error}"))
    }
}
