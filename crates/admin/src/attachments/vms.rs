//! Tells a disk's head what its VM's manager knows: that the guest runs, is saved, or has never run.

use crate::{Event, Operator};
use anyhow::{Result, bail, ensure};
use blockpool_block::{AttachmentChange, Refusal, Standing, Token};
use blockpool_cluster::etcd::{Named, Saver, Versions};
use blockpool_cluster::pins::{Pin, is_plain, pinned_disk, version_of};
use blockpool_disk::{Command, CommandError, Head, MarkChange, VmMarks};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tokio::time::{sleep, timeout};

/// A handover takes about 0.3 s. One that is later is waited for by repeating the call.
const HANDOVER_WITHIN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(50);
/// A takeover from a silent owner takes a few seconds. A full array must not keep a VM from being restored.
const FLUSH_WITHIN: Duration = Duration::from_secs(10);

/// How a VM leaves a disk that is not to be reset now. By default no saved memory can be resumed afterwards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// Takes the place of the VM's token. Only memory that names it can be resumed.
    pub last_writer: Option<Token>,
    /// The disk's version before a start that is undone. It gets that back.
    #[serde(default)]
    pub version: Option<Token>,
    pub marks: MarkChange,
    /// It undoes a start whose guest may have run after all. If the token has written, it is only retired (A7).
    #[serde(default)]
    pub unless_written: bool,
    /// The manager doesn't know. A disk with auto-reset then counts as saved, since its VM's next boot resets it anyway.
    pub may_be_saved: bool,
    /// The guest has run, so no earlier save is given back, even if the disk shows no write.
    #[serde(default)]
    pub ends_reservation: bool,
    /// The disk may count as saved, but no saved memory needs the read-only disks whose versions etcd has.
    #[serde(default)]
    pub drops_versions: bool,
}

impl Parting {
    /// Undoes an attach to this head, if the guest has never had the disk.
    pub fn back_to(head @ Head { attachments, marks, .. }: &Head, is_overlaid: bool) -> Parting {
        let VmMarks { used, saved, overlaid, .. } = *marks;
        Parting {
            last_writer: attachments.last_writer.filter(|last| attachments.standing(*last) == Standing::Revoked),
            version: head.version(),
            marks: MarkChange {
                used: Some(used),
                saved: Some(saved),
                overlaid: Some(overlaid || is_overlaid),
                ..MarkChange::NONE
            },
            ..Parting::default()
        }
    }
}

impl Operator {
    /// Detaches the token. The rest is left out if another has had the disk since, so this may be late or repeated.
    pub async fn part(&self, disk: &str, token: Token, parting: Parting) -> Result<()> {
        if parting.ends_reservation {
            self.end_reservation(disk, token).await?;
        }
        let began = Instant::now();
        while parting.marks.saved == Some(true)
            && self.attachments_of(disk).await?.standing(token) == Standing::Incoming
        {
            ensure!(began.elapsed() < HANDOVER_WITHIN, "the saved VM's migration has yet to hand disk {disk} over");
            sleep(POLL).await;
        }
        if parting.drops_versions && self.attachments_of(disk).await?.last_writer == Some(token) {
            self.forget_save(&Saver::Disk(self.disk(disk).await?.id)).await?;
        }
        self.change_by_head(disk, |head| {
            let has_written = head.is_written_by(token);
            let parting = if has_written && parting.unless_written { Parting::default() } else { parting };
            let saved = parting.marks.saved.or((parting.may_be_saved && head.switches.auto_reset).then_some(true));
            // A reserved token becomes the last writer in this very rename, if it has written.
            let is_last = [head.attachments.last_writer, head.reserved()].contains(&Some(token));
            let version = parting.version.or(parting.unless_written.then_some(token));
            let change = match (parting.last_writer, version.filter(|_| head.stored_version.is_some() && !has_written))
            {
                (earlier, Some(version)) => {
                    AttachmentChange::Undo { token, last_writer: earlier.unwrap_or(token.retired()), version }
                }
                (Some(memory), None) => AttachmentChange::Save { token, memory },
                (None, None) => AttachmentChange::Retire(token),
            };
            Ok((change, if is_last { MarkChange { saved, ..parting.marks } } else { MarkChange::NONE }))
        })
        .await?;
        // Last, so that a host whose mount fails holds up no restore.
        if parting.marks.saved == Some(true) || parting.may_be_saved {
            self.copy_save_to_array(&Saver::Disk(self.disk(disk).await?.id)).await?;
        }
        Ok(())
    }

    /// Gives a head that shows the writes of an earlier restore whose host has fallen silent, with its token left as it is.
    /// The next restore then inherits no writes either, which a rescue file couldn't tell from its own (A2).
    pub async fn flush_before_restore(&self, disk: &str) -> Result<Head> {
        let record = self.disk(disk).await?;
        _ = timeout(FLUSH_WITHIN, self.order(&record, Command::Flush)).await;
        self.head(&record).await
    }

    /// The guest of a restore is about to run. Its save is used up at once only if its disks wouldn't show a write.
    pub async fn confirm_restore(&self, disk: &str, token: Token, writes_elsewhere: bool) -> Result<()> {
        let mut head = self.head_of(disk).await?;
        if writes_elsewhere || head.reserved().is_none() {
            head = self.follow(disk, Event::GuestHasRun(token)).await?.head;
        }
        let is_current = head.attachments.standing(token) == Standing::Current;
        ensure!(is_current, "disk {disk} has been taken from this VM during its restore");
        Ok(())
    }

    /// Uses up any save that the token's VM came from, or that its start has reset. It does nothing unless that is current.
    pub async fn end_reservation(&self, disk: &str, token: Token) -> Result<()> {
        self.follow(disk, Event::GuestHasRun(token)).await.map(drop)
    }

    /// Gives the current token if that is `DISK@NAME` on this host, and notes that a VM uses it.
    pub async fn take_on_for_vm(&self, disk: &str, host: &str, name: &str) -> Result<Option<Token>> {
        let export = (self.id_of_host(host).await?, name.parse().ok());
        let current = self.attachments_of(disk).await?.current.filter(|it| (it.host, it.name) == export);
        if let Some(current) = current {
            self.mark_as_used(disk, current.token).await?;
        }
        Ok(current.map(|current| current.token))
    }

    pub async fn mark_as_used(&self, disk: &str, token: Token) -> Result<()> {
        self.mark(disk, token, MarkChange { used: Some(true), saved: Some(false), ..MarkChange::NONE }).await
    }

    /// The token's VM writes to the disk itself, as after an overlay was committed.
    pub async fn uncover(&self, disk: &str, token: Token) -> Result<()> {
        if self.head_of(disk).await?.marks.overlaid {
            self.mark(disk, token, MarkChange { overlaid: Some(false), ..MarkChange::NONE }).await?;
        }
        Ok(())
    }

    /// Does nothing unless the token is the current one.
    pub async fn mark(&self, disk: &str, token: Token, marks: MarkChange) -> Result<()> {
        // The disk never had this token, so only the marks change (A6).
        let nothing = AttachmentChange::Detach(Token(rand::random()));
        self.change_by_head(disk, |head| {
            Ok((nothing, if head.attachments.standing(token) == Standing::Current { marks } else { MarkChange::NONE }))
        })
        .await
    }

    /// Whether the site's floor lets a disk keep its [`Head::version`] when its VM ends.
    pub async fn keeps_versions(&self) -> Result<bool> {
        Ok(self.etcd.floor().await?.is_some_and(|(_, floor)| floor >= Head::VERSION_FLOOR))
    }

    /// Each changes whenever its name gets another writer, or other content in one step.
    pub async fn versions_of(&self, names: &BTreeSet<&str>) -> Result<Versions> {
        let mut versions = Versions::new();
        for name in names {
            let plain = pinned_disk(name).unwrap_or(name);
            if !is_plain(plain) {
                // An image or a snapshot never changes. Zero leaves the sums of saves that didn't list it as they were.
                versions.insert(name.to_string(), 0);
                continue;
            }
            let (own_name, snapshot) = plain.split_once('/').unwrap_or((plain, ""));
            let version = match self.find_name(own_name).await?.map(|name| name.named) {
                Some(Named::Disk(record)) if !snapshot.is_empty() => version_of([
                    record.id.0,
                    self.look_up(&record).await?.1.snapshot(snapshot).map_or(0, |it| it.id),
                    0,
                ]),
                Some(Named::Disk(record)) => Pin::of(record.id, &self.head(&record).await?).sum(),
                Some(Named::Image(image)) => version_of([image.id.0, 0, 0]),
                _ => version_of([0; 3]),
            };
            versions.insert(name.to_string(), version);
        }
        Ok(versions)
    }

    async fn change_by_head(
        &self,
        disk: &str,
        plan: impl Fn(&Head) -> Result<(AttachmentChange, MarkChange)>,
    ) -> Result<()> {
        let record = self.disk(disk).await?;
        loop {
            let head = self.head(&record).await?;
            let (change, marks) = plan(&head)?;
            match self
                .command(&record, Command::ChangeAttachments { change, marks, seen: head.attachments_since })
                .await?
            {
                Ok(_) | Err(CommandError::Deleted) => return Ok(()),
                Err(CommandError::Overtaken | CommandError::Refused(Refusal::HasWritten)) => {}
                Err(error) => bail!("a host has refused to change the attachments of disk {disk}: {error}"),
            }
        }
    }
}
