//! Has records name the logs that daemons have saved as they ended without etcd (R29). Any daemon or command may do that.

use crate::saved_files::{Kind, SavedFile};
use anyhow::Result;
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_block::{ClusterId, DiskId, Map};
use blockpool_cluster::etcd::Etcd;
use blockpool_log::{Record, Revised};
use futures::{StreamExt, TryStreamExt, stream};

const SWAPS_AT_ONCE: usize = 64;

/// The files of this cluster's daemons that have ended.
pub async fn list(array: &Array, cluster: ClusterId) -> Result<Vec<SavedFile>> {
    let files = Notices::partings(array).await?.into_iter().filter_map(|name| SavedFile::parse(&name));
    Ok(files.filter(|file| file.cluster == cluster).collect())
}

fn is_named_in(file: &SavedFile, record: &Record) -> bool {
    record.parting_logs.iter().any(|log| log.file == file.volume)
}

/// Whether the file's daemon held some of the disk's log, or may have gathered it for a takeover.
pub fn may_serve(file: &SavedFile, record: &Record) -> bool {
    let Kind::Parting { host } = file.kind else { return false };
    let has_owned = record.owner == Some(host) || record.former_owners.iter().any(|former| former.host == host);
    is_named_in(file, record) || record.relies_on(host) || has_owned && !record.segments.is_empty()
}

/// Gives the records that it has changed. A file that can't be read fails it, but only after the others are named.
pub async fn name_in_records(etcd: &Etcd, array: &Array, files: &[SavedFile]) -> Result<Vec<Revised>> {
    let records = if files.is_empty() { Vec::new() } else { etcd.records().await? };
    let (mut offers, mut failure) = (Map::<DiskId, Vec<_>>::default(), Ok(()));
    for file in files {
        if records.iter().any(|stored| may_serve(file, &stored.record) && !is_named_in(file, &stored.record)) {
            match file.with_advice(array, file.index(array).await).await {
                Ok(index) => (index.into_iter().flat_map(|index| index.logs))
                    .for_each(|(head, start)| offers.entry(head.disk).or_default().push((head, &file.volume, start))),
                Err(error) => failure = Err(error),
            }
            _ = array.close(&[file.volume.to_string()]).await;
        }
    }
    let name = async |mut stored: Revised| {
        let (logs, first) = (offers.get(&stored.record.id).map_or(&[][..], Vec::as_slice), stored.revision);
        loop {
            let mut record = stored.record.clone();
            if logs.iter().filter(|(head, file, start)| head.name_in(&mut record, file, *start)).count() == 0 {
                return anyhow::Ok((stored.revision != first).then_some(stored));
            }
            let Some(later) = etcd.swap(stored.revision, &record).await? else { return Ok(None) };
            stored = later;
        }
    };
    let swaps = Vec::from_iter(records.into_iter().map(name));
    let named: Vec<_> = stream::iter(swaps).buffer_unordered(SWAPS_AT_ONCE).try_collect().await?;
    failure.map(|()| named.into_iter().flatten().collect())
}
