//! Whether a file's holes can be believed. Several releases of ZFS have called freshly written data a hole.

use super::direct::next_data;
use rustix::io::Errno;
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// A file system spends a few blocks on a file's own records, and up to this share of its data on finding that.
const OVERHEAD_BYTES: u64 = 16 << 10;
const OVERHEAD_SHARE: u64 = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Holes {
    Believed,
    Doubted,
}

impl Holes {
    /// For a file that another program has written, and of which blockpool has no fingerprints yet.
    /// It flushes the file first.
    pub fn of(file: &File) -> io::Result<Holes> {
        match rustix::fs::fdatasync(file) {
            // A read-only file system may refuse, and has nothing to flush.
            Ok(()) | Err(Errno::INVAL | Errno::ROFS) => {}
            Err(error) => return Err(error.into()),
        }
        Ok(if has_true_holes(file, &file.metadata()?) { Holes::Believed } else { Holes::Doubted })
    }

    /// The first stretch of these bytes that may hold data.
    pub fn next_data(self, file: &File, bytes: Range<u64>) -> Option<Range<u64>> {
        match self {
            Holes::Believed => next_data(file, bytes),
            Holes::Doubted => Some(bytes).filter(|bytes| !bytes.is_empty()),
        }
    }
}

/// Whether the data that the file admits to explains the room that it takes.
///
/// A file that is preallocated, or whose file system counts parity, fails too. That costs only the time
/// to read its zeros.
fn has_true_holes(file: &File, found: &Metadata) -> bool {
    let (allocated, mut admitted, mut offset) = (found.blocks() * STAT_BLOCK_BYTES, 0, 0);
    let is_explained = |admitted: u64| admitted + admitted / OVERHEAD_SHARE >= allocated;
    while !is_explained(admitted)
        && let Some(data) = next_data(file, offset..found.len())
    {
        (admitted, offset) = (admitted + (data.end - data.start), data.end);
    }
    is_explained(admitted + OVERHEAD_BYTES)
}
