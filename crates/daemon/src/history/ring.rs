//! A file of numbered records, in which the newest overwrite the oldest. It never needs cleaning.
//!
//! Each slot has a checksum, so a power cut or damage costs only the records that it has hit. Nothing is flushed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{DirBuilder, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::marker::PhantomData;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::PathBuf;

/// The first byte of a slot. One of another format is left out.
const FORMAT: u8 = 1;
const CHECKSUM_BYTES: usize = 4;
const READ_BYTES: usize = 64 << 10;

pub struct Ring<T> {
    path: PathBuf,
    slot_bytes: usize,
    slots: u64,
    record: PhantomData<T>,
}

impl<T: Serialize + DeserializeOwned> Ring<T> {
    /// The file is made when it gets its first record.
    pub fn new(path: PathBuf, slot_bytes: usize, slots: u64) -> Ring<T> {
        Ring { path, slot_bytes, slots, record: PhantomData }
    }

    /// Whether the record with this number has had to overwrite another.
    pub fn has_wrapped_at(&self, number: u64) -> bool {
        number >= self.slots
    }

    /// A record replaces any earlier one of its number.
    pub fn put(&self, records: &[(u64, T)]) -> io::Result<()> {
        if records.is_empty() {
            return Ok(());
        }
        DirBuilder::new().recursive(true).mode(0o700).create(self.path.with_file_name(""))?;
        let file = File::options().write(true).create(true).truncate(false).open(&self.path)?;
        for record @ (number, _) in records {
            let mut slot = vec![0; self.slot_bytes];
            let (body, checksum) = slot.split_at_mut(self.slot_bytes - CHECKSUM_BYTES);
            postcard::to_slice(&(FORMAT, record), body).map_err(io::Error::other)?;
            checksum.copy_from_slice(&blake3::hash(body).as_bytes()[..CHECKSUM_BYTES]);
            file.write_all_at(&slot, number % self.slots * self.slot_bytes as u64)?;
        }
        Ok(())
    }

    /// In no order.
    pub fn for_each(&self, mut take: impl FnMut(u64, T)) -> io::Result<()> {
        let mut file = match File::open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => BufReader::with_capacity(READ_BYTES, opened?),
        };
        let mut slot = vec![0; self.slot_bytes];
        for _ in 0..self.slots {
            match file.read_exact(&mut slot) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => break,
                read => read?,
            }
            let (body, checksum) = slot.split_at(self.slot_bytes - CHECKSUM_BYTES);
            if blake3::hash(body).as_bytes().starts_with(checksum)
                && let Ok((FORMAT, (number, record))) = postcard::from_bytes(body)
            {
                take(number, record);
            }
        }
        Ok(())
    }

    /// One more than the highest.
    pub fn next_number(&self) -> io::Result<u64> {
        let mut next = 0;
        self.for_each(|number, _| next = next.max(number.saturating_add(1))).map(|()| next)
    }
}
