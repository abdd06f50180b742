//! Whether guests leave a host alone. A boot or a heavy writer stops prewarming, and an idle desktop only slows it.

use blockpool_block::{Map, Time};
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

#[derive(Default)]
pub struct Quiet {
    put_off_until: Time,
    /// The guests that are in the middle of a boot, and when each is given up on.
    boots: Map<u64, Time>,
    /// The last of those times.
    boots_until: Time,
}

impl Quiet {
    /// Nothing is to begin before then.
    pub fn from(&self) -> Time {
        self.put_off_until.max(self.boots_until)
    }

    pub fn put_off(&mut self, now: Time, by: Duration) {
        self.put_off_until = (self.put_off_until.max(now) + by).min(now + MOST_PUT_OFF);
    }

    /// Unlike [`Quiet::put_off`], this doesn't add up.
    pub fn hold(&mut self, until: Time) {
        self.put_off_until = self.put_off_until.max(until);
    }

    /// This guest has got further along a trace, and more is to come.
    pub fn await_boot(&mut self, now: Time, reader: u64) {
        self.boots_until = now + BOOT_PAUSE;
        if self.boots.insert(reader, self.boots_until).is_none() {
            self.boots.retain(|_, until| *until > now);
        }
    }

    /// This guest has come to the end of its trace. If it was the last to boot, what it has read so far holds nothing up.
    pub fn end_boot(&mut self, now: Time, reader: u64) {
        if self.boots.remove(&reader).is_some() {
            self.boots_until = self.boots.values().copied().fold(now, Time::max);
            self.put_off_until = self.put_off_until.min(self.boots_until);
        }
    }
}
