//! A redo log's volume, as an array that can't be trusted might return it.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange};
use blockpool_log::redo::{self, BlockMap, Chain, Damage, Ending, Key, Layout};
use blockpool_log::{Epoch, Version};
use std::collections::{BTreeMap, BTreeSet};

const KEY: Key = Key([7; 32]);
const DISK_BLOCKS: u64 = 200;
/// A note has a signature, and then the checksum of the rest.
const NOTE_CHECKSUM: std::ops::Range<usize> = 16..48;

struct Volume {
    layout: Layout,
    blocks: BTreeMap<BlockAddr, Block>,
    /// The notes, the headers and the records of the block map.
    structure: Vec<BlockAddr>,
    /// The blocks that were logged in place, or that a note has passed.
    applied: BTreeSet<BlockAddr>,
    /// Some hash has been made to fit, which takes the key.
    is_resealed: bool,
}

impl Volume {
    fn read(&self, range: BlockRange) -> Vec<Block> {
        assert!(range.end * BLOCK_BYTES as u64 <= self.layout.volume_bytes(), "a read beyond the redo log");
        range.map(|addr| self.blocks.get(&addr).cloned().unwrap_or(Block::ZERO)).collect()
    }

    fn chain(&self) -> Result<Chain, Damage> {
        let mut reads = 0;
        redo::read_chain(self.layout, DISK_BLOCKS, |range| {
            reads += 1;
            assert!(reads <= 4 * self.layout.ring_blocks(), "the chain is followed for ever");
            self.read(range)
        })
    }

    /// Logs the blocks as the next owner would, the first `in_place` of them as direct writes. It first applies the
    /// chain and writes a note, if it is told to or if the ring needs that.
    fn log(&mut self, blocks: BlockRange, content: u8, in_place: u64, writes_note: bool) {
        let Ok(Chain { ring, unapplied, mut listed, .. }) = self.chain() else { return };
        let (block, end) = (Block::new(&[content; BLOCK_BYTES]), ring.end().version);
        let Some(epoch) = end.epoch.0.checked_add(1) else { return };
        let in_place = blocks.start..blocks.end.min(blocks.start + in_place);
        let changes = (in_place.end..blocks.end).map(|addr| (addr..addr + 1, &block));
        let runs = Vec::from_iter(Some(in_place.clone()).filter(|run| !run.is_empty()));
        let batch = ring.encode(&runs, changes, Version { epoch: Epoch(epoch), sequence: 1 }, Ending::Whole);
        self.applied.extend(in_place);
        if writes_note || batch.blocks.len() as u64 > ring.free_blocks() {
            for (range, _) in unapplied.starting_at(0) {
                self.applied.extend(range.clone());
                listed.insert(range);
            }
            let (note, update) = ring.next_note(end, &listed);
            let writes = update.record.into_iter().chain([(ring.next_note_address(), vec![note.encode()])]);
            for (start, blocks) in writes {
                self.structure.push(start);
                self.blocks.extend((start..).zip(blocks));
            }
        }
        self.structure.push(self.layout.address(batch.start));
        self.blocks.extend((batch.start..).map(|position| self.layout.address(position)).zip(batch.blocks));
    }

    /// With `reseal` the hash is made to fit again, so that the damage gets to the parser.
    fn damage(&mut self, addr: BlockAddr, at: usize, bytes: &[u8], reseal: bool) {
        let mut block = [0; BLOCK_BYTES];
        block.copy_from_slice(&self.read(addr..addr + 1)[0][..]);
        block[at..][..bytes.len()].copy_from_slice(bytes);
        if reseal && addr < self.layout.address(0) {
            let checksum = blake3::hash(&block[NOTE_CHECKSUM.end..]);
            block[NOTE_CHECKSUM].copy_from_slice(checksum.as_bytes());
        } else if reseal && addr < self.layout.map_slot(false).start {
            let (hash, body) = block.split_at_mut(blake3::OUT_LEN);
            hash.copy_from_slice(blake3::keyed_hash(&KEY.0, body).as_bytes());
        }
        self.is_resealed |= reseal;
        self.blocks.insert(addr, Block::new(&block));
    }
}

/// The input is a ring's size, and then a script that logs batches and damages the volume between them. Whatever is
/// taken for the chain or the map must lie in the disk and in the ring, and without the key nothing new can get into them.
pub fn redo_log(input: &[u8]) {
    let Some((size, script)) = input.split_first() else { return };
    let layout = Layout::with_ring(32 + u64::from(*size), DISK_BLOCKS).expect("that is long enough");
    let blocks = BTreeMap::from_iter(redo::first_blocks(layout, KEY, &BlockMap::default()));
    let (structure, applied) = (blocks.keys().copied().collect(), BTreeSet::new());
    let mut volume = Volume { layout, blocks, structure, applied, is_resealed: false };
    let mut logged = Vec::new();
    for &[kind, a, b, c] in script.as_chunks().0.iter().take(64) {
        let recent = volume.structure[volume.structure.len() - 1 - usize::from(a % 4).min(volume.structure.len() - 1)];
        match kind % 8 {
            0..4 => {
                let (start, length) = (u64::from(a), u64::from(b % 12));
                volume.log(start..DISK_BLOCKS.min(start + length), c % 4, u64::from(c / 4 % 8), kind >= 128);
                logged.push(Block::new(&[c % 4; BLOCK_BYTES]).fingerprint());
            }
            4 => volume.damage(layout.address(a.into()), usize::from(b) * 16, &[c], false),
            5 => volume.damage(recent, b.into(), &[c], false),
            6 => volume.damage(recent, b.into(), &[c], true),
            // The longest number that there is, or a part of it.
            _ => volume.damage(recent, b.into(), &[&[0xff; 9][usize::from(c % 9)..], &[1]].concat(), true),
        }
        let Ok(chain) = volume.chain() else { continue };
        let (start, end) = (chain.ring.start().position, chain.ring.end().position);
        for (range, place) in chain.unapplied.starting_at(0) {
            assert!(range.end <= DISK_BLOCKS && (start..end).contains(&place.position), "an entry is out of bounds");
            assert!(volume.is_resealed || logged.contains(&place.fingerprint), "a block that was never logged");
        }
        for addr in chain.listed.runs().flatten() {
            assert!(addr < DISK_BLOCKS, "a listed block is outside the disk");
            assert!(volume.is_resealed || volume.applied.contains(&addr), "a listed block that was never applied");
        }
    }
}
