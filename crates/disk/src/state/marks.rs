//! How far an owner's writes have got on the array (S3, S4, D3).

use super::stream::Stream;
use blockpool_block::{Invariant, Time, require};
use blockpool_store::{Position, View};
use std::collections::VecDeque;

/// A position, which holds the owner's pieces up to `through`.
#[derive(Clone)]
pub(crate) struct Mark {
    pub view: View,
    pub through: u64,
}

impl Mark {
    pub fn position(&self) -> Position {
        self.view.position()
    }

    pub fn is_checkpoint(&self) -> bool {
        self.view.checkpoint() == self.position()
    }
}

/// Whether the disk is plain, and its home volume lacks something of this view.
pub(crate) fn needs_write_back(view: &View) -> bool {
    view.description().home.is_some() && !view.is_written_back()
}

/// Each is at least as far as the next.
pub(crate) struct Marks {
    /// The owner's own.
    newest: Mark,
    /// The one that the peers are asked to take. It stays until they have, so that some mark comes to count.
    offered: Mark,
    counted: Mark,
    /// It counts, and is noted outside its segment. Only this is reported as durable.
    recorded: Position,
    /// The batches after that, oldest first. An export lacks them, so their writes are still reported as unlogged.
    unrecorded: VecDeque<Unrecorded>,
}

pub(crate) struct Unrecorded {
    pub position: Position,
    pub entries: usize,
    /// When its first write came.
    pub since: Time,
}

impl Marks {
    /// The base counts, and the head records it.
    pub fn new(base: Mark) -> Marks {
        let (recorded, unrecorded) = (base.position(), VecDeque::new());
        Marks { recorded, unrecorded, newest: base.clone(), offered: base.clone(), counted: base }
    }

    pub fn check_invariants(&self) -> Invariant {
        let marks = [&self.counted, &self.offered, &self.newest];
        require(marks.is_sorted_by_key(|mark| mark.position()), "a mark is offered before it counts")?;
        require(marks.is_sorted_by_key(|mark| mark.through), "a later mark holds all that an earlier one does")?;
        require(self.recorded <= self.counted.position(), "D3: only what counts is recorded")
    }

    pub fn newest(&self) -> &Mark {
        &self.newest
    }

    pub fn counted(&self) -> &Mark {
        &self.counted
    }

    pub fn recorded(&self) -> Position {
        self.recorded
    }

    pub fn unrecorded(&self) -> impl Iterator<Item = &Unrecorded> {
        self.unrecorded.iter()
    }

    /// Also true for a layered disk. The position must count.
    pub fn is_at_home(&self, position: Position) -> bool {
        self.counted.view.description().home.is_none() || self.counted.view.is_written_back_to(position)
    }

    pub fn all_count(&self) -> bool {
        self.counted.position() == self.newest.position()
    }

    /// The one that the peers have yet to acknowledge.
    pub fn offered(&self) -> Option<&Mark> {
        Some(&self.offered).filter(|offered| offered.position() != self.counted.position())
    }

    /// `writes` are the number of the log's entries that the mark adds, and when the first came.
    pub fn raise(&mut self, mark: Mark, writes: Option<(usize, Time)>) {
        assert!(mark.position() >= self.newest.position() && mark.through >= self.newest.through);
        self.unrecorded.extend(writes.map(|(entries, since)| Unrecorded { position: mark.position(), entries, since }));
        self.newest = mark;
    }

    pub fn record(&mut self, counted: &Mark) {
        assert!(self.recorded <= counted.position() && counted.position() <= self.counted.position());
        self.recorded = counted.position();
        self.unrecorded.retain(|batch| batch.position > self.recorded);
    }

    /// Returns whether anything has changed.
    pub fn advance(&mut self, stream: &Stream) -> bool {
        let before = (self.offered.position(), self.counted.position());
        while !self.all_count() {
            if self.offered().is_none() {
                self.offered = self.newest.clone();
            }
            let mut counts = stream.all_have_mark(self.offered.position());
            if planted!(CountsOnFlush) {
                counts = true;
            }
            if !counts {
                break;
            }
            self.counted = self.offered.clone();
        }
        before != (self.offered.position(), self.counted.position())
    }
}
