//! Giving a new identity to a volume that is on the array already, unless something else has a claim to it (R26).

use crate::disks::discard::{Loss, may_discard};
use crate::folders::{NewFolder, Storage};
use crate::images::writers::ensure_no_writer;
use crate::names::claims::{AlreadyExists, unfilled};
use crate::names::disk_names::Heir;
use crate::names::left_out::LeftOut;
use crate::names::limits::{KEPT_NAME_CHARS, SECTOR_BYTES, check_name, check_size};
use crate::upgrade::ensure_old_daemons_have_ended;
use crate::{Content, Layout, Operator, notice, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Access, Adoption, FileLock};
use blockpool_block::{BLOCK_BYTES, DiskId, Volume, VolumeId};
use blockpool_cluster::etcd::{Claim, Claimed, Named};
use blockpool_disk::{Head, Switches, Tenure};
use blockpool_store::{Description, Home};
use rustix::fs::CWD;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// 4 MiB.
const BLOCKS_PER_READ: u64 = 1024;

/// What to do about the manifest and the folder of an image or a disk that had the volume which is adopted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Companions {
    Respect,
    /// The operator wants the volume as it is, although it may be a mix of older and newer blocks.
    VolumeOnly,
}

impl Companions {
    /// As it is added to a command line.
    pub(crate) fn option(self) -> &'static str {
        if self == Companions::VolumeOnly { " --volume-only" } else { "" }
    }
}

impl Operator {
    /// Nothing else may be using the volume. A layered disk gets a copy of it, and the volume is then moved aside.
    pub async fn adopt_disk(&self, name: &str, content: Content, companions: Companions, layout: Layout) -> Result<()> {
        check_name(name)?;
        self.ensure_enough_hosts().await?;
        ensure_old_daemons_have_ended(self).await?;
        let options = [content.option(), companions.option(), layout.option(Layout::Plain)].concat();
        let claims = self.claims();
        let claimed = match claims.take(name, &Claim::to_adopt(format!("disk adopt NAME{options}"))).await {
            Err(error) if layout == Layout::Layered && error.is::<AlreadyExists>() => {
                return self.finish_layered_adoption(name).await.and(Err(error));
            }
            claimed => claimed?,
        };
        self.ensure_no_reader_awaits(&claimed, Heir::Adopted).await?;
        let access = if layout == Layout::Plain { Access::ReadWrite } else { Access::ReadOnly };
        let (volume, _lock) =
            claims.or_undo(&claimed, self.adopt_volume(&claimed, access, content, companions)).await?;
        let blank = Description::blank(volume.size_bytes.next_multiple_of(SECTOR_BYTES));
        if layout == Layout::Plain {
            let home = Some(Home { adopted: 0..blank.blocks(), volume });
            return self.make_disk(&claimed, Description { home, ..blank }).await;
        }
        let copy = self.unless_written(&volume, self.copy_into_folder(&claimed, &volume, &blank));
        let head = claims.or_undo(&claimed, copy).await?;
        self.publish_disk(&claimed, &blank, head).await?;
        self.set_source_aside(&volume).await
    }

    /// An interrupted run may have left the volume under the disk's name, where it would pass for the disk.
    async fn finish_layered_adoption(&self, name: &str) -> Result<()> {
        let Some(Named::Disk(disk)) = self.etcd.name(name).await?.map(|found| found.named) else { return Ok(()) };
        let source = Volume::new(name, disk.identity(), disk.size_bytes);
        let is_begun = self.array.has(name).await? || self.array.has(&name_aside(&source)).await?;
        // A release gives the same name and identity to its copy, after the last head.
        let is_live = self.heads_of(disk.id).await?.newest().is_some_and(|head| head.tenure != Tenure::Deleted);
        if disk.home.is_none() && is_begun && is_live { self.set_source_aside(&source).await } else { Ok(()) }
    }

    async fn set_source_aside(&self, volume: &Volume) -> Result<()> {
        let (name, aside) = (&volume.name, name_aside(volume));
        let moved = self.array.set_aside(volume, &aside).await;
        moved.with_context(|| {
            format!("disk {name} is made, but the volume that it was copied from still has its name")
        })?;
        if self.array.has(&aside).await? {
            notice(&format!("disk {name} doesn't need the volume that it was copied from, which is kept as {aside}"));
        }
        Ok(())
    }

    async fn copy_into_folder(&self, claimed: &Claimed, volume: &Volume, blank: &Description) -> Result<Head> {
        let (storage, bar) = (Storage::of(&self.array), self.byte_bar("copying", volume.size_bytes));
        let (mut folder, mut done) = (NewFolder::begin(&self.array, claimed.disk_id(), blank.clone()).await?, 0);
        while let Some(data) = storage.next_data(volume, done * BLOCK).await?.filter(|_| done < blank.blocks()) {
            let blocks = data / BLOCK..blank.blocks().min(data / BLOCK + BLOCKS_PER_READ);
            for (at, block) in blocks.clone().zip(storage.blocks(volume, blocks.clone()).await?) {
                if !block.is_zero() {
                    folder.write(at..at + 1, block).await?;
                }
            }
            done = blocks.end;
            bar.set_position(done * BLOCK);
        }
        bar.finish_and_clear();
        self.bars.while_checking(&claimed.name, folder.publish(Switches::default())).await
    }

    /// Gives the volume once it is flushed. It changes nothing in the volume, and removes no folder.
    pub(crate) async fn adopt_volume(
        &self,
        claimed: &Claimed,
        access: Access,
        content: Content,
        companions: Companions,
    ) -> Result<(Volume, Option<FileLock>)> {
        let Adoption { volume, others } = self.array.adopt(&claimed.name, claimed.claim.volume, access).await?;
        self.claims().ensure_held(claimed).await?;
        self.ensure_is_nobodys(&volume, &others, companions).await?;
        let lock = self.array.lock(&volume, access).await?;
        if let Some(folder) = &self.folder {
            ensure_no_writer(CWD, &folder.join(&*volume.name), &volume.name)?;
        }
        check_size(volume.size_bytes).with_context(|| format!("volume {volume}"))?;
        let next_data = async |offset| Ok(self.array.next_data(&volume, offset).await?);
        let read = async |offset, length| Ok(self.array.read(&volume, offset, length).await?);
        self.check_content(content, &volume.name, volume.size_bytes, next_data, read).await?;
        ensure!(
            access == Access::ReadOnly || volume.size_bytes.is_multiple_of(SECTOR_BYTES),
            "{volume} ends inside a sector, which a guest could not write; pad it with `truncate --size %{SECTOR_BYTES}`"
        );
        for forgotten in others {
            self.end_identity(&volume, forgotten).await.with_context(|| format!("can't adopt {volume} yet"))?;
        }
        // Hosts will take what they read there for durable.
        self.unless_written(&volume, async { Ok(self.array.sync(&volume).await?) }).await?;
        Ok((volume, lock))
    }

    /// `others` are the volume's earlier identities.
    async fn ensure_is_nobodys(&self, volume: &Volume, others: &[VolumeId], companions: Companions) -> Result<()> {
        if !others.is_empty() {
            let in_use = self.etcd.volumes_in_use().await?;
            if let Some(other) = others.iter().find_map(|id| in_use.get(id)) {
                bail!("{volume} is the same file or device as {other}; use that name, or release it first");
            }
            self.ensure_no_clone_reads(volume, others).await?;
        }
        if companions == Companions::VolumeOnly {
            return Ok(());
        }
        if !others.is_empty()
            && let Some(id) = self.array.unfilled_identity(&volume.name).await?
        {
            bail!("{}, and repeat that command; or to take it as it is, add --volume-only", unfilled(&volume.name, id));
        }
        // A copy of the array may have lost the identities, so the same name is a reason to refuse.
        let may_have_it = |it: &LeftOut| others.contains(&it.identity) || it.name.as_deref() == Some(&*volume.name);
        let claimants = self.left_out().await?.into_iter().filter(|it| it.is_described() && may_have_it(it));
        let claimants = Vec::from_iter(claimants.map(|it| it.to_string()));
        ensure!(
            claimants.is_empty(),
            "{volume} may belong to a disk or an image that this cluster doesn't know ({}); `disk restore` \
             brings a disk back from the array's own folder; or to take the volume as it is, add --volume-only, and it \
             may be a mix of older and newer blocks",
            some_of(&claimants)
        );
        Ok(())
    }

    /// An image that has lost its manifest has no name after `blockpool recover`, but its clones and their snapshots still read
    /// it by its identity, which an adoption would end.
    async fn ensure_no_clone_reads(&self, volume: &Volume, identities: &[VolumeId]) -> Result<()> {
        let users = self.users_of_nameless_images().await?.into_iter();
        let clones = users.filter(|(_, image)| identities.contains(&image.volume.id));
        let mut names = Vec::from_iter(clones.map(|(clone, _)| clone.name));
        names.dedup();
        ensure!(
            names.is_empty(),
            "{volume} is the image of {}; import the file under another name, or release its clones first",
            some_of(&names)
        );
        Ok(())
    }

    /// For an earlier identity of the volume, which this cluster doesn't know. If that was a disk's, the disk gets its last
    /// head, so that no host writes it back to the volume any more (S13). Its files stay.
    async fn end_identity(&self, volume: &Volume, id: VolumeId) -> Result<()> {
        loop {
            let heads = self.heads_of(DiskId(id.0)).await?;
            let head = match heads.newest() {
                None => break self.fence_absent_hosts().await?,
                Some(last) if last.tenure == Tenure::Deleted => break,
                Some(head) => head,
            };
            let may = may_discard(Loss::FormerDisk { operator: self, volume, id, head }).await?;
            self.end_disk(may, &heads, None, async { Ok(()) }).await?;
        }
        self.claims().retire(id).await?;
        self.claims().remove_hints(id).await?;
        Ok(self.array.release(&volume.name, id).await.map(drop)?)
    }
}

fn name_aside(volume: &Volume) -> String {
    format!("{:.KEPT_NAME_CHARS$}.{}", volume.name, volume.id)
}
