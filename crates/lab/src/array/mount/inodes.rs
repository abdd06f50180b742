//! The files that one mount's kernel knows of. Each goes by the number that it has in the exported folder.

use crate::array::faults::Subject;
use fuser::{Errno, FileAttr, INodeNo};
use rustix::fs::OFlags;
use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant, SystemTime};

/// A `stat` this soon after an open is answered by what the open returned.
const JUST_OPENED: Duration = Duration::from_millis(50);
/// For how long a client goes without asking whether a folder has changed, at least (`acdirmin`).
const KEPT: Duration = Duration::from_secs(30);
/// Two changes this close together may leave the same time on the folder.
const CLOCK_TICK: Duration = Duration::from_millis(20);

pub(super) struct Inode {
    pub number: u64,
    /// Opened only as a path.
    file: File,
    opened: Mutex<Option<Instant>>,
    names: Mutex<NameCache>,
    /// NFS keeps a file alive for the client that removed it, and for no other.
    removed_here: AtomicBool,
}

pub(super) struct Inodes {
    root: Arc<Inode>,
    /// Each with how many of its lookups the kernel has yet to forget.
    known: Mutex<HashMap<u64, (Arc<Inode>, u64)>>,
}

impl Inode {
    /// Doesn't follow a symbolic link.
    pub fn open(path: &Path) -> io::Result<Inode> {
        let flags = (OFlags::PATH | OFlags::NOFOLLOW).bits().cast_signed();
        let file = File::options().read(true).custom_flags(flags).open(path)?;
        let number = file.metadata()?.ino();
        let (opened, names, removed_here) = Default::default();
        Ok(Inode { number, file, opened, names, removed_here })
    }

    /// Leads to the file whatever has happened to its names.
    pub fn path(&self) -> PathBuf {
        format!("/proc/self/fd/{}", self.file.as_raw_fd()).into()
    }

    pub fn metadata(&self) -> io::Result<Metadata> {
        self.file.metadata()
    }

    pub fn link_target(&self) -> io::Result<Vec<u8>> {
        Ok(rustix::fs::readlinkat(&self.file, "", Vec::new())?.into_bytes())
    }

    /// Those in this folder.
    pub fn names(&self) -> MutexGuard<'_, NameCache> {
        self.names.lock().expect("not poisoned")
    }

    pub fn note_open(&self) {
        *self.opened.lock().expect("not poisoned") = Some(Instant::now());
    }

    /// True once for each open. On NFS the answer to an open carries the file's attributes; FUSE has to ask for them.
    pub fn take_attributes_of_open(&self) -> bool {
        self.opened.lock().expect("not poisoned").take().is_some_and(|opened| opened.elapsed() < JUST_OPENED)
    }

    /// Other mounts' kernels may remember the file for hours. They get `ESTALE` for it, so they must not keep its space.
    fn free_if_removed(&self) {
        if self.removed_here.load(Ordering::Relaxed) && self.file.metadata().is_ok_and(|it| it.nlink() == 0) {
            _ = File::options().write(true).truncate(true).open(self.path());
        }
    }

    pub fn check_exists(&self) -> Result<(), Errno> {
        if self.file.metadata()?.nlink() == 0 && !self.removed_here.load(Ordering::Relaxed) {
            return Err(Errno::ESTALE);
        }
        Ok(())
    }
}

impl Subject for Inode {
    fn inode_number(&self) -> Option<u64> {
        Some(self.number)
    }

    fn is_under(&self, path: &Path) -> bool {
        std::fs::read_link(self.path()).is_ok_and(|own| own.starts_with(path))
    }
}

impl Inodes {
    pub fn new(folder: &Path) -> io::Result<Inodes> {
        Ok(Inodes { root: Arc::new(Inode::open(folder)?), known: Mutex::default() })
    }

    pub fn get(&self, id: INodeNo) -> Result<Arc<Inode>, Errno> {
        if id == INodeNo::ROOT {
            return Ok(self.root.clone());
        }
        self.known.lock().expect("not poisoned").get(&id.0).map(|(inode, _)| inode.clone()).ok_or(Errno::ESTALE)
    }

    /// Counts a lookup, of which the kernel must then be told.
    pub fn remember(&self, found: Arc<Inode>) -> Arc<Inode> {
        let mut known = self.known.lock().expect("not poisoned");
        let (inode, lookups) = known.entry(found.number).or_insert_with(|| (found, 0));
        *lookups += 1;
        inode.clone()
    }

    /// With `is_removal_final`, no power cut can bring a removed file back.
    pub fn forget(&self, id: INodeNo, count: u64, is_removal_final: bool) {
        let mut known = self.known.lock().expect("not poisoned");
        let Some((_, lookups)) = known.get_mut(&id.0) else { return };
        *lookups = lookups.saturating_sub(count);
        if *lookups == 0 {
            known.remove(&id.0).filter(|_| is_removal_final).inspect(|(inode, _)| inode.free_if_removed());
        }
    }

    /// This mount is about to take the name away from whichever file has it.
    pub fn note_removal(&self, path: &Path) {
        let last_name = path.symlink_metadata().ok().filter(|metadata| metadata.is_file() && metadata.nlink() == 1);
        if let Some(inode) = last_name.and_then(|metadata| self.get(INodeNo(metadata.ino())).ok()) {
            inode.removed_here.store(true, Ordering::Relaxed);
        }
    }

    pub fn attributes(&self, inode: &Inode) -> Result<FileAttr, Errno> {
        let attributes = FileAttr::try_from(&inode.file.metadata()?)?;
        Ok(if inode.number == self.root.number { FileAttr { ino: INodeNo::ROOT, ..attributes } } else { attributes })
    }
}

/// The names in one folder that a client of NFS would remember, rightly or not.
///
/// It keeps them until it learns that the folder has changed. FUSE has no such rule, so the kernel is told to keep no
/// name, and this answers in its place.
#[derive(Default)]
pub(super) struct NameCache {
    names: HashMap<OsString, (Weak<Inode>, Instant)>,
    folder_changed: Option<SystemTime>,
}

impl NameCache {
    pub fn get(&self, name: &OsStr) -> Option<Arc<Inode>> {
        self.names.get(name).filter(|(_, learned)| learned.elapsed() < KEPT).and_then(|(inode, _)| inode.upgrade())
    }

    pub fn insert(&mut self, name: &OsStr, inode: &Arc<Inode>) {
        self.names.insert(name.to_owned(), (Arc::downgrade(inode), Instant::now()));
    }

    pub fn remove(&mut self, name: &OsStr) {
        self.names.remove(name);
    }

    /// The server has said when the folder last changed.
    pub fn revalidate(&mut self, changed: SystemTime) {
        if self.folder_changed != Some(changed) {
            self.names.clear();
        }
        self.folder_changed = changed.elapsed().is_ok_and(|age| age > CLOCK_TICK).then_some(changed);
    }
}
