//! Releasing a disk: leaving a plain volume that holds all of it, and forgetting the disk.
//!
//! The volume is checked or filled while the disk is closed. The rename to the last head fails if the disk has been
//! opened since, so no write can be missing. Until that rename the disk is as it was.

use crate::disks::discard::Guard;
use crate::disks::heads::Heads;
use crate::disks::last_head::heir_of;
use crate::folders::{compare_home, copy_to_volume, open_closed};
use crate::names::claims::{Settled, busy};
use crate::{Operator, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Draft, Mishap, identity_link};
use blockpool_block::{DiskRecord, Image, Volume, VolumeId};
use blockpool_cluster::etcd::{Claim, Fate, Name, Named, Stage};
use blockpool_disk::{Head, Tenure};
use blockpool_store::View;
use std::path::Path;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// A drain closes a disk that has no attachment, unless hosts keep failing.
const CLOSED_WITHIN: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(200);

impl Operator {
    /// Refused while the disk is attached or being read.
    pub async fn release_disk(&self, name: &str) -> Result<()> {
        self.array.probe().await?;
        if self.etcd.name(name).await?.is_none()
            && self.former_disk(name).await?.is_some_and(|former| former.was_released)
            && self.array.has(name).await?
        {
            notice(&format!("{name} has been released already"));
            return Ok(());
        }
        self.release_name(self.existing(name).await?).await
    }

    /// This also finishes an interrupted release, and undoes an interrupted adoption.
    pub(crate) async fn release_name(&self, first: Name) -> Result<()> {
        let (name, identity, mut found) = (&first.name.clone(), first.named.identity(), first);
        loop {
            let is_done = match &found.named {
                Named::Image(_) => bail!("{name} is an image, not a disk"),
                Named::Claimed(
                    left @ (Claim { fate: Fate::Deleted, .. } | Claim { stage: Stage::Withdrawn(_), .. }),
                ) => {
                    return Err(busy(name, left));
                }
                Named::Claimed(left) => self.claims().settle(&found, left).await? == Settled::Freed,
                Named::Disk(disk) => {
                    let last = self.end_with_heir(disk).await?;
                    ensure!(
                        self.keep_heir(disk, heir_of(&last)).await?,
                        "another command is removing disk {name}; if it was interrupted, run `blockpool disk delete {name}`"
                    );
                    self.remove_ended_disk(&found, disk, Some(last)).await?.is_some()
                }
            };
            if is_done {
                return Ok(());
            }
            found = self.existing(name).await?;
            ensure!(found.named.identity() == identity, "another command has replaced {name} meanwhile");
        }
    }

    /// Gives the disk's last head, which may be another command's.
    async fn end_with_heir(&self, disk: &DiskRecord) -> Result<Head> {
        loop {
            // A draft that is listed before the head is read was made from that head or an earlier one.
            let earlier = self.drafts_of(disk).await?;
            let head = self.closed_head(disk).await?;
            if head.tenure == Tenure::Deleted {
                return Ok(head);
            }
            // The copy takes long, so a refusal comes first.
            Guard::for_copying(self, disk).ensure_no_client_reads(disk).await?;
            let ended = match &disk.home {
                Some(home) => self.end_plain(disk, home, head).await,
                None => self.end_layered(disk, head, &earlier).await,
            };
            ended.with_context(|| format!("can't release disk {}", disk.name))?;
        }
    }

    /// The head of the disk once it is drained and closed, or its last.
    pub(crate) async fn closed_head(&self, disk: &DiskRecord) -> Result<Head> {
        let mut drained_at = None;
        loop {
            let heads = self.heads_of(disk.id).await?;
            if let Some(last) = heads.newest().filter(|head| head.tenure == Tenure::Deleted) {
                return Ok(last.clone());
            }
            self.ensure_detached(&disk.name, &heads).await?;
            if let Some(home) = &disk.home {
                self.ensure_has_its_name(home).await?;
            }
            let head = self.drain_disk(disk).await?;
            if head.tenure == Tenure::Closed && head.attachments.is_empty() {
                return Ok(head);
            }
            ensure!(
                drained_at.get_or_insert_with(Instant::now).elapsed() < CLOSED_WITHIN,
                "disk {} is drained but its owner holds on to it; see `blockpool status`",
                disk.name
            );
            sleep(POLL).await;
        }
    }

    async fn ensure_has_its_name(&self, home: &Volume) -> Result<()> {
        match self.array.mishap(home).await? {
            Some(mishap @ Mishap::Displaced) => bail!(
                "can't release disk {home}: {mishap}; put its volume back, which is also {} on the array",
                identity_link(Path::new(""), home.id).display()
            ),
            Some(mishap) => bail!("can't release disk {home}: {mishap}; put its volume back, or delete the disk"),
            None => Ok(()),
        }
    }

    /// The map goes with the release, and then nothing could show that the volume is damaged or old (D13).
    async fn end_plain(&self, disk: &DiskRecord, home: &Volume, head: Head) -> Result<()> {
        self.fence_home_writer(&head).await?;
        let compared = self
            .bars
            .while_checking(&disk.name, async {
                let view = open_closed(&self.array, disk.id, &head).await?;
                compare_home(&self.array, &view, self.checkable_origin(&view).await?.as_ref()).await?;
                // A VM will get all of the volume, also a part whose growth a reopen has given up.
                let whole = Volume { size_bytes: self.array.present_size(home).await?, ..home.clone() };
                self.ensure_zeros(&whole, view.description().size_bytes).await
            })
            .await;
        self.end_if_unchanged(disk, &head, compared.map(|()| home.id)).await.map(drop)
    }

    /// Each run fills a draft of its own. No command can be fenced, so a write of one that was paused could otherwise
    /// land on a volume that is in use again.
    async fn end_layered(&self, disk: &DiskRecord, mut head: Head, earlier: &[Draft]) -> Result<()> {
        ensure!(!self.array.has(&disk.name).await?, "another file on the array has its name; move that away first");
        if !earlier.is_empty() {
            // The runs that made them must be unable to end the disk before they lose their drafts.
            let Some(renewed) = self.renew_head(disk.id, &head).await? else { return Ok(()) };
            head = renewed;
        }
        for draft in earlier {
            self.array.delete(&draft.to_string(), draft.id).await?;
        }
        let draft = Draft { of: disk.identity(), id: VolumeId(rand::random()) };
        let filled = async {
            self.fill_draft(disk, &head, draft).await?;
            // A refusal at this point leaves no draft behind.
            Guard::for_copying(self, disk).ensure_no_client_reads(disk).await
        };
        let filled = filled.await;
        let is_filled = filled.is_ok();
        let ended = self.end_if_unchanged(disk, &head, filled.map(|()| draft.id)).await;
        // A rename that has failed may still land, and name the draft.
        if is_filled && !matches!(ended, Ok(false)) {
            return ended.map(drop);
        }
        self.array.delete(&draft.to_string(), draft.id).await?;
        ended?;
        // Starting again would void the other run's draft, and that run would do the same in turn.
        ensure!(
            self.drafts_of(disk).await?.is_empty(),
            "another command has taken the release over; if that was interrupted, run this again"
        );
        Ok(())
    }

    async fn fill_draft(&self, disk: &DiskRecord, head: &Head, draft: Draft) -> Result<()> {
        let view = open_closed(&self.array, disk.id, head).await?;
        ensure!(
            view.description().snapshots.is_empty(),
            "a volume can't hold its snapshots; delete those that `blockpool disk snapshots {}` lists",
            disk.name
        );
        let origin = self.checkable_origin(&view).await?;
        let volume = draft.volume(view.description().size_bytes);
        self.array.create(&volume).await?;
        copy_to_volume(&self.array, &view, origin.as_ref(), &volume, &self.byte_bar("filling", volume.size_bytes)).await
    }

    /// Without the image's digest, nothing would show that the volume gets other blocks than the disk has had.
    async fn checkable_origin(&self, view: &View) -> Result<Option<Image>> {
        let origin = self.origin_of(view).await;
        origin.iter().try_for_each(|origin| self.ensure_has_digest(origin)).map(|()| origin)
    }

    /// False if the disk has been used since it had the closed head `read`. Any failure to make its heir may then be due
    /// to that, and no head will ever name the heir.
    async fn end_if_unchanged(&self, disk: &DiskRecord, read: &Head, heir: Result<VolumeId>) -> Result<bool> {
        let heads = self.heads_of(disk.id).await?;
        if heads.current() != Some(read) {
            return Ok(false);
        }
        let heir = heir.context("it stays a disk")?;
        self.end_copied_disk(disk, read, &heads, Some(heir), &Guard::for_copying(self, disk)).await?;
        let names_it = |heads: Heads| heads.newest().is_some_and(|last| heir_of(last) == heir);
        self.heads_of(disk.id).await.map(names_it)
    }

    async fn drafts_of(&self, disk: &DiskRecord) -> Result<Vec<Draft>> {
        Ok(self.array.list_drafts().await?.into_iter().filter(|draft| draft.of == disk.identity()).collect())
    }
}
