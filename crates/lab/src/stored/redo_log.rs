//! Finds in a redo log which blocks its disk's volume must hold.
//!
//! A redo log has four rings. Ring r has notes in blocks r and 8 + r. From block 16 on, each ring is followed by two
//! slots for the block map, and all eight slots are equally long. Notes and headers are in postcard's encoding, so the
//! fields of the types here must stay in this order.

use super::storage::Volume;
use crate::content::BLOCK_BYTES;
use anyhow::{Context, Result, ensure};
use roaring::{RoaringBitmap, RoaringTreemap};
use serde::Deserialize;
use std::ops::Range;

pub type Blocks = RoaringTreemap;
type Hash = [u8; 32];
/// An epoch and a sequence number.
type Version = (u32, u64);

const SIGNATURE: &[u8] = b"blockpool redo\n\0";
const FORMAT: u32 = 2;
const RINGS: u64 = 4;
const SECOND_NOTES: u64 = 8;
const FIRST_RING: u64 = 16;
/// The bits of a position from this one up say which ring it is in.
const RING_SHIFT: u32 = 60;
/// A map can't name blocks from here on, so they all count as listed.
const MAPPED_BLOCKS: u64 = 1 << 32;

#[derive(PartialEq, Deserialize)]
struct Note {
    number: u64,
    key: Hash,
    first_ring_blocks: u64,
    start: Point,
    logged: Version,
    map_is_in_second_slot: bool,
    map_blocks: u64,
    map_hash: Hash,
    _snapshot_blocks: u64,
    map_additions: Vec<u8>,
    later_ring_blocks: u64,
    generation: u32,
    /// Where the chain lies in other rings, before it goes on at `start`.
    stretches: Vec<(Point, Point)>,
}

/// A place between two batches.
#[derive(Clone, Copy, PartialEq, Deserialize)]
struct Point {
    position: u64,
    hash: Hash,
    version: Version,
}

impl Note {
    fn ring(&self) -> u64 {
        self.start.position >> RING_SHIFT
    }

    fn map_slot_blocks(&self, redo_log: &Volume) -> u64 {
        let before_and_in_rings = FIRST_RING + self.first_ring_blocks + (RINGS - 1) * self.later_ring_blocks;
        (redo_log.size_bytes() / BLOCK_BYTES as u64).saturating_sub(before_and_in_rings) / (2 * RINGS)
    }

    fn blocks_of_ring(&self, redo_log: &Volume, ring: u64) -> Range<u64> {
        let length = |ring| if ring == 0 { self.first_ring_blocks } else { self.later_ring_blocks };
        let earlier: u64 = (0..ring).map(|earlier| length(earlier) + 2 * self.map_slot_blocks(redo_log)).sum();
        FIRST_RING + earlier..FIRST_RING + earlier + length(ring)
    }

    fn address(&self, redo_log: &Volume, position: u64) -> u64 {
        let ring = self.blocks_of_ring(redo_log, position >> RING_SHIFT);
        ring.start + position % (1 << RING_SHIFT) % (ring.end - ring.start)
    }
}

/// How a redo log uses its rings, by its newest note (R23).
#[derive(Clone, Copy, Debug)]
pub struct Rings {
    /// The epoch that opened the note's ring.
    pub generation: u32,
    /// How many stretches of other rings the chain begins with.
    pub stretches: usize,
    /// Whether any other ring takes up space. Only a file shows that.
    pub others_take_space: bool,
}

pub(super) async fn rings(redo_log: &Volume) -> Result<Rings> {
    let note = newest_note(redo_log).await?;
    let mut others = (0..RINGS).filter(|ring| *ring != note.ring()).map(|ring| note.blocks_of_ring(redo_log, ring));
    let in_bytes = |blocks: Range<u64>| blocks.start * BLOCK_BYTES as u64..blocks.end * BLOCK_BYTES as u64;
    let others_take_space = others.any(|blocks| redo_log.is_known_to_hold_data(in_bytes(blocks)));
    Ok(Rings { generation: note.generation, stretches: note.stretches.len(), others_take_space })
}

#[derive(Deserialize)]
struct Header {
    position: u64,
    previous: Hash,
    _after: Version,
    through: Version,
    ends_batch: bool,
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
enum Entry {
    Data { block: u64, hash: Hash },
    Zeros { start: u64, blocks: u64 },
    InPlace { start: u64, blocks: u64 },
}

/// The newest note's map, and every block with an entry in the chain. A drain may return before a note has listed what
/// it applied, so entries of any kind count.
pub(super) async fn blocks_on_volume(redo_log: &Volume, disk_blocks: u64) -> Result<Blocks> {
    loop {
        let note = newest_note(redo_log).await?;
        let found = async { anyhow::Ok(noted_map(redo_log, &note).await? | chain(redo_log, &note).await?) }.await;
        // The owner may have written a newer note meanwhile, and discarded what this one names.
        if newest_note(redo_log).await? == note {
            let mut blocks = found?;
            ensure!(blocks.max() < Some(disk_blocks), "it lists a block beyond the disk's end");
            blocks.insert_range(MAPPED_BLOCKS.min(disk_blocks)..disk_blocks);
            return Ok(blocks);
        }
    }
}

async fn newest_note(redo_log: &Volume) -> Result<Note> {
    let mut notes = Vec::new();
    for block in (0..RINGS).flat_map(|ring| [ring, SECOND_NOTES + ring]) {
        let bytes = read_blocks(redo_log, block, 1).await?;
        let Some((checksum, checked)) = bytes.strip_prefix(SIGNATURE).and_then(<[u8]>::split_first_chunk::<32>) else {
            continue;
        };
        if blake3::hash(checked) == *checksum {
            let body = checked.strip_prefix(&FORMAT.to_le_bytes()).context("the lab doesn't know its format")?;
            notes.push(postcard::from_bytes::<Note>(body)?);
        }
    }
    notes.into_iter().max_by_key(|note| (note.generation, note.number)).context("it has no note")
}

/// A slot holds records, each a 32-bit length and a roaring bitmap, padded to whole blocks. The note has the hash of
/// the last, which covers the hash before it.
async fn noted_map(redo_log: &Volume, note: &Note) -> Result<Blocks> {
    let ring_end = note.blocks_of_ring(redo_log, note.ring()).end;
    let slot_start = ring_end + u64::from(note.map_is_in_second_slot) * note.map_slot_blocks(redo_log);
    let slot = read_blocks(redo_log, slot_start, note.map_blocks).await?;

    let (mut rest, mut hash, mut bitmaps) = (&slot[..], Hash::default(), vec![&note.map_additions[..]]);
    while let Some(length) = rest.first_chunk() {
        let end = 4 + u32::from_le_bytes(*length) as usize;
        let record = rest.split_off(..end.next_multiple_of(BLOCK_BYTES)).context("a record is cut short")?;
        hash = blake3::Hasher::new().update(&hash).update(record).finalize().into();
        bitmaps.push(&record[4..end]);
    }
    ensure!(hash == note.map_hash, "the slot doesn't hold what the note names");
    let mut listed = RoaringBitmap::new();
    for bitmap in bitmaps.into_iter().filter(|bitmap| !bitmap.is_empty()) {
        listed |= RoaringBitmap::deserialize_from(bitmap)?;
    }
    Ok(Blocks::from_bitmaps((!listed.is_empty()).then_some((0, listed))))
}

/// The blocks with entries in the note's stretches, and in the whole batches that follow in its own ring.
async fn chain(redo_log: &Volume, note: &Note) -> Result<Blocks> {
    let (mut blocks, end) = follow(redo_log, note, note.start, u64::MAX).await?;
    ensure!(end.version >= note.logged, "the chain ends before a batch that the note vouches for");
    for (start, end) in &note.stretches {
        let (of_stretch, reached) = follow(redo_log, note, *start, end.position).await?;
        ensure!(reached == *end, "a stretch is not whole");
        blocks |= of_stretch;
    }
    Ok(blocks)
}

/// The blocks with entries in the whole batches from `start` up to `limit`, and where those batches end. Data is read
/// only to tell whether it is whole.
async fn follow(redo_log: &Volume, note: &Note, start: Point, limit: u64) -> Result<(Blocks, Point)> {
    let (mut position, mut previous, mut end) = (start.position, start.hash, start);
    let (mut of_whole_batches, mut of_this_batch) = (Blocks::new(), Blocks::new());
    'parts: while position < limit {
        let address = note.address(redo_log, position);
        let bytes = read_blocks(redo_log, address, 1).await?;
        let (hash, body) = bytes.split_first_chunk::<32>().expect("a block is longer than a hash");
        if blake3::keyed_hash(&note.key, body) != *hash {
            break;
        }
        let header: Header = postcard::from_bytes(body)?;
        if (header.position, header.previous) != (position, previous) {
            break;
        }
        let data_blocks = header.entries.iter().filter(|entry| matches!(entry, Entry::Data { .. })).count() as u64;
        let data = read_blocks(redo_log, address + 1, data_blocks).await?;
        let mut data = data.chunks(BLOCK_BYTES).map(blake3::hash);
        for entry in header.entries {
            of_this_batch.insert_range(match entry {
                Entry::Data { hash, .. } if data.next() != Some(hash.into()) => break 'parts,
                Entry::Data { block, .. } => block..block + 1,
                Entry::Zeros { start, blocks } | Entry::InPlace { start, blocks } => start..start + blocks,
            });
        }
        (position, previous) = (position + 1 + data_blocks, *hash);
        if header.ends_batch {
            of_whole_batches |= std::mem::take(&mut of_this_batch);
            end = Point { position, hash: previous, version: header.through };
        }
    }
    Ok((of_whole_batches, end))
}

async fn read_blocks(redo_log: &Volume, first: u64, blocks: u64) -> Result<Vec<u8>> {
    redo_log.read(first * BLOCK_BYTES as u64, blocks as usize * BLOCK_BYTES).await
}
