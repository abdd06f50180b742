//! Whether guests leave a host alone. A boot or a heavy writer stops prewarming. Cache hits, also
//! those of other hosts' guests, only slow it.

use blockpool_block::Time;
use std::time::Duration;

/// A guest's need of the array or of another host puts prewarming off by this much.
pub const AFTER_MISS: Duration = Duration::from_millis(30);
/// A boot makes thousands of reads a second.
pub const AFTER_HIT: Duration = Duration::from_millis(2);
/// A host's working desktops log a few dozen times a second, and a heavy writer a thousand times.
pub const AFTER_DISKS_REQUEST: Duration = Duration::from_millis(2);
/// A boot may pause for seconds, and what is pulled then is still in the way when it goes on.
const BOOT_PAUSE: Duration = Duration::from_secs(10);
const MOST_PUT_OFF: Duration = Duration::from_secs(2);
/// A host that is merely busy still takes turns for this long in each period. One turn only begins a few reads.
const SHARE: Duration = Duration::from_millis(25);
const PERIOD: Duration = Duration::from_millis(100);

#[derive(Default)]
pub struct Quiet {
    stopped_until: Time,
    busy_until: Time,
    period_began: Time,
    has_share_left: bool,
}

fn later(until: Time, now: Time, by: Duration) -> Time {
    until.max((until.max(now) + by).min(now + MOST_PUT_OFF))
}

impl Quiet {
    /// Nothing is to begin before then.
    pub fn from(&self) -> Time {
        let share_from = if self.has_share_left { self.period_began } else { self.period_began + PERIOD };
        self.stopped_until.max(self.busy_until.min(share_from))
    }

    pub fn put_off(&mut self, now: Time, by: Duration) {
        self.stopped_until = later(self.stopped_until, now, by);
    }

    /// Like [`Quiet::put_off`], but however much of this comes, prewarming keeps its share of the time.
    pub fn slow_down(&mut self, now: Time, by: Duration) {
        self.busy_until = later(self.busy_until, now, by);
    }

    pub fn note_turn(&mut self, now: Time) {
        if now >= self.period_began + PERIOD {
            self.period_began = now;
        }
        self.has_share_left = now < self.period_began + SHARE;
    }

    /// Unlike [`Quiet::put_off`], this doesn't add up.
    pub fn hold(&mut self, until: Time) {
        self.stopped_until = self.stopped_until.max(until);
    }

    /// A guest is in the middle of its boot.
    pub fn await_boot(&mut self, now: Time) {
        self.stopped_until = now + BOOT_PAUSE;
    }
}
