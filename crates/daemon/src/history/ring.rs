//! A file of numbered records, in which the newest overwrite the oldest. It never needs cleaning.
//!
//! Each slot has a checksum, so a power cut or damage costs only the records that it has hit. Nothing is flushed.

use serde::Serialize;
use serde::de::DeserializeOwned;
use std::fs::{DirBuilder, File};
use std::io::{self, BufRead, BufReader, ErrorKind, Read};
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
        self.for_each_slot(|slot| slot.into_iter().for_each(|(number, record)| take(number, record)))
    }

    /// Like `for_each`, but `take` says whether the record is wanted. Gives whether damage may have cost a wanted one:
    /// a lost record is older than the one after it.
    pub fn for_each_noting_loss(&self, mut take: impl FnMut(u64, T) -> bool) -> io::Result<bool> {
        let (mut follows_damage, mut has_lost) = (false, false);
        self.for_each_slot(|slot| match slot {
            Some((number, record)) => has_lost |= take(number, record) & std::mem::take(&mut follows_damage),
            None => follows_damage = true,
        })?;
        Ok(has_lost || follows_damage)
    }

    /// A damaged slot is None.
    fn for_each_slot(&self, mut take: impl FnMut(Option<(u64, T)>)) -> io::Result<()> {
        let mut file = match File::open(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
            opened => BufReader::with_capacity(READ_BYTES, opened?),
        };
        let mut slot = vec![0; self.slot_bytes];
        for _ in 0..self.slots {
            if file.fill_buf()?.is_empty() {
                break;
            }
            let is_whole = match file.read_exact(&mut slot) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => false,
                read => read.map(|()| true)?,
            };
            let (body, checksum) = slot.split_at(self.slot_bytes - CHECKSUM_BYTES);
            if !is_whole || !blake3::hash(body).as_bytes().starts_with(checksum) {
                take(None);
            } else if let Ok((FORMAT, numbered)) = postcard::from_bytes(body) {
                take(Some(numbered));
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
