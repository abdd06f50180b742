//! The blocks that one volume has written, over a base that never changes. Each layer is a sparse file with every
//! block at its own place, and a journal: a header, and then which blocks the layer has. So a volume that is neither a
//! clone nor generated can be read as a raw file.

use crate::content::{BLOCK_BYTES, Image, Pattern};
use roaring::RoaringTreemap;
use rustix::fs::FallocateFlags;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// A journal entry is two words: a block and how many follow it in the file, or a block with this bit and its pattern.
const PATTERN_ENTRY: u64 = 1 << 63;
const ENTRY_BYTES: usize = 16;
const HEADER_BYTES: usize = 64;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Base {
    Zeros,
    Generated { seed: u64, index: u32 },
    Layer(u64),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Header {
    pub size_bytes: u64,
    pub base: Base,
}

pub struct Layer {
    pub id: u64,
    pub header: Header,
    /// Set if the base is a layer.
    pub parent: Option<Arc<Layer>>,
    file: File,
    journal: File,
    stored: RoaringTreemap,
    /// These count before `stored`.
    patterns: BTreeMap<u64, Pattern>,
    journal_end: u64,
    unjournaled: Vec<u8>,
}

impl Layer {
    pub fn file_name(id: u64) -> String {
        format!(".{id}.layer")
    }

    /// Of its blocks, and of its journal.
    pub fn paths(dir: &Path, id: u64) -> [PathBuf; 2] {
        [dir.join(Layer::file_name(id)), dir.join(format!(".{id}.journal"))]
    }

    pub fn create(dir: &Path, id: u64, header: Header, parent: Option<Arc<Layer>>) -> io::Result<Layer> {
        let [file, journal] = Layer::paths(dir, id).map(File::create_new);
        let mut layer = Layer::empty(id, header, file?, journal?);
        layer.journal.write_all_at(&postcard::to_stdvec(&header).map_err(io::Error::other)?, 0)?;
        layer.journal.set_len(HEADER_BYTES as u64)?;
        layer.file.set_len(header.size_bytes)?;
        layer.parent = parent;
        Ok(layer)
    }

    /// The caller finds the parent.
    pub fn load(dir: &Path, id: u64) -> io::Result<Layer> {
        let [file, journal] = Layer::paths(dir, id).map(|path| File::options().read(true).write(true).open(path));
        let (journal, mut header) = (journal?, [0; HEADER_BYTES]);
        journal.read_exact_at(&mut header, 0)?;
        let mut layer = Layer::empty(id, postcard::from_bytes(&header).map_err(io::Error::other)?, file?, journal);
        let journal_bytes = layer.journal.metadata()?.len().saturating_sub(layer.journal_end) as usize;
        let mut journal = vec![0; journal_bytes - journal_bytes % ENTRY_BYTES];
        layer.journal.read_exact_at(&mut journal, layer.journal_end)?;
        layer.journal_end += journal.len() as u64;
        for entry in journal.as_chunks::<8>().0.chunks_exact(2) {
            layer.apply(u64::from_le_bytes(entry[0]), u64::from_le_bytes(entry[1]));
        }
        Ok(layer)
    }

    fn empty(id: u64, header: Header, file: File, journal: File) -> Layer {
        let (stored, patterns, unjournaled) = Default::default();
        let journal_end = HEADER_BYTES as u64;
        Layer { id, header, parent: None, file, journal, stored, patterns, journal_end, unjournaled }
    }

    /// Reads one block. Gives the generated image that it came from, if one.
    pub fn read(&self, block: u64, out: &mut [u8]) -> io::Result<Option<Image>> {
        if let Some(pattern) = self.patterns.get(&block) {
            pattern.fill(0, out);
        } else if self.stored.contains(block) {
            let (within, beyond) = out.split_at_mut(self.bytes_within(block, BLOCK_BYTES));
            self.file.read_exact_at(within, block * BLOCK)?;
            beyond.fill(0);
        } else if let Some(parent) = self.parent.as_ref().filter(|parent| block * BLOCK < parent.header.size_bytes) {
            return parent.read(block, out);
        } else if let Base::Generated { seed, index } = self.header.base {
            let image = Image::new(seed, index);
            image.pattern(block).fill(0, out);
            return Ok(Some(image));
        } else {
            out.fill(0);
        }
        Ok(None)
    }

    /// The first block from this one on that this layer or its base has.
    pub fn next_data(&self, from: u64) -> Option<u64> {
        let in_base = match &self.parent {
            Some(parent) => parent.next_data(from),
            None => matches!(self.header.base, Base::Generated { .. }).then_some(from),
        };
        let stored_before = from.checked_sub(1).map_or(0, |last| self.stored.rank(last));
        let pattern = self.patterns.range(from..).next().map(|(block, _)| *block);
        [in_base, self.stored.select(stored_before), pattern].into_iter().flatten().min()
    }

    /// Writes whole blocks.
    pub fn write(&mut self, start: u64, bytes: &[u8], as_patterns: bool) -> io::Result<()> {
        if !as_patterns {
            return self.store(start, bytes).and_then(|()| self.write_journal());
        }
        for (block, bytes) in (start..).zip(bytes.chunks(BLOCK_BYTES)) {
            match Pattern::recognise(bytes) {
                Some(pattern) => self.note(block | PATTERN_ENTRY, pattern.0),
                None => self.store(block, bytes)?,
            }
        }
        self.write_journal()
    }

    pub fn zero(&mut self, blocks: Range<u64>) -> io::Result<()> {
        let (hole, count) = (FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, blocks.end - blocks.start);
        rustix::fs::fallocate(&self.file, hole, blocks.start * BLOCK, count * BLOCK)?;
        self.note(blocks.start, count);
        self.write_journal()
    }

    /// To at least this size.
    pub fn grow(&mut self, size_bytes: u64) -> io::Result<()> {
        let header = Header { size_bytes: size_bytes.max(self.header.size_bytes), ..self.header };
        self.file.set_len(header.size_bytes)?;
        self.journal.write_all_at(&postcard::to_stdvec(&header).map_err(io::Error::other)?, 0)?;
        self.header = header;
        Ok(())
    }

    /// The blocks that this layer has, whatever its base holds.
    pub fn written(&self) -> RoaringTreemap {
        &self.stored | self.patterns.keys().collect::<RoaringTreemap>()
    }

    fn store(&mut self, start: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(&bytes[..self.bytes_within(start, bytes.len())], start * BLOCK)?;
        let count = bytes.len() as u64 / BLOCK;
        if (start..start + count).any(|block| !self.stored.contains(block) || self.patterns.contains_key(&block)) {
            self.note(start, count);
        }
        Ok(())
    }

    /// How many of these bytes lie before the volume's end.
    fn bytes_within(&self, first_block: u64, length: usize) -> usize {
        self.header.size_bytes.saturating_sub(first_block * BLOCK).min(length as u64) as usize
    }

    fn note(&mut self, first: u64, second: u64) {
        self.apply(first, second);
        self.unjournaled.extend([first, second].map(u64::to_le_bytes).as_flattened());
    }

    fn apply(&mut self, first: u64, second: u64) {
        if first & PATTERN_ENTRY != 0 {
            self.patterns.insert(first & !PATTERN_ENTRY, Pattern(second));
        } else {
            self.stored.insert_range(first..first + second);
            self.patterns.extract_if(first..first + second, |_, _| true).for_each(drop);
        }
    }

    fn write_journal(&mut self) -> io::Result<()> {
        self.journal.write_all_at(&self.unjournaled, self.journal_end)?;
        self.journal_end += std::mem::take(&mut self.unjournaled).len() as u64;
        Ok(())
    }
}
