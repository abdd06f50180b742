//! The figures that every run reports.

use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::report::{Findings, four_digits};
use super::watch::{Measure, Readings};
use super::{Observation, Scale};
use crate::cluster::{Lab, Node};
use crate::desktops::trace::OP_BYTES;
use crate::desktops::{DesktopOutcome, Group, Kind, Latencies, Outcome};

pub const MIB: f64 = (1 << 20) as f64;

pub fn common(seen: &Observation, scale: &Scale) -> Findings {
    let outcome = &seen.outcome;
    let ordinary = || outcome.desktops.iter().filter(|desktop| desktop.group == Group::Ordinary);
    let findings = Findings { series: series(seen), ..Findings::default() }
        .with("wait_s", waits(ordinary()))
        .with("read_us", latency_us(&outcome.latencies(Group::Ordinary, Kind::Read)))
        .with("write_us", latency_us(&outcome.latencies(Group::Ordinary, Kind::Write)))
        .with("longest_stall_s", longest_stall_s(ordinary()).into())
        .with("desktops", desktops(outcome))
        .with("array", array(seen));
    if seen.hosts.is_empty() {
        return findings;
    }
    let all = Readings::sum(&seen.hosts);
    let [logged_s, drain_s] = [seen.logged(), seen.drain].map(|time| time.as_ref().map(Duration::as_secs_f64));
    let peak_mib = all.peak(Measure::DirtyBytes) / MIB;
    let oldest_s = seen.hosts.iter().map(|host| host.peak(Measure::OldestUnlogged)).fold(0.0, f64::max);
    let dirty =
        json!({ "peak_mib": peak_mib, "oldest_unlogged_s": oldest_s, "logged_s": logged_s, "drain_s": drain_s });
    findings
        .with("dirty", dirty)
        .with("attach_us", if outcome.attaches.count() > 0 { latency_us(&outcome.attaches) } else { Value::Null })
        .with("moved", moved(seen, &all))
        .with("served_mib", served(&all))
        .with("read_ahead", read_ahead(&all))
        .with("hosts", hosts(seen, &all, scale))
}

/// The nearest-rank quantiles of the desktops' storage waits.
pub fn waits<'a>(desktops: impl Iterator<Item = &'a DesktopOutcome>) -> Value {
    let waits: Vec<f64> = desktops.map(|desktop| desktop.wait.as_secs_f64()).collect();
    json!({ "p99": nearest_rank(&waits, 99), "median": nearest_rank(&waits, 50), "worst": nearest_rank(&waits, 100) })
}

/// What failing hosts cost the desktops that had to restart, and the others.
pub fn restarts(outcome: &Outcome) -> Value {
    let others = || outcome.desktops.iter().filter(|desktop| desktop.restarted.is_none());
    let restarted = || outcome.desktops.iter().filter(|desktop| desktop.restarted.is_some());
    json!({
        "others_wait_s": waits(others()),
        "others_longest_stall_s": longest_stall_s(others()),
        "restarted": restarted().count(),
        "restarted_wait_s": waits(restarted()),
        "serving_again_s": restarted().filter_map(|desktop| desktop.restarted).max().map(|time| time.as_secs_f64()),
    })
}

/// How often, since the hosts started, disks have left their peers and pages their homes.
pub fn changes(lab: &Lab) -> Result<Value> {
    let hosts = (0..lab.spec().hosts).map(|host| lab.metrics(Node::Host(host))).collect::<Result<Vec<_>>>()?;
    let sum = |name| hosts.iter().map(|host| host.sum(name)).sum::<f64>();
    Ok(json!({ "peers": sum("blockpool_peers_replaced_total"), "homes": sum("blockpool_homes_passed_by_total") }))
}

pub fn nearest_rank(values: &[f64], percent: usize) -> Option<f64> {
    let mut sorted = values.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted.get((values.len() * percent).div_ceil(100).checked_sub(1)?).copied()
}

pub fn longest_stall_s<'a>(desktops: impl Iterator<Item = &'a DesktopOutcome>) -> f64 {
    desktops.map(|desktop| desktop.longest_stall).max().unwrap_or_default().as_secs_f64()
}

pub fn latency_us(latencies: &Latencies) -> Value {
    let us = |quantile| latencies.quantile(quantile).as_secs_f64() * 1e6;
    json!({ "p50": us(0.5), "p99": us(0.99), "p99.9": us(0.999), "max": us(1.0) })
}

/// One less the array's bytes for each byte that desktops read. Whatever was read ahead counts against it.
pub fn share_without_array(seen: &Observation) -> f64 {
    1.0 - seen.array.last(Measure::ArrayReadBytes) / seen.outcome.total().read_bytes as f64
}

pub fn busiest_to_mean(hosts: &[Readings], measure: Measure) -> f64 {
    let values = || hosts.iter().map(|host| host.last(measure));
    values().fold(0.0, f64::max) * hosts.len() as f64 / values().sum::<f64>()
}

fn desktops(outcome: &Outcome) -> Value {
    let total = outcome.total();
    json!({
        "count": outcome.desktops.len(),
        "attaches": outcome.attaches.count(),
        "last_ready_s": outcome.last_ready().as_secs_f64(),
        "reads": total.reads,
        "read_mib": total.read_bytes as f64 / MIB,
        "writes": total.writes,
        "write_mib": total.write_bytes as f64 / MIB,
        "write_ops": total.write_ops,
        "wrong_reads": outcome.wrong_reads,
        "errors": outcome.errors,
        "sent_late_p99_us": outcome.lateness.quantile(0.99).as_secs_f64() * 1e6,
    })
}

/// Writes, flushes and changes of names: what writing costs, but for reading it back.
pub fn ops_but_reads(seen: &Observation) -> f64 {
    seen.array.last(Measure::ArrayOps) - seen.array.last(Measure::ArrayReadOps)
}

fn array(seen: &Observation) -> Value {
    let last = |measure| seen.array.last(measure);
    json!({
        "ops": last(Measure::ArrayOps),
        "read_ops": last(Measure::ArrayReadOps),
        "write_ops": last(Measure::ArrayWriteOps),
        "read_mib": last(Measure::ArrayReadBytes) / MIB,
        "write_mib": last(Measure::ArrayWriteBytes) / MIB,
        "ops_but_reads": ops_but_reads(seen),
        "write_ops_to_issued": ops_but_reads(seen) / seen.outcome.total().write_ops as f64,
        "reads_per_distinct_image_block": last(Measure::ImageBlocksRead) / last(Measure::DistinctImageBlocksRead),
        "reads_spared": share_without_array(seen),
    })
}

const SOURCES: [(&str, Measure); 4] = [
    ("local", Measure::ReadLocal),
    ("remote", Measure::ReadRemote),
    ("log", Measure::ReadLog),
    ("array", Measure::ReadArray),
];

fn served(all: &Readings) -> Value {
    SOURCES.iter().map(|(name, measure)| (*name, all.last(*measure) / MIB)).collect()
}

/// All that the hosts' pools sent each other, which is mostly blocks. Mirrored writes are not a part of it.
fn moved(seen: &Observation, all: &Readings) -> Value {
    let bytes = all.last(Measure::PoolLinkBytes);
    json!({
        "mib": bytes / MIB,
        "share_of_read": bytes / seen.outcome.total().read_bytes as f64,
        "before_the_start_mib": seen.read_early.moved_bytes / MIB,
    })
}

/// What was read ahead and had not been used by the end. A build without these counters has no figures.
fn read_ahead(all: &Readings) -> Value {
    let (from_array, from_hosts) = (all.last(Measure::AheadFromArray), all.last(Measure::AheadFromHosts));
    if from_array + from_hosts == 0.0 {
        return Value::Null;
    }
    // What an earlier plan read ahead may be used in this one.
    let array_unused = (from_array - all.last(Measure::AheadFromArrayUsed)).max(0.0);
    let hosts_unused = (from_hosts - all.last(Measure::AheadFromHostsUsed)).max(0.0);
    json!({
        "from_array_mib": from_array / MIB,
        "array_unused_share": array_unused / from_array,
        "wasted_array_ops": array_unused / OP_BYTES as f64,
        "from_hosts_mib": from_hosts / MIB,
        "hosts_unused_share": hosts_unused / from_hosts,
        "wasted_between_hosts_mib": hosts_unused / MIB,
    })
}

fn hosts(seen: &Observation, all: &Readings, scale: &Scale) -> Value {
    let count = seen.hosts.len() as f64;
    let peak_rss = seen.hosts.iter().map(|host| host.peak(Measure::PeakRss)).fold(0.0, f64::max);
    json!({
        "cpu_s_mean": all.last(Measure::CpuSeconds) / count,
        "cpu_busiest_to_mean": busiest_to_mean(&seen.hosts, Measure::CpuSeconds),
        "cpu_us_per_request": all.last(Measure::CpuSeconds) * 1e6 / all.last(Measure::Requests),
        "pool_requests": all.last(Measure::PoolRequests),
        "pool_requests_busiest_to_mean": busiest_to_mean(&seen.hosts, Measure::PoolRequests),
        "rss_mib_mean": all.last(Measure::PeakRss) / count / MIB,
        "rss_mib_peak": peak_rss / MIB,
        "rss_mib_over_memory": (peak_rss - scale.memory_bytes as f64) / MIB,
        "dedup_ratio": all.peak(Measure::DedupRatio) / count,
        "log_link_mib": all.last(Measure::LogLinkBytes) / MIB,
        "pool_link_mib": all.last(Measure::PoolLinkBytes) / MIB,
        "etcd_ops": all.last(Measure::EtcdOps),
    })
}

fn series(seen: &Observation) -> std::collections::BTreeMap<String, Vec<f64>> {
    let (outcome, all) = (&seen.outcome, Readings::sum(&seen.hosts));
    let in_mib = |bytes: Vec<f64>| bytes.into_iter().map(|bytes| bytes / MIB).collect();
    let series: [(&str, Vec<f64>); 7] = [
        ("power_on_s", outcome.desktops.iter().map(|desktop| desktop.power_on.as_secs_f64()).collect()),
        ("wait_s", outcome.desktops.iter().map(|desktop| desktop.wait.as_secs_f64()).collect()),
        ("desktop_reads", outcome.seconds.iter().map(|second| second.reads as f64).collect()),
        ("desktop_write_ops", outcome.seconds.iter().map(|second| second.write_ops as f64).collect()),
        ("dirty_mib", in_mib(all.series(Measure::DirtyBytes))),
        ("array_read_ops", seen.array.rates(Measure::ArrayReadOps)),
        ("array_ops", seen.array.rates(Measure::ArrayOps)),
    ];
    let sources = SOURCES.map(|(name, measure)| (format!("served_{name}_mib"), in_mib(all.rates(measure))));
    let named = series.into_iter().map(|(name, values)| (name.to_owned(), values)).chain(sources);
    named.map(|(name, values)| (name, values.into_iter().map(four_digits).collect())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_p99_of_533_desktops_is_the_sixth_slowest() {
        let waits: Vec<f64> = (1..=533).rev().map(f64::from).collect();
        assert_eq!([50, 99, 100].map(|percent| nearest_rank(&waits, percent)), [267.0, 528.0, 533.0].map(Some));
        assert_eq!(nearest_rank(&[], 99), None);
    }
}
