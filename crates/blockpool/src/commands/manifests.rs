//! Keeping each disk's newest manifest in step with its record.

use anyhow::{Context, Result, bail};
use blockpool_array::Array;
use blockpool_array::manifests::{self, DiskManifest, Manifest, ManifestName, Newest, Origin, Unreadable};
use blockpool_block::VolumeId;
use blockpool_cluster::etcd::Etcd;
use blockpool_log::{CloneOrigin, Record};

/// What the array must say of the disk with this record.
pub(super) fn describe(record: &Record) -> Result<Manifest> {
    let origin = |CloneOrigin { image, linked }| Origin { image: image.id, volume: image.volume, linked };
    Ok(Manifest::Disk(DiskManifest {
        id: record.id,
        volume: record.volume.clone(),
        redo_log: record.redo_log.clone().with_context(|| format!("disk {} has no redo log", record.volume))?,
        origin: record.origin.clone().map(origin),
        write_through: record.write_through,
        durable_flush: record.durable_flush,
    }))
}

/// Writes and flushes a manifest that describes the disk's present record with `change` applied. It fails if the disk
/// has been deleted. After swapping the record, call this with no change, which leaves the two equal whatever raced.
///
/// It writes even if the newest manifest is right already. That takes the number which a paused command would use for
/// an older record.
pub(super) async fn update_manifest(
    etcd: &Etcd,
    array: &Array,
    disk: &Record,
    change: impl Fn(&mut Record),
) -> Result<()> {
    loop {
        // The manifest is read before the record, so whoever writes a later number has read a later record.
        let name = next_name(array, disk.volume.id).await?;
        let record = etcd.record(disk.id).await?.map(|stored| stored.record);
        let mut record = record
            .filter(|record| !record.deleted)
            .with_context(|| format!("disk {} has been deleted", disk.volume))?;
        change(&mut record);
        if manifests::write(array, name, &describe(&record)?).await?
            && next_name(array, disk.volume.id).await? <= name.next()
        {
            return Ok(());
        }
        let_rivals_finish().await;
    }
}

/// Commands that undo each other's step and try again at once can stay in step for ever.
pub(super) async fn let_rivals_finish() {
    tokio::time::sleep(std::time::Duration::from_millis(rand::random_range(0..100))).await;
}

/// A damaged manifest is superseded like any other, since etcd has all that it said.
pub(super) async fn next_name(array: &Array, volume: VolumeId) -> Result<ManifestName> {
    match manifests::newest(array, volume).await? {
        None => Ok(manifests::prepare_first(array, volume).await?),
        Some(Newest { name, content: Err(newer @ Unreadable::UnknownFormat(_)) }) => bail!("{name} {newer}"),
        Some(newest) => Ok(newest.name.next()),
    }
}
