//! Where a machine looks up a certificate that is new to it.

use crate::{Config, Managed};
use blockpool_array::notices::Notices;
use blockpool_array::{Array, ArrayConfig};
use blockpool_cluster::etcd::Holding;
use blockpool_cluster::tls::{Records, Register};
use std::path::PathBuf;

/// Every certificate is recorded there before its key is first used.
pub fn on_array(config: ArrayConfig) -> Register {
    Register::new(move || {
        let array = Array::new(&config, None);
        async move { read_array(array).await.unwrap_or_default() }
    })
}

impl Config {
    /// For a service that runs on when the array gets another mount point. Each look reads the configuration anew.
    pub fn register_by_file(path: PathBuf) -> Register {
        Register::new(move || {
            let array = Config::load(&path).map(|config| Array::new(&config.array, None));
            async move {
                let Ok(array) = array else { return Records::default() };
                read_array(array).await.unwrap_or_default()
            }
        })
    }
}

async fn read_array(array: Array) -> Option<Records> {
    // These notices belong to no cluster. An upgrade needs them while the marker is still an earlier version's.
    let notices = Notices::of_no_cluster(array);
    let issued = notices.certificates().await.ok()?.iter().filter_map(|it| Some(Holding::parse(it)?.serial)).collect();
    Some(Records { issued, revoked: notices.revocations().await.ok()?.into_iter().collect() })
}

/// The service `blockpool-etcd` copies etcd's lists there.
pub fn on_own_disk(managed: Managed) -> Register {
    Register::new(move || {
        let managed = managed.clone();
        let read = move || Records { issued: managed.issued_serials(), revoked: managed.revoked().unwrap_or_default() };
        async { tokio::task::spawn_blocking(read).await.unwrap_or_default() }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_records_are_read_under_the_previews_marker() {
        let folder = tempfile::tempdir().unwrap();
        let hidden = folder.path().join(".blockpool");
        std::fs::create_dir_all(hidden.join("notices/certificates")).unwrap();
        std::fs::write(hidden.join("notices/certificates/0a.hv1"), "").unwrap();
        std::fs::write(hidden.join("marker"), r#"{"version":3,"cluster":1}"#).unwrap();
        let array = Array::new(&ArrayConfig::Files { directory: folder.path().into(), fence: None }, None);
        assert_eq!(read_array(array).await.unwrap().issued, ["0a".parse().unwrap()].into());
    }
}
