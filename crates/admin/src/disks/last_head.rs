//! Ending a disk by giving it its last head (D11).
//!
//! A command may do that itself, with no host and no seal. No write is numbered under a head without attachments (A4),
//! and the rename fails if the disk has been attached since its head was read.

use crate::Operator;
use crate::disks::discard::{Guard, MayDiscard};
use crate::disks::heads::Heads;
use crate::hosts::contacts::name_of;
use anyhow::{Context, Result, bail};
use blockpool_block::{Attachment, DiskId, FolderError, FolderOp, FolderReply, SessionId, VolumeId};
use blockpool_disk::{Head, Tenure, Witness};
use blockpool_store::Epoch;
use rustix::io::Errno;
use std::time::Duration;
use tokio::time::timeout;

/// A host that runs answers through the array well within this time.
const FENCE_WITHIN: Duration = Duration::from_secs(10);
/// About what a write takes on a busy array.
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(200);

/// After any other failure, such as a lost connection, a rename may still land.
fn is_turned_down(error: &FolderError) -> bool {
    match error {
        FolderError::Full => true,
        FolderError::Failed(reason) => reason.ends_with(&std::io::Error::from(Errno::ROFS).to_string()),
        FolderError::Missing => false,
    }
}

/// The volume that a release has found to hold the whole disk, if this last head is a release's. That identity is the
/// head's nonce, so one rename both ends the disk and says which volume stays. A delete's nonce names no volume.
pub(crate) fn heir_of(last: &Head) -> VolumeId {
    VolumeId(last.epoch.nonce)
}

impl Operator {
    /// etcd is read first, so the array's head is the older only if the array has gone back.
    pub(crate) async fn heads_of(&self, disk: DiskId) -> Result<Heads> {
        let witnessed = self.etcd.witness(disk).await?.map(|witness| witness.head);
        let on_array = match self.array.folder(FolderOp::ReadHead { disk }).await {
            Ok(FolderReply::Head(name)) => Head::try_from(name).ok(),
            Ok(_) => bail!("the array has answered another question"),
            Err(FolderError::Missing) => None,
            Err(error) => bail!(error),
        };
        Ok(Heads { on_array, witnessed })
    }

    /// Does nothing if the head has changed since it was read, so read it again afterwards. It ends any attachment.
    ///
    /// `last_look` asks again for what no head shows, such as readers. It comes after the fence, which may be slow.
    pub(crate) async fn end_disk(
        &self,
        may: MayDiscard,
        heads: &Heads,
        heir: Option<VolumeId>,
        last_look: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let Some(newest) = heads.newest() else { return Ok(()) };
        self.fence_home_writer(newest).await?;
        Box::pin(last_look).await?;
        self.replace_head(may.disk(), heads.on_array.as_ref(), last_after(newest, heir)?).await.map(drop)
    }

    /// The same, but a reader that comes after the look makes it fail (R35).
    pub(crate) async fn end_unread_disk(
        &self,
        may: MayDiscard,
        heads: &Heads,
        heir: Option<VolumeId>,
        guard: &Guard<'_>,
        look_for_readers: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let (disk, attempt, mut may_rename) = (may.disk(), rand::random(), false);
        let last_look = Box::pin(async {
            Box::pin(guard.announce_end(disk, heads, attempt)).await?;
            look_for_readers.await?;
            may_rename = true;
            Ok(())
        });
        let Err(error) = Box::pin(self.end_disk(may, heads, heir, last_look)).await else { return Ok(()) };
        if !may_rename || error.downcast_ref().is_some_and(is_turned_down) {
            // If this fails, the next reader clears the mark with a new head.
            _ = Box::pin(self.etcd.withdraw_end(disk, attempt)).await;
        }
        Err(error)
    }

    /// Gives a closed disk another closed head, so that no command can end it that has read this one. None if the head
    /// has changed meanwhile.
    pub(crate) async fn renew_head(&self, disk: DiskId, head: &Head) -> Result<Option<Head>> {
        assert_eq!(head.tenure, Tenure::Closed);
        let next = head.renewed(next_epoch(head, None)?);
        Ok(self.replace_head(disk, Some(head), next.clone()).await?.then_some(next))
    }

    /// Whether the new head is known to have landed. A rename that has may be reported as failed.
    pub(crate) async fn replace_head(&self, disk: DiskId, on_array: Option<&Head>, head: Head) -> Result<bool> {
        // A command that was paused must not act on a head that it has read under a later cluster (R27).
        self.array.probe().await?;
        if let Some(from) = on_array
            && let Err(error) = self.array.folder(FolderOp::SwapHead { disk, from: from.name(), to: head.name() }).await
        {
            match self.heads_of(disk).await?.on_array {
                Some(now) if now == head => {}
                Some(now) if now == *from => bail!(error),
                _ => return Ok(false),
            }
        }
        self.etcd.raise_witness(disk, Witness::new(head, None)).await?;
        Ok(true)
    }

    /// Succeeds once no write of the session that this head names can land on the home volume any more (S13).
    pub(crate) async fn fence_home_writer(&self, head: &Head) -> Result<()> {
        let Some(session) = head.home_writer else { return Ok(()) };
        self.fence_session(session).await
    }

    /// For a volume that may have been the home of a disk whose every head is lost. A host that is no member may not have
    /// heard of that, and may still write to it.
    pub(crate) async fn fence_absent_hosts(&self) -> Result<()> {
        let members = self.contacts.members_now().await?;
        for host in self.etcd.hosts().await?.iter().filter(|host| !members.contains_key(&host.id)) {
            for session in self.array.sessions_of(&host.name).await? {
                self.fence_session(session).await?;
            }
        }
        Ok(())
    }

    async fn fence_session(&self, session: SessionId) -> Result<()> {
        let fence = async {
            loop {
                match self.array.fence(session).await {
                    // The host has answered, and its last writes are on their way.
                    Err(blockpool_array::Error::StillWriting { .. }) => tokio::time::sleep(ASK_AGAIN_AFTER).await,
                    fenced => return fenced,
                }
            }
        };
        if let Ok(Ok(())) = timeout(FENCE_WITHIN, fence).await {
            return Ok(());
        }
        let host = self.array.holder_of(session).await?.unwrap_or_else(|| "HOST".into());
        bail!(
            "it waits for {host} to be fenced, which may still write to its volume; reconnect it, or reboot it and \
             start its daemon, or make sure that it is off and run `blockpool fence {host} --powered-off`"
        )
    }

    pub(crate) async fn ensure_detached(&self, name: &str, heads: &Heads) -> Result<()> {
        let attachment = heads.newest().and_then(|head| head.attachments.iter().next());
        let Some(&Attachment { token, host, .. }) = attachment else { return Ok(()) };
        let host = name_of(host, self.etcd.host(host).await?.as_ref());
        bail!(
            "disk {name} is attached, and may be in use on {host}; stop its VM, and run `blockpool disk detach {name} \
             {token}`; a waiting disk that can't be detached is given up by `blockpool disk delete {name} --force`"
        )
    }
}

pub(crate) fn last_after(head: &Head, heir: Option<VolumeId>) -> Result<Head> {
    Ok(Head { tenure: Tenure::Deleted, ..Head::first(next_epoch(head, heir)?, head.base) })
}

pub(crate) fn next_epoch(head: &Head, heir: Option<VolumeId>) -> Result<Epoch> {
    let number = head.epoch.number.checked_add(1).context("its epochs are used up")?;
    Ok(Epoch { number, nonce: heir.map_or_else(rand::random, |heir| heir.0) })
}
