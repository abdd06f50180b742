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

impl DesktopSet {
    pub(super) fn is_unchanged(&self) -> Compare {
        Compare::value(keys::desktop_set(&self.name), CompareOp::Equal, encode(self))
    }
}

/// When the names with some prefix were read.
pub struct NamesThen {
    pub(super) prefix: String,
    pub(super) revision: i64,
}

impl Etcd {
    pub async fn desktop_set(&self, name: &str) -> Result<Option<DesktopSet>, EtcdError> {
        self.value(&keys::desktop_set(name)).await?.as_ref().map(decode).transpose()
    }

    /// In alphabetical order, with those that are deleted.
    pub async fn desktop_sets(&self) -> Result<Vec<DesktopSet>, EtcdError> {
        self.list(keys::DESKTOP_SETS).await?.iter().map(decode).collect()
    }

    /// Whether the set was still `old` and no name had been added to those that were `seen`, or the set is `new` already.
    pub async fn replace_desktop_set(
        &self,
        old: Option<&DesktopSet>,
        new: &DesktopSet,
        seen: Option<&NamesThen>,
    ) -> Result<bool, EtcdError> {
        let (key, value) = (keys::desktop_set(&new.name), encode(new));
        let mut when = vec![old.map_or(unchanged(&key, 0), DesktopSet::is_unchanged)];
        when.extend(
            seen.map(|it| Compare::create_revision(&*it.prefix, CompareOp::Less, it.revision + 1).with_prefix()),
        );
        self.has_changed_names.store(true, Ordering::Relaxed);
        let outcome = self.txn(when, vec![put(&key, value.clone())], vec![get(&key)]).await?;
        Ok(outcome.held || outcome.first(0).is_some_and(|stored| stored.value() == value))
    }
}
