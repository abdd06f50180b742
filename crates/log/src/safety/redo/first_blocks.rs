//! What a new redo log begins with (R18).

use super::{BlockMap, Key, Layout, MapUpdate, Note, NotedMap};
use crate::Version;
use blockpool_block::{Block, BlockAddr};

/// The blocks that turn a volume of zeros into a redo log with an empty chain, and where to write them. The key must be
/// random, and used for no other redo log. Both slots get the note, so that damage to one loses nothing (R32).
pub fn first_blocks(layout: Layout, key: Key, listed: &BlockMap) -> Vec<(BlockAddr, Block)> {
    first_blocks_up_to(layout, key, listed, Version::default())
}

/// The same for a chain that must reach this mark.
pub(super) fn first_blocks_up_to(
    layout: Layout,
    key: Key,
    listed: &BlockMap,
    logged: Version,
) -> Vec<(BlockAddr, Block)> {
    let mut map = BlockMap::default();
    listed.runs().for_each(|run| map.insert(run));
    let MapUpdate { noted, record, .. } = map.update(layout, &NotedMap::default());
    let note = Note { logged, ..Note::first(layout, key, noted) }.encode();
    let notes = layout.note_slots().map(|slot| (slot, note.clone()));
    notes.into_iter().chain(record.into_iter().flat_map(|(start, blocks)| (start..).zip(blocks))).collect()
}
