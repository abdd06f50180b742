//! Removing an image, and releasing a disk: take the name away first, then clear up on the array, then free the name.

use super::create::{SLOT_BYTES, slot_offset};
use super::{Operator, Overlays};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::RedoLogName;
use blockpool_block::{DiskId, Image, Volume, VolumeId};
use blockpool_cluster::etcd::{Claimed, Name, Named};
use std::time::{Duration, Instant};
use tokio::time::sleep;

const CLEAN_WITHIN: Duration = Duration::from_secs(60);
const KEEP_TOMBSTONES: Duration = Duration::from_secs(7 * 24 * 3600);
const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    Image,
    Disk,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Removal {
    /// The volume goes too.
    Delete,
    /// The volume stays, with all that was written, and blockpool forgets it.
    Release,
}

impl Operator {
    /// Refused while it has clones, overlays or clients.
    pub async fn remove_image(&self, name: &str, removal: Removal, overlays: Overlays) -> Result<()> {
        self.ensure_array_is_there().await?;
        let found = self.existing(name).await?;
        if let (Overlays::Protect, Named::Image(image)) = (overlays, &found.named) {
            self.ensure_no_overlays(image).await?;
        }
        self.remove(Kind::Image, found, removal).await
    }

    /// Drains the disk, and leaves its volume. Refused while it has clients.
    pub async fn release_disk(&self, name: &str) -> Result<()> {
        self.ensure_array_is_there().await?;
        self.remove(Kind::Disk, self.existing(name).await?, Removal::Release).await
    }

    /// Comes first in every removal, which would otherwise fail only after it had taken the name away for good.
    pub(super) async fn ensure_array_is_there(&self) -> Result<()> {
        Ok(self.array.probe().await?)
    }

    async fn existing(&self, name: &str) -> Result<Name> {
        self.etcd.name(name).await?.with_context(|| {
            format!("there is no image or disk named {name:?}; see `blockpool image list` and `blockpool disk list`")
        })
    }

    async fn volume_of(&self, found: &Name) -> Result<VolumeId> {
        Ok(match &found.named {
            Named::Image(image) => image.volume.id,
            Named::Claimed(claim) => claim.volume,
            Named::Disk(id) => {
                self.etcd.record(*id).await?.context("etcd has the name but not the record")?.record.volume.id
            }
        })
    }

    /// This also clears what an interrupted command has left, whatever its kind.
    async fn remove(&self, kind: Kind, mut found: Name, removal: Removal) -> Result<()> {
        let (name, volume) = (&found.name.clone(), self.volume_of(&found).await?);
        let delete_volume = removal == Removal::Delete;
        loop {
            let claimed = match (&found.named, kind) {
                (Named::Disk(_), Kind::Image) => bail!("{name} is a disk, not an image"),
                (Named::Image(_), Kind::Disk) => bail!("{name} is an image, not a disk"),
                (Named::Disk(id), _) => self.claim_drained_disk(*id).await?,
                (Named::Image(image), _) => self.claim_image(&found, image, delete_volume).await?,
                (Named::Claimed(left), _) if left.delete_volume && !delete_volume => {
                    bail!(
                        "{name} is half made or half deleted, so it can't be released; run `blockpool disk delete {name}`"
                    )
                }
                (Named::Claimed(left), _) => {
                    // It may be an image whose deletion was interrupted before its last check.
                    self.ensure_no_clients(kind, name).await?;
                    self.etcd.reclaim(&found, left).await?
                }
            };
            if let Some(claimed) = claimed {
                self.clear(&claimed, &self.array.list_redo_logs().await?).await?;
                return self.prune_tombstones().await;
            }
            found = self.existing(name).await?;
            ensure!(self.volume_of(&found).await? == volume, "another command has replaced {name} meanwhile");
        }
    }

    /// A host changes a clean record before it takes a write, and confirms it before it answers a read. So a client
    /// that connects after the check either makes the swap fail, or gets nothing.
    async fn claim_drained_disk(&self, id: DiskId) -> Result<Option<Claimed>> {
        let mut drained_at = None;
        loop {
            let Some(disk) = self.etcd.record(id).await? else { bail!("etcd has the name but not the record") };
            let name = disk.record.volume.name.clone();
            self.ensure_no_clients(Kind::Disk, &name).await?;
            if disk.record.deleted {
                return Ok(None);
            } else if disk.record.is_clean() {
                return self.retire(&disk, false, &*self.contacts.members().await?).await;
            }
            self.drain_disk(disk).await?;
            let waited = drained_at.get_or_insert_with(Instant::now).elapsed();
            ensure!(
                waited < CLEAN_WITHIN,
                "disk {name} is drained but its owner holds on to it; see `blockpool status`"
            );
            sleep(POLL).await;
        }
    }

    /// Hosts count a client before they look its export up, so the second check sees every one that found the image.
    async fn claim_image(&self, name: &Name, image: &Image, delete_volume: bool) -> Result<Option<Claimed>> {
        let slots = self.etcd.slots().await?;
        match slots.used.values().filter(|origin| **origin == image.id).count() {
            0 => {}
            clones => bail!("image {} is in use by {clones} clones; delete or release them first", name.name),
        }
        self.ensure_no_clients(Kind::Image, &name.name).await?;
        let Some(claimed) = self.etcd.claim_image(name, delete_volume, &slots).await? else { return Ok(None) };
        if let Err(in_use) = self.ensure_no_clients(Kind::Image, &name.name).await {
            self.etcd.publish_image(&claimed, image.clone()).await?;
            return Err(in_use);
        }
        Ok(Some(claimed))
    }

    pub(super) async fn prune_tombstones(&self) -> Result<()> {
        Ok(self.etcd.prune_tombstones(KEEP_TOMBSTONES).await?)
    }

    /// Removes what a claim stands for, and frees the name. A disk may have a redo log among those `listed` that its
    /// record didn't name, if a reopen was interrupted.
    pub(super) async fn clear(&self, claimed: &Claimed, listed: &[RedoLogName]) -> Result<()> {
        ensure!(self.etcd.still_holds(claimed).await?, "another command has taken {} over", claimed.name);
        if let Some(named) = claimed.claim.redo_log {
            for stray in listed.iter().filter(|name| name.volume == claimed.claim.volume && name.id != named) {
                self.remove_redo_log(stray).await?;
            }
        }
        let kept_as = self.clear_on_array(claimed).await?;
        self.etcd.free(claimed).await?;
        if let Some(kept_as) = kept_as {
            let name = &claimed.name;
            bail!("{name} is released, but another file has taken its name; its content is in {kept_as} on the array");
        }
        Ok(())
    }

    /// Touches only the claim's own volumes and slot, so it does no harm however late it comes (R19).
    /// Gives the name of a released volume that could not keep its own.
    pub(super) async fn clear_on_array(&self, Claimed { name, claim }: &Claimed) -> Result<Option<String>> {
        blockpool_array::manifests::retire(&self.array, claim.volume).await?;
        if let Some(id) = claim.redo_log {
            self.remove_redo_log(&RedoLogName { disk: name.clone(), volume: claim.volume, id }).await?;
        }
        // A claim doesn't say whether it is an image's, but one with a slot is a clone's.
        if claim.slot.is_none() {
            self.delete_index(claim.volume).await?;
            self.delete_trace_volume(claim.volume).await?;
        }
        let kept_as = match claim.delete_volume {
            true => self.array.delete(name, claim.volume).await.map(|()| None)?,
            false => self.array.release(name, claim.volume).await?,
        };
        // This only gives space back: the bitmap names a disk that no record will lead to again.
        if let Some(slot) = claim.slot {
            _ = self.array.erase(&Volume::metadata(), slot_offset(slot), SLOT_BYTES).await;
        }
        Ok(kept_as)
    }
}
