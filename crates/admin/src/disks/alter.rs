//! Changes what a disk is, and then its record (D12, D15).

use crate::Operator;
use crate::disks::discard::MayDiscard;
use anyhow::{Context, Result, anyhow, bail};
use blockpool_block::DiskRecord;
use blockpool_disk::{Command, CommandError, Head, Outcome};
use blockpool_store::{Change, Description, Snapshot};
use std::time::UNIX_EPOCH;

/// The [`Head::content_since`] before a command's first try to discard that content.
#[derive(Default)]
pub(crate) struct Tries(Option<u32>);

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

impl Operator {
    /// For a change that discards nothing. Gives the disk as it is afterwards.
    pub async fn alter_disk(&self, disk: &DiskRecord, change: Change) -> Result<Description> {
        assert!(matches!(change, Change::Snapshot { .. } | Change::Grow { .. }));
        loop {
            let seen = self.head(disk).await?.attachments_since;
            if let Some(description) = self.try_to_alter(disk, change.clone(), seen).await? {
                return Ok(description);
            }
        }
    }

    /// For a reset, whose image must be held first, a revert, or a snapshot's deletion. False if the disk's attachments
    /// have changed since the permission was given.
    pub(crate) async fn try_to_discard(&self, may: MayDiscard, disk: &DiskRecord, change: Change) -> Result<bool> {
        assert_eq!(may.disk(), disk.id);
        Ok(self.try_to_alter(disk, change, may.seen()).await?.is_some())
    }

    /// For the snapshot of what a boot keeps. It takes none if the disk's attachments have changed since that head.
    pub(crate) async fn try_to_keep(&self, disk: &DiskRecord, id: u64, head: &Head) -> Result<()> {
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let change = Change::Snapshot { name: Snapshot::KEPT.into(), id, unix_seconds };
        self.try_to_alter(disk, change, head.attachments_since).await.map(drop)
    }

    async fn try_to_alter(&self, disk: &DiskRecord, change: Change, seen: u32) -> Result<Option<Description>> {
        let replaces = matches!(change, Change::Reset { .. } | Change::Revert { .. });
        let name = &disk.name;
        let done = match self.command(disk, Command::Alter { change, seen }).await? {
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
}
