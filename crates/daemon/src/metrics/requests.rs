//! Clients' requests, counted.

use blockpool_nbd::{Command, Request};
use std::time::Duration;

/// The latency histograms' upper bounds, from a hit in this host's memory to a takeover.
const BOUNDS_MICROS: [u64; 19] = [
    10, 25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000, 1_000_000,
    2_500_000, 5_000_000, 10_000_000,
];

#[derive(Clone, Debug, Default)]
pub struct RequestStats {
    pub errors: u64,
    /// Reads that were answered without the host (S17).
    pub hits: u64,
    read: OpStats,
    write: OpStats,
    zero: OpStats,
    flush: OpStats,
}

#[derive(Clone, Debug, Default)]
pub struct OpStats {
    pub count: u64,
    pub bytes: u64,
    pub time: Duration,
    buckets: [u64; BOUNDS_MICROS.len() + 1],
}

impl RequestStats {
    pub fn record(&mut self, request: &Request, latency: Duration) {
        let (op, bytes) = match request.command {
            Command::Read => (&mut self.read, request.length),
            Command::Write => (&mut self.write, request.length),
            Command::Flush => (&mut self.flush, 0),
            Command::BlockStatus => return,
            _ => (&mut self.zero, request.length),
        };
        op.count += 1;
        op.bytes += u64::from(bytes);
        op.time += latency;
        let micros = latency.as_micros() as u64;
        op.buckets[BOUNDS_MICROS.iter().take_while(|bound| **bound < micros).count()] += 1;
    }

    pub fn add(&mut self, other: &RequestStats) {
        let RequestStats { errors, hits, read, write, zero, flush } = self;
        *errors += other.errors;
        *hits += other.hits;
        for (sum, (_, op)) in [read, write, zero, flush].into_iter().zip(other.by_op()) {
            sum.count += op.count;
            sum.bytes += op.bytes;
            sum.time += op.time;
            sum.buckets.iter_mut().zip(op.buckets).for_each(|(sum, count)| *sum += count);
        }
    }

    pub fn by_op(&self) -> [(&'static str, &OpStats); 4] {
        [("read", &self.read), ("write", &self.write), ("zero", &self.zero), ("flush", &self.flush)]
    }
}

impl OpStats {
    /// Each bucket's upper bound in seconds, and its own count.
    pub fn histogram(&self) -> Vec<(f64, u64)> {
        BOUNDS_MICROS.iter().map(|micros| *micros as f64 / 1e6).chain([f64::MAX]).zip(self.buckets).collect()
    }
}
