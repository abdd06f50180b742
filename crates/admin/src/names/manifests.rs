//! Keeping a sound manifest on the array for each disk and image.

use crate::{Operator, first_failure, notice};
use anyhow::{Context, Result, bail};
use blockpool_array::Array;
use blockpool_array::manifests::{self, Manifest, ManifestName, Newest, Unreadable};
use blockpool_block::{DiskRecord, VolumeId};
use blockpool_cluster::etcd::Named;
use futures::{StreamExt, stream};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

const MENDS_IN_FLIGHT: usize = 64;
/// Mending must not hold up the drain that does it on the side.
const MEND_WITHIN: Duration = Duration::from_secs(60);

impl Operator {
    /// Gives a new manifest to each disk or image whose newest is lost, damaged or not as its record. It only warns if
    /// it fails.
    pub async fn mend_manifests(&self) {
        let mended = timeout(MEND_WITHIN, self.try_to_mend_manifests()).await;
        if let Err(why) = mended.context("the array doesn't answer").and_then(|mended| mended) {
            eprintln!("blockpool: can't make sure that every disk and image has a sound manifest: {why:#}");
        }
    }

    async fn try_to_mend_manifests(&self) -> Result<()> {
        let names = self.etcd.names().await?;
        let listed = BTreeMap::from_iter(manifests::list(&self.array).await?.into_iter().map(|it| (it.volume, it)));
        let mends = names.iter().map(|it| self.mend_manifest(&it.named, listed.get(&it.named.identity()).copied()));
        first_failure(stream::iter(Vec::from_iter(mends)).buffer_unordered(MENDS_IN_FLIGHT).collect().await)
    }

    async fn mend_manifest(&self, named: &Named, listed: Option<ManifestName>) -> Result<()> {
        let found = manifests::read(&self.array, Vec::from_iter(listed)).await?.pop();
        let found = found.filter(|it| Some(it.name) == listed).and_then(|it| it.content.ok());
        let what = match (named, found) {
            (Named::Disk(disk), Some(Manifest::Disk(it))) if describes(&it, disk) => return Ok(()),
            // `image index` gives the manifest its digest before the record, so an image's may well differ.
            (Named::Image(_), Some(Manifest::Image(_))) | (Named::Claimed(_), _) => return Ok(()),
            (Named::Disk(disk), _) => format!("disk {}", disk.name),
            (Named::Image(image), _) => format!("image {}", image.volume),
        };
        if self.write_manifest(named).await? {
            notice(&format!("the manifest of {what} was not as its record, and is written again"));
        }
        Ok(())
    }

    /// Makes the manifest name the rollout that the disk waits for, or none, so that a recovery finds it.
    pub(crate) async fn save_rollout(&self, disk: &DiskRecord) -> Result<()> {
        loop {
            let saved = match manifests::newest(&self.array, disk.identity()).await? {
                Some(Newest { content: Ok(Manifest::Disk(manifest)), .. }) => manifest.rollout(),
                _ => None,
            };
            match self.etcd.name(&disk.name).await?.map(|now| now.named) {
                Some(Named::Disk(now)) if now.id == disk.id && now.rollout() != saved => {
                    self.write_manifest(&Named::Disk(now)).await?
                }
                _ => return Ok(()),
            };
        }
    }

    /// False if the record or the manifest has changed meanwhile.
    async fn write_manifest(&self, named: &Named) -> Result<bool> {
        let manifest = match named.clone() {
            Named::Disk(disk) => Manifest::Disk(DiskRecord { holds: Vec::new(), ..disk }),
            Named::Image(image) => Manifest::Image(image),
            Named::Claimed(_) => return Ok(false),
        };
        // The number is taken before etcd is asked, so whatever is removed meanwhile gets no manifest that counts.
        let name = next_name(&self.array, named.identity()).await?;
        let is_named = self.etcd.name(manifest.name()).await?.is_some_and(|now| now.named == *named);
        Ok(is_named && manifests::write(&self.array, name, &manifest).await?)
    }
}

/// A manifest need not follow a reset, a revert or a growth, since the folder has those (D15).
fn describes(manifest: &DiskRecord, disk: &DiskRecord) -> bool {
    let origins = manifest.origin.as_ref().zip(disk.origin.as_ref());
    let home = |disk: &DiskRecord| disk.home.as_ref().map(|home| (home.id, home.name.clone()));
    (&manifest.name, home(manifest), manifest.rollout()) == (&disk.name, home(disk), disk.rollout())
        && origins.is_none_or(|(then, now)| then.id != now.id || then == now)
}

/// A damaged manifest is superseded like any other, since etcd has all that it said.
pub(crate) async fn next_name(array: &Array, volume: VolumeId) -> Result<ManifestName> {
    match manifests::newest(array, volume).await? {
        None => Ok(manifests::prepare_first(array, volume).await?),
        Some(Newest { name, content: Err(newer @ Unreadable::UnknownFormat(_)) }) => bail!("{name} {newer}"),
        Some(newest) => Ok(newest.name.next()),
    }
}
