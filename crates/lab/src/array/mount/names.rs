//! Names in the exported folder, and making them.

use super::inodes::Inode;
use rustix::fs::{AtFlags, CWD};
use std::ffi::OsString;
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// A name in a folder, which need not exist.
#[derive(Clone)]
pub(super) struct Name {
    pub folder: Arc<Inode>,
    pub name: OsString,
}

impl Name {
    /// In the exported folder.
    pub fn path(&self) -> PathBuf {
        self.folder.path().join(&self.name)
    }

    /// For a change to what the name means.
    pub fn forget(&self) -> PathBuf {
        self.folder.names().remove(&self.name);
        self.path()
    }
}

pub(super) fn create(path: &Path, mode: u32, flags: i32) -> io::Result<()> {
    let flags = libc::O_CREAT | flags & (libc::O_EXCL | libc::O_TRUNC);
    File::options().write(true).custom_flags(flags).mode(mode).open(path).map(drop)
}

pub(super) fn link(inode: &Inode, path: &Path) -> io::Result<()> {
    Ok(rustix::fs::linkat(CWD, inode.path(), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}
