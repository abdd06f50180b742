//! What a VM was reading without a token, when it was last saved.
//!
//! A disk's head has only the sum of these versions, and a restore goes by that. So an entry that is lost or out of
//! date lets no wrong restore through.

use super::client::{decode, delete, encode, get, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::DiskId;
use std::collections::BTreeMap;
use std::fmt;

/// By the plain names of disks and images.
pub type Versions = BTreeMap<String, u64>;

/// What a save is noted under.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Saver {
    /// Each of the VM's own disks. The entry counts while that disk's head is marked as saved.
    Disk(DiskId),
    /// The UUID of a VM that has none. The entry counts until the VM's next start removes it.
    Vm(String),
}

impl Saver {
    pub fn parse(word: &str) -> Option<Saver> {
        match word.strip_prefix("vm-") {
            Some(uuid) => Some(Saver::Vm(uuid.into())),
            None => u64::from_str_radix(word, 16).ok().map(|id| Saver::Disk(DiskId(id))),
        }
    }

    pub(super) fn key(&self) -> String {
        format!("{}{self}", keys::LAST_SAVES)
    }
}

impl fmt::Display for Saver {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Saver::Disk(disk) => write!(formatter, "{:016x}", disk.0),
            Saver::Vm(uuid) => write!(formatter, "vm-{uuid}"),
        }
    }
}

impl Etcd {
    pub async fn note_versions_at_save(&self, saver: &Saver, versions: &Versions) -> Result<(), EtcdError> {
        self.txn(vec![], vec![put(&saver.key(), encode(versions))], vec![]).await.map(drop)
    }

    pub async fn forget_versions_at_save(&self, saver: &Saver) -> Result<(), EtcdError> {
        self.txn(vec![], vec![delete(&saver.key())], vec![]).await.map(drop)
    }

    pub async fn versions_at_all_saves(&self) -> Result<Vec<(Saver, Versions)>, EtcdError> {
        let mut saves = Vec::new();
        for entry in self.list(keys::LAST_SAVES).await? {
            let word = String::from_utf8_lossy(entry.key().get(keys::LAST_SAVES.len()..).unwrap_or_default());
            if let Some(saver) = Saver::parse(&word) {
                saves.push((saver, decode(&entry)?));
            }
        }
        Ok(saves)
    }

    pub async fn versions_at_save(&self, saver: &Saver) -> Result<Versions, EtcdError> {
        let outcome = self.read(vec![get(&saver.key())]).await?;
        Ok(outcome.first(0).map(decode).transpose()?.unwrap_or_default())
    }
}
