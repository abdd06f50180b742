//! The pages of an image's trace, as the hosts get them to keep resident.

use crate::boot_trace::{Step, is_kept_resident};
use crate::message::{BootPages, MAX_BOOT_PAGES};
use crate::page::{Mask, PageId};
use blockpool_block::{ImageId, Map, mix};

/// Each boot changes the trace a little. The hosts are told once the changes add up to one block in this many.
const NEWS_SHARE: u32 = 64;

#[derive(Default)]
pub struct ResidentPages {
    pages: Vec<(u64, Mask)>,
    version: u64,
    /// The blocks that have come or gone since the last news.
    changed_blocks: u32,
}

impl ResidentPages {
    pub fn bytes(&self) -> usize {
        self.pages.capacity() * size_of::<(u64, Mask)>()
    }

    pub fn version(&self) -> u64 {
        self.version
    }

    /// For a host that has this version.
    pub fn answer(&self, image: ImageId, version: u64) -> BootPages {
        BootPages { image, version: self.version, pages: (version != self.version).then(|| self.pages.clone()) }
    }

    /// Returns whether the hosts should be told.
    pub fn update(&mut self, image: ImageId, trace: &[Step]) -> bool {
        let trace = if is_kept_resident(trace) { trace } else { &[] };
        let mut masks: Map<u64, Mask> = Map::default();
        for (page, mask) in trace.iter().map(|step| step.place(image)) {
            *masks.entry(page.number).or_default() |= mask;
        }
        let blocks: u32 = masks.values().map(|mask| mask.count_ones()).sum();
        let (mut former, mut common) = (0, 0);
        for (number, mask) in &self.pages {
            former += mask.count_ones();
            common += (mask & masks.get(number).unwrap_or(&0)).count_ones();
        }
        self.pages = Vec::from_iter(masks);
        self.pages.sort_unstable_by_key(|(number, _)| mix(PageId { image, number: *number }.key()));
        self.pages.truncate(MAX_BOOT_PAGES);
        let words = self.pages.iter().flat_map(|(number, mask)| [*number, *mask as u64, (mask >> u64::BITS) as u64]);
        self.version = words.fold(0, |hash, word| mix(hash ^ word) | 1);

        self.changed_blocks += blocks + former - 2 * common;
        let is_news = self.changed_blocks > blocks / NEWS_SHARE;
        if is_news {
            self.changed_blocks = 0;
        }
        is_news
    }
}
