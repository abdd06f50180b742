//! Since when a disk has had writes that are not logged, and not applied.

use super::entries::Entries;
use crate::interface::ids::Version;
use crate::interface::message::LogAge;
use blockpool_block::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// Batches that are nearer in time than this count as one, so that tiny ones take no memory.
const RESOLUTION: Duration = Duration::from_secs(1);

/// The oldest write of a log, which may be older than this host's clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct OldestWrite {
    noted_at: Time,
    age_then: LogAge,
}

impl OldestWrite {
    pub fn new(now: Time) -> OldestWrite {
        OldestWrite { noted_at: now, age_then: LogAge::default() }
    }

    pub fn age(self, now: Time) -> Duration {
        Duration::from_millis(self.age_then.millis.into()) + now.since(self.noted_at)
    }

    pub fn to_tell(self, now: Time) -> LogAge {
        LogAge { millis: self.age(now).as_millis().try_into().unwrap_or(u32::MAX), ..self.age_then }
    }

    /// Another host has told of its copy of `log`. Call before raising the log's watermark. The copy with the highest
    /// watermark knows best, and among equals the oldest, since a message may have been long on its way.
    pub fn hear(&mut self, now: Time, log: &Entries, watermark: Version, age: LogAge) {
        let own = self.to_tell(now);
        if log.is_empty() || watermark > log.watermark() {
            *self = OldestWrite { noted_at: now, age_then: age };
        } else if watermark == log.watermark() {
            self.age_then.overdue_moves = own.overdue_moves.max(age.overdue_moves);
            if age.millis > own.millis {
                (self.noted_at, self.age_then.millis) = (now, age.millis);
            }
        }
    }

    /// The log has a new owner, which is to cut a batch within `interval` of a commit.
    pub fn moved(mut self, now: Time, interval: Duration) -> OldestWrite {
        self.age_then.overdue_moves = self.age_then.overdue_moves.saturating_add((self.age(now) >= interval).into());
        self
    }
}

#[derive(Default)]
pub(crate) struct Ages {
    last_write: Time,
    /// The oldest write that is not logged, and the oldest that came after the last cut.
    unlogged: Option<OldestWrite>,
    uncut: Option<OldestWrite>,
    /// For unapplied batches: the logged mark before each, and its oldest write.
    batches: VecDeque<(Version, OldestWrite)>,
}

impl Ages {
    pub fn written(&mut self, now: Time) {
        self.inherited(now, OldestWrite::new(now));
    }

    /// Writes have entered the log, of which the first was made at an earlier time.
    pub fn inherited(&mut self, now: Time, oldest: OldestWrite) {
        self.last_write = now;
        self.unlogged.get_or_insert(oldest);
        self.uncut.get_or_insert(oldest);
    }

    pub fn cut(&mut self) {
        self.uncut = None;
    }

    /// The batch that was cut last, and follows the mark `after`, is logged.
    pub fn logged(&mut self, after: Version) {
        let Some(oldest) = std::mem::replace(&mut self.unlogged, self.uncut) else { return };
        let now = self.last_write;
        if self.batches.back().is_none_or(|(_, earlier)| earlier.age(now) >= oldest.age(now) + RESOLUTION) {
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
        self.oldest_write(now).age(now)
    }

    pub fn overdue_moves(&self) -> u8 {
        self.unlogged.map_or(0, |oldest| oldest.age_then.overdue_moves)
    }

    /// Of the log. With an empty log, that is a write made now.
    pub fn oldest_write(&self, now: Time) -> OldestWrite {
        self.unlogged.unwrap_or(OldestWrite::new(now))
    }

    pub fn oldest_unapplied(&self, now: Time) -> Duration {
        self.batches.front().map_or(self.oldest_write(now), |(_, oldest)| *oldest).age(now)
    }
}
