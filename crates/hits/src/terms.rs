//! What the driver's thread and the readers both reach.

use crate::rows::{Rows, Table};
use crate::shelf::Shelf;
use crate::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use blockpool_block::ImageId;
use std::sync::Arc;

/// One host's.
pub struct HitMap {
    pub rows: Rows,
    pub shelf: Shelf,
    pub image_era: AtomicU32,
}

impl HitMap {
    pub fn table_of(&self, image: ImageId) -> Table {
        Table::Image { id: image.0, era: self.image_era.load(SeqCst) }
    }
}

/// What a subscribed connection reads.
pub struct Terms {
    pub map: Arc<HitMap>,
    /// Never used twice. None for an image's own export, all of which is the image's.
    pub publication: Option<u64>,
    pub image: Option<ImageId>,
    /// It rises after each withdrawal.
    pub version: AtomicU64,
    /// The end of the lease, in nanoseconds. Zero once the publication has ended.
    pub until: AtomicU64,
}
