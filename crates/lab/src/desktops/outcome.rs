//! What the desktops saw. The outcomes of several generators merge into one.

use std::collections::BTreeMap;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

use super::{Group, Kind, Split};

/// Only the first few problems are described; all are counted.
const MAX_DESCRIBED: usize = 10;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub desktops: Vec<DesktopOutcome>,
    latencies: BTreeMap<Group, BTreeMap<Kind, Latencies>>,
    /// How long after they were due requests were sent, when nothing held them back: the generator's own error.
    pub lateness: Latencies,
    /// How long each attach took, which is part of its desktop's wait.
    pub attaches: Latencies,
    pub seconds: Vec<Second>,
    pub wrong_reads: u64,
    /// Failed requests and lost connections, except those of a host in a planned outage.
    pub errors: u64,
    pub problems: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DesktopOutcome {
    pub desktop: u32,
    pub host: usize,
    pub group: Group,
    pub power_on: Duration,
    pub ready: Duration,
    /// The time spent attaching and opening the disk, or with I/O outstanding. After a restart, that of the last boot.
    pub wait: Duration,
    pub split: Split,
    /// The longest that one request, or the opening, took.
    pub longest_stall: Duration,
    /// How many writes were acknowledged in each second since power-on.
    pub writes: Vec<u32>,
    /// If it restarted: the longest time from losing its host to the first answer from another.
    pub restarted: Option<Duration>,
}

/// The requests that were answered in one second. Ops are what the array would charge for them.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    pub reads: u64,
    pub read_bytes: u64,
    pub writes: u64,
    pub write_bytes: u64,
    pub write_ops: u64,
}

impl Second {
    fn add(&mut self, other: &Second) {
        self.reads += other.reads;
        self.read_bytes += other.read_bytes;
        self.writes += other.writes;
        self.write_bytes += other.write_bytes;
        self.write_ops += other.write_ops;
    }
}

impl Outcome {
    pub fn latencies(&self, group: Group, kind: Kind) -> Latencies {
        self.latencies.get(&group).and_then(|kinds| kinds.get(&kind)).cloned().unwrap_or_default()
    }

    pub fn total(&self) -> Second {
        let mut total = Second::default();
        self.seconds.iter().for_each(|second| total.add(second));
        total
    }

    pub fn last_ready(&self) -> Duration {
        self.desktops.iter().map(|desktop| desktop.ready).max().unwrap_or_default()
    }

    /// One wrong byte voids a run. Errors are only reported.
    pub fn check(&self) -> anyhow::Result<()> {
        anyhow::ensure!(self.wrong_reads == 0, "{} reads were wrong: {}", self.wrong_reads, self.problems.join("; "));
        self.problems.iter().for_each(|problem| eprintln!("{problem}"));
        Ok(())
    }

    pub fn merge(&mut self, other: Outcome) {
        self.desktops.extend(other.desktops);
        for (group, kinds) in other.latencies {
            kinds.iter().for_each(|(kind, latencies)| self.latencies_mut(group, *kind).merge(latencies));
        }
        self.lateness.merge(&other.lateness);
        self.attaches.merge(&other.attaches);
        other.seconds.iter().enumerate().for_each(|(i, second)| self.second_mut(i).add(second));
        self.wrong_reads += other.wrong_reads;
        self.errors += other.errors;
        other.problems.into_iter().for_each(|problem| self.describe(problem));
    }

    pub(super) fn record(&mut self, group: Group, kind: Kind, bytes: u64, latency: Duration, now: Duration) {
        self.latencies_mut(group, kind).record(latency);
        let write_ops = bytes.div_ceil(super::trace::OP_BYTES);
        self.second_mut(now.as_secs() as usize).add(&match kind {
            Kind::Read | Kind::UncachedRead => Second { reads: 1, read_bytes: bytes, ..Second::default() },
            Kind::Write => Second { writes: 1, write_bytes: bytes, write_ops, ..Second::default() },
            Kind::Flush => Second::default(),
        });
    }

    pub(super) fn describe(&mut self, problem: String) {
        if self.problems.len() < MAX_DESCRIBED {
            self.problems.push(problem);
        }
    }

    fn latencies_mut(&mut self, group: Group, kind: Kind) -> &mut Latencies {
        self.latencies.entry(group).or_default().entry(kind).or_default()
    }

    fn second_mut(&mut self, second: usize) -> &mut Second {
        self.seconds.resize(self.seconds.len().max(second + 1), Second::default());
        &mut self.seconds[second]
    }
}

/// A histogram of nanoseconds, good to 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct Latencies(Histogram<u64>);

impl Latencies {
    pub fn count(&self) -> u64 {
        self.0.len()
    }

    pub fn quantile(&self, quantile: f64) -> Duration {
        Duration::from_nanos(self.0.value_at_quantile(quantile))
    }

    pub fn share_below(&self, limit: Duration) -> f64 {
        self.0.quantile_below(limit.as_nanos() as u64)
    }

    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_nanos() as u64).expect("the histogram grows");
    }

    fn merge(&mut self, other: &Latencies) {
        self.0.add(&other.0).expect("the histogram grows");
    }
}

impl Default for Latencies {
    fn default() -> Latencies {
        Latencies(Histogram::new(2).expect("two digits are allowed"))
    }
}

impl From<Vec<(u64, u64)>> for Latencies {
    fn from(counts: Vec<(u64, u64)>) -> Latencies {
        let mut latencies = Latencies::default();
        counts.into_iter().for_each(|(nanos, count)| latencies.0.record_n(nanos, count).expect("the histogram grows"));
        latencies
    }
}

impl From<Latencies> for Vec<(u64, u64)> {
    fn from(latencies: Latencies) -> Vec<(u64, u64)> {
        latencies.0.iter_recorded().map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value())).collect()
    }
}
