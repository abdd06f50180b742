//! What each disk held when its site was upgraded from 0.3.0, which may have forgotten a reader behind a relay (R36).

use super::client::{GETS_PER_TXN, decode, delete, encode, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::DiskId;
use serde::{Deserialize, Serialize};
use std::time::SystemTime;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OldContent {
    pub name: String,
    pub disk: DiskId,
    /// See [`blockpool_disk::Head::content_since`].
    pub content_since: u32,
    pub upgraded_at: SystemTime,
}

impl Etcd {
    /// Only while no daemon runs. A disk with no witness has never been served.
    pub async fn note_old_contents(&self) -> Result<(), EtcdError> {
        let (disks, witnesses, upgraded_at) = (self.disks().await?, self.witnesses().await?, SystemTime::now());
        let puts = Vec::from_iter(disks.iter().filter_map(|disk| {
            let (name, content_since) = (disk.name.to_string(), witnesses.get(&disk.id)?.head.content_since);
            Some(put(
                &keys::old_content(&name),
                encode(&OldContent { name, disk: disk.id, content_since, upgraded_at }),
            ))
        }));
        for puts in puts.chunks(GETS_PER_TXN) {
            self.txn(vec![], puts.to_vec(), vec![]).await?;
        }
        Ok(())
    }

    pub async fn old_contents(&self) -> Result<Vec<OldContent>, EtcdError> {
        self.list(keys::OLD_CONTENTS).await?.iter().map(decode).collect()
    }

    pub async fn forget_old_content(&self, name: &str) -> Result<(), EtcdError> {
        self.txn(vec![], vec![delete(&keys::old_content(name))], vec![]).await.map(drop)
    }
}
