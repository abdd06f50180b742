//! Removing an image, and releasing a disk: take the name away first, then clear up on the array, then free the name.

use super::claims::{busy, taken_over};
use super::filling::fill_draft;
use super::{Operator, Overlays, notice, overlays};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::{self, Manifest, Newest};
use blockpool_array::{Mishap, RedoLogName, label};
use blockpool_block::{DiskId, Image, VolumeId};
use blockpool_cluster::etcd::{Claimed, Fate, Name, Named};
use blockpool_log::Revised;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};
use tokio::time::sleep;

const CLEAN_WITHIN: Duration = Duration::from_secs(60);
const KEEP_TOMBSTONES: Duration = Duration::from_secs(7 * 24 * 3600);
const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
enum Kind {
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
        self.remove(Kind::Image, found, removal, overlays).await
    }

    /// Drains the disk, and leaves a volume that holds all of it. Refused while it is attached.
    pub async fn release_disk(&self, name: &str) -> Result<()> {
        self.ensure_array_is_there().await?;
        if self.etcd.name(name).await?.is_none() && self.etcd.has_tombstone(name).await? && self.array.has(name).await?
        {
            notice(&format!("{name} has been released already"));
            return Ok(());
        }
        self.remove(Kind::Disk, self.existing(name).await?, Removal::Release, Overlays::Ignore).await
    }

    /// Comes first in every removal, which would otherwise fail only after it had taken the name away for good.
    pub(super) async fn ensure_array_is_there(&self) -> Result<()> {
        Ok(self.array.probe().await?)
    }

    /// A delete must tell whether the name still leads to the volume, and a LUN that this machine can't see may well exist.
    pub(super) async fn ensure_in_sight(&self, name: &str) -> Result<()> {
        ensure!(
            !self.array.leads_nowhere(name).await?,
            "{name} is a link to something that this machine can't see, so nothing is deleted; use a machine that can, \
             or if it is gone for good, remove the link on the array first"
        );
        Ok(())
    }

    async fn existing(&self, name: &str) -> Result<Name> {
        self.etcd.name(name).await?.with_context(|| {
            format!(
                "there is no image or disk named {name:?}; if you are repeating an interrupted command, that has \
                 finished; else see `blockpool image list` and `blockpool disk list`"
            )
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
    async fn remove(&self, kind: Kind, mut found: Name, removal: Removal, overlays: Overlays) -> Result<()> {
        let (name, volume) = (&found.name.clone(), self.volume_of(&found).await?);
        let delete_volume = removal == Removal::Delete;
        let keeps_volume = matches!(&found.named, Named::Claimed(left) if !left.delete_volume);
        loop {
            let claimed = match (&found.named, kind) {
                (Named::Disk(_), Kind::Image) => bail!("{name} is a disk, not an image"),
                (Named::Image(_), Kind::Disk) => bail!("{name} is an image, not a disk"),
                (Named::Disk(id), _) => self.claim_drained_disk(*id).await?,
                (Named::Image(image), _) => self.claim_image(&found, image, delete_volume, overlays).await?,
                (Named::Claimed(left), _) if left.delete_volume && !delete_volume => return Err(busy(name, left)),
                (Named::Claimed(left), _) => {
                    // It may be an image whose deletion was interrupted before its last check.
                    if left.removes_image() {
                        self.ensure_no_clients(name).await?;
                    }
                    let claimed = self.etcd.reclaim(&found, left).await?;
                    if let Some(claimed) =
                        claimed.as_ref().filter(|_| left.is_revocable && overlays == Overlays::Protect)
                    {
                        self.give_back_if_overlaid(claimed).await?;
                    }
                    claimed
                }
            };
            if let Some(mut claimed) = claimed {
                if claimed.claim.is_revocable {
                    claimed = self.etcd.make_irrevocable(&claimed).await?.ok_or_else(|| taken_over(&claimed))?;
                }
                self.claims().clear(&claimed).await?;
                if delete_volume && !claimed.claim.delete_volume {
                    notice(&volume_is_kept(name));
                }
                return self.prune_tombstones().await;
            }
            found = self.existing(name).await?;
            ensure!(self.volume_of(&found).await? == volume, "another command has replaced {name} meanwhile");
            ensure!(!keeps_volume || matches!(found.named, Named::Claimed(_)), adopted_meanwhile(name));
        }
    }

    /// The swap is against the revision that had no attachment, so an attach meanwhile makes it fail.
    async fn claim_drained_disk(&self, id: DiskId) -> Result<Option<Claimed>> {
        let mut drained_at = None;
        loop {
            let Some(disk) = self.etcd.record(id).await? else { bail!("etcd has the name but not the record") };
            let name = disk.record.volume.name.clone();
            if disk.record.deleted {
                return Ok(None);
            }
            self.ensure_detached(&disk.record).await?;
            if self.is_drained(&disk.record).await? {
                // A file that has only lost its name gets one again in the release, from its hidden name.
                if let Some(mishap) = self.mishap_of(&disk.record.volume).await.filter(|it| *it != Mishap::Displaced) {
                    bail!("can't release disk {name}: {mishap}; put its volume back, or delete the disk");
                }
                return self.claim_whole_disk(disk).await;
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

    /// The volume of a disk that needs filling is replaced by a draft. The draft is the disk only at the revision for
    /// which it was made, so the same swap that guards against an attach guards against a draft that is out of date.
    async fn claim_whole_disk(&self, disk: Revised) -> Result<Option<Claimed>> {
        let members = self.contacts.members().await?;
        if !disk.record.needs_filling() {
            return self.retire(&disk, Fate::Kept, &members).await;
        }
        let (volume, draft) = (&disk.record.volume, VolumeId(rand::random()));
        let earlier = self.etcd.drafts_of(volume.id).await?;
        let Some(disk) = self.etcd.begin_draft(&disk, draft).await? else { return Ok(None) };
        self.claims().delete_drafts(volume.id, earlier.iter().copied()).await?;
        let is_current = async || {
            anyhow::Ok(self.etcd.record(disk.record.id).await?.is_some_and(|now| now.revision == disk.revision))
        };
        let fill = async {
            let filled = fill_draft(
                &self.array,
                &disk.record,
                draft,
                is_current(),
                &self.byte_bar("filling", volume.size_bytes),
            )
            .await;
            let cannot_fill = || format!("can't fill {volume} in, so it stays a disk");
            let filled = filled.with_context(cannot_fill)?;
            // The block map goes with the release, and then nothing says which blocks came from a changed image.
            if let (Some(filled), Some(origin)) = (&filled, &disk.record.origin) {
                self.ensure_is_true_copy(&origin.image, &filled.draft, &filled.listed)
                    .await
                    .with_context(cannot_fill)?;
            }
            let fate = if filled.is_some() { Fate::Replaced { draft } } else { Fate::Kept };
            anyhow::Ok(fate)
        };
        let filled = fill.await;
        // Whoever changes the record after this check finds the draft on the array. One that came earlier may not have.
        let is_current = is_current().await?;
        match filled {
            Ok(fate) if is_current => self.retire(&disk, fate, &members).await,
            _ => {
                self.claims().delete_drafts(volume.id, [draft]).await?;
                // Starting again would void the other run's draft, and that run would do the same in turn.
                let is_overtaken =
                    self.etcd.drafts_of(volume.id).await?.iter().any(|id| *id != draft && !earlier.contains(id));
                ensure!(
                    !is_overtaken,
                    "another command has taken the release of {volume} over; if that was interrupted, run this again"
                );
                filled.err().filter(|_| is_current).map_or(Ok(None), Err)
            }
        }
    }

    /// A linked clone that `blockpool recover` has left out has no record, but its label still names the image (R24).
    async fn ensure_no_left_out_clone(&self, image: &Image) -> Result<()> {
        let origin_of = |file: File| {
            let mut tail = vec![0; label::LABEL_BYTES];
            let Some(offset) = label::offset_in(file.metadata()?.len()) else { return Ok(None) };
            file.read_exact_at(&mut tail, offset).map(|()| label::decode(&tail))
        };
        for (RedoLogName { disk, .. }, file) in self.left_out_volumes().await? {
            let origin = origin_of(file).with_context(|| overlays::unreadable(&disk))?;
            ensure!(
                origin.is_none_or(|origin| origin.image != image.id),
                "{disk} on the array is a linked clone of {} that this cluster doesn't know; restore it as \
                 docs/recovery.md says, or remove that file if it is not wanted",
                image.volume
            );
        }
        Ok(())
    }

    /// Hosts count a client before they look its export up, so the second check sees every one that found the image.
    async fn claim_image(
        &self,
        name: &Name,
        image: &Image,
        delete_volume: bool,
        overlays: Overlays,
    ) -> Result<Option<Claimed>> {
        match self.etcd.count_clones(image.id).await? {
            0 => {}
            clones => bail!("image {} is in use by {clones} clones; delete or release them first", name.name),
        }
        if delete_volume {
            self.ensure_in_sight(&name.name).await?;
        }
        // An image that is released and adopted again has another identity than the label names.
        self.ensure_no_left_out_clone(image).await?;
        self.ensure_no_clients(&name.name).await?;
        let Some(claimed) = self.etcd.claim_image(name, delete_volume).await? else { return Ok(None) };
        let check_again = async {
            self.ensure_no_clients(&name.name).await?;
            // One of those that have come and gone may have made an overlay.
            if overlays == Overlays::Protect { self.ensure_no_overlays(image).await } else { Ok(()) }
        };
        if let Err(in_use) = check_again.await {
            self.etcd.publish_image(&claimed, image.clone()).await?;
            return Err(in_use);
        }
        Ok(Some(claimed))
    }

    /// An interrupted removal may not have finished its second search. The claim must be revocable.
    async fn give_back_if_overlaid(&self, claimed: &Claimed) -> Result<()> {
        let newest = manifests::newest(&self.array, claimed.claim.volume).await?;
        let Some(Newest { content: Ok(Manifest::Image(image)), .. }) = newest else { return Ok(()) };
        // A search that fails keeps the claim, for the next run to search again.
        let verdict = overlays::ensure_none(&image, &self.overlays_on(&image).await?);
        if verdict.is_err() {
            self.etcd.publish_image(claimed, image).await?;
        }
        verdict
    }

    /// A tombstone's age proves nothing, since clocks may be wrong and a host may be cut off for any time (R22).
    pub(super) async fn prune_tombstones(&self) -> Result<()> {
        let is_needless = async |disks: Vec<DiskId>| {
            let survey = self.contacts.survey().await?;
            let holds_one = |host: &blockpool_host::Status| {
                let held = host.held_logs.iter().map(|log| log.disk);
                let held = held.chain(host.mirrored_segments.iter().map(|(disk, _)| *disk));
                held.chain(host.disks.iter().map(|disk| disk.id)).any(|disk| disks.contains(&disk))
            };
            let all_answer = survey.hosts.values().all(|entry| entry.retired || survey.has_answered(entry.id));
            anyhow::Ok(all_answer && !survey.answers().any(|status| holds_one(&status.host)))
        };
        self.etcd.prune_tombstones_if(KEEP_TOMBSTONES, is_needless).await
    }
}

pub(super) fn volume_is_kept(name: &str) -> String {
    format!("{name} was half adopted or half released, so its name is free again and its volume is kept")
}

pub(super) fn adopted_meanwhile(name: &str) -> String {
    format!("the adoption of {name} has finished meanwhile, so nothing is removed")
}
