//! What callers and both back ends say to each other.

use crate::Error;
use blockpool_block::{BLOCK_BYTES, Space, Volume, VolumeId};
use bytes::Bytes;
use std::path::PathBuf;

/// The daemon that uses an array.
#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    /// Where other hosts reach it. It tells this machine from a clone that has the same machine id.
    pub address: String,
    /// `host.memory`, which limits how much it reads from files at once, and with how many threads.
    pub memory_bytes: u64,
    /// A local folder, best in memory, whose files outlive the daemon. Writer processes list their writes there.
    pub run_directory: PathBuf,
    /// For volumes as files, the running program is started again with these, and must then call
    /// [`crate::serve_writes`].
    pub writer_arguments: Vec<String>,
}

/// What can be done to a volume's content.
#[derive(Clone)]
pub(crate) enum Change {
    Write { offset: u64, bytes: Bytes },
    Discard { offset: u64, length: u64, space: Space },
    Flush,
}

impl Change {
    /// The offset after the last byte that it changes.
    pub(crate) fn end(&self) -> u64 {
        match self {
            Change::Write { offset, bytes } => offset.saturating_add(bytes.len() as u64),
            Change::Discard { offset, length, .. } => offset.saturating_add(*length),
            Change::Flush => 0,
        }
    }

    /// Without what lies in the rest of the volume's last block.
    pub(crate) fn within(self, size_bytes: u64) -> Result<Change, Error> {
        Ok(match self {
            Change::Write { offset, bytes } => {
                Change::Write { offset, bytes: bytes.slice(..within(size_bytes, offset, bytes.len() as u64)? as usize) }
            }
            Change::Discard { offset, length, space } => {
                Change::Discard { offset, length: within(size_bytes, offset, length)?, space }
            }
            Change::Flush => Change::Flush,
        })
    }
}

/// What a volume is adopted for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    ReadOnly,
    ReadWrite,
}

#[derive(Clone, Debug)]
pub struct Adoption {
    pub volume: Volume,
    /// Other identities that reach the same content. Unless each can be released, this one must be.
    pub others: Vec<VolumeId>,
}

/// Why a volume's name no longer leads to all of its content (R19).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mishap {
    #[error("it has been removed or replaced")]
    Displaced,
    /// The same, of a volume that lies outside the folder, as a LUN does. No hidden name leads to it.
    #[error("it has been removed or replaced")]
    Detached,
    #[error("it has shrunk")]
    Shrunk,
}

/// How much of a range lies within a volume. The rest must lie within its last block.
pub(crate) fn within(size_bytes: u64, offset: u64, length: u64) -> Result<u64, Error> {
    match offset.checked_add(length) {
        Some(end) if end <= size_bytes.next_multiple_of(BLOCK_BYTES as u64) => {
            Ok(end.min(size_bytes).saturating_sub(offset))
        }
        _ => Err(Error::Failed(format!("{length} bytes at {offset} don't fit a volume of {size_bytes} bytes"))),
    }
}

/// The longest read or write of a folder's file.
pub const MOST_FOLDER_BYTES: usize = 64 << 20;

/// The reserve gets its full size once less than this is free. Each host looks every 10 s, and writes less in that time.
pub const LOW_ROOM_BYTES: u64 = 4 << 30;
/// The same for files.
pub const LOW_INODES: u64 = 32 << 10;
