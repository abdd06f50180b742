//! What several modules' tests share.

use blockpool_block::DiskId;
use blockpool_disk::Head;
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Description, Epoch};

/// That of a disk that has just been made.
pub fn first_head() -> Head {
    let description = Description { size_bytes: 4096, origin: None, home: None, snapshots: Vec::new() };
    let (array, epoch) = (MemoryArray::new(), Epoch { number: 1, nonce: 0 });
    let base = futures::executor::block_on(blockpool_store::create(&array, DiskId(1), epoch, description));
    Head::first(epoch, base.unwrap())
}
