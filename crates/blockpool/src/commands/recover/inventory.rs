//! What the array's manifests describe, made fit for etcd. Nothing here reads a volume, or removes
//! anything but the drafts of interrupted releases.

use crate::commands::limits::KEPT_NAME_CHARS;
use crate::commands::volumes::trouble_with;
use anyhow::{Result, bail};
use blockpool_array::manifests::{self, DiskManifest, Manifest, ManifestName, Newest, Unreadable};
use blockpool_array::{Array, Draft, Error};
use blockpool_block::Image;
use blockpool_log::{CloneOrigin, Record};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};

const ENTRIES_AT_ONCE: usize = 128;

#[derive(Default)]
pub struct Inventory {
    pub images: Vec<Image>,
    pub disks: Vec<Record>,
    /// What the operator must look into, a sentence each.
    pub problems: Vec<String>,
}

/// An image or a disk, with its newest manifest.
struct Entry {
    name: ManifestName,
    manifest: Manifest,
    /// Why this machine can't use its volume.
    trouble: Option<String>,
    /// The manifest differs from the one on the array.
    is_changed: bool,
}

/// Keeps a release of the old cluster that was paused from replacing a volume that is in use again.
pub async fn settle_drafts(array: &Array, drafts: &[Draft]) -> Result<()> {
    for draft in drafts {
        if let Some(Newest { content: Ok(manifest), .. }) = manifests::newest(array, draft.of).await? {
            array.finish_replacing(&manifest.volume().name, *draft).await?;
        }
        array.delete(&draft.to_string(), draft.id).await?;
    }
    Ok(())
}

/// A disk whose files this machine can't find is listed all the same, since hosts may find them (R26).
pub async fn take(array: &Array) -> Result<Inventory> {
    loop {
        if let Some(inventory) = try_to_take(array).await? {
            return Ok(inventory);
        }
    }
}

/// None if a command of the old cluster has written a manifest meanwhile.
async fn try_to_take(array: &Array) -> Result<Option<Inventory>> {
    let (mut entries, mut inventory) = (Vec::new(), Inventory::default());
    for Newest { name, content } in manifests::all(array).await? {
        match content {
            Ok(manifest) => entries.push(Entry { name, manifest, trouble: None, is_changed: false }),
            Err(newer @ Unreadable::UnknownFormat(_)) => bail!("{name} {newer}, and run this again"),
            Err(damaged) => inventory.problems.push(format!("{name} {damaged}, so its image or disk is left out")),
        }
    }
    let checks: Vec<_> = entries.iter_mut().map(|entry| entry.check(array)).collect();
    stream::iter(checks).buffer_unordered(ENTRIES_AT_ONCE).collect::<()>().await;
    let entries = separate_names(array, entries, &mut inventory.problems).await?;
    let writes: Vec<_> = entries.iter().map(|entry| entry.write_again(array)).collect();
    let written: Vec<bool> = stream::iter(writes).buffer_unordered(ENTRIES_AT_ONCE).try_collect().await?;
    if written.contains(&false) {
        return Ok(None);
    }

    let mut disks = Vec::new();
    for Entry { manifest, trouble, .. } in entries {
        let volume = manifest.volume();
        inventory.problems.extend(trouble.map(|why| format!("{volume}: this machine can't use its volume ({why})")));
        match manifest {
            Manifest::Image(image) => inventory.images.push(image),
            Manifest::Disk(disk) => disks.push(disk),
        }
    }
    inventory.problems.extend(check_redo_logs(array, &disks).await?);
    disks.into_iter().for_each(|disk| inventory.add_disk(disk));
    Ok(Some(inventory))
}

impl Inventory {
    fn add_disk(&mut self, disk: DiskManifest) {
        let DiskManifest { id, volume, redo_log, origin, write_through, durable_flush } = disk;
        // A clone keeps its origin even without the image, since it reads there all that its block map doesn't list.
        let origin = origin.map(|origin| {
            let image = self.images.iter().find(|image| image.id == origin.image).cloned().unwrap_or_else(|| {
                self.problems.push(format!("{volume}: its image {} has no usable manifest", origin.volume));
                Image::new(origin.image, origin.volume)
            });
            CloneOrigin { image, linked: origin.linked }
        });
        let new = Record::new(id, volume, origin);
        self.disks.push(Record { redo_log: Some(redo_log), write_through, durable_flush, ..new });
    }
}

impl Entry {
    async fn check(&mut self, array: &Array) {
        self.trouble = trouble_with(array, self.manifest.volume()).await;
    }

    async fn rename(&mut self, array: &Array) -> Result<()> {
        let (Manifest::Image(Image { volume, .. }) | Manifest::Disk(DiskManifest { volume, .. })) = &mut self.manifest;
        volume.name = format!("{:.KEPT_NAME_CHARS$}.{}", volume.name, volume.id).into();
        array.add_name(volume).await?;
        self.is_changed = true;
        self.check(array).await;
        Ok(())
    }

    /// Takes the next manifest's number from any command of the old cluster that was paused before it could write that.
    /// False if such a command came first.
    async fn write_again(&self, array: &Array) -> Result<bool, Error> {
        match manifests::write(array, self.name.next(), &self.manifest).await {
            // Only a cluster that works can delete disks to make room.
            Err(Error::Refused(_)) if !self.is_changed => Ok(true),
            result => result,
        }
    }
}

/// Of several with one name, the one whose volume has that name on the array keeps it.
async fn separate_names(array: &Array, entries: Vec<Entry>, problems: &mut Vec<String>) -> Result<Vec<Entry>> {
    let mut by_name: BTreeMap<String, Vec<Entry>> = BTreeMap::new();
    entries.into_iter().for_each(|entry| by_name.entry(entry.manifest.volume().to_string()).or_default().push(entry));
    let mut separate = Vec::new();
    for (name, mut rivals) in by_name {
        // Two disks on one file would overwrite each other, and nothing says which redo log is the current one.
        if rivals.iter().filter(|rival| rival.trouble.is_none()).count() > 1 {
            let files: Vec<String> = rivals.iter().map(|rival| rival.name.to_string()).collect();
            problems.push(format!("{name} is left out, since several manifests describe it: {}", files.join(", ")));
            continue;
        }
        let is_contested = rivals.len() > 1;
        for rival in rivals.iter_mut().filter(|rival| is_contested && rival.trouble.is_some()) {
            rival.rename(array).await?;
            problems.push(format!("{name}: several had this name, and one is now {}", rival.manifest.volume()));
        }
        separate.append(&mut rivals);
    }
    Ok(separate)
}

async fn check_redo_logs(array: &Array, disks: &[DiskManifest]) -> Result<Vec<String>> {
    let mut on_array: BTreeSet<String> = array.list_redo_logs().await?.iter().map(ToString::to_string).collect();
    let mut problems = Vec::new();
    for DiskManifest { volume, redo_log, .. } in disks {
        if !on_array.remove(&*redo_log.name) {
            problems.push(format!("{volume}: its redo log {redo_log} is missing"));
        }
    }
    problems.extend(on_array.iter().map(|name| format!("no usable manifest names the redo log {name}; it is kept")));
    Ok(problems)
}
