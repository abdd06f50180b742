//! Keeping each disk's newest manifest in step with its record.

use super::{Operator, first_failure, notice};
use anyhow::{Context, Result, bail};
use blockpool_array::Array;
use blockpool_array::manifests::{self, DiskManifest, Manifest, ManifestName, Newest, Origin, Unreadable};
use blockpool_block::VolumeId;
use blockpool_cluster::etcd::Etcd;
use blockpool_log::{CloneOrigin, Record};
use futures::{StreamExt, stream};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::time::timeout;

const MENDS_IN_FLIGHT: usize = 64;
/// Mending must not hold up the drain that does it on the side.
const MEND_WITHIN: Duration = Duration::from_secs(60);

impl Operator {
    /// Gives a new manifest to each disk whose newest is lost, damaged or not as its record. It only warns if it fails.
    pub async fn mend_manifests(&self) {
        let mended = timeout(MEND_WITHIN, self.try_to_mend_manifests()).await;
        if let Err(why) = mended.context("the array doesn't answer").and_then(|mended| mended) {
            eprintln!("blockpool: can't make sure that every disk has a sound manifest: {why:#}");
        }
    }

    async fn try_to_mend_manifests(&self) -> Result<()> {
        let disks = self.etcd.records().await?;
        let listed = BTreeMap::from_iter(manifests::list(&self.array).await?.into_iter().map(|it| (it.volume, it)));
        let records = disks.iter().map(|disk| &disk.record).filter(|it| !it.deleted && it.redo_log.is_some());
        let mends = Vec::from_iter(records.map(|it| self.mend_manifest(it, listed.get(&it.volume.id).copied())));
        first_failure(stream::iter(mends).buffer_unordered(MENDS_IN_FLIGHT).collect().await)
    }

    async fn mend_manifest(&self, record: &Record, listed: Option<ManifestName>) -> Result<()> {
        let found = manifests::read(&self.array, Vec::from_iter(listed)).await?.pop();
        let is_listed = found.as_ref().map(|found| found.name) == listed;
        let found = found.and_then(|found| found.content.ok());
        // A setting that only the manifest has may be one that is being switched on, whose swap is yet to come.
        let keep_switches = |record: &mut Record| {
            if let Some(Manifest::Disk(disk)) = &found {
                if disk.write_through && !record.write_through {
                    (record.write_through, record.unfinished_switch) = (true, Some(0));
                }
                record.durable_flush |= disk.durable_flush;
            }
        };
        let mut expected = record.clone();
        keep_switches(&mut expected);
        if !is_listed || found != Some(describe(&expected)?) {
            update_manifest(&self.etcd, &self.array, record, keep_switches).await?;
            notice(&format!("the manifest of disk {} was not as its record, and is written again", record.volume));
        }
        Ok(())
    }
}

/// What the array must say of the disk with this record.
pub(super) fn describe(record: &Record) -> Result<Manifest> {
    let origin = |CloneOrigin { image, linked }| Origin { image: image.id, volume: image.volume, linked };
    Ok(Manifest::Disk(DiskManifest {
        id: record.id,
        volume: record.volume.clone(),
        redo_log: record.redo_log.clone().with_context(|| format!("disk {} has no redo log", record.volume))?,
        origin: record.origin.clone().map(origin),
        origin_index: record.origin.as_ref().and_then(|origin| origin.image.index),
        write_through: record.write_through,
        has_unfinished_switch: record.unfinished_switch.is_some(),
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
