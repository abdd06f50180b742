//! The upgrade of a drained and stopped cluster of version 0.2.0 (D14).
//!
//! It checks every disk, locks the old programs out of etcd and the array, converts each disk, and lets the new programs
//! in. A disk's folder appears whole or not at all, and only then are its old files moved aside. So a run that follows an
//! interrupted one finds each disk whole in one of the two formats.

use super::first_floor;
use super::old_disk::OldDisk;
use super::survey::{self, BLOCKS_PER_READ, LostEtcd, MEMBERS_END_WITHIN, Surveyed};
use crate::folders::{Backup, CheckedImage, NewFolder, Reader, Storage, make_folder};
use crate::names::manifests::next_name;
use crate::{Bars, Operator, first_failure, notice, some_of};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::{self, Manifest, Unreadable};
use blockpool_array::{Array, ArrayConfig, DISKS_FOLDER, MarkerFile, identity_link};
use blockpool_block::{BLOCK_BYTES, Block, DiskRecord, Folder, FolderOp, FolderReply, Volume};
use blockpool_cluster::etcd::OldEtcd;
use blockpool_cluster::tls::CA_FILE;
use blockpool_config::Config;
use blockpool_disk::Head;
use blockpool_store::{Description, Home, Io, Purpose};
use futures::{StreamExt, stream};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

/// Inside the array's folder.
const ASIDE: &str = "_blockpool-0.2.0";
/// Each holds a batch of 64 MiB, and its compressed copy.
const DISKS_AT_ONCE: usize = 8;

pub async fn upgrade(config: &Config, lost_etcd: LostEtcd, bars: Bars) -> Result<()> {
    let ArrayConfig::Files { directory: folder, .. } = &config.array else {
        let operator = Operator::connect(config).await;
        return operator.context("only the floor of a lab with the stand-in array can be raised")?.raise_floor().await;
    };
    let marker = MarkerFile::lock(folder)?;
    let (array, old) = (Array::new(&config.array, Some(marker.cluster())), Storage::Backup(Backup::open(folder)?));
    // `blockpool init --recover` sets a new machine up only once the array has this version's format.
    let is_set_up = config.tls.dir.join(CA_FILE).try_exists().unwrap_or(true);
    ensure!(
        is_set_up || lost_etcd != LostEtcd::Refuse,
        "{} has no certificate to ask etcd with; run this on one of the site's hosts, or if only the array is left add \
         --without-etcd",
        config.tls.dir.display()
    );
    let mut etcd = if is_set_up { old_etcd(config).await? } else { None };
    let disks = match &etcd {
        Some(etcd) if etcd.cluster()?.is_some() => survey::by_etcd(etcd, folder, marker.cluster())?,
        None if has_only_folders(&marker, folder)? => {
            return match is_set_up {
                true => first_floor::upgrade(config, folder, &marker, lost_etcd).await,
                false => {
                    first_floor::upgrade_array_alone(config, folder, &marker, "Run `blockpool init --recover`.").await
                }
            };
        }
        _ if let LostEtcd::TrustArray { is_of_one_instant } = lost_etcd => {
            survey::by_manifests(folder, marker.cluster(), is_of_one_instant)?
        }
        _ => bail!(
            "etcd doesn't have this array's cluster of version 0.2.0, so nothing shows whether its disks were drained; \
             check the [etcd] section, or if that etcd is lost add --without-etcd"
        ),
    };
    let FolderReply::Folders(made) = old.folder(FolderOp::ListFolders, Purpose::Upkeep).await? else {
        bail!("a listing has got the wrong kind of answer");
    };
    let is_made = |it: &Surveyed| made.contains(&Folder::Disk(it.disk.id()));
    let has_begun = marker.is_for_folders() && etcd.as_ref().is_none_or(OldEtcd::has_begun);
    if !has_begun {
        ensure_none_is_left_over(folder, disks.iter().filter(|it| is_made(it)))?;
    }
    let unmade = Vec::from_iter(disks.iter().filter(|it| !is_made(it)));
    survey::ensure_are_whole(folder, &unmade).await?;
    ensure_has_room(folder, &unmade)?;

    if let Some(etcd) = &mut etcd {
        etcd.begin().await?;
    }
    let bar = bars.disks("upgrading", disks.len());
    let convert = async |surveyed: &Surveyed| {
        let disk = &surveyed.disk;
        let head = if is_made(surveyed) { old.head(disk.id()).await? } else { make(&array, surveyed, folder).await? };
        move_aside(folder, disk).context("can't move its old files aside")?;
        describe(&array, disk).await.map(|record| (record, head)).inspect(|_| bar.inc(1))
    };
    let convert = async |it| convert(it).await.with_context(|| format!("can't upgrade disk {}", it.disk.volume));
    let rest = async {
        marker.raise()?;
        super::released::note_released_volumes(&array, folder).await;
        let conversions = stream::iter(Vec::from_iter(disks.iter().map(convert))).buffer_unordered(DISKS_AT_ONCE);
        let mut converted = Vec::new();
        first_failure(conversions.map(|result| result.map(|disk| converted.push(disk))).collect().await)?;
        let has_cluster = etcd.as_ref().map(OldEtcd::cluster).transpose()?.flatten().is_some();
        if let Some(etcd) = etcd {
            etcd.finish(if has_cluster { &converted } else { &[] }).await?;
        }
        super::floor::skip_first_floor(config, marker.cluster(), has_cluster).await;
        anyhow::Ok(if has_cluster { "Start the daemons." } else { "Run `blockpool recover` with an empty etcd." })
    };
    let next = rest.await.context("the upgrade is unfinished, and must be run again")?;
    notice(&format!("Upgraded disks: {}. {next}", disks.len()));
    if folder.join(ASIDE).exists() {
        notice(&format!("Nothing needs {} any more, and it is yours to delete.", folder.join(ASIDE).display()));
    }
    Ok(())
}

async fn old_etcd(config: &Config) -> Result<Option<OldEtcd>> {
    let (credentials, began) = (config.credentials()?, Instant::now());
    loop {
        let etcd = OldEtcd::read(&config.etcd.urls()?, &credentials).await?;
        if !etcd.as_ref().is_some_and(OldEtcd::has_members) || began.elapsed() > MEMBERS_END_WITHIN {
            return Ok(etcd);
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

fn has_only_folders(marker: &MarkerFile, folder: &Path) -> Result<bool> {
    let has_old_disk =
        manifests::all_in(folder)?.iter().any(|it| matches!(it.content, Err(Unreadable::NotUpgraded(_))));
    Ok(marker.is_for_folders() && !has_old_disk)
}

/// A run makes folders only once it has locked the old programs out. So these are from an upgrade that was undone, and
/// the old programs may have written to the disks since.
fn ensure_none_is_left_over<'a>(folder: &Path, made: impl Iterator<Item = &'a Surveyed>) -> Result<()> {
    let in_both_formats = made.filter(|it| identity_link(folder, it.disk.redo_log.id).exists());
    let names = Vec::from_iter(in_both_formats.map(|it| &it.disk.volume.name));
    ensure!(
        names.is_empty(),
        "an upgrade that was undone has left copies of {}, which lack what was written since; move {DISKS_FOLDER} and \
         {ASIDE} out of {}, and run this again",
        some_of(&names),
        folder.display()
    );
    Ok(())
}

/// With room for the clones that are copied at once, deleting what has been moved aside always lets the upgrade go on.
fn ensure_has_room(folder: &Path, disks: &[&Surveyed]) -> Result<()> {
    const STAT_BLOCK_BYTES: u64 = 512;
    /// For a disk's folder and its manifest, and once more for the marker.
    const BYTES_PER_DISK: u64 = 256 << 10;
    const FILES_PER_DISK: u64 = 16;
    /// Headers and the map take less than this part of a clone's blocks.
    const OVERHEAD_DIVISOR: u64 = 16;
    let linked = disks.iter().filter(|it| it.disk.is_linked).map(|it| identity_link(folder, it.disk.volume.id));
    let mut sizes = linked.map(|it| Ok(it.metadata()?.blocks() * STAT_BLOCK_BYTES)).collect::<Result<Vec<_>>>()?;
    sizes.sort_unstable();
    let (copied, count) = (sizes.iter().rev().take(DISKS_AT_ONCE).sum::<u64>(), disks.len() as u64 + 1);
    let (bytes, files) = (copied + copied / OVERHEAD_DIVISOR + count * BYTES_PER_DISK, count * FILES_PER_DISK);
    let space = rustix::fs::statvfs(folder)?;
    // A file system with no limit on files reports none at all.
    let has_room =
        space.f_bavail.saturating_mul(space.f_frsize) >= bytes && (space.f_files == 0 || space.f_favail >= files);
    ensure!(has_room, "the upgrade needs {} of free space on the array, in {files} files", bytesize::ByteSize(bytes));
    Ok(())
}

/// A volume that holds the whole disk is adopted, and needs no image.
fn new_description(disk: &OldDisk) -> Description {
    let old = disk.description();
    let adopted = old.home.clone().map(|home| Home { adopted: 0..old.blocks(), ..home });
    if disk.is_linked { old } else { Description { origin: None, home: adopted, ..old } }
}

async fn make(array: &Array, Surveyed { disk, may_have_leftovers, .. }: &Surveyed, folder: &Path) -> Result<Head> {
    array.folder(FolderOp::RemoveFolder { folder: Folder::Draft(disk.id()) }).await?;
    if !disk.is_linked && !may_have_leftovers {
        return make_folder(array, disk.id(), new_description(disk), disk.switches).await;
    }
    let old = Storage::Backup(Backup::open(folder)?);
    let (content, mut new) = (disk.open(&old).await?, NewFolder::begin(array, disk.id(), new_description(disk)).await?);
    let image = CheckedImage::open_if_any(&old, disk.image.as_ref().filter(|_| !disk.is_linked)).await?;
    let (mut reader, mut done) = (Reader::new(&old, content.pieces(), image), 0);
    while let Some(blocks) = reader.next().await {
        for run in blocks.chunk_by(|a, b| a.0.end == b.0.start) {
            let range = run[0].0.start..run[run.len() - 1].0.end;
            let mut held = Vec::new().into_iter();
            if !disk.is_linked {
                hide_leftovers(&old, &disk.volume, done..range.start, &mut new).await?;
                (done, held) = (range.end, old.blocks(&disk.volume, range).await?.into_iter());
            }
            for (range, block) in run {
                let block = block.clone()?;
                if held.next().is_none_or(|held| held.fingerprint() != block.fingerprint()) {
                    new.write(range.clone(), block).await?;
                }
            }
        }
    }
    if !disk.is_linked {
        hide_leftovers(&old, &disk.volume, done..disk.description().blocks(), &mut new).await?;
    }
    new.publish(disk.switches).await
}

/// For a range in which the disk is zeros.
async fn hide_leftovers(
    old: &Storage,
    volume: &Volume,
    mut range: std::ops::Range<u64>,
    new: &mut NewFolder,
) -> Result<()> {
    const BLOCK: u64 = BLOCK_BYTES as u64;
    while let Some(data) = old.next_data(volume, range.start * BLOCK).await?.filter(|at| at / BLOCK < range.end) {
        let read = data / BLOCK..range.end.min(data / BLOCK + BLOCKS_PER_READ);
        if !old.blocks(volume, read.clone()).await?.iter().all(Block::is_zero) {
            new.write(read.clone(), Block::ZERO).await?;
        }
        range.start = read.end;
    }
    Ok(())
}

/// A file has its name and a hidden one. The hidden one goes last, since it shows whose the name is.
fn move_aside(folder: &Path, disk: &OldDisk) -> io::Result<()> {
    let (aside, sync) = (folder.join(ASIDE), |folder: &Path| File::open(folder)?.sync_all());
    fs::create_dir_all(&aside)?;
    for volume in [&disk.redo_log].into_iter().chain(disk.is_linked.then_some(&disk.volume)) {
        let (hidden, name) = (identity_link(folder, volume.id), folder.join(&*volume.name));
        if !hidden.try_exists()? {
            continue;
        }
        if name.try_exists()? && name.metadata()?.ino() == hidden.metadata()?.ino() {
            fs::remove_file(&name)?;
        }
        sync(folder)?;
        fs::rename(&hidden, aside.join(&*volume.name))?;
        sync(&aside).and(hidden.parent().map_or(Ok(()), sync))?;
    }
    _ = fs::remove_dir(folder.join(format!(".blockpool/bins/{}", disk.redo_log.id)));
    Ok(())
}

async fn describe(array: &Array, disk: &OldDisk) -> Result<DiskRecord> {
    let Description { size_bytes, origin, home, .. } = new_description(disk);
    let (name, home) = (disk.volume.name.clone(), home.map(|home| home.volume));
    let record = DiskRecord::new(disk.id(), name, size_bytes, origin, home);
    let manifest = Manifest::Disk(record.clone());
    if manifests::newest(array, record.identity()).await?.is_none_or(|it| it.content.as_ref() != Ok(&manifest)) {
        let name = next_name(array, record.identity()).await?;
        ensure!(manifests::write(array, name, &manifest).await?, "a command of version 0.2.0 has just written {name}");
    }
    Ok(record)
}
