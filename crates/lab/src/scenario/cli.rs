//! `blockpool-lab run`.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;

use super::isolation::{self, Trouble};
use super::setup::Then;
use super::{Conditions, Coverage, Overrides, Rival, Scenario, Setup};
use crate::cluster::Backend;

#[derive(clap::Args)]
pub struct Run {
    #[arg(value_enum)]
    scenario: Scenario,
    /// What serves the disks
    #[arg(long, value_enum, default_value_t = Rival::Blockpool)]
    against: Rival,
    /// What holds the volumes: the stand-in array, or a mount that is as slow
    #[arg(long, value_enum, default_value_t = Backend::StandIn)]
    backend: Backend,
    /// How much of each image its index describes
    #[arg(long, value_enum, default_value_t)]
    index: Coverage,
    /// Decides the content, the images' layouts and the order of power-on [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// Also write the report here, with the series that charts are drawn from
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Run the lab in this folder, and leave its logs there [default: a temporary one]
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The folder of another build's two programs, to run as the hosts, the array and the operator's commands
    #[arg(long)]
    programs: Option<PathBuf>,
    /// A line of TOML for every host's configuration
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
    /// How many processes run the desktops [default: one for every four cores]
    #[arg(long)]
    generators: Option<usize>,
    /// End with the load, without draining and checking the array
    #[arg(long)]
    no_drain: bool,
    /// In `isolation`, play only this. May be given more than once [default: all]
    #[arg(long = "trouble", value_enum)]
    troubles: Vec<Trouble>,
    #[command(flatten)]
    conditions: Conditions,
    #[command(flatten)]
    overrides: Overrides,
}

impl Run {
    pub fn run(self) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.backend != Backend::Files,
            "bare files have no speed to measure against; use --backend mount"
        );
        let takes_troubles = self.scenario == Scenario::Isolation;
        anyhow::ensure!(takes_troubles || self.troubles.is_empty(), "--trouble is only for `run isolation`");
        if let Some(programs) = self.programs.as_ref().filter(|_| self.backend == Backend::Mount || takes_troubles) {
            pass_to_lab_in(programs)?;
        }
        let usual = Setup::new(self.scenario, self.against, self.overrides.scale(self.scenario)?);
        let setup = Setup {
            seed: self.conditions.mark(self.seed.unwrap_or(usual.seed)),
            backend: self.backend,
            conditions: self.conditions,
            index: self.index,
            dir: self.dir,
            programs: self.programs,
            settings: self.settings,
            generators: self.generators.unwrap_or(usual.generators).max(1),
            after_load: if self.no_drain { Then::CarryOn } else { Then::Drain },
            ..usual
        };
        setup.check()?;
        match self.scenario {
            Scenario::Isolation => isolation::run(&setup, &self.troubles)?.publish(self.out.as_deref()),
            _ => super::run(&setup)?.publish(self.out.as_deref()),
        }
    }
}

/// Hosts serve no file without an index, and only a build's own lab can index generated images. Returns if that is this one.
fn pass_to_lab_in(programs: &Path) -> anyhow::Result<()> {
    let cannot_run = || format!("can't run the blockpool-lab in {}", programs.display());
    let lab = programs.join("blockpool-lab").canonicalize().with_context(cannot_run)?;
    if lab == std::env::current_exe()? {
        return Ok(());
    }
    Err(Command::new(lab).args(std::env::args_os().skip(1)).exec()).with_context(cannot_run)
}
