//! Read-ahead across pages. Files lie together on a disk, so the first use of a page makes the pages beside it likely.
//!
//! On an idle array a cold desktop waits about once for each page, and this is what is left to shorten that. A guess
//! costs a whole page. Whether it pays is judged by the reader's host: a home sees too few of the pages to tell.

use crate::maps::Origin;
use crate::page::PageId;
use crate::{Message, Pool};
use blockpool_block::Image;

/// On the recorded boots the next page is used four times in ten, and each of the others about half as often.
const DISTANCES: [i64; 3] = [1, -1, 2];
const RECENT_PAGES: f64 = 64.0;
const LEAST_CLUSTERING: f64 = 0.25;

/// Of the pages that this host has lately begun to read, the part that came right after one that it had read.
#[derive(Default)]
pub struct Clustering(f64);

impl Clustering {
    pub fn is_worth_guessing(&self) -> bool {
        self.0 >= LEAST_CLUSTERING
    }
}

impl Pool {
    /// Before a read of this page on this host.
    pub(crate) fn note_clustering(&mut self, page: PageId) {
        let is_used = |number| self.maps.peek(PageId { number, ..page }).is_some_and(|map| map.used != 0);
        if !is_used(page.number) {
            let follows = is_used(page.number.wrapping_sub(1));
            self.clustering.0 += (f64::from(u8::from(follows)) - self.clustering.0) / RECENT_PAGES;
        }
    }

    /// At the home of a page that no host has used before.
    pub(crate) fn tell_neighbours(&mut self, image: &Image, page: PageId) {
        for number in DISTANCES.into_iter().filter_map(|distance| page.number.checked_add_signed(distance)) {
            let home = self.peers.homes.owner(PageId { number, ..page }.key());
            self.send(home, Message::Neighbour { image: image.clone(), page: number });
        }
    }

    pub(crate) fn handle_neighbour(&mut self, image: &Image, number: u64) {
        let page = PageId { image: image.id, number };
        let is_new = self.maps.peek(page).is_none() && !self.open_pages.contains_key(&page);
        if is_new && self.ahead.is_at_ease() && page.extent(image) != 0 {
            self.maps.open(page, Origin::Own).guessed = page.extent(image);
            self.open_page(image, page);
            self.load(page, page.extent(image));
        }
    }
}
