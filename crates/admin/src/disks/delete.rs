//! Deleting disks (D11). The last head comes first, then the name, and then the manifest, the folder and the volume.
//!
//! Each step can be seen on the array or in etcd, so running the command again goes on from there. None needs room.

use crate::disks::discard::{Force, Guard, Loss, may_discard};
use crate::disks::heads::Heads;
use crate::disks::last_head::heir_of;
use crate::names::claims::{Settled, busy};
use crate::{Operator, first_failure, no_such_disk, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Access, Array, Draft, FileLock};
use blockpool_block::{DiskId, DiskRecord, VolumeId};
use blockpool_cluster::etcd::{Claim, Fate, Name, Named, Stage};
use blockpool_disk::{Command, Head, Tenure, Witness};
use futures::future::join_all;
use futures::{StreamExt, stream};
use std::collections::BTreeSet;
use std::time::Duration;
use tokio::time::timeout;

const DISKS_AT_ONCE: usize = 256;
/// A holder that has just died must not hold the command up.
const TOLD_WITHIN: Duration = Duration::from_secs(3);
/// One that still answers is only busy, and is told this often.
const TELLINGS: usize = 10;

impl Operator {
    /// Discards all that these disks hold. If one is refused, the others are still deleted. This also clears what an
    /// interrupted command has left, and passes over names that it has deleted already.
    pub async fn delete_disks(&self, names: &[impl AsRef<str>], force: Force) -> Result<()> {
        self.array.probe().await?;
        let names = BTreeSet::from_iter(names.iter().map(AsRef::as_ref));
        let searches = Vec::from_iter(names.iter().map(|name| self.name_to_delete(name)));
        let searched: Vec<_> = stream::iter(searches).buffered(DISKS_AT_ONCE).collect().await;
        let mut found = Vec::new();
        first_failure(searched.into_iter().map(|name| name.map(|name| found.extend(name))).collect())?;
        let ids = found.iter().map(|it| DiskId(it.named.identity().0)).collect();
        self.delete_found(found, &Guard::for_deleting(self, force, ids)).await
    }

    /// Only asks the guard, and changes nothing. A delete asks it again.
    pub(crate) async fn ensure_may_delete(&self, disks: &[&DiskRecord], guard: &Guard<'_>) -> Result<()> {
        let bar = self.disk_bar("checking", disks.len());
        let ask = async |disk: &DiskRecord| {
            let heads = &self.heads_of(disk.id).await?;
            if heads.newest().is_some_and(|head| head.tenure != Tenure::Deleted) {
                may_discard(Loss::Disk { guard, disk, heads }).await?;
            }
            anyhow::Ok(())
        };
        let questions = stream::iter(Vec::from_iter(disks.iter().copied().map(ask))).buffered(DISKS_AT_ONCE);
        let answers = questions.inspect(|_| bar.inc(1)).collect().await;
        bar.finish_and_clear();
        first_failure(answers)
    }

    pub(crate) async fn delete_found(&self, found: Vec<Name>, guard: &Guard<'_>) -> Result<()> {
        let bar = self.disk_bar("deleting", found.len());
        let deletes = Vec::from_iter(found.into_iter().map(|name| self.delete_name(name, guard)));
        let deletes = stream::iter(deletes).buffer_unordered(DISKS_AT_ONCE).inspect(|_| bar.inc(1));
        let mut results: Vec<_> = deletes.collect().await;
        results.push(self.delete_stray_drafts().await);
        if let Err(why) = self.prune_deleted_disks().await {
            notice(&format!("etcd keeps the keys of deleted disks until the next delete: {why:#}"));
        }
        first_failure(results)
    }

    /// Deletes what interrupted releases have left of disks that have neither a name nor a folder any more.
    async fn delete_stray_drafts(&self) -> Result<()> {
        for draft in self.array.list_drafts().await? {
            let has_name = self.etcd.volumes_in_use().await?.contains_key(&draft.of);
            if !has_name && self.heads_of(DiskId(draft.of.0)).await?.on_array.is_none() {
                self.array.delete(&draft.to_string(), draft.id).await?;
            }
        }
        Ok(())
    }

    /// None if the disk has been deleted already.
    async fn name_to_delete(&self, name: &str) -> Result<Option<Name>> {
        let found = self.etcd.name(name).await?;
        match found.as_ref().map(|found| &found.named) {
            Some(Named::Image(_)) => bail!("{name} is an image, not a disk"),
            Some(Named::Claimed(left @ Claim { stage: Stage::Withdrawn(_) | Stage::RemovingImage, .. })) => {
                return Err(busy(name, left));
            }
            Some(Named::Disk(DiskRecord { home: Some(_), .. })) => ensure_in_sight(&self.array, name).await?,
            Some(_) => {}
            None if self.former_disk(name).await?.is_none() => return Err(no_such_disk(name)),
            None => ensure!(
                !self.array.has(name).await?,
                "{name} is a volume that blockpool doesn't manage, so it is left as it is"
            ),
        }
        Ok(found)
    }

    /// A later disk of that name is not this command's to delete.
    pub(crate) async fn delete_name(&self, first: Name, guard: &Guard<'_>) -> Result<()> {
        let (name, identity) = (&first.name.clone(), first.named.identity());
        if let Named::Claimed(Claim { fate: Fate::Kept, .. }) = first.named {
            return Box::pin(self.release_name(first)).await.map(|()| notice(&volume_is_kept(name)));
        }
        let mut next = Some(first);
        while let Some(found) = next.filter(|found| found.named.identity() == identity) {
            let fate = match &found.named {
                Named::Image(_) => bail!("{name} is an image, not a disk"),
                Named::Claimed(left) => {
                    (self.claims().settle(&found, left).await? == Settled::Freed).then_some(left.fate)
                }
                Named::Disk(disk) => {
                    let before = self.heads_of(disk.id).await?;
                    let last = self.give_last_head(disk, before.clone(), guard).await?;
                    if let Some((before, last)) = before.newest().zip(last.as_ref()) {
                        self.stop_holders(disk, before, last).await?;
                    }
                    let fate = self.remove_ended_disk(&found, disk, last).await?;
                    if fate.is_some() {
                        self.tell_holders(disk.id, &before).await;
                    }
                    fate
                }
            };
            match fate {
                Some(Fate::Kept) => notice(&volume_is_kept(name)),
                Some(Fate::Deleted) => return Ok(()),
                None => {}
            }
            next = self.etcd.name(name).await?;
        }
        Ok(())
    }

    /// None if neither the array nor etcd has any head of the disk.
    async fn give_last_head(&self, disk: &DiskRecord, mut heads: Heads, guard: &Guard<'_>) -> Result<Option<Head>> {
        let (name, _lock) = (&disk.name, lock_home(&self.array, disk).await?);
        loop {
            if heads.newest().is_none_or(|head| head.tenure == Tenure::Deleted) {
                return Ok(heads.newest().cloned());
            }
            let may = may_discard(Loss::Disk { guard, disk, heads: &heads }).await?;
            let ended =
                self.end_unread_disk(may, &heads, None, guard, Box::pin(guard.ensure_nothing_reads(disk))).await;
            ended.with_context(|| format!("disk {name} is not deleted"))?;
            heads = self.heads_of(disk.id).await?;
        }
    }

    /// Holders that renew each other's leases never look at the head. So each that answers is handed the last one,
    /// whether or not it reaches etcd, and one that has it stops the others (R34).
    async fn stop_holders(&self, disk: &DiskRecord, before: &Head, last: &Head) -> Result<()> {
        let mut hosts = Vec::new();
        if before.tenure == Tenure::Deleted {
            // An interrupted run may have told nobody, not even etcd, and its last head names no holders.
            self.etcd.raise_witness(disk.id, Witness::new(last.clone(), None)).await?;
            hosts = self.etcd.hosts().await?;
        }
        for holder in before.holders() {
            hosts.extend(self.etcd.host(holder.host).await?.filter(|entry| entry.id == holder));
        }
        // A cluster that was recovered from a copy of the array lists the original's hosts, whose disk has this identity.
        let cluster = self.etcd.cluster().await?;
        let if_ours =
            async |address| (Some(self.contacts.status_now(address).await.ok()?.cluster) == cluster).then_some(address);
        let tell = async |address| {
            let client = self.contacts.client(address).await.ok()?;
            client.command(disk.id, Command::Learn(Box::new(last.clone()))).await.ok()?.ok()
        };
        for _ in 0..TELLINGS {
            let ours = join_all(Vec::from_iter(hosts.iter().map(|it| if_ours(it.address)))).await.into_iter().flatten();
            let told = join_all(Vec::from_iter(ours.map(|address| timeout(TOLD_WITHIN, tell(address))))).await;
            if told.is_empty() || told.iter().any(|it| matches!(it, Ok(Some(_)))) {
                return Ok(());
            }
        }
        bail!(
            "disk {} is half deleted, and its hosts have yet to confirm that they let it go; run this again",
            disk.name
        )
    }

    /// So that they close its files now.
    ///
    /// A host that is told to delete removes the folder, so that comes after the manifest has gone. Otherwise a recovery
    /// could find a manifest without a folder, which looks like a disk that is lost.
    async fn tell_holders(&self, disk: DiskId, before: &Heads) {
        let Ok(members) = self.contacts.members().await else { return };
        let tell = async |address| self.contacts.client(address).await.ok()?.command(disk, Command::Delete).await.ok();
        let Some(head) = before.newest() else { return };
        let holders = members.values().filter(|host| head.holders().any(|it| it == host.member.id));
        join_all(Vec::from_iter(holders.map(|host| timeout(TOLD_WITHIN, tell(host.address))))).await;
    }

    /// Removes all that is left of a disk that has its last head, but for a volume that this head names.
    /// Gives None if the name has changed since it was read.
    pub(crate) async fn remove_ended_disk(
        &self,
        found: &Name,
        disk: &DiskRecord,
        last: Option<Head>,
    ) -> Result<Option<Fate>> {
        let mut fate = Fate::Deleted;
        if let Some(head) = last {
            if self.keep_heir(disk, heir_of(&head)).await? {
                fate = Fate::Kept;
            }
            // Only etcd will tell a host that has missed all this why the folder is gone.
            self.etcd.raise_witness(disk.id, Witness::new(head, None)).await?;
        }
        let Some(claimed) = self.etcd.claim_disk(found, fate).await? else { return Ok(None) };
        self.claims().clear(&claimed).await.map(|()| Some(fate))
    }

    /// Whether this is the identity of a volume that holds the disk. A draft then gets the disk's name.
    pub(crate) async fn keep_heir(&self, disk: &DiskRecord, heir: VolumeId) -> Result<bool> {
        let draft = Draft { of: disk.identity(), id: heir };
        match &disk.home {
            Some(home) => Ok(home.id == heir),
            None if !self.array.has(&draft.to_string()).await? => Ok(false),
            None => Ok(self.array.put_in_place(&disk.name, draft).await.map(|()| true)?),
        }
    }
}

/// A delete must tell whether the name still leads to the volume, and a LUN that this machine can't see may well exist.
pub(crate) async fn ensure_in_sight(array: &Array, name: &str) -> Result<()> {
    ensure!(
        !array.leads_nowhere(name).await?,
        "{name} is a link to something that this machine can't see, so nothing is deleted; use a machine that can, \
         or if it is gone for good, remove the link on the array first"
    );
    Ok(())
}

pub(crate) fn volume_is_kept(name: &str) -> String {
    format!("{name} was half adopted or half released, so its name is free again and its volume is kept")
}

/// A delete empties the volume, even under a QEMU that has the file itself open. One that is lost or fails has none.
pub(crate) async fn lock_home(array: &Array, disk: &DiskRecord) -> Result<Option<FileLock>> {
    let Some(home) = &disk.home else { return Ok(None) };
    match array.lock(home, Access::ReadWrite).await {
        Err(in_use @ blockpool_array::Error::InUse(_)) => bail!("disk {} is not deleted: {in_use}", disk.name),
        lock => Ok(lock.ok().flatten()),
    }
}
