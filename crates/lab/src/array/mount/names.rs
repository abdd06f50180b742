//! What the server does about names and attributes, once a request's turn has come.

use super::client::Client;
use super::inodes::Inode;
use fuser::{Errno, FileAttr, SetAttr, TimeOrNow};
use rustix::fs::{AtFlags, CWD, RenameFlags};
use std::fs::{self, File, FileTimes, Permissions};
use std::io;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::time::SystemTime;

impl Client {
    /// The kernel must be told the result, since it counts as a lookup.
    pub fn look_up(&self, path: &Path) -> Result<FileAttr, Errno> {
        let found = Inode::open(path)?;
        if self.has_vanished(found.number) {
            return Err(Errno::ENOENT);
        }
        self.inodes.attributes(&self.inodes.remember(found))
    }

    /// Adds a name with `make`, if there is space, and looks it up.
    pub fn add(&self, path: &Path, make: impl FnOnce(&Path) -> io::Result<()>) -> Result<FileAttr, Errno> {
        if path.symlink_metadata().is_err() {
            self.check_space(None)?;
        }
        make(path)?;
        self.look_up(path)
    }

    pub fn unlink(&self, path: &Path) -> Result<(), Errno> {
        self.inodes.note_removal(path);
        Ok(fs::remove_file(path)?)
    }

    /// NFS can only rename in the plain way, which replaces the target.
    pub fn rename(&self, from: &Path, to: &Path, flags: RenameFlags) -> Result<(), Errno> {
        if !flags.is_empty() {
            return Err(Errno::EINVAL);
        }
        self.inodes.note_removal(to);
        Ok(fs::rename(from, to)?)
    }

    pub fn set_attributes(&self, inode: &Inode, changes: &SetAttr) -> Result<FileAttr, Errno> {
        let path = inode.path();
        if let Some(mode) = changes.mode {
            fs::set_permissions(&path, Permissions::from_mode(mode.bits().into()))?;
        }
        if changes.uid.or(changes.gid).is_some() {
            std::os::unix::fs::chown(&path, changes.uid, changes.gid)?;
        }
        if let Some(size) = changes.size {
            File::options().write(true).open(&path)?.set_len(size)?;
        }
        if let Some(time) = changes.mtime {
            let time = if let TimeOrNow::SpecificTime(time) = time { time } else { SystemTime::now() };
            File::open(&path)?.set_times(FileTimes::new().set_modified(time))?;
        }
        self.inodes.attributes(inode)
    }
}

pub(super) fn create(path: &Path, mode: u32, flags: i32) -> io::Result<()> {
    let flags = libc::O_CREAT | flags & (libc::O_EXCL | libc::O_TRUNC);
    File::options().write(true).custom_flags(flags).mode(mode).open(path).map(drop)
}

pub(super) fn link(inode: &Inode, path: &Path) -> io::Result<()> {
    Ok(rustix::fs::linkat(CWD, inode.path(), CWD, path, AtFlags::SYMLINK_FOLLOW)?)
}
