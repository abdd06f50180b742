//! Whether a page that a trace lacks is worth fetching whole for one reader.
//!
//! A boot reads a third of each page that it enters, in several parts. But a guest also strays for single blocks of its
//! own, and the hits along the trace would pay for a page each time. So these pages pay for themselves.

use crate::page::{Mask, PAGE_BLOCKS, windows};
use std::collections::VecDeque;

/// A window that the reader comes back for pays for this many.
const REWARD: u32 = 5;
/// A page that is passed up earns this much, so that fetching can start again.
const PASS_REWARD_BLOCKS: u32 = 4;
/// A reader may come back only after it has entered many other such pages.
const REMEMBERED_PAGES: usize = 32;
const FIRST_BLOCKS: u32 = 8 * PAGE_BLOCKS;
const MOST_BLOCKS: u32 = 64 * PAGE_BLOCKS;

pub struct Holes {
    credit_blocks: u32,
    /// The latest pages that were fetched, with the windows that have not been read since.
    pages: VecDeque<(u64, Mask)>,
}

impl Default for Holes {
    fn default() -> Holes {
        Holes { credit_blocks: FIRST_BLOCKS, pages: VecDeque::new() }
    }
}

impl Holes {
    pub fn note_read(&mut self, page: u64, read: Mask) {
        let Some((_, unread)) = self.pages.iter_mut().find(|(number, _)| *number == page) else { return };
        let used = *unread & windows(read);
        *unread &= !used;
        self.earn(used.count_ones() * REWARD);
    }

    /// Whether to fetch the `rest` of the page that this read has entered.
    pub fn admit(&mut self, page: u64, read: Mask, rest: Mask) -> bool {
        let Some(left) = self.credit_blocks.checked_sub(rest.count_ones()) else {
            self.earn(PASS_REWARD_BLOCKS);
            return false;
        };
        self.credit_blocks = left;
        self.pages.truncate(REMEMBERED_PAGES - 1);
        self.pages.push_front((page, windows(rest) & !windows(read)));
        true
    }

    fn earn(&mut self, blocks: u32) {
        self.credit_blocks = (self.credit_blocks + blocks).min(MOST_BLOCKS);
    }
}
