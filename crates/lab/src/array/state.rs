//! The state of a running array.

use super::budget::Budget;
use super::counters::Meter;
use super::faults::{self, Aspect, Faults, MountFault};
use super::folder_files::FolderFiles;
use super::mount::Mounts;
use super::notices::Notices;
use super::sessions::Sessions;
use super::volumes::Volumes;
use std::path::PathBuf;
use std::sync::Arc;

/// What all connections share.
pub(super) struct Array {
    pub(super) volumes: Volumes,
    pub(super) folders: FolderFiles,
    pub(super) notices: Notices,
    pub(super) sessions: Sessions,
    pub(super) budget: Arc<Budget>,
    pub(super) meter: Arc<Meter>,
    /// Of requests over NBD. The mounts have their own.
    pub(super) faults: Faults,
    pub(super) mounts: Option<Mounts>,
}

impl Array {
    pub(super) fn has_fault(&self, fault: MountFault, path: &PathBuf, aspect: Aspect) -> bool {
        self.faults.has(fault, "", path, aspect)
    }

    pub(super) async fn wait_while_hung(&self, path: &PathBuf, aspect: Aspect) {
        while self.has_fault(MountFault::Hang, path, aspect) {
            self.faults.change(faults::LOOK_EVERY).await;
        }
    }
}
