//! A host drops a deleted disk's log only once the array shows the delete (R22). Otherwise `blockpool recover` could bring
//! the disk back without its last writes.
//!
//! The command retires the manifest just after its swap. A host that reads the tombstone before that posts a notice. It
//! removes nothing and opens no manifest, so it is never in the command's way.

use anyhow::Result;
use blockpool_array::notices::Notices;
use blockpool_array::{Array, former_names, manifests};
use blockpool_block::Volume;
use blockpool_cluster::etcd::{Etcd, Named};
use blockpool_log::EtcdReply;
use std::time::Duration;
use tokio::time::timeout;

const SHOW_WITHIN: Duration = Duration::from_secs(3);

/// Passes etcd's reply on. A tombstone that the array can't be made to show counts as no reply, so the host asks again.
pub async fn once_on_array(etcd: &Etcd, array: &Array, reply: EtcdReply) -> EtcdReply {
    match &reply {
        EtcdReply::Record(disk) if disk.record.deleted => {
            match timeout(SHOW_WITHIN, show_delete(etcd, array, &disk.record.volume)).await {
                Ok(Ok(())) => reply,
                _ => EtcdReply::Unknown,
            }
        }
        _ => reply,
    }
}

async fn show_delete(etcd: &Etcd, array: &Array, volume: &Volume) -> Result<()> {
    // The claim ends only after the retirement. A disk that is released has been drained.
    let named = etcd.name(&volume.name).await?.map(|found| found.named);
    let is_claimed = matches!(named, Some(Named::Claimed(claim)) if claim.volume == volume.id && claim.delete_volume);
    if !is_claimed || manifests::is_retired(array, volume.id).await? {
        return Ok(());
    }
    let Some(cluster) = etcd.cluster().await? else { anyhow::bail!("etcd has no cluster") };
    former_names::remember(array, &volume.name, false).await?;
    Ok(Notices::new(array.clone(), cluster).post_deleted(volume.id).await?)
}
