//! The ways in which a mount can misbehave, and which of them are in force. The stand-in array can hang, fail and be full.

use serde::{Deserialize, Serialize};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::RwLock;
use std::time::Duration;
use tokio::sync::Notify;

/// How often a hung request looks whether it may go on, or its process has been killed.
pub(super) const LOOK_EVERY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
pub enum MountFault {
    /// Requests wait. Those of a process that is killed meanwhile are lost, as when its machine loses power
    Hang,
    /// Requests wait, and the writes of a process that is killed meanwhile still land afterwards, as on NFS
    LateWrites,
    /// Writes fail with ETIMEDOUT, and land all the same when the fault ends, as on NFS after `umount --force`
    AbandonedWrites,
    /// Reads fail with EIO, and other requests with EREMOTEIO, which shows that the server has answered
    Fail,
    /// Whatever needs new space fails with ENOSPC. Overwriting works
    Full,
    /// Punching holes and allocating are not supported, as on NFS 3
    NoFallocate,
    /// The mount point is bare, or the volume missing, and whatever was open is stale for good
    Vanish,
    /// The mount point is bare, but whatever was open still works, as after `umount --lazy`
    Detach,
}

/// What a fault applies to. The default is everything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Scope {
    /// Only the mount of this host, or of `operator`.
    pub mount: Option<String>,
    /// A path inside the array. A file's means the content of the file that has this name when the fault begins. A
    /// folder's means the folder and all in it. `FOLDER/*` means only the content of its files, so heads still change.
    pub volume: Option<String>,
}

impl Scope {
    pub fn mount(name: impl ToString) -> Scope {
        Scope { mount: Some(name.to_string()), volume: None }
    }

    pub fn volume(name: &str) -> Scope {
        Scope { mount: None, volume: Some(name.to_owned()) }
    }

    /// The same, only through the mount of this host or of `operator`.
    pub fn through(self, mount: impl ToString) -> Scope {
        Scope { mount: Some(mount.to_string()), ..self }
    }
}

#[derive(Default)]
pub(super) struct Faults {
    in_force: RwLock<Vec<InForce>>,
    cleared: Notify,
}

struct InForce {
    fault: MountFault,
    mount: Option<String>,
    target: Target,
}

pub(super) enum Target {
    Everything,
    /// The content of the file with this inode number.
    File(u64),
    Folder(PathBuf),
    /// The content of the files at or under this path.
    Contents(PathBuf),
}

/// The file or folder that a request is addressed to.
pub(super) trait Subject {
    fn inode_number(&self) -> Option<u64>;
    fn is_under(&self, path: &Path) -> bool;
}

/// What a request asks of its subject.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Aspect {
    Content,
    /// Also attributes and locks.
    Names,
}

impl Subject for PathBuf {
    fn inode_number(&self) -> Option<u64> {
        None
    }

    fn is_under(&self, path: &Path) -> bool {
        self.starts_with(path)
    }
}

impl Target {
    /// For requests that go by name.
    pub fn named(array: &Path, scope: &Scope) -> io::Result<Target> {
        let Some(name) = &scope.volume else { return Ok(Target::Everything) };
        let path = array.join(name.trim_end_matches("/*"));
        let is_folder = path.symlink_metadata()?.is_dir() && !name.ends_with("/*");
        Ok(if is_folder { Target::Folder(path) } else { Target::Contents(path) })
    }

    /// For requests through a mount, where a file may have several names.
    pub fn resolved(array: &Path, scope: &Scope) -> io::Result<Target> {
        Ok(match Target::named(array, scope)? {
            Target::Contents(path) if !path.is_dir() => Target::File(path.metadata()?.ino()),
            other => other,
        })
    }

    fn covers(&self, subject: &impl Subject, aspect: Aspect) -> bool {
        match self {
            Target::Everything => true,
            Target::File(inode) => aspect == Aspect::Content && subject.inode_number() == Some(*inode),
            Target::Folder(path) => subject.is_under(path),
            Target::Contents(path) => aspect == Aspect::Content && subject.is_under(path),
        }
    }
}

impl Faults {
    pub fn add(&self, fault: MountFault, mount: Option<String>, target: Target) {
        self.in_force.write().expect("not poisoned").push(InForce { fault, mount, target });
    }

    pub fn clear(&self, mount: Option<&str>) {
        self.in_force.write().expect("not poisoned").retain(|it| mount.is_some() && it.mount.as_deref() != mount);
        self.cleared.notify_waiters();
    }

    /// Whether a request through this mount has the fault.
    pub fn has(&self, fault: MountFault, mount: &str, subject: &impl Subject, aspect: Aspect) -> bool {
        self.in_force.read().expect("not poisoned").iter().any(|it| {
            let covers_mount = it.mount.as_deref().is_none_or(|name| name == mount);
            it.fault == fault && covers_mount && it.target.covers(subject, aspect)
        })
    }

    /// Returns when faults have been cleared, or after `limit`.
    pub async fn change(&self, limit: Duration) {
        _ = tokio::time::timeout(limit, self.cleared.notified()).await;
    }
}
