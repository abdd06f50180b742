//! Files that only hold room on the array, for steps that must make new files even when it is full.

use super::directory::Directory;
use std::fs::File;
use std::io::{self, Write};

/// Of each file. That is room for hundreds of notices or marks, but for few writes.
const BYTES: usize = 2 << 20;
/// With less free space than this, whoever has just been given the room may still need it.
const LEAST_FREE_BYTES: u64 = 32 << 20;

/// Whom a file's room is for. Each has its own, so that hosts can't use up what `recover` needs.
#[derive(Clone, Copy)]
pub(super) enum SpareRoom {
    /// A host that starts a writer process.
    Writer,
    Recover,
    /// The checkpoint with which a disk drops its dead segments.
    Cleaner,
}

impl SpareRoom {
    /// Makes the files that are missing, or that an interruption has left short.
    pub fn keep_all(directory: &Directory) -> io::Result<()> {
        [SpareRoom::Recover, SpareRoom::Writer, SpareRoom::Cleaner]
            .into_iter()
            .try_for_each(|room| room.keep(directory))
    }

    /// False if it is used up already.
    pub fn free(self, directory: &Directory) -> bool {
        // Some file systems reuse space only once its release is durable.
        std::fs::remove_file(directory.join(self.file())).inspect(|()| _ = directory.sync(".blockpool")).is_ok()
    }

    fn keep(self, directory: &Directory) -> io::Result<()> {
        if directory.attributes(self.file())?.is_some_and(|file| file.size_bytes() >= BYTES as u64) {
            // Its maker may have been killed before the flush.
            return File::open(directory.join(self.file()))?.sync_all();
        }
        let space = rustix::fs::fstatvfs(directory)?;
        if space.f_bavail.saturating_mul(space.f_frsize) < LEAST_FREE_BYTES {
            return Ok(());
        }
        // Zeros would take no room on storage that compresses.
        let mut content = vec![0; BYTES];
        rand::fill(&mut content[..]);
        let mut file = File::create(directory.join(self.file()))?;
        // After a failed flush, the file's size would not show that it holds no room.
        file.write_all(&content).and_then(|()| file.sync_all()).inspect_err(|_| _ = directory.remove(self.file()))
    }

    fn file(self) -> &'static str {
        match self {
            SpareRoom::Writer => ".blockpool/spare-room.writer",
            SpareRoom::Cleaner => ".blockpool/spare-room.cleaner",
            SpareRoom::Recover => ".blockpool/spare-room.recover",
        }
    }
}
