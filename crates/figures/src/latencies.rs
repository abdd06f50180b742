//! A histogram of latencies, with four buckets for each power of two. A percentile is right to within 13%.

use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

/// The last one begins at about a minute, and has no end.
const BUCKETS: usize = 100;

pub(crate) struct Histogram([AtomicU64; BUCKETS]);

impl Default for Histogram {
    fn default() -> Histogram {
        Histogram([const { AtomicU64::new(0) }; BUCKETS])
    }
}

impl Histogram {
    #[inline]
    pub fn add(&self, micros: u64) {
        let shift = (micros | 4).ilog2() - 2;
        self.0[(4 * shift as usize + (micros >> shift) as usize).min(BUCKETS - 1)].fetch_add(1, Relaxed);
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|count| count.load(Relaxed)).sum()
    }

    pub fn read(&self) -> Latencies {
        let used = self.0.iter().rposition(|count| count.load(Relaxed) > 0).map_or(0, |last| last + 1);
        Latencies(self.0[..used].iter().map(|count| count.load(Relaxed)).collect())
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Latencies(Vec<u64>);

impl Latencies {
    /// The latency that this share of the requests did not exceed. None if there were none.
    pub fn percentile(&self, share: f64) -> Option<Duration> {
        let counts = || self.0.iter().take(BUCKETS).copied();
        let (rank, mut seen) = ((counts().fold(0, u64::saturating_add) as f64 * share).ceil().max(1.0) as u64, 0);
        let bucket = counts().position(|count| {
            seen = count.saturating_add(seen);
            seen >= rank
        })?;
        Some(Duration::from_nanos((start_micros(bucket) + start_micros(bucket + 1)) * 500))
    }

    pub(crate) fn since(&self, earlier: &Latencies) -> Latencies {
        let before = earlier.0.iter().copied().chain(std::iter::repeat(0));
        Latencies(self.0.iter().zip(before).map(|(now, before)| now.saturating_sub(before)).collect())
    }
}

fn start_micros(bucket: usize) -> u64 {
    let shift = (bucket / 4).saturating_sub(1);
    ((bucket - 4 * shift) as u64) << shift
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_latency_up_to_a_minute_comes_back_within_13_percent() {
        for micros in std::iter::successors(Some(4u64), |it| Some(it + 1 + it / 50)).take_while(|it| *it < 60_000_000) {
            let histogram = Histogram::default();
            histogram.add(micros);
            let found = histogram.read().percentile(0.5).unwrap().as_secs_f64() * 1e6;
            assert!((found / micros as f64 - 1.0).abs() < 0.13, "{micros} comes back as {found}");
        }
    }

    #[test]
    fn a_percentile_is_of_the_requests_since_the_earlier_reading() {
        let histogram = Histogram::default();
        (0..1000).for_each(|_| histogram.add(u64::MAX));
        let earlier = histogram.read();
        assert_eq!(earlier.since(&earlier).percentile(0.5), None);
        (0..100).for_each(|number| histogram.add(if number < 98 { 0 } else { 5000 }));
        let millis = |share| histogram.read().since(&earlier).percentile(share).unwrap().as_millis();
        assert_eq!([0.5, 0.98, 0.99].map(millis), [0, 0, 4]);
    }
}
