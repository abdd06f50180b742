//! Removing what etcd keeps of deleted disks, so that a pool that is cloned anew each day doesn't fill it.

use crate::Operator;
use anyhow::Result;
use blockpool_array::former_names;
use blockpool_block::{DiskId, Set};
use blockpool_disk::{Head, Tenure};

/// A pruning asks every host and reads every disk's entry, so this many deleted disks share one.
const PRUNED_AT_ONCE: usize = 1000;

impl Operator {
    pub(crate) async fn prune_deleted_disks(&self) -> Result<()> {
        if self.etcd.count_nameless_witnesses().await? < PRUNED_AT_ONCE {
            return Ok(());
        }
        // Only its entry tells a host that has missed a delete why the folder is gone (D11).
        let (hosts, members) = (self.etcd.hosts().await?, self.contacts.members_now().await?);
        let hosts = Vec::from_iter(hosts.iter().filter(|host| !host.retired).map(|host| host.id));
        if !hosts.iter().all(|host| members.contains_key(host)) {
            return Ok(());
        }
        // No host takes a disk up that has its last head, so the hosts are asked after those are read.
        let (witnesses, survey) = (self.etcd.witnesses().await?, self.contacts.survey().await?);
        if !hosts.iter().all(|host| survey.has_answered(*host)) {
            return Ok(());
        }
        let is_last = |head: &Head| head.tenure == Tenure::Deleted;
        let unaware = survey.disks().filter(|disk| !disk.head.as_ref().is_some_and(is_last)).map(|disk| disk.id);
        let named = self.etcd.volumes_in_use().await?.into_keys().map(|identity| DiskId(identity.0));
        let needed = Set::from_iter(unaware.chain(named));
        let unneeded = witnesses.iter().filter(|(disk, witness)| is_last(&witness.head) && !needed.contains(disk));
        let unneeded = Vec::from_iter(unneeded.map(|(disk, _)| *disk));
        self.prune_former_names().await?;
        Ok(self.etcd.remove_witnesses(&unneeded).await?)
    }

    /// Those of which the array says the same (R33).
    async fn prune_former_names(&self) -> Result<()> {
        let (mut names, on_array) = (self.etcd.former_names().await?, former_names::All::read(&self.array).await?);
        names.retain(|it| on_array.were_all_released(&it.name) == Some(it.former.was_released));
        Ok(self.etcd.remove_former_names(&names).await?)
    }
}
