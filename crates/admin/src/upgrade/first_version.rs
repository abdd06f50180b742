//! `blockpool upgrade FILE`: adopts the volumes that a drained cluster of version 0.1.0 has left.
//!
//! Each of them holds a whole disk, so the bitmaps that that version kept of its clones are not needed, or trusted (D14).

use super::first_daemons::{ensure_old_daemons_have_ended, if_there};
use crate::folders::make_folder;
use crate::names::claims::AlreadyExists;
use crate::names::disk_names::Heir;
use crate::names::limits::{SECTOR_BYTES, check_name};
use crate::{Companions, Content, Indexing, Operator, first_failure};
use anyhow::{Context, Result, ensure};
use blockpool_array::Access;
use blockpool_cluster::etcd::Claim;
use blockpool_disk::Switches;
use blockpool_store::{Description, Home};
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde::de::IgnoredAny;
use std::fs;
use std::path::Path;

/// It held the bitmaps.
const METADATA_VOLUME: &str = "_blockpool-metadata";
const DISKS_AT_ONCE: usize = 16;

/// A value under `/blockpool/names/` or `/blockpool/records/`.
#[derive(Deserialize)]
#[serde(untagged)]
enum OldValue {
    Record { value: OldRecord },
    Name(OldName),
}

#[derive(Deserialize)]
enum OldName {
    Image(OldImage),
    Disk(IgnoredAny),
    Claimed(IgnoredAny),
}

#[derive(Deserialize)]
struct OldImage {
    volume: String,
}

#[derive(Deserialize)]
struct OldRecord {
    volume: String,
    size_bytes: u64,
    write_through: bool,
    deleted: bool,
    epoch: u32,
    writer: Option<OldWriter>,
    segments: Vec<IgnoredAny>,
}

#[derive(Deserialize)]
struct OldWriter {
    epoch: u32,
}

/// `file` holds the old cluster's values, one after the other. Names that are in use are passed over.
pub async fn upgrade_first_version(operator: &Operator, file: &Path) -> Result<()> {
    let (images, disks) = read_old_cluster(file).with_context(|| format!("can't upgrade from {}", file.display()))?;
    operator.ensure_enough_hosts().await?;
    ensure_old_daemons_have_ended(operator).await?;
    let unless_done = |result: Result<()>| result.or_else(|error| error.downcast().map(|_: AlreadyExists| ()));
    for OldImage { volume } in &images {
        unless_done(operator.adopt_image(volume, Content::AsItIs, Indexing::FromContent, Companions::Respect).await)?;
    }
    let bar = operator.disk_bar("adopting", disks.len());
    let command = format!("upgrade {}", std::path::absolute(file)?.display());
    let adopt = async |old| unless_done(adopt(operator, old, &command).await).map(|()| bar.inc(1));
    let adoptions: Vec<_> = disks.iter().map(adopt).collect();
    first_failure(stream::iter(adoptions).buffer_unordered(DISKS_AT_ONCE).collect().await)?;
    let Some(metadata) = operator.folder.as_ref().map(|folder| folder.join(METADATA_VOLUME)) else { return Ok(()) };
    if_there(fs::remove_file(&metadata), &metadata).map(drop)
}

fn read_old_cluster(file: &Path) -> Result<(Vec<OldImage>, Vec<OldRecord>)> {
    let (mut images, mut disks, mut named_disks) = (Vec::new(), Vec::new(), 0);
    for value in serde_json::Deserializer::from_slice(&fs::read(file)?).into_iter() {
        match value.context("it holds something else than the names and records of version 0.1.0")? {
            OldValue::Name(OldName::Image(image)) => images.push(image),
            OldValue::Name(OldName::Disk(_)) => named_disks += 1,
            OldValue::Record { value: disk } if !disk.deleted => disks.push(disk),
            OldValue::Record { .. } | OldValue::Name(OldName::Claimed(_)) => {}
        }
    }
    ensure!(images.len() + named_disks > 0, "it names no image or disk");
    ensure!(named_disks == disks.len(), "it has {named_disks} names of disks, and {} records", disks.len());
    for OldRecord { volume, epoch, writer, segments, .. } in &disks {
        let is_clean = segments.is_empty() && *epoch == writer.as_ref().map_or(0, |writer| writer.epoch);
        ensure!(is_clean, "disk {volume} was not drained, so its volume may lack writes");
    }
    Ok((images, disks))
}

async fn adopt(operator: &Operator, old: &OldRecord, command: &str) -> Result<()> {
    let (claims, name) = (operator.claims(), &old.volume);
    check_name(name)?;
    let claimed = claims.take(name, &Claim::to_adopt(command.into())).await?;
    operator.ensure_no_reader_awaits(&claimed, Heir::Adopted).await?;
    let make = async {
        let (volume, lock) =
            operator.adopt_volume(&claimed, Access::ReadWrite, Content::AsItIs, Companions::Respect).await?;
        // One that ended inside a sector has had to be padded.
        let is_as_large = volume.size_bytes == old.size_bytes.next_multiple_of(SECTOR_BYTES);
        ensure!(is_as_large, "{name} has changed its size; adopt it with `blockpool disk adopt`");
        let blank = Description::blank(volume.size_bytes);
        let description = Description { home: Some(Home { adopted: 0..blank.blocks(), volume }), ..blank };
        let switches = Switches { write_through: old.write_through, ..Switches::default() };
        let head = make_folder(claims.array, claimed.disk_id(), description.clone(), switches).await?;
        Ok((description, head, lock))
    };
    let (description, head, _lock) = claims.or_undo(&claimed, make).await?;
    operator.publish_disk(&claimed, &description, head).await
}
