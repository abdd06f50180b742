//! What a disk's folder spends its room on.

use crate::error::Result;
use crate::extent::Content;
use crate::file::FileId;
use crate::io::{Io, Purpose};
use crate::view::View;
use blockpool_block::{BLOCK_BYTES, BlockAddr, Map, Set};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The blocks in the folder that the disk reads now, as its guest has written them. Zeros take no room.
    pub live_bytes: u64,
    /// The same as they are stored.
    pub compressed_bytes: u64,
    /// The rest of the segments that its snapshots need. No cleaning frees that while they last (S12).
    pub snapshot_bytes: u64,
}

/// It reads the whole map, and each snapshot's headers.
pub async fn usage(io: &impl Io, view: &View) -> Result<Usage> {
    let (files, mut usage) = (view.files(io, Purpose::Upkeep), Usage::default());
    let (mut sizes, mut pinned) = (segment_sizes(view), Set::default());
    for snapshot in &view.description().snapshots {
        for (file, bytes) in segment_sizes(&view.open_snapshot(files, snapshot).await?) {
            pinned.insert(file);
            sizes.entry(file).or_insert(bytes);
        }
    }
    usage.snapshot_bytes = pinned.iter().map(|file| sizes[file]).fold(0, u64::saturating_add);
    let mut scan = view.0.map.scan(0..BlockAddr::MAX);
    while let Some(extents) = scan.next_written(files).await? {
        for slot in extents.iter().map(|extent| &extent.content).filter_map(Content::slot) {
            let bytes = u64::from(slot.encoding.bytes());
            usage.live_bytes += BLOCK_BYTES as u64;
            usage.compressed_bytes += bytes;
            if pinned.contains(&slot.file) {
                usage.snapshot_bytes = usage.snapshot_bytes.saturating_sub(bytes);
            }
        }
    }
    Ok(usage)
}

fn segment_sizes(view: &View) -> Map<FileId, u64> {
    let mut sizes: Map<FileId, u64> = Map::default();
    for (file, bytes) in view.segments() {
        let size = sizes.entry(file).or_default();
        *size = size.saturating_add(bytes);
    }
    sizes
}
