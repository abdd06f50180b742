//! From the daemons' files to one saved log for each disk, and the end of those files (R27).

use super::inventory::read_manifests;
use crate::commands::Operator;
use crate::commands::redo_logs::inspect;
use crate::parting_logs;
use crate::saved_files::{Kind, SavedFile, UNKNOWN};
use anyhow::{Context, Result, bail};
use blockpool_array::Array;
use blockpool_array::manifests::{DiskManifest, Manifest};
use blockpool_array::notices::{Answer, Notices, Request};
use blockpool_block::{BlockAddr, ClusterId, DiskId, Incarnation, VolumeId};
use blockpool_cluster::etcd::Rebuild;
use blockpool_log::Record;
use blockpool_log::redo::Damage;
use blockpool_log::saved::{Content, Head, Seen, choose_beyond};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tokio::time::timeout;

/// Each of those disks' logs is in memory.
const FILES_AT_ONCE: usize = 16;
/// For each step of tidying, which must not hold up the command that does it on the side.
const TIDY_WITHIN: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Merged {
    /// The daemons' files in which no damage was found, each by its request to stop and its host.
    pub sound_files: BTreeSet<(u64, String)>,
    /// The least N that a daemon had.
    pub replicas: Option<usize>,
    pub has_damage: bool,
    /// Some disk is known to lose writes.
    pub has_gaps: bool,
    pub problems: Vec<String>,
}

#[derive(Default)]
struct Offers<'a> {
    seen: Vec<Seen>,
    heads: Vec<Head>,
    places: Vec<(&'a SavedFile, Option<BlockAddr>)>,
    /// The files of daemons that have gone back to work since, and have not saved their logs again.
    outdated: Vec<VolumeId>,
    /// What earlier runs have made of the same files.
    earlier: Vec<&'a SavedFile>,
    /// The daemons' files in which this disk's log is damaged.
    damaged: Vec<&'a SavedFile>,
    has_gap: bool,
}

/// Call after the daemons have been told to end, and before the marker is replaced. So no file counts that a daemon
/// finishes when the next cluster runs.
pub async fn merge(array: &Array, rebuild: &Rebuild, notices: &Notices) -> Result<Merged> {
    let (cluster, ended) = (notices.cluster(), notices.ended_stops().await?);
    let mut files = SavedFile::list_with_remains(array).await?;
    files.retain(|file| file.cluster == cluster);
    let parted = parting_logs::list(array, cluster).await?;
    // So none of those files is a later run's.
    rebuild.confirm().await?;

    let mut went_on = BTreeSet::new();
    for &stop in &ended {
        let answers = notices.answers(Request::Stop(stop)).await?.into_iter();
        went_on.extend(answers.filter(|(_, answer)| *answer == Answer::HasEtcd).map(|(host, _)| (stop, host)));
    }
    let (mut by_disk, mut sound, mut merged) = (BTreeMap::<DiskId, Offers>::new(), BTreeMap::new(), Merged::default());
    for file in &files {
        match file.kind {
            Kind::Disk { id, .. } => by_disk.entry(id).or_default().earlier.push(file),
            Kind::Host { stop } if !ended.contains(&stop) => {}
            Kind::Parting { .. } if parted.iter().all(|posted| posted.volume != file.volume) => {}
            Kind::Host { .. } | Kind::Parting { .. } => {
                file.ensure_is_no_copy(array).await?;
                let Some(index) = file.with_advice(array, file.index(array).await).await? else {
                    merged.has_damage |= file.is_finished(array).await?;
                    continue;
                };
                let mut is_outdated = false;
                if let Kind::Host { stop } = file.kind {
                    is_outdated = went_on.contains(&(stop, index.host.clone()));
                    sound.insert(file.volume.id, (stop, index.host));
                }
                merged.replicas = Some(index.replicas.min(merged.replicas.unwrap_or(usize::MAX)));
                index.seen.into_iter().for_each(|seen| by_disk.entry(seen.disk).or_default().seen.push(seen));
                for (head, start) in index.logs {
                    let offers = by_disk.entry(head.disk).or_default();
                    // A daemon that has saved twice may have left both files, and of equal logs the last is chosen.
                    let place = offers.heads.partition_point(|other| other.last <= head.last);
                    offers.heads.insert(place, head);
                    offers.places.insert(place, (file, start));
                    offers.outdated.extend(is_outdated.then_some(file.volume.id));
                }
            }
        }
    }
    by_disk.retain(|_, offers| offers.heads.iter().any(|head| head.last.is_some()) || !offers.earlier.is_empty());
    let mut disks = BTreeMap::new();
    for newest in if by_disk.is_empty() { Vec::new() } else { read_manifests(array).await? } {
        if let Ok(Manifest::Disk(disk)) = newest.content {
            disks.insert(disk.id, disk);
        }
    }
    let keep = by_disk.iter_mut().map(|(id, offers)| offers.keep(array, rebuild, cluster, (*id, disks.get(id))));
    let problems: Vec<_> = stream::iter(Vec::from_iter(keep)).buffer_unordered(FILES_AT_ONCE).try_collect().await?;
    for offers in by_disk.values() {
        merged.has_gaps |= offers.has_gap;
        merged.has_damage |= !offers.damaged.is_empty();
        offers.damaged.iter().for_each(|file| drop(sound.remove(&file.volume.id)));
    }
    Ok(Merged { sound_files: sound.into_values().collect(), problems: problems.concat(), ..merged })
}

impl Offers<'_> {
    /// Makes the disk's file, in the place of any that an earlier run has left and may not have flushed. Gives what the
    /// operator must know.
    async fn keep(
        &mut self,
        array: &Array,
        rebuild: &Rebuild,
        cluster: ClusterId,
        (id, disk): (DiskId, Option<&DiskManifest>),
    ) -> Result<Vec<String>> {
        let name = disk.map_or_else(|| format!("disk {:016x}", id.0), |disk| disk.volume.to_string());
        let (log, mut problems) = (self.merge(array).await?, Vec::new());
        if self.has_gap {
            problems.push(format!("{name} loses writes, since the hosts that answered had only a part of its log"));
        }
        let mut finished = Vec::new();
        for file in &self.earlier {
            file.ensure_is_no_copy(array).await?;
            match file.with_advice(array, file.is_finished(array).await).await? {
                true => finished.push(file),
                false => file.delete(array).await?,
            }
        }
        let Some(last) = log.last() else { return Ok(problems) };
        let redo_log = disk.map_or(UNKNOWN, |disk| disk.redo_log.id);
        let (file, blocks) = SavedFile::of_disk(cluster, Kind::Disk { id, redo_log, last }, &log);
        let write = async {
            file.write_body(array, &blocks, |_| true).await?;
            // A run that has been overtaken may have found only some of the daemons' files.
            rebuild.confirm().await?;
            anyhow::Ok(file.finish(array, &blocks).await?)
        };
        if let Err(error) = write.await {
            _ = file.delete(array).await;
            return Err(error)
                .with_context(|| format!("can't keep the saved writes of {name}; none is lost, so run this again"));
        }
        for earlier in finished {
            if matches!(earlier.kind, Kind::Disk { last: its_last, .. } if its_last <= last) {
                earlier.delete(array).await?;
            }
        }
        if redo_log == UNKNOWN {
            problems.push(format!("{name} has no usable manifest, and its last writes are kept in {}", file.volume));
        }
        Ok(problems)
    }

    /// A damaged log counts as that of a host that is gone.
    async fn merge(&mut self, array: &Array) -> Result<Content> {
        'choice: loop {
            let is_outdated = |number: usize| self.outdated.contains(&self.places[number].0.volume.id);
            let (choice, mut logs) = (choose_beyond(&self.seen, &self.heads, is_outdated), Vec::new());
            for &number in &choice.logs {
                let (file, Some(start)) = self.places[number] else { continue };
                let Some(log) = file.with_advice(array, file.log_at(array, start).await).await? else {
                    self.damaged.push(file);
                    _ = (self.heads.remove(number), self.places.remove(number));
                    continue 'choice;
                };
                logs.push(log);
            }
            self.has_gap = choice.has_gap || !self.damaged.is_empty() && choice.logs.is_empty();
            return Ok(Content::merge(logs));
        }
    }
}

/// Names each disk's newest saved log in its record, whichever recovery has made it. One that a takeover has logged
/// since has nothing above the chain's end. Gives how many disks have one.
pub async fn name_in_records(array: &Array, records: &mut [Record]) -> Result<usize> {
    let mut by_disk = BTreeMap::<DiskId, Vec<SavedFile>>::new();
    for file in SavedFile::list(array).await? {
        if let Kind::Disk { id, .. } = file.kind {
            by_disk.entry(id).or_default().push(file);
        }
    }
    for record in &mut *records {
        let (Some(files), Some(redo_log)) = (by_disk.get(&record.id), &record.redo_log) else { continue };
        let mut ranked = Vec::new();
        for file in files {
            let Some(last) = file.last_of(record.id, redo_log.id) else { continue };
            // One that looks unfinished and has no successor is damaged, so its disk must wait.
            ranked.push(((last, files.len() > 1 && file.is_finished(array).await.unwrap_or(false)), file));
        }
        if let Some(((last, _), file)) = ranked.into_iter().max_by_key(|(rank, _)| *rank) {
            (record.epoch, record.saved_log) = (last.epoch, Some(file.volume.clone()));
        }
    }
    Ok(records.iter().filter(|record| record.saved_log.is_some()).count())
}

/// The daemons' files of earlier clusters, which have been merged or never counted.
pub async fn remove_hosts_files(array: &Array, present: ClusterId) -> Result<()> {
    let mut files = list_to_remove(array).await?;
    files.retain(|file| file.cluster != present && !matches!(file.kind, Kind::Disk { .. }));
    remove(array, &files).await
}

/// The marker is read after the list, so that a command which was paused finds none of a later cluster's.
async fn list_to_remove(array: &Array) -> Result<Vec<SavedFile>> {
    let files = SavedFile::list_with_remains(array).await?;
    if !files.is_empty() {
        array.probe().await?;
    }
    Ok(files)
}

async fn remove(array: &Array, files: &[SavedFile]) -> Result<()> {
    let delete = async |file: &SavedFile| Ok(timeout(TIDY_WITHIN, file.delete(array)).await??);
    stream::iter(files.iter().map(Ok)).try_for_each_concurrent(FILES_AT_ONCE, delete).await
}

impl Operator {
    /// Removes the saved logs that have been logged or given up, or whose disks are gone. Nothing depends on that.
    /// Call only after a drain of all disks, which shows that the array has not gone back.
    pub async fn tidy_saved_logs(&self) {
        if let Ok(Ok(spent)) = timeout(TIDY_WITHIN, self.spent_files()).await {
            _ = remove(&self.array, &spent).await;
        }
    }

    /// The same at any time. If the array has gone back and etcd has not, a file that the records have no more use for
    /// may be all that has its writes.
    pub(in crate::commands) async fn tidy_saved_logs_with_care(&self) {
        let check = async |file: SavedFile| anyhow::Ok((!self.serves_an_old_redo_log(&file).await?).then_some(file));
        let spent = async {
            let checks = Vec::from_iter(self.spent_files().await?.into_iter().map(check));
            stream::iter(checks).buffer_unordered(FILES_AT_ONCE).try_collect::<Vec<_>>().await
        };
        if let Ok(Ok(spent)) = timeout(TIDY_WITHIN, spent).await {
            _ = remove(&self.array, &Vec::from_iter(spent.into_iter().flatten())).await;
        }
    }

    async fn serves_an_old_redo_log(&self, file: &SavedFile) -> Result<bool> {
        let ids = match file.kind {
            Kind::Disk { id, .. } => vec![id],
            Kind::Host { .. } | Kind::Parting { .. } => {
                let index = file.index(&self.array).await;
                _ = self.array.close(&[file.volume.to_string()]).await;
                let Ok(index) = index else { return Ok(true) };
                index.into_iter().flat_map(|index| index.logs).map(|(head, _)| head.disk).collect()
            }
        };
        for id in ids {
            if let Some(disk) = self.etcd.record(id).await?.filter(|disk| !disk.record.deleted)
                && matches!(inspect(&self.array, &disk.record).await?, Err(Damage::EndsEarly | Damage::Missing))
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn spent_files(&self) -> Result<Vec<SavedFile>> {
        let (mut files, present) = (list_to_remove(&self.array).await?, self.notices.cluster());
        if files.is_empty() {
            return Ok(files);
        }
        let (records, requests) = (self.etcd.records().await?, self.notices.requests().await?);
        let records = BTreeMap::from_iter(records.iter().map(|stored| (stored.record.id, &stored.record)));
        let redo_logs = BTreeSet::from_iter(self.array.list_redo_logs().await?.iter().map(|name| name.id));
        files.retain(|file| match file.kind {
            // A request that has been withdrawn is never ended.
            Kind::Host { stop } => file.cluster != present || !requests.contains(&Request::Stop(stop)),
            Kind::Parting { .. } => {
                file.cluster != present || !records.values().any(|record| parting_logs::may_serve(file, record))
            }
            Kind::Disk { .. } if file.cluster == present => false,
            Kind::Disk { id, redo_log, .. } => match records.get(&id).filter(|record| !record.deleted) {
                Some(record) => record.saved_log.is_none(),
                None => redo_log != UNKNOWN && !redo_logs.contains(&redo_log),
            },
        });
        Ok(files)
    }

    /// Call once a daemon is known to have ended, and before giving up what it held.
    pub(in crate::commands) async fn name_parting_logs(&self) -> Result<()> {
        let files = parting_logs::list(&self.array, self.notices.cluster()).await?;
        parting_logs::name_in_records(&self.etcd, &self.array, &files).await.map(drop)
    }

    /// Fails if the parting logs that this machine can read would do, together with the hosts that are members.
    pub(in crate::commands) async fn ensure_parting_logs_fall_short(
        &self,
        record: &Record,
        is_member: impl Fn(Incarnation) -> bool,
    ) -> Result<()> {
        let mut sound = Record { parting_logs: Vec::new(), ..record.clone() };
        for log in &record.parting_logs {
            if let (Some(start), Some(file)) = (log.start, SavedFile::parse(&log.file.name))
                && file.with_advice(&self.array, file.log_at(&self.array, start).await).await?.is_none()
            {
                continue;
            }
            sound.parting_logs.push(log.clone());
        }
        if !sound.parting_logs.is_empty() && sound.waits_for(is_member).is_empty() {
            bail!(
                "this machine can read the saved writes of disk {}; check its owner's path to the array",
                record.volume
            );
        }
        Ok(())
    }

    /// An owner can't tell damage from its own trouble with the array, which is no reason to give writes up.
    pub(in crate::commands) async fn ensure_saved_log_is_damaged(&self, record: &Record) -> Result<()> {
        let Some(file) = record.saved_log.as_ref().and_then(|file| SavedFile::parse(&file.name)) else { return Ok(()) };
        if file.with_advice(&self.array, file.log_at(&self.array, 0).await).await?.is_some() {
            bail!(
                "this machine can read the saved writes of disk {}; check its owner's path to the array",
                record.volume
            );
        }
        Ok(())
    }
}
