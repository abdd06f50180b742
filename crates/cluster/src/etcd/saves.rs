//! What a disk's VM was reading besides, when it was last saved, and how the disk was when it was last restored.
//!
//! The disk's head has only the sum of these versions, and a restore goes by that. So an entry that is lost or out of
//! date lets no wrong restore through.

use super::client::{decode, delete, encode, get, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{DiskId, Token};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// By the plain names of disks and images.
pub type Versions = BTreeMap<String, u64>;

/// A restore whose guest was about to run. It is made void once that guest may have written to other disks.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Resumption {
    pub token: Token,
    /// The last writer that the save had left.
    pub memory: Token,
    /// How much the disk's folder had logged, with all writes so far.
    pub logged_bytes: u64,
}

impl Etcd {
    pub async fn note_resumption(&self, disk: DiskId, resumption: &Resumption) -> Result<(), EtcdError> {
        self.txn(vec![], vec![put(&keys::last_restore(disk), encode(resumption))], vec![]).await.map(drop)
    }

    pub async fn forget_resumption(&self, disk: DiskId) -> Result<(), EtcdError> {
        self.txn(vec![], vec![delete(&keys::last_restore(disk))], vec![]).await.map(drop)
    }

    pub async fn resumption(&self, disk: DiskId) -> Result<Option<Resumption>, EtcdError> {
        self.read(vec![get(&keys::last_restore(disk))]).await?.first(0).map(decode).transpose()
    }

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
