//! Deleting and releasing: take the name away first, then clear up on the array, then free the name.

use super::{Operator, some_of};
use anyhow::{Result, bail, ensure};
use blockpool_block::{BLOCK_BYTES, DiskId, Image};
use blockpool_cluster::etcd::{Claim, Claimed, HostEntry, Name, Named};
use futures::future::join_all;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// A host may not have noticed yet that a client has just hung up.
const HANG_UP_WITHIN: Duration = Duration::from_secs(1);
const CLEAN_WITHIN: Duration = Duration::from_secs(60);
const KEEP_TOMBSTONES: Duration = Duration::from_secs(7 * 24 * 3600);
const POLL: Duration = Duration::from_millis(200);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Image,
    Disk,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Removal {
    /// The volume goes too.
    Delete,
    /// The volume stays, with all that was written, and blockpool forgets it.
    Release,
}

impl Operator {
    /// Refused while it is in use. This also clears what an interrupted command has left, whatever its kind.
    pub async fn remove(&self, kind: Kind, name: &str, removal: Removal) -> Result<()> {
        let delete_volume = removal == Removal::Delete;
        loop {
            let Some(found) = self.etcd.name(name).await? else {
                bail!("there is no image or disk named {name:?}; see `blockpool image list` and `blockpool disk list`");
            };
            let claimed = match (&found.named, kind) {
                (Named::Disk(_), Kind::Image) => bail!("{name} is a disk, not an image"),
                (Named::Image(_), Kind::Disk) => bail!("{name} is an image, not a disk"),
                (Named::Disk(id), _) => self.claim_disk(*id, delete_volume).await?,
                (Named::Image(image), _) => self.claim_image(&found, image, delete_volume).await?,
                (Named::Claimed(left), _) => {
                    // It may be an image whose deletion was interrupted before its last check.
                    self.ensure_no_clients(kind, name).await?;
                    self.etcd.reclaim(&found, Claim::new(left.delete_volume && delete_volume, left.slot)).await?
                }
            };
            if let Some(claimed) = claimed {
                self.clear(&claimed).await?;
                return Ok(self.etcd.prune_tombstones(KEEP_TOMBSTONES).await?);
            }
        }
    }

    /// A host changes a clean record before it takes a write, and confirms it before it answers a read. So a client
    /// that connects after the check either makes the swap fail, or gets nothing.
    async fn claim_disk(&self, id: DiskId, delete_volume: bool) -> Result<Option<Claimed>> {
        let mut drained_at = None;
        loop {
            let Some(stored) = self.etcd.record(id).await? else { bail!("etcd has the name but not the record") };
            // Its volume may be gone already, and then it can't be reopened.
            if stored.from_backup && delete_volume {
                self.ensure_no_host_outlived_etcd().await?;
                return Ok(self.etcd.claim_disk(&stored.revised, true).await?);
            }
            let disk = stored.trusted()?;
            let name = disk.record.volume.name.clone();
            self.ensure_no_clients(Kind::Disk, &name).await?;
            if disk.record.deleted {
                return Ok(None);
            } else if disk.record.is_clean() {
                return Ok(self.etcd.claim_disk(&disk, delete_volume).await?);
            }
            self.drain_disk(*disk).await?;
            let waited = drained_at.get_or_insert_with(Instant::now).elapsed();
            ensure!(
                waited < CLEAN_WITHIN,
                "disk {name} is drained but its owner holds on to it; see `blockpool status`"
            );
            sleep(POLL).await;
        }
    }

    /// Hosts count a client before they look its export up, so the second check sees every one that found the image.
    async fn claim_image(&self, name: &Name, image: &Image, delete_volume: bool) -> Result<Option<Claimed>> {
        let slots = self.etcd.slots().await?;
        match slots.used.values().filter(|origin| **origin == image.id).count() {
            0 => {}
            clones => bail!("image {} is in use by {clones} clones; delete or release them first", name.name),
        }
        self.ensure_no_clients(Kind::Image, &name.name).await?;
        let Some(claimed) = self.etcd.claim_image(name, delete_volume, &slots).await? else { return Ok(None) };
        if let Err(in_use) = self.ensure_no_clients(Kind::Image, &name.name).await {
            self.etcd.publish_image(&claimed, image.clone()).await?;
            return Err(in_use);
        }
        Ok(Some(claimed))
    }

    /// A disk's record guards it against a host that is cut off from etcd. An image has no such guard, so for one of
    /// those every host must answer, member or not.
    async fn ensure_no_clients(&self, kind: Kind, name: &str) -> Result<()> {
        let start = Instant::now();
        loop {
            let (hosts, members) = (self.etcd.hosts().await?, self.contacts.members_now().await?);
            let matters = |host: &&HostEntry| members.contains_key(&host.id) || (kind == Kind::Image && !host.retired);
            let hosts = hosts.iter().map(|host| &host.entry).filter(matters);
            let ask = async |host: &HostEntry| (host.name.clone(), self.contacts.withdraw(host.address, name).await);
            let answers = join_all(hosts.map(ask)).await;
            let users = answers.iter().filter(|(_, clients)| clients.as_ref().is_ok_and(|clients| *clients > 0));
            let users: Vec<&String> = users.map(|(host, _)| host).collect();
            match answers.iter().find_map(|(host, clients)| Some((host, clients.as_ref().err()?))) {
                None if users.is_empty() => return Ok(()),
                _ if start.elapsed() < HANG_UP_WITHIN => sleep(POLL).await,
                Some((host, why)) if users.is_empty() => bail!(
                    "can't tell whether {name} is in use, since {host} doesn't answer ({why}); \
                     bring it back, or if it is off run `blockpool forget {host}`"
                ),
                _ => bail!("{name} is in use on {}; disconnect its clients first", some_of(&users)),
            }
        }
    }

    /// Removes what a claim stands for, and frees the name.
    pub(super) async fn clear(&self, claimed: &Claimed) -> Result<()> {
        ensure!(self.etcd.still_holds(claimed).await?, "another command has taken {} over", claimed.name);
        // A record from a backup of etcd must not find a bitmap that still looks right.
        if let Some(slot) = claimed.claim.slot {
            self.write_slot(slot, vec![0; BLOCK_BYTES]).await?;
        }
        if claimed.claim.delete_volume {
            match self.array.delete(&claimed.name).await {
                Ok(()) | Err(blockpool_array::Error::NotFound(_)) => {}
                Err(error) => return Err(error.into()),
            }
        }
        Ok(self.etcd.free(claimed).await?)
    }
}
