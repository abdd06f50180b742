//! How old the logged writes are for which the two notes don't both vouch. After a power cut, damage to them can pass for a
//! torn write (R32).

use crate::interface::ids::Version;
use crate::safety::contents::ages::OldestWrite;
use crate::safety::redo::Ring;
use blockpool_block::Time;
use std::collections::VecDeque;
use std::time::Duration;

pub(super) struct Unvouched {
    /// Runs of batches between two notes, each with its last version and its oldest write. That is None for what an
    /// earlier owner has logged, which may be of any age.
    runs: VecDeque<(Version, Option<OldestWrite>)>,
}

impl Unvouched {
    pub fn new(ring: &Ring) -> Unvouched {
        let end = ring.end().version;
        // The note would make the flush which the planted bug leaves out.
        let is_unvouched = ring.vouched_mark() < end && !planted!(RedoLogNotFlushed);
        Unvouched { runs: is_unvouched.then_some((end, None)).into_iter().collect() }
    }

    /// `noted` is the logged mark of the latest note, whether or not that counts yet.
    pub fn logged(&mut self, through: Version, oldest: OldestWrite, noted: Version) {
        match self.runs.back_mut() {
            Some((last, _)) if *last > noted => *last = through,
            _ => self.runs.push_back((through, Some(oldest))),
        }
    }

    pub fn note_counts(&mut self, ring: &Ring) {
        self.runs.retain(|(last, _)| *last > ring.vouched_mark());
    }

    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    pub fn age(&self, now: Time) -> Option<Duration> {
        self.runs.front().map(|(_, oldest)| oldest.map_or(Duration::MAX, |oldest| oldest.age(now)))
    }
}
