//! The rows that no change may make worse, each measured with two builds in turn.

use super::runs::Spread;
use super::targets::Bound::{self, AtLeast, AtMost, Reported};

use Goal::{Fixed, TimesBefore};

#[derive(Clone, Copy)]
pub enum Goal {
    /// At most this multiple of the earlier build's median. The multiples are meant for 0.1.0 as the earlier build.
    TimesBefore(f64),
    Fixed(Bound),
}

/// A measurement, what is shown of it, the path of that figure in a report, and its goal.
pub struct Row(pub &'static str, pub &'static str, pub &'static str, pub Goal);

impl Goal {
    pub fn worst(self, spread: Spread) -> f64 {
        if matches!(self, Fixed(AtLeast(_))) { spread.least } else { spread.most }
    }
}

#[rustfmt::skip]
pub const ROWS: &[Row] = &[
    Row("storm-small", "p99 wait, s", "wait_s/p99", TimesBefore(1.0)),
    Row("storm-small", "median wait, s", "wait_s/median", Fixed(Reported)),
    Row("storm-small", "drain, s", "dirty/drain_s", Fixed(AtMost(18.66))),
    Row("storm-small", "CPU for a request, µs", "hosts/cpu_us_per_request", Fixed(AtMost(96.0))),
    Row("head-cold", "p99 wait, s", "wait_s/p99", TimesBefore(1.0)),
    Row("head-restart-varied", "p99 wait, s", "wait_s/p99", TimesBefore(0.25)),
    Row("head-rollout-varied", "p99 wait, s", "wait_s/p99", TimesBefore(0.25)),
    Row("workday-40s", "p99 wait, s", "wait_s/p99", TimesBefore(1.0)),
    Row("workday-40s", "array ops", "array/ops", Fixed(Reported)),
    Row("login", "p99 wait, s", "wait_s/p99", TimesBefore(1.0 / 3.0)),
    Row("stream", "p99 wait, s", "wait_s/p99", Fixed(Reported)),
    Row("stream", "array ops", "array/ops", TimesBefore(1.1)),
    Row("burst", "share of the writes taken", "writes_taken/share_at_the_end", Fixed(AtLeast(0.8))),
    Row("burst", "writers' p99, µs", "writer_write_us/p99", Fixed(AtMost(50_000.0))),
    Row("burst", "Jain's index of the writers", "once_full/jain_of_writers", Fixed(AtLeast(0.9))),
    Row("burst-wide", "share of the writes taken", "writes_taken/share_at_the_end", Fixed(AtLeast(0.8))),
    Row("burst-wide", "writers' p99, µs", "writer_write_us/p99", Fixed(AtMost(50_000.0))),
    Row("burst-wide", "Jain's index of the writers", "once_full/jain_of_writers", Fixed(AtLeast(0.9))),
    Row("hot-blocks", "p99 wait, s", "wait_s/p99", TimesBefore(1.0)),
    Row("own-files", "p99 wait, s", "wait_s/p99", TimesBefore(1.0)),
    Row("own-files", "array ops for reads", "array/read_ops", Fixed(Reported)),
    Row("unaligned", "p99 wait, s", "wait_s/p99", TimesBefore(1.0)),
    Row("unaligned", "array ops for reads", "array/read_ops", Fixed(Reported)),
];
