//! The names in one folder that a client of NFS would remember, rightly or not.
//!
//! It keeps them until it learns that the folder has changed. FUSE has no such rule, so the kernel is told to keep no
//! name, and this answers in its place.

use super::inodes::Inode;
use std::collections::HashMap;
use std::ffi::{OsStr, OsString};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant, SystemTime};

/// For how long a client goes without asking whether a folder has changed, at least (`acdirmin`).
const KEPT: Duration = Duration::from_secs(30);
/// Two changes this close together may leave the same time on the folder.
const CLOCK_TICK: Duration = Duration::from_millis(20);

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
