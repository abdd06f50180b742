//! `disk check`: reads and verifies all that a disk needs, and changes nothing.

use super::disk::{Content, Source, StoredDisk};
use super::{BLOCK, READINGS};
use crate::Bars;
use crate::folders::{CheckedImage, unreadable_in_image};
use anyhow::{Result, bail};
use blockpool_block::{BlockRange, ImageId, Map, VolumeName};
use blockpool_store::{Report, Snapshot, check_in_use};
use serde::Serialize;
use std::collections::BTreeSet;
use std::collections::hash_map::Entry;
use std::fmt;

/// A line of text names no more ranges or files than this.
const SHOWN: usize = 3;

#[derive(Default, Serialize)]
pub struct Checked {
    pub name: String,
    pub sound: bool,
    /// Why it can't be read at all.
    pub error: Option<String>,
    /// Of its own blocks, those that matched their fingerprints.
    pub checked_bytes: u64,
    /// The part of an adopted volume that has no fingerprints yet (D13).
    pub unchecked_bytes: u64,
    /// Reads of these fail until they are written again.
    pub unreadable_bytes: u64,
    /// The first ranges of them, each as its first byte and the one after its last.
    pub unreadable: Vec<(u64, u64)>,
    /// The first ranges that read as zeros, but have data on the volume. Drains fail until they are written again.
    pub not_zeroed: Vec<(u64, u64)>,
    /// Also those that cost nothing yet, since another copy is intact.
    pub damaged_files: BTreeSet<String>,
    pub damaged_snapshots: Vec<String>,
}

/// Each image is read once for all its clones.
type Images = Map<ImageId, ImageDamage>;

#[derive(Default, PartialEq)]
struct ImageDamage {
    blocks: Vec<BlockRange>,
    index: Option<VolumeName>,
}

impl ImageDamage {
    async fn of(image: &CheckedImage) -> Result<ImageDamage> {
        let read = async || ImageDamage { blocks: image.bad_blocks().await, index: image.damaged_index().await };
        image.lasting_damage(read).await
    }
}

pub async fn check_disks(source: Source<'_>, names: &[String], bars: Bars) -> Vec<Checked> {
    let (mut images, mut all) = (Images::default(), Vec::new());
    for name in names {
        let what = format!("{name} ({} of {})", all.len() + 1, names.len());
        let checked = bars.while_checking(&what, check_at_rest(source, name, &mut images)).await;
        let checked = checked.unwrap_or_else(|why| Checked { error: Some(format!("{why:#}")), ..Checked::default() });
        all.push(Checked { name: name.clone(), ..checked });
    }
    all
}

/// What looks like damage in a disk that has gone on meanwhile may only have been cleaned up or written back.
async fn check_at_rest(source: Source<'_>, name: &str, images: &mut Images) -> Result<Checked> {
    let mut disk = source.open_to_check(name).await?;
    for _ in 0..READINGS {
        let checked = check(source, name, &disk, images).await?;
        let position = disk.position();
        disk = source.open_to_check(name).await?;
        if checked.sound || disk.position() == position {
            return Ok(checked);
        }
    }
    bail!("it keeps changing while it is read; stop its VM, or check a snapshot of the array")
}

async fn check(source: Source<'_>, name: &str, disk: &StoredDisk, images: &mut Images) -> Result<Checked> {
    let Content::Folder(_, view) = &disk.content else {
        bail!("version 0.2.0 kept no fingerprints of its blocks; `blockpool disk export` reads all that it has");
    };
    let latest = || async move {
        let Content::Folder(_, view) = source.open_to_check(name).await.ok()?.content else { return None };
        Some(view)
    };
    let (mut report, home) = (check_in_use(&disk.storage, view, latest).await?, disk.description.home.as_ref());
    if let Some((origin, image)) =
        disk.description.origin.as_ref().zip(source.open_image(disk, disk.description.origin.as_ref()).await?)
    {
        if let Entry::Vacant(unread) = images.entry(origin.id) {
            unread.insert(ImageDamage::of(&image).await?);
        }
        let unreadable = unreadable_in_image(&disk.storage, view, &images[&origin.id].blocks).await;
        report.damaged_files.extend(images[&origin.id].index.clone());
        report.damaged_files.extend((!images[&origin.id].blocks.is_empty()).then(|| origin.volume.name.clone()));
        report.unreadable_blocks += unreadable.iter().map(|range| range.end - range.start).sum::<u64>();
        report.unreadable.extend(unreadable);
        if let Some(home) = home {
            let copy = CheckedImage::at(image, &home.volume);
            let bad = copy.lasting_damage(|| copy.bad_blocks()).await?;
            let mut bad = unreadable_in_image(&disk.storage, view, &bad).await;
            if !bad.is_empty()
                && let Some(later) = latest().await
            {
                bad = unreadable_in_image(&disk.storage, &later, &bad).await;
            }
            let differs = !bad.is_empty();
            report.damaged_files.extend(differs.then(|| home.volume.name.clone()));
        }
    }
    check_snapshots_images(source, disk, images, &mut report).await?;
    Ok(Checked {
        sound: report.is_clean(),
        checked_bytes: report.checked_blocks * BLOCK,
        unchecked_bytes: report.unchecked_blocks * BLOCK,
        unreadable_bytes: report.unreadable_blocks * BLOCK,
        unreadable: in_bytes(&report.unreadable),
        not_zeroed: in_bytes(&report.not_zeroed),
        damaged_files: report.damaged_files.iter().map(ToString::to_string).collect(),
        damaged_snapshots: report.damaged_snapshots,
        ..Checked::default()
    })
}

fn in_bytes(ranges: &[BlockRange]) -> Vec<(u64, u64)> {
    ranges.iter().map(|range| (range.start * BLOCK, range.end * BLOCK)).collect()
}

/// A snapshot may need blocks of an image that the disk has overwritten, or an image that the disk has left.
async fn check_snapshots_images(
    source: Source<'_>,
    disk: &StoredDisk,
    images: &mut Images,
    report: &mut Report,
) -> Result<()> {
    for Snapshot { name, origin, .. } in &disk.description.snapshots {
        let Some(origin) = origin.as_ref().filter(|_| !report.damaged_snapshots.contains(name)) else { continue };
        if let Entry::Vacant(unread) = images.entry(origin.id)
            && let Ok(Some(image)) = source.open_image(disk, Some(origin)).await
        {
            unread.insert(ImageDamage::of(&image).await?);
        }
        report.damaged_files.extend(images.get(&origin.id).and_then(|damage| damage.index.clone()));
        let bad = images.get(&origin.id).map(|damage| &damage.blocks);
        if bad.is_some_and(Vec::is_empty) {
            continue;
        }
        report.damaged_files.insert(origin.volume.name.clone());
        match (bad, disk.open_snapshot(name).await) {
            (Some(bad), Ok(view)) if unreadable_in_image(&disk.storage, &view, bad).await.is_empty() => {}
            _ => report.damaged_snapshots.push(name.clone()),
        }
    }
    Ok(())
}

impl fmt::Display for Checked {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let size = bytesize::ByteSize;
        write!(out, "{}: ", self.name)?;
        match &self.error {
            Some(why) => return write!(out, "can't be read: {why}"),
            None if self.sound => write!(out, "sound, {} checked", size(self.checked_bytes))?,
            None => write!(out, "damaged, {} unreadable", size(self.unreadable_bytes))?,
        }
        self.unreadable.iter().take(SHOWN).try_for_each(|(start, end)| write!(out, ", bytes {start} to {end}"))?;
        for (start, end) in self.not_zeroed.iter().take(SHOWN) {
            write!(out, ", bytes {start} to {end} should be zeros")?;
        }
        self.damaged_files.iter().take(SHOWN).try_for_each(|file| write!(out, ", in {file}"))?;
        self.damaged_snapshots.iter().take(SHOWN).try_for_each(|name| write!(out, ", in its snapshot {name:?}"))?;
        match self.unchecked_bytes {
            0 => Ok(()),
            bytes => write!(out, "; {} of its adopted volume have no fingerprints yet", size(bytes)),
        }
    }
}
