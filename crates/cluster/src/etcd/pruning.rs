//! Finding and removing the keys of deleted disks.

use super::client::{GETS_PER_TXN, count_all, decode, delete, encode, put, unchanged};
use super::{Etcd, EtcdError, FormerDisk, keys};
use blockpool_block::DiskId;
use std::collections::{BTreeMap, BTreeSet};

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
            for key in [keys::last_restore, keys::last_save, keys::outrun, keys::witness] {
                self.txn(vec![], disks.iter().map(|disk| delete(&key(*disk))).collect(), vec![]).await?;
            }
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

    pub async fn is_pruned_name(&self, name: &str) -> Result<bool, EtcdError> {
        let (key, hash) = place_when_pruned(name);
        Ok(self.pruned_hashes(&key).await?.0.contains(&hash))
    }

    /// With the key's revision.
    async fn pruned_hashes(&self, key: &str) -> Result<(BTreeSet<u32>, i64), EtcdError> {
        self.value(key).await?.map_or(Ok(Default::default()), |entry| Ok((decode(&entry)?, entry.mod_revision())))
    }

    async fn add_pruned_hashes(&self, key: &str, added: &BTreeSet<u32>) -> Result<(), EtcdError> {
        loop {
            let (hashes, revision) = self.pruned_hashes(key).await?;
            let (when, then) = (vec![unchanged(key, revision)], vec![put(key, encode(&(&hashes | added)))]);
            if added.is_subset(&hashes) || self.txn(when, then, vec![]).await?.held {
                return Ok(());
            }
        }
    }

    /// Only their hashes are kept, in case the array goes back. One that has changed since it was read stays, and so may
    /// others.
    pub async fn remove_former_names(&self, names: &[FormerName]) -> Result<(), EtcdError> {
        let mut parts = BTreeMap::<String, BTreeSet<u32>>::new();
        for (key, hash) in names.iter().map(|it| place_when_pruned(&it.name)) {
            parts.entry(key).or_default().insert(hash);
        }
        for (key, hashes) in &parts {
            self.add_pruned_hashes(key, hashes).await?;
        }
        for names in names.chunks(GETS_PER_TXN) {
            let keys = names.iter().map(|it| (keys::former_disk(&it.name), it.revision));
            let (when, then) = keys.map(|(key, revision)| (unchanged(&key, revision), delete(&key))).unzip();
            self.txn(when, then, vec![]).await?;
        }
        Ok(())
    }
}

/// With these 40 bits and a million pruned names, one new name in a million passes for a used one.
fn place_when_pruned(name: &str) -> (String, u32) {
    let [part, a, b, c, d, ..] = *blake3::hash(name.as_bytes()).as_bytes();
    (keys::pruned_names(part), u32::from_be_bytes([a, b, c, d]))
}
