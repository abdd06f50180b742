//! A disk of version 0.2.0: its image, overlaid by the listed blocks of its volume, and then by its redo log.

use super::redo_log::{self, Contents, Version};
use crate::folders::{Pieces, Storage};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::{BLOCK_BYTES, Block, BlockRange, DiskId, Fingerprint, Image, ImageId, Volume};
use blockpool_disk::Switches;
use blockpool_store::{self as store, Description, Home, Piece};
use futures::future::join_all;
use serde::Deserialize;
use std::path::Path;

/// 1 MiB.
const BLOCKS_PER_READ: u64 = 256;
const READS_AT_ONCE: usize = 32;

#[derive(Clone)]
pub struct OldDisk {
    /// It has the disk's name and size.
    pub volume: Volume,
    pub redo_log: Volume,
    pub image: Option<Image>,
    /// The volume began empty, and not as a copy of the image.
    pub is_linked: bool,
    pub switches: Switches,
}

#[derive(Deserialize)]
struct Manifest {
    volume: Volume,
    redo_log: Volume,
    origin: Option<Origin>,
    origin_index: Option<Fingerprint>,
    #[serde(flatten)]
    switches: Switches,
}

#[derive(Deserialize)]
struct Origin {
    image: ImageId,
    volume: Volume,
    linked: bool,
}

impl OldDisk {
    /// An image that was indexed after the disk was cloned has its digest only among `images`.
    pub fn from_manifest(manifest: &serde_json::Value, images: &[Image]) -> Result<OldDisk> {
        let Manifest { volume, redo_log, origin, origin_index, switches } = Manifest::deserialize(manifest)?;
        let is_linked = origin.as_ref().is_some_and(|origin| origin.linked);
        let image = origin.map(|Origin { image: id, volume, .. }| {
            let index = images.iter().find(|image| image.id == id).and_then(|image| image.index);
            Image { id, volume, index: origin_index.or(index) }
        });
        Ok(OldDisk { volume, redo_log, image, is_linked, switches })
    }

    /// It keeps its volume's identity, and so its manifests.
    pub fn id(&self) -> DiskId {
        DiskId(self.volume.id.0)
    }

    /// A linked clone is a layered disk. Any other has its volume as its home.
    pub fn description(&self) -> Description {
        let home = (!self.is_linked).then(|| Home { volume: self.volume.clone(), adopted: 0..0 });
        Description { origin: self.image.clone(), home, ..Description::blank(self.volume.size_bytes) }
    }

    pub async fn open(&self, storage: &Storage) -> Result<OldContent> {
        let OldDisk { volume, redo_log, .. } = self.clone();
        storage.next_data(&volume, 0).await?;
        let log = redo_log::read(storage, &redo_log).await.with_context(|| format!("can't use {redo_log}"))?;
        let blocks = volume.size_bytes.div_ceil(BLOCK_BYTES as u64);
        ensure!(log.written.max().is_none_or(|last| u64::from(last) < blocks), "{redo_log} is another disk's");
        for &(at, key) in log.samples.iter().filter(|(at, _)| *at < blocks) {
            let is_rewritten = log.zeros.contains(at as u32) || log.logged.contains_key(&(at as u32));
            ensure!(
                is_rewritten || storage.block(&volume, at).await?.fingerprint().key().to_le_bytes() == key,
                "its volume lacks a block that was flushed there, so it is damaged, or of another time or disk"
            );
        }
        Ok(OldContent { volume, redo_log, log })
    }

    /// Whether the volume has data of its own where the redo log knows of no write. It is then the newer of the two,
    /// or has writes that were given up after a power cut.
    pub async fn has_unlisted_data(&self, storage: &Storage, content: &OldContent) -> Result<bool> {
        const BLOCK: u64 = BLOCK_BYTES as u64;
        let (written, mut next, end) = (&content.log.written, 0, self.description().blocks());
        while next < end {
            let listed = first_run(written, next).unwrap_or(end..end);
            while next < listed.start
                && let Some(start) = self.next_to_compare(storage, next * BLOCK).await?.map(|at| at / BLOCK)
                && start < listed.start
            {
                next = listed.start.min(start + BLOCKS_PER_READ);
                let blocks = storage.blocks(&self.volume, start..next).await.unwrap_or_default();
                if !self.may_be_unwritten(storage, start..next, &blocks).await {
                    return Ok(true);
                }
            }
            next = listed.end;
        }
        Ok(false)
    }

    /// A hole in a full clone's volume shows a write if its image has data there.
    async fn next_to_compare(&self, storage: &Storage, offset: u64) -> Result<Option<u64>> {
        let own = storage.next_data(&self.volume, offset).await?;
        let Some(image) = self.image.as_ref().filter(|_| !self.is_linked) else { return Ok(own) };
        Ok(own.into_iter().chain(storage.next_data(&image.volume, offset).await.ok().flatten()).min())
    }

    /// A full clone has its image there. That version also filled small gaps between a linked clone's writes from it.
    async fn may_be_unwritten(&self, storage: &Storage, run: BlockRange, blocks: &[Block]) -> bool {
        let is_blank = |block: &Block| block.is_zero() && (self.is_linked || self.image.is_none());
        if blocks.iter().all(is_blank) {
            return true;
        }
        let Some(image) = &self.image else { return false };
        let Ok(images) = storage.blocks(&image.volume, run).await else { return true };
        blocks.iter().zip(images).all(|(block, images)| is_blank(block) || block.fingerprint() == images.fingerprint())
    }
}

pub struct OldContent {
    volume: Volume,
    redo_log: Volume,
    log: Contents,
}

impl OldContent {
    pub fn pieces(&self) -> OldPieces<'_> {
        OldPieces { content: self, next: 0 }
    }

    pub(super) fn end(&self) -> Version {
        self.log.end
    }

    /// Whether the volume has all that the redo log does.
    pub(super) async fn is_drained(&self, storage: &Storage) -> Result<bool> {
        let (Contents { logged, zeros, .. }, mut next) = (&self.log, 0);
        let in_chain = zeros | roaring::RoaringBitmap::from_iter(logged.keys());
        while let Some(run) = first_run(&in_chain, next) {
            for (at, block) in run.clone().zip(storage.blocks(&self.volume, run.clone()).await?) {
                if block.fingerprint() != logged.get(&(at as u32)).map_or(Fingerprint::ZERO, |it| it.0) {
                    return Ok(false);
                }
            }
            next = run.end;
        }
        Ok(true)
    }

    async fn read(&self, storage: &Storage, run: BlockRange) -> Vec<(BlockRange, store::Result<Piece>)> {
        let (on_volume, mut pieces) = (storage.blocks(&self.volume, run.clone()).await, Vec::new());
        let failed = |error: blockpool_array::Error| store::Error::Array(error.to_string());
        for (index, at) in run.enumerate() {
            let block = match (self.log.logged.get(&(at as u32)), &on_volume) {
                (Some((fingerprint, _)), Ok(blocks)) if blocks[index].fingerprint() == *fingerprint => {
                    Ok(blocks[index].clone())
                }
                (Some((fingerprint, place)), _) => match storage.block(&self.redo_log, *place).await {
                    Ok(block) if block.fingerprint() == *fingerprint => Ok(block),
                    _ => Err(store::Error::Damaged(self.redo_log.name.clone())),
                },
                _ if self.log.zeros.contains(at as u32) => Ok(Block::ZERO),
                (None, Ok(blocks)) => Ok(blocks[index].clone()),
                (None, Err(_)) => storage.block(&self.volume, at).await.map_err(failed),
            };
            pieces.push((at..at + 1, block.map(Piece::Block)));
        }
        pieces
    }
}

pub struct OldPieces<'a> {
    content: &'a OldContent,
    next: u64,
}

impl Pieces for OldPieces<'_> {
    async fn next(&mut self, storage: &Storage) -> Option<Vec<(BlockRange, store::Result<Piece>)>> {
        let (content, mut steps) = (self.content, Vec::new());
        let end = content.volume.size_bytes.div_ceil(BLOCK_BYTES as u64);
        while self.next < end && steps.len() < READS_AT_ONCE {
            let run = first_run(&content.log.written, self.next).unwrap_or(end..end);
            let gap = std::mem::replace(&mut self.next, run.end)..run.start;
            steps.push(async move {
                let gap = Vec::from_iter((!gap.is_empty()).then_some((gap, Ok(Piece::Unwritten))));
                [gap, content.read(storage, run).await].concat()
            });
        }
        Some(join_all(steps).await.concat()).filter(|pieces| !pieces.is_empty())
    }
}

/// No longer than one read.
fn first_run(blocks: &roaring::RoaringBitmap, from: u64) -> Option<BlockRange> {
    let mut rest = blocks.range(u32::try_from(from).ok()?..).map(u64::from).peekable();
    let start = *rest.peek()?;
    let length = rest.zip(start..start + BLOCKS_PER_READ).take_while(|(found, wanted)| found == wanted).count();
    Some(start..start + length as u64)
}

/// A daemon that ended without etcd wrote what it held to such a file, which only its own version can read.
pub fn ensure_no_saved_logs(folder: &Path) -> Result<()> {
    for entry in std::fs::read_dir(folder)? {
        let name = entry?.file_name();
        if name.as_encoded_bytes().starts_with(b"_blockpool-saved-") {
            bail!(
                "{} may have the last writes of some disks, and only version 0.2.0 can read it; to do without those \
                 writes, move it out of the folder",
                name.display()
            );
        }
    }
    Ok(())
}
