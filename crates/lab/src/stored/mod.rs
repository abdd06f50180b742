//! What the array holds of a disk: its origin, overlaid by the blocks of its volume that its block map lists (R24).
//!
//! Checks must not inherit a mistake of the product's, so this module knows the formats by itself and shares no reader
//! with the daemon. It never takes data from a redo log's ring, which could hide that a drain has not applied it.

mod manifest;
mod redo_log;
mod storage;

pub use manifest::DiskManifest;
pub use redo_log::{Blocks, Rings};
pub use storage::Storage;

use crate::content::{BLOCK_BYTES, pieces};
use anyhow::{Context, Result, ensure};
use storage::Volume;

/// A disk that has been drained, and that no guest writes while it is read.
pub struct StoredDisk {
    /// The volume began empty, so it is never the disk by itself.
    pub is_linked: bool,
    /// The blocks that are read from the volume. All others are the origin's.
    pub on_volume: Blocks,
    size_bytes: u64,
    volume: Volume,
    image: Option<Volume>,
}

impl StoredDisk {
    /// None if no manifest describes a disk of that name, as for an image or a released volume.
    pub async fn open(storage: &Storage, name: &str) -> Result<Option<StoredDisk>> {
        let Some(manifest) = storage.manifests()?.remove(name) else { return Ok(None) };
        StoredDisk::described_by(storage, &manifest).await.map(Some)
    }

    pub async fn described_by(storage: &Storage, manifest: &DiskManifest) -> Result<StoredDisk> {
        let (volume, redo_log) = (storage.open(&manifest.volume.name).await?, &manifest.redo_log.name);
        let size_bytes = manifest.volume.size_bytes;
        let disk_blocks = size_bytes.div_ceil(BLOCK_BYTES as u64);
        let on_volume = redo_log::blocks_on_volume(&storage.open(redo_log).await?, disk_blocks).await;
        let on_volume = on_volume.with_context(|| format!("can't read the block map in {redo_log}"))?;
        let image = match &manifest.origin {
            Some(origin) => Some(storage.open(&origin.volume.name).await?),
            None => None,
        };
        Ok(StoredDisk { is_linked: manifest.is_linked(), on_volume, size_bytes, volume, image })
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        if let Some(image) = &self.image {
            let within_image = image.size_bytes().saturating_sub(offset).min(length as u64) as usize;
            bytes[..within_image].copy_from_slice(&image.read(offset, within_image).await?);
        }
        let volume = self.volume.read(offset, length).await?;
        for (_, _, range) in pieces(offset, length).filter(|(block, ..)| self.on_volume.contains(*block)) {
            bytes[range.clone()].copy_from_slice(&volume[range]);
        }
        Ok(bytes)
    }

    async fn read_all(&self) -> Result<Vec<u8>> {
        self.read(0, self.size_bytes as usize).await
    }
}

/// All of a drained disk that has never lost a write. Unless it is a linked clone, its volume alone must be the same.
/// A name that no disk's manifest has is read as a plain volume.
pub fn read_drained(storage: &Storage, name: &str) -> Result<Vec<u8>> {
    block_on(async {
        let volume = storage.open(name).await?.read_all().await?;
        let Some(disk) = StoredDisk::open(storage, name).await? else { return Ok(volume) };
        let content = disk.read_all().await?;
        ensure!(disk.is_linked || volume.len() == content.len(), "the volume of {name} is not as long as the disk");
        let mut blocks = volume.chunks(BLOCK_BYTES).zip(content.chunks(BLOCK_BYTES));
        let stray = blocks.position(|(on_volume, of_disk)| !disk.is_linked && on_volume != of_disk);
        ensure!(stray.is_none(), "block {} of {name} is not its origin's, and is not listed", stray.unwrap_or(0));
        Ok(content)
    })
}

/// All of a drained disk that was reopened or restored, whose unlisted blocks may hold direct writes that were lost.
pub fn read_reopened(storage: &Storage, name: &str) -> Result<Vec<u8>> {
    block_on(async {
        let disk = StoredDisk::open(storage, name).await?.with_context(|| format!("{name} has no manifest"))?;
        disk.read_all().await
    })
}

/// Of a disk that may be in use.
pub fn read_rings(storage: &Storage, name: &str) -> Result<Rings> {
    let manifest = storage.manifests()?.remove(name).with_context(|| format!("{name} has no manifest"))?;
    block_on(async { redo_log::rings(&storage.open(&manifest.redo_log.name).await?).await })
}

/// Uses a thread of its own, since the caller may be within another runtime.
fn block_on<T: Send>(work: impl Future<Output = Result<T>> + Send) -> Result<T> {
    let run = || tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(work);
    std::thread::scope(|scope| scope.spawn(run).join().expect("reading the array doesn't panic"))
}
