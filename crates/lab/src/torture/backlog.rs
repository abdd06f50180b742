//! The `backlog-crash` scenario: with a long backlog in the redo logs and the buffers full, an owner dies, and then its successor.

use super::fault::Fault;
use super::fleet;
use super::guest::{Guest, Habits};
use super::history::{Time, Via, seconds};
use super::report::Report;
use super::rig::{Managed, Rig, STUCK_AFTER, on_new_lab};
use super::workload::Mix;
use crate::cluster::Node;
use crate::scenario::{Scale, Setup};
use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};
use std::collections::BTreeSet;
use std::path::Path;
use std::time::{Duration, Instant};

const STEP: Duration = Duration::from_secs(1);
const QUIET_DISK_BYTES: u64 = 4 << 20;

const QUIET: Habits = Habits {
    mix: Mix::Quiet,
    requests_per_second: 4,
    stay: None,
    restarts: false,
    patience: None,
    linger: Duration::ZERO,
};

/// With N = 1 the successor dies once the copies are restored, and with N = 2 in the middle of its takeover.
pub fn run(dir: &Path, setup: &Setup, replicas: usize) -> Result<Report> {
    let Setup { scale, seed, .. } = setup;
    on_new_lab(dir, &fleet::lab_spec(setup, replicas), Managed::AsLoad, |rig, report| {
        report.figures = json!({"scenario": "backlog-crash", "seed": seed, "replicas": replicas, "scale": scale});
        let guests = start_burst(rig, setup)?;
        report.figures["seconds_to_fill"] = json!(await_backlog(rig, scale)?);
        report.episodes_with_full_buffers = 1;

        let crash_owner = |then: &dyn Fn(Node) -> Result<Vec<Node>>| {
            let owner = owner_of(rig, &guests[0])?;
            pause_array_until_buffers_are_full(rig, scale, owner)?;
            crash(rig, &guests, owner, || then(owner))
        };
        let resume_array = |_| {
            rig.lab.resume(Node::Array);
            Ok(Vec::new())
        };
        let crashes = if replicas == 1 {
            vec![crash_owner(&resume_array)?, crash_owner(&resume_array)?]
        } else {
            // With the array paused, a takeover can't get past fencing, so the second kill is sure to meet it.
            vec![crash_owner(&|owner| kill_successor(rig, &guests[0], owner))?]
        };
        (0..2).for_each(|_| report.count_fault(Fault::Kill));
        report.figures["crashes"] = crashes.into();
        report.measure(&rig.recorder.history());

        rig.hosts().into_iter().filter(|host| !rig.lab.is_running(*host)).try_for_each(|host| rig.lab.restart(host))?;
        let disks: Vec<usize> = guests.iter().map(|guest| guest.export).collect();
        fleet::finish(rig, &guests, &disks, report)
    })
}

/// Half of the desktops, on every host, offer ten times what the array can take.
fn start_burst(rig: &Rig, setup: &Setup) -> Result<Vec<Guest>> {
    let scale = &setup.scale;
    let writers = scale.desktops as usize / 2;
    let requests_per_second = (10 * scale.array_iops / writers as u64) as u32;
    // They write every other block, and so have room to fill the hosts' whole memory without an overwrite.
    let writer_bytes = (2 * scale.hosts as u64 * scale.memory_bytes / writers as u64).next_multiple_of(1 << 20);
    let image = rig.import_image("image", QUIET_DISK_BYTES, 0)?;
    let make_disk = |index, name: &str| match index < writers {
        true => rig.create_disk(name, writer_bytes),
        false => rig.clone_disk(name, image),
    };
    let habits = |index| if index < writers { Habits { mix: Mix::Burst, requests_per_second, ..QUIET } } else { QUIET };
    fleet::start_desktops(rig, setup, make_disk, habits)
}

/// Waits until the hosts have more to apply than their buffers could hold, and gives the seconds that took.
fn await_backlog(rig: &Rig, scale: &Scale) -> Result<f64> {
    let began = Instant::now();
    while began.elapsed() < scale.spread().max(STUCK_AFTER) {
        std::thread::sleep(STEP);
        if total(rig, "blockpool_dirty_bytes")? >= scale.pool_bytes() as f64 / 3.0 {
            return Ok(began.elapsed().as_secs_f64());
        }
    }
    bail!("no backlog built up")
}

/// Logging keeps up with the burst, so only a pause fills the buffers. They are full when the owner holds writers back,
/// and what is not logged has all but stopped growing on every host.
fn pause_array_until_buffers_are_full(rig: &Rig, scale: &Scale, owner: Node) -> Result<()> {
    rig.lab.pause(Node::Array);
    let (began, mut before) = (Instant::now(), 0.0);
    while began.elapsed() < scale.spread().max(STUCK_AFTER) {
        std::thread::sleep(STEP);
        let unlogged_bytes = total(rig, "blockpool_unlogged_bytes")?;
        let blocks_per_second = (unlogged_bytes - before) / 4096.0 / STEP.as_secs_f64();
        let holds_writers_back = rig.lab.metrics(owner)?.sum("blockpool_disks_throttled") > 0.0;
        if holds_writers_back && blocks_per_second < scale.array_iops as f64 / 2.0 {
            rig.recorder
                .note(format!("buffers are full, with {:.0} MiB not logged", unlogged_bytes / f64::from(1 << 20)));
            return Ok(());
        }
        before = unlogged_bytes;
    }
    bail!("the buffers never filled")
}

fn total(rig: &Rig, metric: &str) -> Result<f64> {
    let running = rig.hosts().into_iter().filter(|host| rig.lab.is_running(*host));
    running.map(|host| Ok(rig.lab.metrics(host)?.sum(metric))).sum()
}

fn owner_of(rig: &Rig, guest: &Guest) -> Result<Node> {
    rig.eventually(|| rig.lab.node(&rig.status(guest.export)?.owner.context("the disk has no owner")?))
}

fn kill_successor(rig: &Rig, guest: &Guest, owner: Node) -> Result<Vec<Node>> {
    let successor = rig.eventually(|| {
        let successor = owner_of(rig, guest)?;
        ensure!(successor != owner, "nobody takes over from {owner}");
        Ok(successor)
    })?;
    rig.recorder.note(format!("Kill {successor}, the successor: {:?}", rig.status(guest.export)?));
    rig.lab.kill(successor)?;
    rig.lab.resume(Node::Array);
    Ok(vec![successor])
}

/// Kills a host, lets `then` kill more, and times the recovery from the last death.
fn crash(rig: &Rig, guests: &[Guest], host: Node, then: impl FnOnce() -> Result<Vec<Node>>) -> Result<Value> {
    let is_there = |guest: &&Guest| guest.host().map(Node::Host) == Some(host);
    let orphans: BTreeSet<usize> = guests.iter().filter(is_there).map(|guest| guest.export).collect();
    let dirty_bytes = rig.lab.metrics(host)?.sum("blockpool_dirty_bytes");
    let unlogged_bytes = rig.lab.metrics(host)?.sum("blockpool_unlogged_bytes");
    rig.inspect(host)?;
    rig.recorder.note(format!("Kill {host}"));
    let mut killed = rig.recorder.now();
    rig.lab.kill(host)?;
    let mut dead = then()?;
    if !dead.is_empty() {
        killed = rig.recorder.now();
    }
    dead.push(host);
    rig.await_copies(&dead)?;
    let restored = rig.recorder.now();
    let serving = rig.eventually(|| serving_again(rig, &orphans, &dead, killed))?;
    rig.recorder.note("recovered");
    Ok(json!({
        "disks": orphans.len(),
        "dirty_bytes": dirty_bytes,
        "unlogged_bytes": unlogged_bytes,
        "seconds_until_serving": seconds(serving - killed),
        "seconds_until_copies": seconds(restored - killed),
    }))
}

/// When the last of the disks first answered a request on a host that lives.
fn serving_again(rig: &Rig, disks: &BTreeSet<usize>, dead: &[Node], killed: Time) -> Result<Time> {
    let history = rig.recorder.history();
    let mut answers: Vec<(Time, usize)> = Vec::new();
    for request in &history.requests {
        let connection = history.connection_of(request);
        let is_alive = matches!(connection.via, Via::Host(host) if !dead.contains(&Node::Host(host)));
        if is_alive && request.is_done() && request.answered > killed && disks.contains(&connection.export) {
            answers.push((request.answered, connection.export));
        }
    }
    let first = |disk: &usize| answers.iter().filter(|(_, export)| export == disk).map(|(time, _)| *time).min();
    let firsts: Option<Vec<Time>> = disks.iter().map(first).collect();
    Ok(firsts.context("a disk of the dead host is not served")?.into_iter().max().unwrap_or(killed))
}
