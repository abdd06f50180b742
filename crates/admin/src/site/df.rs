//! `blockpool df`: what takes room on the array. It reads each disk's folder, and asks the hosts only about memory.

use crate::folders::{Storage, open_at_end};
use crate::site::memory::Memory;
use crate::{Operator, SetRow};
use anyhow::{Context, Result, bail};
use blockpool_block::{DiskRecord, Folder, FolderError, FolderOp, FolderReply, Image, Map, Volume};
use blockpool_cluster::etcd::Named;
use blockpool_store::{self as store, Usage};
use futures::future::try_join_all;
use futures::{StreamExt, stream};
use serde::Serialize;
use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::time::Duration;
use tokio::time::timeout;

/// Enough to hide the array's latency, and few enough to leave it to the guests that are running.
const DISKS_AT_ONCE: usize = 64;
/// An owner may replace a folder's files while they are read.
const TRIES: usize = 3;
/// A folder that hangs must not cost the others their figures.
const READ_WITHIN: Duration = Duration::from_secs(60);
const STAT_BLOCK_BYTES: u64 = 512;

#[derive(Debug, Serialize)]
pub struct Df {
    pub array_bytes: u64,
    pub array_free_bytes: u64,
    /// Of all disks that could be read.
    pub total: Space,
    /// How much more the layered clones would take if each had its own copy of its image.
    pub saved_by_sharing_bytes: u64,
    pub images: Vec<ImageSpace>,
    pub sets: Vec<SetSpace>,
    pub disks: Vec<DiskSpace>,
    pub memory: Memory,
    /// The disks that the figures leave out, each with the reason.
    pub unread: BTreeMap<String, String>,
}

/// `stored_bytes` is the sum of `compressed_bytes`, `snapshot_bytes` and `garbage_bytes`.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Space {
    /// What has been written and logged, and not overwritten or trimmed since. For a plain disk, its volume's data.
    pub live_bytes: u64,
    /// The same as it is stored.
    pub compressed_bytes: u64,
    pub snapshot_bytes: u64,
    /// All else: what has yet to be cleaned or written back, and maps, headers and packs.
    pub garbage_bytes: u64,
    pub stored_bytes: u64,
}

#[derive(Debug, Serialize)]
pub struct DiskSpace {
    pub name: String,
    pub set: Option<String>,
    #[serde(flatten)]
    pub space: Space,
}

#[derive(Debug, Serialize)]
pub struct SetSpace {
    pub name: String,
    pub desktops: usize,
    #[serde(flatten)]
    pub space: Space,
}

#[derive(Debug, Serialize)]
pub struct ImageSpace {
    pub name: String,
    pub stored_bytes: u64,
    pub layered_clones: u64,
}

impl Space {
    fn plus(self, other: Space) -> Space {
        Space {
            live_bytes: self.live_bytes.saturating_add(other.live_bytes),
            compressed_bytes: self.compressed_bytes.saturating_add(other.compressed_bytes),
            snapshot_bytes: self.snapshot_bytes.saturating_add(other.snapshot_bytes),
            garbage_bytes: self.garbage_bytes.saturating_add(other.garbage_bytes),
            stored_bytes: self.stored_bytes.saturating_add(other.stored_bytes),
        }
    }
}

impl Operator {
    pub async fn df(&self) -> Result<Df> {
        let room = timeout(READ_WITHIN, self.room())
            .await
            .ok()
            .context("the array doesn't answer; see `blockpool status`")??;
        let (names, sets) = (self.etcd.names().await?, self.list_desktops(None).await?);
        let (mut records, mut images) = (Vec::new(), Vec::new());
        for name in names {
            match name.named {
                Named::Disk(disk) => records.push(disk),
                Named::Image(image) => images.push(image),
                Named::Claimed(_) => {}
            }
        }
        let set_of = Map::from_iter(sets.iter().flat_map(|set| set.disks.iter().map(move |disk| (&**disk, &set.name))));
        let bar = self.disk_bar("reading", records.len());
        let reads = stream::iter(Vec::from_iter(records.iter().map(|disk| self.space_patiently(disk))));
        let spaces = reads.buffered(DISKS_AT_ONCE).inspect(|_| bar.inc(1)).collect::<Vec<_>>();
        let (spaces, memory) = tokio::join!(spaces, self.memory(&images));
        bar.finish_and_clear();
        let (mut disks, mut unread) = (Vec::new(), BTreeMap::new());
        for (name, space) in records.iter().map(|disk| disk.name.to_string()).zip(spaces) {
            match space {
                Ok(space) => disks.push(DiskSpace { set: set_of.get(&*name).map(|set| set.to_string()), name, space }),
                Err(why) => _ = unread.insert(name, format!("{why:#}")),
            }
        }
        let sum = |is_meant: &dyn Fn(&DiskSpace) -> bool| {
            disks.iter().filter(|disk| is_meant(disk)).map(|disk| disk.space).fold(Space::default(), Space::plus)
        };
        let of_set = |SetRow { name, disks, .. }: &SetRow| SetSpace {
            name: name.clone(),
            desktops: disks.len(),
            space: sum(&|disk| disk.set.as_ref() == Some(name)),
        };
        let of_image = async |image: &Image| {
            let is_clone =
                |disk: &&DiskRecord| disk.home.is_none() && disk.origin.as_ref().is_some_and(|it| it.id == image.id);
            let (stored_bytes, layered_clones) =
                (self.room_of(&image.volume).await?, records.iter().filter(is_clone).count() as u64);
            anyhow::Ok(ImageSpace { name: image.volume.to_string(), stored_bytes, layered_clones })
        };
        let images = try_join_all(images.iter().map(of_image)).await?;
        let saved =
            images.iter().map(|image| image.stored_bytes.saturating_mul(image.layered_clones.saturating_sub(1)));
        Ok(Df {
            array_bytes: room.total_bytes,
            array_free_bytes: room.free_bytes,
            total: sum(&|_| true),
            saved_by_sharing_bytes: saved.fold(0, u64::saturating_add),
            images,
            sets: sets.iter().map(of_set).collect(),
            disks,
            memory: memory?,
            unread,
        })
    }

    async fn space_patiently(&self, disk: &DiskRecord) -> Result<Space> {
        let read = async {
            for _ in 1..TRIES {
                if let Ok(space) = self.space_of(disk).await {
                    return Ok(space);
                }
            }
            self.space_of(disk).await
        };
        timeout(READ_WITHIN, read).await.ok().context("its folder doesn't answer")?
    }

    async fn space_of(&self, disk: &DiskRecord) -> Result<Space> {
        let (in_volume, Usage { live_bytes, compressed_bytes, snapshot_bytes }) = match &disk.home {
            Some(home) => {
                let bytes = self.room_of(home).await?;
                (bytes, Usage { live_bytes: bytes, compressed_bytes: bytes, snapshot_bytes: 0 })
            }
            None => {
                let head = self.heads_of(disk.id).await?.on_array.context("its folder is missing")?;
                (0, store::usage(&Storage::of(&self.array), &open_at_end(&self.array, disk.id, &head).await?).await?)
            }
        };
        // The folder is measured later, and a reset may have emptied it since.
        let needed = compressed_bytes.saturating_add(snapshot_bytes);
        let stored_bytes = self.room_of_folder(disk).await?.saturating_add(in_volume).max(needed);
        Ok(Space { live_bytes, compressed_bytes, snapshot_bytes, garbage_bytes: stored_bytes - needed, stored_bytes })
    }

    async fn room_of_folder(&self, disk: &DiskRecord) -> Result<u64> {
        let length =
            async |file| match self.array.folder(FolderOp::Length { folder: Folder::Disk(disk.id), file }).await {
                Ok(FolderReply::Length(bytes)) => Ok(bytes),
                Err(FolderError::Missing) => Ok(0),
                Ok(_) => bail!("the array has answered another question"),
                Err(error) => bail!(error),
            };
        let mut bytes = 0u64;
        for file in store::all_files(&Storage::of(&self.array), disk.id).await? {
            bytes = bytes.saturating_add(length(file).await?);
        }
        Ok(bytes)
    }

    /// A file's holes don't count. Any other volume counts in full, and so does one that this machine can't see.
    async fn room_of(&self, volume: &Volume) -> Result<u64> {
        let Some(path) = self.folder.as_ref().map(|folder| folder.join(&*volume.name)) else {
            return Ok(volume.size_bytes);
        };
        let found = timeout(READ_WITHIN, tokio::fs::metadata(path)).await.ok().context("the array doesn't answer")?;
        Ok(found.ok().filter(|it| it.is_file()).map_or(volume.size_bytes, |it| it.blocks() * STAT_BLOCK_BYTES))
    }
}
