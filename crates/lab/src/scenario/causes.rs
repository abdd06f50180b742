//! What desktops waited for, as their hosts have measured it. A guest can't see where a read was answered from.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use blockpool_disk::Cause;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::report::Findings;
use crate::cluster::Lab;
use crate::desktops::{DesktopOutcome, Group, Outcome, disk_name};

/// Seconds by their cause's name. Causes that took no time are left out.
pub type Parts = BTreeMap<String, f64>;

/// A part of `blockpool report --json`.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reported {
    pub boots: usize,
    /// Of all boots together.
    waited_for_s: Parts,
    slowest: Vec<Boot>,
    wait_s: Value,
}

#[derive(Clone, Serialize, Deserialize)]
struct Boot {
    waited_for_s: Parts,
}

/// A part of `blockpool disk show --json`.
#[derive(Deserialize)]
struct ShownDisk {
    last_boot: Option<Boot>,
}

impl Reported {
    /// Of the boots that have begun within that time. None if there were none, or if no host gives a report.
    pub fn of_last(lab: &Lab, time: Duration) -> Option<Reported> {
        // The command takes a moment to start.
        let since = format!("{}ms", time.as_millis() + 500);
        ask::<Reported>(lab, &["report", "--json", "--since", &since]).filter(|report| report.boots > 0)
    }

    pub fn mean(&self) -> Parts {
        mean([&self.waited_for_s], self.boots)
    }

    /// How many boots the report names as the slowest, and their mean.
    pub fn slowest(&self) -> (usize, Parts) {
        (self.slowest.len(), mean(self.slowest.iter().map(|boot| &boot.waited_for_s), self.slowest.len()))
    }
}

/// Adds `reported` and the parts of the wait for desktops that have powered on since `began`, if the hosts have figures.
pub fn add(findings: Findings, lab: &Lab, outcome: &Outcome, began: Instant) -> Findings {
    let mut desktops = Vec::from_iter(outcome.desktops.iter().filter(|desktop| desktop.group == Group::Ordinary));
    desktops.sort_by_key(|desktop| desktop.wait);
    let p99 = (desktops.len() * 99).div_ceil(100).checked_sub(1).map(|rank| desktops[rank]);
    let (Some(p99), Some(report)) = (p99, Reported::of_last(lab, began.elapsed())) else { return findings };
    let shown = ask::<ShownDisk>(lab, &["disk", "show", "--json", &disk_name(p99.desktop)]);
    let split = json!({
        "p99": shown.and_then(|disk| disk.last_boot).map(|boot| split(&[p99], &boot.waited_for_s)),
        "mean": split(&Vec::from_iter(&outcome.desktops), &report.mean()),
    });
    let by_request = json!({
        "opening": p99.split.opening.as_secs_f64(),
        "reads": p99.split.reads.iter().sum::<Duration>().as_secs_f64(),
        "writes": p99.split.writes.as_secs_f64(),
    });
    let reported =
        json!({ "boots": report.boots, "p99_wait_s": report.wait_s["p99"], "median_wait_s": report.wait_s["median"] });
    findings.with("reported", reported).with("wait_split_s", split).with("p99_wait_by_request_s", by_request)
}

pub fn seconds_of(cause: Cause, parts: &Parts) -> f64 {
    parts.get(&name(cause)).copied().unwrap_or(0.0)
}

fn name(cause: Cause) -> String {
    json!(cause).as_str().expect("a cause is written as its name").to_owned()
}

/// Every cause, and as `unseen` the rest of these desktops' mean wait. They time the opening themselves, since some loads
/// open their disks before the start.
fn split(desktops: &[&DesktopOutcome], parts: &Parts) -> Value {
    let mean = |time: fn(&DesktopOutcome) -> Duration| {
        desktops.iter().map(|desktop| time(desktop).as_secs_f64()).sum::<f64>() / desktops.len() as f64
    };
    let mut split = Parts::from(Cause::ALL.map(|cause| (name(cause), seconds_of(cause, parts))));
    split.insert(name(Cause::Opening), mean(|desktop| desktop.split.opening));
    split.insert("unseen".to_owned(), mean(|desktop| desktop.wait) - split.values().sum::<f64>());
    json!(split)
}

fn mean<'a>(sums: impl IntoIterator<Item = &'a Parts>, boots: usize) -> Parts {
    let mut mean = Parts::new();
    for (cause, seconds) in sums.into_iter().flatten() {
        *mean.entry(cause.clone()).or_default() += seconds / boots as f64;
    }
    mean
}

/// By a command, since the hosts may be another build's.
fn ask<T: DeserializeOwned>(lab: &Lab, command: &[&str]) -> Option<T> {
    serde_json::from_str(&lab.run(command).ok()?).ok()
}
