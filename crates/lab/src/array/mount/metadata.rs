//! What the server does about names and attributes, once a request's turn has come.

use super::client::Client;
use super::inodes::Inode;
use super::names::Name;
use super::unflushed::Edit;
use crate::array::faults::Aspect;
use blockpool_array::DISKS_FOLDER;
use fuser::{Errno, FileAttr, SetAttr, TimeOrNow};
use rustix::fs::RenameFlags;
use std::fs::{self, File, FileTimes, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

impl Client {
    /// Like [`Client::look_up`], if that needs no request.
    pub fn recall(&self, name: &Name) -> Option<FileAttr> {
        let known = name.folder.names().get(&name.name)?;
        let attributes = self.inodes.attributes(&known).ok()?;
        // A client that meets a stale file looks its name up again.
        let is_stale = attributes.nlink == 0 || self.has_vanished(&known);
        (!is_stale).then(|| self.inodes.remember(known)).map(|_| attributes)
    }

    /// The kernel must be told the result, since it counts as a lookup.
    pub fn look_up(&self, name: &Name) -> Result<FileAttr, Errno> {
        let found = Inode::open(&name.forget())?;
        if self.has_vanished(&found) {
            return Err(Errno::ENOENT);
        }
        let inode = self.inodes.remember(Arc::new(found));
        // blockpool has ways to make a client of NFS ask its server again about a disk's head or files. FUSE hides those
        // from us, so these names always cost a request.
        if !fs::read_link(name.folder.path())?.ancestors().skip(1).any(|folder| folder.ends_with(DISKS_FOLDER)) {
            name.folder.names().insert(&name.name, &inode);
        }
        self.inodes.attributes(&inode)
    }

    pub fn get_attributes(&self, inode: &Inode) -> Result<FileAttr, Errno> {
        self.inodes.attributes(inode).inspect(|attributes| inode.names().revalidate(attributes.mtime))
    }

    /// Adds a name with `make`, if there is space, and looks it up.
    pub fn add(&self, name: &Name, make: impl FnOnce(&Path) -> io::Result<()>) -> Result<FileAttr, Errno> {
        if name.path().symlink_metadata().is_err() {
            self.check_space(&name.folder, Aspect::Names)?;
            self.change_names(&[name], || make(&name.path()))?;
        } else {
            make(&name.path())?;
        }
        self.look_up(name)
    }

    pub fn unlink(&self, name: &Name) -> Result<(), Errno> {
        self.inodes.note_removal(&name.path());
        Ok(self.change_names(&[name], || fs::remove_file(name.forget()))?)
    }

    pub fn remove_folder(&self, name: &Name) -> Result<(), Errno> {
        Ok(self.change_names(&[name], || fs::remove_dir(name.forget()))?)
    }

    /// NFS can only rename in the plain way, which replaces the target.
    pub fn rename(&self, from: &Name, to: &Name, flags: RenameFlags) -> Result<(), Errno> {
        if !flags.is_empty() {
            return Err(Errno::EINVAL);
        }
        self.inodes.note_removal(&to.path());
        Ok(self.change_names(&[from, to], || fs::rename(from.forget(), to.forget()))?)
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
            self.edit(inode, Edit::Free(size..u64::MAX), || File::options().write(true).open(&path)?.set_len(size))?;
        }
        if let Some(time) = changes.mtime {
            let time = if let TimeOrNow::SpecificTime(time) = time { time } else { SystemTime::now() };
            File::open(&path)?.set_times(FileTimes::new().set_modified(time))?;
        }
        self.inodes.attributes(inode)
    }
}
