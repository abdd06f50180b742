//! The room that the boots have lent to the rest of the pool.
//!
//! A host's copy of a boot saves a round trip each time that it is used. The pool's only copy of a block saves a read of
//! the array. So evicted blocks that are read again add to the loan, and uses of residents take from it. Scans, and
//! writes that nobody reads back, get no room. journal/dividing-memory.md has the measurements.

use blockpool_block::Time;
use std::time::Duration;

/// A block that the array had to give again weighs as much as so many uses of residents, and is lent so many blocks.
const REREAD_WEIGHT: usize = 8;
/// The boots also take their room back at a steady rate, and all of it in this time: well within a night.
const TERM: Duration = Duration::from_secs(2 * 3600);
/// Nothing is lent for the first part of a debt, so that stray rereads don't move the boots.
const GRACE: Duration = Duration::from_secs(TERM.as_secs() / 8);

/// It is counted in the time that it takes to run out.
#[derive(Default)]
pub struct Loan {
    until: Time,
    /// The store's count, as far as it has been taken off.
    resident_uses: u64,
}

impl Loan {
    /// Of the boots' `room`, in blocks.
    pub fn blocks(&self, now: Time, room: usize) -> usize {
        (self.until.since(now + GRACE).div_duration_f64(TERM) * room as f64) as usize
    }

    pub fn update(&mut self, now: Time, room: usize, reread_blocks: usize, resident_uses: u64) {
        let time_of = |blocks: f64| TERM.mul_f64((blocks / room.max(1) as f64).min(2.0));
        let new_uses = resident_uses - std::mem::replace(&mut self.resident_uses, resident_uses);
        let left = self.until.since(now).saturating_sub(time_of(new_uses as f64));
        self.until = now + (left + time_of((reread_blocks * REREAD_WEIGHT) as f64)).min(GRACE + TERM);
    }
}
