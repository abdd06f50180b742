//! Finding a disk's files in a folder, with no etcd to say what is whose.

use crate::folders::Backup;
use crate::upgrade::OldDisk;
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::{self, Manifest, Newest, Unreadable};
use blockpool_array::{DISKS_FOLDER, identity_link};
use blockpool_block::{DiskId, Image, Volume, VolumeId};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

const TRUST_FILES: &str = "if you know that it is the right file, add --trust-files";

/// The array's folder, or a snapshot or a copy of it.
#[derive(Clone, Default)]
pub struct FromFolder {
    pub folder: PathBuf,
    /// Which disk is meant, if several have the name, or if its manifest is lost.
    pub identity: Option<VolumeId>,
    /// Where a plain disk's volume is, if not in the folder.
    pub volume: Option<PathBuf>,
    /// The same for a clone's image.
    pub image: Option<PathBuf>,
    /// The operator's word for a file that no fingerprint vouches for. It overrides no mismatch.
    pub trusts_files: bool,
}

pub(super) enum Found {
    Folder(DiskId),
    Old(Box<OldDisk>),
}

impl FromFolder {
    /// Also gives the images that the folder describes.
    pub(super) fn find(&self, name: &str) -> Result<(Found, Vec<Image>)> {
        let place = self.folder.display();
        let all = manifests::all_in(&self.folder).with_context(|| format!("can't read {place}"))?;
        let image = |it: &Newest| if let Ok(Manifest::Image(image)) = &it.content { Some(image.clone()) } else { None };
        let (images, mut found, mut unreadable) = (Vec::from_iter(all.iter().filter_map(image)), Vec::new(), None);
        for newest in all.iter().filter(|newest| self.identity.is_none_or(|id| id == newest.name.volume)) {
            let (its_name, disk) = match &newest.content {
                Ok(Manifest::Image(_)) => continue,
                Ok(Manifest::Disk(disk)) => (disk.name.clone(), Found::Folder(disk.id)),
                Err(Unreadable::NotUpgraded(old)) => {
                    let old = OldDisk::from_manifest(old, &images)?;
                    (old.volume.name.clone(), Found::Old(old.into()))
                }
                // An image has no folder, and its clones describe it too.
                Err(_) if self.folder.join(DISKS_FOLDER).exists() && !self.has_folder(newest.name.volume) => continue,
                Err(why) => {
                    unreadable = Some(format!(", and {} {why}", newest.name));
                    continue;
                }
            };
            ensure!(*its_name == *name || self.identity.is_none(), "the disk with that identity is named {its_name}");
            found.extend((*its_name == *name).then_some((newest.name.volume, disk)));
        }
        // A later plain disk's volume takes the name, also in a copy that deletes nothing. A layered disk has none.
        let has_the_name = |id: VolumeId| is_same(&identity_link(&self.folder, id), &self.folder.join(name));
        let is_layered_rival =
            |it: &Newest| matches!(&it.content, Ok(Manifest::Disk(disk)) if *disk.name == *name && disk.home.is_none());
        if found.iter().any(|(id, _)| has_the_name(*id)) && !all.iter().any(is_layered_rival) {
            found.retain(|(id, _)| has_the_name(*id));
        }
        let identities = Vec::from_iter(found.iter().map(|(id, _)| id.to_string())).join(", ");
        ensure!(found.len() < 2, "{place} has several disks of that name; add --identity with one of {identities}");
        match (found.pop(), self.identity) {
            // The unreadable one may be a later disk of the same name.
            (Some(_), None) if let Some(unreadable) = &unreadable => bail!(
                "{place} may have several disks of that name{unreadable}; add --identity with {identities} or the other's"
            ),
            (Some((_, disk)), _) => Ok((disk, images)),
            (None, Some(id)) => Ok((Found::Folder(DiskId(id.0)), images)),
            _ if images.iter().any(|image| *image.volume.name == *name) => bail!("it is an image in {place}"),
            _ => bail!(
                "{place} has no manifest of a disk of that name{}; to do without, add --identity with the name of the \
                 disk's folder in {}",
                unreadable.unwrap_or_default(),
                DISKS_FOLDER
            ),
        }
    }

    fn has_folder(&self, identity: VolumeId) -> bool {
        self.folder.join(DISKS_FOLDER).join(identity.to_string()).exists()
    }

    /// Unless each of its blocks has a fingerprint, something else must show that the file is this volume (R33).
    pub(super) fn place_volume(&self, backup: &Backup, volume: &Volume, has_fingerprints: bool) -> Result<()> {
        let own = backup.path_of(volume)?;
        let file = self.volume.as_ref().unwrap_or(&own);
        let size_bytes = backup.place(volume, file).context("if its volume is elsewhere, name that with --volume")?;
        if has_fingerprints || self.trusts_files {
            return Ok(());
        }
        let (path, is_in_folder) = (file.display(), own.symlink_metadata().is_ok_and(|own| own.is_file()));
        match &self.volume {
            // A link in a snapshot leads to what a LUN holds today.
            None => ensure!(is_in_folder, "{path} is a link; name the volume's own snapshot with --volume"),
            Some(_) if is_in_folder => {
                ensure!(is_same(file, &own), "the folder has the disk's volume, so leave --volume out; {TRUST_FILES}");
            }
            Some(_) if std::fs::read_dir(&self.folder)?.flatten().any(|entry| is_same(file, &entry.path())) => {
                bail!("{path} is another volume of the folder, or a LUN as it is today; {TRUST_FILES}")
            }
            Some(_) => bail!("its volume has no fingerprints yet, so nothing shows that {path} is that; {TRUST_FILES}"),
        }
        let has_identity = is_same(file, &identity_link(&self.folder, volume.id));
        ensure!(has_identity || size_bytes == volume.size_bytes, "{path} is larger than the disk was; {TRUST_FILES}");
        Ok(())
    }

    /// Gives the image's file.
    pub(super) fn place_image(&self, backup: &Backup, Image { volume, index, .. }: &Image) -> Result<PathBuf> {
        let file = self.image.clone().map_or_else(|| backup.path_of(volume), Ok)?;
        let is_gone = || format!("its image {volume} is gone; name a copy of it with --image");
        let (size_bytes, path) = (backup.place(volume, &file).with_context(is_gone)?, file.display());
        let has_identity = is_same(&file, &identity_link(&self.folder, volume.id));
        ensure!(has_identity || size_bytes == volume.size_bytes, "{path} is larger than the image {volume} was");
        ensure!(
            index.is_some() || has_identity || self.trusts_files,
            "the image {volume} has no digest, so nothing shows that {path} is that; {TRUST_FILES}"
        );
        Ok(file)
    }

    /// As a claim records them.
    pub(super) fn options(&self) -> Result<String> {
        let mut options = String::new();
        let paths =
            [("--from", Some(&self.folder)), ("--volume", self.volume.as_ref()), ("--image", self.image.as_ref())];
        for (option, path) in paths.into_iter().filter_map(|(option, path)| Some((option, path?))) {
            options += &format!(" {option} {}", crate::names::claims::path_in_command(path)?);
        }
        options.extend(self.identity.map(|id| format!(" --identity {id}")));
        options.extend(self.trusts_files.then_some(" --trust-files"));
        Ok(options)
    }
}

/// Follows links.
fn is_same(one: &Path, other: &Path) -> bool {
    let place = |path: &Path| path.metadata().map(|file| (file.dev(), file.ino())).ok();
    place(one).is_some() && place(one) == place(other)
}
