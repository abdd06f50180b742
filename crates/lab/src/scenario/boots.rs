//! Which desktops boot in a run's storms, and from which traces.

use std::collections::BTreeSet;
use std::time::Duration;

use blockpool_workload::plan;

use super::{Scale, Setup, Start};
use crate::content::{IMAGES, REGION_BYTES};
use crate::desktops::trace::Trace;
use crate::desktops::{Assignment, Load};

pub fn fleet(scale: &Scale, seed: u64) -> Vec<Assignment> {
    plan::fleet(scale.hosts, scale.desktops, scale.spread(), scale.boot(), seed)
}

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
    fleet(&setup.scale, setup.seed).into_iter().map(|desktop| Assignment { load, ..desktop }).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::scenario::{Conditions, Rival, Scenario};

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
