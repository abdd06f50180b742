//! Bringing about what has happened before a storm.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use blockpool_workload::plan::NIGHT;
use serde::{Deserialize, Serialize};

use super::progress::spinner;
use super::rig::{Rig, Then};
use super::{Observation, Setup, Start, storm};
use crate::cluster::{Lab, Node};
use crate::content::{BLOCK_BYTES, IMAGES, REGION_BYTES};
use crate::desktops::trace::Trace;
use crate::desktops::{Assignment, Load, Outage, Plan};

/// The storm from which the cluster may learn, if the start has one.
pub fn earlier_storm(setup: &Setup) -> Option<Vec<Assignment>> {
    let mut desktops = setup.conditions.start.has_earlier_storm().then(|| desktops(setup, setup.scale.trace))?;
    if setup.conditions.start == Start::Rehearsed {
        let (like, hosts, power_on) = (desktops.swap_remove(0), setup.scale.hosts, Duration::ZERO);
        let rehearsal = |image| Assignment { desktop: image, image, host: image as usize % hosts, power_on, ..like };
        return Some((0..IMAGES).map(rehearsal).collect());
    }
    desktops.truncate(setup.conditions.earlier_desktops.unwrap_or(usize::MAX));
    Some(desktops)
}

/// After an earlier storm these are new clones, each on another host than the desktop whose place it takes, and the
/// first powers on at once. So all such starts have the same desktops, whose waits can be compared.
pub fn measured_storm(setup: &Setup) -> Vec<Assignment> {
    let (start, scale, desktops) = (setup.conditions.start, &setup.scale, desktops(setup, measured_trace(setup)));
    if !start.has_earlier_storm() {
        return desktops;
    }
    let first_power_on = desktops.iter().map(|desktop| desktop.power_on).min().unwrap_or_default();
    let first_number = if start == Start::Rehearsed { scale.desktops.max(IMAGES) } else { scale.desktops };
    let successor = |desktop: Assignment| Assignment {
        desktop: desktop.desktop + first_number,
        image: if start == Start::Rollout { desktop.image + IMAGES } else { desktop.image },
        host: (desktop.host + scale.hosts / 2) % scale.hosts,
        power_on: desktop.power_on - first_power_on,
        ..desktop
    };
    desktops.into_iter().map(successor).collect()
}

/// Where two boots were recorded, the one that is measured isn't the one that was learned from.
pub fn measured_trace(setup: &Setup) -> Trace {
    let is_plain = !setup.conditions.start.has_earlier_storm() && !setup.conditions.vary;
    if is_plain { setup.scale.trace } else { setup.scale.trace.again() }
}

/// The logical regions that the desktops of either storm may touch.
pub fn boot_regions(setup: &Setup) -> BTreeSet<u64> {
    let mut traces = vec![setup.scale.trace, measured_trace(setup)];
    traces.dedup();
    let requests = traces.into_iter().flat_map(|trace| trace.sample(setup.scale.sample));
    requests.filter(|request| request.length > 0).map(|request| request.offset / REGION_BYTES).collect()
}

fn desktops(setup: &Setup, trace: Trace) -> Vec<Assignment> {
    let sample = setup.scale.sample;
    let load = if setup.conditions.vary { Load::VariedBoot { trace, sample } } else { Load::Boot { trace, sample } };
    storm::fleet(&setup.scale, setup.seed).into_iter().map(|desktop| Assignment { load, ..desktop }).collect()
}

/// What the array has given in some period, and what the hosts have passed on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ArrayReads {
    pub bytes: f64,
    /// The part of that which is images' content, and not their indexes or traces.
    pub image_bytes: f64,
    /// Between the hosts' pools.
    pub moved_bytes: f64,
}

impl ArrayReads {
    /// Since the array started.
    pub fn so_far(lab: &Lab) -> Result<ArrayReads> {
        let metrics = lab.metrics(Node::Array)?;
        let image_bytes = metrics.sum("array_image_blocks_read_total") * BLOCK_BYTES as f64;
        let hosts = (0..lab.spec().hosts).filter_map(|host| lab.metrics(Node::Host(host)).ok());
        let moved_bytes = hosts.map(|host| host.get("blockpool_link_sent_bytes_total", "\"pool\"")).sum();
        Ok(ArrayReads { bytes: metrics.get("array_bytes_total", "\"read\""), image_bytes, moved_bytes })
    }

    pub fn since(self, earlier: ArrayReads, start: Start) -> ArrayReads {
        ArrayReads {
            bytes: self.bytes - earlier.bytes,
            image_bytes: self.image_bytes - earlier.image_bytes,
            moved_bytes: self.moved_bytes - if start.restarts_hosts() { 0.0 } else { earlier.moved_bytes },
        }
    }
}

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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Conditions, Rival, Scale, Scenario};

    #[test]
    fn after_an_earlier_storm_new_clones_boot_on_hosts_that_have_not_seen_their_image() {
        let mut setup = Setup::new(Scenario::StormHead, Rival::Blockpool, Scale::of(Scenario::StormHead));
        assert!(earlier_storm(&setup).is_none());
        setup.conditions.start = Start::Warm;
        let (earlier, measured) = (earlier_storm(&setup).unwrap(), measured_storm(&setup));
        let are_strangers = |old: &Assignment, new: &Assignment| {
            old.desktop != new.desktop && (old.host, old.image) != (new.host, new.image)
        };
        assert!(earlier.iter().all(|old| measured.iter().all(|new| are_strangers(old, new))));
        assert!(measured.iter().any(|desktop| desktop.power_on == Duration::ZERO));
    }

    #[test]
    fn a_shortened_earlier_storm_leaves_the_measured_one_whole() {
        let mut setup = Setup::new(Scenario::Rush, Rival::Blockpool, Scale::of(Scenario::Rush));
        setup.conditions = Conditions { start: Start::Restart, earlier_desktops: Some(60), ..Conditions::default() };
        assert_eq!((earlier_storm(&setup).unwrap().len(), measured_storm(&setup).len()), (60, 4000));
    }
}
