//! Bringing about what has happened before a storm.

use std::time::{Duration, Instant};

use anyhow::Result;
use blockpool_workload::plan::NIGHT;

use super::boots::{earlier_storm, measured_storm};
use super::progress::spinner;
use super::rig::Rig;
use super::setup::Then;
use super::{ArrayReads, Observation, Setup, Start};
use crate::cluster::{Lab, Node};
use crate::content::IMAGES;
use crate::desktops::{Assignment, Load, Outage, Plan};

/// The night is cut short once no host has more to load, as with a build that doesn't prewarm.
pub fn pass_night(lab: &Lab) -> Result<()> {
    let (_bar, began) = (spinner("the hosts prewarm"), Instant::now());
    for host in (0..lab.spec().hosts).map(Node::Host) {
        let is_short = |(_, images): (&str, f64)| images < IMAGES.into();
        while began.elapsed() < NIGHT && lab.metrics(host)?.series("blockpool_prewarmed_images").any(is_short) {
            std::thread::sleep(Duration::from_millis(200));
        }
    }
    Ok(())
}

pub fn give_notice(setup: &Setup) {
    let _bar = spinner("the hosts are idle");
    std::thread::sleep(setup.conditions.idle_time());
}

/// Brings the start about, and then plays the measured storm while `meddle` does what it likes.
pub(super) fn play_storm<T: Send>(
    rig: &Rig,
    outages: Vec<Outage>,
    meddle: impl FnOnce(Instant) -> Result<T> + Send,
) -> Result<(Observation, T)> {
    let (setup, start) = (rig.setup, rig.setup.conditions.start);
    let mut read_by_earlier_storm = (start == Start::Overnight).then(ArrayReads::default);
    if let Some(desktops) = earlier_storm(setup) {
        rig.create_disks(&desktops)?;
        rig.play("the earlier storm", desktops.clone(), Then::Drain)?;
        if let Some(bytes) = setup.conditions.day_writes {
            let work = |desktop| Assignment { load: Load::Fill { bytes }, ..desktop };
            rig.play("the day's writes", desktops.into_iter().map(work).collect(), Then::Drain)?;
        }
        rig.volumes.drain_until_clean()?;
        read_by_earlier_storm = Some(ArrayReads::so_far(rig.lab)?);
    }
    if start == Start::Rollout {
        let _bar = spinner("making new versions of the images");
        rig.volumes.create_new_versions(setup)?;
    }
    let plan = Plan { seed: setup.seed, desktops: measured_storm(setup), outages };
    rig.create_disks(&plan.desktops)?;
    let generators = rig.prepare(&plan)?;
    if start.restarts_hosts() {
        let _bar = spinner("restarting all hosts");
        rig.lab.kill_all_hosts()?;
        rig.lab.start_all_hosts()?;
    }
    if start == Start::Overnight {
        pass_night(rig.lab)?;
    }
    give_notice(setup);
    let read_by_now = ArrayReads::so_far(rig.lab)?;
    let read_early = read_by_earlier_storm.map(|by_then| read_by_now.since(by_then, start)).unwrap_or_default();
    let (seen, meddled) = rig.play_prepared("boot storm", &plan, generators, rig.setup.after_load, meddle)?;
    Ok((Observation { read_early, ..seen }, meddled))
}
