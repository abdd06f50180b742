//! Takes the writes that a reopen gives up off the home volume (D4).
//!
//! Where the map has a fingerprint, such a write makes the block unreadable. Where it has zeros or the image, reads
//! never meet it. So those blocks are written again, and the next write-back makes the volume the disk.

use super::array::Array;
use super::stored::Gathering;
use crate::interface::command::{CommandError, Trouble};
use crate::interface::message::{self, Writes};
use crate::state::disk::Disk;
use crate::state::log::Piece;
use blockpool_block::{Block, BlockAddr, BlockRange, Volume};
use blockpool_store::{Content, Cut, HomeOp, Io, Purpose, View};

/// 1 MiB.
const BLOCKS_AT_ONCE: u64 = 256;

/// At most 128 KiB, as in a guest's piece.
const PIECE_ENTRIES: usize = 32;

const CUT_PIECES: usize = Cut::MAX_ENTRIES / PIECE_ENTRIES / 2;

/// A log that changes nothing of the disk at that view.
pub(crate) async fn overwriting_log(disk: &Disk, view: &View) -> Result<Vec<Piece>, CommandError> {
    let Some(home) = &view.description().home else { return Ok(Vec::new()) };
    let (end, mut pieces, mut entries) = (view.description().blocks(), Vec::new(), Vec::<(BlockRange, Block)>::new());
    for start in (0..end).step_by(BLOCKS_AT_ONCE as usize) {
        for (address, block) in lacking(disk, view, &home.volume, start..end.min(start + BLOCKS_AT_ONCE)).await? {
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
    Ok(pieces)
}

/// The disk's zeros and image blocks in the range that the volume doesn't give back.
async fn lacking(
    disk: &Disk,
    view: &View,
    volume: &Volume,
    range: BlockRange,
) -> Result<Vec<(BlockAddr, Block)>, Trouble> {
    let array = Array::of(disk);
    let mut extents = view.locate(&array, range.clone(), Purpose::Upkeep).await;
    extents.retain(|extent| matches!(extent.content, Content::Unwritten | Content::Zeros));
    let mut lacking = Vec::new();
    if extents.is_empty() {
        return Ok(lacking);
    }
    let found = array.home(volume, HomeOp::Read(range.clone()), Purpose::Upkeep).await.unwrap_or_default();
    for extent in extents {
        let mut wanted = Gathering::new(extent.range.start, extent.range.clone().map(|_| None).collect());
        wanted.fill_from(disk, view).await;
        let why = "its image can't be read, and is needed to take the lost writes off its volume";
        let wanted = wanted.finish().ok_or_else(|| Trouble::Array(why.into()))?;
        let differs = |(address, block): &(u64, Block)| found.get((address - range.start) as usize) != Some(block);
        lacking.extend(extent.range.zip(wanted).filter(differs));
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
