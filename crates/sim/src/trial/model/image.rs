//! An image that guests read directly, with its index (R13) and its boot trace. Any of these may go wrong:
//!
//! - the index loses blocks, has them from other places, or is stale as a whole, until the operator repairs what the
//!   hosts can't rebuild. None of that may change an answer;
//! - blocks of an indexed image's volume *rot*. Only a request that needs one of them may fail.

use super::content::bytes_of;
use super::dice::Dice;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Fingerprint, Image, ImageId, Time, Volume, VolumeId};
use blockpool_pool::boot_trace::{self, Boot, Step};
use blockpool_pool::index::{self, ENTRIES, Layout, Node};
use std::collections::{BTreeMap, BTreeSet};

/// Those that are absent are zeros.
pub(crate) type Blocks = BTreeMap<BlockAddr, Block>;

/// Its content lies in stretches that begin here. Two cross a page's end, and the last has another node above it.
pub(crate) const STARTS: [BlockAddr; 3] = [0, 3 * ENTRIES - 8, ENTRIES * ENTRIES - 12];
pub(crate) const STRETCH_BLOCKS: u64 = 24;
const IMAGE_BLOCKS: u64 = (ENTRIES + 2) * ENTRIES;

pub(crate) struct StoredImage {
    pub record: Image,
    /// What was imported, and what the volume holds now.
    pub content: Blocks,
    pub volume: Blocks,
    damaged_index: Blocks,
    repaired_index: Blocks,
    repaired_at: Time,
    /// How many reads of its index fail, and how many hang.
    pub trouble_percent: u64,
}

pub(crate) fn block_at(blocks: &Blocks, addr: BlockAddr) -> Block {
    blocks.get(&addr).cloned().unwrap_or(Block::ZERO)
}

impl StoredImage {
    pub fn draw(dice: &mut Dice, number: u64, repaired_at: Time) -> StoredImage {
        let volume =
            Volume::new(format!("image-{number}"), VolumeId(1 << 40 | number), IMAGE_BLOCKS * BLOCK_BYTES as u64);
        let addrs = STARTS.into_iter().flat_map(|start| start..start + STRETCH_BLOCKS);
        let content: Blocks = addrs.map(|addr| (addr, common_block(dice))).collect();
        let percent = dice.one_of(&[10, 50]);
        let mut alter = |block: &Block| if dice.percent(percent) { common_block(dice) } else { block.clone() };
        let altered: Blocks = content.iter().map(|(addr, block)| (*addr, alter(block))).collect();

        let (digest, sound) = build_index(&volume, &content);
        let damaged_index = damage(dice, &sound, build_index(&volume, &altered).1);
        let index = dice.percent(75).then_some(digest);
        let rots = index.is_some() && dice.percent(40);
        StoredImage {
            repaired_index: if rots {
                sound
            } else {
                repair_only_what_is_lost(Layout::of(&volume), &damaged_index, sound)
            },
            record: Image { index, ..Image::new(ImageId(number), volume) },
            volume: if rots { altered } else { content.clone() },
            content,
            damaged_index,
            repaired_at,
            trouble_percent: dice.one_of(&[0, 5, 40]),
        }
    }

    pub fn has_rotted(&self, addr: BlockAddr) -> bool {
        self.content.get(&addr) != self.volume.get(&addr)
    }

    pub fn index(&self, now: Time) -> &Blocks {
        if now < self.repaired_at { &self.damaged_index } else { &self.repaired_index }
    }

    /// A well-formed trace of reads that no guest makes, some far beyond the image's end.
    pub fn made_up_trace(&self, dice: &mut Dice) -> Blocks {
        let mut steps = Vec::new();
        for _ in 0..dice.within(1..300) {
            let start = if dice.percent(5) { 1 << 50 } else { dice.one_of(&STARTS) + dice.within(0..64) };
            steps.extend(Step::of(start..start + dice.within(1..9)));
        }
        let slot = boot_trace::encode(self.record.volume.id, 0, &[Boot { reader: 0, steps, is_complete: true }]);
        (boot_trace::slot_start(0)..).zip(Block::split(&slot)).collect()
    }
}

/// One of so few that images share many. A tenth are zeros.
fn common_block(dice: &mut Dice) -> Block {
    Block::split(&bytes_of(&[dice.within(0..100).saturating_sub(9); 2])).remove(0)
}

fn build_index(image: &Volume, content: &Blocks) -> (Fingerprint, Blocks) {
    let fingerprint = |addr| content.get(&addr).map_or(Fingerprint::ZERO, Block::fingerprint);
    let piece = |page: u64| (page, Some(index::listing((page * ENTRIES..(page + 1) * ENTRIES).map(fingerprint))));
    let pages: BTreeSet<u64> = content.keys().map(|addr| addr / ENTRIES).collect();
    let (digest, blocks) = index::build(Layout::of(image), pages.into_iter().map(piece));
    (digest, blocks.into_iter().collect())
}

fn damage(dice: &mut Dice, sound: &Blocks, stale: Blocks) -> Blocks {
    if dice.percent(20) {
        return stale;
    }
    let (all, percent) = (Vec::from_iter(sound.values().cloned()), dice.one_of(&[0, 15, 40]));
    let mut damaged = |addr, block: &Block| {
        let wrong = [Block::ZERO, dice.one_of(&all), block_at(&stale, addr)];
        if dice.percent(percent) { dice.one_of(&wrong) } else { block.clone() }
    };
    sound.iter().map(|(addr, block)| (*addr, damaged(*addr, block))).collect()
}

/// For a sound image. A block stays damaged if all that it lists are sound, since hosts then rebuild it (R13).
fn repair_only_what_is_lost(layout: Layout, damaged: &Blocks, sound: Blocks) -> Blocks {
    let (mut blocks, mut above_damage) = (sound.clone(), BTreeSet::new());
    let level_of =
        |addr| (0..).find(|&level| layout.addr(Node { level, number: 0 }) <= addr).expect("the header is at 0");
    // From the pieces upwards.
    for (&addr, block) in sound.iter().rev() {
        let found = block_at(damaged, addr);
        let level = level_of(addr);
        let node = Node { level, number: addr - layout.addr(Node { level, number: 0 }) };
        if found != *block && !above_damage.contains(&node) {
            blocks.insert(addr, found);
            above_damage.insert(Node { level: level + 1, number: node.number / ENTRIES });
        }
    }
    blocks
}
