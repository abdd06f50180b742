//! The upgrade from 0.3.0 or its preview. All that they have stored is read as it is, so this only locks their programs out
//! of etcd and the array. They would take a new head for damage.

use super::floor::skip_first_floor;
use super::released::note_released_volumes;
use super::survey::{LostEtcd, MEMBERS_END_WITHIN, ensure_daemons_have_stopped};
use crate::{Operator, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Array, MarkerFile};
use blockpool_cluster::etcd::Etcd;
use blockpool_config::Config;
use std::path::Path;
use std::time::{Duration, Instant};

/// For an array whose disks are all folders. Where both etcd and the array have the first floor, this raises it.
pub(super) async fn upgrade(config: &Config, folder: &Path, marker: &MarkerFile, lost_etcd: LostEtcd) -> Result<()> {
    let etcd = Etcd::connect(&config.etcd.urls()?, &config.credentials()?).await?;
    let Some((cluster, floor)) = etcd.floor().await? else {
        ensure!(
            lost_etcd != LostEtcd::Refuse || marker.is_raised(),
            "etcd doesn't have this array's cluster; check the [etcd] section, or if that etcd is lost add --without-etcd"
        );
        return upgrade_array_alone(config, folder, marker, "Run `blockpool recover`.").await;
    };
    ensure!(cluster == marker.cluster(), "{} is another cluster's array; check the mount", folder.display());
    if floor > 0 && marker.is_raised() {
        return Operator::connect(config).await?.raise_floor().await;
    }
    let began = Instant::now();
    while let Some(host) = etcd.members().await?.first() {
        ensure!(began.elapsed() < MEMBERS_END_WITHIN, "{} still runs; stop blockpool on every host", host.name);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    // A daemon that is paused or cut off from etcd is no member.
    ensure_daemons_have_stopped(folder, cluster)?;
    if !etcd.set_first_floor(cluster).await? {
        bail!("a daemon has just started; stop blockpool on every host");
    }
    let unfinished = "the upgrade is unfinished, and must be run again";
    etcd.note_old_contents().await.context(unfinished)?;
    raise_marker(config, folder, marker).await.context(unfinished)?;
    skip_first_floor(config, cluster, true).await;
    notice("The site is upgraded. Start the daemons.");
    if config.etcd.managed.is_some() {
        notice(
            "Then restart blockpool-etcd on one host at a time. Until then it can't replace a member or learn of revocations.",
        );
    }
    Ok(())
}

pub(super) async fn upgrade_array_alone(config: &Config, folder: &Path, marker: &MarkerFile, next: &str) -> Result<()> {
    if marker.is_raised() {
        notice("The array has this version's format already.");
        return Ok(());
    }
    ensure_daemons_have_stopped(folder, marker.cluster())?;
    raise_marker(config, folder, marker).await?;
    skip_first_floor(config, marker.cluster(), false).await;
    notice(&format!("The array is upgraded. {next}"));
    Ok(())
}

async fn raise_marker(config: &Config, folder: &Path, marker: &MarkerFile) -> Result<()> {
    marker.raise().context("can't write the array's marker")?;
    if !marker.has_noted_releases() {
        note_released_volumes(&Array::new(&config.array, Some(marker.cluster())), folder).await;
    }
    Ok(())
}
