//! What a handshake hands to the driver.

use super::access::{Access, Transport};
use super::home_locks::HomeLock;
use blockpool_block::{Volume, VolumeName};
use blockpool_host::Export;
use std::sync::Arc;

pub struct Opened {
    pub name: VolumeName,
    pub export: Export,
    /// Those that its reads may go to: an image's, and a plain disk's home volume.
    pub volumes: Vec<Volume>,
    pub access: Access,
    pub via: Transport,
    pub home_lock: Option<HomeLock>,
    pub _opening: Opening,
}

impl Opened {
    /// A home volume has its disk's identity.
    pub fn home(&self) -> Option<&Volume> {
        let Export::Disk(export) = &self.export else { return None };
        self.volumes.iter().find(|volume| volume.id.0 == export.disk.0)
    }
}

/// Counts a client from before its lookup until the driver counts it, so that an image's removal can't miss it. All
/// who are opening one export share one.
pub type Opening = Arc<()>;
