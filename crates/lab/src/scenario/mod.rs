//! The scenarios of `docs/scenarios.md`: each starts a cluster, puts a load on it, checks it, and reports figures.

pub mod burst;
pub mod cli;
pub mod demo;
mod faults;
pub mod figures;
pub mod generators;
pub mod isolation;
pub mod progress;
mod report;
mod rig;
mod scale;
mod sharing;
pub mod storm;
pub mod volumes;
pub mod watch;

pub use report::{Findings, Report};
pub use rig::{Observation, Setup};
pub use scale::{Overrides, Scale};

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use faults::Fault;
use rig::Rig;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Scenario {
    /// 4,000 desktops boot on 120 hosts. Needs separate machines
    Storm,
    /// 533 desktops boot on 16 hosts, each replaying a 16th of the trace
    StormSmall,
    /// 4,000 desktops boot on 120 hosts, each replaying a 64th of the trace
    StormWide,
    /// As storm-small, with a quarter of the Debian desktop's trace
    StormDebian,
    /// One desktop of storm-small at a time, on a warm cache
    Alone,
    /// After a storm, every desktop boots on another host and reads what it wrote
    Morning,
    /// Every desktop writes the same content at addresses of its own, and reads it
    Patch,
    /// A steady load, while a tenth of the desktops read twice the pool's size
    Scan,
    /// 4,000 desktops read the same 3,000 blocks at once
    HotBlocks,
    /// Three quarters of all memory is read through one host, and then through another
    OnePool,
    /// A host leaves a warm pool, and joins it again
    LeaveAndJoin,
    /// Half the desktops offer ten times the writes that the array can take
    Burst,
    /// The same burst from 120 hosts
    BurstWide,
    /// The same burst, with the array stopped for half of it
    BurstArrayStopped,
    /// Hosts are killed during storm-small
    StormKill,
    /// Hosts are paused during storm-small
    StormPause,
    /// Hosts are cut off during storm-small. Needs root
    StormCut,
    /// Disks with 64 MiB dirty move to another host
    Handover,
    /// What a bad volume, a greedy guest or a troubled host costs the other disks. Needs root
    Isolation,
    /// Disks hop between hosts, and back, while their blocks are overwritten and read
    Move,
    /// With buffers full, an owner is killed and then its successor; with N = 1, then N = 2
    BacklogCrash,
}

/// What the desktops' disks are served by.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Rival {
    Blockpool,
    /// The array itself, with no cache
    Array,
    /// blockpool, with each host's read cache kept to itself
    PerHost,
}

/// The name of a scenario or a rival on the command line.
pub fn name(value: &impl ValueEnum) -> String {
    value.to_possible_value().expect("no value is hidden").get_name().to_owned()
}

/// Runs a scenario on a new cluster. A wrong byte is an error; a missed limit is only reported.
pub fn run(setup: &Setup) -> anyhow::Result<Report> {
    let play = match setup.scenario {
        Scenario::Storm | Scenario::StormSmall | Scenario::StormWide | Scenario::StormDebian => storm::storm,
        Scenario::Alone => storm::alone,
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
        Scenario::Handover => faults::handover,
        Scenario::Isolation => return isolation::run(setup, &[]),
        Scenario::Move | Scenario::BacklogCrash => anyhow::bail!("this scenario is played by the torture module"),
    };
    Rig::with(setup, play)
}
