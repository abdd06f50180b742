//! What a run reports. For every figure, less is better.

use super::desktop::Tally;
use super::purposes::Purpose;
use crate::queue::{MICROSECOND, Nanos, SECOND};
use crate::site::Counts;
use blockpool_block::Map;
use blockpool_workload::plan::Group;
use blockpool_workload::trace::Kind;
use hdrhistogram::Histogram;
use std::collections::BTreeMap;
use std::time::Duration;

pub struct Report {
    pub power_on: Duration,
    pub group: Group,
    pub tally: Tally,
}

/// In microseconds.
pub struct Latencies {
    reads: Histogram<u64>,
    writes: Histogram<u64>,
}

impl Default for Latencies {
    fn default() -> Latencies {
        let histogram = Histogram::new(2).expect("two digits are allowed");
        Latencies { reads: histogram.clone(), writes: histogram }
    }
}

impl Latencies {
    pub fn count(&self) -> u64 {
        self.reads.len() + self.writes.len()
    }

    pub fn record(&mut self, kind: Kind, latency: Nanos) {
        match kind {
            Kind::Read | Kind::UncachedRead => self.reads += latency / MICROSECOND,
            Kind::Write => self.writes += latency / MICROSECOND,
            Kind::Flush => {}
        }
    }
}

/// What happened in one stage.
pub struct Observed {
    pub desktops: Vec<Report>,
    /// The desktops are the first of a storm of this many.
    pub stands_for: Option<usize>,
    pub latencies: Latencies,
    /// Until the last desktop was ready.
    pub length: Nanos,
    pub drain: Nanos,
    /// The greatest of a look each second.
    pub oldest_unlogged: Duration,
    pub counts: Counts,
    pub ops: Map<Purpose, u64>,
    pub perfect_reads: u64,
}

impl Observed {
    /// In the order of their power-ons. Desktops that are there only to disturb the others are left out.
    fn waits(&self) -> Vec<f64> {
        let mut ordinary: Vec<&Report> = self.desktops.iter().filter(|it| it.group == Group::Ordinary).collect();
        ordinary.sort_by_key(|desktop| desktop.power_on);
        ordinary.iter().map(|desktop| seconds(desktop.tally.wait)).collect()
    }

    fn p99_wait(&self) -> f64 {
        let waits = self.waits();
        let slower = self.stands_for.unwrap_or(waits.len()) / 100;
        nth_longest(waits, slower)
    }

    /// Of the last of this many equal parts of the desktops.
    fn median_wait(&self, parts: usize) -> f64 {
        let waits = self.waits();
        let count = waits.len().div_ceil(parts);
        nth_longest(waits[waits.len() - count..].to_vec(), count / 2)
    }

    fn total(&self, figure: impl Fn(&Tally) -> u64) -> f64 {
        self.desktops.iter().map(|desktop| figure(&desktop.tally)).sum::<u64>() as f64
    }

    /// How far Jain's index of the heavy desktops' shares is below 1.
    fn unfairness(&self) -> f64 {
        let heavy = self.desktops.iter().filter(|desktop| desktop.group == Group::Heavy);
        let share = |desktop: &Report| desktop.tally.requests_answered as f64 / desktop.tally.requests_offered as f64;
        let shares: Vec<f64> = heavy.map(share).collect();
        let (sum, squares): (f64, f64) = (shares.iter().sum(), shares.iter().map(|share| share * share).sum());
        if shares.is_empty() { 0.0 } else { 1.0 - sum * sum / (shares.len() as f64 * squares) }
    }

    fn ops(&self, purpose: Purpose) -> f64 {
        self.ops.get(&purpose).map_or(0.0, |ops| *ops as f64)
    }
}

fn nth_longest(mut waits: Vec<f64>, nth: usize) -> f64 {
    waits.sort_by(|a, b| b.total_cmp(a));
    waits[nth.min(waits.len() - 1)]
}

fn seconds(time: Nanos) -> f64 {
    time as f64 / SECOND as f64
}

fn mib(bytes: u64) -> f64 {
    bytes as f64 / f64::from(1 << 20)
}

pub struct Column {
    pub name: &'static str,
    pub floor: Floor,
    value: fn(&Observed) -> f64,
}

/// A change that is never a failure, since chance alone makes such changes.
#[derive(Clone, Copy)]
pub struct Floor {
    pub least: f64,
    /// A share of the committed figure in a column, if that is more.
    pub share_of: Option<(f64, &'static str)>,
}

const fn column(name: &'static str, least: f64, value: fn(&Observed) -> f64) -> Column {
    Column { name, floor: Floor { least, share_of: None }, value }
}

/// A figure that a few rare events decide.
const fn tail(name: &'static str, least: f64, share: f64, value: fn(&Observed) -> f64) -> Column {
    Column { name, floor: Floor { least, share_of: Some((share, name)) }, value }
}

/// A part of the read ops. Chance moves ops from one purpose to another, so a part is judged against the whole.
const fn part(name: &'static str, value: fn(&Observed) -> f64) -> Column {
    Column { name, floor: Floor { least: OPS_FLOOR, share_of: Some((0.1, "read ops")) }, value }
}

/// The same for the write ops.
const fn write_part(name: &'static str, value: fn(&Observed) -> f64) -> Column {
    Column { name, floor: Floor { least: OPS_FLOOR, share_of: Some((0.1, "write ops")) }, value }
}

const OPS_FLOOR: f64 = 500.0;

/// The scoreboard's tables, each with its title.
pub const TABLES: [(&str, &[Column]); 4] = [
    (
        "Waits",
        &[
            column("p99 s", 0.02, Observed::p99_wait),
            column("median s", 0.02, |seen| seen.median_wait(1)),
            column("warm median s", 0.02, |seen| seen.median_wait(10)),
            tail("longest stall s", 0.5, 0.5, |seen| {
                seconds(seen.desktops.iter().map(|desktop| desktop.tally.longest_stall).max().unwrap_or(0))
            }),
            tail("ordinary stall s", 0.5, 0.5, |seen| {
                let ordinary = seen.desktops.iter().filter(|desktop| desktop.group == Group::Ordinary);
                seconds(ordinary.map(|desktop| desktop.tally.longest_stall).max().unwrap_or(0))
            }),
            tail("read p99 ms", 3.0, 0.3, |seen| seen.latencies.reads.value_at_quantile(0.99) as f64 / 1e3),
            tail("write p99 ms", 10.0, 0.3, |seen| seen.latencies.writes.value_at_quantile(0.99) as f64 / 1e3),
            column("not taken %", 1.0, |seen| {
                100.0 * (1.0 - seen.total(|it| it.requests_answered) / seen.total(|it| it.requests_offered))
            }),
            column("unfair %", 1.0, |seen| 100.0 * seen.unfairness()),
            column("drain s", 2.0, |seen| seconds(seen.drain)),
            tail("unlogged s", 2.0, 0.3, |seen| seen.oldest_unlogged.as_secs_f64()),
        ],
    ),
    (
        "Costs",
        &[
            column("read ops", OPS_FLOOR, |seen| seen.counts.array.read_ops as f64),
            column("read MiB", 30.0, |seen| mib(seen.counts.array.read_bytes)),
            column("write ops", OPS_FLOOR, |seen| seen.counts.array.write_ops as f64),
            column("write MiB", 30.0, |seen| mib(seen.counts.array.write_bytes)),
            column("pool link MiB", 30.0, |seen| mib(seen.counts.pool_bytes)),
            column("log link MiB", 30.0, |seen| mib(seen.counts.log_bytes)),
            column("k messages", 10.0, |seen| seen.counts.messages as f64 / 1e3),
            column("busiest driver %", 2.0, |seen| 100.0 * seen.counts.busiest_driver as f64 / seen.length as f64),
            tail("peer changes", 25.0, 0.3, |seen| seen.counts.peers_replaced as f64),
            tail("home changes", 25.0, 0.5, |seen| seen.counts.homes_passed_by as f64),
            tail("owner changes", 25.0, 0.5, |seen| seen.counts.owners_replaced as f64),
            tail("k entries moved", 25.0, 0.5, |seen| seen.counts.entries_moved as f64 / 1e3),
            tail("k second asks", 1.0, 0.5, |seen| seen.counts.second_asks as f64 / 1e3),
            tail("hang-ups", 10.0, 0.5, |seen| seen.counts.hang_ups as f64),
        ],
    ),
    (
        "What the array's read ops were for",
        &[
            column("perfect cache", OPS_FLOOR, |seen| seen.perfect_reads as f64),
            part("miss", |seen| seen.ops(Purpose::Miss)),
            part("ahead, used", |seen| seen.ops(Purpose::AheadUsed)),
            part("ahead, unused", |seen| seen.ops(Purpose::AheadUnused)),
            part("again", |seen| seen.ops(Purpose::Again)),
            part("index", |seen| seen.ops(Purpose::Index)),
            part("trace", |seen| seen.ops(Purpose::Trace)),
            part("own", |seen| seen.ops(Purpose::Own)),
            part("merge", |seen| seen.ops(Purpose::Merge)),
            part("upkeep", |seen| seen.ops(Purpose::Upkeep)),
            part("read-back", |seen| seen.ops(Purpose::ReadBack)),
            part("map read", |seen| seen.ops(Purpose::MapRead)),
            part("look", |seen| seen.ops(Purpose::Look)),
        ],
    ),
    (
        "What the array's write ops were for",
        &[
            write_part("batch", |seen| seen.ops(Purpose::Batch)),
            write_part("map write", |seen| seen.ops(Purpose::MapWrite)),
            write_part("cleaning", |seen| seen.ops(Purpose::Cleaning)),
            write_part("write-back", |seen| seen.ops(Purpose::WriteBack)),
            write_part("flush, other", |seen| {
                let writes = [Purpose::Batch, Purpose::MapWrite, Purpose::Cleaning, Purpose::WriteBack];
                seen.counts.array.write_ops as f64 - writes.map(|purpose| seen.ops(purpose)).iter().sum::<f64>()
            }),
        ],
    ),
];

pub fn columns() -> impl Iterator<Item = &'static Column> {
    TABLES.iter().flat_map(|(_, columns)| *columns)
}

/// By the column's name.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Figures(pub BTreeMap<String, f64>);

impl Figures {
    pub fn of(observed: Observed) -> Figures {
        Figures(columns().map(|column| (column.name.to_owned(), (column.value)(&observed))).collect())
    }

    pub fn mean<'a>(runs: impl ExactSizeIterator<Item = &'a Figures> + Clone) -> Figures {
        let mean = |name: &str| runs.clone().map(|run| run.0[name]).sum::<f64>() / runs.len() as f64;
        Figures(columns().map(|column| (column.name.to_owned(), mean(column.name))).collect())
    }
}
