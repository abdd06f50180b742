//! Which disks each host has readers of, for when that host can't be asked (R35). No head names a reader.

use super::client::{decode, delete, encode, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{DiskId, HostId};
use std::collections::BTreeSet;

impl Etcd {
    /// It has no lease, since the readers outlive their daemon.
    pub async fn note_read_disks(&self, host: HostId, disks: &BTreeSet<DiskId>) -> Result<(), EtcdError> {
        let key = keys::read_by(host);
        let change = if disks.is_empty() { delete(&key) } else { put(&key, encode(&(host, disks))) };
        self.txn(vec![], vec![change], vec![]).await.map(drop)
    }

    pub async fn read_disks(&self) -> Result<Vec<(HostId, BTreeSet<DiskId>)>, EtcdError> {
        self.list(keys::READ_BY).await?.iter().map(decode).collect()
    }
}
