//! When a host replaces a session in which a write has had an unknown outcome (R6).
//!
//! Only the disk that the write was for needs a new session, but the change ends every pass that is under way. So it
//! is made between passes, and less and less often while a volume keeps failing.

use crate::policy::backpressure::limits::backoff;
use blockpool_block::Time;
use std::time::Duration;

/// A session that has lasted this long starts the backoff afresh.
const CALM: Duration = Duration::from_secs(15);

#[derive(Default)]
pub(crate) struct Renewal {
    last: Option<Time>,
    pause: Duration,
}

impl Renewal {
    pub fn is_allowed(&self, now: Time) -> bool {
        self.last.is_none_or(|last| now.since(last) >= self.pause)
    }

    pub fn begun(&mut self, now: Time) {
        let is_repeat = self.last.replace(now).is_some_and(|last| now.since(last) < CALM);
        self.pause = if is_repeat { backoff(self.pause) } else { Duration::ZERO };
    }
}
