//! Since when a disk has had writes that are not logged, and not applied.

use crate::interface::ids::Version;
use blockpool_block::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Batches that are nearer in time than this count as one, so that tiny ones take no memory.
const RESOLUTION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Ages {
    last_write: Time,
    /// The oldest write that is not logged, and the oldest that came after the last cut.
    unlogged: Option<Time>,
    uncut: Option<Time>,
    /// For unapplied batches: the logged mark before each, and its oldest write.
    batches: VecDeque<(Version, Time)>,
}

impl Ages {
    pub fn written(&mut self, now: Time) {
        self.last_write = now;
        self.unlogged.get_or_insert(now);
        self.uncut.get_or_insert(now);
    }

    pub fn cut(&mut self) {
        self.uncut = None;
    }

    /// The batch that was cut last, and follows the mark `after`, is logged.
    pub fn logged(&mut self, after: Version) {
        let Some(oldest) = std::mem::replace(&mut self.unlogged, self.uncut) else { return };
        if self.batches.back().is_none_or(|(_, time)| oldest.since(*time) >= RESOLUTION) {
            self.batches.push_back((after, oldest));
        }
    }

    /// `mark` is None if all that is logged is applied.
    pub fn applied(&mut self, mark: Option<Version>) {
        let Some(mark) = mark else { return self.batches.clear() };
        while self.batches.get(1).is_some_and(|(after, _)| *after <= mark) {
            self.batches.pop_front();
        }
    }

    pub fn since_last_write(&self, now: Time) -> Duration {
        now.since(self.last_write)
    }

    pub fn oldest_unlogged(&self, now: Time) -> Duration {
        now.since(self.unlogged.unwrap_or(now))
    }

    pub fn oldest_unapplied(&self, now: Time) -> Duration {
        self.batches.front().map_or(self.oldest_unlogged(now), |(_, time)| now.since(*time))
    }
}
