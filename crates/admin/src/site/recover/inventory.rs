//! What the array's manifests describe, made fit for etcd. Nothing here reads an image or a disk, or removes anything.

use crate::images::volumes::trouble_with;
use crate::names::limits::KEPT_NAME_CHARS;
use anyhow::{Result, bail, ensure};
use blockpool_array::manifests::{self, Manifest, ManifestName, Newest, Unreadable};
use blockpool_array::{Array, Error, identity_link, path_of_folder};
use blockpool_block::{
    BLOCK_BYTES, Block, DiskId, DiskRecord, Fingerprint, Folder, FolderOp, FolderReply, Image, Map, Volume, VolumeId,
    VolumeName,
};
use blockpool_pool::index::{self, Layout, Node};
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::time::Duration;
use tokio::time::sleep;

const ENTRIES_AT_ONCE: usize = 128;
/// How often a manifest is tried again before it counts as damaged.
const READ_RETRIES: usize = 5;
/// How often the array answers about its marker before a manifest that doesn't answer counts as damaged.
const HUNG_AFTER_PROBES: usize = 15;
const READ_PAUSE: Duration = Duration::from_secs(1);
const UNREAD: &str = "it can't be read";

#[derive(Default)]
pub struct Inventory {
    pub images: Vec<Image>,
    pub disks: Vec<DiskRecord>,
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

/// A disk whose files this machine can't find is listed all the same, since hosts may find them (R26).
pub async fn take(array: &Array) -> Result<Inventory> {
    loop {
        if let Some(inventory) = try_to_take(array).await? {
            return Ok(inventory);
        }
    }
}

/// Like [`manifests::all`], but one that can't be read while the array works costs only its own image or disk.
pub async fn read_manifests(array: &Array) -> Result<Vec<Newest>> {
    let names = manifests::list(array).await?;
    array.flush_names().await?;
    let reads = Vec::from_iter(names.iter().map(|name| read_manifest(array, *name)));
    let found: Vec<Vec<Newest>> = stream::iter(reads).buffered(ENTRIES_AT_ONCE).try_collect().await?;
    let is_unread = |it: &Newest| matches!(&it.content, Err(Unreadable::Damaged(why)) if why.starts_with(UNREAD));
    let found = found.concat();
    ensure!(
        found.len() < 2 || !found.iter().all(is_unread),
        "no manifest can be read; mend the array, and run this again"
    );
    Ok(found)
}

async fn read_manifest(array: &Array, name: ManifestName) -> Result<Vec<Newest>> {
    let unread = |why| Ok(vec![Newest { name, content: Err(Unreadable::Damaged(format!("{UNREAD}: {why}"))) }]);
    let mut retries = 0;
    loop {
        let error = tokio::select! {
            biased;
            read = manifests::read(array, vec![name]) => match read {
                Ok(found) => return Ok(found),
                Err(error) => error,
            },
            outlasted = while_array_answers(array) => return outlasted.and(unread("it doesn't answer".to_owned())),
        };
        array.probe().await?;
        if retries == READ_RETRIES {
            return unread(error.to_string());
        }
        retries += 1;
        sleep(READ_PAUSE).await;
    }
}

/// Takes the longer the slower the array is, so time in which all of it stalls is not held against one file.
async fn while_array_answers(array: &Array) -> Result<()> {
    for _ in 0..HUNG_AFTER_PROBES {
        sleep(READ_PAUSE).await;
        array.probe().await?;
    }
    sleep(READ_PAUSE).await;
    Ok(())
}

/// None if a command of the old cluster has written a manifest meanwhile.
async fn try_to_take(array: &Array) -> Result<Option<Inventory>> {
    let (mut entries, mut inventory) = (Vec::new(), Inventory::default());
    for Newest { name, content } in read_manifests(array).await? {
        match content {
            Ok(manifest) => entries.push(Entry { name, manifest, trouble: None, is_changed: false }),
            Err(damaged @ Unreadable::Damaged(_)) => {
                inventory.problems.push(format!("{name} {damaged}, so its image or disk is left out"));
            }
            Err(other) => bail!("{name} {other}, and run this again"),
        }
    }
    let checks: Vec<_> = entries.iter_mut().map(|entry| entry.check(array)).collect();
    stream::iter(checks).buffer_unordered(ENTRIES_AT_ONCE).collect::<()>().await;
    complete_digests(array, &mut entries, &mut inventory.problems).await?;
    let entries = separate_names(array, entries, &mut inventory.problems).await?;
    let writes: Vec<_> = entries.iter().map(|entry| entry.write_again(array)).collect();
    let written: Vec<bool> = stream::iter(writes).buffer_unordered(ENTRIES_AT_ONCE).try_collect().await?;
    if written.contains(&false) {
        return Ok(None);
    }

    for Entry { manifest, trouble, .. } in entries {
        let name = manifest.name();
        inventory.problems.extend(trouble.map(|why| format!("{name}: this machine can't use its volume ({why})")));
        match manifest {
            Manifest::Image(image) => inventory.images.push(image),
            Manifest::Disk(disk) => inventory.disks.push(disk),
        }
    }
    inventory.note_what_lacks_a_manifest(&folders(array).await?);
    inventory.note_images_without_manifests(array).await?;
    Ok(Some(inventory))
}

/// Gives each manifest that lacks its image's digest the one that another has, or else that of the index (R13). Those
/// that an earlier version wrote may lack it.
async fn complete_digests(array: &Array, entries: &mut [Entry], problems: &mut Vec<String>) -> Result<()> {
    let mut digests = Map::default();
    for image in entries.iter_mut().filter_map(Entry::image).filter(|image| image.index.is_some()) {
        digests.insert(image.id, image.index);
    }
    for image in entries.iter_mut().filter_map(Entry::image).filter(|image| image.index.is_none()) {
        image.index = match digests.get(&image.id) {
            Some(known) => *known,
            None => digest_in_index(array, &image.volume, problems).await?,
        };
        digests.insert(image.id, image.index);
    }
    Ok(())
}

/// The header must be this image's, and list the blocks below it, since no read would ever be answered with the digest of
/// a damaged one. Fails if the index is there and can't be read, since nothing else says what the image should hold.
async fn digest_in_index(array: &Array, image: &Volume, problems: &mut Vec<String>) -> Result<Option<Fingerprint>> {
    let layout = Layout::of(image);
    let (header, index) = (layout.header(), layout.volume());
    let end = layout.addr(Node { level: header.level - 1, number: layout.children(header).end });
    let read = tokio::select! {
        biased;
        read = array.read(&index, 0, end as usize * BLOCK_BYTES) => read.map_err(|error| error.to_string()),
        outlasted = while_array_answers(array) => outlasted.map(|()| Err("it doesn't answer".to_owned()))?,
    };
    let blocks = match read {
        Ok(bytes) => Block::split(&bytes),
        Err(_) if !array.has(&index.name).await? => return Ok(None),
        Err(why) => bail!(
            "only {index} has the digest of image {image}, and it can't be read ({why}); run this again, or if it is lost \
             for good remove it, after which that image needs `blockpool image index`"
        ),
    };
    let is_sound = blocks[0] == layout.block_at(header, blocks[1..].iter().map(Block::fingerprint));
    if !is_sound {
        problems.push(format!(
            "{image}: its index is damaged and no manifest has its digest, so it needs `blockpool image index`"
        ));
    }
    Ok(is_sound.then(|| blocks[0].fingerprint()))
}

/// The disks that have a folder, whatever the manifests say.
pub async fn disk_folders(array: &Array) -> Result<Vec<DiskId>> {
    Ok(folders(array).await?.into_iter().filter(|folder| matches!(folder, Folder::Disk(_))).map(Folder::disk).collect())
}

async fn folders(array: &Array) -> Result<Vec<Folder>> {
    let FolderReply::Folders(folders) = array.folder(FolderOp::ListFolders).await? else {
        bail!("listing the disks' folders has got the wrong kind of answer")
    };
    Ok(folders)
}

impl Inventory {
    /// Only its index shows that a file was an image. One that has clones is reported with those.
    async fn note_images_without_manifests(&mut self, array: &Array) -> Result<()> {
        let files = BTreeSet::from_iter(array.list_all().await?);
        let described = files.iter().filter_map(|name| ManifestName::parse(name)).filter(|name| name.number == 0);
        let cloned = self.disks.iter().filter_map(|disk| disk.origin.as_ref()).map(|image| image.volume.id);
        let known = BTreeSet::from_iter(described.map(|name| name.volume).chain(cloned));
        let mut orphans = array.list_identities().await?;
        orphans.retain(|identity| !known.contains(identity) && files.contains(&index::volume_of(*identity).0));
        let unfilled = if orphans.is_empty() { Vec::new() } else { unfilled(array).await? };
        for identity in orphans {
            if !unfilled.contains(&identity) {
                let link = identity_link(Path::new(""), identity);
                self.problems.push(format!("no manifest names the image at {}; its file is kept", link.display()));
            }
        }
        Ok(())
    }

    fn note_what_lacks_a_manifest(&mut self, folders: &[Folder]) {
        let named = BTreeSet::from_iter(self.disks.iter().map(|disk| disk.id));
        for folder in folders.iter().filter(|folder| !named.contains(&folder.disk())) {
            let path = path_of_folder(*folder);
            self.problems.push(match folder {
                Folder::Disk(_) => format!("no usable manifest names the folder {path}; it is kept"),
                Folder::Draft(_) => format!("an interrupted command has left {path}, which the daemons will remove"),
                Folder::GivenUp(_) => continue,
            });
        }
    }
}

/// An import makes its index before it has filled its volume.
async fn unfilled(array: &Array) -> Result<Vec<VolumeId>> {
    let names = array.list().await?;
    let looks = Vec::from_iter(names.iter().map(|name| array.unfilled_identity(name)));
    let found: Vec<_> = stream::iter(looks).buffer_unordered(ENTRIES_AT_ONCE).collect().await;
    Ok(found.into_iter().flatten().flatten().collect())
}

impl Entry {
    /// The image that it is or began as.
    fn image(&mut self) -> Option<&mut Image> {
        match &mut self.manifest {
            Manifest::Image(image) => Some(image),
            Manifest::Disk(disk) => disk.origin.as_mut(),
        }
    }

    async fn check(&mut self, array: &Array) {
        if let Some(volume) = self.manifest.volume() {
            self.trouble = trouble_with(array, volume).await;
        }
    }

    async fn rename(&mut self, array: &Array) -> Result<()> {
        let name = VolumeName::from(format!("{:.KEPT_NAME_CHARS$}.{}", self.manifest.name(), self.name.volume));
        let volume = match &mut self.manifest {
            Manifest::Image(image) => Some(&mut image.volume),
            Manifest::Disk(disk) => {
                disk.name = name.clone();
                disk.home.as_mut()
            }
        };
        if let Some(volume) = volume {
            volume.name = name;
            array.add_name(volume).await?;
        }
        self.is_changed = true;
        self.check(array).await;
        Ok(())
    }

    /// Takes the next manifest's number from any command of the old cluster that was paused before it could write that.
    /// False if such a command came first.
    async fn write_again(&self, array: &Array) -> Result<bool, Error> {
        // Any later manifest of a disk says the same.
        if matches!(self.manifest, Manifest::Disk(_)) && !self.is_changed {
            return Ok(true);
        }
        match manifests::write(array, self.name.next(), &self.manifest).await {
            // Only a cluster that works can delete disks to make room.
            Err(Error::Refused(_) | Error::ReadOnly(_)) if !self.is_changed => Ok(true),
            result => result,
        }
    }
}

/// Of several with one name, the one whose volume has that name on the array keeps it.
async fn separate_names(array: &Array, entries: Vec<Entry>, problems: &mut Vec<String>) -> Result<Vec<Entry>> {
    let mut by_name: BTreeMap<String, Vec<Entry>> = BTreeMap::new();
    entries.into_iter().for_each(|entry| by_name.entry(entry.manifest.name().to_owned()).or_default().push(entry));
    let mut separate = Vec::new();
    for (name, mut rivals) in by_name {
        // Two disks on one file would overwrite each other, and nothing says which folder is the current one.
        let has_the_file = |rival: &Entry| rival.manifest.volume().is_some() && rival.trouble.is_none();
        if rivals.iter().filter(|rival| has_the_file(rival)).count() > 1 {
            let files: Vec<String> = rivals.iter().map(|rival| rival.name.to_string()).collect();
            problems.push(format!("{name} is left out, since several manifests describe it: {}", files.join(", ")));
            continue;
        }
        let is_contested = rivals.len() > 1;
        for rival in rivals.iter_mut().filter(|rival| is_contested && !has_the_file(rival)) {
            rival.rename(array).await?;
            problems.push(format!("{name}: several had this name, and one is now {}", rival.manifest.name()));
        }
        separate.append(&mut rivals);
    }
    Ok(separate)
}
