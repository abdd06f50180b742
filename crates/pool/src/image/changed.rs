//! The images whose volumes have given this host a block that doesn't match the index, for the operator to hear of.

use crate::page::{Mask, PageId};
use blockpool_block::ImageId;
use std::collections::BTreeMap;

const MAX_IMAGES: usize = 1024;

/// For each image, the page and the blocks that were last found wrong. It is forgotten when those read right again.
#[derive(Default)]
pub struct ChangedImages(BTreeMap<ImageId, (u64, Mask)>);

impl ChangedImages {
    /// Blocks of a page have come from the array.
    pub fn note(&mut self, page: PageId, good: Mask, bad: Mask) {
        if bad != 0 && self.0.len() < MAX_IMAGES {
            self.0.insert(page.image, (page.number, bad));
        } else if self.0.get(&page.image).is_some_and(|(number, wrong)| *number == page.number && wrong & good != 0) {
            self.0.remove(&page.image);
        }
    }

    pub fn ids(&self) -> Vec<ImageId> {
        self.0.keys().copied().collect()
    }
}
