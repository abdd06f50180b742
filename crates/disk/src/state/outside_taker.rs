//! A host that holds no log of a disk, and says that it is taking that over, as for a VM's start. A holder that got in
//! first would only make it begin again (D7).

use blockpool_block::Time;
use blockpool_store::Epoch;
use std::time::Duration;

/// It says so several times a second.
const SILENCE: Duration = Duration::from_secs(1);
/// Its way to the array may hang, and a dead owner's disk must be served within 30 s.
pub(crate) const MOST_YIELDED: Duration = Duration::from_secs(20);

#[derive(Default)]
pub(crate) struct OutsideTaker {
    epoch: Option<Epoch>,
    first_heard: Time,
    last_heard: Time,
}

impl OutsideTaker {
    pub fn hear(&mut self, now: Time, epoch: Epoch) {
        if self.epoch.replace(epoch) != Some(epoch) {
            self.first_heard = now;
        }
        self.last_heard = now;
    }

    /// Until then, this host leaves that epoch to it.
    pub fn yields_until(&self, epoch: Epoch) -> Time {
        let until = (self.last_heard + SILENCE).min(self.first_heard + MOST_YIELDED);
        if self.epoch == Some(epoch) { until } else { Time::default() }
    }
}
