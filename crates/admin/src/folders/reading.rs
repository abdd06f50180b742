//! A disk's content from its first block to its last, each block checked (D1).

use super::BLOCK;
use super::filling::Filling;
use super::image::{CheckedImage, PAGES_AT_ONCE};
use super::storage::Storage;
use anyhow::{Result, bail, ensure};
use blockpool_array::Array;
use blockpool_block::{Block, BlockAddr, BlockRange, DiskId, Image, Volume};
use blockpool_disk::{Head, Tenure};
use blockpool_pool::index::ENTRIES;
use blockpool_store::{self as store, Content, Export, PageCache, Piece, Purpose, View};
use futures::future::join_all;
use indicatif::ProgressBar;
use std::collections::VecDeque;

/// A command reads the map in order, so it needs few pages twice.
const PAGE_CACHE_BYTES: usize = 16 << 20;

/// In order. Only zeros and errors span more than one block.
pub type Blocks = Vec<(BlockRange, store::Result<Block>)>;

pub fn page_cache() -> PageCache {
    PageCache::new(PAGE_CACHE_BYTES)
}

/// The disk as it is for as long as it has this head.
pub async fn open_closed(array: &Array, disk: DiskId, head: &Head) -> Result<View> {
    ensure!(head.tenure == Tenure::Closed, "it is in use");
    Ok(View::open(&Storage::of(array), &page_cache(), disk, head.base).await?)
}

/// The disk as its folder alone gives it (S10), whoever holds it.
pub async fn open_at_end(array: &Array, disk: DiskId, head: &Head) -> Result<View> {
    if let Ok(view) = open_closed(array, disk, head).await {
        return Ok(view);
    }
    Ok(store::find_end(&Storage::of(array), &page_cache(), disk, head.epoch, head.base, None).await?.view)
}

pub async fn open_snapshot(array: &Array, disk: DiskId, snapshot: &store::Snapshot) -> Result<View> {
    Ok(View::open(&Storage::of(array), &page_cache(), disk, snapshot.position).await?)
}

/// Empty unless the disk has written data there.
pub async fn own_first_block(array: &Array, view: &View) -> Result<Vec<u8>> {
    let storage = Storage::of(array);
    let extents = view.locate(&storage, 0..1, Purpose::Upkeep).await;
    ensure!(extents.iter().all(|it| it.content != Content::Unreadable), "its map is damaged");
    let block = view.read(&storage, &extents, Purpose::Upkeep).await.pop().map(|(_, block)| block);
    Ok(block.transpose()?.map(|block| block.to_vec()).unwrap_or_default())
}

/// Fails unless a plain disk's home volume holds all of the disk (D13). `origin` is the view's, with its digest.
pub async fn compare_home(array: &Array, view: &View, origin: Option<&Image>) -> Result<()> {
    let Some(home) = view.description().home.as_ref().filter(|_| view.is_written_back()) else {
        bail!("its volume lacks some of its writes");
    };
    let storage = Storage::of(array);
    let report = store::check(&storage, view).await?;
    let mut differs = report.unreadable_blocks > 0 || report.damaged_files.contains(&home.volume.name);
    // The map has no fingerprints for what the volume has from the image.
    if let Some(origin) = origin {
        let image = CheckedImage::open_or_copy(&storage, origin, Some(&home.volume)).await?;
        let bad = image.at(&home.volume).bad_blocks().await;
        differs |= !unreadable_in_image(&storage, view, &bad).await.is_empty();
    }
    ensure!(!differs, "its volume doesn't hold what was written; see `blockpool disk check`");
    Ok(())
}

/// Those of an image's bad blocks that the disk has not overwritten.
pub async fn unreadable_in_image(storage: &Storage, view: &View, bad: &[BlockRange]) -> Vec<BlockRange> {
    let mut unreadable = Vec::new();
    for range in bad {
        let extents = view.locate(storage, range.clone(), Purpose::Upkeep).await.into_iter();
        unreadable.extend(extents.filter(|extent| extent.content == Content::Unwritten).map(|extent| extent.range));
    }
    unreadable
}

/// Fills and flushes a volume that reads as zeros, and that no host uses.
pub async fn copy_to_volume(
    array: &Array,
    view: &View,
    origin: Option<&Image>,
    volume: &Volume,
    bar: &ProgressBar,
) -> Result<()> {
    let storage = Storage::of(array);
    let image = CheckedImage::open_if_any(&storage, origin).await?;
    let (mut reader, filling) = (Reader::new(&storage, Export::new(view), image), Filling::of(array, volume));
    while let Some(blocks) = reader.next().await {
        blocks.last().inspect(|(range, _)| bar.set_position(range.end * BLOCK));
        let sound = blocks.into_iter().map(|(range, block)| match block {
            Ok(block) => Ok((range, block)),
            Err(error) => bail!("byte {} can't be read: {error}", range.start * BLOCK),
        });
        filling.store_blocks(sound.collect::<Result<_>>()?).await?;
    }
    filling.prove().await
}

/// A disk's own blocks, as [`Export`] gives them.
pub trait Pieces {
    fn next(&mut self, storage: &Storage) -> impl Future<Output = Option<Vec<(BlockRange, store::Result<Piece>)>>>;
}

impl Pieces for Export<'_> {
    async fn next(&mut self, storage: &Storage) -> Option<Vec<(BlockRange, store::Result<Piece>)>> {
        Export::next(self, storage).await
    }
}

pub struct Reader<'a, P> {
    storage: &'a Storage,
    source: P,
    pieces: VecDeque<(BlockRange, store::Result<Piece>)>,
    image: Option<CheckedImage>,
    /// The image's blocks that were read last, and the address of the first.
    window: (BlockAddr, Vec<store::Result<Block>>),
}

impl<'a, P: Pieces> Reader<'a, P> {
    /// It leaves out the unwritten blocks, unless the image has them.
    pub fn new(storage: &'a Storage, source: P, image: Option<CheckedImage>) -> Reader<'a, P> {
        Reader { storage, source, pieces: VecDeque::new(), image, window: (0, Vec::new()) }
    }

    /// None at the disk's end.
    pub async fn next(&mut self) -> Option<Blocks> {
        if self.pieces.is_empty() {
            self.pieces = self.source.next(self.storage).await?.into();
        }
        let (mut blocks, image_end) = (Blocks::new(), self.image.as_ref().map_or(0, CheckedImage::blocks));
        while let Some((range, piece)) = self.pieces.pop_front() {
            match piece {
                Ok(Piece::Unwritten) if range.start >= image_end => {}
                Ok(Piece::Unwritten) => {
                    let found = self.image_from(range.start).await;
                    let window_end = range.start + found.len() as u64;
                    blocks.extend(range.clone().map(|at| at..at + 1).zip(found.iter().cloned()));
                    if window_end < range.end {
                        self.pieces.push_front((window_end..range.end, piece));
                        break;
                    }
                }
                Ok(Piece::Zeros) => blocks.push((range, Ok(Block::ZERO))),
                Ok(Piece::Block(block)) => blocks.push((range, Ok(block))),
                Err(error) => blocks.push((range, Err(error))),
            }
            if blocks.len() as u64 >= PAGES_AT_ONCE * ENTRIES {
                break;
            }
        }
        Some(blocks)
    }

    /// At least one block.
    async fn image_from(&mut self, start: BlockAddr) -> &[store::Result<Block>] {
        if let Some(image) = self.image.as_ref().filter(|_| start >= self.window.0 + self.window.1.len() as u64) {
            let pages = (start / ENTRIES..image.blocks().div_ceil(ENTRIES)).take(PAGES_AT_ONCE as usize);
            self.window = (start / ENTRIES * ENTRIES, join_all(pages.map(|page| image.page(page))).await.concat());
        }
        &self.window.1[(start - self.window.0) as usize..]
    }
}
