//! Writes that outrun the array tenfold, beside desktops that work quietly.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::{Value, json};

use super::boots::fleet;
use super::figures;
use super::report::Findings;
use super::rig::Rig;
use super::setup::Then;
use super::watch::{Measure, Readings};
use super::{Observation, Scale};
use crate::cluster::Node;
use crate::content::IMAGES;
use crate::desktops::{Assignment, DesktopOutcome, Group, Kind, Load, Plan};

/// How many times the array's ops the writers offer.
const OVERLOAD: f64 = 10.0;

/// The first half of the desktops write, and the rest work quietly. Each `round` has other quiet requests.
pub fn desktops(scale: &Scale, seed: u64, length: Duration, round: u64) -> Vec<Assignment> {
    let writers = scale.desktops / 2;
    let burst = Load::Burst { writes_per_second: offered_per_second(scale) / f64::from(writers), length };
    let quiet = Load::Quiet { trace: scale.trace, sample: scale.sample, length, round };
    let assign = |desktop: Assignment| {
        let (load, group) = if desktop.desktop < writers { (burst, Group::Heavy) } else { (quiet, Group::Ordinary) };
        Assignment { power_on: Duration::ZERO, load, group, ..desktop }
    };
    fleet(scale, seed).into_iter().map(assign).collect()
}

pub(super) fn offered_per_second(scale: &Scale) -> f64 {
    OVERLOAD * scale.array_iops as f64
}

pub(super) fn burst(rig: &Rig) -> Result<Findings> {
    run(rig, |_| Ok(())).map(|(findings, _)| findings)
}

pub(super) fn array_stopped(rig: &Rig) -> Result<Findings> {
    let length = rig.scale().spread();
    let stopped = length / 12..length / 12 + length / 2;
    let (findings, seen) = run(rig, |start| {
        std::thread::sleep((start + stopped.start).saturating_duration_since(Instant::now()));
        rig.lab.pause(Node::Array);
        std::thread::sleep(stopped.end - stopped.start);
        rig.lab.resume(Node::Array);
        Ok(())
    })?;
    let seconds =
        || seen.outcome.seconds.iter().take(stopped.end.as_secs() as usize).skip(stopped.start.as_secs() as usize + 1);
    let while_stopped = json!({
        "seconds": (stopped.end - stopped.start).as_secs_f64(),
        "reads": seconds().map(|second| second.reads).sum::<u64>(),
        "fewest_reads_in_a_second": seconds().map(|second| second.reads).min(),
        "writes": seconds().map(|second| second.writes).sum::<u64>(),
        "writes_in_the_last_second": seconds().next_back().map(|second| second.writes),
    });
    Ok(findings.with("while_stopped", while_stopped))
}

fn run(rig: &Rig, meddle: impl FnOnce(Instant) -> Result<()> + Send) -> Result<(Findings, Observation)> {
    let (scale, seed) = (rig.scale(), rig.setup.seed);
    let plan = Plan { seed, desktops: desktops(scale, seed, scale.spread(), 1), outages: Vec::new() };
    let boots = |round: u32| -> Vec<Assignment> {
        let boot = |image: u32| {
            let (desktop, host) =
                (scale.desktops + round * IMAGES + image, (round * IMAGES + image) as usize % scale.hosts);
            Assignment { desktop, image, host, power_on: Duration::ZERO, load: scale.boot(), group: Group::Ordinary }
        };
        (0..IMAGES).map(boot).collect()
    };
    rig.create_disks(&[plan.desktops.clone(), boots(0), boots(1)].concat())?;
    rig.play("booting each image", boots(0), Then::Drain)?;
    let quiet =
        desktops(scale, seed, scale.spread() / 4, 0).into_iter().filter(|desktop| desktop.group == Group::Ordinary);
    let calm = rig.play("the quiet desktops alone", quiet.collect(), Then::Drain)?;
    let (seen, ()) = rig.play_while("burst", &plan, Then::CarryOn, meddle)?;
    let after = rig.play("booting each image again", boots(1), rig.setup.after_load)?;

    let mut findings = findings(&seen, scale)
        .with("quiet_write_p99_us", compare(&calm, &seen, Kind::Write))
        .with("quiet_uncached_read_p99_us", compare(&calm, &seen, Kind::UncachedRead))
        .with("ops_but_reads_with_the_drain", (figures::ops_but_reads(&seen) + figures::ops_but_reads(&after)).into())
        .with("boot_set_retained_percent", (100.0 * figures::share_without_array(&after)).into());
    if let Some(dirty) = findings.figures.get_mut("dirty") {
        let since_burst = |time: Duration| (time + after.outcome.last_ready()).as_secs();
        dirty["logged_s"] = after.logged().map(since_burst).into();
        dirty["drain_s"] = after.drain.map(since_burst).into();
    }
    Ok((findings, seen))
}

pub fn findings(seen: &Observation, scale: &Scale) -> Findings {
    let full = full_seconds(seen, scale);
    let writers = || seen.outcome.desktops.iter().filter(|desktop| desktop.group == Group::Heavy);
    let writes = |desktop: &DesktopOutcome| {
        desktop.writes.iter().take(full.end).skip(full.start).map(|n| f64::from(*n)).sum::<f64>()
    };
    let mut by_host = BTreeMap::<usize, Vec<f64>>::new();
    writers().for_each(|desktop| by_host.entry(desktop.host).or_default().push(writes(desktop)));
    let busy_s =
        seen.array.at(full.end, Measure::ArrayBusySeconds) - seen.array.at(full.start, Measure::ArrayBusySeconds);
    let once_full = json!({
        "from_s": full.start,
        "array_busy_percent": 100.0 * busy_s / full.len() as f64,
        "writes_per_second": writers().map(writes).sum::<f64>() / full.len() as f64,
        "jain_of_writers": jain(writers().map(writes)),
        "jain_of_hosts": jain(by_host.values().map(|writes| writes.iter().sum::<f64>() / writes.len() as f64)),
    });
    let share_taken = |from_second: usize| {
        let seconds = writers().flat_map(|desktop| desktop.writes.iter().take(full.end).skip(from_second));
        seconds.map(|writes| f64::from(*writes)).sum::<f64>()
            / offered_per_second(scale)
            / (full.end - from_second) as f64
    };
    let mut findings = figures::common(seen, scale)
        .with("writer_write_us", figures::latency_us(&seen.outcome.latencies(Group::Heavy, Kind::Write)))
        .with("longest_write_s", figures::longest_stall_s(writers()).into())
        .with("once_full", once_full)
        .with("writes_taken", json!({ "share": share_taken(0), "share_at_the_end": share_taken(full.end * 3 / 4) }));
    findings.series.insert("offered_write_ops".to_owned(), vec![offered_per_second(scale); full.end]);
    findings
}

/// From when the dirty data first comes within 5% of its peak, or from the last quarter at the latest, to the end.
fn full_seconds(seen: &Observation, scale: &Scale) -> Range<usize> {
    let (all, end) = (Readings::sum(&seen.hosts), scale.spread().as_secs() as usize);
    let nearly_full = 0.95 * all.peak(Measure::DirtyBytes);
    let start = all.series(Measure::DirtyBytes).iter().position(|dirty| *dirty >= nearly_full);
    start.unwrap_or(0).min(end * 3 / 4)..end
}

/// 1 if all shares are equal, and 1/n if one of n has everything.
fn jain(shares: impl Iterator<Item = f64>) -> f64 {
    let (count, sum, squares) =
        shares.fold((0.0, 0.0, 0.0), |(n, sum, squares), x| (n + 1.0, sum + x, squares + x * x));
    sum * sum / (count * squares)
}

fn compare(calm: &Observation, burst: &Observation, kind: Kind) -> Value {
    let p99_us = |seen: &Observation| seen.outcome.latencies(Group::Ordinary, kind).quantile(0.99).as_secs_f64() * 1e6;
    json!({ "without_burst": p99_us(calm), "with_burst": p99_us(burst), "ratio": p99_us(burst) / p99_us(calm) })
}

#[cfg(test)]
mod tests {
    #[test]
    fn jains_index_spans_equal_shares_to_a_monopoly() {
        assert_eq!(super::jain([3.0; 4].into_iter()), 1.0);
        assert_eq!(super::jain([8.0, 0.0, 0.0, 0.0].into_iter()), 0.25);
    }
}
