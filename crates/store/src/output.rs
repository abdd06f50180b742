//! Files that are written in one go, before any header names them: layers, and segments of bare blocks.

use crate::error::{Error, Result};
use crate::file::{FileId, Kind};
use crate::files::{Files, OP_BYTES, Sample, Write, padding, side_by_side};
use crate::io::Io;
use crate::position::{Epoch, FIRST_RESCUE_NUMBER, FIRST_SPARE_NUMBER};
use crate::settings::Settings;
use blockpool_block::{BLOCK_BYTES, Payload};
use bytes::Bytes;
use std::ops::Range;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, Mutex};

/// A new file holds back this many writes, so that they go out side by side.
const BUFFERED_WRITES: usize = 8;

/// Each holder's rescue has this many numbers of its own.
pub(crate) const RESCUE_NUMBERS: u32 = 1 << 20;
/// A peer can write this many spare copies in one epoch, and each has this many numbers.
const SPARES: u32 = 1 << 12;
const SPARE_NUMBERS: u32 = 1 << 12;

/// The holder and the serial number of the spare copy that has a file of this number.
pub(crate) fn spare_of(number: u32) -> Option<(u32, u32)> {
    let index = number.checked_sub(FIRST_SPARE_NUMBER)? / SPARE_NUMBERS;
    Some((index / SPARES, index % SPARES))
}

/// Gives out an epoch's file numbers, each once. Clones share them.
#[derive(Clone)]
pub(crate) struct Numbers {
    pub epoch: Epoch,
    next: Arc<AtomicU32>,
    all: Range<u32>,
}

impl Numbers {
    pub fn for_owner(epoch: Epoch) -> Numbers {
        Numbers { epoch, next: Arc::default(), all: 0..FIRST_RESCUE_NUMBER }
    }

    pub fn for_rescue(epoch: Epoch, holder: u8) -> Numbers {
        let first = FIRST_RESCUE_NUMBER + u32::from(holder) * RESCUE_NUMBERS;
        Numbers { epoch, next: Arc::new(first.into()), all: first..first.saturating_add(RESCUE_NUMBERS) }
    }

    /// None if there are no numbers left for it.
    pub fn for_spare(epoch: Epoch, holder: u8, serial: u32) -> Option<Numbers> {
        let index = (serial < SPARES).then(|| u32::from(holder) * SPARES + serial)?;
        let first = FIRST_SPARE_NUMBER.checked_add(index * SPARE_NUMBERS)?;
        Some(Numbers { epoch, next: Arc::new(first.into()), all: first..first.saturating_add(SPARE_NUMBERS) })
    }

    /// Every file so far has a lower number.
    pub fn next(&self) -> u32 {
        self.next.load(Ordering::Relaxed)
    }

    /// The file that `take` would give last, which no log is long enough for.
    pub fn last(&self, kind: Kind) -> FileId {
        FileId { epoch: self.epoch, number: self.all.end - 1, kind }
    }

    pub fn take(&self, kind: Kind) -> Result<FileId> {
        let step = |next| self.all.contains(&next).then(|| next + 1);
        match self.next.fetch_update(Ordering::Relaxed, Ordering::Relaxed, step) {
            Ok(number) => Ok(FileId { epoch: self.epoch, number, kind }),
            Err(_) => Error::refused("this epoch has used up its file numbers, and a takeover gives new ones"),
        }
    }
}

/// The new files of one checkpoint, job or rescue.
pub(crate) struct Output<'a, I> {
    pub files: Files<'a, I>,
    pub settings: Settings,
    numbers: Numbers,
    made: Mutex<Vec<FileId>>,
}

impl<'a, I: Io> Output<'a, I> {
    pub fn new(files: Files<'a, I>, numbers: &Numbers, settings: Settings) -> Self {
        Output { files, settings, numbers: numbers.clone(), made: Mutex::default() }
    }

    /// A map is two files with the same bytes.
    pub async fn create(&self, kind: Kind) -> Result<NewFile<'a, I>> {
        let id = self.numbers.take(kind)?;
        let copies = if kind == Kind::Map { id.map_copies().to_vec() } else { vec![id] };
        self.made.lock().expect("nothing panics under this lock").extend(&copies);
        let created = side_by_side(copies.iter().map(|copy| self.files.create(*copy))).await;
        created.into_iter().collect::<Result<()>>()?;
        let (files, write_bytes) = (self.files, self.settings.write_bytes);
        Ok(NewFile { files, write_bytes, copies, samples: Vec::new(), written: 0, length: 0, buffer: Vec::new() })
    }

    /// After a failure, deletes what was made, or attempts on a full array would use up any room that appears. No
    /// header names these files. What stays is deleted like any other file that isn't needed.
    pub async fn discard_on_error<T>(&self, result: Result<T>) -> Result<T> {
        let made = std::mem::take(&mut *self.made.lock().expect("nothing panics under this lock"));
        if result.is_err() {
            side_by_side(made.iter().map(|file| self.files.delete(*file))).await;
        }
        result
    }
}

pub(crate) struct NewFile<'a, I> {
    files: Files<'a, I>,
    write_bytes: u32,
    copies: Vec<FileId>,
    samples: Vec<Sample>,
    written: u64,
    length: u64,
    buffer: Vec<Payload>,
}

impl<I: Io> NewFile<'_, I> {
    pub fn id(&self) -> FileId {
        self.copies[0]
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub async fn append(&mut self, parts: Vec<Payload>) -> Result<()> {
        self.length += parts.iter().map(|part| part.length() as u64).sum::<u64>();
        self.buffer.extend(parts);
        if self.length - self.written >= BUFFERED_WRITES as u64 * u64::from(self.write_bytes) {
            self.write_whole_ops().await?;
        }
        Ok(())
    }

    /// Writes early if its own bytes that wait are so many. Raw blocks are the caller's, and don't count. The file gets
    /// the same bytes either way.
    pub async fn hold_less_than(&mut self, bytes: usize) -> Result<()> {
        let own = self.buffer.iter().filter(|part| matches!(part, Payload::Bytes(_)));
        if own.map(Payload::length).sum::<usize>() >= bytes { self.write_whole_ops().await } else { Ok(()) }
    }

    /// It always leaves some bytes to `finish`.
    async fn write_whole_ops(&mut self) -> Result<()> {
        let unit = OP_BYTES.min(u64::from(self.write_bytes).next_multiple_of(BLOCK_BYTES as u64));
        let bytes = (self.length - self.written).saturating_sub(1) / unit * unit;
        let writes = self.take_writes(bytes);
        self.write(&writes).await
    }

    fn take_writes(&mut self, bytes: u64) -> Vec<Write> {
        let (mut parts, mut lacking) = (Vec::new(), bytes as usize);
        for part in std::mem::take(&mut self.buffer) {
            let taken = lacking.min(part.length());
            lacking -= taken;
            if taken == part.length() {
                parts.push(part);
            } else if taken == 0 {
                self.buffer.push(part);
            } else {
                let mut rest = Bytes::copy_from_slice(part.bytes());
                parts.push(Payload::Bytes(rest.split_to(taken)));
                self.buffer.push(Payload::Bytes(rest));
            }
        }
        let writes = Write::split(self.written, parts, self.write_bytes);
        self.written += bytes;
        self.samples.extend(Write::samples(&writes));
        writes
    }

    async fn write(&self, writes: &[Write]) -> Result<()> {
        side_by_side(self.copies.iter().map(|copy| self.files.write(*copy, writes))).await.into_iter().collect()
    }

    /// Writes the rest, reads samples back (D2), and gives its length.
    pub async fn finish(mut self) -> Result<u64> {
        self.buffer.push(padding(self.length as usize));
        self.length = self.length.next_multiple_of(BLOCK_BYTES as u64);
        let writes = self.take_writes(self.length - self.written);
        // The last one waits for the others, so that a file which has its full length has no hole.
        let (others, last) = writes.split_at(writes.len().saturating_sub(1));
        self.write(others).await?;
        self.write(last).await?;
        let confirmed = side_by_side(self.copies.iter().map(|copy| self.files.compare(*copy, &self.samples))).await;
        confirmed.into_iter().collect::<Result<()>>().map(|()| self.length)
    }
}
