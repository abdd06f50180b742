//! Finds the disks of a cluster of version 0.2.0, and refuses one that is not drained and stopped. It changes nothing.

use super::old_disk::{OldDisk, ensure_no_saved_logs};
use super::redo_log::Version;
use crate::folders::{Backup, CheckedImage, Reader, Storage};
use crate::{first_failure, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::{self, Manifest, Newest, Unreadable};
use blockpool_array::{identity_link, lies_outside};
use blockpool_block::{BLOCK_BYTES, ClusterId, Image, Volume};
use blockpool_cluster::etcd::OldEtcd;
use blockpool_disk::Switches;
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use std::collections::HashSet;
use std::path::Path;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// 4 MiB.
pub const BLOCKS_PER_READ: u64 = 1024;
const DISKS_AT_ONCE: usize = 16;
const DRAIN: &str = "with version 0.2.0, run `blockpool drain` until every disk is clean";
use std::time::Duration;

/// A daemon that was killed stays a member until its lease ends.
pub const MEMBERS_END_WITHIN: Duration = Duration::from_secs(15);

/// What to do if etcd doesn't have the old cluster.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum LostEtcd {
    Refuse,
    /// Writes that were only in the hosts' memory are then lost without a word.
    TrustArray {
        is_of_one_instant: bool,
    },
}

pub struct Surveyed {
    pub disk: OldDisk,
    /// After a power cut, the blocks of a volume that its map doesn't list may hold writes that were given up.
    pub may_have_leftovers: bool,
    /// Neither etcd nor the operator says that its redo log is as new as its volume.
    may_have_old_log: bool,
    logged: Version,
}

#[derive(Deserialize)]
enum Name {
    Image(Image),
    Disk(IgnoredAny),
    Claimed(IgnoredAny),
}

#[derive(Deserialize)]
struct Record {
    volume: Volume,
    redo_log: Option<Volume>,
    origin: Option<Origin>,
    #[serde(flatten)]
    switches: Switches,
    has_leftovers: bool,
    deleted: bool,
    epoch: u32,
    writer: Option<Writer>,
    logged: Version,
    segments: Vec<IgnoredAny>,
    leftovers: Vec<IgnoredAny>,
    saved_log: Option<IgnoredAny>,
    lacked_witness: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Origin {
    image: Image,
    linked: bool,
}

#[derive(Deserialize)]
struct Writer {
    epoch: u32,
}

/// No daemon writes to a clean disk before it has changed the disk's record, so one that is paused can do no harm.
pub fn by_etcd(etcd: &OldEtcd, folder: &Path, marked: ClusterId) -> Result<Vec<Surveyed>> {
    let place = folder.display();
    ensure!(etcd.cluster()? == Some(marked), "{place} is another cluster's array; check the mount");
    let visit = etcd.latest_visit()?.map(|visit| folder.join(format!(".blockpool/visits/{:016x}", visit.0)));
    ensure!(visit.is_none_or(|it| it.exists()), "{place} is a copy of the array, and not the one that hosts used last");
    ensure!(!etcd.has_members(), "some daemons still run; drain, and then stop blockpool on every host");
    let mut images = Vec::new();
    for (name, named) in etcd.names()? {
        match named {
            Name::Image(image) => images.push(image),
            Name::Disk(_) => {}
            Name::Claimed(_) => bail!("{name} is half made or removed; with version 0.2.0, see `blockpool status`"),
        }
    }
    let (mut disks, mut undrained) = (Vec::new(), Vec::new());
    for record in etcd.records::<Record>()?.into_iter().filter(|record| !record.deleted) {
        let Record { volume, origin, switches, has_leftovers, logged, .. } = record;
        let is_clean = record.segments.is_empty() && record.epoch == record.writer.map_or(0, |writer| writer.epoch);
        let is_at_rest = record.leftovers.is_empty() && record.saved_log.is_none() && record.lacked_witness.is_none();
        undrained.extend((!is_clean || !is_at_rest).then(|| volume.name.clone()));
        let redo_log = record.redo_log.with_context(|| format!("the record of {volume} is from before 0.2.0"))?;
        let is_linked = origin.as_ref().is_some_and(|origin| origin.linked);
        let image = origin.map(|it| images.iter().find(|image| image.id == it.image.id).cloned().unwrap_or(it.image));
        let disk = OldDisk { volume, redo_log, image, is_linked, switches };
        disks.push(Surveyed { disk, may_have_leftovers: has_leftovers, may_have_old_log: false, logged });
    }
    ensure!(undrained.is_empty(), "not drained: {}; {DRAIN}", some_of(&undrained));
    for Newest { name, content } in manifests::all_in(folder)? {
        let is_known = disks.iter().any(|it| it.disk.volume.id == name.volume);
        ensure!(
            is_known || !matches!(content, Err(Unreadable::NotUpgraded(_))),
            "{name} describes a disk that etcd doesn't have; move the files _manifest.{}.* out of the folder",
            name.volume
        );
    }
    ensure_none_is_overlooked(folder, &disks)?;
    Ok(disks)
}

pub fn ensure_daemons_have_stopped(folder: &Path, marked: ClusterId) -> Result<()> {
    let daemons = folder.join(format!(".blockpool/notices/{marked}.daemons"));
    if daemons.try_exists()?
        && let Some(daemon) = daemons.read_dir()?.next().transpose()?
    {
        bail!(
            "a daemon has not stopped in order; stop it, or if its host has been off or rebooted since, remove {}",
            daemon.path().display()
        );
    }
    Ok(())
}

/// Leaves out the disks that an earlier run has finished.
pub fn by_manifests(folder: &Path, marked: ClusterId, is_of_one_instant: bool) -> Result<Vec<Surveyed>> {
    ensure_daemons_have_stopped(folder, marked)?;
    ensure_no_saved_logs(folder)?;
    let (all, mut disks) = (manifests::all_in(folder)?, Vec::new());
    let image = |it: &Newest| if let Ok(Manifest::Image(image)) = &it.content { Some(image.clone()) } else { None };
    let images = Vec::from_iter(all.iter().filter_map(image));
    for Newest { name, content } in &all {
        match content {
            Ok(_) => {}
            Err(Unreadable::NotUpgraded(old)) => {
                let disk = OldDisk::from_manifest(old, &images).with_context(|| format!("{name} is damaged"))?;
                disks.push(Surveyed {
                    disk,
                    may_have_leftovers: true,
                    may_have_old_log: !is_of_one_instant,
                    logged: Version::default(),
                });
            }
            Err(why) => bail!("{name} {why}; put it back, or move the files _manifest.{}.* away", name.volume),
        }
    }
    ensure_none_is_overlooked(folder, &disks)?;
    Ok(disks)
}

/// Each disk of version 0.2.0 has a redo log. After the upgrade, nothing could read one that was left behind.
fn ensure_none_is_overlooked(folder: &Path, disks: &[Surveyed]) -> Result<()> {
    let known: HashSet<&str> = disks.iter().map(|it| &*it.disk.redo_log.name).collect();
    for entry in folder.read_dir()? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        ensure!(
            !name.starts_with("_redo.") || known.contains(&*name),
            "{name} belongs to a disk that nothing describes; put its manifest back, or to go on without that disk, move \
             that file out of the folder"
        );
    }
    Ok(())
}

/// Reads all that the conversion will, which must not fail once the old programs are locked out.
pub async fn ensure_are_whole(folder: &Path, disks: &[&Surveyed]) -> Result<()> {
    let examine = async |Surveyed { disk, logged, may_have_leftovers, may_have_old_log }: &Surveyed| {
        ensure!(
            identity_link(folder, disk.volume.id).exists() || lies_outside(folder, disk.volume.id)?,
            "the folder lacks its hidden name, as a backup may; use `blockpool disk restore` in a new cluster"
        );
        let storage = &Storage::Backup(Backup::open(folder)?);
        let content = disk.open(storage).await?;
        if let Some(Image { volume, index: None, .. }) = disk.image.as_ref().filter(|_| disk.is_linked) {
            bail!("its image has no index; with version 0.2.0, run `blockpool image index {volume}`");
        }
        let image =
            CheckedImage::open_if_any(storage, disk.image.as_ref().filter(|_| *may_have_leftovers && !disk.is_linked))
                .await?;
        ensure!(content.end() >= *logged, "its redo log ends before writes that were logged, as an old copy would");
        ensure!(content.is_drained(storage).await?, "its volume lacks writes that its redo log has; {DRAIN}");
        if !disk.is_linked && !may_have_leftovers {
            return Ok(());
        }
        let mut reader = Reader::new(storage, content.pieces(), image);
        while let Some(blocks) = reader.next().await {
            for (range, block) in blocks {
                block.with_context(|| unreadable_at(range.start))?;
            }
        }
        // Leftovers lie where the disk has no block.
        let (mut next, end) = (0, if disk.is_linked { 0 } else { disk.description().blocks() });
        while next < end
            && let Some(start) =
                storage.next_data(&disk.volume, next * BLOCK).await?.map(|at| at / BLOCK).filter(|it| *it < end)
        {
            next = end.min(start + BLOCKS_PER_READ);
            storage.blocks(&disk.volume, start..next).await.with_context(|| unreadable_at(start))?;
        }
        ensure!(
            !may_have_old_log || !disk.has_unlisted_data(storage, &content).await?,
            "its volume has writes that its redo log lacks, which were given up after a power cut or copied later; if you \
             know that both are of one instant, add --trust-files, which erases those"
        );
        Ok(())
    };
    let examine = async |it| examine(it).await.with_context(|| format!("can't upgrade disk {}", it.disk.volume));
    let results = Vec::from_iter(disks.iter().copied().map(examine));
    first_failure(stream::iter(results).buffered(DISKS_AT_ONCE).collect().await)
}

fn unreadable_at(block: u64) -> String {
    format!(
        "a read from byte {} on has failed; with version 0.2.0, write there again or delete the disk",
        block * BLOCK
    )
}
