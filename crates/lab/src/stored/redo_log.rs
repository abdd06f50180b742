//! Finds in a redo log which blocks its disk's volume must hold.
//!
//! A redo log has notes in blocks 0 and 8, a ring from block 16 on, and then two equal slots for the block map. Notes
//! and headers are in postcard's encoding, so the fields of the types here must stay in this order.

use super::storage::Volume;
use crate::content::BLOCK_BYTES;
use anyhow::{Context, Result, ensure};
use roaring::{RoaringBitmap, RoaringTreemap};
use serde::Deserialize;

pub type Blocks = RoaringTreemap;
type Hash = [u8; 32];
/// An epoch and a sequence number.
type Version = (u32, u64);

const SIGNATURE: &[u8] = b"blockpool redo\n\0";
const FORMAT: u32 = 2;
const NOTE_BLOCKS: [u64; 2] = [0, 8];
const RING_START: u64 = 16;
/// A map can't name blocks from here on, so they all count as listed.
const MAPPED_BLOCKS: u64 = 1 << 32;

#[derive(PartialEq, Deserialize)]
struct Note {
    number: u64,
    key: Hash,
    ring_blocks: u64,
    start_position: u64,
    start_hash: Hash,
    start_version: Version,
    logged: Version,
    map_is_in_second_slot: bool,
    map_blocks: u64,
    map_hash: Hash,
    _snapshot_blocks: u64,
    map_additions: Vec<u8>,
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
    for block in NOTE_BLOCKS {
        let bytes = read_blocks(redo_log, block, 1).await?;
        let Some((checksum, checked)) = bytes.strip_prefix(SIGNATURE).and_then(<[u8]>::split_first_chunk::<32>) else {
            continue;
        };
        if blake3::hash(checked) == *checksum {
            let body = checked.strip_prefix(&FORMAT.to_le_bytes()).context("the lab doesn't know its format")?;
            notes.push(postcard::from_bytes::<Note>(body)?);
        }
    }
    notes.into_iter().max_by_key(|note| note.number).context("it has no note")
}

/// A slot holds records, each a 32-bit length and a roaring bitmap, padded to whole blocks. The note has the hash of
/// the last, which covers the hash before it.
async fn noted_map(redo_log: &Volume, note: &Note) -> Result<Blocks> {
    let ring_end = RING_START + note.ring_blocks;
    let slot_blocks = (redo_log.size_bytes() / BLOCK_BYTES as u64).saturating_sub(ring_end) / 2;
    let slot_start = ring_end + u64::from(note.map_is_in_second_slot) * slot_blocks;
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

/// The blocks with entries in the whole batches that follow the note. Data is read only to tell whether it is whole.
async fn chain(redo_log: &Volume, note: &Note) -> Result<Blocks> {
    let (mut position, mut previous, mut version) = (note.start_position, note.start_hash, note.start_version);
    let (mut of_whole_batches, mut of_this_batch) = (Blocks::new(), Blocks::new());
    'parts: loop {
        let address = RING_START + position % note.ring_blocks;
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
        if header.ends_batch {
            of_whole_batches |= std::mem::take(&mut of_this_batch);
            version = header.through;
        }
        (position, previous) = (position + 1 + data_blocks, *hash);
    }
    ensure!(version >= note.logged, "the chain ends before a batch that the note vouches for");
    Ok(of_whole_batches)
}

async fn read_blocks(redo_log: &Volume, first: u64, blocks: u64) -> Result<Vec<u8>> {
    redo_log.read(first * BLOCK_BYTES as u64, blocks as usize * BLOCK_BYTES).await
}
