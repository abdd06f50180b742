//! A block map (R24), in a note and in a slot, under hashes that have been made to fit.

use crate::redo::seal_note;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr};
use blockpool_log::redo::{self, BlockMap, Key, Layout};
use std::collections::BTreeMap;

const KEY: Key = Key([7; 32]);
const RING_BLOCKS: u64 = 768;
/// A forged note has room for this much of a map.
const NOTE_ROOM_BYTES: usize = BLOCK_BYTES - 256;

type Blocks = BTreeMap<BlockAddr, Block>;

fn layout_for(disk_blocks: u64) -> Layout {
    Layout::with_ring(RING_BLOCKS, disk_blocks).expect("that is long enough")
}

fn read(blocks: &Blocks, disk_blocks: u64) -> Option<BlockMap> {
    let layout = layout_for(disk_blocks);
    let chain = redo::read_chain(layout, disk_blocks, |range| {
        assert!(range.end * BLOCK_BYTES as u64 <= layout.volume_bytes(), "a read beyond the redo log");
        range.map(|addr| blocks.get(&addr).cloned().unwrap_or(Block::ZERO)).collect()
    });
    chain.ok().map(|chain| chain.listed)
}

/// A redo log whose note has these additions, and names this content of the first slot as a snapshot.
fn forge(disk_blocks: u64, additions: &[u8], slot: &[u8]) -> Blocks {
    let mut blocks = Blocks::from_iter(redo::first_blocks(layout_for(disk_blocks), KEY, &BlockMap::default()));
    let (slot, mut hasher) = (Block::split(slot), blake3::Hasher::new());
    hasher.update(&[0; 32]);
    slot.iter().for_each(|block| _ = hasher.update(&block[..]));
    let hash = if slot.is_empty() { [0; 32] } else { hasher.finalize().into() };
    let (start, logged, records) = ((0, [0u8; 32], 0, 0), (0, 0), (false, slot.len(), hash, slot.len()));
    let (long_ring_blocks, generation, stretches) = (layout_for(disk_blocks).of_ring(1).ring_blocks(), 0, 0);
    let map = (records, additions);
    blocks.insert(0, seal_note((0, KEY.0, RING_BLOCKS, start, logged, map, long_ring_blocks, generation, stretches)));
    blocks.extend((layout_for(disk_blocks).map_slot(false).start..).zip(slot));
    blocks
}

/// What a redo log with this map gives back must list the same blocks.
fn check_round_trip(map: &BlockMap, disk_blocks: u64) {
    let blocks = Blocks::from_iter(redo::first_blocks(layout_for(disk_blocks), KEY, map));
    assert!(read(&blocks, disk_blocks).is_some_and(|again| again.runs().eq(map.runs())), "the map has changed");
}

/// The input is tried as a note's additions, as a slot, as the bitmap of a slot's record, and as the lengths of the gaps
/// and runs of a map. What is taken for a map must lie in the disk, and must survive being written again.
pub fn block_map(input: &[u8]) {
    let record = [&(input.len() as u32).to_le_bytes(), input].concat();
    let additions = &input[..input.len().min(NOTE_ROOM_BYTES)];
    for disk_blocks in [1, 10 << 20, 1 << 40] {
        for (additions, slot) in [(additions, &[][..]), (&[], input), (&[], &record)] {
            let Some(map) = read(&forge(disk_blocks, additions, slot), disk_blocks) else { continue };
            assert!(map.runs().all(|run| run.end <= disk_blocks), "a listed block is outside the disk");
            check_round_trip(&map, disk_blocks);
        }
    }
    let (mut map, mut end) = (BlockMap::default(), 0);
    for &[gap, run] in input.as_chunks().0.iter().take(256) {
        let start = end + u64::from(gap).pow(3);
        end = start + u64::from(run).pow(2);
        map.insert(start..end);
    }
    check_round_trip(&map, end.max(1));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Otherwise the format has changed, and the target would try nothing but wrong hashes.
    #[test]
    fn each_sample_is_a_map_in_a_forged_slot_and_in_a_forged_note_if_it_fits() {
        for sample in crate::samples::block_map() {
            let record = [&(sample.len() as u32).to_le_bytes(), &sample[..]].concat();
            let lists_some = |blocks| read(&blocks, 10 << 20).is_some_and(|map| map.runs().next().is_some());
            assert!(lists_some(forge(10 << 20, &[], &record)));
            assert!(sample.len() > NOTE_ROOM_BYTES || lists_some(forge(10 << 20, &sample, &[])));
        }
    }
}
