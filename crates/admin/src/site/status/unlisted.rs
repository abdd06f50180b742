//! The manifests that etcd has no name for, as after it has gone back.

use super::{Problem, Severity};
use crate::Operator;
use anyhow::Result;
use blockpool_array::manifests::{self, Newest};
use std::time::Duration;
use tokio::time::timeout;

/// `status` must work while this machine's mount hangs.
const LOOK_WITHIN: Duration = Duration::from_secs(1);

impl Operator {
    pub(super) async fn unlisted_manifests(&self) -> Option<Problem> {
        let subjects = timeout(LOOK_WITHIN, self.unlisted_names()).await.ok()?.ok()?;
        (!subjects.is_empty()).then(|| Problem {
            severity: Severity::Warning,
            subjects,
            what: "the array has its manifest, but etcd lacks it, as after etcd has gone back".into(),
            next_step: "empty etcd and run `blockpool recover`, as docs/recovery.md says".into(),
        })
    }

    /// The array is read before etcd and after it, so none is one that a command has just made or removed.
    async fn unlisted_names(&self) -> Result<Vec<String>> {
        let (mut listed, known) = (manifests::list(&self.array).await?, self.etcd.volumes_in_use().await?);
        listed.retain(|name| !known.contains_key(&name.volume));
        let name = |Newest { name, content }| content.map_or_else(|_| name.to_string(), |it| it.name().to_owned());
        Ok(manifests::read(&self.array, listed).await?.into_iter().map(name).collect())
    }
}
