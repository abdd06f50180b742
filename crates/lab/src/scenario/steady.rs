//! Loads that go on for long enough to show what writes cost in all: a working day, and a stream of large writes.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;

use super::figures::{self, MIB};
use super::rig::Rig;
use super::watch::Measure;
use super::{Findings, Observation, Scale, Scenario, Setup, boots, causes};
use crate::content::IMAGE_BYTES;
use crate::desktops::{Assignment, Load};

/// All are on from the start.
pub fn desktops(Setup { scenario, scale, seed, .. }: &Setup) -> Result<Vec<Assignment>> {
    let load = if *scenario == Scenario::Stream {
        let bytes = 2 * scale.pool_bytes() / u64::from(scale.desktops);
        ensure!(bytes <= IMAGE_BYTES, "the disks are too small for twice this pool; give more --desktops");
        Load::Fill { bytes }
    } else {
        Load::Workday { trace: scale.trace, sample: scale.sample, length: scale.spread() }
    };
    let assign = |desktop| Assignment { power_on: Duration::ZERO, load, ..desktop };
    Ok(boots::fleet(scale, *seed).into_iter().map(assign).collect())
}

pub(super) fn run(rig: &Rig) -> Result<Findings> {
    let desktops = desktops(rig.setup)?;
    rig.create_disks(&desktops)?;
    let began = Instant::now();
    let seen = rig.play("working", desktops, rig.setup.after_load)?;
    Ok(causes::add(findings(&seen, rig.scale()), rig.lab, &seen.outcome, began))
}

pub fn findings(seen: &Observation, scale: &Scale) -> Findings {
    let (total, seconds) = (seen.outcome.total(), seen.outcome.last_ready().as_secs_f64());
    let writes = json!({
        "per_second": total.writes as f64 / seconds,
        "mib_per_second": total.write_bytes as f64 / MIB / seconds,
        "array_bytes_per_byte": seen.array.last(Measure::ArrayWriteBytes) / total.write_bytes as f64,
    });
    figures::common(seen, scale).with("writes", writes)
}
