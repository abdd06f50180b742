//! What each export's clients have asked for, and where the latest reads were served from (journal/per-disk-figures.md).

use blockpool_block::{DiskId, Time, VolumeName};
use blockpool_cluster::links::{ExportTraffic, Reads, Tally, Traffic};
use blockpool_nbd::{Command, Request};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// An export with no client keeps its counters for this long, so that a scrape sees its last requests.
const IDLE_KEPT_FOR: Duration = Duration::from_secs(300);
const MOST_IDLE_EXPORTS: usize = 128;

/// One export's counters. Its connections share them, whichever threads serve those.
#[derive(Default)]
pub struct Meter {
    read: Counters,
    write: Counters,
    flush: Counters,
    errors: AtomicU64,
    /// When the latest write of a current token arrived, as a [`Time`]. Zero if none has.
    last_write_nanos: AtomicU64,
}

#[derive(Default)]
struct Counters {
    requests: AtomicU64,
    bytes: AtomicU64,
    micros: AtomicU64,
}

impl Meter {
    /// A trim, or a write of zeros, is a write that carries no bytes.
    pub fn record(&self, request: &Request, latency: Duration) {
        let (counters, bytes) = match request.command {
            Command::Read => (&self.read, request.length),
            Command::Write => (&self.write, request.length),
            Command::Flush => (&self.flush, 0),
            command if command.changes_content() => (&self.write, 0),
            _ => return,
        };
        counters.requests.fetch_add(1, Relaxed);
        counters.bytes.fetch_add(bytes.into(), Relaxed);
        counters.micros.fetch_add(latency.as_micros() as u64, Relaxed);
    }

    pub fn record_arrival_of_write(&self, arrived: Time) {
        self.last_write_nanos.store(arrived.nanos, Relaxed);
    }

    fn last_write(&self) -> Option<Time> {
        Some(Time { nanos: self.last_write_nanos.load(Relaxed) }).filter(|time| time.nanos > 0)
    }

    pub fn record_error(&self) {
        self.errors.fetch_add(1, Relaxed);
    }

    fn traffic(&self) -> Traffic {
        let [read, write, flush] = [&self.read, &self.write, &self.flush].map(|it| Tally {
            requests: it.requests.load(Relaxed),
            bytes: it.bytes.load(Relaxed),
            micros: it.micros.load(Relaxed),
        });
        Traffic { read, write, flush, errors: self.errors.load(Relaxed) }
    }
}

struct Metered {
    meter: Arc<Meter>,
    disk: Option<DiskId>,
    /// When it was last seen to have a client.
    used_at: Time,
}

impl Metered {
    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.meter) == 1
    }
}

pub struct Activity {
    exports: BTreeMap<VolumeName, Metered>,
    /// The host's reads since its start. Never empty, and only the first may be older than [`Reads::RECENT`].
    samples: VecDeque<(Time, Reads)>,
}

impl Activity {
    pub fn new(now: Time) -> Activity {
        Activity { exports: BTreeMap::new(), samples: [(now, Reads::default())].into() }
    }

    /// For a new connection.
    pub fn meter(&mut self, now: Time, export: &VolumeName, disk: Option<DiskId>) -> Arc<Meter> {
        let meter = self.exports.remove(export).filter(|it| it.disk == disk).map(|it| it.meter).unwrap_or_default();
        self.exports.insert(export.clone(), Metered { meter: meter.clone(), disk, used_at: now });
        meter
    }

    /// Call it often.
    pub fn review(&mut self, now: Time, reads: impl FnOnce() -> Reads) {
        if self.samples.back().is_some_and(|(at, _)| now < *at + SAMPLE_EVERY) {
            return;
        }
        self.samples.push_back((now, reads()));
        while self.samples[1].0 + Reads::RECENT <= now {
            self.samples.pop_front();
        }
        self.exports.values_mut().filter(|it| !it.is_idle()).for_each(|it| it.used_at = now);
        self.exports.retain(|_, it| now < it.used_at + IDLE_KEPT_FOR);
        let idle = self.exports.iter().filter(|(_, it)| it.is_idle());
        let mut idle = Vec::from_iter(idle.map(|(name, it)| (it.used_at, name.clone())));
        idle.sort();
        idle.iter().rev().skip(MOST_IDLE_EXPORTS).for_each(|(_, name)| _ = self.exports.remove(name));
    }

    pub fn traffic(&self, now: Time) -> BTreeMap<String, ExportTraffic> {
        let of = |it: &Metered| ExportTraffic {
            disk: it.disk,
            traffic: it.meter.traffic(),
            since_last_write: it.meter.last_write().map(|last| now.since(last)),
        };
        self.exports.iter().map(|(name, it)| (name.to_string(), of(it))).collect()
    }

    pub fn recent_reads(&self, since_start: Reads) -> Reads {
        since_start.since(self.samples[0].1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Time {
        Time::default() + Duration::from_secs(seconds)
    }

    #[test]
    fn recent_reads_forget_a_cold_start() {
        let reads = |second: u64| Reads { array: second.min(60), local: second.saturating_sub(60), remote: 0 };
        let mut activity = Activity::new(at(0));
        (0..=100).for_each(|second| activity.review(at(second), || reads(second)));
        assert_eq!(activity.recent_reads(reads(100)), reads(100));
        (101..=400).for_each(|second| activity.review(at(second), || reads(second)));
        assert_eq!(activity.recent_reads(reads(400)), Reads { local: 300, remote: 0, array: 0 });
    }

    #[test]
    fn only_exports_with_clients_are_kept_without_a_bound() {
        let mut activity = Activity::new(at(0));
        let busy = activity.meter(at(0), &"busy".into(), None);
        busy.record_error();
        (0..1000).for_each(|number| drop(activity.meter(at(1), &format!("vm{number}").into(), None)));
        activity.review(at(10), Reads::default);
        assert_eq!(activity.traffic(at(400)).len(), 1 + MOST_IDLE_EXPORTS);
        activity.review(at(400), Reads::default);
        activity.meter(at(400), &"busy".into(), None).record_error();
        assert_eq!(Vec::from_iter(activity.traffic(at(400)).values().map(|it| it.traffic.errors)), [2]);
    }
}
