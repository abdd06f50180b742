//! The scenarios of `docs/scenarios.md`: each starts a cluster, puts a load on it, checks it, and reports figures.

pub mod adopt;
pub mod boots;
pub mod burst;
pub mod causes;
pub mod cli;
mod conditions;
pub mod demo;
mod faults;
pub mod figures;
pub mod generators;
mod indexes;
pub mod isolation;
mod names;
mod observation;
mod other_build;
mod own_data;
pub mod progress;
mod qemu;
mod report;
mod rig;
mod scale;
mod setup;
mod sharing;
pub mod start;
pub mod steady;
pub mod storm;
mod vms;
pub mod volumes;
pub mod watch;
mod work;

pub use conditions::{Conditions, Start};
pub use names::{Rival, Scenario, name};
pub use observation::{ArrayReads, Observation};
pub use report::{Findings, Report};
pub use rig::LEAD;
pub use scale::{Overrides, Scale};
pub use setup::{Coverage, Setup};

use faults::Fault;
use rig::Rig;

/// Runs a scenario on a new cluster. A wrong byte is an error; a missed limit is only reported.
pub fn run(setup: &Setup) -> anyhow::Result<Report> {
    setup.check()?;
    let play = match setup.scenario {
        Scenario::Storm | Scenario::StormSmall | Scenario::StormWide | Scenario::StormDebian => storm::storm,
        Scenario::StormHead | Scenario::Login | Scenario::Rush | Scenario::Pod | Scenario::PodSmall => storm::storm,
        Scenario::Workday | Scenario::Stream => steady::run,
        Scenario::OwnFiles => work::own_files,
        Scenario::WarmFiles => own_data::warm_files,
        Scenario::Unaligned => work::unaligned,
        Scenario::Servers | Scenario::ServersPlain => own_data::servers,
        Scenario::Persistent | Scenario::Updated => own_data::persistent,
        Scenario::Alone => storm::alone,
        Scenario::WarmBoots => storm::warm_boots,
        Scenario::Morning => storm::morning,
        Scenario::Patch => sharing::patch,
        Scenario::Scan => sharing::scan,
        Scenario::HotBlocks => sharing::hot_blocks,
        Scenario::LeaveAndJoin => sharing::leave_and_join,
        Scenario::OnePool => sharing::one_pool,
        Scenario::Burst | Scenario::BurstWide => burst::burst,
        Scenario::BurstArrayStopped => burst::array_stopped,
        Scenario::StormKill => |rig: &Rig| faults::storm(rig, Fault::Kill),
        Scenario::StormPause => |rig: &Rig| faults::storm(rig, Fault::Pause),
        Scenario::StormCut => |rig: &Rig| faults::storm(rig, Fault::Cut),
        Scenario::StormSlow => |rig: &Rig| faults::storm(rig, Fault::Slow),
        Scenario::Handover => faults::handover,
        Scenario::Qemu => qemu::run,
        Scenario::Isolation => return isolation::run(setup, &[]),
        Scenario::Move => vms::moves::run,
        Scenario::BacklogCrash => return vms::backlog::run(setup),
        Scenario::Scatter => vms::one_disk::scatter,
        Scenario::Database => vms::one_disk::database,
    };
    Rig::with(setup, play)
}
