//! An etcd that version 0.2.0 has written (D14).
//!
//! Every process reads the identity first. During the upgrade that has a form which neither version accepts.

use super::client::{
    COMMAND_PATIENCE, GETS_PER_TXN, Outcome, decode, delete_all, encode, get, get_all, put, send, unchanged,
};
use super::endpoints::Endpoints;
use super::floor::{StoredCluster, put_cluster};
use super::identity::{Format, Identity};
use super::{EtcdError, Named, keys};
use crate::tls::Credentials;
use blockpool_block::{ClusterId, DiskRecord, VisitId};
use blockpool_disk::{Head, Witness};
use blockpool_host::Release;
use etcd_client::{Compare, CompareOp, KeyValue, Txn, TxnOp};
use serde::de::DeserializeOwned;

const RECORDS: &str = "/blockpool/records/";
/// The keys that begin with these have no meaning any more. Hosts register anew.
const VOID: [&str; 14] = [
    "drafts/",
    "host-counter",
    "host-numbers/",
    "hosts/",
    "logged-marks/",
    "map-pairs/",
    "members/",
    "progress/",
    "records/",
    "recovery",
    "reported-damage/",
    "sessions/",
    "tombstones/",
    "unknown-clients",
];

/// All its keys as they were at one moment.
pub struct OldEtcd {
    endpoints: Endpoints,
    identity: Identity,
    revision: i64,
    stored: Vec<KeyValue>,
}

impl OldEtcd {
    /// None if etcd is empty, or has the present format. It writes nothing.
    pub async fn read(urls: &[String], tls: &Credentials) -> Result<Option<OldEtcd>, EtcdError> {
        let endpoints = Endpoints::new(urls.to_vec(), tls);
        let Outcome { revision, cluster_id, found, .. } =
            call(&endpoints, Txn::new().and_then([get_all(keys::ALL)])).await?;
        let stored = found.concat();
        if stored.is_empty() {
            return Ok(None);
        }
        let identity = stored.iter().find(|it| it.key() == keys::IDENTITY.as_bytes()).map(decode).transpose()?;
        let identity: Identity = identity.ok_or(EtcdError::Restored)?;
        match identity.format {
            Format::First(_) => Err(EtcdError::WrittenByFirstVersion),
            _ if identity.cluster_id != cluster_id => Err(EtcdError::Restored),
            Format::Second(_) | Format::Upgrading(_) => Ok(Some(OldEtcd { endpoints, identity, revision, stored })),
            Format::Present(_) => Ok(None),
        }
    }

    pub fn cluster(&self) -> Result<Option<ClusterId>, EtcdError> {
        Ok(self.values(keys::CLUSTER)?.pop().map(|(_, cluster)| StoredCluster::name(cluster)))
    }

    pub fn latest_visit(&self) -> Result<Option<VisitId>, EtcdError> {
        Ok(self.values(keys::LATEST_VISIT)?.pop().map(|(_, visit)| visit))
    }

    pub fn has_members(&self) -> bool {
        self.stored.iter().any(|it| it.key().starts_with(keys::MEMBERS.as_bytes()))
    }

    pub fn names<T: DeserializeOwned>(&self) -> Result<Vec<(String, T)>, EtcdError> {
        self.values(keys::NAMES)
    }

    pub fn records<T: DeserializeOwned>(&self) -> Result<Vec<T>, EtcdError> {
        Ok(self.values(RECORDS)?.into_iter().map(|(_, record)| record).collect())
    }

    pub fn has_begun(&self) -> bool {
        matches!(self.identity.format, Format::Upgrading(_))
    }

    /// Locks the old programs out. Fails if one of them has written since the keys were read.
    pub async fn begin(&mut self) -> Result<(), EtcdError> {
        let is_unchanged = Compare::mod_revision(keys::ALL, CompareOp::Less, self.revision + 1).with_prefix();
        let when = [is_unchanged, self.identity.holds(), unchanged(keys::MEMBERS, 0).with_prefix()];
        self.write_as(Format::Upgrading(self.identity.number()), when.into(), Vec::new()).await
    }

    /// Gives each disk its new record and its first witness, and lets the new programs in.
    pub async fn finish(mut self, disks: &[(DiskRecord, Head)]) -> Result<(), EtcdError> {
        let mut puts = Vec::new();
        for (disk, head) in disks {
            puts.push(put(&keys::name(&disk.name), encode(&Named::Disk(disk.clone()))));
            puts.push(put(&keys::witness(disk.id), encode(&(disk.id, Witness::new(head.clone(), None)))));
            puts.extend(disk.origin.iter().map(|it| put(&keys::clone(it.id, disk.identity()), Vec::new())));
        }
        for changes in [&[delete_all(keys::CLONES)][..]].into_iter().chain(puts.chunks(GETS_PER_TXN)) {
            self.write_as(self.identity.format, vec![self.identity.holds()], changes.into()).await?;
        }
        let void = VOID.map(|key| delete_all(&format!("{}{key}", keys::ALL)));
        let last =
            void.into_iter().chain(self.cluster()?.map(|name| put_cluster(name, Release::FIRST_LEVEL))).collect();
        self.write_as(Format::Present(self.identity.number()), vec![self.identity.holds()], last).await
    }

    /// The identity afterwards decides, since the answer to an attempt that succeeded may have been lost.
    async fn write_as(&mut self, format: Format, when: Vec<Compare>, mut then: Vec<TxnOp>) -> Result<(), EtcdError> {
        self.identity.format = format;
        then.extend([put(keys::IDENTITY, encode(&self.identity)), get(keys::IDENTITY)]);
        let outcome =
            call(&self.endpoints, Txn::new().when(when).and_then(then).or_else([get(keys::IDENTITY)])).await?;
        let has_landed = outcome.first(0).is_some_and(|stored| stored.value() == encode(&self.identity));
        if has_landed { Ok(()) } else { Err(EtcdError::ChangedAmidUpgrade) }
    }

    /// Each with the rest of its key.
    fn values<T: DeserializeOwned>(&self, prefix: &str) -> Result<Vec<(String, T)>, EtcdError> {
        let found = self.stored.iter().filter_map(|it| Some((it.key_str().ok()?.strip_prefix(prefix)?, it)));
        found.map(|(rest, stored)| Ok((rest.to_owned(), decode(stored)?))).collect()
    }
}

async fn call(endpoints: &Endpoints, txn: Txn) -> Result<Outcome, EtcdError> {
    let attempt = |client| {
        let txn = txn.clone();
        async move { send(&client, txn).await }
    };
    endpoints.call(COMMAND_PATIENCE, attempt).await
}
