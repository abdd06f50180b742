//! What a command can do by itself while no host runs, for a disk of which the array has every write.

use crate::Operator;
use crate::disks::last_head::next_epoch;
use crate::folders::{Storage, open_closed, page_cache};
use anyhow::{Context, Result};
use blockpool_block::{AttachmentChange, DiskRecord, Refusal};
use blockpool_disk::{Command, Head, MarkChange, NOTICE, Succession, Tenure, Witness, folder_may_have_write};

impl Operator {
    /// A lone owner may be only cut off, so it gets a notice (S15). None if the head has changed meanwhile.
    async fn after_notice(&self, disk: &DiskRecord, head: Head) -> Result<Option<Head>> {
        if !head.is_alone {
            return Ok(Some(head));
        }
        let notice = if head.is_notice() { head.clone() } else { head.notice(next_epoch(&head, None)?) };
        if notice != head && !self.replace_head(disk.id, Some(&head), notice.clone()).await? {
            return Ok(None);
        }
        tokio::time::sleep(NOTICE).await;
        Ok(self.heads_of(disk.id).await?.current().filter(|now| **now == notice).cloned())
    }

    /// Gives the head under which the command is done. None if that takes a host, or the head has changed meanwhile.
    pub(crate) async fn without_host(&self, disk: &DiskRecord, command: &Command) -> Result<Option<Head>> {
        use AttachmentChange::{Detach, HandoverFrom, HandoverTo, Retire, Save, Undo};
        let (change, marks, seen) = match *command {
            Command::ChangeAttachments {
                change: it @ (Detach(_) | Retire(_) | Save { .. } | Undo { .. } | HandoverFrom(_) | HandoverTo(_)),
                marks,
                seen,
            } => (Some(it), marks, seen),
            Command::Drain | Command::Flush => (None, MarkChange::NONE, 0),
            _ => return Ok(None),
        };
        let Some(head) = self.heads_of(disk.id).await?.current().cloned() else { return Ok(None) };
        // S7.
        if self.etcd.raise_witness(disk.id, Witness::new(head.clone(), None)).await?.head != head {
            return Ok(None);
        }
        if head.marks.after(marks) != head.marks && seen != head.attachments_since {
            return Ok(None);
        }
        let wanted = |head: &Head| -> Result<Succession> {
            let attachments = change.map_or(Ok(head.attachments), |change| head.attachments_after(change))?;
            Ok(Succession { attachments, marks: head.marks.after(marks), ..head.as_it_is() })
        };
        let keeps_versions = self.keeps_versions().await?;
        if change.is_some() && wanted(&head)? == head.as_it_is() {
            return Ok(Some(head));
        }
        let Some(head) = self.after_notice(disk, head).await? else { return Ok(None) };
        // S6, from a closed head or a rescue file.
        let closing = |next, base| Succession { base, tenure: Tenure::Closed, needs_upkeep: true, ..next };
        let mut noted = head.clone();
        let succession = match head.tenure {
            Tenure::Deleted => return Ok(None),
            Tenure::Closed => wanted(&head)?,
            Tenure::Open { .. } if head.is_alone => closing(wanted(&head)?, head.base),
            Tenure::Open { .. } => {
                let storage = Storage::of(&self.array);
                let Some(end) = blockpool_store::find_rescue(&storage, disk.id, head.epoch).await? else {
                    return Ok(None);
                };
                // A2, A7.
                if let Some(written) = head.after_write(keeps_versions)
                    && folder_may_have_write(&storage, &page_cache(), disk.id, &head, end).await
                {
                    noted = written;
                }
                // Its caller tries another change once a host has noted the write.
                if change.is_some_and(|change| noted.attachments_after(change) == Err(Refusal::HasWritten)) {
                    return Ok(None);
                }
                closing(wanted(&noted)?, end)
            }
        };
        let mut next = head.clone();
        if succession != head.as_it_is() {
            let Head { has_written, migration, .. } = noted;
            next = Head { has_written, migration, ..head.clone() }.successor(next_epoch(&head, None)?, succession);
            if keeps_versions {
                next = next.with_version_after(&head).after_change(change);
            }
            if !self.replace_head(disk.id, Some(&head), next.clone()).await? {
                return Ok(None);
            }
        }
        if change.is_some() {
            return Ok(Some(next));
        }
        let view = open_closed(&self.array, disk.id, &next).await?;
        let storage = Storage::of(&self.array);
        let mut confirmed = blockpool_store::confirm(&storage, &view).await;
        if matches!((command, &confirmed), (Command::Flush, Ok(()) | Err(blockpool_store::Error::HomeDiffers(_)))) {
            return Ok(Some(next));
        }
        if confirmed.is_ok() {
            confirmed = blockpool_store::confirm_whole_volume(&storage, || view.clone()).await;
        }
        // A host may have started meanwhile, and gone on.
        if confirmed.is_err() && self.heads_of(disk.id).await?.current() != Some(&next) {
            return Ok(None);
        }
        confirmed
            .with_context(|| format!("the files of disk {} are damaged or old; put the right ones back", disk.name))?;
        Ok((view.is_written_back() || disk.home.is_none()).then_some(next))
    }
}
