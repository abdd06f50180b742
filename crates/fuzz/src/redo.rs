//! A redo log's volume, as an array that can't be trusted might return it.

use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange};
use blockpool_log::redo::{self, Chain, Damage, Key, Layout};
use blockpool_log::{Epoch, Version};
use std::collections::BTreeMap;

const KEY: Key = Key([7; 32]);
const DISK_BLOCKS: u64 = 200;
/// A note has a signature, and then the checksum of the rest.
const NOTE_CHECKSUM: std::ops::Range<usize> = 16..48;

struct Volume {
    layout: Layout,
    blocks: BTreeMap<BlockAddr, Block>,
    /// The notes and the headers.
    structure: Vec<BlockAddr>,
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

    /// Logs `length` blocks from `start` as the next owner would, after a note if the ring needs one.
    fn log(&mut self, start: u64, length: u64, content: u8) {
        let Ok(Chain { mut ring, .. }) = self.chain() else { return };
        let (block, end) = (Block::new(&[content; BLOCK_BYTES]), ring.end().version);
        let Some(epoch) = end.epoch.0.checked_add(1) else { return };
        let changes = (start..DISK_BLOCKS.min(start + length)).map(|addr| (addr..addr + 1, &block));
        let batch = ring.encode(changes, Version { epoch: Epoch(epoch), sequence: 1 }, true);
        if batch.blocks.len() as u64 > ring.free_blocks() {
            let note = ring.next_note(end);
            self.structure.push(ring.next_note_address());
            self.blocks.insert(ring.next_note_address(), note.encode());
            ring.note_flushed(note);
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
        } else if reseal {
            let (hash, body) = block.split_at_mut(blake3::OUT_LEN);
            hash.copy_from_slice(blake3::keyed_hash(&KEY.0, body).as_bytes());
        }
        self.is_resealed |= reseal;
        self.blocks.insert(addr, Block::new(&block));
    }
}

/// The input is a ring's size, and then a script that logs batches and damages the volume between them. Whatever is
/// taken for the chain must lie in the disk and in the ring, and without the key nothing new can get into it.
pub fn redo_log(input: &[u8]) {
    let Some((size, script)) = input.split_first() else { return };
    let layout = Layout::with_ring(32 + u64::from(*size)).expect("that is long enough");
    let blocks = BTreeMap::from(redo::first_blocks(layout, KEY));
    let mut volume = Volume { layout, structure: blocks.keys().copied().collect(), blocks, is_resealed: false };
    let mut logged = Vec::new();
    for &[kind, a, b, c] in script.as_chunks().0.iter().take(64) {
        let recent = volume.structure[volume.structure.len() - 1 - usize::from(a % 4).min(volume.structure.len() - 1)];
        match kind % 8 {
            0..4 => {
                volume.log(a.into(), u64::from(b % 12), c % 4);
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
    }
}
