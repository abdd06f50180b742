//! Giving the array to this cluster (R19).

use crate::site::recover::{disk_folders, take_array};
use anyhow::{Result, bail, ensure};
use blockpool_array::notices::Notices;
use blockpool_array::{Array, ArrayConfig, manifests};
use blockpool_block::ClusterId;
use blockpool_cluster::etcd::{Etcd, Succession, Vacancy};
use blockpool_config::Config;

/// Writes the marker. It never gives another cluster's images and disks to this one, which is for
/// `blockpool recover` to do.
pub async fn init_array(config: &Config, take_over: bool) -> Result<()> {
    let etcd = Etcd::connect_patiently(&config.etcd.urls()?, &config.credentials()?).await?;
    if !take_over {
        ensure_is_not_bare(config)?;
    }
    Array::new(&config.array, None).check_mount().await?;
    if let Some(succession) = Vacancy::find(&etcd).await?.and_then(|vacancy| vacancy.unfinished) {
        put_marker_back_amid(succession, &Array::new(&config.array, None)).await?;
    }
    let ours = etcd.cluster().await?;
    // Every run proposes the same identity, so a run that follows an interrupted one knows the marker for its own.
    let cluster = ours.unwrap_or(ClusterId(etcd.identity_number()));
    let array = Array::new(&config.array, Some(cluster));
    ensure!(
        !Notices::new(array.clone(), cluster).has_ended().await?,
        "this etcd's records are out of date, since the array has passed to a later cluster; see docs/recovery.md"
    );
    if ours.is_none() && array.read_marker().await?.is_none() {
        put_lost_marker_back(&array).await?;
    }
    match (array.read_marker().await?, ours) {
        (Some(other), _) if other != cluster => {
            let theirs = Array::new(&config.array, Some(other));
            ensure_empty(&theirs).await?;
            ensure!(take_over, "the array is empty, but belongs to another cluster; if that is gone, add --take-over");
            Notices::new(theirs, other).call().await?;
            take_array(&config.array, Succession { old: other, new: cluster }).await?;
        }
        (None, Some(_)) if !take_over => {
            bail!("this cluster has an array, and its marker is not here; mount it, or add --take-over if it is lost")
        }
        _ => array.write_marker(cluster, None).await?,
    }
    // An array that had lost its marker keeps the new one, which `blockpool recover` needs.
    if ours.is_none() {
        ensure_empty(&array).await?;
        crate::upgrade::keep_own_floor(&Notices::new(array.clone(), cluster)).await?;
    }
    array.prepare().await?;
    if take_over {
        etcd.forget_visits().await?;
    }
    let named = etcd.name_cluster(cluster).await?;
    ensure!(named == cluster, "another `blockpool array init` ran meanwhile; run this one again");
    Ok(())
}

/// `blockpool init` puts the authority on the array first. A cluster without it could never take a host in.
fn ensure_is_not_bare(config: &Config) -> Result<()> {
    let (Some(_), ArrayConfig::Files { directory, .. }) = (&config.etcd.managed, &config.array) else { return Ok(()) };
    ensure!(
        std::fs::read_dir(directory)?.flatten().any(|entry| entry.file_name() != "lost+found"),
        "this folder is empty, and lacks the site's certificate authority; check the mount, or for a new cluster stop \
         both services on each host, move /var/lib/blockpool and /etc/blockpool/tls away, and run `blockpool init`"
    );
    Ok(())
}

/// Daemons that still run hold writes. They can log those, and hear `blockpool recover`, only under their own marker.
async fn put_lost_marker_back(array: &Array) -> Result<()> {
    match Notices::live_clusters(array).await?[..] {
        [] => Ok(()),
        [cluster] => Ok(array.write_marker(cluster, None).await?),
        _ => bail!(
            "the array's marker is lost, and the array lists daemons of several clusters; remove the folders \
             .blockpool/notices/*.daemons of all but the latest"
        ),
    }
}

/// An interrupted `blockpool recover` can't go on without the marker. A bare mount point has no trace of that run.
async fn put_marker_back_amid(Succession { old, new }: Succession, array: &Array) -> Result<()> {
    if array.read_marker().await?.is_some() {
        return Ok(());
    } else if array.has_successor(old).await? {
        array.write_marker(new, None).await?;
    } else if !Notices::new(array.clone(), old).calls().await?.is_empty() {
        array.write_marker(old, None).await?;
    } else {
        bail!(
            "etcd has an unfinished `blockpool recover`, and this folder has no trace of it; check the mount, or if all \
             of .blockpool is lost, empty etcd once more as docs/recovery.md says, and run this again"
        );
    }
    Ok(())
}

/// A folder shows a disk that has lost its manifest.
async fn ensure_empty(array: &Array) -> Result<()> {
    ensure!(
        manifests::list(array).await?.is_empty() && disk_folders(array).await?.is_empty(),
        "the array has another cluster's images or disks; if that cluster's etcd is lost, run `blockpool recover` \
         with an empty etcd, as docs/recovery.md says"
    );
    Ok(())
}
