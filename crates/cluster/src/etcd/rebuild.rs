//! Filling an empty etcd with what the array describes (R27).
//!
//! A run first claims etcd, and every write of the run holds only while that claim stands. The cluster's name is
//! written last, by the transaction that ends the claim, and no host or command does anything without that name.

use super::client::{GETS_PER_TXN, decode, delete, delete_all, encode, get, put, unchanged};
use super::floor::put_cluster;
use super::witnesses::put_witness;
use super::{DesktopSet, Etcd, EtcdError, HostEntry, Named, Saver, Versions, keys};
use blockpool_block::{ClusterId, DiskId, DiskRecord, Image};
use blockpool_disk::{Head, Witness};
use etcd_client::{Compare, CompareOp, KeyValue, TxnOp};
use serde::{Deserialize, Serialize};

/// The array's passing from the cluster whose etcd was lost to the one that is being built.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Succession {
    pub old: ClusterId,
    pub new: ClusterId,
}

/// An etcd that has no cluster, as it was read.
pub struct Vacancy {
    etcd: Etcd,
    /// That of a run which has been interrupted, or still goes on.
    pub unfinished: Option<Succession>,
    claim_revision: i64,
}

/// This run's claim on etcd.
pub struct Rebuild {
    etcd: Etcd,
    claim: Claim,
}

#[derive(Serialize, Deserialize)]
struct Claim {
    token: u64,
    succession: Succession,
}

impl Vacancy {
    /// None if etcd has a cluster.
    pub async fn find(etcd: &Etcd) -> Result<Option<Vacancy>, EtcdError> {
        let outcome = etcd.read(vec![get(keys::RECOVERY)]).await?;
        match etcd.cluster().await {
            Ok(Some(_)) => return Ok(None),
            Ok(None) | Err(EtcdError::Recovering) => {}
            Err(error) => return Err(error),
        }
        let unfinished = outcome.first(0).map(decode::<Claim>).transpose()?.map(|claim| claim.succession);
        let claim_revision = outcome.first(0).map_or(0, KeyValue::mod_revision);
        Ok(Some(Vacancy { etcd: etcd.clone(), unfinished, claim_revision }))
    }

    /// Ends an earlier run's claim, and drops what that run has written, which no host has seen.
    pub async fn claim(self, succession: Succession) -> Result<Rebuild, EtcdError> {
        let claim = Claim { token: rand::random(), succession };
        let when = vec![unchanged(keys::CLUSTER, 0), unchanged(keys::RECOVERY, self.claim_revision)];
        let mut then = Vec::from(
            [keys::NAMES, keys::CLONES, keys::WITNESSES, keys::HOSTS, keys::DESKTOP_SETS, keys::LAST_SAVES]
                .map(delete_all),
        );
        then.push(put(keys::RECOVERY, encode(&claim)));
        self.etcd.txn(when, then, vec![]).await?;
        let rebuild = Rebuild { etcd: self.etcd, claim };
        rebuild.confirm().await.map(|()| rebuild)
    }
}

impl Etcd {
    /// For a disk that a recovery has left out. False if its name is taken.
    pub async fn add_disk(&self, disk: &DiskRecord) -> Result<bool, EtcdError> {
        Ok(self.txn(vec![unchanged(&keys::name(&disk.name), 0)], put_disk(disk), vec![]).await?.held)
    }
}

fn put_disk(disk: &DiskRecord) -> Vec<TxnOp> {
    let mut puts = vec![put(&keys::name(&disk.name), encode(&Named::Disk(disk.clone())))];
    puts.extend(disk.origin.iter().map(|it| put(&keys::clone(it.id, disk.identity()), Vec::new())));
    puts
}

impl Rebuild {
    /// No two of these may have the same name or id.
    pub async fn add(&self, images: &[Image], disks: &[DiskRecord]) -> Result<(), EtcdError> {
        let put_image = |it: &Image| put(&keys::name(&it.volume.name), encode(&Named::Image(it.clone())));
        let puts = Vec::from_iter(images.iter().map(put_image).chain(disks.iter().flat_map(put_disk)));
        self.write_all(&puts).await
    }

    /// Heads that have been read on the array.
    pub async fn add_heads(&self, heads: &[(DiskId, Head)]) -> Result<(), EtcdError> {
        let put_one = |(disk, head): &(DiskId, Head)| put_witness(*disk, &Witness::new(head.clone(), None));
        self.write_all(&Vec::from_iter(heads.iter().map(put_one))).await
    }

    /// No two of these may have the same host number.
    pub async fn add_hosts(&self, hosts: &[HostEntry]) -> Result<(), EtcdError> {
        self.write_all(&Vec::from_iter(hosts.iter().map(|it| put(&keys::host(it.id.host), encode(it))))).await
    }

    pub async fn add_desktop_sets(&self, sets: &[DesktopSet]) -> Result<(), EtcdError> {
        self.write_all(&Vec::from_iter(sets.iter().map(|it| put(&keys::desktop_set(&it.name), encode(it))))).await
    }

    pub async fn add_saves(&self, saves: &[(Saver, Versions)]) -> Result<(), EtcdError> {
        self.write_all(&Vec::from_iter(saves.iter().map(|(saver, versions)| put(&saver.key(), encode(versions))))).await
    }

    /// With none, the first daemon to start sets N.
    pub async fn add_replicas(&self, replicas: Option<usize>) -> Result<(), EtcdError> {
        self.write_all(replicas.map(|it| put(keys::REPLICAS, encode(&it))).as_slice()).await
    }

    async fn write_all(&self, puts: &[TxnOp]) -> Result<(), EtcdError> {
        for puts in puts.chunks(GETS_PER_TXN) {
            self.write(puts.to_vec()).await?;
        }
        Ok(())
    }

    /// Fails unless the claim still stands.
    pub async fn confirm(&self) -> Result<(), EtcdError> {
        self.write(vec![]).await
    }

    /// Lets hosts and commands in.
    pub async fn finish(self, floor: u32) -> Result<(), EtcdError> {
        let cluster = self.claim.succession.new;
        match self.write(vec![put_cluster(cluster, floor), delete(keys::RECOVERY)]).await {
            // The answer to an attempt that succeeded may have been lost.
            Err(EtcdError::Overtaken) if self.etcd.cluster().await.is_ok_and(|now| now == Some(cluster)) => Ok(()),
            result => result,
        }
    }

    async fn write(&self, changes: Vec<TxnOp>) -> Result<(), EtcdError> {
        let claim_stands = Compare::value(keys::RECOVERY, CompareOp::Equal, encode(&self.claim));
        if self.etcd.txn(vec![claim_stands], changes, vec![]).await?.held { Ok(()) } else { Err(EtcdError::Overtaken) }
    }
}
