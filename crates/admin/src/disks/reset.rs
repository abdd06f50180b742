//! Takes layered disks back to their image, or on to another (D12, D15).

use crate::disks::alter::Tries;
use crate::disks::discard::{FirstLook, Force, Guard, Loss, MayDiscard, may_discard};
use crate::names::records::Reading;
use crate::{Operator, first_failure, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{DiskRecord, Hold, Image, ImageId, Token};
use blockpool_disk::Head;
use blockpool_store::{Change, Description};
use futures::{StreamExt, stream};

/// Enough to hide the array's latency, and few enough to leave it to the guests that are running.
pub(crate) const DISKS_AT_ONCE: usize = 256;

pub enum Selection {
    Named(Vec<String>),
    /// The layered disks that rest on this image, or will once their VMs have shut down.
    ClonesOf(String),
    /// Those of a set's disks that have auto-reset, and are not yet on the image, for as long as the set has that image.
    Desktops {
        set: String,
        disks: Vec<DiskRecord>,
        /// The command has just given them their names. They need no auto-reset then, unless they have been written.
        are_new: bool,
    },
}

/// What is to become of one disk.
enum Verdict {
    Now(MayDiscard),
    Later,
    Never,
}

/// What has become of it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reset {
    Now,
    /// Its record only notes the image.
    Later,
    Never,
}

impl Operator {
    /// Discards all that these disks have written. If one is refused, the others are still reset.
    ///
    /// A disk is never taken from a running or saved VM. If it has auto-reset, it gets the image once that VM has shut down.
    pub async fn reset_disks(&self, selection: &Selection, to: Option<&str>, force: Force) -> Result<()> {
        let (mut disks, parent) = self.selected(selection).await?;
        let image = if let Some(name) = to { Some(self.image_to_clone(name).await?) } else { None };
        if let Some(image) = &image {
            self.prepare_for_clones(image).await;
        }
        let has_arrived = |disk: &DiskRecord| {
            disk.next_origin.is_none() && disk.origin.as_ref().map(|it| it.id) == image.as_ref().map(|it| it.id)
        };
        let is_of_set = matches!(selection, Selection::Desktops { .. });
        // A record with holds may be behind its folder, after a recovery or an interrupted revert (D15).
        disks.retain(|disk| !(is_of_set && has_arrived(disk) && disk.holds.is_empty()));
        let (disks, guard) = (self.grouped_by_host(disks).await?, &Guard::new(self, force));
        let reset = async |disk: &DiskRecord| {
            let first = &FirstLook::default();
            let ask = async |head: &Head, description: &Description| match selection {
                Selection::Named(_) => may_discard(Loss::Content { guard, disk, head, description, first }).await,
                Selection::ClonesOf(_) | Selection::Desktops { .. } => {
                    may_discard(Loss::ContentOfClone { guard, disk, head, description, first, to }).await
                }
            };
            // Even if it is forced, since only the next boot shows an overlay that nobody could note.
            let can_wait = |head: &Head| head.switches.auto_reset && image.is_some();
            let judge = async |head: &Head, description: &Description| match ask(head, description).await {
                Ok(may) if head.attachments.is_empty() || !can_wait(head) => Ok(Verdict::Now(may)),
                Ok(_) => Ok(Verdict::Later),
                Err(_) if can_wait(head) => Ok(Verdict::Later),
                Err(refusal) => Err(refusal),
            };
            // The record that selected the disk may have been behind its folder.
            let judge_if_selected = async |head: &Head, record: &DiskRecord, description: &Description| {
                let is_selected = match selection {
                    Selection::Desktops { set, are_new, .. } => {
                        (*are_new || has_auto_reset(head, record))
                            && !has_arrived(record)
                            && self.image_of_set(set).await? == image.as_ref().map(|it| it.id)
                    }
                    _ => parent
                        .is_none_or(|parent| record.origin.iter().chain(&record.next_origin).any(|it| it.id == parent)),
                };
                if is_selected { judge(head, description).await } else { Ok(Verdict::Never) }
            };
            let outcome = match self.reset(disk, image.as_ref(), judge_if_selected).await {
                Ok(Reset::Now) if force == Force::Yes => Box::pin(self.drop_kept(disk)).await.map(|()| Reset::Now),
                outcome => outcome,
            };
            (disk.name.clone(), outcome)
        };
        let bar = self.disk_bar("resetting", disks.len());
        let resets = stream::iter(Vec::from_iter(disks.iter().map(reset))).buffer_unordered(DISKS_AT_ONCE);
        let (names, results): (Vec<_>, Vec<Result<Reset>>) = resets.inspect(|_| bar.inc(1)).unzip().await;
        bar.finish_and_clear();
        let [now, later] =
            [Reset::Now, Reset::Later].map(|kind| results.iter().flatten().filter(|it| **it == kind).count());
        if later > 0 && !is_of_set {
            notice(&format!("disks that are reset: {now}; that will be once their VMs have shut down: {later}"));
        } else if let Selection::ClonesOf(_) = selection {
            notice(&format!("disks that are reset: {now}"));
        }
        let skipped =
            Vec::from_iter(names.iter().zip(&results).filter_map(|(name, it)| Some((name, it.as_ref().err()?))));
        if parent.is_some() && skipped.len() > 1 {
            skipped.iter().for_each(|(name, why)| notice(&format!("skipped {name}: {why:#}")));
            let warning =
                if force == Force::No { ", and --force would also discard those that keep their data" } else { "" };
            let (name, why) = skipped[0];
            bail!("the rollout has skipped {} disks{warning}; the first is {name}: {why:#}", skipped.len());
        }
        first_failure(results.into_iter().map(|result| result.map(drop)).collect())
    }

    /// Ends the token of a VM that has shut down, by a reset if the disk has auto-reset. That is left out if another has
    /// had the disk since or is about to get it, so this may be late or repeated.
    pub async fn end_after_shutdown(&self, name: &str, token: Token) -> Result<()> {
        let is_due = async |Head { attachments, marks, .. }: &Head, record: &DiskRecord| {
            // An earlier try may have got as far as removing the attachments.
            let is_last = attachments.last_writer.map_or(record.next_origin.is_some(), |writer| writer == token);
            Ok(is_last && !marks.is_kept() && attachments.iter().all(|it| it.token == token))
        };
        if self.auto_reset(name, is_due).await? { Ok(()) } else { self.retire_token(name, token).await }
    }

    /// For a VM that boots. It does nothing if the attachments or the marks are no longer those of `judged`.
    pub(crate) async fn reset_before_start(&self, name: &str, judged: &Head) -> Result<()> {
        let is_due = async |head: &Head, record: &DiskRecord| {
            if head.attachments_since != judged.attachments_since {
                return Ok(false);
            }
            self.ensure_not_running(&record.name, head).await.map(|()| true)
        };
        self.auto_reset(name, is_due).await.map(drop)
    }

    /// Whether the disk has auto-reset, and holds what a VM has written.
    pub async fn is_unfit_for_boot(&self, name: &str, head: &Head) -> Result<bool> {
        Ok(head.marks.used && has_auto_reset(head, &self.disk(name).await?))
    }

    /// Whether it has reset the disk.
    async fn auto_reset(&self, name: &str, is_due: impl AsyncFn(&Head, &DiskRecord) -> Result<bool>) -> Result<bool> {
        let disk = self.disk(name).await?;
        // For all other disks this asks no host.
        if !self.contacts.witnessed_head(disk.id).await?.is_some_and(|head| has_auto_reset(&head, &disk)) {
            return Ok(false);
        }
        let judge = async |head: &Head, record: &DiskRecord, _: &Description| {
            if !(has_auto_reset(head, record) && is_due(head, record).await?) {
                return Ok(Verdict::Never);
            }
            may_discard(Loss::ContentByAutoReset { disk: record, head }).await.map(Verdict::Now)
        };
        Ok(self.reset(&disk, None, judge).await? == Reset::Now)
    }

    /// None if it has been deleted.
    pub(crate) async fn image_of_set(&self, name: &str) -> Result<Option<ImageId>> {
        Ok(self.etcd.desktop_set(name).await?.and_then(|set| set.desktops).map(|desktops| desktops.image))
    }

    /// The disks that may be meant, and the image that they must be clones of.
    async fn selected(&self, selection: &Selection) -> Result<(Vec<DiskRecord>, Option<ImageId>)> {
        let image = match selection {
            Selection::Named(names) if names.is_empty() => bail!("name the disks to reset"),
            Selection::Named(names) => return Ok((self.disks_named(names).await?, None)),
            Selection::Desktops { disks, .. } => return Ok((disks.clone(), None)),
            Selection::ClonesOf(image) => self.image(image).await?,
        };
        let mut disks = self.etcd.disks().await?;
        disks.retain(|it| it.home.is_none() && it.images().any(|held| held == image.id));
        Ok((disks, Some(image.id)))
    }

    /// The host acts only on the attachments that `judge` has seen.
    async fn reset(
        &self,
        disk: &DiskRecord,
        to: Option<&Image>,
        judge: impl AsyncFn(&Head, &DiskRecord, &Description) -> Result<Verdict>,
    ) -> Result<Reset> {
        let mut tries = Tries::default();
        loop {
            // This comes before the record, which therefore shows the image of any reset that this head has begun.
            let head = self.head(disk).await?;
            let Reading { stored, mut record, description } = self.read_disk(disk, None).await?;
            // Only an auto-reset follows a rollout later. On another disk, an interrupted command has left this.
            record.next_origin.take_if(|_| !head.switches.auto_reset);
            let verdict =
                judge(&head, &record, &description).await.map_err(|refusal| tries.explain(refusal, disk, &head))?;
            if let Verdict::Never = verdict {
                self.write_record(&stored, record, None).await?;
                return Ok(Reset::Never);
            }
            let image = ensure_can_be_reset(&record, to)?.clone();
            let added = record.images().all(|held| held != image.id).then_some(&image);
            record.next_origin = Some(image.clone());
            let hold = Hold::Reset { image: image.id, seen: head.attachments_since };
            if matches!(verdict, Verdict::Now(_)) && !record.holds.contains(&hold) {
                record.holds.push(hold);
            }
            if !self.write_record(&stored, record, added).await? {
                let is_there = added.is_none() || self.image(&image.volume.name).await? == image;
                ensure!(is_there, "image {} has just been removed or indexed", image.volume);
                continue;
            }
            let change = Change::Reset { origin: Some(image) };
            let Verdict::Now(may) = verdict else {
                let unsaved = || format!("only etcd knows of the rollout to disk {}, so run this again", disk.name);
                return self.save_rollout(disk).await.map(|()| Reset::Later).with_context(unsaved);
            };
            if self.try_to_discard(may, disk, change).await? {
                return Ok(Reset::Now);
            }
            tries.note(&head);
        }
    }
}

pub(crate) fn has_auto_reset(head: &Head, disk: &DiskRecord) -> bool {
    head.switches.auto_reset && ensure_can_be_reset(disk, None).is_ok()
}

/// Gives the image that a reset takes the disk to.
pub(crate) fn ensure_can_be_reset<'a>(disk: &'a DiskRecord, to: Option<&'a Image>) -> Result<&'a Image> {
    let name = &disk.name;
    ensure!(disk.home.is_none(), "disk {name} is plain, and only a layered disk can be reset; clone the image anew");
    let Some(image) = to.or(disk.next_origin.as_ref()).or(disk.origin.as_ref()) else {
        bail!(
            "disk {name} is no clone, so it has no image to go back to; give it one with `blockpool disk reset --to IMAGE`"
        )
    };
    Ok(image)
}
