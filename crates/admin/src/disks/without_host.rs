//! What a command can do by itself while no host runs, for a disk of which the array has every write.

use crate::Operator;
use crate::disks::last_head::next_epoch;
use crate::folders::{Storage, open_closed};
use anyhow::{Context, Result};
use blockpool_block::{AttachmentChange, DiskRecord};
use blockpool_disk::{Command, Head, MarkChange, NOTICE, Tenure, Witness};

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
        use AttachmentChange::{Detach, HandoverFrom, HandoverTo, Retire, Save};
        let (change, marks, seen) = match *command {
            Command::ChangeAttachments {
                change: it @ (Detach(_) | Retire(_) | Save { .. } | HandoverFrom(_) | HandoverTo(_)),
                marks,
                seen,
            } => (Some(it), marks, seen),
            Command::Drain | Command::Flush => (None, MarkChange::NONE, 0),
            _ => return Ok(None),
        };
        let Some(head) = self.heads_of(disk.id).await?.current().cloned() else { return Ok(None) };
        // S7.
        if self.etcd.raise_witness(disk.id, Witness { head: head.clone(), drained: None }).await?.head != head {
            return Ok(None);
        }
        let attachments = change.map_or(Ok(head.attachments), |change| head.attachments.after(change))?;
        let marks = head.marks.after(marks);
        if marks != head.marks && seen != head.attachments_since {
            return Ok(None);
        }
        let is_unchanged = (attachments, marks) == (head.attachments, head.marks);
        if change.is_some() && is_unchanged {
            return Ok(Some(head));
        }
        let Some(head) = self.after_notice(disk, head).await? else { return Ok(None) };
        // S6, from a closed head or a rescue file.
        let mut next = match head.tenure {
            Tenure::Deleted => return Ok(None),
            Tenure::Closed => Head { attachments, marks, ..head.clone() },
            Tenure::Open { .. } if head.is_alone => {
                Head { attachments, marks, tenure: Tenure::Closed, needs_upkeep: true, ..head.clone() }
            }
            Tenure::Open { .. } => {
                match blockpool_store::find_rescue(&Storage::of(&self.array), disk.id, head.epoch).await? {
                    Some(base) => {
                        Head { attachments, marks, base, tenure: Tenure::Closed, needs_upkeep: true, ..head.clone() }
                    }
                    None => return Ok(None),
                }
            }
        };
        if next != head {
            next = next.renewed(next_epoch(&head, None)?);
            if !is_unchanged {
                next.attachments_since = next.epoch.number;
            }
            if !self.replace_head(disk.id, Some(&head), next.clone()).await? {
                return Ok(None);
            }
        }
        if change.is_some() {
            return Ok(Some(next));
        }
        let view = open_closed(&self.array, disk.id, &next).await?;
        let confirmed = blockpool_store::confirm(&Storage::of(&self.array), &view).await;
        if matches!((command, &confirmed), (Command::Flush, Ok(()) | Err(blockpool_store::Error::HomeDiffers(_)))) {
            return Ok(Some(next));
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
