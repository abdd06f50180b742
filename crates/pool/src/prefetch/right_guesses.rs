//! Tells homes which guesses were read. A guess doesn't count as a use of its blocks, so without this the primaries
//! of the right ones would be evicted as early as those of the wrong ones.

use crate::io::Io;
use crate::members::Members;
use crate::message::Message;
use crate::page::{Mask, PageId};
use blockpool_block::Incarnation;
use std::collections::BTreeMap;

/// For each tick.
const MOST_PAGES: usize = 4096;

#[derive(Default)]
pub struct RightGuesses(BTreeMap<PageId, Mask>);

impl RightGuesses {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, page: PageId, mask: Mask) {
        if mask != 0 && self.0.len() < MOST_PAGES {
            *self.0.entry(page).or_default() |= mask;
        }
    }

    pub fn send(&mut self, io: &mut Io, members: &Members) {
        let mut by_home: BTreeMap<Incarnation, Vec<(PageId, Mask)>> = BTreeMap::new();
        for (page, mask) in std::mem::take(&mut self.0) {
            by_home.entry(members.home_of(page)).or_default().push((page, mask));
        }
        by_home.remove(&io.me());
        by_home.into_iter().for_each(|(home, pages)| io.send(home, Message::Used { pages }));
    }
}
