//! When the array or etcd alone may confirm a lone owner's head (S15).
//!
//! Either one can go back, and then shows a head that has ended. But a taker that can't seal the owner keeps a *notice* in
//! both for longer than any gap in the owner's watch. So an unbroken watch would have met it.

use blockpool_block::Time;
use blockpool_store::Epoch;
use std::time::Duration;

/// From the question for one confirmation to the answer that gives the next.
const LONGEST_GAP: Duration = Duration::from_millis(2700);
/// How long a notice stands before the disk is taken. The difference covers clocks whose rates differ by a tenth.
pub const NOTICE: Duration = Duration::from_secs(3);

pub(crate) struct Watch {
    pub epoch: Epoch,
    unbroken_until: Time,
    /// Serial numbers: of the last read that waits, and of the last question that has confirmed the head.
    wanted: u64,
    confirmed: u64,
}

impl Watch {
    pub fn new(epoch: Epoch) -> Watch {
        Watch { epoch, unbroken_until: Time::default(), wanted: 0, confirmed: 0 }
    }

    pub fn is_unbroken(&self, now: Time) -> bool {
        now < self.unbroken_until
    }

    pub fn want(&mut self, serial: u64) {
        self.wanted = self.wanted.max(serial);
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted > self.confirmed
    }

    pub fn is_confirmed_since(&self, serial: u64) -> bool {
        self.confirmed > serial
    }

    /// By both the array and etcd, or by one of them while the watch is unbroken.
    pub fn confirm(&mut self, serial: u64, asked_at: Time) {
        self.confirmed = self.confirmed.max(serial);
        self.unbroken_until = self.unbroken_until.max(asked_at + LONGEST_GAP);
    }

    pub fn break_off(&mut self) {
        self.unbroken_until = Time::default();
    }
}
