//! When the array alone may confirm a head that has no peer to give a lease: a lone owner's (S15), or a closed one (S18).
//!
//! It can go back, and then shows a head that has ended. But a taker that can't reach the watcher keeps a *notice* there
//! for longer than any gap in its watch. So an unbroken watch would have met it.

use blockpool_block::Time;
use blockpool_store::Epoch;
use std::time::Duration;

/// From the question for one confirmation to the answer that gives the next.
const LONGEST_GAP: Duration = Duration::from_millis(2700);
/// How long a notice stands before the disk is taken. The difference covers clocks whose rates differ by a tenth.
pub const NOTICE: Duration = Duration::from_secs(3);

/// What the reads of one epoch want, and have got.
pub(crate) struct Watch {
    pub epoch: Epoch,
    /// Serial numbers: of the last read that waits, and of the last question that has confirmed the head.
    wanted: u64,
    confirmed: u64,
    pub wanted_at: Time,
    /// Each run of questions has a serial number, and only the present one may prolong the watch.
    pub run: Option<u64>,
    unbroken_until: Time,
    /// When the oldest question was asked since the array last answered one, and the same for etcd.
    pub unanswered_since: [Option<Time>; 2],
}

impl Watch {
    pub fn new(epoch: Epoch) -> Watch {
        let (wanted, confirmed, wanted_at, run, unbroken_until, unanswered_since) = Default::default();
        Watch { epoch, wanted, confirmed, wanted_at, run, unbroken_until, unanswered_since }
    }

    pub fn unbroken_until(&self) -> Time {
        self.unbroken_until
    }

    pub fn want(&mut self, serial: u64, now: Time) {
        (self.wanted, self.wanted_at) = (self.wanted.max(serial), now);
    }

    pub fn is_wanted(&self) -> bool {
        self.wanted > self.confirmed
    }

    pub fn is_confirmed_since(&self, serial: u64) -> bool {
        self.confirmed > serial
    }

    /// By both the array and etcd, or by the array while the watch is unbroken.
    pub fn confirm(&mut self, serial: u64) {
        self.confirmed = self.confirmed.max(serial);
    }

    /// The same, and a taker would have given notice.
    pub fn prolong(&mut self, asked_at: Time) {
        self.unbroken_until = self.unbroken_until.max(asked_at + LONGEST_GAP);
    }

    /// No answer to an earlier question mends it.
    pub fn break_off(&mut self) {
        (self.run, self.unbroken_until, self.unanswered_since) = Default::default();
    }
}
