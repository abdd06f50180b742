//! Finds the blocks that several images' boots have in common. Each takes room once, and saves a fetch in all of them.

use crate::image::Images;
use crate::page::{Mask, PageId, indices, mask_of};
use blockpool_block::{Fingerprint, mix};

/// With so many slots for each block, about one common block in ten goes unnoticed.
const SLOTS_FOR_A_BLOCK: usize = 4;
/// The slots take at most one part in this many of the host's memory.
const MEMORY_SHARE: usize = 256;
const SEVERAL: u8 = u8::MAX;

/// The first block to come keeps it.
#[derive(Clone, Copy, Default, PartialEq)]
struct Slot {
    /// Part of the key, and 0 in a free slot.
    tag: u8,
    /// Part of the image's identity, or [`SEVERAL`].
    image: u8,
}

pub struct Common {
    slots: Vec<Slot>,
}

impl Common {
    /// For boots of so many blocks together.
    pub fn new(blocks: usize, memory_bytes: usize) -> Common {
        // A power of two, so that the same blocks are found when a boot has changed a little.
        let wanted = (blocks * SLOTS_FOR_A_BLOCK).next_power_of_two();
        Common { slots: vec![Slot::default(); wanted.min(memory_bytes / MEMORY_SHARE / size_of::<Slot>()).max(1)] }
    }

    pub fn bytes(&self) -> usize {
        size_of_val(&self.slots[..])
    }

    /// Adds those of a boot's blocks whose fingerprints are here.
    pub fn add(&mut self, images: &Images, page: PageId, mask: Mask) {
        let image = (mix(page.image.0) % u64::from(SEVERAL)) as u8;
        for (_, fingerprint) in known(images, page, mask) {
            let (place, tag) = self.place(fingerprint);
            let slot = &mut self.slots[place];
            if slot.tag == 0 {
                *slot = Slot { tag, image };
            } else if slot.tag == tag && slot.image != image {
                slot.image = SEVERAL;
            }
        }
    }

    /// Those of the blocks that were added for several images.
    pub fn among(&self, images: &Images, page: PageId, mask: Mask) -> Mask {
        let is_common = |(place, tag): (usize, u8)| self.slots[place] == Slot { tag, image: SEVERAL };
        mask_of(known(images, page, mask).filter(|(_, it)| is_common(self.place(it))).map(|(index, _)| index))
    }

    fn place(&self, fingerprint: &Fingerprint) -> (usize, u8) {
        ((fingerprint.key() >> u8::BITS) as usize % self.slots.len(), (fingerprint.key() as u8).max(1))
    }
}

fn known(images: &Images, page: PageId, mask: Mask) -> impl Iterator<Item = (u32, &Fingerprint)> {
    let map = images.maps().peek(page);
    indices(mask).filter_map(move |index| Some((index, map?.fingerprint(index)?)))
}
