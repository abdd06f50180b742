//! The upgrade from the preview of 0.3.0. All that it has stored is read as it is, so only the marker changes. That locks
//! its programs out, which would take a new head for damage.

use super::released::note_released_volumes;
use super::survey::{LostEtcd, MEMBERS_END_WITHIN, ensure_daemons_have_stopped};
use crate::commands::notice;
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Array, MarkerFile};
use blockpool_cluster::etcd::{Etcd, EtcdError};
use blockpool_config::Config;
use std::path::Path;
use std::time::{Duration, Instant};

/// Fails unless etcd allows the upgrade. Gives the operator's step after it.
pub(super) async fn ask_etcd(
    config: &Config,
    folder: &Path,
    marker: &MarkerFile,
    lost_etcd: LostEtcd,
) -> Result<&'static str> {
    let (etcd, began) = (Etcd::connect(&config.etcd.urls()?, &config.credentials()?).await?, Instant::now());
    while let Some(host) = etcd.members().await?.first() {
        ensure!(began.elapsed() < MEMBERS_END_WITHIN, "{} still runs; stop blockpool on every host", host.name);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Ok(match etcd.cluster().await {
        Ok(Some(cluster)) if cluster == marker.cluster() => "Start the daemons.",
        Ok(Some(_)) => bail!("{} is another cluster's array; check the mount", folder.display()),
        Ok(None) | Err(EtcdError::Recovering) => {
            ensure!(
                lost_etcd != LostEtcd::Refuse,
                "etcd doesn't have this array's cluster; check the [etcd] section, or if that etcd is lost add \
                 --without-etcd"
            );
            "Run `blockpool recover`."
        }
        Err(error) => bail!(error),
    })
}

pub(super) async fn upgrade(config: &Config, folder: &Path, marker: &MarkerFile, next: &str) -> Result<()> {
    // A daemon that is paused or cut off from etcd is no member.
    ensure_daemons_have_stopped(folder, marker.cluster())?;
    marker.raise().context("can't write the array's marker")?;
    note_released_volumes(&Array::new(&config.array, Some(marker.cluster())), folder).await;
    notice(&format!("The array is upgraded. {next}"));
    Ok(())
}
