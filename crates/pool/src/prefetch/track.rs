//! One place in a boot trace that a reader follows: the stretch around it, and how far that has been fetched.

use super::budget::Budget;
use crate::boot_trace::Step;
use crate::message::{LANDMARKS, NEAR_STEPS};

/// Guests read about this many steps in any order. So those just behind the cursor may still come, and the last may not.
const SWAPPED_STEPS: usize = NEAR_STEPS / 2;
/// On a detour, so many blocks are fetched on trust, and three more for every two that the reader reads.
const DETOUR_FIRST_BLOCKS: u32 = 16;
/// Only a track with this much credit fetches the steps behind its cursor.
const AMPLE_CREDIT_BLOCKS: u32 = 512;

#[derive(Default)]
pub struct Track {
    stretch: Vec<Step>,
    /// Where in the stretch the reader is expected next.
    cursor: usize,
    /// The steps before this one have been fetched.
    fetched_to: usize,
    /// The reader has read the steps before this one, or left them out.
    passed_to: usize,
    /// How many reads were on it, and the latest of them.
    followed: u32,
    hits: [Step; LANDMARKS],
    /// For each step, how many of its blocks the reader has yet to read.
    unread: Vec<u8>,
    /// How many more blocks may be fetched here.
    credit: u32,
    /// So many more reads pass before the keeper is asked again. It may not find the last ones, or find them elsewhere.
    reads_until_ask: usize,
    /// The trace ends with the stretch, for now.
    is_last: bool,
}

impl Track {
    /// Where a boot is first found. Only the budget limits its lead.
    pub fn first(stretch: Vec<Step>, cursor: usize, is_last: bool) -> Track {
        Track { unread: blocks_of(&stretch), stretch, cursor, credit: u32::MAX, is_last, ..Track::default() }
    }

    /// Where a reader has jumped to. Most such runs are short, or leave most steps out.
    pub fn detour(stretch: Vec<Step>, cursor: usize, is_last: bool) -> Track {
        Track {
            fetched_to: cursor,
            passed_to: cursor,
            credit: DETOUR_FIRST_BLOCKS,
            ..Track::first(stretch, cursor, is_last)
        }
    }

    pub fn cursor(&self) -> usize {
        self.cursor
    }

    pub fn is_at_end(&self) -> bool {
        self.is_last && self.cursor + SWAPPED_STEPS >= self.stretch.len()
    }

    pub fn bytes(&self) -> usize {
        self.stretch.capacity() * size_of::<Step>() + self.unread.capacity()
    }

    /// Notes a read if it is on this track, and returns how many of its blocks are new to that.
    pub fn note(&mut self, read: Step) -> Option<u32> {
        let place = self.find_near_cursor(read)?;
        let new_blocks = if self.unread[place] > 0 { read.blocks() } else { 0 };
        self.unread[place] = self.unread[place].saturating_sub(read.blocks() as u8);
        self.credit = self.credit.saturating_add((3 * new_blocks).div_ceil(2));
        if place >= self.cursor {
            // Only halfway, since a read that comes early says little about the others.
            self.cursor += (place - self.cursor) / 2 + 1;
        }
        self.hits[self.followed as usize % LANDMARKS] = read;
        self.followed = self.followed.wrapping_add(1);
        self.reads_until_ask = self.reads_until_ask.saturating_sub(1);
        Some(new_blocks)
    }

    /// The reads by which the keeper is to find this place, if the stretch is running out.
    pub fn poll_refill(&mut self) -> Option<[Step; LANDMARKS]> {
        let is_running_out = self.followed >= LANDMARKS as u32 && self.cursor > self.stretch.len() / 2;
        if !is_running_out || self.is_last || self.reads_until_ask > 0 {
            return None;
        }
        self.reads_until_ask = NEAR_STEPS;
        Some(self.hits)
    }

    /// Where the cursor is in another stretch.
    pub fn cursor_in(&self, stretch: &[Step]) -> Option<usize> {
        self.translate(self.cursor, stretch)
    }

    /// How many steps another stretch has beyond this one's end.
    pub fn steps_added_by(&self, stretch: &[Step]) -> usize {
        stretch.len() - self.translate(self.stretch.len(), stretch).unwrap_or(0)
    }

    /// Goes on in a new stretch.
    pub fn refill(&mut self, stretch: Vec<Step>, cursor: usize, is_last: bool) {
        let former = self.cursor;
        (self.cursor, self.fetched_to) = (cursor, self.translate(self.fetched_to, &stretch).unwrap_or(0));
        // The steps behind the cursor stay as they were, as far as the two stretches agree.
        let mut unread = blocks_of(&stretch);
        let behind = self.stretch.iter().zip(&self.unread).take(former).rev();
        for ((step, blocks), (old, left)) in stretch.iter().zip(&mut unread).take(cursor).rev().zip(behind) {
            *blocks = if step == old { *left } else { 0 };
        }
        (self.unread, self.passed_to) = (unread, cursor.saturating_sub(former.saturating_sub(self.passed_to)));
        (self.stretch, self.reads_until_ask, self.is_last) = (stretch, 0, is_last);
    }

    /// The steps that the reader has left out since the last call.
    pub fn poll_left_out(&mut self) -> impl Iterator<Item = Step> {
        let passed_to = self.passed_to.max(self.cursor.saturating_sub(NEAR_STEPS));
        let passed = std::mem::replace(&mut self.passed_to, passed_to)..passed_to;
        passed.filter(|place| self.unread[*place] > 0).map(|place| self.stretch[place])
    }

    /// The steps to fetch now. They come in batches, so that those of one page go in one message.
    pub fn poll_steps(&mut self, budget: &mut Budget, lead_blocks: u32) -> &[Step] {
        let behind = if self.credit >= AMPLE_CREDIT_BLOCKS { SWAPPED_STEPS } else { 0 };
        let start = self.fetched_to.max(self.cursor.saturating_sub(behind));
        let mut lead = 0;
        for step in &self.stretch[self.cursor.min(start)..start] {
            lead += step.blocks();
            if lead > lead_blocks / 2 {
                return &[];
            }
        }
        self.fetched_to = start;
        while let Some(step) = self
            .stretch
            .get(self.fetched_to)
            .filter(|it| lead < lead_blocks && it.blocks() <= budget.blocks().min(self.credit))
        {
            budget.spend(step.blocks());
            self.credit -= step.blocks();
            lead += step.blocks();
            self.fetched_to += 1;
        }
        &self.stretch[start..self.fetched_to]
    }

    fn translate(&self, place: usize, stretch: &[Step]) -> Option<usize> {
        let step = self.stretch.get(place.checked_sub(1)?)?;
        // A step may be there twice, but hardly with the same ones before it. Those differ if the trace has changed.
        let latest = &self.stretch[place.saturating_sub(LANDMARKS)..place];
        let same = stretch.windows(latest.len()).position(|others| others == latest).map(|first| first + latest.len());
        same.or_else(|| Some(stretch.iter().position(|other| other.overlaps(*step))? + 1))
    }

    fn find_near_cursor(&self, read: Step) -> Option<usize> {
        let is_at = |place: &usize| self.stretch.get(*place).is_some_and(|step| step.overlaps(read));
        let distances = 0..NEAR_STEPS.min(self.stretch.len());
        distances.flat_map(|distance| [self.cursor + distance, self.cursor.wrapping_sub(distance + 1)]).find(is_at)
    }
}

fn blocks_of(stretch: &[Step]) -> Vec<u8> {
    stretch.iter().map(|step| step.blocks() as u8).collect()
}
