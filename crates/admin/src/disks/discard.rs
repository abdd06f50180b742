//! The one guard of all that discards data (R35).
//!
//! Each destructive step takes a [`MayDiscard`], and only [`may_discard`] makes one. A question that it can't get
//! answered is a refusal.

use crate::attachments::in_use::{ANSWER_TO_DISCARD_WITHIN, ANSWER_TO_START_WITHIN, InUse, User};
use crate::attachments::readers::HostsReader;
use crate::disks::heads::Heads;
use crate::folders::{Storage, open_at_end};
use crate::hosts::contacts::{Recent, name_of};
use crate::stored::own_snapshot_for;
use crate::{Operator, Overlays, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::Array;
use blockpool_block::{DiskId, DiskRecord, Image, Token, Volume, VolumeId};
use blockpool_cluster::etcd::{EtcdError, Saver, Versions};
use blockpool_cluster::links::Reader;
use blockpool_disk::{Head, Tenure};
use blockpool_store::{Content, Description, Purpose, Snapshot};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Instant;
use tokio::time::timeout;

/// The operator's word that a command may discard more than it names. It never takes a disk that is in use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Force {
    No,
    Yes,
}

/// The permission for one destructive step.
pub(crate) struct MayDiscard {
    subject: VolumeId,
    seen: u32,
}

impl MayDiscard {
    pub fn subject(&self) -> VolumeId {
        self.subject
    }

    pub fn disk(&self) -> DiskId {
        DiskId(self.subject.0)
    }

    /// The `attachments_since` of the head that was judged. A host refuses a reset or a revert once that has changed.
    pub fn seen(&self) -> u32 {
        self.seen
    }
}

/// What a step is about to discard, and on whose word.
pub(crate) enum Loss<'a> {
    /// `disk delete` names the disk.
    Disk { guard: &'a Guard<'a>, disk: &'a DiskRecord, heads: &'a Heads },
    /// The same while etcd is empty. The caller has asked the daemons whether the disk is read.
    DiskWithoutEtcd { array: &'a Array, disk: &'a DiskRecord, head: &'a Head, is_read: bool, force: Force },
    /// `disk reset` or `disk revert` names the disk. Its description is no older than its head.
    Content {
        guard: &'a Guard<'a>,
        disk: &'a DiskRecord,
        head: &'a Head,
        description: &'a Description,
        first: &'a FirstLook,
    },
    /// A rollout names only the disk's image, and perhaps the next.
    ContentOfClone {
        guard: &'a Guard<'a>,
        disk: &'a DiskRecord,
        head: &'a Head,
        description: &'a Description,
        first: &'a FirstLook,
        to: Option<&'a str>,
    },
    /// The VM's manager has found a reset due.
    ContentByAutoReset { disk: &'a DiskRecord, head: &'a Head },
    /// A release or a template has copied all that the disk holds under this head.
    CopiedDisk { guard: &'a Guard<'a>, disk: &'a DiskRecord, head: &'a Head },
    /// An adoption ends the nameless disk that has had this volume. Its files stay.
    FormerDisk { operator: &'a Operator, volume: &'a Volume, id: VolumeId, head: &'a Head },
    /// `disk delete-snapshot` names it.
    Snapshot { guard: &'a Guard<'a>, disk: &'a DiskRecord, snapshot: &'a Snapshot },
    /// A command has taken it for itself.
    OwnSnapshot { disk: &'a DiskRecord, pinned_name: &'a str },
    /// `image delete` or `image release` names it.
    Image { guard: &'a Guard<'a>, image: &'a Image, overlays: Overlays },
}

pub(crate) async fn may_discard(loss: Loss<'_>) -> Result<MayDiscard> {
    let (subject, head) = match loss {
        Loss::Disk { guard, disk, heads } => {
            guard.ensure_is_needless(disk, heads).await?;
            (disk.identity(), heads.newest())
        }
        Loss::DiskWithoutEtcd { array, disk, head, is_read, force } => {
            let is_unused = head.tenure == Tenure::Closed && head.attachments.is_empty() && head.home_writer.is_none();
            ensure!(is_unused, "it is attached, or has not been drained; choose another");
            if force == Force::No {
                ensure!(!is_read, "it is being read; end that reader, or add --force");
                ensure_has_no_dependent(&disk.name, head)?;
                ensure_has_no_snapshots(disk, description_on_array(array, disk, head)).await?;
            }
            (disk.identity(), Some(head))
        }
        Loss::Content { guard, disk, head, description, first } => {
            guard.ensure_content_is_free(disk, head, description, first).await?;
            guard.ensure_no_save_reads(&disk.name).await?;
            (disk.identity(), Some(head))
        }
        Loss::ContentOfClone { guard, disk, head, description, first, to } => {
            guard.ensure_content_is_free(disk, head, description, first).await?;
            guard.ensure_rollout_loses_nothing(disk, head, to).await?;
            guard.ensure_no_save_reads(&disk.name).await?;
            (disk.identity(), Some(head))
        }
        Loss::ContentByAutoReset { disk, head } => {
            ensure!(head.switches.auto_reset, "disk {} has no auto-reset", disk.name);
            (disk.identity(), Some(head))
        }
        Loss::CopiedDisk { guard, disk, head } => {
            ensure!(head.tenure == Tenure::Closed && head.attachments.is_empty(), "disk {} is in use", disk.name);
            guard.ensure_no_client_reads(disk).await?;
            (disk.identity(), Some(head))
        }
        Loss::FormerDisk { operator, volume, id, head } => {
            // A VM with no connection can't come back to a disk that has no name.
            if let InUse::Yes(host @ User::Connected { .. }) =
                operator.in_use(&volume.name, head, ANSWER_TO_START_WITHIN).await?
            {
                bail!("a disk that has it as its volume is in use on {host}; stop that VM first");
            }
            (id, Some(head))
        }
        Loss::Snapshot { guard, disk, snapshot } => {
            for name in [&snapshot.name, &snapshot.pinned_name()] {
                guard.ensure_no_save_reads(&format!("{}/{name}", disk.name)).await?;
            }
            (disk.identity(), None)
        }
        Loss::OwnSnapshot { disk, pinned_name } => {
            ensure!(is_own(pinned_name), "the snapshot {pinned_name:?} is a user's");
            (disk.identity(), None)
        }
        Loss::Image { guard, image, overlays } => {
            guard.operator.ensure_unneeded(image, overlays, guard.force).await?;
            guard.ensure_no_save_reads_any_of(&image.volume.name).await?;
            (image.volume.id, None)
        }
    };
    Ok(MayDiscard { subject, seen: head.map_or(0, |head| head.attachments_since) })
}

/// A command's questions about saves and readers. Its disks share each answer, but only for a moment.
///
/// Neither a reader nor a save that only reads a disk changes its head, so no permission can name them. They are asked
/// for again after all that may be slow.
pub(crate) struct Guard<'a> {
    operator: &'a Operator,
    force: Force,
    /// The disks that the command ends. Only their readers are asked for.
    doomed: BTreeSet<DiskId>,
    saves: Recent<Arc<Vec<(Saver, Versions)>>>,
    readers: Recent<Arc<Readers>>,
    /// The command names a set of desktops, and none of its disks.
    names_only_set: bool,
}

struct Readers {
    asked_at: Instant,
    connected: Vec<HostsReader>,
    /// Those that only etcd may know of, by their hosts' names.
    noted: BTreeMap<DiskId, String>,
}

impl<'a> Guard<'a> {
    pub fn new(operator: &'a Operator, force: Force) -> Guard<'a> {
        Guard::for_deleting(operator, force, BTreeSet::new())
    }

    pub fn for_deleting(operator: &'a Operator, force: Force, doomed: BTreeSet<DiskId>) -> Guard<'a> {
        Guard { operator, force, doomed, saves: Recent::default(), readers: Recent::default(), names_only_set: false }
    }

    /// For a command that keeps the disk's content elsewhere. It can't be forced.
    pub fn for_copying(operator: &'a Operator, disk: &DiskRecord) -> Guard<'a> {
        Guard::for_deleting(operator, Force::No, [disk.id].into())
    }

    /// Empty if the command is forced.
    async fn saves(&self) -> Result<Arc<Vec<(Saver, Versions)>>> {
        if self.force == Force::Yes {
            return Ok(Arc::default());
        }
        self.saves.or_else(async { Ok(Arc::new(self.operator.etcd.versions_at_all_saves().await?)) }).await
    }

    async fn ask_for_readers(&self) -> Result<Arc<Readers>> {
        let asked_at = Instant::now();
        let connected = self.operator.lasting_readers(&self.doomed).await?;
        let read = BTreeSet::from_iter(connected.iter().map(|it| it.reader.disk));
        let noted = self.operator.noted_readers(&(&self.doomed - &read)).await?;
        Ok(Arc::new(Readers { asked_at, connected, noted }))
    }

    /// Comes before the last look for readers. The rename that follows may hang for any time, so a reader that this look
    /// misses must make it fail.
    pub async fn announce_end(&self, disk: DiskId, heads: &Heads, attempt: u32) -> Result<()> {
        let Some(head) = heads.newest().filter(|_| self.force == Force::No) else { return Ok(()) };
        match self.operator.etcd.announce_end(disk, head, attempt).await {
            // A full etcd must not keep a disk from being deleted.
            Ok(()) | Err(EtcdError::Full) => {}
            Err(error) => bail!(error),
        }
        let announced_at = Instant::now();
        self.readers.if_it(|readers| readers.asked_at >= announced_at, self.ask_for_readers()).await.map(drop)
    }

    /// The texts end the refusals for a reader that is connected, and for one on a silent host.
    async fn ensure_unread(
        &self,
        disk: &DiskRecord,
        counts: fn(&Reader) -> bool,
        if_connected: &str,
        if_silent: &str,
    ) -> Result<()> {
        let (name, readers) = (&disk.name, self.readers.or_else(self.ask_for_readers()).await?);
        if let Some(reader) = readers.connected.iter().find(|it| it.reader.disk == disk.id && counts(&it.reader)) {
            bail!("disk {name} is being read by {reader}; end that reader{if_connected}");
        }
        if let Some(host) = readers.noted.get(&disk.id) {
            bail!(
                "disk {name} was being read on {host} when that was last heard of; wait until that host is back, or \
                 {if_silent}"
            );
        }
        Ok(())
    }

    /// What a delete asks that the head doesn't show.
    pub async fn ensure_nothing_reads(&self, disk: &DiskRecord) -> Result<()> {
        if self.force == Force::Yes {
            return Ok(());
        }
        self.ensure_no_save_reads_any_of(&disk.name).await?;
        self.ensure_unread(disk, |_| true, ", or add --force", "if the reader has ended, add --force").await?;
        // A VM that was saved while the hosts were asked is no longer among their readers.
        self.ensure_no_save_reads_any_of(&disk.name).await
    }

    /// The same for a disk that is copied. What a saved VM reads of it is not lost.
    ///
    /// Nothing forces this, so a process that has lost its connection doesn't count. It might never end.
    pub async fn ensure_no_client_reads(&self, disk: &DiskRecord) -> Result<()> {
        self.ensure_unread(
            disk,
            |it| !it.is_idle,
            ", and run this again",
            "if it is off, run `blockpool fence HOST --powered-off`",
        )
        .await
    }

    pub fn of_desktops(self) -> Guard<'a> {
        Guard { names_only_set: true, ..self }
    }

    async fn ensure_is_needless(&self, disk: &DiskRecord, heads: &Heads) -> Result<()> {
        let (operator, name) = (self.operator, &disk.name);
        let Some(newest) = heads.newest() else { return Ok(()) };
        if self.force == Force::No {
            let is_persistent = self.names_only_set && !newest.switches.auto_reset;
            ensure!(!is_persistent, "desktop {name} is persistent; to delete it with all its data, add --force");
            self.ensure_nothing_reads(disk).await?;
            operator.ensure_detached(name, heads).await?;
            ensure_has_no_dependent(name, newest)?;
            // A folder that is lost has taken its snapshots along.
            if let Some(head) = &heads.on_array {
                ensure_has_no_snapshots(disk, self.description(disk, head)).await?;
            }
        }
        operator.ensure_unused_or_given_up(disk, newest).await?;
        operator.ensure_holders_would_stop(disk.id, newest).await.with_context(|| format!("disk {name} is not deleted"))
    }

    /// The folder can tell without any host, unless an owner replaces its files meanwhile.
    async fn description(&self, disk: &DiskRecord, head: &Head) -> Result<Description> {
        let read = description_on_array(&self.operator.array, disk, head).await;
        if read.is_err()
            && let Ok(Ok((_, description))) = timeout(ANSWER_TO_DISCARD_WITHIN, self.operator.look_up(disk)).await
        {
            return Ok(description);
        }
        read
    }

    async fn ensure_no_save_reads(&self, export: &str) -> Result<()> {
        self.operator.ensure_no_saved_reader(export, &self.saves().await?).await
    }

    /// By its plain name, a pinned name, or a snapshot's.
    async fn ensure_no_save_reads_any_of(&self, name: &str) -> Result<()> {
        let saves = self.saves().await?;
        let exports = saves.iter().flat_map(|(_, versions)| versions.keys());
        for export in BTreeSet::from_iter(exports.filter(|it| it.split(['/', '@']).next() == Some(name))) {
            self.operator.ensure_no_saved_reader(export, &saves).await?;
        }
        Ok(())
    }

    /// No hook tells of a save that is deleted, so the operator may overrule that mark.
    async fn ensure_content_is_free(
        &self,
        disk: &DiskRecord,
        head: &Head,
        description: &Description,
        first: &FirstLook,
    ) -> Result<()> {
        let (operator, name) = (self.operator, &disk.name);
        self.ensure_no_save_reads(name).await?;
        operator.ensure_known_unused(name, head).await?;
        if let Some(attachment) = head.attachments.iter().next().filter(|_| self.force == Force::No) {
            let host = name_of(attachment.host, operator.etcd.host(attachment.host).await?.as_ref());
            bail!(
                "disk {name} is attached, and may be in use on {host}; stop its VM, or if that has ended, add --force"
            );
        }
        ensure!(
            !head.marks.overlaid,
            "an overlay rests on disk {name}, and would be corrupted; commit or discard that, and boot the VM from the disk itself"
        );
        let has_kept_content = head.switches.auto_reset && description.kept().is_some();
        ensure!(
            self.force == Force::Yes || !head.marks.saved && !has_kept_content,
            "a saved VM may need disk {name} as it is; shut that VM down, or if its save is gone, add --force"
        );
        first.ensure_no_writer_since(disk, head)
    }

    async fn ensure_rollout_loses_nothing(&self, disk: &DiskRecord, head: &Head, to: Option<&str>) -> Result<()> {
        let name = &disk.name;
        if head.switches.auto_reset {
            // Only its next boot shows whether its VM has got an overlay that nobody could note.
            ensure!(head.attachments.is_empty(), "disk {name} is attached, and is reset when its VM next boots");
        } else if self.force == Force::No {
            let unknown = || format!("can't tell whether disk {name} has been written");
            ensure!(
                !self.is_written(disk, head).await.with_context(unknown)?,
                "disk {name} has been written and has no auto-reset, so it keeps its data; to discard that, run \
                 `blockpool disk reset {name}{}`",
                to.map(|image| format!(" --to {image}")).unwrap_or_default()
            );
        }
        Ok(())
    }

    /// For a head without attachments. Any later write needs one, which voids the permission.
    async fn is_written(&self, disk: &DiskRecord, head: &Head) -> Result<bool> {
        let array = &self.operator.array;
        let drained = if head.tenure == Tenure::Closed { head.clone() } else { self.operator.drain_disk(disk).await? };
        let (view, mut next) = (open_at_end(array, disk.id, &drained).await?, 0);
        while next < view.description().blocks() {
            let extents =
                view.locate_first(&Storage::of(array), next..view.description().blocks(), Purpose::Upkeep).await;
            if extents.iter().any(|extent| extent.content != Content::Unwritten) {
                return Ok(true);
            }
            next = extents.last().context("its map is damaged")?.range.end;
        }
        Ok(false)
    }
}

/// The disk's last writer, when a command that discards its content first looked.
#[derive(Default)]
pub(crate) struct FirstLook(OnceLock<Option<Token>>);

impl FirstLook {
    /// A command that was held up must not discard the work of a VM that has come and gone meanwhile.
    fn ensure_no_writer_since(&self, disk: &DiskRecord, head: &Head) -> Result<()> {
        let now = head.reserved().or(head.attachments.last_writer);
        let is_unused = *self.0.get_or_init(|| now) == now || now.is_none();
        ensure!(is_unused, "disk {} has been in use since this command began, so it is left as it is", disk.name);
        Ok(())
    }
}

fn ensure_has_no_dependent(name: &str, head: &Head) -> Result<()> {
    let dependent = if head.marks.overlaid { "an overlay" } else { "a saved VM" };
    ensure!(!head.marks.is_kept(), "{dependent} may need disk {name}; if that is gone, add --force");
    Ok(())
}

async fn description_on_array(array: &Array, disk: &DiskRecord, head: &Head) -> Result<Description> {
    Ok(open_at_end(array, disk.id, head).await?.description().clone())
}

async fn ensure_has_no_snapshots(
    disk: &DiskRecord,
    description: impl Future<Output = Result<Description>>,
) -> Result<()> {
    // A plain disk can have none.
    if disk.home.is_some() {
        return Ok(());
    }
    let name = &disk.name;
    let unknown = || format!("can't tell whether disk {name} has snapshots; to delete it with any, add --force");
    let snapshots = description.await.with_context(unknown)?.snapshots;
    let is_saved = snapshots.iter().any(|it| it.is_kept());
    ensure!(!is_saved, "a saved VM may need disk {name}; if that is gone, add --force");
    let users = Vec::from_iter(snapshots.iter().map(|it| &it.name).filter(|it| !is_own(it)));
    ensure!(
        users.is_empty(),
        "disk {name} has snapshots ({}); delete those first, or to delete them with it, add --force",
        some_of(&users)
    );
    Ok(())
}

/// No name that a user can give begins like these.
fn is_own(snapshot: &str) -> bool {
    snapshot.starts_with(Snapshot::KEPT) || snapshot.starts_with(&own_snapshot_for(""))
}
