//! Removing an image: take the name away first, then clear up on the array, then free the name.

use crate::disks::delete::{ensure_in_sight, volume_is_kept};
use crate::disks::discard::{Force, Guard, Loss, MayDiscard, may_discard};
use crate::names::claims::{Settled, busy};
use crate::{Operator, Overlays, notice, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::Mishap;
use blockpool_block::Image;
use blockpool_cluster::etcd::{Claim, Claimed, Fate, Name, Named};

impl Operator {
    /// Refused while it has clones, overlays, clients or saved readers. This also clears what an interrupted command has left.
    pub async fn remove_image(&self, name: &str, asked: Fate, overlays: Overlays, force: Force) -> Result<()> {
        self.array.probe().await?;
        let mut found = self.existing(name).await?;
        let identity = found.named.identity();
        let fate = if let Named::Claimed(Claim { fate: Fate::Kept, .. }) = found.named { Fate::Kept } else { asked };
        let done = loop {
            let done = match &found.named {
                Named::Disk(_) => bail!("{name} is a disk, not an image"),
                Named::Image(image) => {
                    self.remove_unless_needed(&found, image, fate, overlays, force).await?.then_some(fate)
                }
                Named::Claimed(left) if (left.fate, fate) == (Fate::Deleted, Fate::Kept) => {
                    return Err(busy(name, left));
                }
                Named::Claimed(left) => {
                    (self.claims().settle(&found, left).await? == Settled::Freed).then_some(left.fate)
                }
            };
            if let Some(done) = done {
                break done;
            }
            found = self.existing(name).await?;
            ensure!(found.named.identity() == identity, "another command has replaced {name} meanwhile");
        };
        if done != asked {
            notice(&volume_is_kept(name));
        }
        Ok(())
    }

    /// False if the name has changed since it was read.
    ///
    /// Hosts count a client before they look its export up, so the second check sees every one that found the image.
    /// One that has come and gone may have made an overlay.
    async fn remove_unless_needed(
        &self,
        found: &Name,
        image: &Image,
        fate: Fate,
        overlays: Overlays,
        force: Force,
    ) -> Result<bool> {
        if fate == Fate::Deleted {
            ensure_in_sight(&self.array, &found.name).await?;
        }
        let ask = async || may_discard(Loss::Image { guard: &Guard::new(self, force), image, overlays }).await;
        ask().await?;
        // An etcd that has gone back may have missed a reset to this image.
        let layered = self.etcd.disks().await?.into_iter().filter(|disk| disk.home.is_none());
        self.ensure_no_folder_needs(&self.try_to_update_records(layered).await, image).await?;
        // The index goes with the image, and nothing else could show the change. One that has lost its name can't be read.
        if fate == Fate::Kept
            && image.index.is_some()
            && matches!(self.array.mishap(&image.volume).await?, None | Some(Mishap::Shrunk))
        {
            let way_out = "can't release it; to keep the file as it is now, copy it and delete the image";
            self.ensure_unchanged(image).await.context(way_out)?;
        }
        let Some(claimed) = self.etcd.claim_image(found, fate).await? else { return Ok(false) };
        match ask().await {
            Ok(may) => self.clear_image(may, &claimed, image).await.map(|()| true),
            Err(needed) => {
                self.etcd.publish_image(&claimed, image.clone()).await?;
                Err(needed)
            }
        }
    }

    async fn clear_image(&self, may: MayDiscard, claimed: &Claimed, image: &Image) -> Result<()> {
        assert_eq!(may.subject(), image.volume.id);
        self.claims().clear(claimed).await
    }

    pub(crate) async fn ensure_unneeded(&self, image: &Image, overlays: Overlays, force: Force) -> Result<()> {
        let holders = self.holders_of(image).await?;
        let (name, clones) = (&image.volume.name, self.etcd.count_clones(image.id).await?);
        ensure!(clones == 0, "image {name} is in use by {clones} clones; delete or release them first");
        ensure!(
            holders.is_empty(),
            "image {name} is needed by a snapshot or an unfinished reset of {}; delete that snapshot, or withdraw the \
             reset by switching that disk's auto-reset off",
            some_of(&holders)
        );
        self.ensure_no_clients(name).await?;
        if force == Force::No {
            self.ensure_no_cut_off_reader(image).await?;
        }
        let left_out = self.left_out().await?;
        for left_out in &left_out {
            self.ensure_is_no_clone(left_out, image).await?;
        }
        self.ensure_no_overlays(image, &left_out, overlays).await
    }
}
