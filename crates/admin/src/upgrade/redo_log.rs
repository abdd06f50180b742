//! Reads a redo log of version 0.2.0. It mends nothing: that version's own programs can do more with a damaged one.
//!
//! A redo log has four *rings*. Ring r has *notes* in blocks r and 8 + r. From block 16 on, each ring is followed by two
//! slots for the *block map*, which lists the blocks that the disk's volume holds. The newest note has that map, and says
//! where the *chain* of batches starts. Notes and headers are in postcard's encoding, so their fields keep this order.

use crate::folders::Storage;
use anyhow::{Context, Result, ensure};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Fingerprint, Map, Volume};
use roaring::RoaringBitmap;
use serde::Deserialize;
use std::ops::RangeInclusive;

type Hash = [u8; blake3::OUT_LEN];

const SIGNATURE: &[u8] = b"blockpool redo\n\0";
const FORMAT: u32 = 2;
const RINGS: u64 = 4;
const SECOND_NOTES: u64 = 8;
const FIRST_RING: u64 = 16;
/// A position's bits from this one up are its ring.
const RING_SHIFT: u32 = 60;
/// A header and its data take at most 96 blocks, so the header after a damaged one is no further away than this.
const SEARCHED_BLOCKS: u64 = 2 * 96;

/// Orders a disk's writes.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Deserialize)]
pub struct Version {
    epoch: u32,
    sequence: u64,
}

#[derive(Deserialize)]
struct Note {
    number: u64,
    key: Hash,
    first_ring_blocks: u32,
    start: Point,
    logged: Version,
    map_is_in_second_slot: bool,
    map_blocks: u64,
    map_hash: Hash,
    _snapshot_blocks: u64,
    map_additions: Vec<u8>,
    later_ring_blocks: u32,
    generation: u32,
    /// Where the chain lies in other rings, before it goes on at `start`.
    stretches: Vec<(Point, Point)>,
    _applied: Version,
    /// Blocks that the volume has flushed, each with the start of its fingerprint.
    samples: Vec<(BlockAddr, [u8; 8])>,
}

/// The place after a header and its data.
#[derive(Clone, Copy, PartialEq, Deserialize)]
struct Point {
    position: u64,
    hash: Hash,
    version: Version,
}

#[derive(Deserialize)]
struct Header {
    position: u64,
    previous: Hash,
    /// All batches up to here were flushed before it was written.
    after: Version,
    through: Version,
    ends_batch: bool,
    entries: Vec<Entry>,
}

#[derive(Deserialize)]
enum Entry {
    Block(u32, Fingerprint),
    Zeros(u32, u64),
    OnVolume(u32, u64),
}

/// All that a redo log says. Its later fields go before the earlier ones.
#[derive(Default)]
pub struct Contents {
    pub end: Version,
    pub samples: Vec<(BlockAddr, [u8; 8])>,
    /// All other blocks are the image's, or zeros.
    pub written: RoaringBitmap,
    pub zeros: RoaringBitmap,
    /// Each with its place in the redo log.
    pub logged: Map<u32, (Fingerprint, BlockAddr)>,
}

struct RedoLog<'a> {
    storage: &'a Storage,
    volume: &'a Volume,
    note: Note,
    slot_blocks: u64,
}

pub async fn read(storage: &Storage, volume: &Volume) -> Result<Contents> {
    let notes = storage.blocks(volume, 0..SECOND_NOTES + RINGS).await?;
    let note = notes.iter().filter_map(decode_note).max_by_key(|note| (note.generation, note.number));
    let note = note.context("it has no sound note")?;
    let in_rings = u64::from(note.first_ring_blocks) + (RINGS - 1) * u64::from(note.later_ring_blocks);
    let slot_blocks = (volume.size_bytes / BLOCK_BYTES as u64).saturating_sub(FIRST_RING + in_rings) / (2 * RINGS);
    ensure!(slot_blocks > 0 && note.first_ring_blocks.min(note.later_ring_blocks) > 0, "it has the wrong size");

    let log = RedoLog { storage, volume, note, slot_blocks };
    let written = log.map().await.context("its block map is damaged")?;
    let mut contents = Contents { written, samples: log.note.samples.clone(), ..Contents::default() };
    for (start, end) in &log.note.stretches {
        ensure!(log.follow(*start, Some(*end), &mut contents).await? == *end, "it has lost writes");
    }
    let tip = log.follow(log.note.start, None, &mut contents).await?;
    ensure!(tip.version >= log.note.logged && !log.goes_on_after(tip).await?, "it has lost writes");
    Ok(Contents { end: tip.version, ..contents })
}

fn decode_note(block: &Block) -> Option<Note> {
    let (hash, checked): (&Hash, _) = block.strip_prefix(SIGNATURE)?.split_first_chunk()?;
    let body = checked.strip_prefix(&FORMAT.to_le_bytes()).filter(|_| blake3::hash(checked) == *hash)?;
    postcard::from_bytes(body).ok()
}

impl RedoLog<'_> {
    fn ring_of(&self, position: u64) -> BlockRange {
        let length =
            |ring| u64::from(if ring == 0 { self.note.first_ring_blocks } else { self.note.later_ring_blocks });
        let ring = (position >> RING_SHIFT) % RINGS;
        let start = FIRST_RING + (0..ring).map(|earlier| length(earlier) + 2 * self.slot_blocks).sum::<u64>();
        start..start + length(ring)
    }

    fn address(&self, position: u64, further: u64) -> BlockAddr {
        let ring = self.ring_of(position);
        ring.start + (position % (1 << RING_SHIFT) + further) % (ring.end - ring.start)
    }

    /// A slot holds records: each is a length and a bitmap in whole blocks, and its hash covers the hash before.
    async fn map(&self) -> Result<RoaringBitmap> {
        let note = &self.note;
        ensure!(note.map_blocks <= self.slot_blocks, "it is too long");
        let start = self.ring_of(note.start.position).end + u64::from(note.map_is_in_second_slot) * self.slot_blocks;
        let slot = self.storage.blocks(self.volume, start..start + note.map_blocks).await?;
        let slot = Vec::from_iter(slot.iter().map(|block| &block[..])).concat();
        let (mut rest, mut hash, mut map) = (&slot[..], Hash::default(), RoaringBitmap::new());
        while let Some((length, bitmap)) = rest.split_first_chunk() {
            let bytes = (length.len() + u32::from_le_bytes(*length) as usize).next_multiple_of(BLOCK_BYTES);
            let record = rest.split_off(..bytes).context("a record is too long")?;
            hash = blake3::Hasher::new().update(&hash).update(record).finalize().into();
            map |= RoaringBitmap::deserialize_from(bitmap)?;
        }
        ensure!(hash == note.map_hash, "its hash is wrong");
        if !note.map_additions.is_empty() {
            map |= RoaringBitmap::deserialize_from(&note.map_additions[..])?;
        }
        Ok(map)
    }

    /// Adds the whole batches that follow `tip`, and gives the place where the chain ends.
    async fn follow(&self, mut tip: Point, until: Option<Point>, contents: &mut Contents) -> Result<Point> {
        let mut batch = Vec::new();
        while Some(tip) != until
            && let Some((header, hash)) = self.header(tip.position).await?
            && header.previous == tip.hash
            && header.through > tip.version
        {
            let mut data = 0;
            for entry in header.entries {
                data += u64::from(matches!(entry, Entry::Block(..)));
                let place = self.address(tip.position, data);
                // No note vouches for this batch, so it may be torn.
                if let Entry::Block(_, fingerprint) = entry
                    && header.through > self.note.logged
                    && self.storage.block(self.volume, place).await?.fingerprint() != fingerprint
                {
                    return Ok(tip);
                }
                batch.push((entry, place));
            }
            let version = if header.ends_batch { header.through } else { tip.version };
            tip = Point { position: tip.position.wrapping_add(1 + data), hash, version };
            if header.ends_batch {
                batch.drain(..).try_for_each(|(entry, place)| contents.add(entry, place))?;
            }
        }
        Ok(tip)
    }

    /// Whether a later header shows that the chain's end is damage, and not a torn write.
    async fn goes_on_after(&self, tip: Point) -> Result<bool> {
        for further in 1..=SEARCHED_BLOCKS {
            if self.header(tip.position.wrapping_add(further)).await?.is_some_and(|(it, _)| it.after > tip.version) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn header(&self, position: u64) -> Result<Option<(Header, Hash)>> {
        let block = self.storage.block(self.volume, self.address(position, 0)).await?;
        let (hash, body): (&Hash, _) = block.split_first_chunk().expect("a block is longer than a hash");
        let header = (blake3::keyed_hash(&self.note.key, body) == *hash).then(|| postcard::from_bytes(body).ok());
        Ok(header.flatten().filter(|header: &Header| header.position == position).map(|header| (header, *hash)))
    }
}

impl Contents {
    fn add(&mut self, entry: Entry, place: BlockAddr) -> Result<()> {
        match entry {
            Entry::Block(at, fingerprint) => {
                self.written.insert(at);
                self.logged.insert(at, (fingerprint, place));
            }
            Entry::Zeros(start, blocks) => {
                let range = range(start, blocks)?;
                self.written.range(range.clone()).for_each(|at| _ = self.logged.remove(&at));
                self.written.insert_range(range.clone());
                self.zeros.insert_range(range);
            }
            Entry::OnVolume(start, blocks) => _ = self.written.insert_range(range(start, blocks)?),
        }
        Ok(())
    }
}

fn range(start: u32, blocks: u64) -> Result<RangeInclusive<u32>> {
    let last = blocks.checked_sub(1).and_then(|further| start.checked_add(further.try_into().ok()?));
    Ok(start..=last.context("it lists blocks beyond the disk's end")?)
}
