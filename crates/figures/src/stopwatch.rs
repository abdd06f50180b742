//! Counts the time in which any connection of an export has an open request, so requests that overlap count once.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// Microseconds of nine years fit.
const TIME_BITS: u32 = 48;
const TIME_MASK: u64 = (1 << TIME_BITS) - 1;

/// One word, so that no thread waits for another: how many connections are busy, and up to when their wait has been
/// charged. Times are microseconds since the meter was made.
#[derive(Default)]
pub(crate) struct Stopwatch(AtomicU64);

impl Stopwatch {
    /// One more connection is busy.
    #[inline]
    pub fn start(&self, now: u64) {
        self.change(|busy, charged| Some((busy + 1, if busy == 0 { charged.max(now) } else { charged })));
    }

    /// One fewer is. If that was the last, it gives what is left to charge.
    #[inline]
    pub fn stop(&self, now: u64) -> u64 {
        self.change(|busy, charged| Some((busy - 1, if busy == 1 { charged.max(now) } else { charged })))
    }

    /// Gives the uncharged time to a request that has been open for most of it. Otherwise an older one is to blame.
    pub fn lap(&self, now: u64, latency: u64) -> u64 {
        self.change(|busy, charged| (now > charged && (now - charged) / 2 <= latency).then_some((busy, now)))
    }

    pub fn uncharged(&self, now: u64) -> u64 {
        let word = self.0.load(Relaxed);
        if word >> TIME_BITS == 0 { 0 } else { now.saturating_sub(word & TIME_MASK) }
    }

    /// Gives how far the charged time has moved.
    #[inline]
    fn change(&self, change: impl Fn(u64, u64) -> Option<(u64, u64)>) -> u64 {
        let mut moved = 0;
        let changed = self.0.fetch_update(Relaxed, Relaxed, |word| {
            let (busy, charged) = change(word >> TIME_BITS, word & TIME_MASK)?;
            moved = charged - (word & TIME_MASK);
            Some(busy << TIME_BITS | charged & TIME_MASK)
        });
        changed.map_or(0, |_| moved)
    }
}
