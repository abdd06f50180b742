//! The ways in which a mount can misbehave, and which of them are in force.

use serde::{Deserialize, Serialize};
use std::sync::RwLock;
use std::time::Duration;
use tokio::sync::Notify;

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
    /// Only the content of the file that has this name when the fault begins.
    pub volume: Option<String>,
}

impl Scope {
    pub fn mount(name: impl ToString) -> Scope {
        Scope { mount: Some(name.to_string()), volume: None }
    }

    pub fn volume(name: &str) -> Scope {
        Scope { mount: None, volume: Some(name.to_owned()) }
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
    inode: Option<u64>,
}

impl Faults {
    pub fn add(&self, fault: MountFault, mount: Option<String>, inode: Option<u64>) {
        self.in_force.write().expect("not poisoned").push(InForce { fault, mount, inode });
    }

    pub fn clear(&self, mount: Option<&str>) {
        self.in_force.write().expect("not poisoned").retain(|it| mount.is_some() && it.mount.as_deref() != mount);
        self.cleared.notify_waiters();
    }

    /// Whether a request through this mount has the fault. `inode` is the file whose content it is about, if any.
    pub fn has(&self, fault: MountFault, mount: &str, inode: Option<u64>) -> bool {
        self.in_force.read().expect("not poisoned").iter().any(|it| {
            let covers_mount = it.mount.as_deref().is_none_or(|name| name == mount);
            let covers_file = it.inode.is_none() || it.inode == inode;
            it.fault == fault && covers_mount && covers_file
        })
    }

    /// Returns when faults have been cleared, or after `limit`.
    pub async fn change(&self, limit: Duration) {
        _ = tokio::time::timeout(limit, self.cleared.notified()).await;
    }
}
