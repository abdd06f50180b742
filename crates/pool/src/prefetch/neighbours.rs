//! Read-ahead across pages. Files lie together on a disk, so the first use of a page makes the pages beside it likely.
//!
//! On an idle array a cold desktop waits about once for each page, and this is what is left to shorten that. A guess
//! costs a whole page. Whether it pays is judged by the reader's host: a home sees too few of the pages to tell.

use crate::image::Images;
use crate::message::Message;
use crate::page::PageId;
use crate::services::Services;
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

    /// Before a read of this page on this host.
    pub fn note(&mut self, images: &Images, page: PageId) {
        let is_used = |number| images.maps().usage(PageId { number, ..page }).used != 0;
        if !is_used(page.number) {
            let follows = is_used(page.number.wrapping_sub(1));
            self.0 += (f64::from(u8::from(follows)) - self.0) / RECENT_PAGES;
        }
    }
}

/// At the home of a page that no host has used before.
pub fn tell(services: &mut Services, image: &Image, page: PageId) {
    for number in DISTANCES.into_iter().filter_map(|distance| page.number.checked_add_signed(distance)) {
        let home = services.members.home_of(PageId { number, ..page });
        services.io.send(home, Message::Neighbour { image: image.clone(), page: number });
    }
}
