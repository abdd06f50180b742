//! QEMU's locks on a disk's file, by which its programs keep out of each other's way (journal/files-in-use.md).
//!
//! Each is a shared lock on one byte, which belongs to the open file. Byte 100 + n says that its holder uses permission n,
//! and byte 200 + n that nobody else may. blockpool only forbids, since its hosts share a volume by rules of their own.
//! So QEMU can't write to a locked file, and can still back it up.

use crate::Access;
use nix::fcntl::{FcntlArg, fcntl};
use nix::libc;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, BorrowedFd};

const USES: i64 = 100;
const FORBIDS: i64 = 200;
const READING: i64 = 0;
const WRITING: i64 = 1;
const RESIZING: i64 = 3;
/// A byte that QEMU doesn't use.
const GROWING: i64 = 300;

/// Keeps QEMU from changing a file, until this and the file are both dropped.
pub struct FileLock {
    file: File,
}

/// A process that is given this descriptor shares the lock.
impl AsFd for FileLock {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

impl FileLock {
    /// Fails if a QEMU may change the file, or if it reads one that we would change.
    ///
    /// Where the file system has no locks, QEMU can hold none either, so that is no failure.
    pub fn take(file: &File, access: Access) -> io::Result<FileLock> {
        // Both sides lock before they look, so of two that come at once at least one sees the other.
        for permission in [WRITING, RESIZING] {
            _ = fcntl(file, FcntlArg::F_OFD_SETLK(&one_byte(libc::F_RDLCK, FORBIDS + permission)));
        }
        let is_used = |permission| {
            let mut found = one_byte(libc::F_WRLCK, USES + permission);
            fcntl(file, FcntlArg::F_OFD_GETLK(&mut found)).is_ok() && i32::from(found.l_type) != libc::F_UNLCK
        };
        if is_used(WRITING) || is_used(RESIZING) || access == Access::ReadWrite && is_used(READING) {
            let why = "a running QEMU has it locked; stop the VM or the tool that uses it";
            return Err(io::Error::new(io::ErrorKind::ResourceBusy, why));
        }
        Ok(FileLock { file: file.try_clone()? })
    }
}

/// Lasts until the file is closed.
pub(super) fn take_turn_to_grow(file: &File) -> io::Result<()> {
    let taken = fcntl(file, FcntlArg::F_OFD_SETLK(&one_byte(libc::F_WRLCK, GROWING)));
    taken.map(drop).map_err(|error| io::Error::other(format!("another command may be growing it ({error})")))
}

fn one_byte(kind: libc::c_int, byte: i64) -> libc::flock {
    libc::flock { l_type: kind as _, l_whence: libc::SEEK_SET as _, l_start: byte, l_len: 1, l_pid: 0 }
}
