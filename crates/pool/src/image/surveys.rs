//! Tells which pages of an image are zeros, from the verified level of its index above the pieces (R13).
//!
//! One block of that level covers 64 MiB, and a survey ends with it. To tell single blocks apart would take a read of
//! the array for each page.

use super::index_reader::{IndexReader, Piece};
use crate::index::{ENTRIES, entry};
use crate::page::PageId;
use crate::services::Services;
use blockpool_block::{ArrayResult, Block, BlockRange, Fill, Fingerprint, Image, Map, Store, Survey};
use std::collections::BTreeSet;
use std::time::Duration;

pub struct Surveys {
    index: IndexReader,
    /// With their tags, by the first page below the block that they wait for.
    waiting: Map<PageId, Vec<(u64, BlockRange)>>,
}

impl Surveys {
    pub fn new(store: Store) -> Surveys {
        Surveys { index: IndexReader::down_to(1, store), waiting: Map::default() }
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn has_array_read(&self, tag: u64) -> bool {
        self.index.has_read(tag)
    }

    pub fn begin(&mut self, services: &mut Services, tag: u64, image: &Image, range: BlockRange) {
        if image.index.is_none() {
            return services.io.report_survey(tag, survey_of(range, None));
        }
        let page = PageId { image: image.id, number: PageId::of(image.id, range.start).0.number / ENTRIES * ENTRIES };
        let waiting = self.waiting.entry(page).or_insert_with(|| {
            self.index.request(services, image, page);
            Vec::new()
        });
        waiting.push((tag, range));
        self.answer(services);
    }

    pub fn cancel(&mut self, tags: &BTreeSet<u64>) {
        self.waiting.values_mut().for_each(|waiting| waiting.retain(|(tag, _)| !tags.contains(tag)));
    }

    pub fn handle_array(&mut self, services: &mut Services, tag: u64, result: ArrayResult) {
        self.index.handle_array(services, tag, result);
        self.answer(services);
    }

    pub fn tick(&mut self, services: &mut Services, array_latency: Duration) {
        self.index.tick(services, array_latency);
    }

    fn answer(&mut self, services: &mut Services) {
        while let Some((page, found)) = self.index.poll_finished() {
            let listing = if let Piece::Verified(block) = &found { Some(block) } else { None };
            for (tag, range) in self.waiting.remove(&page).unwrap_or_default() {
                services.io.report_survey(tag, survey_of(range, listing));
            }
        }
    }
}

fn survey_of(range: BlockRange, listing: Option<&Block>) -> Survey {
    let first = range.start / ENTRIES;
    let run = |page: u64| {
        let is_zeros = listing.is_some_and(|listing| entry(listing, page) == Fingerprint::ZERO);
        (range.end.min((page + 1) * ENTRIES), if is_zeros { Fill::Zeros } else { Fill::Data })
    };
    (first..range.end.div_ceil(ENTRIES).min((first + 1).next_multiple_of(ENTRIES))).map(run).collect()
}
