//! The cluster of `storm-small`, with recording guests on it: what `move` and `backlog-crash` share.

use super::finale;
use super::guest::{Guest, Habits};
use super::report::Report;
use super::rig::Rig;
use crate::cluster::{ArraySpec, LabSpec, Node};
use crate::scenario::Setup;
use anyhow::Result;
use blockpool_block::mix;
use serde_json::json;

pub(super) fn lab_spec(setup: &Setup, replicas: usize) -> LabSpec {
    LabSpec { replicas, array: setup.scale.array_spec("--volatile-cache"), ..setup.lab_spec() }
}

/// Makes a disk for each desktop, and starts them all, evenly over the hosts.
pub(super) fn start_desktops(
    rig: &Rig,
    setup: &Setup,
    make_disk: impl Fn(usize, &str) -> Result<usize> + Sync,
    habits: impl Fn(usize) -> Habits,
) -> Result<Vec<Guest>> {
    let mut disks = Vec::new();
    for batch in (0..setup.scale.desktops as usize).collect::<Vec<_>>().chunks(8) {
        std::thread::scope(|scope| {
            let make = |&index: &usize| {
                let make_disk = &make_disk;
                scope.spawn(move || make_disk(index, &format!("desktop-{index}")))
            };
            let threads: Vec<_> = batch.iter().map(make).collect();
            disks.extend(threads.into_iter().map(|thread| thread.join().expect("making a disk doesn't panic")));
        });
    }
    let start = |(index, disk): (usize, Result<usize>)| {
        Ok(Guest::start(
            &rig.dialler,
            disk?,
            index % rig.lab.spec().hosts,
            habits(index),
            mix(setup.seed ^ mix(index as u64)),
        ))
    };
    disks.into_iter().enumerate().map(start).collect()
}

/// Ends the measured part, and checks every byte of `disks`. That goes faster on an array with no limit.
pub(super) fn finish(rig: &Rig, guests: &[Guest], disks: &[usize], report: &mut Report) -> Result<()> {
    report.count_moves(guests);
    let peaks: Vec<u64> = rig.hosts().into_iter().map(|host| rig.inspect(host)).collect::<Result<_>>()?;
    report.figures["peak_rss_bytes"] = json!(peaks.iter().max());
    report.figures["array_ops"] = json!(rig.lab.metrics(Node::Array)?.sum("array_ops_total"));
    guests.iter().for_each(Guest::stop);
    let unlimited = ArraySpec { iops: 10_000_000, latency: Default::default(), ..rig.lab.spec().array.clone() };
    rig.lab.restart_array_as(unlimited.clone())?;
    rig.stop_guests(guests)?;
    finale::read_back(rig, disks, &unlimited)
}
