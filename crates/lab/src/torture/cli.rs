//! `blockpool-lab torture`, and the two scenarios of `run` that are judged by the same checker.

use super::{Plan, backlog, crowd, moves};
use crate::cluster::Backend;
use crate::scenario::{self, Rival, Scenario, Setup};
use anyhow::{Result, ensure};
use serde_json::json;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

#[derive(clap::Args)]
pub struct Torture {
    /// For how long faults go on. The last checks take about a minute more
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    /// Go on until there have been at least this many faults
    #[arg(long, default_value_t = 0)]
    faults: u64,
    /// How often the whole site then loses power under load. The first time, the load is light
    #[arg(long, default_value_t = 3)]
    power_cuts: u32,
    /// Picks the faults and the requests [default: from the clock]
    #[arg(long)]
    seed: Option<u64>,
    /// How many peers mirror each write [default: 1 for an odd seed, 2 for an even one]
    #[arg(long)]
    replicas: Option<usize>,
    /// What holds the volumes. With files there is no fault of the array, and the operator's word fences. The
    /// mount adds its own faults, a fence agent and racing commands
    #[arg(long, value_enum, default_value_t = Backend::StandIn)]
    backend: Backend,
    /// With files: use the mounts DIR/host-N, DIR/operator and DIR/server, as `scripts/nfs-machine` makes in /nfs
    #[arg(long, value_name = "DIR")]
    mounts: Option<PathBuf>,
    /// Add desktops that boot together, cells that split and merge, longer trouble with etcd, and with files a fence
    /// agent
    #[arg(long)]
    crowd: bool,
    /// The hosts of a crowd. Only above 32 does a busy home turn its pages over to deputies
    #[arg(long, default_value_t = crowd::HOSTS, requires = "crowd")]
    hosts: usize,
    /// Have the guests work, move and lose patience this many times slower, as an emulated machine needs
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000), conflicts_with = "crowd")]
    slowdown: u32,
    /// Make the lab's folder in this one. It is kept if a promise is broken [default: the temporary folder]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The folder of the two programs to run [default: this one's]
    #[arg(long)]
    programs: Option<PathBuf>,
}

impl Torture {
    pub fn run(self) -> Result<()> {
        let seed = self.seed.unwrap_or(SystemTime::UNIX_EPOCH.elapsed()?.as_millis() as u64 % 1_000_000_000);
        let replicas = self.replicas.unwrap_or(2 - seed as usize % 2);
        eprintln!("seed {seed}, N = {replicas}");
        let duration = Duration::from_secs(self.seconds);
        let Torture { faults, power_cuts, backend, mounts, crowd, hosts, slowdown, programs, .. } = self;
        // Three hosts may go, and leave the N + 1 that writes need.
        let hosts = if crowd { hosts } else { replicas + 4 };
        let plan =
            Plan { seed, duration, faults, power_cuts, hosts, replicas, backend, mounts, crowd, slowdown, programs };
        super::run(&new_dir(self.dir.as_deref(), &format!("torture-{seed}")), &plan)?.print()
    }
}

/// `blockpool-lab run move`, or `run backlog-crash` with N = 1 and then N = 2, whose last line is of both.
pub fn run_scenario(setup: &Setup, out: Option<&Path>) -> Result<()> {
    let name = scenario::name(&setup.scenario);
    ensure!(setup.against != Rival::Array, "{name} is about hosts, so it can't run against the bare array");
    let dir = new_dir(setup.dir.as_deref(), &name);
    let json = if setup.scenario == Scenario::Move {
        let report = moves::run(&dir, setup)?;
        report.print()?;
        json!(report)
    } else {
        let run = |replicas| backlog::run(&dir, setup, replicas).and_then(|report| report.print().map(|()| report));
        let both = json!({"scenario": name, "passed": true, "runs": [run(1)?, run(2)?]});
        println!("{both}");
        both
    };
    Ok(out.map_or(Ok(()), |file| std::fs::write(file, json.to_string()))?)
}

fn new_dir(parent: Option<&Path>, name: &str) -> PathBuf {
    parent.map_or_else(std::env::temp_dir, Path::to_owned).join(format!("blockpool-{name}-{}", std::process::id()))
}
