//! Reads a plain clone's unwritten blocks from its own volume, when its image can't give them (R13).

use super::array::Array;
use crate::state::disk::Disk;
use blockpool_block::{ArrayOp, ArrayReply, Block, BlockAddr, BlockRange, Image, Role};
use blockpool_pool::index::{ENTRIES, Layout, Node, entry};
use blockpool_store::{HomeOp, Io, Purpose, View};

/// Gives only those that match the image's index.
pub(super) async fn read(disk: &Disk, view: &View, range: BlockRange) -> Vec<(BlockAddr, Block)> {
    let (description, mut sound) = (view.description(), Vec::new());
    let (Some(home), Some(image)) = (&description.home, &description.origin) else { return sound };
    for page in range.start / ENTRIES..range.end.div_ceil(ENTRIES) {
        let part = range.start.max(page * ENTRIES)..range.end.min((page + 1) * ENTRIES);
        if let Some(piece) = piece(disk, image, page).await
            && let Ok(blocks) = Array::of(disk).home(&home.volume, HomeOp::Read(part.clone()), Purpose::GuestRead).await
        {
            sound.extend(part.zip(blocks).filter(|(addr, block)| block.fingerprint() == entry(&piece, *addr)));
        }
    }
    sound
}

/// Walks down from the digest.
async fn piece(disk: &Disk, image: &Image, page: u64) -> Option<Block> {
    let (layout, mut parent) = (Layout::of(&image.volume), None);
    for node in (0..=layout.header().level).rev().map(|level| Node::above(page, level)) {
        let expected = parent.map_or(image.index, |parent| Some(entry(&parent, node.number)))?;
        parent = disk.memory.store.peek(&expected);
        if parent.is_none() {
            let read = ArrayOp::Read { volume: layout.volume(), range: layout.addr(node)..layout.addr(node) + 1 };
            let Ok(ArrayReply::Blocks(mut blocks)) = disk.io.array(read).await else { return None };
            parent = blocks.pop();
        }
        disk.memory.store.insert(parent.as_ref().filter(|it| layout.verifies(node, expected, it))?, Role::Cached);
    }
    parent
}
