//! The manifests that etcd has no name for, as after it has gone back.

use super::{Problem, Severity};
use crate::Operator;
use anyhow::Result;
use blockpool_array::manifests::{self, Newest};
use blockpool_cluster::etcd::Name;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;

/// `status` must work while this machine's mount hangs.
const LOOK_WITHIN: Duration = Duration::from_secs(1);

impl Operator {
    pub(super) async fn unlisted_manifests(&self, names: &[Name]) -> Option<Problem> {
        let subjects = timeout(LOOK_WITHIN, self.unlisted_names(names)).await.ok()?.ok()?;
        (!subjects.is_empty()).then(|| Problem {
            severity: Severity::Warning,
            subjects,
            what: "the array has its manifest, but etcd lacks it, as after etcd has gone back".into(),
            next_step: "empty etcd and run `blockpool recover`, as docs/recovery.md says".into(),
        })
    }

    /// The array is read before etcd and after it, so none is one that a command has just made or removed.
    async fn unlisted_names(&self, earlier: &[Name]) -> Result<Vec<String>> {
        let mut listed = manifests::list(&self.array).await?;
        let known = BTreeSet::from_iter(earlier.iter().map(|name| name.named.identity()));
        listed.retain(|name| !known.contains(&name.volume));
        let known = if listed.is_empty() { BTreeMap::new() } else { self.etcd.volumes_in_use().await? };
        listed.retain(|name| !known.contains_key(&name.volume));
        let name = |Newest { name, content }| content.map_or_else(|_| name.to_string(), |it| it.name().to_owned());
        Ok(manifests::read(&self.array, listed).await?.into_iter().map(name).collect())
    }
}
