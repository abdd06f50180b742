//! What a handshake hands to the driver.

use super::access::{Access, Transport};
use super::home_locks::HomeLock;
use super::users::Visit;
use blockpool_block::{DiskId, Time, Volume, VolumeName};
use blockpool_cluster::links::Content;
use blockpool_disk::Aspect;
use blockpool_figures::Tap;
use blockpool_host::Export;
use blockpool_nbd::Context;
use blockpool_store::Snapshot;
use std::ops::RangeInclusive;
use std::sync::Arc;

pub struct Opened {
    pub name: VolumeName,
    pub export: Export,
    /// Those that its reads may go to: an image's, and a plain disk's home volume.
    pub volumes: Vec<Volume>,
    /// For a snapshot, all of its disk's. Each is offered as a dirty bitmap.
    pub snapshots: Vec<Snapshot>,
    pub access: Access,
    pub via: Transport,
    pub home_lock: Option<HomeLock>,
    pub visit: Option<Visit>,
    /// When its client asked for it.
    pub asked_at: Time,
    /// The driver replaces it with one on its export's meter.
    pub tap: Tap,
    pub _opening: Opening,
}

impl Opened {
    pub fn aspects(&self, contexts: &[Context]) -> Box<[Aspect]> {
        let position_of =
            |name: &str| self.snapshots.iter().find(|it| it.is_named(name) && !it.is_kept()).map(|it| it.position);
        let aspect = |context: &Context| match context {
            Context::Allocation => Aspect::Zeros,
            Context::DirtyBitmap(name) => Aspect::ChangesFrom(position_of(name)),
        };
        contexts.iter().map(aspect).collect()
    }

    pub fn guessed_size(&mut self) -> Option<&mut Option<RangeInclusive<u64>>> {
        if let Export::Disk(export) = &mut self.export { Some(&mut export.guessed_size) } else { None }
    }

    pub fn disk(&self) -> Option<DiskId> {
        if let Export::Disk(export) = &self.export { Some(export.disk) } else { None }
    }

    /// None for a client with a token.
    pub fn content_read(&self) -> Option<Content> {
        (self.access == Access::ReadOnly).then(|| match &self.export {
            Export::Disk(export) => {
                let since = export.guessed_content.unwrap_or(export.head.content_since);
                export.snapshot.map_or(Content::Since(since), Content::Snapshot)
            }
            Export::Image(image) => Content::Image(image.id),
        })
    }

    /// None for an image, whose requests can't be made to fail.
    pub fn fail_all_requests(&mut self) -> Option<()> {
        let Export::Disk(export) = &mut self.export else { return None };
        (export.is_outdated, export.guessed_size) = (true, None);
        Some(())
    }

    /// A home volume has its disk's identity.
    pub fn home(&self) -> Option<&Volume> {
        let Export::Disk(export) = &self.export else { return None };
        self.volumes.iter().find(|volume| volume.id.0 == export.disk.0)
    }
}

/// Counts a client from before its lookup until the driver counts it, so that an image's removal can't miss it. All
/// who are opening one export share one.
pub type Opening = Arc<()>;
