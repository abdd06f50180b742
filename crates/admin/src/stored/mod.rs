//! `disk export`, `disk check`, `disk restore` and `image create`, which read a disk from its folder and not through a host.

mod backup;
mod catch_up;
mod check;
mod disk;
mod export;
mod image;
mod moment;
mod own_array;
mod restore;
mod skipped;

pub use backup::FromFolder;
pub use check::{Checked, check_disks};
pub use disk::{Source, Tolerance};
pub use export::export_disk;
pub use image::FromDisk;
pub(crate) use image::own_snapshot_for;
pub use moment::Moment;
pub use restore::{Restore, restore_disk};

use blockpool_block::BlockRange;

const BLOCK: u64 = blockpool_block::BLOCK_BYTES as u64;
/// A disk that is in use may lose the files that a reader needs. After so many readings, it is too busy.
const READINGS: usize = 4;

/// They must come in the order of their starts.
fn push_joined(ranges: &mut Vec<BlockRange>, range: BlockRange) {
    match ranges.last_mut() {
        Some(last) if last.end >= range.start => last.end = last.end.max(range.end),
        _ => ranges.push(range),
    }
}
