//! Whether guests' requests are so quick that a wake-up matters (journal/cpu-for-a-request.md).

use blockpool_block::Time;
use blockpool_figures::Traffic;
use std::time::Duration;

const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Each review keeps this part of what the earlier ones have counted.
const KEPT: f64 = 0.875;
/// Polling saves a request 10 to 40 µs, and costs twice that in CPU. Beyond this mean, no guest would notice.
const SLOW_MICROS: f64 = 500.0;

/// The mean latency of a host's requests, over the last second or so.
#[derive(Default)]
pub struct Latency {
    next_review: Time,
    /// The host's requests, and the sum of their latencies, at the last review.
    totals: [u64; 2],
    recent: [f64; 2],
}

impl Latency {
    /// Call it often. The totals shrink when an export is forgotten.
    pub fn review(&mut self, now: Time, totals: impl FnOnce() -> Traffic) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_INTERVAL;
        let traffic = totals();
        let totals = [traffic.requests(), traffic.read.micros + traffic.write.micros + traffic.flush.micros];
        let before = std::mem::replace(&mut self.totals, totals);
        self.recent = [0, 1].map(|it| self.recent[it] * KEPT + totals[it].saturating_sub(before[it]) as f64);
    }

    /// Guests mostly wait for the array, for room in the buffers or for a distant host.
    pub fn is_long(&self) -> bool {
        let [requests, micros] = self.recent;
        // Once all is forgotten, the next burst gets the benefit of the doubt.
        micros > (requests + 1.0) * SLOW_MICROS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Default)]
    struct Guests(Latency, Time, Traffic);

    impl Guests {
        /// In each of so many reviews, so many reads take 50 µs and so many writes 20 ms.
        fn are_slow_after(&mut self, reviews: usize, reads: u64, writes: u64) -> bool {
            let Guests(latency, now, traffic) = self;
            for _ in 0..reviews {
                for (tally, requests, micros) in [(&mut traffic.read, reads, 50), (&mut traffic.write, writes, 20_000)]
                {
                    tally.requests += requests;
                    tally.micros += requests * micros;
                }
                *now = *now + REVIEW_INTERVAL;
                latency.review(*now, || *traffic);
            }
            latency.is_long()
        }
    }

    #[test]
    fn a_few_slow_requests_among_many_hits_make_the_mean_long_only_if_guests_mostly_wait_for_them() {
        let mut guests = Guests::default();
        assert!(!guests.are_slow_after(20, 1000, 5));
        assert!(guests.are_slow_after(5, 1000, 100));
        assert!(!guests.are_slow_after(15, 1000, 0));
    }

    #[test]
    fn an_idle_host_forgets_its_slow_requests_and_an_export_that_goes_adds_none() {
        let mut guests = Guests::default();
        assert!(guests.are_slow_after(20, 0, 100));
        assert!(!guests.are_slow_after(100, 0, 0));
        guests.2 = Traffic::default();
        assert!(!guests.are_slow_after(1, 0, 0));
    }
}
