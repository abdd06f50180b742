//! Guests that have data of their own from earlier days: servers, and persistent desktops. The storm model plays the
//! same loads under the same names.

use std::time::Duration;

use anyhow::Result;
use blockpool_admin::Layout;
use blockpool_workload::plan;

use super::progress::spinner;
use super::rig::Rig;
use super::setup::Then;
use super::watch::Measure;
use super::{Findings, Rival, Scenario, figures};

/// How long disks have to close by themselves, before they are drained.
const EVENING: Duration = Duration::from_secs(30);

pub(super) fn servers(rig: &Rig) -> Result<Findings> {
    let scale = rig.scale();
    let [filling, working] = plan::servers(scale.hosts, scale.desktops, scale.spread(), rig.setup.seed);
    let layout = if rig.setup.scenario == Scenario::ServersPlain { Layout::Plain } else { Layout::Layered };
    rig.volumes.create_disks_as(&filling, layout)?;
    rig.play("filling the disks", filling, Then::Drain)?;
    restart(rig)?;
    Ok(figures::common(&rig.play("working", working, rig.setup.after_load)?, scale))
}

pub(super) fn persistent(rig: &Rig) -> Result<Findings> {
    let (scale, is_updated) = (rig.scale(), rig.setup.scenario == Scenario::Updated);
    let [first, second, new_clones, morning] =
        plan::persistent(scale.hosts, scale.desktops, scale.spread(), scale.sample, is_updated, rig.setup.seed);
    rig.create_disks(&[&first[..], &new_clones].concat())?;
    rig.play("the first day", first, Then::Drain)?;
    rig.volumes.drain_until_clean()?;
    rig.play("the second day", second, Then::CarryOn)?;
    rig.volumes.let_disks_close(EVENING)?;
    restart(rig)?;
    rig.play("booting each image", new_clones, Then::Drain)?;
    let seen = rig.play("the morning", morning, rig.setup.after_load)?;
    let read_ops = seen.array.last(Measure::ArrayReadOps) / f64::from(scale.desktops);
    Ok(figures::common(&seen, scale).with("array_read_ops_per_desktop", read_ops.into()))
}

pub(super) fn warm_files(rig: &Rig) -> Result<Findings> {
    let (scale, seed) = (rig.scale(), rig.setup.seed);
    let [boots, writes, reads] =
        plan::warm_files(scale.hosts, scale.desktops, scale.spread(), scale.sample, scale.pool_bytes() / 2, seed);
    rig.create_disks(&boots)?;
    rig.play("booting", boots, Then::Drain)?;
    let bar = spinner("the hosts are idle");
    std::thread::sleep(scale.spread() / 2);
    bar.finish_and_clear();
    rig.play("writing files", writes, Then::Drain)?;
    Ok(figures::common(&rig.play("reading them", reads, rig.setup.after_load)?, scale))
}

fn restart(rig: &Rig) -> Result<()> {
    if rig.setup.against == Rival::Array {
        return Ok(());
    }
    let _bar = spinner("restarting all hosts");
    rig.volumes.drain()?;
    rig.volumes.drain_until_clean()?;
    rig.lab.kill_all_hosts()?;
    rig.lab.start_all_hosts()
}
