//! Keeps a disk's record in step with its folder (D15).
//!
//! The record names every image that the folder may need. A reset adds its image before any host hears of it. An image
//! is dropped only after a look at the folder, and only if the record is still as it was before that look. So a command
//! that is interrupted leaves an image held for too long, and never for too short.

use crate::Operator;
use crate::folders::open_at_end;
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{DiskRecord, Hold, Image, VolumeName};
use blockpool_cluster::etcd::{Name, Named};
use blockpool_disk::{Command, Head, Outcome, Tenure};
use blockpool_store::{Description, Epoch};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;
use std::future::ready;
use std::time::Duration;
use tokio::time::timeout;

const LOOKS_AT_ONCE: usize = 64;
/// A disk that waits only leaves images held.
const LOOK_WITHIN: Duration = Duration::from_secs(10);

/// A disk's entry in etcd, and its folder as of a later moment.
pub(crate) struct Reading {
    pub stored: Name,
    pub description: Description,
    /// What the entry should say.
    pub record: DiskRecord,
}

impl Operator {
    /// As of some moment during the call.
    pub(crate) async fn look_up(&self, disk: &DiskRecord) -> Result<(Head, Description)> {
        match self.command(disk, Command::LookUp).await?.with_context(|| format!("can't look at disk {}", disk.name))? {
            Outcome::Found(head, description) => Ok((head, description)),
            _ => bail!("can't look at disk {}: a host has answered another question", disk.name),
        }
    }

    /// `finished` is the epoch of a reset or revert that the caller has seen succeed.
    pub(crate) async fn read_disk(&self, disk: &DiskRecord, finished: Option<Epoch>) -> Result<Reading> {
        let stored = self.etcd.name(&disk.name).await?.filter(|now| now.named.identity() == disk.identity());
        let Some((Named::Disk(mut record), stored)) = stored.map(|stored| (stored.named.clone(), stored)) else {
            bail!("disk {} has been deleted meanwhile", disk.name)
        };
        let (head, description) = self.look_up(disk).await?;
        for hold in &mut record.holds {
            if let Hold::Reset { image, seen } = *hold
                && !may_yet_be_reset(&head, seen, finished)
            {
                *hold = Hold::Folder(image);
            }
        }
        let mut record = follow_folder(record, &description);
        if finished.is_some() && !record.holds.iter().any(|hold| matches!(hold, Hold::Reset { .. })) {
            record.next_origin.take_if(|next| description.origin.as_ref().is_some_and(|origin| origin.id == next.id));
        }
        Ok(Reading { stored, description, record })
    }

    /// Brings the record up to date, and gives the description that it has followed.
    pub(crate) async fn update_record(&self, disk: &DiskRecord, finished: Option<Epoch>) -> Result<Description> {
        loop {
            let Reading { stored, description, record } = self.read_disk(disk, finished).await?;
            if self.write_record(&stored, record, None).await? {
                return Ok(description);
            }
        }
    }

    /// False if the entry has changed since it was read, or the image `added` is gone.
    pub(crate) async fn write_record(&self, stored: &Name, record: DiskRecord, added: Option<&Image>) -> Result<bool> {
        let Named::Disk(before) = &stored.named else { unreachable!("a reading is of a disk") };
        let ends_rollout = before.rollout().is_some() && before.rollout() != record.rollout();
        let is_written = *before == record || self.etcd.replace_disk(stored, record, added).await?;
        // A full array must not keep a VM from starting. The next drain of all disks mends the manifest.
        if is_written && ends_rollout {
            _ = self.save_rollout(before).await;
        }
        Ok(is_written)
    }

    /// The disks that may need this image. Those that an interrupted command may have left behind are looked at first.
    pub(crate) async fn holders_of(&self, image: &Image) -> Result<Vec<VolumeName>> {
        let holders = async || {
            let disks = self.etcd.disks().await?.into_iter();
            anyhow::Ok(disks.filter(|disk| disk.images().any(|held| held == image.id)))
        };
        self.try_to_update_records(holders().await?.filter(|disk| !disk.holds.is_empty())).await;
        Ok(holders().await?.map(|disk| disk.name).collect())
    }

    /// Gives the disks that it has passed over, such as those that wait.
    pub(crate) async fn try_to_update_records(&self, disks: impl Iterator<Item = DiskRecord>) -> Vec<DiskRecord> {
        let update = async |disk: DiskRecord| {
            let updated = timeout(LOOK_WITHIN, self.update_record(&disk, None)).await;
            (!matches!(updated, Ok(Ok(_)))).then_some(disk)
        };
        stream::iter(Vec::from_iter(disks.map(update)))
            .buffer_unordered(LOOKS_AT_ONCE)
            .filter_map(ready)
            .collect()
            .await
    }

    /// For disks whose records may be old, and that no host can describe. Their folders alone can (S10).
    pub(crate) async fn ensure_no_folder_needs(&self, disks: &[DiskRecord], image: &Image) -> Result<()> {
        let check = async |disk: &DiskRecord| {
            let (name, id, image) = (&disk.name, image.id, &image.volume);
            let unknown =
                || format!("can't tell whether disk {name} needs image {image}; reopen or delete that disk first");
            let is_needed = match self.images_in_folder(disk).await {
                Err(_) if self.has_first_images(disk).await => disk.images().any(|held| held == id),
                images => images.with_context(unknown)?.iter().any(|it| it.id == id),
            };
            ensure!(!is_needed, "image {image} is in use by disk {name} or one of its snapshots; delete that first");
            Ok(())
        };
        stream::iter(Vec::from_iter(disks.iter().map(check))).buffered(LOOKS_AT_ONCE).try_collect().await
    }

    /// An image that had lost its manifest at a recovery has no name. Gives each disk that needs one, also if only for a
    /// snapshot, with that image.
    pub(crate) async fn users_of_nameless_images(&self) -> Result<Vec<(DiskRecord, Image)>> {
        let names = self.etcd.names().await?;
        let named = BTreeSet::from_iter(names.iter().filter_map(|it| match &it.named {
            Named::Image(image) => Some(image.id),
            _ => None,
        }));
        let mut users = Vec::new();
        for name in names {
            let Named::Disk(disk) = name.named else { continue };
            let mut images = Vec::from_iter(disk.origin.clone());
            // A record has only the ids of the others.
            if disk.holds.iter().any(|hold| matches!(hold, Hold::Folder(id) if !named.contains(id))) {
                let unknown = || format!("can't tell which images disk {} needs; reopen or delete it first", disk.name);
                images = self.images_in_folder(&disk).await.with_context(unknown)?;
            }
            users.extend(images.into_iter().filter(|it| !named.contains(&it.id)).map(|image| (disk.clone(), image)));
        }
        Ok(users)
    }

    /// Only a reset gives a disk another image. If it has had none, even its oldest record names all.
    async fn has_first_images(&self, disk: &DiskRecord) -> bool {
        let Ok(heads) = self.heads_of(disk.id).await else { return false };
        heads.on_array.is_some() && heads.newest().is_some_and(|head| head.content_since == 1)
    }

    async fn images_in_folder(&self, disk: &DiskRecord) -> Result<Vec<Image>> {
        let head = self.heads_of(disk.id).await?.on_array.filter(|head| head.tenure != Tenure::Deleted);
        let Some(head) = head else { return Ok(Vec::new()) };
        Ok(open_at_end(&self.array, disk.id, &head).await?.description().images().cloned().collect())
    }
}

/// Whether a reset that has seen this `attachments_since` may come after the look that gave this head. It is written only
/// in an epoch that has removed all attachments, and such an epoch has only one reset or revert (D12).
fn may_yet_be_reset(head: &Head, seen: u32, finished: Option<Epoch>) -> bool {
    seen >= head.attachments_since || head.is_just_cleared() && finished != Some(head.epoch)
}

/// The record of a folder with this description.
pub(crate) fn follow_folder(record: DiskRecord, description: &Description) -> DiskRecord {
    // The image may have been indexed after the disk was cloned, or have lost its index.
    let known = |origin: &Image| record.origin.clone().filter(|known| known.id == origin.id);
    let origin = description.origin.as_ref().map(|origin| known(origin).unwrap_or_else(|| origin.clone()));
    let is_origin = |image| origin.as_ref().is_some_and(|origin| origin.id == image);
    let mut holds = Vec::from_iter(record.holds.iter().copied().filter(|hold| matches!(hold, Hold::Reset { .. })));
    let needed = BTreeSet::from_iter(description.images().map(|image| image.id));
    holds.extend(needed.into_iter().filter(|image| !is_origin(*image)).map(Hold::Folder));
    let home_bytes = description.home.as_ref().map(|home| home.volume.size_bytes);
    DiskRecord { origin, holds, ..record }.with_sizes(description.size_bytes, home_bytes)
}
