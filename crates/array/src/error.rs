//! What can go wrong, and which names are allowed.

use blockpool_block::{ArrayError, VolumeId};
use serde::{Deserialize, Serialize};

const MAX_NAME_BYTES: usize = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Error {
    #[error("the array has no volume named {0:?}")]
    NotFound(String),
    #[error("volume {0} is gone from the array, although another may have its name")]
    Gone(String),
    /// The mount is missing, or leads to something else than this cluster's array.
    #[error("{0}")]
    NoMarker(String),
    #[error("the array already has a volume named {0:?}")]
    Exists(String),
    #[error("{0:?} can't name a volume: use up to 200 letters, digits, '-', '_' and '.', and don't begin with '.'")]
    BadName(String),
    #[error("the session has been fenced")]
    Fenced,
    #[error("{}", ArrayError::StillWriting { volumes: None })]
    StillWriting { volumes: Option<Vec<VolumeId>> },
    #[error("{}", ArrayError::Silent)]
    Silent,
    /// Worth trying again, unless it was a write.
    #[error("can't reach the array: {0}")]
    Unreachable(String),
    /// There is no room. A part of a write may have landed, but no more of it will.
    #[error("{0}")]
    Refused(String),
    #[error("{0}")]
    Failed(String),
    /// A session's write has failed, and is known to be over. A part of it may have landed, but no more of it will.
    #[error("{0}")]
    Ended(String),
    /// As [`Error::Refused`], but the mount is read-only.
    #[error("{0}")]
    ReadOnly(String),
    /// Another program has locked the volume.
    #[error("{0}")]
    InUse(String),
}

impl From<Error> for ArrayError {
    fn from(error: Error) -> ArrayError {
        match error {
            Error::Fenced => ArrayError::Fenced,
            Error::StillWriting { volumes } => ArrayError::StillWriting { volumes },
            Error::Silent => ArrayError::Silent,
            Error::Refused(_) | Error::ReadOnly(_) | Error::Gone(_) => ArrayError::Refused(error.to_string()),
            Error::Ended(reason) => ArrayError::Ended(reason),
            other => ArrayError::Failed(other.to_string()),
        }
    }
}

/// A name that passes is safe to use as a file's name, and can't leave its folder.
pub fn check_name(name: &str) -> Result<(), Error> {
    let allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    let good = (1..=MAX_NAME_BYTES).contains(&name.len()) && !name.starts_with('.') && name.bytes().all(allowed);
    if good { Ok(()) } else { Err(Error::BadName(name.to_owned())) }
}
