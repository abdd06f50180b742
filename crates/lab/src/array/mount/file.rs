//! An open file or folder: its content and its locks.

use super::inodes::Inode;
use crate::array::patterns::Patterns;
use crate::array::volumes::Shared;
use crate::content::Image;
use fuser::{Errno, FileType, LockType, Whence};
use rustix::fs::{FallocateFlags, FlockOperation, SeekFrom};
use std::ffi::OsString;
use std::fs::{self, File};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{DirEntryExt, FileExt, OpenOptionsExt};
use std::sync::{Arc, Mutex};

pub(super) struct OpenFile {
    pub inode: Arc<Inode>,
    file: File,
    /// Holds the content in place of the file.
    generated: Option<Arc<Shared>>,
    /// Holds the generated blocks of a file in a disk's folder.
    patterns: Option<Patterns>,
    /// Of a folder, as of when it was last read from its start.
    listing: Mutex<Arc<[Entry]>>,
}

pub(super) struct Entry {
    pub inode: u64,
    pub kind: FileType,
    pub name: OsString,
}

/// A lock on the bytes from `first` to `last`.
#[derive(Clone, Copy)]
pub(super) struct RangeLock {
    pub kind: LockType,
    pub first: u64,
    pub last: u64,
}

impl OpenFile {
    pub fn new(
        inode: Arc<Inode>,
        flags: i32,
        generated: Option<Arc<Shared>>,
        patterns: Option<Patterns>,
    ) -> io::Result<OpenFile> {
        let (access, append) = (flags & libc::O_ACCMODE, flags & libc::O_APPEND);
        let mut options = File::options();
        options.read(access != libc::O_WRONLY).write(access != libc::O_RDONLY).custom_flags(append);
        Ok(OpenFile { file: options.open(inode.path())?, inode, generated, patterns, listing: Mutex::default() })
    }

    pub fn is_regular(&self) -> bool {
        self.file.metadata().is_ok_and(|metadata| metadata.is_file())
    }

    /// How much of this range the file has.
    pub fn present(&self, offset: u64, length: u32) -> u32 {
        let size = self.file.metadata().map_or(0, |metadata| metadata.len());
        size.saturating_sub(offset).min(length.into()) as u32
    }

    pub fn read(&self, offset: u64, length: u32, from_image: impl FnMut(Image, u64)) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; self.present(offset, length) as usize];
        match &self.generated {
            Some(volume) => volume.view(|volume| volume.read(offset, &mut bytes, from_image))?,
            None => self.file.read_exact_at(&mut bytes, offset)?,
        }
        self.patterns.iter().try_for_each(|patterns| patterns.fill_in(&self.file, offset, &mut bytes))?;
        Ok(bytes)
    }

    pub fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        match &self.generated {
            Some(volume) if offset + bytes.len() as u64 > volume.size_bytes() => Err(rustix::io::Errno::FBIG.into()),
            Some(volume) => volume.change(|volume| volume.write(offset, bytes)),
            None => match &self.patterns {
                Some(patterns) => patterns.write(&self.file, offset, bytes),
                None => self.file.write_all_at(bytes, offset),
            },
        }
    }

    pub fn flush_generated(&self) -> io::Result<()> {
        self.generated.as_ref().map_or(Ok(()), |volume| volume.change(|volume| volume.flush()))
    }

    /// Whether a write here would fill a hole or lengthen the file. A thin clone always needs space.
    pub fn needs_space(&self, offset: u64, length: u64) -> bool {
        rustix::fs::seek(&self.file, SeekFrom::Hole(offset)).map_or(true, |hole| hole < offset + length)
    }

    /// Allocates by writing, since [`OpenFile::needs_space`] would take blocks that are only allocated for a hole.
    pub fn fill_holes(&self, offset: u64, length: u64) -> io::Result<()> {
        let length = u32::try_from(length).map_err(|_| rustix::io::Errno::FBIG)?;
        let mut bytes = self.read(offset, length, |_, _| ())?;
        bytes.resize(length as usize, 0);
        self.write(offset, &bytes)
    }

    pub fn allocate(&self, mode: FallocateFlags, offset: u64, length: u64) -> io::Result<()> {
        match &self.generated {
            Some(volume) if mode.intersects(FallocateFlags::PUNCH_HOLE | FallocateFlags::ZERO_RANGE) => {
                let length = length.min(volume.size_bytes().saturating_sub(offset));
                volume.change(|volume| volume.zero(offset, length))
            }
            Some(_) => Ok(()),
            None => Ok(rustix::fs::fallocate(&self.file, mode, offset, length)?),
        }
    }

    pub fn seek(&self, whence: Whence, offset: u64) -> Result<u64, Errno> {
        let to_data = matches!(whence, Whence::Data);
        match &self.generated {
            Some(volume) if offset >= volume.size_bytes() => Err(Errno::ENXIO),
            Some(volume) => Ok(if to_data { offset } else { volume.size_bytes() }),
            None => {
                let target = if to_data { SeekFrom::Data(offset) } else { SeekFrom::Hole(offset) };
                Ok(rustix::fs::seek(&self.file, target).map_err(io::Error::from)?)
            }
        }
    }

    pub fn list_afresh(&self) -> io::Result<Arc<[Entry]>> {
        let dot = |name: &str| Entry { inode: self.inode.number, kind: FileType::Directory, name: name.into() };
        let mut entries = vec![dot("."), dot("..")];
        for entry in fs::read_dir(self.inode.path())? {
            let entry = entry?;
            let kind = FileType::from_std(entry.file_type()?).unwrap_or(FileType::RegularFile);
            entries.push(Entry { inode: entry.ino(), kind, name: entry.file_name() });
        }
        *self.listing.lock().expect("not poisoned") = entries.into();
        Ok(self.listing())
    }

    pub fn listing(&self) -> Arc<[Entry]> {
        self.listing.lock().expect("not poisoned").clone()
    }

    /// Doesn't wait. Locks are taken on the exported file, so they hold across mounts.
    pub fn lock_whole(&self, kind: LockType) -> io::Result<()> {
        let operation = match kind {
            LockType::Read => FlockOperation::NonBlockingLockShared,
            LockType::Write => FlockOperation::NonBlockingLockExclusive,
            LockType::Unlock => FlockOperation::NonBlockingUnlock,
        };
        Ok(rustix::fs::flock(&self.file, operation)?)
    }

    /// Doesn't wait. The lock belongs to this open file, and not to a process.
    pub fn lock_range(&self, lock: RangeLock) -> io::Result<()> {
        self.control_range(libc::F_OFD_SETLK, lock).map(drop)
    }

    /// A lock that is in this one's way, or else one of the kind `Unlock`.
    pub fn conflict(&self, lock: RangeLock) -> io::Result<RangeLock> {
        self.control_range(libc::F_OFD_GETLK, lock)
    }

    /// A late write may keep the file open after its process has gone, but must not keep its locks.
    pub fn unlock_all(&self) {
        _ = self.lock_whole(LockType::Unlock);
        _ = self.lock_range(RangeLock { kind: LockType::Unlock, first: 0, last: END });
    }

    fn control_range(&self, command: i32, RangeLock { kind, first, last }: RangeLock) -> io::Result<RangeLock> {
        let kind = match kind {
            LockType::Read => libc::F_RDLCK,
            LockType::Write => libc::F_WRLCK,
            LockType::Unlock => libc::F_UNLCK,
        };
        let (l_start, l_len) = (first.cast_signed(), if last >= END { 0 } else { (last + 1 - first).cast_signed() });
        let mut lock = libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 };
        // SAFETY: these commands take a pointer to a `flock`, which outlives the call.
        if unsafe { libc::fcntl(self.file.as_raw_fd(), command, &mut lock) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let kind = match i32::from(lock.l_type) {
            libc::F_RDLCK => LockType::Read,
            libc::F_WRLCK => LockType::Write,
            _ => LockType::Unlock,
        };
        let last = if lock.l_len == 0 { END } else { (lock.l_start + lock.l_len - 1) as u64 };
        Ok(RangeLock { kind, first: lock.l_start as u64, last })
    }
}

/// How the kernel says that a lock reaches to the end of the file.
const END: u64 = i64::MAX as u64;
