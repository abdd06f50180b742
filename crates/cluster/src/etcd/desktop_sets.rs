//! Sets of desktops. A set only says which disks should exist, and on which image. Each disk's own head decides what
//! may happen to its data.

use super::client::{decode, encode, get, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::ImageId;
use etcd_client::{Compare, CompareOp};
use serde::{Deserialize, Serialize};
use std::sync::atomic::Ordering;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DesktopSet {
    pub name: String,
    /// One more at each change, also across a deletion. It orders the copies on the array.
    pub version: u64,
    /// None once the set is deleted.
    pub desktops: Option<Desktops>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Desktops {
    /// The disks are numbered from 1 to this.
    pub count: u32,
    pub is_persistent: bool,
    pub image: ImageId,
    /// The image before the last push. A rollback leaves this as it is, so repeating one doesn't undo it.
    pub previous: Option<ImageId>,
}

impl Etcd {
    pub async fn desktop_set(&self, name: &str) -> Result<Option<DesktopSet>, EtcdError> {
        self.read(vec![get(&keys::desktop_set(name))]).await?.first(0).map(decode).transpose()
    }

    /// In alphabetical order, with those that are deleted.
    pub async fn desktop_sets(&self) -> Result<Vec<DesktopSet>, EtcdError> {
        self.list(keys::DESKTOP_SETS).await?.iter().map(decode).collect()
    }

    /// Whether the set was still `old`, or is `new` already.
    pub async fn replace_desktop_set(&self, old: Option<&DesktopSet>, new: &DesktopSet) -> Result<bool, EtcdError> {
        let (key, value) = (keys::desktop_set(&new.name), encode(new));
        let is_old = old.map_or(unchanged(&key, 0), |old| Compare::value(&*key, CompareOp::Equal, encode(old)));
        self.has_changed_names.store(true, Ordering::Relaxed);
        let outcome = self.txn(vec![is_old], vec![put(&key, value.clone())], vec![get(&key)]).await?;
        Ok(outcome.held || outcome.first(0).is_some_and(|stored| stored.value() == value))
    }
}
