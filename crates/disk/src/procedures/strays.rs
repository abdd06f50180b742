//! Takes the writes that a reopen gives up off the home volume (D4).
//!
//! Where the map has a fingerprint, such a write makes the block unreadable. Where it has zeros or the image, reads
//! never meet it. So those blocks are written again, and the next write-back makes the volume the disk. The volume may
//! have the only copy of such a write, so it is first copied to a file among what is given up.

use super::array::Array;
use super::stored::Gathering;
use crate::interface::command::{CommandError, Trouble};
use crate::interface::message::{self, Writes};
use crate::state::disk::Disk;
use crate::state::log::Piece;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, FileName, Folder, FolderOp, Payload, Volume};
use blockpool_store::{Content, Cut, HomeOp, Io, Purpose, View};

/// 1 MiB.
const BLOCKS_AT_ONCE: u64 = 256;

/// At most 128 KiB, as in a guest's piece.
const PIECE_ENTRIES: usize = 32;

const CUT_PIECES: usize = Cut::MAX_ENTRIES / PIECE_ENTRIES / 2;

/// A log that changes nothing of the disk at that view. `keeps` is false if an earlier reopen has made the copy.
pub(crate) async fn overwriting_log(disk: &Disk, view: &View, keeps: bool) -> Result<Vec<Piece>, CommandError> {
    let Some(home) = &view.description().home else { return Ok(Vec::new()) };
    let (end, mut pieces, mut entries) = (view.description().blocks(), Vec::new(), Vec::<(BlockRange, Block)>::new());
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
                pieces.push(hold(disk, pieces.len(), std::mem::take(&mut entries))?);
            }
        }
    }
    if !entries.is_empty() {
        pieces.push(hold(disk, pieces.len(), entries)?);
    }
    copy.finish().await?;
    Ok(pieces)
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
            self.disk.io.folder(FolderOp::Write { folder, file, offset, payload }).await?;
        }
        Ok(())
    }

    async fn file(&mut self) -> Result<FileName, Trouble> {
        if let Some(file) = &self.file {
            return Ok(file.clone());
        }
        let file = FileName::from(format!("volume-{:016x}.raw", self.disk.io.random()));
        self.disk.io.folder(FolderOp::Create { folder: self.folder(), file: file.clone() }).await?;
        Ok(self.file.insert(file).clone())
    }

    async fn finish(self) -> Result<(), Trouble> {
        let (folder, Some(file)) = (self.folder(), self.file) else { return Ok(()) };
        self.disk.io.folder(FolderOp::Flush { folder, file }).await?;
        self.disk.io.folder(FolderOp::Close { folder }).await?;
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
        let mut wanted = Gathering::new(extent.range.start, extent.range.clone().map(|_| None).collect());
        wanted.fill_from(disk, view).await;
        let why = "its image can't be read, and is needed to take the lost writes off its volume";
        let wanted = wanted.finish().ok_or_else(|| Trouble::Array(why.into()))?;
        let pair =
            |(address, wanted)| Stray { address, wanted, found: found[(address - range.start) as usize].clone() };
        lacking.extend(extent.range.zip(wanted).map(pair).filter(|it| it.found.as_ref() != Some(&it.wanted)));
    }
    Ok(lacking)
}

fn hold(disk: &Disk, index: usize, entries: Vec<(BlockRange, Block)>) -> Result<Piece, CommandError> {
    let entries = entries.into_iter().map(|(range, block)| (range, message::Content::Whole(block))).collect();
    let writes = Writes { starts_cut: index.is_multiple_of(CUT_PIECES), age: None, entries };
    Piece::receive(disk.io.now(), &disk.memory, &disk.memory.inherited, writes).map_err(|_| {
        let why = "its volume has more of the lost writes than this host has memory to undo; restore it from the array's \
                   own folder under another name";
        CommandError::Invalid(why.into())
    })
}
