//! `--from` may name the cluster's own array. etcd then knows how far each folder has come, if it answers (D3).

use super::backup::FromFolder;
use crate::notice;
use blockpool_array::ArrayConfig;
use blockpool_cluster::etcd::Etcd;
use blockpool_config::Config;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

/// Reading a folder must work without etcd, and is often done because that is down.
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

impl FromFolder {
    /// None unless this machine has a configuration with that folder for its array, and its etcd answers.
    pub async fn its_etcd(&self, config: &Path) -> Option<Etcd> {
        let config = Config::load(config).ok()?;
        matches!(&config.array, ArrayConfig::Files { directory, .. } if is_same_folder(directory, &self.folder))
            .then_some(())?;
        let connect = async { anyhow::Ok(Etcd::connect(&config.etcd.urls()?, &config.credentials()?).await?) };
        if_etcd_answers(connect).await
    }
}

pub(super) async fn if_etcd_answers<T, E>(question: impl Future<Output = Result<T, E>>) -> Option<T> {
    let answer = tokio::time::timeout(ANSWER_WITHIN, question).await.ok().and_then(Result::ok);
    if answer.is_none() {
        notice("etcd doesn't answer, so only the folder itself can show whether it is an old copy");
    }
    answer
}

pub(super) fn is_same_folder(one: &Path, other: &Path) -> bool {
    let place = |path: &Path| path.metadata().map(|file| (file.dev(), file.ino())).ok();
    place(one).is_some() && place(one) == place(other)
}
