//! What the stand-in array offers beyond NBD, as an option during negotiation. Both of its ends use this file.

use crate::Error;
use blockpool_block::SessionId;
use blockpool_nbd::Errno;
use serde::{Deserialize, Serialize};

/// Its data is a [`Command`], and its answer an [`Answer`], both in postcard's encoding.
pub const OPTION: u32 = u32::from_be_bytes(*b"bpa1");

/// The answer to a write, discard or flush of a session that has been fenced.
pub const FENCED: Errno = Errno::PERMISSION;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Gives the session's number.
    OpenSession,
    /// Makes this connection part of the session.
    Join(SessionId),
    Fence(SessionId),
    Create {
        volume: String,
        size_bytes: u64,
    },
    Clone {
        volume: String,
        from: String,
    },
    Delete {
        volume: String,
    },
}

pub type Answer = Result<u64, Error>;
