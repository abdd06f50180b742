//! The images and disks that are on the array and that etcd doesn't know.
//!
//! `blockpool recover` leaves out what has no usable manifest, and an etcd that has gone back lacks its latest names. Either
//! can be brought back, so no command may take from under it what it rests on (R33).

use crate::Operator;
use crate::folders::{open_at_end, open_closed, own_first_block};
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::manifests::{self, Manifest, ManifestName, Newest, Unreadable};
use blockpool_array::{DISKS_FOLDER, identity_link};
use blockpool_block::{BLOCK_BYTES, DiskId, Folder, FolderOp, FolderReply, Image, Volume, VolumeId};
use blockpool_disk::{Head, Tenure};
use blockpool_pool::index;
use blockpool_store::Description;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::fs::File;
use std::io::{ErrorKind, Read};
use std::path::Path;

/// Reading one manifest on the array takes about as long as reading this many names in etcd.
const NAMES_PER_MANIFEST: usize = 500;

/// An identity that has a manifest, a folder or a volume, and no name in etcd.
pub(crate) struct LeftOut {
    pub identity: VolumeId,
    /// A layered disk's is only in its manifest, and so is an image's.
    pub name: Option<String>,
    manifest: Option<Newest>,
    /// If it has a folder, and is not deleted.
    head: Option<Head>,
}

impl LeftOut {
    /// Otherwise only a volume's hidden name is left of it.
    pub fn is_described(&self) -> bool {
        // A command that was interrupted before the manifest leaves a first head, under which no guest has written.
        self.manifest.is_some() || self.head.as_ref().is_some_and(|head| head.epoch.number > 1)
    }

    pub fn is_disk(&self) -> bool {
        self.head.is_some() || matches!(self.content(), Some(Ok(Manifest::Disk(_)) | Err(Unreadable::NotUpgraded(_))))
    }

    fn content(&self) -> Option<&Result<Manifest, Unreadable>> {
        self.manifest.as_ref().map(|newest| &newest.content)
    }

    pub fn disk(&self) -> DiskId {
        DiskId(self.identity.0)
    }
}

/// Its name if that is known, and where the operator finds it.
impl fmt::Display for LeftOut {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        if let Some(name) = &self.name {
            write!(formatter, "{name} at ")?;
        }
        match (&self.head, &self.manifest) {
            (Some(_), _) => write!(formatter, "{DISKS_FOLDER}/{}", self.identity),
            (None, Some(manifest)) => manifest.name.fmt(formatter),
            (None, None) => identity_link(Path::new(""), self.identity).display().fmt(formatter),
        }
    }
}

impl Operator {
    /// The array is read before etcd, so none of these is one that a running command has just made.
    pub(crate) async fn left_out(&self) -> Result<Vec<LeftOut>> {
        let manifests = BTreeMap::from_iter(manifests::list(&self.array).await?.into_iter().map(|it| (it.volume, it)));
        let FolderReply::Folders(folders) = self.array.folder(FolderOp::ListFolders).await? else {
            bail!("the array has answered another question");
        };
        let disks = folders.into_iter().filter(|it| matches!(it, Folder::Disk(_))).map(|it| VolumeId(it.disk().0));
        let disks = BTreeSet::from_iter(disks);
        let mut identities = BTreeSet::from_iter(self.array.list_identities().await?);
        for own in self.own_volumes().await? {
            identities.remove(&own);
        }
        identities.extend(manifests.keys().chain(&disks));
        let (in_use, mut found) = (self.etcd.volumes_in_use().await?, Vec::new());
        for identity in identities.into_iter().filter(|identity| !in_use.contains_key(identity)) {
            let unreadable = || {
                format!(
                    "can't read {DISKS_FOLDER}/{identity} on the array, a disk that this cluster doesn't know; mend the \
                     array, or remove that folder if it is not wanted"
                )
            };
            let head = match disks.contains(&identity) {
                true => self.heads_of(DiskId(identity.0)).await.with_context(unreadable)?.on_array,
                false => None,
            };
            if head.as_ref().is_none_or(|head| head.tenure != Tenure::Deleted) {
                let manifest = self.manifest(manifests.get(&identity)).await;
                let nameless = LeftOut { identity, name: None, manifest, head };
                found.push(LeftOut { name: self.name_of(&nameless).await, ..nameless });
            }
        }
        Ok(found)
    }

    /// Its VMs may still be running, and those that read it by name would reach the new content.
    pub(crate) async fn ensure_is_no_left_out_name(&self, name: &str) -> Result<()> {
        if !self.unknown_names.get_or_try_init(|| Box::pin(self.names_in_unknown_manifests())).await?.contains(name) {
            return Ok(());
        }
        let left_out = Box::pin(self.left_out()).await?;
        match left_out.iter().find(|it| matches!(it.content(), Some(Ok(manifest)) if manifest.name() == name)) {
            Some(it) => {
                bail!("the array has {it}, which etcd doesn't know; choose another name, or see `blockpool status`")
            }
            None => Ok(()),
        }
    }

    /// It may give some that etcd knows, too. This reads no folder, so one that is damaged or half removed stops no command
    /// that is about another name.
    async fn names_in_unknown_manifests(&self) -> Result<BTreeSet<String>> {
        let (mut listed, clones) = (manifests::list(&self.array).await?, self.etcd.identities_of_clones().await?);
        listed.retain(|it| !clones.contains(&it.volume));
        if listed.len() * NAMES_PER_MANIFEST > clones.len() {
            let in_use = self.etcd.volumes_in_use().await?;
            listed.retain(|it| !in_use.contains_key(&it.volume));
        }
        let mut names = BTreeSet::new();
        for unknown in &listed {
            if let Some(Newest { content: Ok(manifest), .. }) = self.manifest(Some(unknown)).await {
                names.insert(manifest.name().into());
            }
        }
        Ok(names)
    }

    /// Indexes, traces, drafts and the memories of names. Each one's name ends in the identity that its own follows from.
    async fn own_volumes(&self) -> Result<Vec<VolumeId>> {
        let names = self.array.list_all().await?;
        let own = names.iter().filter(|name| name.starts_with(blockpool_block::OWN_VOLUME_PREFIX));
        let ends = own.filter_map(|name| u64::from_str_radix(name.rsplit('-').next()?, 16).ok().map(|id| (name, id)));
        let identity =
            |(name, id): (&String, u64)| match (index::volume_of(VolumeId(id)), Volume::boot_trace(VolumeId(id))) {
                ((index, id), _) if index == *name => id,
                (_, trace) if *trace.name == **name => trace.id,
                _ => VolumeId(id),
            };
        Ok(ends.map(identity).collect())
    }

    async fn manifest(&self, name: Option<&ManifestName>) -> Option<Newest> {
        match manifests::read(&self.array, vec![*name?]).await {
            Ok(mut found) => found.pop(),
            Err(error) => Some(Newest { name: *name?, content: Err(Unreadable::Damaged(error.to_string())) }),
        }
    }

    async fn name_of(&self, left_out: &LeftOut) -> Option<String> {
        match left_out.content() {
            Some(Ok(manifest)) => Some(manifest.name().into()),
            Some(Err(Unreadable::NotUpgraded(disk))) => disk["volume"]["name"].as_str().map(Into::into),
            _ => Some(self.description_of(left_out).await.ok()??.home?.volume.to_string()),
        }
    }

    /// As its folder alone gives it (S10). None if it has no folder.
    pub(crate) async fn description_of(&self, left_out: &LeftOut) -> Result<Option<Description>> {
        let Some(head) = &left_out.head else { return Ok(None) };
        Ok(Some(open_at_end(&self.array, left_out.disk(), head).await?.description().clone()))
    }

    pub(crate) async fn ensure_is_no_clone(&self, left_out: &LeftOut, image: &Image) -> Result<()> {
        let unreadable = || {
            format!(
                "can't read {left_out} on the array, a disk that this cluster doesn't know and that may need the image; \
                 mend the array, or remove that folder if it is not wanted"
            )
        };
        let images = match left_out.content() {
            Some(Err(why @ (Unreadable::NotUpgraded(_) | Unreadable::UnknownFormat(_)))) => bail!("{left_out} {why}"),
            Some(Ok(Manifest::Disk(disk))) if left_out.head.is_none() => Vec::from_iter(disk.origin.clone()),
            _ => {
                let description = self.description_of(left_out).await.with_context(unreadable)?;
                description.iter().flat_map(Description::images).cloned().collect()
            }
        };
        ensure!(
            images.iter().all(|its| its.volume.id != image.volume.id),
            "{left_out} on the array is a clone of {} that this cluster doesn't know; bring it back with `blockpool disk \
             restore`, or remove it if it is not wanted",
            image.volume
        );
        Ok(())
    }

    /// Empty if it has no first block of its own.
    pub(crate) async fn first_block_of_left_out(&self, left_out: &LeftOut) -> Result<Vec<u8>> {
        if let Some(head) = &left_out.head {
            ensure!(
                head.tenure == Tenure::Closed,
                "this cluster doesn't know that disk, and hosts may hold writes to it"
            );
            return own_first_block(&self.array, &open_closed(&self.array, left_out.disk(), head).await?).await;
        }
        if let Some(Ok(manifest)) = left_out.content() {
            return self.first_block_of_volume(manifest.volume().context("its folder is lost")?).await;
        }
        let folder = self.folder.as_ref().context("its manifest is damaged")?;
        let mut block = Vec::new();
        match File::open(identity_link(folder, left_out.identity)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(!blockpool_array::lies_outside(folder, left_out.identity)?, "nothing says which device it is");
            }
            file => _ = file?.take(BLOCK_BYTES as u64).read_to_end(&mut block)?,
        }
        Ok(block)
    }
}
