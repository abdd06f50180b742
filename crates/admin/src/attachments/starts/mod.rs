//! Carries out what [`machine`] decides for the disk of a VM that starts (journal/only-a-write-uses-a-save-up.md).

#[cfg(test)]
mod crashes;
mod machine;

pub use machine::Event;

use crate::Operator;
use crate::disks::discard::{Loss, may_discard};
use crate::disks::reset::has_auto_reset;
use crate::names::records::Reading;
use anyhow::{Result, bail, ensure};
use blockpool_block::{AttachmentChange, DiskRecord, Token};
use blockpool_disk::{Command, CommandError, Head, MarkChange};
use blockpool_store::{Change, Snapshot};
use machine::{Action, State, step};

/// A disk for which nothing more is due.
pub struct Ready {
    pub head: Head,
    /// The last writer of the content that a boot has kept.
    pub kept: Option<Token>,
}

impl Operator {
    /// The caller attaches under the head that this gives, and so fails if the disk has changed since.
    pub async fn follow(&self, name: &str, event: Event) -> Result<Ready> {
        loop {
            let record = self.disk(name).await?;
            let Ready { head, kept } = self.look_for_kept(&record).await?;
            let state = State {
                attachments: head.attachments,
                marks: head.marks,
                has_auto_reset: has_auto_reset(&head, &record),
                awaits_image: record.next_origin.is_some(),
                kept,
            };
            let Some(action) = step(&state, event) else { return Ok(Ready { head, kept }) };
            Box::pin(self.act(&record, &head, action)).await?;
        }
    }

    /// The last writer of the content that a boot has kept.
    pub async fn kept(&self, name: &str) -> Result<Option<Token>> {
        Ok(self.look_for_kept(&self.disk(name).await?).await?.kept)
    }

    /// After a reset or a revert that the operator has forced.
    pub(crate) async fn drop_kept(&self, disk: &DiskRecord) -> Result<()> {
        let Ready { head, kept: Some(kept) } = self.look_for_kept(disk).await? else { return Ok(()) };
        self.act(disk, &head, Action::DropKept(kept)).await
    }

    /// Before auto-reset is switched off, since only disks that have it are searched for kept content.
    pub(crate) async fn leave_nothing_kept(&self, name: &str) -> Result<()> {
        ensure!(
            self.kept(name).await?.is_none() || self.follow(name, Event::BootHasFailed).await?.kept.is_none(),
            "a VM is starting on disk {name}, or its start was cut short; repeat this once the disk is detached"
        );
        Ok(())
    }

    async fn look_for_kept(&self, disk: &DiskRecord) -> Result<Ready> {
        let head = self.head(disk).await?;
        if !head.switches.auto_reset {
            return Ok(Ready { head, kept: None });
        }
        let (head, description) = self.look_up(disk).await?;
        Ok(Ready { head, kept: description.kept().map(|kept| Token(kept.id)) })
    }

    /// If the boot's reset has followed a rollout, that image waits for the next reset again.
    async fn recall(&self, disk: &DiskRecord, head: &Head, name: String) -> Result<()> {
        let Reading { stored, description, mut record } = self.read_disk(disk, None).await?;
        let Some(kept) = description.snapshot(&name) else { return Ok(()) };
        if record.next_origin.is_none()
            && kept.origin.as_ref().map(|it| it.id) != record.origin.as_ref().map(|it| it.id)
        {
            record.next_origin = record.origin.clone();
        }
        let may = may_discard(Loss::ContentByAutoReset { disk, head }).await?;
        let has_rollout = record.next_origin.is_some();
        if self.write_record(&stored, record, None).await?
            && self.try_to_discard(may, disk, Change::Revert { name }).await?
            && has_rollout
        {
            // A full array must not keep a VM from being restored. The next drain of all disks mends the manifest.
            _ = self.save_rollout(disk).await;
        }
        Ok(())
    }

    /// It may do nothing if the attachments or the marks are no longer those of `head`.
    async fn act(&self, disk: &DiskRecord, head: &Head, action: Action) -> Result<()> {
        let (name, pinned) = (&*disk.name, |kept: Token| Snapshot::pin(Snapshot::KEPT, kept.0));
        // The disk never had this token, so only the marks change (A6).
        let nothing = AttachmentChange::Detach(Token(rand::random()));
        let (change, marks) = match action {
            Action::Reset => return self.reset_before_start(name, head).await,
            Action::DropKept(kept) => return self.remove_snapshot(disk, pinned(kept)).await,
            Action::Keep(Token(id)) => {
                self.ensure_not_running(name, head).await?;
                return self.try_to_keep(disk, id, head).await;
            }
            Action::Recall(kept) => {
                // A write that is only in the hosts' memory has yet to delete the snapshot.
                self.make_durable(disk, Command::Flush, head).await?;
                return self.recall(disk, head, pinned(kept)).await;
            }
            Action::Detach(token) => {
                self.ensure_not_running(name, head).await?;
                (AttachmentChange::Detach(token), MarkChange::NONE)
            }
            Action::MarkUsed => (nothing, MarkChange { used: Some(true), ..MarkChange::NONE }),
            Action::MarkSaved => (nothing, MarkChange { saved: Some(true), ..MarkChange::NONE }),
            Action::EndReservation(token) => {
                let Some(attachment) = head.attachments.current else { return Ok(()) };
                let marks = MarkChange { used: Some(true), saved: Some(false), ..MarkChange::NONE };
                (AttachmentChange::Resume { attachment, after: token }, marks)
            }
        };
        match self.command(disk, Command::ChangeAttachments { change, marks, seen: head.attachments_since }).await? {
            Ok(_) | Err(CommandError::Overtaken) => Ok(()),
            Err(error) => bail!("a host has refused to change the attachments of disk {name}: {error}"),
        }
    }
}
