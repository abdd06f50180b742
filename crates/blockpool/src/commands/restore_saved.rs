//! The part of `disk restore` for a snapshot whose last writes are in a saved log, as between `blockpool recover` and the
//! reopen (R27), or in the daemons' files, as amid that command or after a shutdown without etcd (R29).

use crate::saved_files::{Index, Kind, SavedFile, UNKNOWN};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::DiskManifest;
use blockpool_array::{Array, has_successor_in};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Volume};
use blockpool_cluster::etcd::may_have_name;
use blockpool_log::Version;
use blockpool_log::redo::BlockMap;
use blockpool_log::saved::{Choice, Content, Head, Seen, choose_beyond, pages};
use futures::{TryStreamExt, stream};
use std::cmp::Reverse;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;

const BLOCK: u64 = BLOCK_BYTES as u64;
const WRITES_IN_FLIGHT: usize = 32;
const TO_DO_WITHOUT: &str = "to do without those writes, restore from a folder that lacks this file";

/// The saved writes that the disk's chain lacks. Fails if there may be some that can't be used.
pub fn pending(folder: &Path, disk: &DiskManifest, chain_end: Version) -> Result<Vec<(BlockRange, Block)>> {
    let (mut own, mut unmerged) = (Vec::new(), Vec::new());
    for entry in fs::read_dir(folder)? {
        let Some(file) = SavedFile::parse(&entry?.file_name().to_string_lossy()) else { continue };
        match (file.last_of(disk.id, disk.redo_log.id), file.kind) {
            (Some(last), _) => own.extend((last > chain_end).then_some((last, file))),
            // Without a manifest, only the disk's name links it to the file, and other disks may have had that name.
            (None, Kind::Disk { id, redo_log: UNKNOWN, last })
                if disk.id.0 == 0 && may_have_name(id, &disk.volume.name) && last > chain_end =>
            {
                bail!(
                    "{} has the last writes of a disk named {}; rename it to {} if that is this disk, and otherwise \
                     move it out of the folder",
                    file.volume,
                    disk.volume,
                    file.name_with(disk.redo_log.id)
                )
            }
            (None, Kind::Parting { .. }) => unmerged.push(file),
            // Once the marker has passed on, such a file has been merged or never counts.
            (None, Kind::Host { .. }) if !has_successor_in(folder, file.cluster) => unmerged.push(file),
            (None, _) => {}
        }
    }
    own.sort_by_key(|(last, _)| Reverse(*last));
    let newest = own.first().map_or(chain_end, |(last, _)| *last);
    let (file, log) = match (merge_daemons_logs(folder, disk, &unmerged, newest)?, own.first()) {
        (Some((file, log)), _) => (file, Some(log)),
        (None, Some((_, first))) => {
            let mut copies = own.iter().filter(|(last, _)| *last == newest).map(|(_, file)| &file.volume);
            (first, copies.find_map(|volume| read(folder, volume, pages::Reader::of_disk(volume))))
        }
        (None, None) => return Ok(Vec::new()),
    };
    let what = format!("{} has the disk's last writes, which were saved without etcd", file.volume);
    let log = log.with_context(|| format!("{what}, but is damaged or can't be read; {TO_DO_WITHOUT}"))?;
    ensure!(log.watermark <= chain_end, "{what}, but the redo log lacks those before them; {TO_DO_WITHOUT}");
    let blocks = disk.volume.size_bytes.div_ceil(BLOCK);
    let fits = |range: &BlockRange| range.start < range.end && range.end <= blocks;
    ensure!(log.entries.iter().all(|(range, ..)| fits(range)), "{what}, but they don't fit the disk; {TO_DO_WITHOUT}");
    let unlogged = log.entries.into_iter().filter(|(_, version, _)| *version > chain_end);
    Ok(unlogged.map(|(range, _, block)| (range, block)).collect())
}

/// A folder doesn't show whether a daemon that had saved its logs for `blockpool recover` has gone on.
fn choose_from(seen: &[Seen], offers: &[((Head, Option<BlockAddr>), &SavedFile)]) -> Choice {
    let heads = Vec::from_iter(offers.iter().map(|((head, _), _)| *head));
    choose_beyond(seen, &heads, |number| matches!(offers[number].1.kind, Kind::Host { .. }))
}

/// The disk's log as `blockpool recover` would choose it, and one of its files, if it has a write after `known`. A file
/// without its notice will do here, since it has a state that the disk once had.
fn merge_daemons_logs<'a>(
    folder: &Path,
    disk: &DiskManifest,
    files: &'a [SavedFile],
    known: Version,
) -> Result<Option<(&'a SavedFile, Content)>> {
    let is_its = |id| id == disk.id || disk.id.0 == 0 && may_have_name(id, &disk.volume.name);
    let (mut seen, mut offers) = (Vec::new(), Vec::new());
    for file in files {
        let Some(index) = read_index(folder, &file.volume)? else { continue };
        seen.extend(index.seen.into_iter().filter(|seen| is_its(seen.disk)).map(|seen| (file.cluster, seen)));
        offers.extend(index.logs.into_iter().filter(|(head, _)| is_its(head.disk)).map(|log| (log, file)));
    }
    // Of equal logs, the last is chosen.
    offers.sort_by_key(|((head, _), _)| head.last);
    let Some(&((Head { last, .. }, _), newest)) = offers.last() else { return Ok(None) };
    if last <= Some(known) {
        return Ok(None);
    }
    let what = |file: &SavedFile| format!("{} has the last writes of a disk named {}", file.volume, disk.volume);
    ensure!(disk.id.0 != 0, "{}, and only a manifest can show that it is this one; {TO_DO_WITHOUT}", what(newest));
    offers.retain(|(_, file)| file.cluster == newest.cluster);
    let seen = Vec::from_iter(seen.into_iter().filter(|(cluster, _)| *cluster == newest.cluster).map(|it| it.1));
    // An owner may have gone back to work since it saved its log, which must not hide a gap before newer mirrors.
    let heads = Vec::from_iter(offers.iter().map(|((head, _), _)| *head));
    let has_whole_mirrors = choose_from(&seen, &offers).logs.len() > 1;
    offers.retain(|((head, _), file)| {
        let is_newer = |other: &Head| other.epoch == head.epoch && other.last > head.last.max(Some(head.watermark));
        let is_old = matches!(file.kind, Kind::Host { .. }) && head.mirror.is_none() && heads.iter().any(is_newer);
        has_whole_mirrors || !is_old
    });
    let mut damaged = Vec::new();
    'choice: loop {
        let (choice, mut logs) = (choose_from(&seen, &offers), Vec::new());
        for number in choice.logs {
            let ((_, Some(start)), SavedFile { volume, .. }) = offers[number] else { continue };
            let Some(log) = read(folder, volume, pages::Reader::new(volume, start)) else {
                damaged.push(offers.remove(number));
                continue 'choice;
            };
            logs.push(log);
        }
        let log = Content::merge(logs);
        let reached = log.last().max(Some(known));
        if let Some((_, file)) = damaged.iter().find(|((head, _), _)| head.last > reached) {
            bail!("{}, but is damaged or can't be read; {TO_DO_WITHOUT}", what(file));
        }
        ensure!(!choice.has_gap, "{}, but no file has those before them; {TO_DO_WITHOUT}", what(newest));
        return Ok((reached > Some(known)).then_some((newest, log)));
    }
}

/// None if the file is unfinished.
fn read_index(folder: &Path, volume: &Volume) -> Result<Option<Index>> {
    let read = |start: u64, length: u64| {
        let mut bytes = vec![0; length.min(volume.size_bytes) as usize];
        let file = File::open(folder.join(&*volume.name)).ok()?;
        file.read_exact_at(&mut bytes, start.checked_mul(BLOCK)?).ok().map(|()| bytes)
    };
    let first = read(0, BLOCK);
    if first.as_ref().is_some_and(|first| first.iter().all(|byte| *byte == 0)) {
        return Ok(None);
    }
    let place = first.and_then(|first| Index::place(&first));
    let index = place.and_then(|(start, length, hash)| Index::decode(&read(start, length)?, hash));
    let why = || format!("{volume} may have the disk's last writes, but is damaged or can't be read; {TO_DO_WITHOUT}");
    index.map(Some).with_context(why)
}

fn read(folder: &Path, volume: &Volume, mut reader: pages::Reader) -> Option<Content> {
    let file = File::open(folder.join(&*volume.name)).ok()?;
    while let Some(range) = reader.wanted() {
        let mut bytes = vec![0; ((range.end - range.start) * BLOCK) as usize];
        let read = file.read_exact_at(&mut bytes, range.start * BLOCK);
        reader.take(&read.map_or(Vec::new(), |()| Block::split(&bytes)));
    }
    reader.finish()
}

/// Call after the chain has been applied.
pub async fn apply(
    array: &Array,
    writes: &[(BlockRange, Block)],
    volume: &Volume,
    listed: &mut BlockMap,
) -> Result<()> {
    writes.iter().for_each(|(range, _)| listed.insert(range.clone()));
    let write = async |(range, block): &(BlockRange, Block)| match block.is_zero() {
        true => array.erase(volume, range.start * BLOCK, (range.end - range.start) * BLOCK).await,
        false => array.store(volume, range.start * BLOCK, block.to_vec().into()).await,
    };
    Ok(stream::iter(writes.iter().map(Ok)).try_for_each_concurrent(WRITES_IN_FLIGHT, write).await?)
}
