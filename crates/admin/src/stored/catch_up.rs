//! Exporting a disk whose owner goes on, and deletes or overwrites what the export has yet to read.
//!
//! The export then moves to the disk's later state, and reads only what its file lacks of that.

use super::disk::{Content, StoredDisk};
use super::moment::{Moment, Overtaken};
use super::skipped::Skipped;
use super::{BLOCK, push_joined};
use crate::folders::{Pieces, Reader, Storage, runs_of};
use anyhow::{Context, Result, bail};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Fill};
use blockpool_store::{self as store, Extent, HomeOp, Io, Piece, Purpose, View};
use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

/// Each is shorter than the one before, unless the guest writes faster than this reads.
const ROUNDS: usize = 32;
/// 16 MiB.
const BLOCKS_AT_ONCE: u64 = 4096;
/// 1 MiB.
const VOLUME_BLOCKS_AT_ONCE: u64 = 256;
const CANT_WRITE: &str = "can't write the file";

/// None unless fingerprints tell all that a later state has changed.
pub(super) fn view_to_follow(disk: &StoredDisk) -> Option<&View> {
    let Content::Folder(_, view) = &disk.content else { return None };
    (!disk.has_unchecked_blocks()).then_some(view)
}

/// Fills an empty file with one state of the disk, which it leaves in `disk`. It may fail with [`Overtaken`].
pub(super) async fn export(moment: Moment<'_>, disk: &mut StoredDisk, file: &File) -> Result<()> {
    let mut lacking = copy(moment, disk, disk.reader(moment.source.image_of(disk).await?), file).await?;
    for _ in 0..ROUNDS {
        if lacking.is_empty() && !disk.may_be_passed_over() {
            return Ok(());
        }
        copy_unchecked(disk, &lacking, file).await.context(CANT_WRITE)?;
        let now = moment.open_again(disk).await?;
        let Some((old, new)) = view_to_follow(disk).zip(view_to_follow(&now)) else { break };
        // Nothing is deleted or written back before a later checkpoint, so this is damage.
        if old.position() == new.position() || old.checkpoint() == new.checkpoint() && !disk.may_be_passed_over() {
            let mut reader = lacking_blocks(moment, disk, old, lacking.clone(), file).await?;
            let mut skipped = Skipped::default();
            while let Some(blocks) = reader.next().await {
                skipped.note(&blocks);
                put(file, moment.tolerance.apply(blocks)?).context(CANT_WRITE)?;
            }
            if skipped.has_failed_reads() {
                skipped.confirm(disk.reader(moment.source.image_of(disk).await?)).await?;
            }
            return Ok(());
        }
        // The head tells of a reset or a revert before its checkpoint exists, so one may still lie between the two states.
        let image_of = |view: &View| view.description().origin.as_ref().map(|image| image.id);
        if image_of(old) != image_of(new) || new.position() < old.position() || disk.may_be_passed_over() {
            break;
        }
        lacking.extend(changed(&now.storage, old, new).await);
        clear_unwritten(&now.storage, new, &lacking, file).await.context(CANT_WRITE)?;
        lacking = copy(moment, &now, lacking_blocks(moment, &now, new, lacking, file).await?, file).await?;
        *disk = now;
    }
    bail!(Overtaken)
}

/// A reader passes over these blocks, and so would leave in the file what a revert has discarded.
async fn clear_unwritten(storage: &Storage, view: &View, ranges: &[BlockRange], file: &File) -> io::Result<()> {
    for range in ranges {
        let end = range.end.min(view.description().blocks());
        for start in (range.start..end).step_by(BLOCKS_AT_ONCE as usize) {
            let mut extents = view.locate(storage, start..end.min(start + BLOCKS_AT_ONCE), Purpose::Upkeep).await;
            extents.retain(|extent| extent.content == store::Content::Unwritten);
            put(file, extents.into_iter().map(|extent| (extent.range, Block::ZERO)).collect())?;
        }
    }
    Ok(())
}

/// Gives the ranges that could not be read.
async fn copy(
    moment: Moment<'_>,
    disk: &StoredDisk,
    mut reader: Reader<'_, impl Pieces>,
    file: &File,
) -> Result<Vec<BlockRange>> {
    let (bar, mut failed) = (moment.bars.bytes("exporting", disk.description.size_bytes), Vec::new());
    file.set_len(disk.description.blocks() * BLOCK).context(CANT_WRITE)?;
    while let Some(blocks) = reader.next().await {
        blocks.last().inspect(|(range, _)| bar.set_position(range.end * BLOCK));
        let mut sound = Vec::new();
        for (range, block) in blocks {
            match block {
                Ok(block) => sound.push((range, block)),
                Err(_) => push_joined(&mut failed, range),
            }
        }
        put(file, sound).context(CANT_WRITE)?;
    }
    Ok(failed)
}

/// A block that the guest keeps writing is never on the volume for long. So it is taken first, and the state that is
/// opened next checks it in the file.
async fn copy_unchecked(disk: &StoredDisk, ranges: &[BlockRange], file: &File) -> io::Result<()> {
    let Some(home) = disk.description.home.as_ref().filter(|_| disk.is_open()) else { return Ok(()) };
    for range in ranges {
        for start in range.clone().step_by(VOLUME_BLOCKS_AT_ONCE as usize) {
            let part = start..range.end.min(start + VOLUME_BLOCKS_AT_ONCE);
            let read = disk.storage.home(&home.volume, HomeOp::Read(part.clone()), Purpose::Upkeep).await;
            put(file, part.map(|at| at..at + 1).zip(read.unwrap_or_default()).collect())?;
        }
    }
    Ok(())
}

/// Zeros are written only over data, so the file stays sparse.
fn put(file: &File, blocks: Vec<(BlockRange, Block)>) -> io::Result<()> {
    let mut zeros = Vec::new();
    blocks.iter().filter(|(_, block)| block.is_zero()).for_each(|(range, _)| push_joined(&mut zeros, range.clone()));
    for BlockRange { mut start, end } in zeros {
        while start < end
            && let Some(data) = blockpool_array::next_data(file, start * BLOCK..end * BLOCK)
        {
            start = end.min(data.end.div_ceil(BLOCK));
            for address in data.start / BLOCK..start {
                if !block_of(file, address)?.is_zero() {
                    file.write_all_at(&Block::ZERO[..], address * BLOCK)?;
                }
            }
        }
    }
    runs_of(blocks).into_iter().try_for_each(|(offset, bytes)| file.write_all_at(&bytes, offset))
}

fn block_of(file: &File, address: BlockAddr) -> io::Result<Block> {
    let mut bytes = [0; BLOCK_BYTES];
    file.read_exact_at(&mut bytes, address * BLOCK)?;
    Ok(Block::split(&bytes).remove(0))
}

/// What the old state's map no longer tells counts as changed.
async fn changed(storage: &Storage, old: &View, new: &View) -> Vec<BlockRange> {
    let (mut start, end, mut changed) = (0, new.description().blocks(), Vec::new());
    while start < end {
        for (end, fill) in store::changes(storage, [old, new], start..end, Purpose::Upkeep).await.runs() {
            if fill != Fill::Below {
                push_joined(&mut changed, start..end);
            }
            start = end;
        }
    }
    changed
}

async fn lacking_blocks<'a>(
    moment: Moment<'_>,
    disk: &'a StoredDisk,
    view: &'a View,
    mut ranges: Vec<BlockRange>,
    file: &'a File,
) -> Result<Reader<'a, Lacking<'a>>> {
    let (end, mut joined) = (disk.description.blocks(), Vec::new());
    ranges.sort_by_key(|range| range.start);
    for range in ranges.into_iter().filter(|range| range.start < end) {
        push_joined(&mut joined, range.start..range.end.min(end));
    }
    Ok(Reader::new(&disk.storage, Lacking { view, file, ranges: joined.into() }, moment.source.image_of(disk).await?))
}

/// The view's pieces in some ranges, without the blocks that the file has already.
struct Lacking<'a> {
    view: &'a View,
    file: &'a File,
    ranges: VecDeque<BlockRange>,
}

impl Pieces for Lacking<'_> {
    async fn next(&mut self, storage: &Storage) -> Option<Vec<(BlockRange, store::Result<Piece>)>> {
        let (mut extents, mut room) = (Vec::new(), BLOCKS_AT_ONCE);
        self.ranges.front()?;
        while let Some(range) = self.ranges.front_mut().filter(|_| room > 0) {
            let part = range.start..range.end.min(range.start + room);
            (range.start, room) = (part.end, room - (part.end - part.start));
            if range.is_empty() {
                self.ranges.pop_front();
            }
            extents.extend(self.view.locate(storage, part, Purpose::Upkeep).await);
        }
        extents.retain(|Extent { range, content }| {
            let is_there = |wanted| block_of(self.file, range.start).is_ok_and(|block| block.fingerprint() == wanted);
            !content.fingerprint().is_some_and(is_there)
        });
        let unreadable = || store::Error::Damaged("a page of the map, or a part of an adopted volume".into());
        Some(self.view.pieces(storage, extents, unreadable).await)
    }
}
