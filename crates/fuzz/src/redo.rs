//! A redo log's volume, as an array that can't be trusted might return it.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Fingerprint, Random};
use blockpool_log::redo::{
    self, BlockMap, Chain, ChainReader, Damage, Ending, Key, Layout, MapUpdate, NOTES, Note, Point, Ring, Rings,
};
use blockpool_log::{Epoch, Version};
use std::collections::{BTreeMap, BTreeSet};

const KEY: Key = Key([7; 32]);
const DISK_BLOCKS: u64 = 200;
const RINGS: usize = 4;
const FORMAT: u32 = 2;
/// A note has a signature, and then the checksum of the rest.
const NOTE_CHECKSUM: std::ops::Range<usize> = 16..48;
/// No other batch has blocks of this byte.
const PROVISIONAL: u8 = 9;

/// Who follows the chain.
#[derive(Clone, Copy)]
enum Reader {
    AfterReopen,
    AfterFences,
    /// It stops at this mark (R23).
    BesideUnfenced(Version),
}

struct Volume {
    layout: Layout,
    blocks: BTreeMap<BlockAddr, Block>,
    /// The notes, the headers and the records of the block map.
    structure: Vec<BlockAddr>,
    /// Where batches have begun, and where whole ones have ended.
    points: Vec<Point>,
    /// Of every batch, with the way in which that ended.
    contents: BTreeMap<Fingerprint, Ending>,
    /// The blocks that were logged in place, or that a note has passed.
    applied: BTreeSet<BlockAddr>,
    epoch: Epoch,
    is_damaged: bool,
    /// Some hash has been made to fit, which takes the key.
    is_resealed: bool,
}

/// The item that is this far from the end, or else the first.
fn recent<T: Copy>(items: &[T], age: u8) -> T {
    items[items.len().saturating_sub(1 + usize::from(age))]
}

/// A note's block with these fields and a true checksum.
pub(crate) fn seal_note(fields: impl serde::Serialize) -> Block {
    let mut checked = [0; BLOCK_BYTES - NOTE_CHECKSUM.end];
    postcard::to_slice(&(FORMAT.to_le_bytes(), fields), &mut checked).expect("a block has room for the fields");
    Block::split(&[b"blockpool redo\n\0", &blake3::hash(&checked).as_bytes()[..], &checked].concat()).remove(0)
}

impl Volume {
    fn new(size: u8) -> Volume {
        let layout = Layout::with_ring(32 + u64::from(size), DISK_BLOCKS).expect("that is long enough");
        let blocks = BTreeMap::from_iter(redo::first_blocks(layout, KEY, &BlockMap::default()));
        let (structure, points) = (blocks.keys().copied().collect(), vec![Point::default()]);
        let (contents, applied, epoch, is_damaged, is_resealed) = Default::default();
        Volume { layout, blocks, structure, points, contents, applied, epoch, is_damaged, is_resealed }
    }

    fn read(&self, range: BlockRange) -> Vec<Block> {
        assert!(range.end * BLOCK_BYTES as u64 <= self.layout.volume_bytes(), "a read beyond the redo log");
        range.map(|addr| self.blocks.get(&addr).cloned().unwrap_or(Block::ZERO)).collect()
    }

    fn chain(&self, reader: Reader) -> Result<Chain, Damage> {
        let up_to = |mark| ChainReader::new(self.layout, 0..DISK_BLOCKS, mark);
        let mut reader = match reader {
            Reader::AfterReopen => up_to(Version::default()).checking_tail(true),
            Reader::AfterFences => up_to(Version::default()),
            Reader::BesideUnfenced(mark) => up_to(mark).beside_unfenced(Some(Epoch(u32::MAX))),
        };
        let mut read_once = |_| {
            let range = reader.poll_read().expect("a reader that has not ended wants something");
            reader.handle_read(&range, &self.read(range.clone()))
        };
        (0..4 * self.layout.volume_bytes() / BLOCK_BYTES as u64).find_map(&mut read_once).expect("a chain has no end")
    }

    /// The first version of an owner that takes this ring over.
    fn next_version(&mut self, ring: &Ring) -> Option<Version> {
        self.epoch = Epoch(self.epoch.max(ring.end().version.epoch).max(ring.generation()).0.checked_add(1)?);
        Some(Version { epoch: self.epoch, sequence: 0 })
    }

    /// The first `in_place` of the blocks are direct writes. Returns where the batch ends.
    fn write_batch(&mut self, ring: &Ring, batch: &Batch, through: Version, ending: Ending) -> Point {
        let in_place = batch.blocks.start..batch.blocks.end.min(batch.blocks.start + batch.in_place);
        let block = Block::new(&[batch.content; BLOCK_BYTES]);
        let changes = (in_place.end..batch.blocks.end).map(|addr| (addr..addr + 1, &block));
        let runs = Vec::from_iter(Some(in_place.clone()).filter(|run| !run.is_empty()));
        let encoded = ring.encode(&runs, changes, through, ending);
        self.contents.insert(block.fingerprint(), ending);
        self.applied.extend(in_place);
        self.structure.push(self.layout.address(encoded.start));
        self.points.extend([ring.tip()].into_iter().chain((ending == Ending::Whole).then_some(encoded.end)));
        self.blocks.extend((encoded.start..).map(|position| self.layout.address(position)).zip(encoded.blocks));
        encoded.end
    }

    fn write_note(&mut self, slots: &[BlockAddr], (note, update): (Note, MapUpdate)) {
        for (start, blocks) in update.record.into_iter().chain(slots.iter().map(|slot| (*slot, vec![note.encode()]))) {
            self.structure.push(start);
            self.blocks.extend((start..).zip(blocks));
        }
    }

    /// Logs a batch as an owner that keeps the ring would. It first applies the chain and writes a note, if it is told to
    /// or if the ring needs that.
    fn log(&mut self, batch: &Batch, writes_note: bool, ending: Ending) {
        let Ok(Chain { ring, unapplied, mut listed, .. }) = self.chain(Reader::AfterFences) else { return };
        let Some(through) = self.next_version(&ring) else { return };
        if writes_note || self.layout.batch_blocks(batch.blocks.end - batch.blocks.start) > ring.free_blocks() {
            for (range, _) in unapplied.starting_at(0) {
                self.applied.extend(range.clone());
                listed.insert(range);
            }
            self.write_note(&ring.next_note_addresses(), ring.next_note(ring.end().version, &listed));
        }
        self.write_batch(&ring, batch, through, ending);
    }

    /// Logs a batch as an owner that opens a ring would, and gets its note into this many of the slots.
    fn open_ring(&mut self, batch: &Batch, mark: Version, slots: usize) {
        let Ok(Chain { ring, mut listed, .. }) = self.chain(Reader::BesideUnfenced(mark)) else { return };
        let (Some(id), Some(through)) = (Rings::default().to_open(&ring, None), self.next_version(&ring)) else {
            return;
        };
        let ring = ring.open_next(id, through.epoch, mark);
        listed.forget_records();
        let end = self.write_batch(&ring, batch, through, Ending::Whole);
        self.write_note(&ring.next_note_addresses()[..slots], ring.first_note(end, &listed));
    }

    /// Writes a note with a true checksum. Its start and the ends of its stretches are any points that there have been.
    fn forge_note(&mut self, choices: [u8; 3]) {
        let mut random = Random::new(choices.into_iter().fold(0, |seed, it| seed << 8 | u64::from(it)));
        let mut point = || {
            let mut point = recent(&self.points, random.below(8) as u8);
            // Or the same place in another ring or another lap, or one that is out of range.
            let shifts = [1, 1 << 60, self.layout.ring_blocks(), (1 << 59) - 1, u64::MAX];
            point.position = point.position.wrapping_add(*shifts.get(random.below(40) as usize).unwrap_or(&0));
            point
        };
        let (start, logged) = (point(), point().version);
        let stretches = Vec::from_iter((0..choices[0] % 5).map(|_| (point(), point())));
        let generation = if choices[1] == u8::MAX { u32::MAX } else { self.epoch.0.saturating_add(1) };
        let (lengths, map) = ([0, 1].map(|id| self.layout.of_ring(id).ring_blocks()), (false, 0, [0u8; 32], 0, 0));
        let note = (choices[2], KEY.0, lengths[0], start, logged, map, lengths[1], generation, stretches);
        let slot =
            self.layout.of_ring((start.position >> 60) as usize % RINGS).note_slots()[usize::from(choices[1] % 2)];
        self.blocks.insert(slot, seal_note(note));
        self.structure.push(slot);
        (self.is_damaged, self.is_resealed) = (true, true);
    }

    /// With `reseal` the hash is made to fit again, so that the damage gets to the parser.
    fn damage(&mut self, addr: BlockAddr, at: usize, bytes: &[u8], reseal: bool) {
        let mut block = [0; BLOCK_BYTES];
        block.copy_from_slice(&self.read(addr..addr + 1)[0][..]);
        block[at..][..bytes.len()].copy_from_slice(bytes);
        if reseal && NOTES.contains(&addr) {
            let checksum = blake3::hash(&block[NOTE_CHECKSUM.end..]);
            block[NOTE_CHECKSUM].copy_from_slice(checksum.as_bytes());
        } else if reseal {
            let (hash, body) = block.split_at_mut(blake3::OUT_LEN);
            hash.copy_from_slice(blake3::keyed_hash(&KEY.0, body).as_bytes());
        }
        (self.is_damaged, self.is_resealed) = (true, self.is_resealed || reseal);
        self.blocks.insert(addr, Block::new(&block));
    }

    fn step(&mut self, [kind, a, b, c]: [u8; 4]) {
        let (start, target) = (u64::from(a).min(DISK_BLOCKS), recent(&self.structure, a % 4));
        let blocks = start..DISK_BLOCKS.min(start + u64::from(b % 12));
        let batch = Batch { blocks, content: c % 4, in_place: u64::from(c / 4 % 8) };
        match kind % 16 {
            0..5 => self.log(&batch, kind >= 192, Ending::Whole),
            5 => self.log(&Batch { content: PROVISIONAL, in_place: 0, ..batch }, false, Ending::Provisional),
            6..9 => self.open_ring(&batch, recent(&self.points, b / 64).version, usize::from(kind / 64).min(2)),
            9..11 => self.forge_note([a, b, c]),
            11 => {
                let ring = self.layout.of_ring(usize::from(kind / 64));
                self.damage(ring.address(ring.first_position() + u64::from(a)), usize::from(b) * 16, &[c], false);
            }
            12 => self.damage(target, b.into(), &[c], false),
            13..15 => self.damage(target, usize::from(b) + usize::from(kind & 128), &[c], true),
            // The longest number that there is, or a part of it.
            _ => self.damage(target, b.into(), &[&[0xff; 9][usize::from(c % 9)..], &[1]].concat(), true),
        }
    }

    fn check(&self, reader: Reader) {
        let Chain { ring, unapplied, listed, .. } = match self.chain(reader) {
            Ok(chain) => chain,
            Err(damage) => return assert!(self.is_damaged, "a sound redo log is refused: {damage}"),
        };
        for (range, place) in unapplied.starting_at(0) {
            let addr = self.layout.address(place.position);
            let is_in_use = |id| self.layout.of_ring(id).extents().any(|extent| extent.contains(&addr));
            assert!(range.end <= DISK_BLOCKS, "an entry is outside the disk");
            assert!(Rings::default().with_chain(&ring).in_use().any(is_in_use), "an entry is in a ring that is free");
            let may_be_provisional = self.is_damaged || matches!(reader, Reader::AfterReopen);
            let was_logged = match self.contents.get(&place.fingerprint) {
                Some(Ending::Provisional) => may_be_provisional,
                ending => ending.is_some(),
            };
            assert!(self.is_resealed || was_logged, "a block that was never logged");
        }
        for addr in listed.runs().flatten() {
            assert!(addr < DISK_BLOCKS, "a listed block is outside the disk");
            assert!(self.is_resealed || self.applied.contains(&addr), "a listed block that was never applied");
        }
        ring.landmarks().into_iter().for_each(|landmark| _ = ring.is_shown_by(&landmark, &self.read(landmark.clone())));
        for (note, _) in [ring.repeated_note(), ring.restarting_note(&listed)] {
            note.encode();
        }
    }
}

struct Batch {
    blocks: BlockRange,
    /// Each byte of each block.
    content: u8,
    in_place: u64,
}

/// The input is a ring's size, and then a script that logs batches, opens rings, forges notes and damages the volume.
/// Whatever is taken for the chain or the map must lie in the disk and in the rings in use, and without the key nothing
/// new can get into them. Only a reader after a reopen follows a provisional batch.
pub fn redo_log(input: &[u8]) {
    let Some((size, script)) = input.split_first() else { return };
    let mut volume = Volume::new(*size);
    for step in script.as_chunks().0.iter().take(64) {
        volume.step(*step);
        let mark = volume.chain(Reader::AfterFences).map_or(Version::default(), |chain| chain.ring.end().version);
        for reader in [Reader::AfterReopen, Reader::AfterFences, Reader::BesideUnfenced(mark)] {
            volume.check(reader);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OPEN_RING: u8 = 128 + 6;

    fn entries(volume: &Volume, reader: Reader) -> usize {
        volume.chain(reader).map_or(0, |chain| chain.unapplied.len())
    }

    #[test]
    fn a_script_makes_a_chain_through_every_ring_that_ends_in_a_provisional_batch() {
        let mut volume = Volume::new(0);
        for (addr, kind) in (0..).zip([0, OPEN_RING, OPEN_RING, OPEN_RING, 5]) {
            volume.step([kind, addr, 1, 1]);
        }
        assert_eq!([Reader::AfterFences, Reader::AfterReopen].map(|reader| entries(&volume, reader)), [4, 5]);
    }

    /// Otherwise the format has changed, and the target would try nothing but notes that don't decode.
    #[test]
    fn some_forged_note_leads_through_a_stretch() {
        let leads_through_stretch = |[b, c]: [u8; 2]| {
            let mut volume = Volume::new(0);
            [[0, 0, 1, 1], [OPEN_RING, 1, 1, 1], [9, 1, b, c]].into_iter().for_each(|step| volume.step(step));
            let ring = volume.chain(Reader::AfterFences).map(|chain| chain.ring);
            ring.is_ok_and(|ring| ring.generation() > volume.epoch && !ring.holds_whole_chain())
        };
        assert!((0..2000).map(u16::to_le_bytes).any(leads_through_stretch));
    }
}
