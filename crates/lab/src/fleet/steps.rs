//! What each machine does, step by step.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::description::Description;
use super::{Play, carbons};
use crate::cluster::{Lab, Node};
use crate::desktops::{Outcome, Plan};
use crate::json_file;
use crate::scenario::generators::{Generators, endpoint, ledgers};
use crate::scenario::progress::progress_bar;
use crate::scenario::volumes::Volumes;
use crate::scenario::watch::{Readings, Watch};
use crate::scenario::{Observation, Report, figures};

const CARBONS: &str = "carbons";

/// What one machine saw.
#[derive(Serialize, Deserialize)]
struct Part {
    outcome: Outcome,
    watched: Option<Watched>,
}

/// What the array's machine saw of the whole cluster.
#[derive(Serialize, Deserialize)]
struct Watched {
    hosts: Vec<Readings>,
    array: Readings,
    /// From the start.
    drained: Duration,
}

/// This machine's part of a lab that is up.
struct Machine {
    description: Description,
    lab: Lab,
    /// For the generators' files.
    work: PathBuf,
}

impl Machine {
    fn open(dir: &Path) -> Result<Machine> {
        let work = work_folder(dir);
        Ok(Machine { lab: Lab::open(dir)?, description: Description::load(&work)?, work })
    }

    fn volumes(&self, with_operator: bool) -> Result<Volumes> {
        Volumes::of_lab(&self.lab, with_operator)
    }

    fn carbon_address(&self) -> Option<SocketAddr> {
        Some(SocketAddr::new(self.lab.array()?.address.ip(), self.description.carbon_port?))
    }

    fn run_desktops(&self, play: &Play, start: SystemTime) -> Result<Outcome> {
        let hosts = (0..self.description.setup.scale.hosts).filter(|host| self.lab.is_here(Node::Host(*host)));
        let hosts = hosts.map(|host| Ok((host, endpoint(&self.lab, host)?))).collect::<Result<Vec<_>>>()?;
        let mut desktops = self.description.desktops()?;
        desktops.retain(|desktop| hosts.iter().any(|(host, _)| *host == desktop.host));
        let plan = Plan { seed: self.description.setup.seed, desktops, outages: play.outages.clone() };
        let generators = Generators::prepare(&plan, &hosts, play.generators.max(1), &self.work, self.carbon_address())?;
        generators.play(start, &progress_bar("playing", plan.desktops.len()))
    }

    /// The desktops are done when the last has powered on and all have hung up, which they do a machine at a time.
    fn watch(&self, play: &Play, start: SystemTime) -> Result<Watched> {
        self.carbon_address().map(|address| carbons::receive(address, &self.work.join(CARBONS))).transpose()?;
        let volumes = self.volumes(true)?;
        let start = Instant::now() + start.duration_since(SystemTime::now()).context("the start has passed")?;
        let watch = Watch::start(&self.lab, start)?;
        let power_ons = self.description.desktops()?.into_iter().map(|desktop| desktop.power_on);
        let last_boot = power_ons.chain(play.outages.iter().map(|outage| outage.until)).max();
        let all_connected = start + last_boot.unwrap_or_default() + Duration::from_secs(1);
        std::thread::sleep(all_connected.saturating_duration_since(Instant::now()));
        while volumes.is_in_use()? {
            std::thread::sleep(Duration::from_secs(1));
        }
        volumes.drain()?;
        let drained = start.elapsed();
        let (hosts, array) = watch.stop();
        Ok(Watched { hosts, array, drained })
    }
}

/// Among the folders that a new lab replaces.
fn work_folder(dir: &Path) -> PathBuf {
    dir.join("run/fleet")
}

pub fn up(folder: &Path, dir: &Path, machine: &str) -> Result<()> {
    let description = Description::load(folder)?;
    let lab = Lab::up(dir, &description.lab_spec(folder, machine)?)?;
    std::fs::create_dir_all(ledgers(&work_folder(dir)))?;
    description.save(&work_folder(dir))?;
    let here: Vec<String> = lab.nodes().iter().filter(|node| lab.is_here(**node)).map(Node::to_string).collect();
    println!("Up: {}", here.join(" "));
    lab.detach();
    Ok(())
}

pub fn prepare(dir: &Path) -> Result<()> {
    let machine = Machine::open(dir)?;
    let volumes = machine.volumes(true)?;
    volumes.create_images(machine.description.setup.seed)?;
    volumes.create_disks(&machine.description.desktops()?)
}

pub fn play(play: &Play) -> Result<()> {
    let machine = Machine::open(&play.dir)?;
    let start = SystemTime::UNIX_EPOCH + Duration::try_from_secs_f64(play.start_at)?;
    let (outcome, watched) = std::thread::scope(|scope| {
        let watcher = machine.lab.is_here(Node::Array).then(|| scope.spawn(|| machine.watch(play, start)));
        (machine.run_desktops(play, start), watcher.map(|watcher| watcher.join().expect("watching doesn't panic")))
    });
    let part = Part { outcome: outcome?, watched: watched.transpose()? };
    json_file::write(&machine.work.join("part.json"), &part)?;
    println!("{} desktops are ready{}", part.outcome.desktops.len(), part.watched.map_or("", |_| "; drained"));
    part.outcome.check()
}

/// Only a machine whose desktops found the right bytes on the array has a result.
pub fn check(dir: &Path, out: &Path) -> Result<()> {
    let machine = Machine::open(dir)?;
    let part: Part = json_file::read(&machine.work.join("part.json")).context("`play` has not ended here")?;
    let (volumes, Machine { description, work, .. }) = (machine.volumes(false)?, &machine);
    volumes.check(&ledgers(work))?;
    if part.watched.is_some() && description.carbon_port.is_some() {
        let restored = work.join("restored");
        carbons::restore(&work.join(CARBONS), &description.desktops()?, description.setup.seed, &restored)?;
        volumes.check(&restored).context("by the carbon copy of its ledger")?;
    }
    json_file::write(out, &part)
}

pub fn report(folder: &Path, results: &[PathBuf]) -> Result<Report> {
    let description = Description::load(folder)?;
    let (mut outcome, mut watched) = (Outcome::default(), None);
    for path in results {
        let part: Part = json_file::read(path)?;
        outcome.merge(part.outcome);
        watched = watched.or(part.watched);
    }
    outcome.check()?;
    let Watched { hosts, array, drained } = watched.context("the result of the array's machine is missing")?;
    let (planned, reported) = (description.setup.scale.desktops as usize, outcome.desktops.len());
    ensure!(reported <= planned, "there are results for {reported} of {planned} desktops; is a file given twice?");

    let drain = Some(drained.saturating_sub(outcome.last_ready()));
    let seen = Observation { outcome, hosts, array, drain };
    let fleet = json!({
        "machines": results.len(),
        "desktops_without_result": planned - reported,
        "disks_unchecked": if description.carbon_port.is_some() { 0 } else { planned - reported },
    });
    let mut findings = description.findings(&seen)?.with("fleet", fleet);
    if seen.outcome.desktops.iter().any(|desktop| desktop.restarted.is_some()) {
        findings = findings.with("faults", figures::restarts(&seen.outcome));
    }
    Ok(Report::new(&description.setup, findings))
}
