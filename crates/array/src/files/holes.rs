//! Whether a file's holes can be believed. Several releases of ZFS have called freshly written data a hole.

use super::direct::{DirectFile, next_data};
use blockpool_block::BLOCK_BYTES;
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

/// The unit of `st_blocks`.
const STAT_BLOCK_BYTES: u64 = 512;
/// A file system spends a few blocks on a file's own records, and up to this share of its data on finding that.
const OVERHEAD_BYTES: u64 = 16 << 10;
const OVERHEAD_SHARE: u64 = 256;
/// ZFS counts a file's room only some seconds after a flush. The rest is for a server whose clock is behind.
const FRESH_FOR: Duration = Duration::from_secs(600);
/// So many places of a fresh file are tried, evenly spread.
const SAMPLES: u64 = 32;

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
        let found = file.metadata()?;
        let is_false = !has_true_holes(file, &found) || is_fresh(&found) && has_data_in_hole(file, found.len())?;
        Ok(if is_false { Holes::Doubted } else { Holes::Believed })
    }

    /// The first stretch of these bytes that may hold data.
    pub fn next_data(self, file: &File, bytes: Range<u64>) -> Option<Range<u64>> {
        match self {
            Holes::Believed => next_data(file, bytes),
            Holes::Doubted => Some(bytes).filter(|bytes| !bytes.is_empty()),
        }
    }
}

fn is_fresh(found: &Metadata) -> bool {
    let changed = Duration::from_secs(found.ctime().try_into().unwrap_or(0));
    UNIX_EPOCH.elapsed().unwrap_or_default().saturating_sub(changed) < FRESH_FOR
}

/// Reads the first block of a hole at or after each sampled place. That finds the end of a copy that is not yet counted.
fn has_data_in_hole(file: &File, size_bytes: u64) -> io::Result<bool> {
    const BLOCK: u64 = BLOCK_BYTES as u64;
    let (mut places, mut data) = (BTreeSet::new(), Some(0..0));
    for place in (0..SAMPLES).map(|sample| size_bytes / SAMPLES * sample / BLOCK * BLOCK) {
        if data.as_ref().is_some_and(|data| data.end <= place) {
            data = next_data(file, place..size_bytes);
        }
        places.insert(match &data {
            Some(data) if data.start < place + BLOCK => data.end.next_multiple_of(BLOCK),
            _ => place,
        });
    }
    let file = DirectFile::received(file.try_clone()?);
    let has_data =
        |place: &u64| file.read_at_most(*place, BLOCK_BYTES).is_ok_and(|it| it.iter().any(|byte| *byte != 0));
    Ok(places.range(..size_bytes).any(has_data))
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
