//! Finds the hosts that lead convoys. No read's result depends on it.
//!
//! While an image has no trace, its desktops catch up with the first one, and all wait for one chain of misses. That
//! chain is shortest if its leader never queues behind the others at a page's home. So the leader gets whole pages, and
//! while those are cold it is a *scout*: it reads them from the array itself, and their homes ask it.
//!
//! Nobody appoints it. Each home tells the host that came first, and a host that mostly comes first acts as the leader.
//! journal/convoys.md has the measurements.

use crate::page::PageId;
use blockpool_block::{ImageId, Incarnation, Map, Time};
use std::collections::VecDeque;
use std::time::Duration;

/// A page has a convoy if a second host wants it this soon after the first. Random reads hardly ever do.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(1);
const WATCHED_PAGES: usize = 64;
/// Each page costs a host one point, and one at which it led earns this many. So it must lead at every other page.
const POINTS_FOR_FIRST: u32 = 2;
/// Bounds the pages that are fetched whole after a convoy has ended, or has found another leader.
const MOST_POINTS: u32 = 24;
/// One lucky page is not enough.
const POINTS_TO_LEAD: u32 = 3;
/// A scout that is not first reads a page a second time.
const POINTS_TO_SCOUT: u32 = 6;

/// The first use of one of this home's pages.
pub struct FirstUse {
    pub page: PageId,
    pub host: Incarnation,
    pub at: Time,
    /// The pool had nothing of it.
    pub was_cold: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Position {
    Scout,
    Leader,
    Other,
}

#[derive(Default)]
struct Points {
    all_pages: u32,
    cold_pages: u32,
}

#[derive(Default)]
pub struct Convoys {
    /// Those that no other host has followed yet, the newest first.
    watched: VecDeque<FirstUse>,
    /// This host's, for each image that its guests have read.
    points: Map<ImageId, Points>,
}

impl Convoys {
    pub fn watch(&mut self, first: FirstUse) {
        self.watched.truncate(WATCHED_PAGES - 1);
        self.watched.push_front(first);
    }

    /// A host wants a page of this home's. If that shows a convoy, this returns the leader's use of the page.
    pub fn follow(&mut self, now: Time, host: Incarnation, page: PageId) -> Option<FirstUse> {
        let mut recent = self.watched.iter().take_while(|first| now.since(first.at) < FOLLOWED_WITHIN);
        let place = recent.position(|first| first.page == page && first.host != host)?;
        self.watched.remove(place)
    }

    pub fn note_first(&mut self, image: ImageId, was_cold: bool) {
        let Some(Points { all_pages, cold_pages }) = self.points.get_mut(&image) else { return };
        for points in [all_pages].into_iter().chain(was_cold.then_some(cold_pages)) {
            *points = MOST_POINTS.min(*points + POINTS_FOR_FIRST);
        }
    }

    /// A guest here has come to a page of which this host has nothing.
    pub fn enter_page(&mut self, image: ImageId) -> Position {
        let Points { all_pages, cold_pages } = self.points.entry(image).or_default();
        let position = match (*all_pages, *cold_pages) {
            (_, POINTS_TO_SCOUT..) => Position::Scout,
            (POINTS_TO_LEAD.., _) => Position::Leader,
            _ => Position::Other,
        };
        [all_pages, cold_pages].into_iter().for_each(|points| *points = points.saturating_sub(1));
        position
    }
}
