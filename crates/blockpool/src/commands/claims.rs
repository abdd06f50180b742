//! A name's claim from start to end: taking it, taking it over from an interrupted run, and clearing it (R26).
//!
//! A claim records its command, and the identities of all that the command makes or removes. Running the same command
//! again takes the claim with a new token, so the first run can publish nothing if it was only paused. A command that
//! makes something then clears the claim and starts afresh with new identities, which the first run can't reach.

use super::notice;
use super::redo_logs::{read_chain, redo_log_of};
use anyhow::{Result, anyhow, bail, ensure};
use blockpool_array::manifests::{self, Manifest, Newest};
use blockpool_array::{Array, Draft, RedoLogName, former_names, identity_link};
use blockpool_block::{BLOCK_BYTES, Image, Volume, VolumeId};
use blockpool_cluster::etcd::{Claim, Claimed, Etcd, Named};
use blockpool_log::redo::Damage;
use blockpool_log::{CloneOrigin, Version};
use blockpool_pool::index;
use std::collections::BTreeSet;
use std::fmt;
use std::path::Path;

#[derive(Clone, Copy)]
pub(super) struct Claims<'a> {
    pub etcd: &'a Etcd,
    pub array: &'a Array,
}

/// An image or a disk has the name that a command was to make. This is a failure even if an earlier run of the command
/// made it, since nothing shows that, and it may hold another VM's data by now.
#[derive(Debug)]
pub(super) struct AlreadyExists {
    kind: &'static str,
    name: String,
}

impl fmt::Display for AlreadyExists {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let AlreadyExists { kind, name } = self;
        write!(formatter, "{kind} named {name} already exists, and is left as it is; ")?;
        write!(formatter, "if you are repeating an interrupted command, that has finished; else choose another name")
    }
}

impl std::error::Error for AlreadyExists {}

impl Claims<'_> {
    pub async fn take(&self, name: &str, claim: &Claim) -> Result<Claimed> {
        // Without the array the claim could not be cleared again.
        self.array.probe().await?;
        loop {
            match self.etcd.claim(name, claim).await? {
                Some(claimed) => return Ok(claimed),
                None => self.make_way(name, claim).await?,
            }
        }
    }

    /// Fails if the name is in use, unless by an earlier run of the same command, whose work it then undoes.
    pub async fn make_way(&self, name: &str, claim: &Claim) -> Result<()> {
        let Some(found) = self.etcd.name(name).await? else { return Ok(()) };
        match &found.named {
            Named::Image(_) => bail!(AlreadyExists { kind: "an image", name: name.into() }),
            Named::Disk(_) => bail!(AlreadyExists { kind: "a disk", name: name.into() }),
            Named::Claimed(left) if left.command != claim.command => Err(busy(name, left)),
            Named::Claimed(left) => match self.etcd.reclaim(&found, left).await? {
                Some(claimed) => self.clear(&claimed).await,
                None => Ok(()),
            },
        }
    }

    /// Like [`Claims::make_way`], for a command that makes a new volume under the name.
    pub async fn make_way_for_volume(&self, name: &str, claim: &Claim) -> Result<()> {
        self.make_way(name, claim).await?;
        if self.array.has(name).await? && self.etcd.name(name).await?.is_none() {
            if let Some(id) = self.array.unfilled_identity(name).await? {
                bail!("{}, and run this again", unfilled(name, id));
            }
            bail!("a volume named {name} already exists on the array; adopt it, or choose another name");
        }
        Ok(())
    }

    /// Like [`Claims::take`], for a disk whose origin is this image. The image can't be removed from then on.
    pub async fn take_for_clone(&self, name: &str, claim: &Claim, image: &Image) -> Result<Claimed> {
        loop {
            if let Some(claimed) = self.etcd.claim_clone(name, claim, image).await? {
                return Ok(claimed);
            }
            self.make_way(name, claim).await?;
            let now = self.etcd.name(&image.volume.name).await?.map(|found| found.named);
            ensure!(
                now == Some(Named::Image(image.clone())),
                "image {} has just been removed or indexed",
                image.volume
            );
        }
    }

    /// Comes before the claim's volume or redo log gets its identity. Whoever takes the claim later ends that for good,
    /// so nothing depends on this command's living to clear up.
    pub async fn reserve(&self, claimed: &Claimed, id: VolumeId) -> Result<()> {
        self.array.reserve(&claimed.name, id).await?;
        self.ensure_held(claimed).await
    }

    /// Makes the claim's volume, which reads as zeros.
    pub async fn make_volume(&self, claimed: &Claimed, size_bytes: u64) -> Result<Volume> {
        let volume = claimed.volume(size_bytes);
        self.reserve(claimed, volume.id).await?;
        self.array.create_unnamed(&volume, None).await?;
        self.give_name(claimed, &volume).await.map(|()| volume)
    }

    /// Makes the claim's volume as a clone, which is linked if the storage can't clone (R24).
    pub async fn make_clone(&self, claimed: &Claimed, image: &Image) -> Result<(Volume, CloneOrigin)> {
        let volume = claimed.volume(image.volume.size_bytes);
        self.reserve(claimed, volume.id).await?;
        let linked = self.array.create_clone(&volume, image).await?;
        self.give_name(claimed, &volume).await.map(|()| (volume, CloneOrigin { image: image.clone(), linked }))
    }

    /// Makes the claim's volume as a thin copy of another new clone's, and so on storage that can clone.
    pub async fn copy_clone(&self, claimed: &Claimed, first: &Volume) -> Result<Volume> {
        let volume = claimed.volume(first.size_bytes);
        self.reserve(claimed, volume.id).await?;
        self.array.create_unnamed(&volume, Some(first)).await?;
        self.give_name(claimed, &volume).await.map(|()| volume)
    }

    /// A volume gets its name only if the claim still stands once the volume has its identity. Whoever takes the claim
    /// later therefore finds the volume, and none is left in the name's way.
    async fn give_name(&self, claimed: &Claimed, volume: &Volume) -> Result<()> {
        self.ensure_held(claimed).await?;
        Ok(self.array.give_name(volume).await?)
    }

    /// Makes a volume or a clone that the command has yet to fill. Until [`Claims::finish_filling`] the array says so too,
    /// since the claim may be lost with etcd.
    pub async fn make_unfilled(
        &self,
        claimed: &Claimed,
        size_bytes: u64,
        image: Option<&Image>,
    ) -> Result<(Volume, Option<CloneOrigin>)> {
        let volume = claimed.volume(size_bytes);
        self.reserve(claimed, volume.id).await?;
        let origin = match image {
            Some(image) => {
                Some(CloneOrigin { image: image.clone(), linked: self.array.create_clone(&volume, image).await? })
            }
            None => self.array.create_unnamed(&volume, None).await.map(|()| None)?,
        };
        self.array.mark_unfilled(&volume, true).await?;
        self.give_name(claimed, &volume).await.map(|()| (volume, origin))
    }

    /// The volume must have been flushed.
    pub async fn finish_filling(&self, volume: &Volume) -> Result<()> {
        Ok(self.array.mark_unfilled(volume, false).await?)
    }

    pub async fn ensure_held(&self, claimed: &Claimed) -> Result<()> {
        ensure!(self.etcd.still_holds(claimed).await?, taken_over(claimed));
        Ok(())
    }

    /// Gives the name back if `work` fails. If that fails too, the claim stays for the command's next run.
    pub async fn or_undo<T>(&self, claimed: &Claimed, work: impl Future<Output = Result<T>>) -> Result<T> {
        let result = work.await;
        if result.is_err() && self.clear(claimed).await.is_err() && !self.etcd.still_holds(claimed).await? {
            return Err(self.give_up(claimed).await);
        }
        result
    }

    /// For a claim that another command has taken. That command can't have cleared what this one has made since.
    pub async fn give_up(&self, claimed: &Claimed) -> anyhow::Error {
        if self.is_unpublished(claimed).await.unwrap_or(false) {
            _ = self.clear_on_array(claimed, async {}).await;
        }
        taken_over(claimed)
    }

    /// Removes what a claim stands for, and frees the name.
    pub async fn clear(&self, claimed: &Claimed) -> Result<()> {
        self.clear_with(claimed, async {}).await
    }

    /// The same, with a step that comes once no recovery can bring the volume back, and before it is removed.
    pub async fn clear_with(&self, claimed: &Claimed, once_retired: impl Future<Output = ()>) -> Result<()> {
        self.ensure_held(claimed).await?;
        self.remember_name(claimed).await;
        let kept_as = self.clear_on_array(claimed, once_retired).await?;
        self.etcd.free(claimed).await?;
        if let Some(kept_as) = kept_as {
            let name = &claimed.name;
            bail!("{name} is released, but another file has taken its name; its content is in {kept_as} on the array");
        }
        Ok(())
    }

    /// Comes before a disk's manifest is retired (R33). A full array must not stop a delete, and etcd has the name too.
    async fn remember_name(&self, Claimed { name, claim }: &Claimed) {
        let removes_disk = claim.published_bytes.is_some() && !claim.removes_image();
        if !removes_disk {
            return;
        }
        if let Err(why) = former_names::remember(self.array, name, !claim.delete_volume).await {
            notice(&format!("only etcd will remember that a disk was named {name}: {why}"));
        }
    }

    /// Comes before anything of the identity is removed. `blockpool recover` takes the marker before it lists the
    /// manifests. So either it does not bring this identity back, or this fails.
    pub async fn retire(&self, volume: VolumeId) -> Result<()> {
        self.array.probe().await?;
        manifests::retire(self.array, volume).await?;
        Ok(self.array.probe().await?)
    }

    /// Removes the index and the trace of the image with this volume, if it has any.
    pub async fn remove_hints(&self, image: VolumeId) -> Result<()> {
        let ((index, id), trace) = (index::volume_of(image), Volume::boot_trace(image));
        self.array.delete(&index, id).await?;
        Ok(self.array.delete(&trace.name, trace.id).await?)
    }

    pub async fn delete_drafts(&self, of: VolumeId, drafts: impl IntoIterator<Item = VolumeId>) -> Result<()> {
        for id in drafts {
            self.array.delete(&Draft { of, id }.to_string(), id).await?;
        }
        Ok(())
    }

    /// Whether the redo log may hold writes that its volume lacks. None if it is damaged.
    pub async fn holds_writes(&self, redo_log: &Volume, disk_bytes: u64) -> Result<Option<bool>> {
        let blocks = disk_bytes.div_ceil(BLOCK_BYTES as u64);
        let chain = read_chain(self.array, redo_log, blocks, Version::default()).await;
        self.array.close(&[redo_log.to_string()]).await?;
        match chain {
            // A copy lacks the identity and so can't be read. One without a name is what an interrupted removal leaves.
            Err(_) | Ok(Err(Damage::Unreadable)) => Ok(Some(self.array.has(&redo_log.name).await?)),
            Ok(chain) => Ok(chain.ok().map(|chain| !chain.ring.is_empty())),
        }
    }

    /// An answer from etcd may have been lost, so a command that seems to have lost its claim may have published.
    async fn is_unpublished(&self, Claimed { name, claim }: &Claimed) -> Result<bool> {
        Ok(match self.etcd.name(name).await?.map(|found| found.named) {
            None => true,
            Some(Named::Claimed(now)) => now.volume != claim.volume || now.published_bytes.is_none(),
            Some(Named::Image(image)) => image.volume.id != claim.volume,
            Some(Named::Disk(id)) => self.etcd.record(id).await?.is_some_and(|it| it.record.volume.id != claim.volume),
        })
    }

    /// Touches only the claim's own volumes, so it does no harm however late it comes (R19).
    /// Gives the name of a released volume that could not keep its own.
    async fn clear_on_array(
        &self,
        claimed: &Claimed,
        once_retired: impl Future<Output = ()>,
    ) -> Result<Option<String>> {
        let Claimed { name, claim } = claimed;
        // After an interrupted reopen, the manifest names the old redo log and the record the new one.
        let described = match manifests::newest(self.array, claim.volume).await {
            Ok(Some(Newest { content: Ok(Manifest::Disk(disk)), .. })) => Some(disk.redo_log.id),
            _ => None,
        };
        if let Some(id) = claim.filled_draft {
            // `blockpool recover` deletes the drafts that it finds after it has taken the marker.
            self.array.probe().await?;
            self.array.replace_with(name, Draft { of: claim.volume, id }).await?;
        }
        self.retire(claim.volume).await?;
        once_retired.await;
        self.delete_drafts(claim.volume, self.etcd.drafts_of(claim.volume).await?).await?;
        for id in BTreeSet::from_iter(described.into_iter().chain(claim.redo_log)) {
            self.clear_redo_log(claimed, id).await?;
        }
        if claim.image.is_none() {
            self.remove_hints(claim.volume).await?;
        }
        Ok(match claim.delete_volume {
            true => self.array.delete(name, claim.volume).await.map(|()| None)?,
            false => self.array.release(name, claim.volume).await?,
        })
    }

    /// A release has drained the disk, but the array may have been set back since, so the chain is read once more.
    async fn clear_redo_log(&self, claimed: &Claimed, id: VolumeId) -> Result<()> {
        let Claimed { name, claim } = claimed;
        let redo_log = RedoLogName { disk: name.clone(), volume: claim.volume, id };
        if let Some(size_bytes) = claim.published_bytes.filter(|_| !claim.delete_volume)
            && self.holds_writes(&redo_log_of(&claimed.volume(size_bytes), id), size_bytes).await? != Some(false)
        {
            let kept_as = self.array.set_aside(&redo_log).await?.join(" and ");
            notice(&format!("{name} may lack writes that are in its redo log, which is kept as {kept_as}"));
            return Ok(());
        }
        Ok(self.array.delete(&redo_log.to_string(), id).await?)
    }
}

/// The refusal for a name that another command holds. Repeating that command destroys nothing that it had not named.
pub(super) fn busy(name: &str, claim: &Claim) -> anyhow::Error {
    let command = claim.command_line(name);
    anyhow!("another command is working on the name {name}; if it was interrupted, run it again: `{command}`")
}

/// The refusal for a file that an import or a restore of an earlier cluster was filling.
pub(super) fn unfilled(name: &str, id: VolumeId) -> String {
    format!(
        "{name} on the array is an incomplete copy, left by an interrupted import or restore; remove that file and its \
         hidden name {}",
        identity_link(Path::new(""), id).display()
    )
}

pub(super) fn taken_over(claimed: &Claimed) -> anyhow::Error {
    anyhow!("another command has taken the name {} over before this one had finished", claimed.name)
}
