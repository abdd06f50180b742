//! A file for each migration's log that a writer's device has, so that a log's loss can be seen from outside.
//!
//! The device and its standby both hold the file's lock. If both are killed, QEMU throws the log away and migrates on.
//! The file is then left without a lock, and that migration must not be handed over.
//!
//! A new device's file has one byte until a request ends. A log that is lost before that had nothing to tell, as when
//! QEMU 10 has connected again for a VM that has already left.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

/// Those of one token. Each file has this path, and an extension of its own.
#[derive(Clone, Debug)]
pub struct OpenLogs(pub PathBuf);

impl OpenLogs {
    /// The files of the logs that have been lost.
    pub fn lost(&self) -> Vec<PathBuf> {
        self.left().into_iter().filter(|path| path.metadata().is_ok_and(|it| it.len() == 0)).collect()
    }

    fn left(&self) -> Vec<PathBuf> {
        let is_left = |file: File| file.try_lock_shared().is_ok() && file.metadata().is_ok_and(|it| it.nlink() > 0);
        self.files().filter(|path| File::open(path).is_ok_and(is_left)).collect()
    }

    /// Whether a later device has a log, and so has had all memory sent again.
    pub fn has_living(&self) -> bool {
        self.files().any(|path| File::open(path).is_ok_and(|file| file.try_lock_shared().is_err()))
    }

    fn files(&self) -> impl Iterator<Item = PathBuf> {
        let entries = fs::read_dir(self.0.with_file_name("")).into_iter().flatten().flatten();
        entries.map(|entry| entry.path()).filter(|path| path.with_extension("") == self.0)
    }

    pub(crate) fn add(&self, number: u64) -> io::Result<OpenLog> {
        let path = self.0.with_extension(number.to_string());
        let draft = path.with_added_extension("new");
        fs::create_dir_all(self.0.with_file_name(""))?;
        let mut file = File::create(&draft)?;
        file.lock()?;
        // Without room for that, it counts as used.
        _ = file.write_all(&[0]);
        fs::rename(draft, &path).map(|()| OpenLog::new(path, file))
    }
}

pub struct OpenLog {
    pub path: PathBuf,
    pub file: File,
    is_used: AtomicBool,
}

impl OpenLog {
    pub fn new(path: PathBuf, file: File) -> OpenLog {
        OpenLog { path, file, is_used: AtomicBool::new(false) }
    }

    /// Call it before the guest can see that a request has ended. The destination repeats those that are still open.
    pub fn note_use(&self) -> io::Result<()> {
        if !self.is_used.load(Ordering::Relaxed) {
            self.file.set_len(0)?;
            self.is_used.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// For a log that the front end reads, or has given up. That also makes up for those lost before it, since the next
    /// device has all memory sent again.
    pub fn settle(&self) {
        OpenLogs(self.path.with_extension("")).left().iter().for_each(|path| remove(path));
        self.forget();
    }

    /// For a front end that has ended.
    pub fn forget(&self) {
        remove(&self.path);
    }
}

fn remove(path: &Path) {
    _ = fs::remove_file(path);
}
