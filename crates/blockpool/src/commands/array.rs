//! Giving the array to this cluster (R19).

use super::{Operator, notice};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::{Access, Adoption, Array, ArrayConfig, Error};
use blockpool_block::{ClusterId, Volume, VolumeId};

impl Operator {
    /// Writes the marker. Where it is already, this only restores a metadata volume that is missing. Gives
    /// the hosts of another cluster that only the operator's word has fenced.
    pub async fn init_array(&self, config: &ArrayConfig, take_over: bool) -> Result<Vec<String>> {
        let ours = self.etcd.cluster().await?;
        let cluster = ours.unwrap_or_else(|| ClusterId(rand::random()));
        let array = Array::new(config, Some(cluster));
        let mut silent_hosts = Vec::new();
        match (array.read_marker().await?, ours) {
            (Some(found), _) if found == cluster => {}
            (Some(other), _) if take_over => {
                // Before, so that a refusal leaves the marker. And after, since until then a host can open a new session.
                let fence_all = async |array: &Array| array.fence_all().await.context("can't fence the other cluster");
                fence_all(&Array::new(config, Some(other))).await?;
                array.write_marker(cluster, true).await?;
                silent_hosts = fence_all(&array).await?;
            }
            _ if take_over => array.write_marker(cluster, true).await?,
            (None, None) => array.write_marker(cluster, false).await?,
            (Some(_), _) => {
                bail!(
                    "the array belongs to another cluster; if all of that one's hosts are off for good, add --take-over"
                )
            }
            (None, Some(_)) => bail!(
                "this cluster has an array, and its marker is not here; mount it, or add --take-over if it is lost"
            ),
        }
        ensure_metadata(&array).await.context("can't make the metadata volume")?;
        if take_over {
            self.etcd.forget_visits().await?;
        }
        let named = self.etcd.name_cluster(cluster).await?;
        ensure!(named == cluster, "another `blockpool array init` ran meanwhile; run this one again");
        Ok(silent_hosts)
    }
}

async fn ensure_metadata(array: &Array) -> Result<(), Error> {
    let metadata = Volume::metadata();
    let has_name = array.has(&metadata.name).await?;
    match array.sync(&metadata).await {
        // A clone without a bitmap only loses the sharing with its image (R11).
        Err(error) if matches!(error, Error::Gone(_)) || !has_name => make_anew(array, &metadata).await,
        result => result,
    }
}

/// Makes one of blockpool's own volumes, in the place of whatever has its identity. Another file that has its name is
/// moved aside (R26).
pub(super) async fn make_anew(array: &Array, volume: &Volume) -> Result<(), Error> {
    array.delete(&volume.name, volume.id).await?;
    // Nothing says that its content is current.
    if array.has(&volume.name).await? {
        let Adoption { volume: stranger, others } =
            array.adopt(&volume.name, VolumeId(rand::random()), Access::ReadOnly).await?;
        // Another command has just made it.
        if others.contains(&volume.id) {
            return array.release(&stranger.name, stranger.id).await.map(drop);
        }
        let aside = Volume::new(format!("{volume}.{}", stranger.id), VolumeId(rand::random()), stranger.size_bytes);
        array.create_unnamed(&aside, Some(&stranger)).await?;
        array.give_name(&aside).await?;
        array.release(&aside.name, aside.id).await?;
        notice(&format!("a file that had the name {volume} is kept as {aside}"));
        array.delete(&stranger.name, stranger.id).await?;
    }
    array.create(volume).await
}
