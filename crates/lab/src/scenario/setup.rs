//! What a run is asked to do, and the lab that it needs.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::conditions::Through;
use super::other_build::is_early_lab;
use super::{Conditions, Rival, Scale, Scenario, Start};
use crate::cluster::{Backend, LabSpec};

/// All that decides a run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    pub scenario: Scenario,
    pub against: Rival,
    pub backend: Backend,
    pub scale: Scale,
    pub conditions: Conditions,
    #[serde(default)]
    pub index: Coverage,
    pub seed: u64,
    pub dir: Option<PathBuf>,
    pub programs: Option<PathBuf>,
    pub settings: Vec<String>,
    pub generators: usize,
    /// What follows the measured load of a storm, a burst, a workday or a stream.
    pub after_load: Then,
}

impl Setup {
    pub fn new(scenario: Scenario, against: Rival, scale: Scale) -> Setup {
        let generators = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4));
        let seed = rand::random::<u32>().into();
        Setup {
            after_load: Then::Drain,
            scenario,
            against,
            backend: Backend::StandIn,
            scale,
            conditions: Conditions::default(),
            index: Coverage::default(),
            seed,
            dir: None,
            programs: None,
            settings: Vec::new(),
            generators,
        }
    }

    /// Refuses options that the scenario has no use for.
    pub fn check(&self) -> Result<()> {
        let Conditions { start, vary, earlier_desktops, prewarm, notice, .. } = self.conditions;
        ensure!(
            earlier_desktops.is_none() || start.has_earlier_storm() && start != Start::Rehearsed,
            "this start has no earlier storm to shorten"
        );
        ensure!(self.scenario.is_storm() || !prewarm && notice.is_none(), "--prewarm and --notice are only for storms");
        ensure!(self.scenario.is_storm() || start == Start::Cold && !vary, "--start and --vary are only for storms");
        ensure!(self.against != Rival::Array || start == Start::Cold, "the bare array always starts cold");
        ensure!(start.has_earlier_storm() || self.conditions.day_writes.is_none(), "this start has no day before it");
        let Conditions { through, reads_only, .. } = self.conditions;
        let is_vhost_storm = self.scenario.is_storm() && through == Some(Through::VhostUser) && !reads_only;
        ensure!(
            through.is_none()
                || self.against != Rival::Array && (self.scenario == Scenario::WarmBoots || is_vhost_storm),
            "--through is only for `warm-boots` with hosts, and `--through vhost-user` also for storms"
        );
        ensure!(
            !self.conditions.alike && !prewarm && start != Start::SecondMorning
                || !self.programs.as_deref().is_some_and(is_early_lab),
            "the lab in --programs is too old for these conditions; `scripts/build-baseline` builds 0.3.0 with one that isn't"
        );
        Ok(())
    }

    pub fn lab_spec(&self) -> LabSpec {
        let scale = &self.scale;
        let array = scale.array_spec("--store-patterns");
        LabSpec {
            hosts: if self.against == Rival::Array { 0 } else { scale.hosts },
            memory_bytes: scale.memory_bytes,
            replicas: scale.replicas,
            failure_domains: scale.racks,
            array,
            backend: self.backend,
            sharing: self.against != Rival::PerHost,
            is_bare_metal: true,
            prewarm: self.conditions.hosts_prewarm(),
            namespaces: matches!(self.scenario, Scenario::StormCut | Scenario::Isolation)
                || self.conditions.links.are_shaped(),
            links: self.conditions.links,
            host_cores: self.conditions.host_cores,
            settings: self.settings.clone(),
            programs: self.programs.clone(),
            ..LabSpec::default()
        }
    }
}

/// Whether a plan is followed by a drain, and by the check of the array's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Then {
    Drain,
    CarryOn,
}

/// How much of each image its index describes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Coverage {
    /// The pages that a boot or other work may touch. For any other, a host reads its piece and finds it missing
    #[default]
    Boot,
    /// All, which means hashing 40 GiB for each image
    Whole,
    /// The images have no index
    None,
}
