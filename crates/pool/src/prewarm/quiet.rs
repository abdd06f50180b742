//! Whether guests leave a host alone. A boot or a heavy writer stops prewarming, and an idle desktop only slows it.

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

#[derive(Default)]
pub struct Quiet(Time);

impl Quiet {
    /// Nothing is to begin before then.
    pub fn from(&self) -> Time {
        self.0
    }

    pub fn put_off(&mut self, now: Time, by: Duration) {
        self.0 = self.0.max((self.0.max(now) + by).min(now + MOST_PUT_OFF));
    }

    /// Unlike [`Quiet::put_off`], this doesn't add up.
    pub fn hold(&mut self, until: Time) {
        self.0 = self.0.max(until);
    }

    /// A guest is in the middle of its boot.
    pub fn await_boot(&mut self, now: Time) {
        self.0 = now + BOOT_PAUSE;
    }
}
