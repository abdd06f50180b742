//! Taking, listing and deleting a disk's snapshots, and reverting to one (S12, D12).
//!
//! Hosts are given a snapshot's pinned name. So a change that is late, or is sent again, touches no other of that name.

use crate::Operator;
use crate::disks::alter::Tries;
use crate::disks::discard::{FirstLook, Force, Guard, Loss, MayDiscard, may_discard};
use crate::folders::{CheckedImage, Storage, open_snapshot, unreadable_in_image};
use crate::names::records::Reading;
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{DiskRecord, Hold, Image};
use blockpool_disk::Head;
use blockpool_store::{Change, Description, Snapshot, View};
use serde::Serialize;
use std::time::UNIX_EPOCH;

/// Leaves the store's longer names to the snapshots that commands take for themselves.
const NAME_BYTES: usize = 128;

#[derive(Serialize)]
pub struct SnapshotRow {
    pub name: String,
    /// A later snapshot of the same name has another.
    pub pinned_name: String,
    pub unix_seconds: u64,
    pub size_bytes: u64,
    pub image: Option<String>,
}

impl Operator {
    /// The snapshot has all writes that were acknowledged before the call, and is on the array when it returns.
    pub async fn take_snapshot(&self, disk: &str, name: &str) -> Result<()> {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
        ensure!(
            (1..=NAME_BYTES).contains(&name.len()) && name.bytes().all(is_allowed) && !name.starts_with(['-', '.']),
            "{name:?} can't be a snapshot's name; use 1 to {NAME_BYTES} letters, digits, '_', '-' or '.', and begin \
             with neither of the last two"
        );
        self.add_snapshot(&self.disk(disk).await?, name, rand::random()).await
    }

    /// Oldest first.
    pub async fn list_snapshots(&self, disk: &str) -> Result<Vec<SnapshotRow>> {
        let row = |snapshot: Snapshot| SnapshotRow {
            pinned_name: snapshot.pinned_name(),
            name: snapshot.name,
            unix_seconds: snapshot.unix_seconds,
            size_bytes: snapshot.size_bytes,
            image: snapshot.origin.map(|image| image.volume.to_string()),
        };
        Ok(self
            .look_up(&self.disk(disk).await?)
            .await?
            .1
            .snapshots
            .into_iter()
            .filter(|it| !it.is_kept())
            .map(row)
            .collect())
    }

    /// Says whether there was one. If not, it still finishes what an interrupted run has left.
    pub async fn delete_snapshot(&self, disk: &str, name: &str, force: Force) -> Result<bool> {
        let disk = self.disk(disk).await?;
        match self.look_up(&disk).await?.1.snapshot(name).filter(|it| !it.is_kept()) {
            Some(snapshot) => {
                let guard = &Guard::new(self, force);
                let may = may_discard(Loss::Snapshot { guard, disk: &disk, snapshot }).await?;
                self.discard_snapshot(may, &disk, snapshot.pinned_name()).await.map(|()| true)
            }
            None if disk.home.is_some() => Ok(false),
            None => {
                self.update_record(&disk, None).await?;
                self.close_if_detached(&disk).await.map(|()| false)
            }
        }
    }

    pub async fn revert_disk(&self, name: &str, snapshot: &str, force: Force) -> Result<()> {
        let disk = &self.disk(name).await?;
        let (head, description) = self.look_up(disk).await?;
        let (snapshot, first) = (snapshot_named(&description, name, snapshot)?, &FirstLook::default());
        let ask = async |head: &Head, description: &Description| {
            may_discard(Loss::Content { guard: &Guard::new(self, force), disk, head, description, first }).await
        };
        // Reading the snapshot takes long, so a refusal comes first.
        ask(&head, &description).await?;
        self.ensure_sound(disk, snapshot).await.with_context(|| format!("disk {name} is left as it is"))?;
        let mut tries = Tries::default();
        loop {
            let (head, (_, description)) = (self.head(disk).await?, self.look_up(disk).await?);
            let may = ask(&head, &description).await.map_err(|refusal| tries.explain(refusal, disk, &head))?;
            if !self.note_revert(disk, &head, snapshot).await? {
                continue;
            }
            if self.try_to_discard(may, disk, Change::Revert { name: snapshot.pinned_name() }).await? {
                self.drop_kept(disk).await?;
                return self.drain_changed(disk).await;
            }
            tries.note(&head);
        }
    }

    /// Withdraws a rollout that waits, since the next boot would follow it and so undo the revert. If the revert changes
    /// the disk's image, the record has a hold from now on, which shows that it may be behind (D15).
    ///
    /// False if the record has changed meanwhile.
    async fn note_revert(&self, disk: &DiskRecord, head: &Head, snapshot: &Snapshot) -> Result<bool> {
        let Reading { stored, mut record, .. } = self.read_disk(disk, None).await?;
        record.next_origin = None;
        // A snapshot's own image is held already.
        let left = record.origin.as_ref().filter(|_| snapshot.origin.is_none());
        let hold = left.map(|image| Hold::Reset { image: image.id, seen: head.attachments_since });
        record.holds.extend(hold.filter(|hold| !record.holds.contains(hold)));
        self.write_record(&stored, record, None).await
    }

    /// Fails if a revert would refuse the snapshot. It changes nothing, so the disk's VM may still run.
    pub async fn ensure_can_revert(&self, disk: &str, name: &str) -> Result<()> {
        let record = self.disk(disk).await?;
        self.ensure_sound(&record, snapshot_named(&self.look_up(&record).await?.1, disk, name)?).await
    }

    /// A revert discards the disk, so all that the snapshot needs is read first.
    async fn ensure_sound(&self, disk: &DiskRecord, snapshot: &Snapshot) -> Result<()> {
        let name = &snapshot.name;
        if let Some(image) = &snapshot.origin
            && let Some(mishap) = self.array.mishap(&image.volume).await?
        {
            bail!("the snapshot {name:?} needs the image {}: {mishap}", image.volume);
        }
        let view = open_snapshot(&self.array, disk.id, snapshot).await;
        let view = view.with_context(|| format!("the snapshot {name:?} can't be opened"))?;
        let in_image = self.count_unreadable_in_image(&view).await;
        let in_image = in_image.with_context(|| format!("the snapshot {name:?} is damaged"))?;
        let unreadable = in_image + blockpool_store::count_unreadable(&Storage::of(&self.array), &view).await?;
        ensure!(
            unreadable == 0,
            "{unreadable} blocks of the snapshot {name:?} are damaged; `blockpool disk restore` with --snapshot and \
             --skip-bad-blocks makes a new disk of the rest"
        );
        Ok(())
    }

    /// The damaged blocks of the view's image that it has not overwritten. This reads the whole image.
    pub(crate) async fn count_unreadable_in_image(&self, view: &View) -> Result<u64> {
        let Some(origin) = self.origin_of(view).await else { return Ok(0) };
        let storage = Storage::of(&self.array);
        let image = CheckedImage::open(&storage, &origin).await?;
        let bad = image.lasting_damage(|| image.bad_blocks()).await?;
        Ok(unreadable_in_image(&storage, view, &bad).await.iter().map(|range| range.end - range.start).sum())
    }

    /// With the digest that the image may have got since the folder was written.
    pub(crate) async fn origin_of(&self, view: &View) -> Option<Image> {
        let origin = view.description().origin.as_ref()?;
        let listed = self.image(&origin.volume.name).await.ok().filter(|listed| listed.id == origin.id);
        Some(Image { index: origin.index.or(listed.and_then(|it| it.index)), ..origin.clone() })
    }

    /// Gives its pinned name.
    pub(crate) async fn find_snapshot(&self, disk: &DiskRecord, name: &str) -> Result<Option<String>> {
        Ok(self.look_up(disk).await?.1.snapshot(name).filter(|it| !it.is_kept()).map(Snapshot::pinned_name))
    }

    pub(crate) async fn add_snapshot(&self, disk: &DiskRecord, name: &str, id: u64) -> Result<()> {
        ensure!(
            disk.home.is_none(),
            "disk {} is plain, and only a layered disk has snapshots; see docs/snapshots.md",
            disk.name
        );
        let unix_seconds = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        self.alter_disk(disk, Change::Snapshot { name: name.into(), id, unix_seconds }).await?;
        self.drain_changed(disk).await
    }

    /// Only for one that a command has taken for itself.
    pub(crate) async fn remove_snapshot(&self, disk: &DiskRecord, pinned_name: String) -> Result<()> {
        let may = may_discard(Loss::OwnSnapshot { disk, pinned_name: &pinned_name }).await?;
        self.discard_snapshot(may, disk, pinned_name).await
    }

    async fn discard_snapshot(&self, may: MayDiscard, disk: &DiskRecord, pinned_name: String) -> Result<()> {
        let is_done = self.try_to_discard(may, disk, Change::DeleteSnapshot { name: pinned_name }).await?;
        ensure!(is_done, "disk {} has just changed, so run this again", disk.name);
        self.close_if_detached(disk).await
    }

    /// A VM's writes are not waited for, since they may need the room of further snapshots.
    async fn close_if_detached(&self, disk: &DiskRecord) -> Result<()> {
        if self.head(disk).await?.attachments.is_empty() { self.drain_changed(disk).await } else { Ok(()) }
    }

    /// The drain lets etcd notice a folder that goes back behind the change (D3), and closes a disk that has no VM.
    async fn drain_changed(&self, disk: &DiskRecord) -> Result<()> {
        let unfinished = || format!("disk {0} is changed, but run `blockpool drain {0}`", disk.name);
        self.drain_disk(disk).await.map(drop).with_context(unfinished)
    }
}

fn snapshot_named<'a>(description: &'a Description, disk: &str, name: &str) -> Result<&'a Snapshot> {
    let unknown = || format!("disk {disk} has no snapshot {name:?}; see `blockpool disk snapshots {disk}`");
    description.snapshot(name).filter(|it| !it.is_kept()).with_context(unknown)
}
