//! A cluster on this machine with a scenario's disks on it, and the means to play plans on them.

use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use super::generators::{Generators, ledgers};
use super::indexes::is_early_lab;
use super::progress::{progress_bar, spinner};
use super::report::Findings;
use super::start::ArrayReads;
use super::volumes::Volumes;
use super::watch::{Measure, Readings, Watch};
use super::{Conditions, Coverage, Report, Rival, Scale, Scenario, Start, name};
use crate::cluster::{Backend, Lab, LabSpec};
use crate::desktops::{Assignment, Ledger, Outcome, Plan};

/// Time for the watch to take its first readings, and for the generators to learn the start.
pub const LEAD: Duration = Duration::from_millis(300);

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
        let has_own_guests = self.scenario == Scenario::WarmBoots && self.against != Rival::Array;
        ensure!(has_own_guests || self.conditions.through.is_none(), "--through is only for `warm-boots` with hosts");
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

/// What was seen while one plan played, and during the drain after it.
#[derive(Clone, Debug)]
pub struct Observation {
    pub outcome: Outcome,
    pub hosts: Vec<Readings>,
    pub array: Readings,
    /// From when the last desktop was ready until the array had everything.
    pub drain: Option<Duration>,
    /// What was read from the array between an earlier storm and this plan's start.
    pub read_early: ArrayReads,
}

impl Observation {
    /// From when the last desktop was ready until all was logged, rounded up to the next reading. For a build that
    /// doesn't report that, it is the drain.
    pub fn logged(&self) -> Option<Duration> {
        let (drain, last_ready) = (self.drain?, self.outcome.last_ready());
        let unlogged = Readings::sum(&self.hosts).series(Measure::UnloggedBytes);
        let is_reported = unlogged.iter().any(|bytes| *bytes > 0.0);
        let mut seconds = last_ready.as_secs() as usize + 1..unlogged.len();
        let all_logged = seconds.find(|second| is_reported && unlogged[*second] == 0.0);
        Some(all_logged.map_or(drain, |second| drain.min(Duration::from_secs(second as u64) - last_ready)))
    }
}

/// Whether a plan is followed by a drain, and by the check of the array's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Then {
    Drain,
    CarryOn,
}

pub struct Rig<'a> {
    pub setup: &'a Setup,
    pub lab: &'a Lab,
    pub volumes: Volumes,
    /// For the generators' files.
    work: tempfile::TempDir,
}

impl Rig<'_> {
    /// Starts a cluster with the images on it, and lets `play` use it.
    pub fn with(setup: &Setup, play: impl FnOnce(&Rig) -> Result<Findings> + Send) -> Result<Report> {
        let scratch = tempfile::Builder::new().prefix("blockpool-run-").tempdir()?;
        let bar = spinner("starting the cluster");
        let lab = Lab::up(setup.dir.as_deref().unwrap_or(scratch.path()), &setup.lab_spec())?;
        let findings = lab.within_network(|| {
            let volumes = Volumes::of_lab(&lab, setup.against != Rival::Array)?;
            volumes.create_images(setup)?;
            bar.finish_and_clear();
            play(&Rig { setup, lab: &lab, volumes, work: tempfile::tempdir_in(scratch.path())? })
        });
        let ended = lab.nodes().into_iter().filter(|node| !lab.is_running(*node));
        let last_words: Vec<String> = ended.map(|node| format!("{node} ended: {}", lab.last_words(node))).collect();
        let run = format!("{} against {}, seed {}", name(&setup.scenario), name(&setup.against), setup.seed);
        ensure!(last_words.is_empty(), "{run}: {}", last_words.join("; "));
        Ok(Report::new(setup, findings.context(run)?))
    }

    pub fn scale(&self) -> &Scale {
        &self.setup.scale
    }

    /// Gives each of these desktops a new clone of its image.
    pub fn create_disks(&self, desktops: &[Assignment]) -> Result<()> {
        let _bar = spinner("cloning disks");
        self.volumes.create_disks(desktops)
    }

    pub fn play(&self, title: &str, desktops: Vec<Assignment>, then: Then) -> Result<Observation> {
        let plan = Plan { seed: self.setup.seed, desktops, outages: Vec::new() };
        Ok(self.play_while(title, &plan, then, |_| Ok(()))?.0)
    }

    /// Plays a plan while `meddle`, which is told the start, does what it likes to the cluster.
    pub fn play_while<T: Send>(
        &self,
        title: &str,
        plan: &Plan,
        then: Then,
        meddle: impl FnOnce(Instant) -> Result<T> + Send,
    ) -> Result<(Observation, T)> {
        self.play_prepared(title, plan, self.prepare(plan)?, then, meddle)
    }

    /// The slow part of playing a plan.
    pub fn prepare(&self, plan: &Plan) -> Result<Generators> {
        let hosts: Vec<usize> = (0..self.scale().hosts).collect();
        Generators::prepare(plan, self.lab, &hosts, self.setup.generators, self.work.path(), None)
    }

    pub fn play_prepared<T: Send>(
        &self,
        title: &str,
        plan: &Plan,
        generators: Generators,
        then: Then,
        meddle: impl FnOnce(Instant) -> Result<T> + Send,
    ) -> Result<(Observation, T)> {
        let play = |start: Instant| {
            let start = SystemTime::now() + start.saturating_duration_since(Instant::now());
            generators.play(start, &progress_bar(title, plan.desktops.len()))
        };
        self.observe(play, then, meddle)
    }

    /// Watches the cluster while `play` and `meddle` run. Both are told the start.
    pub fn observe<T: Send>(
        &self,
        play: impl FnOnce(Instant) -> Result<Outcome>,
        then: Then,
        meddle: impl FnOnce(Instant) -> Result<T> + Send,
    ) -> Result<(Observation, T)> {
        let start = Instant::now() + LEAD;
        let watch = Watch::start(self.lab, start)?;
        let (outcome, meddled) = std::thread::scope(|scope| {
            let meddler = scope.spawn(move || meddle(start));
            let outcome = self.lab.with_busy_guests(self.setup.conditions.busy_guests.unwrap_or(0), || play(start));
            anyhow::Ok((outcome?, meddler.join().expect("meddling doesn't panic")?))
        })?;
        outcome.check()?;

        let drain = (then == Then::Drain).then(|| self.drain(start + outcome.last_ready())).transpose()?;
        let (hosts, array) = watch.stop();
        if then == Then::Drain {
            self.check()?;
        }
        Ok((Observation { outcome, hosts, array, drain, read_early: ArrayReads::default() }, meddled))
    }

    /// For a desktop that no generator has played.
    pub fn keep_ledger(&self, desktop: u32, ledger: &Ledger) -> Result<()> {
        let folder = ledgers(self.work.path());
        std::fs::create_dir_all(&folder)?;
        ledger.save(&Ledger::path(&folder, desktop))
    }

    pub fn drain_and_check(&self) -> Result<()> {
        self.drain(Instant::now()).and_then(|_| self.check())
    }

    fn check(&self) -> Result<()> {
        let _bar = spinner("checking the array's bytes");
        self.volumes.check(&ledgers(self.work.path()))
    }

    fn drain(&self, last_ready: Instant) -> Result<Duration> {
        let _bar = spinner("draining");
        Ok(if self.volumes.drain()? { last_ready.elapsed() } else { Duration::ZERO })
    }
}
