//! Turning a disk into an image: detach it, copy it, and delete it unless it has anything that the copy lacks.
//!
//! As in a release, the disk is judged while it is closed, and the rename to the last head fails if it has been opened since.

use crate::disks::discard::{Force, Guard, Loss, may_discard};
use crate::disks::heads::Heads;
use crate::folders::open_closed;
use crate::stored::own_snapshot_for;
use crate::{FromDisk, Operator, Overlays};
use anyhow::{Result, ensure};
use blockpool_block::{DiskRecord, VolumeId};
use blockpool_cluster::etcd::Fate;
use blockpool_disk::{Head, Tenure};
use blockpool_store::Description;

impl Operator {
    /// The disk goes only once the image is whole, so one of them always has the data.
    pub async fn turn_into_image(&self, name: &str, image: &str, overlays: Overlays) -> Result<()> {
        let disk = self.disk(name).await?;
        let guard = &Guard::for_copying(self, &disk);
        let (head, description) = self.detach_for_copy(&disk, image).await?;
        guard.ensure_no_client_reads(&disk).await?;
        let from = FromDisk { disk: name.into(), snapshot: None, tolerance: Default::default() };
        self.create_image(image, &from).await?;
        loop {
            let closed = match self.close_if_as_copied(&disk, &head, &description, guard).await {
                Ok(last) if last.tenure == Tenure::Deleted => break,
                Ok(closed) => closed,
                Err(refusal) => {
                    if self.is_intact(name).await? {
                        self.remove_image(image, Fate::Deleted, overlays, Force::No).await?;
                    }
                    return Err(refusal);
                }
            };
            let heads = self.heads_of(disk.id).await?;
            if heads.current() == Some(&closed) {
                self.end_copied_disk(&disk, &closed, &heads, None, guard).await?;
            }
        }
        let found = self.find_name(name).await?.filter(|found| found.named.identity() == disk.identity());
        let Some(found) = found else { return Ok(()) };
        self.delete_name(found, guard).await
    }

    /// For a disk whose content under this closed head is in an image or a volume.
    pub(crate) async fn end_copied_disk(
        &self,
        disk: &DiskRecord,
        head: &Head,
        heads: &Heads,
        heir: Option<VolumeId>,
        guard: &Guard<'_>,
    ) -> Result<()> {
        let may = may_discard(Loss::CopiedDisk { guard, disk, head }).await?;
        self.end_unread_disk(may, heads, heir, guard, Box::pin(guard.ensure_no_client_reads(disk))).await
    }

    /// Any later write then needs a new attachment, which the head shows.
    async fn detach_for_copy(&self, disk: &DiskRecord, image: &str) -> Result<(Head, Description)> {
        loop {
            let (head, description) = self.look_up(disk).await?;
            self.ensure_known_unused(&disk.name, &head).await?;
            ensure!(
                description.snapshots.iter().all(|snapshot| snapshot.name == own_snapshot_for(image)),
                "an image can't hold the snapshots of disk {0}; delete those that `blockpool disk snapshots {0}` lists",
                disk.name
            );
            let Some(token) = head.attachments.iter().next().map(|it| it.token) else { return Ok((head, description)) };
            self.detach(&disk.name, token).await?;
        }
    }

    /// Gives the closed head, or the last.
    async fn close_if_as_copied(
        &self,
        disk: &DiskRecord,
        before: &Head,
        copied: &Description,
        guard: &Guard<'_>,
    ) -> Result<Head> {
        let head = self.closed_head(disk).await?;
        if head.tenure != Tenure::Deleted {
            let view = open_closed(&self.array, disk.id, &head).await?;
            let shape = |it: &Description| (it.size_bytes, it.origin.as_ref().map(|image| image.id));
            ensure!(
                head.attachments_since == before.attachments_since
                    && shape(view.description()) == shape(copied)
                    && view.description().snapshots.is_empty(),
                "disk {} has been used or changed during the copy, so it is left as it is; run this again",
                disk.name
            );
            guard.ensure_no_client_reads(disk).await?;
        }
        Ok(head)
    }
}
