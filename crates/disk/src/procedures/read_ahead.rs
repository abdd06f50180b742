//! Loads a disk's own blocks before its guest asks for them. That only fills the cache, so it can't make a read wrong.

use super::array::Array;
use super::loading::{Loading, Reason, own_blocks};
use super::queries::confirm_ownership;
use crate::state::disk::Disk;
use crate::state::owner::Owner;
use blockpool_block::{BLOCK_BYTES, BlockRange};
use blockpool_store::{Epoch, Purpose};

/// At 5 ms for a read, this gives a guest 100 MB a second.
const LONGEST_REACH_BYTES: usize = 512 << 10;
/// A small host reads ahead by at most one part in so many of its memory.
const REACH_SHARE: usize = 128;
/// One more cancels a disk's oldest, so they don't pile up while the array hangs (R30).
const MOST_TASKS: usize = 32;

/// The guest reads these blocks, or writes a part of them.
pub(crate) fn note_need(disk: &Disk, owner: &mut Owner, range: &BlockRange) {
    let reach = LONGEST_REACH_BYTES.min(disk.memory.store.capacity_bytes() / REACH_SHARE) / BLOCK_BYTES;
    if let Some(ahead) = owner.forecast.note_need(disk.io.now(), range, reach as u64) {
        owner.reads_ahead.truncate(MOST_TASKS - 1);
        owner.reads_ahead.push_front(disk.io.spawn(load(disk.clone(), owner.head.epoch, ahead)));
    }
}

async fn load(disk: Disk, epoch: Epoch, range: BlockRange) {
    let newest = || disk.state().owner_of(epoch)?.view().cloned();
    let Some(view) = newest().filter(|view| range.start < view.description().blocks()) else { return };
    let range = range.start..range.end.min(view.description().blocks());
    let extents = view.locate(&Array::of(&disk), range, Purpose::GuestRead).await;
    let unchecked = Loading::new(&disk, &view, own_blocks(extents).collect()).run(Reason::Guess).await.unchecked;
    if !unchecked.is_empty() {
        confirm_ownership(&disk, epoch).await;
        newest().inspect(|newest| unchecked.remember(&disk, newest));
    }
}
