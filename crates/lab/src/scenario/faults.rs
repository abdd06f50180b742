//! What a fault costs the desktops. Whether it can cost them data is the question of `make check`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use blockpool_block::mix;
use serde_json::json;

use super::figures::{self, MIB};
use super::report::Findings;
use super::rig::Rig;
use super::setup::Then;
use super::storm::{self, Drained};
use super::watch::Measure;
use super::{Rival, Scale, causes, start};
use crate::cluster::{Lab, Node};
use crate::content::BLOCK_BYTES;
use crate::desktops::{Assignment, Group, Load, Outage};

/// How long a host stays away: past every lease, and the 5 s in which its disks should serve again.
const ABSENCE: Duration = Duration::from_secs(7);
/// How long a host that is back gets before desktops start on it again.
const RETURN: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(200);
const REPAIR_LIMIT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub enum Fault {
    Kill,
    Pause,
    Cut,
    Slow,
}

impl Fault {
    /// Returns once it is time to mend it.
    fn strike(self, lab: &Lab, hosts: &[Node], until: Instant) -> Result<()> {
        match self {
            Fault::Kill => {
                // A rack loses its power in one instant.
                hosts.iter().for_each(|host| lab.pause(*host));
                hosts.iter().try_for_each(|host| lab.kill(*host))?;
            }
            Fault::Pause => hosts.iter().for_each(|host| lab.pause(*host)),
            Fault::Cut => lab.cut(hosts, &Vec::from_iter(lab.nodes().into_iter().filter(|it| !hosts.contains(it))))?,
            Fault::Slow => lab.slow_down(hosts, until),
        }
        std::thread::sleep(until.saturating_duration_since(Instant::now()));
        Ok(())
    }

    fn mend(self, lab: &Lab, hosts: &[Node]) -> Result<()> {
        match self {
            Fault::Kill => hosts.iter().try_for_each(|host| lab.restart(*host))?,
            Fault::Pause => hosts.iter().for_each(|host| lab.resume(*host)),
            Fault::Cut => lab.heal()?,
            Fault::Slow => {}
        }
        Ok(())
    }
}

/// The first failure comes two thirds into the storm, when the pool is in full use and much is dirty. Further ones
/// are spread before it and after it, each on another host or rack.
fn outages(scale: &Scale, seed: u64) -> Vec<Vec<Outage>> {
    let first_host = mix(seed) as usize % scale.hosts;
    let first = (scale.spread() * 2 / 3).saturating_sub((ABSENCE + RETURN) * (scale.faults as u32 * 2 / 3));
    let outage = |n: usize| {
        let from = first + (ABSENCE + RETURN) * n as u32;
        let racks = scale.racks.unwrap_or(scale.hosts);
        let hosts = ((first_host + n) % racks..scale.hosts).step_by(racks);
        hosts.map(|host| Outage { host, from, until: from + ABSENCE + RETURN }).collect()
    };
    (0..scale.faults).map(outage).collect()
}

pub(super) fn storm(rig: &Rig, fault: Fault) -> Result<Findings> {
    ensure!(rig.setup.against != Rival::Array, "the bare array has no hosts to fail");
    let outages = outages(rig.scale(), rig.setup.seed);
    let (seen, (began, repairs)) = start::play_storm(rig, outages.concat(), |start| {
        let repairs = outages.iter().map(|outage| inflict(rig, fault, outage, start));
        Ok((start, repairs.collect::<Result<Vec<Duration>>>()?))
    })?;

    let mut figures = figures::restarts(&seen.outcome);
    figures["copies_restored_s"] = repairs.iter().max().map(Duration::as_secs_f64).into();
    figures["count"] = outages.len().into();
    let findings = storm::findings(&seen, rig.setup, Drained::Fully).with("faults", figures);
    Ok(causes::add(findings, rig.lab, &seen.outcome, began))
}

/// Returns how long it took until no disk depended on those hosts. A slow one may keep its part.
fn inflict(rig: &Rig, fault: Fault, outages: &[Outage], start: Instant) -> Result<Duration> {
    let (hosts, struck) = (Vec::from_iter(outages.iter().map(|it| Node::Host(it.host))), start + outages[0].from);
    std::thread::sleep(struck.saturating_duration_since(Instant::now()));
    let (lab, limit) = (rig.lab, if let Fault::Slow = fault { ABSENCE } else { REPAIR_LIMIT });
    let repair = std::thread::scope(|scope| {
        let strike = scope.spawn(|| fault.strike(lab, &hosts, struck + ABSENCE));
        std::thread::sleep(POLL);
        let repair = hosts.iter().try_for_each(|host| wait_for_repair(rig, &host.to_string(), struck + limit));
        let took = struck.elapsed();
        strike.join().expect("a fault doesn't panic").and(repair).map(|()| took)
    });
    fault.mend(lab, &hosts)?;
    repair
}

fn wait_for_repair(rig: &Rig, host: &str, limit: Instant) -> Result<()> {
    while Instant::now() < limit && rig.volumes.any_disk_depends_on(host)? {
        std::thread::sleep(POLL);
    }
    Ok(())
}

/// Each disk in turn is filled on one host, and then written once on the next.
pub(super) fn handover(rig: &Rig) -> Result<Findings> {
    const HANDOVERS: u32 = 10;
    const DIRTY_BYTES: usize = 64 << 20;
    let scale = rig.scale();
    // The array takes some of it before the move.
    let writes = (DIRTY_BYTES / BLOCK_BYTES) as u32 + scale.array_iops as u32 / 4;
    let writer = |desktop: u32, hops: usize, writes| {
        let (host, load) = ((desktop as usize + hops) % scale.hosts, Load::Scatter { writes });
        vec![Assignment { desktop, image: 0, host, power_on: Duration::ZERO, load, group: Group::Ordinary }]
    };
    let (mut times_ms, mut dirty_mib, mut findings) = (Vec::new(), Vec::new(), Findings::default());
    for desktop in 0..HANDOVERS {
        rig.create_disks(&writer(desktop, 0, writes))?;
        let filled = rig.play("writing", writer(desktop, 0, writes), Then::CarryOn)?;
        let moved = rig.play("moving", writer(desktop, 1, 1), Then::Drain)?;
        times_ms.push(moved.outcome.desktops[0].wait.as_secs_f64() * 1e3);
        dirty_mib.push(moved.hosts.iter().map(|host| host.at(0, Measure::DirtyBytes)).sum::<f64>() / MIB);
        findings = figures::common(&filled, scale);
    }
    let handovers = json!({
        "worst_ms": figures::nearest_rank(&times_ms, 100),
        "median_ms": figures::nearest_rank(&times_ms, 50),
        "least_dirty_mib": figures::nearest_rank(&dirty_mib, 1),
    });
    Ok(findings.with("handover", handovers))
}
