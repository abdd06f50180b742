//! Writes the blocks of later batches while an earlier batch or a checkpoint is still under way (S3).
//!
//! A *staged* batch has its blocks in a segment of its own, and no header. So no reader finds it, and it proves nothing.
//! The writer adds the headers when its turn comes. See journal/staging-batches.md.

use crate::codec::Codec;
use crate::cut::{Contents, Cut};
use crate::error::Result;
use crate::file::{FileId, Kind};
use crate::files::{Files, Sample, Write, padding};
use crate::header::{Body, Header};
use crate::io::{Io, Purpose};
use crate::output::Numbers;
use crate::settings::Settings;
use blockpool_block::{DiskId, Folder, Payload};
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

/// Positions only rise. So this many numbers below a staged segment are left for checkpoints and small batches.
const GAP: u32 = 4;

/// The numbers of the segments that are staged, or are being staged. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct Reservations(Arc<Mutex<BTreeSet<u32>>>);

impl Reservations {
    fn numbers(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// No file from this number on may be deleted as unneeded (S11).
    pub fn lowest(&self) -> Option<u32> {
        self.numbers().first().map(|staged| staged - GAP)
    }

    /// A number from `least` on that lies before the next staged segment, if one is left.
    pub fn gap_from(&self, least: u32) -> Option<u32> {
        let staged = *self.numbers().range(least..).next()?;
        Some(least.max(staged - GAP)).filter(|number| *number < staged)
    }
}

/// Stages batches for one [`Writer`](crate::Writer).
pub struct Stager {
    pub(crate) disk: DiskId,
    pub(crate) numbers: Numbers,
    pub(crate) reservations: Reservations,
    pub(crate) settings: Settings,
}

/// The number of a segment that is yet to be staged.
pub struct Reservation {
    pub(crate) file: FileId,
    all: Reservations,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.all.numbers().remove(&self.file.number);
    }
}

/// For [`Writer::append_staged`](crate::Writer::append_staged). If it is dropped, a later sweep deletes its segment.
pub struct Staged {
    pub(crate) reservation: Reservation,
    pub(crate) contents: Contents,
    pub(crate) blocks: StagedBlocks,
    sequence: u64,
    entries: usize,
}

pub(crate) struct StagedBlocks {
    /// The room for the first header.
    pub offset: usize,
    pub bytes: usize,
    pub samples: Vec<Sample>,
}

impl Staged {
    /// A log may forget a part of a cut, but adds nothing to one that is closed.
    pub(crate) fn is_of(&self, cut: &Cut) -> bool {
        (self.sequence, self.entries) == (cut.sequence, cut.entries())
    }
}

impl Stager {
    /// Reserve in the order in which the batches will be appended.
    pub fn reserve(&self) -> Result<Reservation> {
        for _ in 0..GAP {
            self.numbers.take(Kind::Log)?;
        }
        let file = self.numbers.take(Kind::Log)?;
        self.reservations.numbers().insert(file.number);
        Ok(Reservation { file, all: self.reservations.clone() })
    }

    /// After a failure it deletes what it has written.
    pub async fn stage(&self, io: &impl Io, reservation: Reservation, cut: &Cut, codec: Codec) -> Result<Staged> {
        let (files, file) = (self.files(io), reservation.file);
        let (created, (contents, data)) =
            futures::future::join(files.create(file), Contents::pack(io, &cut.to_vec(), codec)).await;
        let header = Header { sequence: cut.sequence, trail: Vec::new(), body: Body::Batch(contents.clone()) };
        let (offset, bytes) = (header.longest_frame_bytes(), data.iter().map(Payload::length).sum());
        let writes = Write::split(offset as u64, data.into_iter().chain([padding(bytes)]), self.settings.write_bytes);
        let written = async {
            created?;
            files.extend(file, &writes).await
        };
        if let Err(error) = written.await {
            _ = files.delete(file).await;
            return Err(error);
        }
        let blocks = StagedBlocks { offset, bytes, samples: Write::samples(&writes).collect() };
        Ok(Staged { reservation, contents, blocks, sequence: cut.sequence, entries: cut.entries() })
    }

    /// Gives its room back at once. No header names its segment.
    pub async fn discard(&self, io: &impl Io, staged: Staged) {
        _ = self.files(io).delete(staged.reservation.file).await;
    }

    fn files<'a, I>(&self, io: &'a I) -> Files<'a, I> {
        Files { io, folder: Folder::Disk(self.disk), purpose: Purpose::Logging }
    }
}
