//! A *pack*: copies of the scattered blocks that a disk's boot reads, side by side and in that order.
//!
//! It is only a cache. It knows its blocks by their fingerprints and not by their addresses, so however old or damaged
//! it is, it can't make a read wrong. No position needs it.

use crate::blocks;
use crate::cut::Contents;
use crate::error::Result;
use crate::extent::Extent;
use crate::file::{File, FileId, Kind};
use crate::files::{Files, Freshness, OP_BYTES, Write, padding};
use crate::io::{Io, Purpose};
use crate::position::{Epoch, FIRST_RESCUE_NUMBER};
use crate::settings::Settings;
use blockpool_block::{BLOCK_BYTES, Block, DiskId, Fingerprint, Folder, Map, Payload};
use std::ops::Range;

const MAGIC: [u8; 8] = *b"bp-pack1";
/// The magic, the index's length and its hash.
const PREAMBLE_BYTES: usize = 8 + 4 + 32;
/// The most that a block takes in the index, and that a group does.
const ENTRY_BYTES: usize = 38;
const GROUP_BYTES: usize = 16;

/// Each group's offset, and its blocks.
type Index = Vec<(u64, Contents)>;

/// A pack's index. Its blocks are cut into *chunks*, of one op each.
pub struct Pack {
    disk: DiskId,
    file: FileId,
    blocks: Vec<Extent>,
    chunks: Vec<Range<usize>>,
    /// By a fingerprint's key.
    chunk_of: Map<u64, u32>,
}

/// Oldest first.
async fn list(files: Files<'_, impl Io>) -> Result<Vec<FileId>> {
    let numbered = |file| if let File::Numbered(file) = file { Some(file) } else { None };
    Ok(files.list().await?.into_iter().filter_map(numbered).filter(|file| file.kind == Kind::Pack).collect())
}

async fn read_index(files: Files<'_, impl Io>, file: FileId) -> Option<Index> {
    let first = files.read(file, 0..OP_BYTES, Freshness::Any).await.ok()?;
    let (length, rest) = first.strip_prefix(&MAGIC)?.split_first_chunk()?;
    let (hash, begun) = rest.split_first_chunk::<32>()?;
    let (length, mut index) = (u32::from_be_bytes(*length) as usize, begun.to_vec());
    if (begun.len() + 1..room_for_index(Pack::MOST_BLOCKS)).contains(&length) {
        index.extend(
            files.read(file, OP_BYTES..OP_BYTES.max((PREAMBLE_BYTES + length) as u64), Freshness::Any).await.ok()?,
        );
    }
    postcard::from_bytes(index.get(..length).filter(|index| blake3::hash(index) == *hash)?).ok()
}

fn room_for_index(blocks: usize) -> usize {
    let groups = blocks.div_ceil(Pack::GROUP_BLOCKS) + 1;
    (PREAMBLE_BYTES + blocks * ENTRY_BYTES + groups * GROUP_BYTES).next_multiple_of(BLOCK_BYTES)
}

impl Pack {
    /// That is 96 MiB, and its index fits into one read.
    pub const MOST_BLOCKS: usize = 24 << 10;
    /// So many are written at a time.
    pub const GROUP_BLOCKS: usize = 256;

    /// The newest whose index can be read.
    pub async fn find(io: &impl Io, disk: DiskId, purpose: Purpose) -> Option<Pack> {
        let files = Files { io, folder: Folder::Disk(disk), purpose };
        for file in list(files).await.ok()?.into_iter().rev() {
            if let Some(pack) = read_index(files, file).await.and_then(|index| Pack::new(disk, file, &index)) {
                return Some(pack);
            }
        }
        None
    }

    fn new(disk: DiskId, file: FileId, index: &Index) -> Option<Pack> {
        let groups = index.iter().map(|(offset, contents)| contents.extents(file, *offset));
        let blocks = groups.collect::<Option<Vec<_>>>()?.concat();
        let (mut chunks, mut chunk_of, mut paid) = (Vec::<Range<usize>>::new(), Map::default(), 0..0);
        for (place, block) in blocks.iter().enumerate() {
            let bytes = block.content.slot()?.bytes();
            if bytes.start < paid.start || bytes.end > paid.end {
                paid = bytes.start..bytes.start + OP_BYTES;
                chunks.push(place..place);
            }
            chunks.last_mut()?.end += 1;
            chunk_of.insert(block.content.fingerprint()?.key(), chunks.len() as u32 - 1);
        }
        Some(Pack { disk, file, blocks, chunks, chunk_of })
    }

    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    pub fn chunk_of(&self, fingerprint: &Fingerprint) -> Option<usize> {
        self.chunk_of.get(&fingerprint.key()).map(|chunk| *chunk as usize)
    }

    /// Leaves out the blocks that fail.
    pub async fn read(&self, io: &impl Io, chunks: impl IntoIterator<Item = usize>, purpose: Purpose) -> Vec<Block> {
        let extents = Vec::from_iter(chunks.into_iter().flat_map(|it| &self.blocks[self.chunks[it].clone()]).cloned());
        let read = blocks::read(Files { io, folder: Folder::Disk(self.disk), purpose }, None, &extents).await;
        read.into_iter().filter_map(|(_, block)| block.ok()).collect()
    }
}

/// One that is dropped leaves a file without an index, which the next one deletes.
pub struct PackWriter<'a, I> {
    files: Files<'a, I>,
    settings: Settings,
    file: FileId,
    replaces: Option<FileId>,
    index: Index,
    length: u64,
}

impl<'a, I: Io> PackWriter<'a, I> {
    /// For the owner of `epoch`, and so many blocks at most. It first deletes all packs but the one that it `replaces`.
    pub async fn begin(
        io: &'a I,
        (disk, epoch): (DiskId, Epoch),
        settings: Settings,
        blocks: usize,
        replaces: Option<&Pack>,
    ) -> Result<Self> {
        assert!(blocks <= Pack::MOST_BLOCKS);
        let files = Files { io, folder: Folder::Disk(disk), purpose: Purpose::Upkeep };
        let (listed, replaces) = (list(files).await?, replaces.map(|pack| pack.file));
        let last = listed.iter().rfind(|file| file.epoch == epoch && file.number < FIRST_RESCUE_NUMBER);
        let file = FileId { epoch, number: last.map_or(0, |last| last.number + 1), kind: Kind::Pack };
        files.create(file).await?;
        for unfinished in listed.into_iter().filter(|file| Some(*file) != replaces) {
            files.delete(unfinished).await?;
        }
        Ok(PackWriter { files, settings, file, replaces, index: Vec::new(), length: room_for_index(blocks) as u64 })
    }

    /// Call it once for each [`Pack::GROUP_BLOCKS`], with those of them that could be had.
    pub async fn append(&mut self, blocks: Vec<Block>) -> Result<()> {
        let blocks = (0..).zip(blocks).filter(|(_, block)| !block.is_zero());
        let entries = Vec::from_iter(blocks.map(|(place, block)| (place..place + 1, block)));
        let (contents, data) = Contents::pack(self.files.io, &entries, self.settings.codec).await;
        self.index.push((self.length, contents));
        self.length += self.write(self.length, data).await?;
        Ok(())
    }

    pub async fn finish(self) -> Result<()> {
        let index = postcard::to_stdvec(&self.index).expect("these types always serialize");
        let (length, hash) = ((index.len() as u32).to_be_bytes(), blake3::hash(&index));
        let written =
            self.write(0, vec![Payload::Bytes([&MAGIC[..], &length, hash.as_bytes(), &index].concat().into())]);
        let written = written.await?;
        assert!(self.index.first().is_none_or(|(start, _)| written <= *start), "the index has had room");
        match self.replaces {
            Some(old) => self.files.delete(old).await,
            None => Ok(()),
        }
    }

    /// Gives the length, in whole blocks' bytes.
    async fn write(&self, offset: u64, mut parts: Vec<Payload>) -> Result<u64> {
        let bytes: usize = parts.iter().map(Payload::length).sum();
        parts.push(padding(bytes));
        self.files.write(self.file, &Write::split(offset, parts, self.settings.write_bytes)).await?;
        Ok(bytes.next_multiple_of(BLOCK_BYTES) as u64)
    }
}
