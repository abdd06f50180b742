//! Made-up work with what the recorded boots lack: files that only one desktop has, and writes that aren't aligned.
//! The storm model plays the same loads under the same names.

use anyhow::Result;
use blockpool_workload::{Activity, plan};
use serde_json::json;

use super::figures::{self, MIB};
use super::progress::spinner;
use super::rig::Rig;
use super::setup::Then;
use super::watch::Measure;
use super::{Findings, Observation, Scale};
use crate::content::BLOCK_BYTES;
use crate::desktops::{Group, Load};

pub(super) fn own_files(rig: &Rig) -> Result<Findings> {
    let scale = rig.scale();
    let [saving, reading] = plan::own_files(scale.hosts, scale.desktops, scale.spread(), rig.setup.seed);
    rig.create_disks(&saving)?;
    rig.play("saving documents", saving, Then::Drain)?;
    rig.volumes.drain_until_clean()?;

    let bar = spinner("restarting all hosts");
    rig.lab.kill_all_hosts()?;
    rig.lab.start_all_hosts()?;
    bar.finish_and_clear();

    let seen = rig.play("reading documents", reading, rig.setup.after_load)?;
    let downloaders = seen.outcome.desktops.iter().filter(|desktop| desktop.group == Group::Heavy);
    Ok(findings(&seen, scale).with("downloaders_wait_s", figures::waits(downloaders)))
}

pub(super) fn unaligned(rig: &Rig) -> Result<Findings> {
    let (scale, load) = (rig.scale(), Load::Work { activity: Activity::UnalignedOffice, round: 0 });
    let desktops = plan::fleet(scale.hosts, scale.desktops, scale.spread(), load, rig.setup.seed);
    rig.create_disks(&desktops)?;
    Ok(findings(&rig.play("working", desktops, rig.setup.after_load)?, scale))
}

fn findings(seen: &Observation, scale: &Scale) -> Findings {
    let image_bytes = seen.array.last(Measure::ImageBlocksRead) * BLOCK_BYTES as f64;
    let other_bytes = seen.array.last(Measure::ArrayReadBytes) - image_bytes;
    figures::common(seen, scale)
        .with("array_read_mib", json!({ "images": image_bytes / MIB, "other": other_bytes / MIB }))
}
