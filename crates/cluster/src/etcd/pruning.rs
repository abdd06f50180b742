//! Finding and removing the keys of deleted disks.

use super::client::{GETS_PER_TXN, count_all, decode, delete, unchanged};
use super::{Etcd, EtcdError, FormerDisk, keys};
use blockpool_block::DiskId;

pub struct FormerName {
    pub name: String,
    pub former: FormerDisk,
    revision: i64,
}

impl Etcd {
    /// It is short by one for each image.
    pub async fn count_nameless_witnesses(&self) -> Result<usize, EtcdError> {
        let counts = self.read(vec![count_all(keys::WITNESSES), count_all(keys::NAMES)]).await?;
        Ok(counts.count(0).saturating_sub(counts.count(1)))
    }

    pub async fn remove_witnesses(&self, disks: &[DiskId]) -> Result<(), EtcdError> {
        for disks in disks.chunks(GETS_PER_TXN) {
            self.txn(vec![], disks.iter().map(|disk| delete(&keys::last_save(*disk))).collect(), vec![]).await?;
            self.txn(vec![], disks.iter().map(|disk| delete(&keys::witness(*disk))).collect(), vec![]).await?;
        }
        Ok(())
    }

    pub async fn former_names(&self) -> Result<Vec<FormerName>, EtcdError> {
        let prefix = keys::former_disk("");
        let entries = self.list(&prefix).await?;
        let names = entries.iter().map(|entry| {
            let name = String::from_utf8_lossy(entry.key().get(prefix.len()..).unwrap_or_default()).into();
            Ok(FormerName { name, former: decode(entry)?, revision: entry.mod_revision() })
        });
        names.collect()
    }

    /// One that has changed since it was read stays, and so may others.
    pub async fn remove_former_names(&self, names: &[FormerName]) -> Result<(), EtcdError> {
        for names in names.chunks(GETS_PER_TXN) {
            let keys = names.iter().map(|it| (keys::former_disk(&it.name), it.revision));
            let (when, then) = keys.map(|(key, revision)| (unchanged(&key, revision), delete(&key))).unzip();
            self.txn(when, then, vec![]).await?;
        }
        Ok(())
    }
}
