//! Read-ahead across pages. Files lie together on a disk, so the first use of a page makes the pages beside it likely.
//!
//! On an idle array a cold desktop waits about once for each page, and this is what is left to shorten that. A guess
//! costs a whole page, so each home holds its guesses to what the right ones have earned.

use crate::maps::Origin;
use crate::page::PageId;
use crate::{Message, Pool};
use blockpool_block::{Image, trial};

/// On the recorded boots the next page is used four times in ten, and these others about half as often.
const LESS_LIKELY: [i64; 2] = [-1, 2];

/// In credit.
const GUESS_COST: u32 = 16;
/// So guessing keeps itself going if one guess in five is right.
const RIGHT_GUESS_REWARD: u32 = 5 * GUESS_COST;
/// So that it can start.
const MISS_REWARD: u32 = 1;
/// Below this, only the next page is guessed.
const PLENTY: u32 = 4 * GUESS_COST;
const MOST_CREDIT: u32 = 32 * GUESS_COST;

impl Pool {
    /// At the home of a page that no host has used before.
    pub(crate) fn note_first_use(&mut self, image: &Image, page: PageId, was_guessed: bool) {
        let reward = if was_guessed { RIGHT_GUESS_REWARD } else { MISS_REWARD };
        self.neighbour_credit = MOST_CREDIT.min(self.neighbour_credit + reward);
        if !self.ahead.is_at_ease() || trial!("NEIGHBOURS", 3.0) == 0.0 {
            return;
        }
        for distance in [1].into_iter().chain(LESS_LIKELY).take(trial!("NEIGHBOURS", 3.0) as usize) {
            let Some(number) = page.number.checked_add_signed(distance) else { continue };
            let home = self.peers.homes.owner(PageId { number, ..page }.key());
            self.send(home, Message::Neighbour { image: image.clone(), page: number, is_next: distance == 1 });
        }
    }

    pub(crate) fn handle_neighbour(&mut self, image: &Image, number: u64, is_next: bool) {
        let page = PageId { image: image.id, number };
        let is_new = self.maps.peek(page).is_none() && !self.open_pages.contains_key(&page);
        let can_afford = self.neighbour_credit >= if is_next { GUESS_COST } else { PLENTY };
        if is_new && can_afford && self.ahead.is_at_ease() && page.extent(image) != 0 {
            self.neighbour_credit -= GUESS_COST;
            self.maps.open(page, Origin::Own).guessed = page.extent(image);
            self.open_page(image, page);
            self.load(page, page.extent(image));
        }
    }
}
