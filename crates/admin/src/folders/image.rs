//! An image's blocks, each checked against the image's digest (R13).

use super::BLOCK;
use super::storage::Storage;
use anyhow::{Context, Result, ensure};
use blockpool_block::{Block, BlockRange, Fingerprint, Image, Volume, VolumeName};
use blockpool_pool::index::{self, Builder, ENTRIES, Layout, NO_BLOCK, Node};
use blockpool_store::Error;
use futures::future::OptionFuture;
use futures::{StreamExt, TryStreamExt, stream};

/// After so many that have each found other damage, the array is blamed.
const MOST_PASSES: usize = 4;

/// 16 MiB.
pub(super) const PAGES_AT_ONCE: u64 = 32;

pub struct CheckedImage {
    storage: Storage,
    volume: Volume,
    layout: Layout,
    /// The fingerprint of each page's piece.
    pieces: Vec<Fingerprint>,
    /// Those had to be found from the image's content.
    has_lost_index: bool,
}

impl CheckedImage {
    /// It reads the whole image if the index is lost. An image that has no digest is taken as it is.
    pub async fn open(storage: &Storage, image: &Image) -> Result<CheckedImage> {
        CheckedImage::open_or_copy(storage, image, None).await
    }

    /// If the image's volume is lost, it takes a plain clone's instead. That has the blocks which the clone still needs.
    pub async fn open_or_copy(storage: &Storage, image: &Image, copy: Option<&Volume>) -> Result<CheckedImage> {
        let (storage, volume, layout) = (storage.clone(), image.volume.clone(), Layout::of(&image.volume));
        let found = storage.next_data(&volume, 0).await.with_context(|| format!("the image {volume} can't be read"));
        let mut checked = CheckedImage {
            storage,
            volume,
            layout,
            pieces: vec![NO_BLOCK; layout.pages() as usize],
            has_lost_index: false,
        };
        if let Err(error) = found {
            let Some((copy, digest)) = copy.zip(image.index) else { return Err(error) };
            checked.pieces = checked.pieces_in_index(digest).await.ok_or(error)?;
            return Ok(checked.at(copy));
        }
        if let Some(digest) = image.index {
            let listed = checked.pieces_in_index(digest).await;
            checked.has_lost_index = listed.is_none();
            checked.pieces = match listed {
                Some(pieces) => pieces,
                None => checked.pieces_by_content(digest).await?,
            };
        }
        Ok(checked)
    }

    /// Whether the image has a digest, and that doesn't lead to all its pieces.
    pub async fn lacks_index(storage: &Storage, image: &Image) -> bool {
        let Some(digest) = image.index else { return false };
        let (storage, volume, layout) = (storage.clone(), image.volume.clone(), Layout::of(&image.volume));
        let unread = CheckedImage { storage, volume, layout, pieces: Vec::new(), has_lost_index: false };
        unread.pieces_in_index(digest).await.is_none()
    }

    pub async fn open_if_any(storage: &Storage, image: Option<&Image>) -> Result<Option<CheckedImage>> {
        OptionFuture::from(image.map(|image| CheckedImage::open(storage, image))).await.transpose()
    }

    /// Reads all of it, but for the holes that its index lists as zeros. No range is longer than a page.
    pub async fn bad_blocks(&self) -> Vec<BlockRange> {
        let bad_in = async |page| {
            let blocks = self.layout.blocks_of(page).zip(self.page(page).await);
            let bad = Vec::from_iter(blocks.filter_map(|(at, block)| block.is_err().then_some(at)));
            Vec::from_iter(bad.chunk_by(|a, b| a + 1 == *b).map(|run| run[0]..run[run.len() - 1] + 1))
        };
        let pages = stream::unfold(0, async |page| self.next_worth_reading(page).await.map(|page| (page, page + 1)));
        pages.map(bad_in).buffered(PAGES_AT_ONCE as usize).concat().await
    }

    /// What `find` finds twice in a row, with an answer of the array after each. A mount that fails for a moment is no damage.
    pub async fn lasting_damage<T: Default + PartialEq, F: Future<Output = T>>(
        &self,
        find: impl Fn() -> F,
    ) -> anyhow::Result<T> {
        let mut earlier = T::default();
        for _ in 0..MOST_PASSES {
            let found = find().await;
            if found == T::default() {
                return Ok(found);
            }
            self.storage.next_data(&self.volume, 0).await?;
            if found == earlier {
                return Ok(found);
            }
            earlier = found;
        }
        anyhow::bail!(
            "the array fails other reads of {} each time, so it can't be told whether that is damaged",
            self.volume
        )
    }

    /// The first page from this one on that the index or the volume has data in.
    async fn next_worth_reading(&self, first: u64) -> Option<u64> {
        if *self.pieces.get(first as usize)? != Fingerprint::ZERO {
            return Some(first);
        }
        // The read that follows reports any error.
        let Ok(data) = self.storage.next_data(&self.volume, first * ENTRIES * BLOCK).await else { return Some(first) };
        let data = data.map_or(u64::MAX, |offset| offset / (ENTRIES * BLOCK));
        (first..self.layout.pages()).find(|page| *page >= data || self.pieces[*page as usize] != Fingerprint::ZERO)
    }

    /// The index's file, if any of its blocks is bad. A command does without those, but a host may not.
    pub async fn damaged_index(&self) -> Option<VolumeName> {
        let is_sound = async |(page, piece): (u64, &Fingerprint)| {
            *piece == NO_BLOCK || self.node(Node::above(page, 0), *piece).await.is_some()
        };
        let pieces = stream::iter((0..).zip(&self.pieces)).map(is_sound).buffered(PAGES_AT_ONCE as usize);
        (self.has_lost_index || !pieces.all(std::future::ready).await).then(|| self.layout.volume().name)
    }

    /// Checks a copy of the image instead. A longer one must have zeros in the rest of the image's last block.
    pub fn at(self, copy: &Volume) -> CheckedImage {
        let size_bytes = copy.size_bytes.clamp(self.volume.size_bytes, self.blocks() * BLOCK);
        CheckedImage { volume: Volume { size_bytes, ..copy.clone() }, ..self }
    }

    pub fn blocks(&self) -> u64 {
        self.volume.size_bytes.div_ceil(BLOCK)
    }

    pub async fn has_content_of(&self, other: &CheckedImage) -> bool {
        if self.volume.size_bytes != other.volume.size_bytes {
            return false;
        }
        let is_same = async |(page, (own, others))| match [own, others].contains(&&NO_BLOCK) {
            true => {
                let (own, others) = tokio::join!(self.fingerprints(page), other.fingerprints(page));
                own.is_some() && own == others
            }
            false => own == others,
        };
        let pages = stream::iter((0..).zip(self.pieces.iter().zip(&other.pieces)));
        pages.map(is_same).buffered(PAGES_AT_ONCE as usize).all(std::future::ready).await
    }

    /// One result for each of the page's blocks.
    pub(super) async fn page(&self, page: u64) -> Vec<Result<Block, Error>> {
        let (addresses, expected) = (self.layout.blocks_of(page), self.pieces[page as usize]);
        let blocks: Vec<Result<Block, Error>> = match self.storage.blocks(&self.volume, addresses.clone()).await {
            Ok(blocks) if expected == piece_of(&blocks).fingerprint() => return blocks.into_iter().map(Ok).collect(),
            Ok(blocks) => blocks.into_iter().map(Ok).collect(),
            // One bad sector fails a whole read, and must not take the other blocks with it.
            Err(_) => {
                let read =
                    async |at| self.storage.block(&self.volume, at).await.map_err(|it| Error::Array(it.to_string()));
                stream::iter(addresses.clone()).then(read).collect().await
            }
        };
        let piece = self.node(Node::above(page, 0), expected).await;
        let check = |(address, block): (u64, Result<Block, Error>)| {
            let listed = piece.as_ref().map(|piece| index::entry(piece, address));
            let sound = Some(block?).filter(|block| expected == NO_BLOCK || listed == Some(block.fingerprint()));
            sound.ok_or_else(|| Error::Damaged(format!("the image {}", self.volume).into()))
        };
        addresses.zip(blocks).map(check).collect()
    }

    async fn fingerprints(&self, page: u64) -> Option<Vec<Fingerprint>> {
        self.page(page).await.into_iter().map(|block| Some(block.ok()?.fingerprint())).collect()
    }

    async fn pieces_in_index(&self, digest: Fingerprint) -> Option<Vec<Fingerprint>> {
        let mut entries = vec![digest];
        for level in (1..=self.layout.header().level).rev() {
            for (number, expected) in (0..).zip(std::mem::take(&mut entries)) {
                let node = Node { level, number };
                let block = self.node(node, expected).await?;
                entries.extend(self.layout.children(node).map(|child| index::entry(&block, child)));
            }
        }
        Some(entries)
    }

    async fn node(&self, node: Node, expected: Fingerprint) -> Option<Block> {
        let at = self.layout.addr(node);
        let block = match expected {
            NO_BLOCK => return None,
            Fingerprint::ZERO => Block::ZERO,
            _ => self.storage.block(&self.layout.volume(), at).await.ok()?,
        };
        self.layout.verifies(node, expected, &block).then_some(block)
    }

    async fn pieces_by_content(&self, digest: Fingerprint) -> Result<Vec<Fingerprint>> {
        let (mut builder, mut pieces) = (Builder::new(self.layout), Vec::new());
        let read = |page| self.storage.blocks(&self.volume, self.layout.blocks_of(page));
        let mut pages = stream::iter(0..self.layout.pages()).map(read).buffered(PAGES_AT_ONCE as usize);
        while let Some(blocks) = pages.try_next().await? {
            let piece = piece_of(&blocks);
            pieces.push(piece.fingerprint());
            builder.add(pieces.len() as u64 - 1, Some(piece));
            builder.take_blocks();
        }
        ensure!(builder.finish() == digest, "the image {} doesn't hold what it did", self.volume);
        Ok(pieces)
    }
}

fn piece_of(page: &[Block]) -> Block {
    index::listing(page.iter().map(Block::fingerprint))
}
