//! Changes what a disk is, and then its record (D12, D15).

use super::Operator;
use super::attach::IfAttached;
use super::contacts::name_of;
use anyhow::{Context, Result, anyhow, bail, ensure};
use blockpool_block::{DiskRecord, Token};
use blockpool_disk::{Command, CommandError, Head, Outcome};
use blockpool_store::{Change, Description};
use std::sync::OnceLock;

/// The disk's last writer, when a command that discards its content first looked.
#[derive(Default)]
pub(super) struct FirstLook(OnceLock<Option<Token>>);

impl FirstLook {
    /// A command that was held up must not discard the work of a VM that has come and gone meanwhile.
    pub fn ensure_no_writer_since(&self, disk: &DiskRecord, head: &Head) -> Result<()> {
        let now = head.attachments.last_writer;
        let is_unused = *self.0.get_or_init(|| now) == now || now.is_none();
        ensure!(is_unused, "disk {} has been in use since this command began, so it is left as it is", disk.name);
        Ok(())
    }
}

/// The [`Head::content_since`] before a command's first try to discard that content.
#[derive(Default)]
pub(super) struct Tries(Option<u32>);

impl Tries {
    pub fn note(&mut self, before: &Head) {
        self.0.get_or_insert(before.content_since);
    }

    /// A try whose answer is lost is sent again, and then finds itself overtaken. A refusal must not deny its effect.
    pub fn explain(&self, refusal: anyhow::Error, disk: &DiskRecord, head: &Head) -> anyhow::Error {
        if self.0.is_none_or(|since| since == head.content_since) {
            return refusal;
        }
        anyhow!(
            "disk {} may have been reset or reverted by this command, whose answer is lost; it is not tried again, since \
             the disk has been in use since",
            disk.name
        )
    }
}

/// For a reset or a revert. No hook tells of a save that is deleted, so the operator may overrule that mark.
fn ensure_not_kept(DiskRecord { name, .. }: &DiskRecord, head: &Head, if_attached: IfAttached) -> Result<()> {
    ensure!(
        !head.marks.overlaid,
        "an overlay rests on disk {name}, and would be corrupted; commit or discard that, and boot the VM from the disk itself"
    );
    ensure!(
        !head.marks.saved || if_attached != IfAttached::Refuse,
        "a saved VM may need disk {name} as it is; shut that VM down, or if its save is gone, add --force"
    );
    Ok(())
}

impl Operator {
    /// Any change but a reset, whose image must be held first. Gives the disk as it is afterwards.
    ///
    /// Only a revert minds `if_attached`.
    pub async fn alter_disk(&self, disk: &DiskRecord, change: Change, if_attached: IfAttached) -> Result<Description> {
        assert!(!matches!(change, Change::Reset { .. }));
        let (first, mut tries) = (FirstLook::default(), Tries::default());
        loop {
            let head = self.head(disk).await?;
            if let Change::Revert { .. } = change {
                self.ensure_may_discard(disk, &head, if_attached, &first)
                    .await
                    .map_err(|refusal| tries.explain(refusal, disk, &head))?;
            }
            if let Some(description) = self.try_to_alter(disk, change.clone(), &head).await? {
                return Ok(description);
            }
            tries.note(&head);
        }
    }

    /// None if it is a reset or a revert, and the attachments are no longer this head's.
    pub(super) async fn try_to_alter(
        &self,
        disk: &DiskRecord,
        change: Change,
        head: &Head,
    ) -> Result<Option<Description>> {
        let replaces = matches!(change, Change::Reset { .. } | Change::Revert { .. });
        let name = &disk.name;
        let done = match self.command(disk, Command::Alter { change, seen: head.attachments_since }).await? {
            Ok(Outcome::Done(done)) => done,
            Ok(_) => bail!("can't change disk {name}: a host has answered another question"),
            Err(CommandError::Overtaken) => return Ok(None),
            Err(error) => bail!("can't change disk {name}: {error}"),
        };
        let updated = self.update_record(disk, replaces.then_some(done.epoch)).await;
        updated
            .map(Some)
            .with_context(|| format!("disk {name} is changed, but run this again so that listings show it"))
    }

    /// For an operator's reset or revert.
    pub(super) async fn ensure_may_discard(
        &self,
        disk: &DiskRecord,
        head: &Head,
        if_attached: IfAttached,
        first: &FirstLook,
    ) -> Result<()> {
        self.ensure_unused(disk, head, if_attached).await?;
        ensure_not_kept(disk, head, if_attached)?;
        first.ensure_no_writer_since(disk, head)
    }

    /// For a command that is about to discard the disk's content.
    pub(super) async fn ensure_unused(&self, disk: &DiskRecord, head: &Head, if_attached: IfAttached) -> Result<()> {
        let (name, Some(attachment)) = (&disk.name, head.attachments.iter().next()) else { return Ok(()) };
        self.ensure_known_unused(name, head).await?;
        if if_attached == IfAttached::Refuse {
            let host = name_of(attachment.host, self.etcd.host(attachment.host).await?.as_ref());
            bail!(
                "disk {name} is attached, and may be in use on {host}; stop its VM, or if that has ended, add --force"
            );
        }
        Ok(())
    }
}
