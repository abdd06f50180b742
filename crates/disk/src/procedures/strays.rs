//! Takes the writes that a reopen gives up off the home volume (D4).
//!
//! Where the map has a fingerprint, such a write makes the block unreadable. Where it has zeros or the image, reads
//! never meet it. So those blocks are written again, and the next write-back makes the volume the disk. The volume may
//! have the only copy of such a write, so it is first copied to a file among what is given up.

use super::array::Array;
use super::inherit::Inheritance;
use super::stored::Gathering;
use crate::interface::command::{CommandError, Trouble};
use crate::interface::message::{self, Writes};
use crate::state::disk::Disk;
use crate::state::log::{Piece, to_store};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, FileName, Folder, FolderOp, Payload, Volume};
use blockpool_store::{Codec, Content, Cut, HomeOp, Io, Purpose, View, Writer};

/// 1 MiB.
const BLOCKS_AT_ONCE: u64 = 256;

/// At most 128 KiB, as in a guest's piece.
const PIECE_ENTRIES: usize = 32;

const CUT_PIECES: usize = Cut::MAX_ENTRIES / PIECE_ENTRIES / 2;

/// What doesn't fit into memory goes to the folder in batches of 4 MiB.
const BATCH_PIECES: usize = 32;

/// A log that changes nothing of the disk at the writer's view. `keeps` is false if an earlier reopen has made the copy.
pub(crate) async fn overwriting_log(disk: &Disk, writer: Writer, keeps: bool) -> Result<Inheritance, CommandError> {
    let view = &writer.view().clone();
    let Some(home) = &view.description().home else { return Ok(Inheritance::of(view.position())) };
    let (end, mut entries) = (view.description().blocks(), Vec::<(BlockRange, Block)>::new());
    let mut log = Overwrites { disk, writer, pieces: Vec::new(), has_spilled: false };
    let mut copy = Kept { disk, file: None };
    let mut next = 0;
    loop {
        // Beyond the image, a hole is what the disk has wherever this looks.
        let is_in_image = next < view.description().origin_blocks();
        let start = if is_in_image { next } else { Array::of(disk).end_of_hole(&home.volume, next).await };
        if start >= end {
            break;
        }
        next = end.min(start + BLOCKS_AT_ONCE);
        let strays = lacking(disk, view, &home.volume, start..next).await?;
        if keeps {
            copy.add(&strays).await?;
        }
        for Stray { address, wanted: block, .. } in strays {
            match entries.last_mut() {
                Some((range, last)) if range.end == address && last.is_zero() && block.is_zero() => range.end += 1,
                _ => entries.push((address..address + 1, block)),
            }
            if entries.len() == PIECE_ENTRIES {
                log.push(std::mem::take(&mut entries)).await?;
            }
        }
    }
    if !entries.is_empty() {
        log.push(entries).await?;
    }
    copy.finish().await?;
    log.finish().await
}

fn for_copies(disk: &Disk) -> Array<'_> {
    Array::of(disk).spending_most_of_reserve()
}

struct Stray {
    address: BlockAddr,
    wanted: Block,
    /// None if the volume can't be read there.
    found: Option<Block>,
}

/// A sparse file with each of the volume's blocks at its own offset.
struct Kept<'a> {
    disk: &'a Disk,
    /// It is made for the first block.
    file: Option<FileName>,
}

impl Kept<'_> {
    async fn add(&mut self, strays: &[Stray]) -> Result<(), Trouble> {
        let found = strays.iter().filter_map(|stray| Some((stray.address, stray.found.clone()?)));
        let (found, folder) = (Vec::from_iter(found.filter(|(_, block)| !block.is_zero())), self.folder());
        for run in found.chunk_by(|one, next| one.0 + 1 == next.0) {
            let (file, offset) = (self.file().await?, run[0].0 * BLOCK_BYTES as u64);
            let payload = run.iter().map(|(_, block)| Payload::Block(block.clone())).collect();
            for_copies(self.disk).folder(FolderOp::Write { folder, file, offset, payload }, Purpose::Takeover).await?;
        }
        Ok(())
    }

    async fn file(&mut self) -> Result<FileName, Trouble> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let file = FileName::from(format!("volume-{:016x}.raw", self.disk.io.random()));
        let create = FolderOp::Create { folder: self.folder(), file: file.clone() };
        for_copies(self.disk).folder(create, Purpose::Takeover).await?;
        Ok(self.file.insert(file).clone())
    }

    async fn finish(self) -> Result<(), Trouble> {
        if self.file.is_some() {
            self.disk.io.folder(FolderOp::Close { folder: self.folder() }).await?;
        }
        Ok(())
    }

    fn folder(&self) -> Folder {
        Folder::GivenUp(self.disk.id())
    }
}

/// The disk's zeros and image blocks in the range that the volume doesn't give back.
async fn lacking(disk: &Disk, view: &View, volume: &Volume, range: BlockRange) -> Result<Vec<Stray>, Trouble> {
    let array = Array::of(disk);
    let mut extents = view.locate(&array, range.clone(), Purpose::Upkeep).await;
    extents.retain(|extent| matches!(extent.content, Content::Unwritten | Content::Zeros));
    let mut lacking = Vec::new();
    if extents.is_empty() {
        return Ok(lacking);
    }
    let read = async |range| array.home(volume, HomeOp::Read(range), Purpose::Upkeep).await.unwrap_or_default();
    let mut found = Vec::from_iter(read(range.clone()).await.into_iter().map(Some));
    // One bad sector fails a whole read, and the blocks around it must still be kept.
    for address in range.clone().skip(found.len()) {
        found.push(read(address..address + 1).await.pop());
    }
    for extent in extents {
        let pair =
            |(address, wanted)| Stray { address, wanted, found: found[(address - range.start) as usize].clone() };
        let wanted = sound_blocks(disk, view, extent.range).await?.into_iter();
        lacking.extend(wanted.map(pair).filter(|it| it.found.as_ref() != Some(&it.wanted)));
    }
    Ok(lacking)
}

/// The disk's blocks in the range, without those that are damaged in its image. No guest can read these either.
async fn sound_blocks(disk: &Disk, view: &View, range: BlockRange) -> Result<Vec<(BlockAddr, Block)>, Trouble> {
    let gather = async |range: BlockRange| {
        let mut wanted = Gathering::new(range.start, range.map(|_| None).collect());
        wanted.fill_from(disk, view).await;
        wanted.finish()
    };
    if let Some(blocks) = gather(range.clone()).await {
        return Ok(range.zip(blocks).collect());
    }
    let failure =
        || Trouble::Array("its image can't be read, and is needed to take the lost writes off its volume".into());
    let (image, mut blocks) = (view.description().origin.as_ref().ok_or_else(failure)?, Vec::new());
    for one in range.map(|address| address..address + 1) {
        // Only a block that the array gives, and that the pool then refuses, is damaged.
        Array::of(disk).home(&image.volume, HomeOp::Read(one.clone()), Purpose::Upkeep).await.map_err(|_| failure())?;
        blocks.extend(one.clone().zip(gather(one).await.unwrap_or_default()));
    }
    Ok(blocks)
}

/// They stay in memory while they fit, so that a small reopen needs no room on the array. Otherwise all go to the folder.
struct Overwrites<'a> {
    disk: &'a Disk,
    writer: Writer,
    pieces: Vec<Piece>,
    has_spilled: bool,
}

impl Overwrites<'_> {
    async fn push(&mut self, entries: Vec<(BlockRange, Block)>) -> Result<(), CommandError> {
        let whole = entries.iter().cloned().map(|(range, block)| (range, message::Content::Whole(block))).collect();
        let writes = Writes { starts_cut: self.pieces.len().is_multiple_of(CUT_PIECES), age: None, entries: whole };
        let disk = self.disk;
        let copy_bytes = self.pieces.iter().map(Piece::bytes).sum();
        if let Ok(piece) = Piece::receive(disk.io.now(), &disk.memory, &disk.memory.inherited, writes, copy_bytes) {
            self.pieces.push(piece);
            return Ok(());
        }
        self.spill().await?;
        let mut cut = Cut::new(0);
        for (range, block) in entries {
            if block.is_zero() { cut.fill(range, block) } else { cut.write(range.start, block) }
        }
        self.append(&cut).await
    }

    async fn spill(&mut self) -> Result<(), CommandError> {
        self.has_spilled = true;
        for pieces in std::mem::take(&mut self.pieces).chunks(BATCH_PIECES) {
            let entries = pieces.iter().flat_map(Piece::entries);
            self.append(&to_store(0, entries.map(|(range, block)| (range.clone(), block)))).await?;
        }
        Ok(())
    }

    async fn append(&mut self, cut: &Cut) -> Result<(), CommandError> {
        Ok(self.writer.append_with(&for_copies(self.disk), cut, Codec::Raw).await.map(drop)?)
    }

    async fn finish(mut self) -> Result<Inheritance, CommandError> {
        if self.has_spilled {
            self.spill().await?;
        }
        Ok(Inheritance { pieces: self.pieces, ..Inheritance::of(self.writer.view().position()) })
    }
}
