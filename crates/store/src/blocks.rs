//! Reading located blocks. Every stored block that leaves the array is checked here (D1).

use crate::error::{Error, Result};
use crate::extent::{Content, Extent, Place, Slot};
use crate::files::{Files, Freshness, OP_BYTES, READ_BYTES, side_by_side};
use crate::io::{HomeOp, Io};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Fingerprint, Volume};
use std::collections::VecDeque;

/// The longest read or write of a home volume.
pub(crate) const HOME_BLOCKS: usize = READ_BYTES as usize / BLOCK_BYTES;

/// A block to be read, and the index of its result.
struct Stored {
    slot: Slot,
    fingerprint: Fingerprint,
    index: usize,
}

struct AtHome {
    address: BlockAddr,
    /// An adopted block has none.
    fingerprint: Option<Fingerprint>,
    index: usize,
}

/// One result for each block of the `Block` and `Adopted` extents, in their order.
pub(crate) async fn read(
    files: Files<'_, impl Io>,
    home: Option<&Volume>,
    extents: &[Extent],
) -> Vec<(BlockAddr, Result<Block>)> {
    let (mut results, mut stored, mut at_home) = (Vec::new(), Vec::new(), Vec::new());
    for extent in extents {
        let (fingerprint, slot) = match extent.content {
            Content::Block { fingerprint, place: Place(slot) } => (Some(fingerprint), slot),
            Content::Adopted => (None, None),
            Content::Unwritten | Content::Zeros | Content::Unreadable => continue,
        };
        for address in extent.range.clone() {
            let index = results.len();
            results.push((address, Err(Error::HomeDiffers(address))));
            match slot.zip(fingerprint) {
                Some((slot, fingerprint)) => stored.push(Stored { slot, fingerprint, index }),
                None => at_home.push(AtHome { address, fingerprint, index }),
            }
        }
    }
    stored.sort_unstable_by_key(|block| block.slot);
    let from_segments = side_by_side(coalesce(&stored).into_iter().map(|run| read_run(files, run)));
    let home_runs = at_home.chunk_by(|a, b| a.address + 1 == b.address).flat_map(|run| run.chunks(HOME_BLOCKS));
    let from_home = side_by_side(home_runs.filter_map(|run| Some(read_home(files, home?, run))));
    let (from_segments, from_home) = futures::join!(from_segments, from_home);

    let indexes = stored.iter().map(|block| block.index).chain(at_home.iter().map(|block| block.index));
    for (index, result) in indexes.zip(from_segments.into_iter().chain(from_home).flatten()) {
        results[index].1 = result;
    }
    results
}

/// A read goes on as long as the next block begins within the ops that it costs anyway.
fn coalesce(mut blocks: &[Stored]) -> Vec<&[Stored]> {
    let mut runs = Vec::new();
    while let Some(first) = blocks.first() {
        let start = first.slot.bytes().start;
        let joins = |pair: &[Stored]| {
            let paid_end = start + (pair[0].slot.bytes().end - start).next_multiple_of(OP_BYTES);
            let next = pair[1].slot.bytes();
            pair[1].slot.file == first.slot.file && next.start <= paid_end && next.end - start <= READ_BYTES
        };
        let (run, rest) = blocks.split_at(1 + blocks.windows(2).take_while(|pair| joins(pair)).count());
        runs.push(run);
        blocks = rest;
    }
    runs
}

async fn read_run(files: Files<'_, impl Io>, run: &[Stored]) -> Vec<Result<Block>> {
    match read_once(files, run, Freshness::Any).await {
        Ok(blocks) if blocks.iter().all(Result::is_ok) => blocks,
        // One bad sector fails a whole read, and must not take the other blocks with it.
        Err(Error::Array(_)) => {
            let singly = side_by_side(run.chunks(1).map(|block| read_once(files, block, Freshness::Current))).await;
            singly.into_iter().map(|blocks| blocks.and_then(|mut blocks| blocks.remove(0))).collect()
        }
        // The handle may be of a damaged file that has since been replaced by a good one.
        _ => read_once(files, run, Freshness::Current).await.unwrap_or_else(|error| vec![Err(error); run.len()]),
    }
}

async fn read_once(files: Files<'_, impl Io>, run: &[Stored], freshness: Freshness) -> Result<Vec<Result<Block>>> {
    let (file, start) = (run[0].slot.file, run[0].slot.bytes().start);
    let end = run.iter().map(|block| block.slot.bytes().end).fold(start, u64::max);
    let bytes = files.read(file, start..end, freshness).await?;
    let check = |Stored { slot, fingerprint, .. }: &Stored| {
        let stored = bytes.get((slot.bytes().start - start) as usize..(slot.bytes().end - start) as usize)?;
        slot.encoding.decode(stored).filter(|block| block.fingerprint() == *fingerprint || planted!(BlockUnchecked))
    };
    Ok(run.iter().map(|block| check(block).ok_or_else(|| Error::Damaged(file.name()))).collect())
}

async fn read_home(files: Files<'_, impl Io>, volume: &Volume, run: &[AtHome]) -> Vec<Result<Block>> {
    match read_home_once(files, volume, run).await {
        Ok(blocks) => blocks,
        // As in a segment, one bad sector must not take the other blocks with it.
        Err(_) => {
            let singly = side_by_side(run.chunks(1).map(|block| read_home_once(files, volume, block))).await;
            singly.into_iter().map(|blocks| blocks.and_then(|mut blocks| blocks.remove(0))).collect()
        }
    }
}

async fn read_home_once(files: Files<'_, impl Io>, volume: &Volume, run: &[AtHome]) -> Result<Vec<Result<Block>>> {
    let range = run[0].address..run[0].address + run.len() as u64;
    let mut blocks = files.io.home(volume, HomeOp::Read(range), files.purpose).await?.into_iter();
    let check = |wanted: &AtHome| {
        let is_right = |block: &Block| wanted.fingerprint.is_none_or(|fingerprint| fingerprint == block.fingerprint());
        blocks.next().filter(is_right).ok_or(Error::HomeDiffers(wanted.address))
    };
    Ok(run.iter().map(check).collect())
}

/// Takes extents from the front until [`read`] would give this many blocks for them.
pub(crate) fn take_group(extents: &mut VecDeque<Extent>, mut blocks: u64) -> Vec<Extent> {
    let mut group = Vec::new();
    while blocks > 0
        && let Some(mut extent) = extents.pop_front()
    {
        if matches!(extent.content, Content::Block { .. } | Content::Adopted) {
            if extent.blocks() > blocks {
                let cut = extent.range.start + blocks;
                extents.push_front(Extent { range: cut..extent.range.end, content: extent.content });
                extent.range.end = cut;
            }
            blocks -= extent.blocks();
        }
        group.push(extent);
    }
    group
}
