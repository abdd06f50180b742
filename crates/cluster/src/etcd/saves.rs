//! What a disk's VM was reading besides, when it was last saved.
//!
//! The disk's head has only the sum of these versions, and a restore goes by that. So an entry that is lost or out of
//! date lets no wrong restore through.

use super::client::{decode, delete, encode, get, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::DiskId;
use std::collections::BTreeMap;

/// By the plain names of disks and images.
pub type Versions = BTreeMap<String, u64>;

impl Etcd {
    pub async fn note_versions_at_save(&self, disk: DiskId, versions: &Versions) -> Result<(), EtcdError> {
        self.txn(vec![], vec![put(&keys::last_save(disk), encode(versions))], vec![]).await.map(drop)
    }

    pub async fn forget_versions_at_save(&self, disk: DiskId) -> Result<(), EtcdError> {
        self.txn(vec![], vec![delete(&keys::last_save(disk))], vec![]).await.map(drop)
    }

    pub async fn versions_at_all_saves(&self) -> Result<Vec<(DiskId, Versions)>, EtcdError> {
        let mut saves = Vec::new();
        for entry in self.list(keys::LAST_SAVES).await? {
            let id = String::from_utf8_lossy(entry.key().get(keys::LAST_SAVES.len()..).unwrap_or_default());
            if let Ok(id) = u64::from_str_radix(&id, 16) {
                saves.push((DiskId(id), decode(&entry)?));
            }
        }
        Ok(saves)
    }

    pub async fn versions_at_save(&self, disk: DiskId) -> Result<Versions, EtcdError> {
        let outcome = self.read(vec![get(&keys::last_save(disk))]).await?;
        Ok(outcome.first(0).map(decode).transpose()?.unwrap_or_default())
    }
}
