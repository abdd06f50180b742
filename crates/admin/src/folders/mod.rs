//! Making and reading a disk's folder without a host.

mod filling;
mod image;
mod making;
mod reading;
mod storage;

pub(crate) use filling::{Filling, runs_of};
pub(crate) use image::CheckedImage;
pub(crate) use making::{NewFolder, make_folder};
pub(crate) use reading::{
    Blocks, Pieces, Reader, compare_home, copy_to_volume, open_at_end, open_closed, open_snapshot, own_first_block,
    page_cache, unreadable_in_image,
};
pub(crate) use storage::{Backup, Storage};

const BLOCK: u64 = blockpool_block::BLOCK_BYTES as u64;
