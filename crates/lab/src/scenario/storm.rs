//! The boot storm, the morning after it, and the lone desktop that both are compared with.

use std::time::{Duration, Instant};

use anyhow::Result;
use blockpool_block::{Random, mix};
use serde_json::{Value, json};

use super::boots::{self, fleet};
use super::figures::{self, MIB};
use super::report::Findings;
use super::rig::Rig;
use super::setup::Then;
use super::watch::Measure;
use super::{Observation, Scale, Scenario, Setup, Start, causes, qemu, start};
use crate::content::{BLOCK_BYTES, IMAGES};
use crate::desktops::trace::{OP_BYTES, touched};
use crate::desktops::{Assignment, Group, Kind, Load};

pub(super) fn storm(rig: &Rig) -> Result<Findings> {
    let (seen, began) = start::play_storm(rig, Vec::new(), Ok)?;
    let findings = findings(&seen, rig.setup, Drained::Fully).with("changes", figures::changes(rig.lab)?);
    Ok(causes::add(findings, rig.lab, &seen.outcome, began))
}

/// What must have happened to all writes within a storm's limit.
#[derive(Clone, Copy)]
pub enum Drained {
    Logged,
    Fully,
}

pub fn findings(seen: &Observation, setup: &Setup, drained: Drained) -> Findings {
    let findings = figures::common(seen, &setup.scale).with("boot_set", boot_set(seen, setup));
    let Some(limit) = drain_limit(setup) else { return findings };
    let time = match drained {
        Drained::Logged => seen.logged(),
        Drained::Fully => seen.drain,
    };
    findings
        .with("drain_limit_s", limit.as_secs_f64().into())
        .with("drained_in_time", time.is_some_and(|time| time <= limit).into())
}

fn drain_limit(Setup { scenario, scale, .. }: &Setup) -> Option<Duration> {
    let is_shortened = scale.spread() < Scale::of(*scenario).spread();
    let is_unlimited = matches!(scenario, Scenario::StormHead | Scenario::Login | Scenario::Rush);
    (!is_shortened && !is_unlimited).then(|| scale.spread() / 3)
}

/// What was read from the array, against the distinct blocks that the boot reads of all images.
fn boot_set(seen: &Observation, setup: &Setup) -> Value {
    let requests = boots::measured_trace(setup).sample(setup.scale.sample);
    let distinct = |unit_bytes| (touched(&requests, Kind::Read, unit_bytes).len() * IMAGES as usize) as f64;
    let (bytes, windows) = (distinct(BLOCK_BYTES as u64) * BLOCK_BYTES as f64, distinct(OP_BYTES));
    let image_bytes = seen.array.last(Measure::ImageBlocksRead) * BLOCK_BYTES as f64;
    // Another build's array may hold a new version as written blocks, which it doesn't count as an image's.
    let counts_images = setup.programs.is_none() || setup.conditions.start != Start::Rollout;
    json!({
        "mib": bytes / MIB,
        "array_bytes_per_byte": (seen.read_early.bytes + seen.array.last(Measure::ArrayReadBytes)) / bytes,
        "image_bytes_per_byte": counts_images.then_some((seen.read_early.image_bytes + image_bytes) / bytes),
        "read_before_the_start_mib": seen.read_early.bytes / MIB,
        "array_ops_per_window": seen.array.last(Measure::ArrayReadOps) / windows,
    })
}

/// How many boots warm a host's cache.
const WARMING: usize = 2;

fn clones_on_one_host(rig: &Rig, count: usize) -> Result<Vec<Assignment>> {
    let (load, group, power_on) = (rig.scale().boot(), Group::Ordinary, Duration::ZERO);
    let desktop = |desktop: usize| Assignment { desktop: desktop as u32, image: 0, host: 0, power_on, load, group };
    let desktops: Vec<Assignment> = (0..count).map(desktop).collect();
    rig.create_disks(&desktops).map(|()| desktops)
}

/// Boots new clones of one image on one host, all at once, after others have warmed the cache.
pub(super) fn warm_boots(rig: &Rig) -> Result<Findings> {
    let mut warming = clones_on_one_host(rig, WARMING + rig.scale().desktops as usize)?;
    let measured = warming.split_off(WARMING);
    rig.play("warming the cache", warming, Then::CarryOn)?;
    if let Some(through) = rig.setup.conditions.through {
        return qemu::many_boots::run(rig, &measured, through);
    }
    let began = Instant::now();
    let seen = rig.play("all at once", measured, rig.setup.after_load)?;
    Ok(causes::add(figures::common(&seen, rig.scale()), rig.lab, &seen.outcome, began))
}

/// Boots new clones of one image on one host, one after another. The first ones warm the cache.
pub(super) fn alone(rig: &Rig) -> Result<Findings> {
    const MEASURED: usize = 5;
    let desktops = clones_on_one_host(rig, WARMING + MEASURED)?;
    let boot = |desktop| rig.play("one desktop", vec![desktop], Then::Drain);
    let boots = desktops.into_iter().map(boot).collect::<Result<Vec<Observation>>>()?;
    let wait_s = |boot: &Observation| boot.outcome.desktops[0].wait.as_secs_f64();
    Ok(figures::common(&boots[WARMING + MEASURED - 1], rig.scale())
        .with("wait_s", figures::waits(boots[WARMING..].iter().map(|boot| &boot.outcome.desktops[0])))
        .with("cold_wait_s", wait_s(&boots[0]).into()))
}

pub(super) fn morning(rig: &Rig) -> Result<Findings> {
    let (scale, seed) = (rig.scale(), rig.setup.seed);
    let yesterday = fleet(scale, seed);
    rig.create_disks(&yesterday)?;
    let storm = rig.play("yesterday's storm", yesterday.clone(), Then::Drain)?;

    let mut random = Random::new(mix(!seed));
    let come_back = |desktop: Assignment| Assignment {
        host: (desktop.host + 1 + random.below(scale.hosts as u64 - 1) as usize) % scale.hosts,
        power_on: scale.spread().mul_f64(random.fraction()),
        load: Load::Reboot { trace: scale.trace, sample: scale.sample },
        ..desktop
    };
    let morning = rig.play("this morning's storm", yesterday.into_iter().map(come_back).collect(), Then::Drain)?;
    Ok(findings(&morning, rig.setup, Drained::Fully)
        .with("yesterday_wait_s", figures::waits(storm.outcome.desktops.iter())))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn images_are_unevenly_popular_and_every_host_runs_them_all() {
        let fleet = fleet(&Scale::of(Scenario::StormSmall), 1);
        let users = |image| fleet.iter().filter(move |desktop| desktop.image == image);
        assert!(users(0).count() > 3 * users(IMAGES - 1).count());
        assert!((0..IMAGES).all(|image| (0..16).all(|host| users(image).any(|desktop| desktop.host == host))));
    }
}
