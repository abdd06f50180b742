//! One volume: its top layer, and the writes that would be lost if the process ended now.

use super::layer::{Base, Header, Layer};
use super::shelf::Shelf;
use crate::content::{BLOCK_BYTES, Image, pieces};
use blockpool_block::mix;
use roaring::RoaringTreemap;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A real cache writes some blocks back before it is asked to, so a crash leaves a mixture. This is one in how many.
pub(super) const WRITTEN_BACK_EARLY: u64 = 4;
/// The cache is flushed when a volume has this many blocks in it.
const MAX_CACHED_BLOCKS: usize = 1 << 16;

pub struct Volume {
    name: String,
    shelf: Arc<Shelf>,
    pub top: Arc<Layer>,
    cache: BTreeMap<u64, Box<[u8]>>,
    writes: u64,
}

impl Volume {
    pub fn new(name: &str, shelf: Arc<Shelf>, top: Arc<Layer>) -> Volume {
        Volume { name: name.into(), shelf, top, cache: BTreeMap::new(), writes: 0 }
    }

    pub fn path(&self) -> PathBuf {
        self.shelf.dir.join(&self.name)
    }

    /// `from_image` is told of each block that came from a generated image.
    pub fn read(&self, offset: u64, out: &mut [u8], mut from_image: impl FnMut(Image, u64)) -> io::Result<()> {
        for (block, start, range) in pieces(offset, out.len()) {
            let image = if range.len() == BLOCK_BYTES {
                self.read_block(block, &mut out[range])?
            } else {
                let mut whole = [0; BLOCK_BYTES];
                let image = self.read_block(block, &mut whole)?;
                out[range.clone()].copy_from_slice(&whole[start..][..range.len()]);
                image
            };
            image.into_iter().for_each(|image| from_image(image, block));
        }
        Ok(())
    }

    /// The first stretch from `offset` on that has ever been written, or is generated.
    pub fn next_data(&self, offset: u64) -> Option<Range<u64>> {
        const LONGEST_BLOCKS: u64 = 1 << 14;
        let next = |from: u64| {
            self.cache.range(from..).next().map(|(block, _)| *block).into_iter().chain(self.top.next_data(from)).min()
        };
        let start = next(offset / BLOCK)?;
        let end = (start..start + LONGEST_BLOCKS).take_while(|block| next(*block) == Some(*block)).last()? + 1;
        Some(offset.max(start * BLOCK)..self.top.header.size_bytes.min(end * BLOCK)).filter(|data| !data.is_empty())
    }

    pub fn write(&mut self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let (first, skipped) = (offset / BLOCK, (offset % BLOCK) as usize);
        if skipped == 0 && bytes.len().is_multiple_of(BLOCK_BYTES) {
            return self.write_blocks(first, bytes);
        }
        let mut blocks = vec![0; (skipped + bytes.len()).next_multiple_of(BLOCK_BYTES)];
        self.read(first * BLOCK, &mut blocks, |_, _| {})?;
        blocks[skipped..][..bytes.len()].copy_from_slice(bytes);
        self.write_blocks(first, &blocks)
    }

    pub fn zero(&mut self, offset: u64, length: u64) -> io::Result<()> {
        let (end, whole) = (offset + length, offset.div_ceil(BLOCK)..(offset + length) / BLOCK);
        if whole.is_empty() {
            return self.write(offset, &vec![0; length as usize]);
        }
        for edge in [offset..whole.start * BLOCK, whole.end * BLOCK..end].into_iter().filter(|edge| !edge.is_empty()) {
            self.write(edge.start, &vec![0; (edge.end - edge.start) as usize])?;
        }
        if self.shelf.volatile_cache && whole.end - whole.start < MAX_CACHED_BLOCKS as u64 / 64 {
            return self.write_blocks(whole.start, &vec![0; ((whole.end - whole.start) * BLOCK) as usize]);
        }
        self.cache.retain(|block, _| !whole.contains(block));
        self.own_layer()?.zero(whole)
    }

    pub fn flush(&mut self) -> io::Result<()> {
        let as_patterns = self.shelf.store_patterns;
        while let Some((block, bytes)) = self.cache.pop_first() {
            if let Err(error) = self.own_layer().and_then(|layer| layer.write(block, &bytes, as_patterns)) {
                self.cache.insert(block, bytes);
                return Err(error);
            }
        }
        Ok(())
    }

    pub fn grow(&mut self, size_bytes: u64) -> io::Result<()> {
        // A generated image has no end of its own, so it becomes the base of a new layer.
        let _generated = matches!(self.top.header.base, Base::Generated { .. }).then(|| self.top.clone());
        self.own_layer()?.grow(size_bytes)
    }

    /// The blocks written since the volume was created, or cloned, or last had a clone made of it.
    pub fn written(&self) -> RoaringTreemap {
        self.top.written() | self.cache.keys().collect::<RoaringTreemap>()
    }

    fn read_block(&self, block: u64, out: &mut [u8]) -> io::Result<Option<Image>> {
        let Some(cached) = self.cache.get(&block) else { return self.top.read(block, out) };
        out.copy_from_slice(cached);
        Ok(None)
    }

    fn write_blocks(&mut self, first: u64, bytes: &[u8]) -> io::Result<()> {
        let as_patterns = self.shelf.store_patterns;
        if !self.shelf.volatile_cache {
            return self.own_layer()?.write(first, bytes, as_patterns);
        }
        for (block, bytes) in (first..).zip(bytes.chunks(BLOCK_BYTES)) {
            self.writes += 1;
            if mix(self.writes ^ self.top.id << 32).is_multiple_of(WRITTEN_BACK_EARLY) {
                self.own_layer()?.write(block, bytes, as_patterns)?;
                self.cache.remove(&block);
            } else {
                self.cache.insert(block, bytes.into());
            }
        }
        if self.cache.len() < MAX_CACHED_BLOCKS { Ok(()) } else { self.flush() }
    }

    /// A layer that clones rest on never changes again, so the volume goes on in a new one.
    fn own_layer(&mut self) -> io::Result<&mut Layer> {
        if Arc::get_mut(&mut self.top).is_none() {
            let header = Header { base: Base::Layer(self.top.id), ..self.top.header };
            self.top = self.shelf.add_layer(&self.name, header, Some(self.top.clone()))?;
        }
        Ok(Arc::get_mut(&mut self.top).expect("nobody else has it"))
    }
}
