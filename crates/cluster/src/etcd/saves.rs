//! What a disk's VM was reading besides, when it was last saved.
//!
//! The disk's head has only the sum of these versions, and a restore goes by that. So an entry that is lost or out of
//! date lets no wrong restore through.

use super::client::{decode, encode, get, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::DiskId;
use std::collections::BTreeMap;

/// By the plain names of disks and images.
pub type Versions = BTreeMap<String, u64>;

impl Etcd {
    pub async fn note_versions_at_save(&self, disk: DiskId, versions: &Versions) -> Result<(), EtcdError> {
        self.txn(vec![], vec![put(&keys::last_save(disk), encode(versions))], vec![]).await.map(drop)
    }

    pub async fn versions_at_save(&self, disk: DiskId) -> Result<Versions, EtcdError> {
        let outcome = self.read(vec![get(&keys::last_save(disk))]).await?;
        Ok(outcome.first(0).map(decode).transpose()?.unwrap_or_default())
    }
}
