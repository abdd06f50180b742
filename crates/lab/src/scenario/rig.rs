//! A cluster on this machine with a scenario's disks on it, and the means to play plans on them.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

use super::generators::{Generators, ledgers};
use super::progress::{progress_bar, spinner};
use super::report::Findings;
use super::setup::Then;
use super::volumes::Volumes;
use super::watch::Watch;
use super::{ArrayReads, Observation, Report, Rival, Scale, Setup, name};
use crate::cluster::Lab;
use crate::desktops::{Assignment, Ledger, Outcome, Plan};

/// Time for the watch to take its first readings, and for the generators to learn the start.
pub const LEAD: Duration = Duration::from_millis(300);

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
        Generators::prepare(
            plan,
            self.lab,
            &hosts,
            self.setup.generators,
            self.work.path(),
            None,
            self.setup.conditions.through,
        )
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
