//! Making a whole disk of a volume that holds only the blocks of its block map (R24).
//!
//! The origin is written to a draft, and never to the volume itself. No command can be fenced, so a write of one that
//! was paused could otherwise land on a block that a guest has written since.

use super::redo_logs::inspect;
use anyhow::{Result, ensure};
use blockpool_array::{Array, Draft};
use blockpool_block::{BLOCK_BYTES, BlockRange, Volume, VolumeId};
use blockpool_log::Record;
use blockpool_log::redo::BlockMap;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use std::future::ready;
use std::ops::Range;
use std::pin::pin;

const BLOCK: u64 = BLOCK_BYTES as u64;
const CHUNK_BYTES: u64 = 1 << 20;
const CHUNKS_IN_FLIGHT: usize = 16;
pub(super) const ZEROS_MAY_BE_LOST: &str = "this linked clone has no current block map, so blocks that its guest has set to zeros \
    since the last `blockpool drain` of this version may hold the image's again";

/// A draft, and the blocks that it has from the disk's own volume.
pub(super) struct Filled {
    pub draft: Volume,
    pub listed: BlockMap,
}

/// Makes and flushes a draft that holds the whole of a drained disk. It makes none if the volume holds that already, as
/// most do that only may have leftovers. `is_current` tells whether the record is unchanged.
pub(super) async fn fill_draft(
    array: &Array,
    disk: &Record,
    id: VolumeId,
    is_current: impl Future<Output = Result<bool>>,
    bar: &ProgressBar,
) -> Result<Option<Filled>> {
    let chain = inspect(array, disk).await??;
    ensure!(chain.ring.is_empty(), "its redo log has writes that are not applied");
    let (volume, image) = (&disk.volume, disk.origin.as_ref().map(|origin| &origin.image.volume));
    let corrections = chunks_with_data(array, [volume].into_iter().chain(image).collect(), 0..disk.blocks())
        .inspect_ok(|chunk| bar.set_position(chunk.end))
        .map_ok(|chunk| corrections(array, volume, image, &chain.listed, chunk))
        .try_buffered(CHUNKS_IN_FLIGHT)
        .map_ok(|found| stream::iter(found).map(anyhow::Ok))
        .try_flatten();
    let mut corrections = pin!(corrections);
    let first = corrections.try_next().await?;
    // A linked clone's file is replaced in any case, since it must lose its label.
    if first.is_none() && !disk.is_linked() {
        return Ok(None);
    }
    let draft = Draft { of: volume.id, id }.volume(volume.size_bytes);
    array.reserve(&draft.name, id).await?;
    ensure!(is_current.await?, "it has changed");
    array.create_unnamed(&draft, Some(volume)).await?;
    array.give_name(&draft).await?;
    let write = async |(offset, bytes): (u64, Bytes)| match is_zeros(&bytes) {
        true => anyhow::Ok(array.erase(&draft, offset, bytes.len() as u64).await?),
        false => Ok(array.store(&draft, offset, bytes).await?),
    };
    stream::iter(first.map(Ok)).chain(corrections).try_for_each_concurrent(CHUNKS_IN_FLIGHT, write).await?;
    array.sync(&draft).await?;
    Ok(Some(Filled { draft, listed: chain.listed.clone() }))
}

/// Lists every block of a linked clone's volume that is not zeros. The volume began empty, so the disk has had each.
pub(super) async fn list_written_blocks(array: &Array, volume: &Volume, listed: &mut BlockMap) -> Result<()> {
    let read = async |chunk: Range<u64>| anyhow::Ok((chunk.start, read(array, Some(volume), &chunk).await?));
    let chunks = chunks_with_data(array, vec![volume], 0..volume.size_bytes.div_ceil(BLOCK));
    let mut chunks = pin!(chunks.map_ok(read).try_buffered(CHUNKS_IN_FLIGHT));
    while let Some((offset, bytes)) = chunks.try_next().await? {
        list_data(listed, offset, &bytes);
    }
    Ok(())
}

/// The same for the bytes that such a volume has at this offset.
pub(super) fn list_data(listed: &mut BlockMap, offset: u64, bytes: &[u8]) {
    let written = (offset / BLOCK..).zip(bytes.chunks(BLOCK_BYTES)).filter(|(_, block)| !is_zeros(block));
    written.for_each(|(addr, _)| listed.insert(addr..addr + 1));
}

/// The unlisted blocks among `suspects` in which the volume holds neither the origin's content nor what it began with.
pub(super) async fn find_leftovers(
    array: &Array,
    disk: &Record,
    listed: &BlockMap,
    suspects: &[BlockRange],
) -> Result<Vec<BlockRange>> {
    let (volume, image) = (&disk.volume, disk.origin.as_ref().map(|origin| &origin.image.volume));
    let volumes = Vec::from_iter([volume].into_iter().chain(image.filter(|_| !disk.is_linked())));
    let mut found: Vec<BlockRange> = Vec::new();
    for blocks in suspects.iter().filter(|blocks| !listed.contains_all(blocks)).cloned() {
        let compare = async |chunk: Range<u64>| {
            let (held, origin) = tokio::try_join!(read(array, Some(volume), &chunk), read(array, image, &chunk))?;
            anyhow::Ok((chunk.start / BLOCK, held, origin))
        };
        let chunks = chunks_with_data(array, volumes.clone(), blocks)
            .try_filter(|chunk| ready(!listed.contains_all(&(chunk.start / BLOCK..chunk.end / BLOCK))))
            .map_ok(compare);
        let mut chunks = pin!(chunks.try_buffered(CHUNKS_IN_FLIGHT));
        while let Some((start, held, origin)) = chunks.try_next().await? {
            for (addr, (held, origin)) in (start..).zip(held.chunks(BLOCK_BYTES).zip(origin.chunks(BLOCK_BYTES))) {
                match found.last_mut() {
                    _ if listed.contains(addr) || held == origin || disk.is_linked() && is_zeros(held) => {}
                    Some(run) if run.end == addr => run.end += 1,
                    _ => found.push(addr..addr + 1),
                }
            }
        }
    }
    Ok(found)
}

/// Ranges of bytes, in whole blocks, outside which all these volumes have holes among `blocks`.
fn chunks_with_data(
    array: &Array,
    volumes: Vec<&Volume>,
    blocks: BlockRange,
) -> impl Stream<Item = Result<Range<u64>>> {
    let limit = blocks.end * BLOCK;
    stream::try_unfold((volumes, blocks.start * BLOCK), move |(volumes, offset): (Vec<&Volume>, u64)| async move {
        let mut starts = Vec::new();
        for volume in volumes.iter().filter(|_| offset < limit) {
            starts.extend(array.next_data(volume, offset).await?.map(|data| data.start / BLOCK * BLOCK));
        }
        let Some(start) = starts.into_iter().min().filter(|start| *start < limit) else { return Ok(None) };
        let end = (start + CHUNK_BYTES).min(limit);
        Ok(Some((start..end, (volumes, end))))
    })
}

/// The origin's content for the unlisted blocks in which the volume differs from it. Each run comes with its offset,
/// and its blocks are all zeros or none is.
async fn corrections(
    array: &Array,
    volume: &Volume,
    image: Option<&Volume>,
    listed: &BlockMap,
    chunk: Range<u64>,
) -> Result<Vec<(u64, Bytes)>> {
    let blocks = chunk.start / BLOCK..chunk.end / BLOCK;
    if blocks.clone().all(|addr| listed.contains(addr)) {
        return Ok(Vec::new());
    }
    let (held, origin) = tokio::try_join!(read(array, Some(volume), &chunk), read(array, image, &chunk))?;
    let pairs = held.chunks(BLOCK_BYTES).zip(origin.chunks(BLOCK_BYTES));
    let needs_zeros = |(addr, (held, origin))| (!listed.contains(addr) && held != origin).then(|| is_zeros(origin));
    let needs: Vec<Option<bool>> = blocks.zip(pairs).map(needs_zeros).collect();
    let (mut found, mut done) = (Vec::new(), 0);
    for run in needs.chunk_by(|a, b| a == b) {
        let bytes = done..done + run.len() * BLOCK_BYTES;
        done = bytes.end;
        found.extend(run[0].map(|_| (chunk.start + bytes.start as u64, origin.slice(bytes))));
    }
    Ok(found)
}

/// No volume reads as zeros.
async fn read(array: &Array, volume: Option<&Volume>, chunk: &Range<u64>) -> Result<Bytes> {
    let length = (chunk.end - chunk.start) as usize;
    match volume {
        Some(volume) => Ok(array.read(volume, chunk.start, length).await?),
        None => Ok(vec![0; length].into()),
    }
}

pub(super) fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}
