//! Reading located blocks. Every stored block that leaves the array is checked here (D1).

use crate::error::{Error, Result};
use crate::extent::{Content, Extent, Place, Slot};
use crate::file::FileId;
use crate::files::{Files, Freshness, OP_BYTES, READ_BYTES, side_by_side};
use crate::io::{HomeOp, Io};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Fingerprint, Volume};
use std::collections::VecDeque;
use std::ops::Range;

/// The longest read or write of a home volume.
pub(crate) const HOME_BLOCKS: usize = READ_BYTES as usize / BLOCK_BYTES;

/// The blocks that one bad stripe, or one bad record of ZFS, takes with it. A wider loss is taken for an old copy.
pub(crate) const RANGE_OF_DAMAGE: u64 = 32;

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
            Content::Unwritten | Content::Zeros | Content::KeptZeros | Content::Unreadable => continue,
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
    let from_segments = side_by_side(
        coalesce(&stored, |block| span_in_segment(block.slot)).into_iter().map(|run| read_run(files, run)),
    );
    let home_runs = coalesce(&at_home, |block| span_at_home(block.address)).into_iter();
    let from_home = side_by_side(home_runs.filter_map(|run| Some(read_home(files, home?, run))));
    let (from_segments, from_home) = futures::join!(from_segments, from_home);

    let indexes = stored.iter().map(|block| block.index).chain(at_home.iter().map(|block| block.index));
    for (index, result) in indexes.zip(from_segments.into_iter().chain(from_home).flatten()) {
        results[index].1 = result;
    }
    results
}

/// Like [`read`], for extents of one block each. It spares the array those that the caller has in memory.
pub(crate) async fn read_to_copy(
    files: Files<'_, impl Io>,
    home: Option<&Volume>,
    extents: &[Extent],
) -> Vec<(BlockAddr, Result<Block>)> {
    let cached = Vec::from_iter(extents.iter().map(|extent| files.io.cached(&extent.content.fingerprint()?)));
    let lacking = extents.iter().zip(&cached).filter(|(_, block)| block.is_none()).map(|(extent, _)| extent.clone());
    let mut read = read(files, home, &Vec::from_iter(lacking)).await.into_iter();
    let result = |(extent, block): (&Extent, Option<Block>)| {
        block.map(|block| (extent.range.start, Ok(block))).or_else(|| read.next()).expect("each block has a result")
    };
    extents.iter().zip(cached).map(result).collect()
}

/// A segment, or None for the home volume, and some of its bytes.
type Span = (Option<FileId>, Range<u64>);

fn span_in_segment(slot: Slot) -> Span {
    (Some(slot.file), slot.bytes())
}

fn span_at_home(address: BlockAddr) -> Span {
    let start = address.saturating_mul(BLOCK_BYTES as u64);
    (None, start..start.saturating_add(BLOCK_BYTES as u64))
}

fn paid_bytes(bytes: &Range<u64>) -> u64 {
    (bytes.end - bytes.start).next_multiple_of(OP_BYTES)
}

/// A read goes on as long as the next block begins within the ops that it costs anyway.
fn coalesce<T>(mut blocks: &[T], span: impl Fn(&T) -> Span) -> Vec<&[T]> {
    let mut runs = Vec::new();
    while let Some((file, Range { start, .. })) = blocks.first().map(&span) {
        let joins = |pair: &[T]| {
            let [(_, last), (its_file, next)] = [&pair[0], &pair[1]].map(&span);
            let follows = its_file == file && last.start <= next.start;
            follows && next.start - start <= paid_bytes(&(start..last.end)) && next.end - start <= READ_BYTES
        };
        let (run, rest) = blocks.split_at(1 + blocks.windows(2).take_while(|pair| joins(pair)).count());
        runs.push(run);
        blocks = rest;
    }
    runs
}

/// Those of the `others` that can be read with the `wanted` for no further op, taken in their order. Each extent is one
/// stored block.
pub fn within_same_ops(wanted: &[Extent], others: impl Iterator<Item = Extent>) -> Vec<Extent> {
    let span = |extent: &Extent| extent.content.slot().map_or(span_at_home(extent.range.start), span_in_segment);
    let mut spans: Vec<Span> = wanted.iter().map(span).collect();
    spans.sort_by_key(|(file, bytes)| (*file, bytes.start));
    let whole = |run: &[Span]| (run[0].0, run[0].1.start..run[run.len() - 1].1.end);
    let mut reads: Vec<Span> = coalesce(&spans, Span::clone).into_iter().map(whole).collect();
    let fits = |other: &Extent| {
        let (its_file, its) = span(other);
        reads.iter_mut().filter(|(file, _)| *file == its_file).any(|(_, bytes)| {
            let longer = bytes.start.min(its.start)..bytes.end.max(its.end);
            (paid_bytes(&longer) == paid_bytes(bytes)).then(|| *bytes = longer).is_some()
        })
    };
    others.filter(fits).collect()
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
    let range = run[0].address..run[run.len() - 1].address + 1;
    let blocks = files.io.home(volume, HomeOp::Read(range), files.purpose).await?;
    let check = |wanted: &AtHome| {
        let is_right = |block: &Block| wanted.fingerprint.is_none_or(|fingerprint| fingerprint == block.fingerprint());
        blocks
            .get((wanted.address - run[0].address) as usize)
            .cloned()
            .filter(is_right)
            .ok_or(Error::HomeDiffers(wanted.address))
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
