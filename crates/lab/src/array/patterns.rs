//! `--store-patterns` for ordinary files, such as a disk's segments. A generated block stays a hole in its file, and
//! its pattern goes into a list that belongs to that file: eight bytes for each block, and zero for one that is stored.
//!
//! A list is named by its file's inode and birth, so it follows renames and links. None is ever removed.

use crate::content::{BLOCK_BYTES, Pattern, pieces};
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::SystemTime;

const BLOCK: u64 = BLOCK_BYTES as u64;
const ENTRY_BYTES: usize = 8;
const STORED: u64 = 0;

#[derive(Clone)]
pub(super) struct Patterns {
    lists: PathBuf,
}

impl Patterns {
    pub fn new(array_folder: &Path) -> Patterns {
        Patterns { lists: array_folder.join(".patterns") }
    }

    /// `bytes` are whole blocks, and `offset` is the start of one.
    pub fn write(&self, file: &File, offset: u64, bytes: &[u8]) -> io::Result<()> {
        if !offset.is_multiple_of(BLOCK) || !bytes.len().is_multiple_of(BLOCK_BYTES) {
            return Err(rustix::io::Errno::INVAL.into());
        }
        let entry_of = |block| Pattern::recognise(block).map_or(STORED, |pattern| pattern.0);
        let mut entries: Vec<u64> = bytes.chunks(BLOCK_BYTES).map(entry_of).collect();
        // The last block is always stored, which gives the file its length.
        entries.last_mut().into_iter().for_each(|last| *last = STORED);
        let mut done = 0;
        for run in entries.chunk_by(|a, b| (*a == STORED) == (*b == STORED)) {
            if run[0] == STORED {
                file.write_all_at(&bytes[done..][..run.len() * BLOCK_BYTES], offset + done as u64)?;
            }
            done += run.len() * BLOCK_BYTES;
        }
        let Some(list) = self.list_of(file, entries.iter().any(|entry| *entry != STORED))? else { return Ok(()) };
        let entries: Vec<u8> = entries.into_iter().flat_map(u64::to_le_bytes).collect();
        list.write_all_at(&entries, offset / BLOCK * ENTRY_BYTES as u64)
    }

    /// Puts the generated blocks into `bytes`, which were read from the file at `offset`.
    pub fn fill_in(&self, file: &File, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        let Some(list) = self.list_of(file, false)? else { return Ok(()) };
        let mut entries = vec![[0; ENTRY_BYTES]; pieces(offset, bytes.len()).count()];
        // The list may end before the file does.
        list.read_at(entries.as_flattened_mut(), offset / BLOCK * ENTRY_BYTES as u64)?;
        for ((_, start, range), entry) in pieces(offset, bytes.len()).zip(entries.into_iter().map(u64::from_le_bytes)) {
            if entry != STORED {
                Pattern(entry).fill(start, &mut bytes[range]);
            }
        }
        Ok(())
    }

    fn list_of(&self, file: &File, create: bool) -> io::Result<Option<File>> {
        if create && !self.lists.exists() {
            fs::create_dir_all(&self.lists)?;
        }
        let metadata = file.metadata()?;
        let birth = metadata.created().ok().and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        let name = format!("{}-{}", metadata.ino(), birth.unwrap_or_default().as_nanos());
        match File::options().read(true).write(true).create(create).open(self.lists.join(name)) {
            Err(error) if error.kind() == ErrorKind::NotFound && !create => Ok(None),
            list => list.map(Some),
        }
    }
}
