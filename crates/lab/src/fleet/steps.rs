//! What each machine does, step by step.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::description::Description;
use super::record::{Entry, Log, Record, Step};
use super::{Play, ledger_copies, recorder};
use crate::cluster::{Lab, Node};
use crate::desktops::{Assignment, Outcome, Plan, SoFar};
use crate::json_file;
use crate::scenario::ArrayReads;
use crate::scenario::causes::Reported;
use crate::scenario::generators::{Generators, ledgers};
use crate::scenario::progress::progress_bar;
use crate::scenario::start::{give_notice, pass_night};
use crate::scenario::volumes::Volumes;
use crate::scenario::watch::{Readings, Watch};
use crate::scenario::{LEAD, Observation, Report, Start, figures};

const LEDGER_COPIES: &str = "ledger-copies";
/// Is there once the earlier storm has been played. On the array's machine it holds the bytes read by then.
const EARLIER_STORM: &str = "earlier-storm.json";
/// For a restart, hosts are killed this long before the start, so that all are dead before any is started.
const DEAD_TIME: Duration = Duration::from_secs(5);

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
    read_early: ArrayReads,
    /// Of peers and homes. Null if a host was gone by the end.
    changes: Value,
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

    fn volumes(&self) -> Result<Volumes> {
        Volumes::of_lab(&self.lab, true)
    }

    fn note(&self, step: Step, time: SystemTime) -> Result<()> {
        Log::open(&self.work)?.append_at(time, Entry::Reached(step))
    }

    fn ledger_copy_address(&self) -> Option<SocketAddr> {
        Some(SocketAddr::new(self.lab.array()?.address.ip(), self.description.ledger_port?))
    }

    fn prepare_generators(&self, play: &Play, desktops: &[Assignment]) -> Result<(Generators, usize)> {
        let hosts = (0..self.description.setup.scale.hosts).filter(|host| self.lab.is_here(Node::Host(*host)));
        let hosts: Vec<usize> = hosts.collect();
        let is_here = |desktop: &&Assignment| hosts.contains(&desktop.host);
        let desktops: Vec<Assignment> = desktops.iter().filter(is_here).cloned().collect();
        let plan = Plan { seed: self.description.setup.seed, desktops, outages: play.outages.clone() };
        let through = self.description.setup.conditions.through;
        let ledger_copy = self.ledger_copy_address().filter(|_| !play.earlier);
        Ok((
            Generators::prepare(&plan, &self.lab, &hosts, play.generators.max(1), &self.work, ledger_copy, through)?,
            plan.desktops.len(),
        ))
    }

    /// Starts new hosts at `at`. Their desktops can't wait for an agreed time, so each machine takes the moment at
    /// which its hosts see all the others as the plan's start.
    fn restart_hosts(&self, at: SystemTime) -> Result<SystemTime> {
        let time_left = (at - DEAD_TIME).duration_since(SystemTime::now());
        std::thread::sleep(time_left.context("it is too late to restart the hosts; give a later --start-at")?);
        self.lab.kill_all_hosts()?;
        std::thread::sleep(at.duration_since(SystemTime::now()).unwrap_or_default());
        self.lab.start_all_hosts()?;
        if self.lab.is_here(Node::Array) {
            self.lab.wait_for_all_hosts()?;
        }
        give_notice(&self.description.setup);
        Ok(SystemTime::now() + LEAD)
    }

    /// The desktops are done when the last has powered on and all have hung up, which they do a machine at a time.
    fn watch(&self, play: &Play, desktops: &[Assignment], start: SystemTime) -> Result<Watched> {
        let start = Instant::now() + start.duration_since(SystemTime::now()).context("the start has passed")?;
        let read_early = self.read_since_earlier_storm()?;
        let watch = Watch::start(&self.lab, start)?;
        let volumes = self.volumes()?;
        let power_ons = desktops.iter().map(|desktop| desktop.power_on);
        let last_boot = power_ons.chain(play.outages.iter().map(|outage| outage.until)).max();
        let all_connected = start + last_boot.unwrap_or_default() + Duration::from_secs(1);
        std::thread::sleep(all_connected.saturating_duration_since(Instant::now()));
        while volumes.is_in_use()? {
            std::thread::sleep(Duration::from_secs(1));
        }
        volumes.drain()?;
        let drained = start.elapsed();
        let (hosts, array) = watch.stop();
        if play.earlier {
            volumes.drain_until_clean()?;
        } else {
            self.note(Step::Drained, SystemTime::now())?;
        }
        let changes = figures::changes(&self.lab).unwrap_or_default();
        Ok(Watched { hosts, array, drained, read_early, changes })
    }

    fn read_since_earlier_storm(&self) -> Result<ArrayReads> {
        let Ok(read_by_then) = json_file::read::<ArrayReads>(&self.work.join(EARLIER_STORM)) else {
            return Ok(ArrayReads::default());
        };
        Ok(ArrayReads::so_far(&self.lab)?.since(read_by_then, self.description.setup.conditions.start))
    }

    fn ensure_earlier_storm_is_over(&self) -> Result<()> {
        let is_over =
            !self.description.setup.conditions.start.has_earlier_storm() || self.work.join(EARLIER_STORM).exists();
        ensure!(
            is_over,
            "this start needs an earlier storm; run `fleet prepare` and `fleet play` with --earlier first"
        );
        Ok(())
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
    recorder::start(&lab)?;
    let here: Vec<String> = lab.nodes().iter().filter(|node| lab.is_here(**node)).map(Node::to_string).collect();
    println!("Up: {}", here.join(" "));
    lab.leave_running();
    Ok(())
}

pub fn record(dir: &Path) -> Result<()> {
    let machine = Machine::open(dir)?;
    recorder::run(&machine.lab, &machine.work)
}

pub fn save(dir: &Path, out: &Path) -> Result<()> {
    let mut record = Record::gather(&work_folder(dir))?;
    let ask_hosts = |start: f64| {
        let lab = Lab::open(dir).ok().filter(|lab| lab.is_here(Node::Array))?;
        Reported::of_last(&lab, (SystemTime::UNIX_EPOCH + Duration::from_secs_f64(start)).elapsed().ok()?)
    };
    record.reported = Record::start(&record.entries).and_then(ask_hosts);
    json_file::write(out, &record)
}

pub fn prepare(dir: &Path, earlier: bool) -> Result<()> {
    let machine = Machine::open(dir)?;
    let (volumes, setup) = (machine.volumes()?, &machine.description.setup);
    if earlier {
        let desktops = machine.description.earlier_desktops()?;
        volumes.create_images(setup)?;
        return volumes.create_disks(&desktops);
    }
    machine.ensure_earlier_storm_is_over()?;
    match setup.conditions.start {
        Start::Cold | Start::Overnight => volumes.create_images(setup)?,
        Start::Rollout => volumes.create_new_versions(setup)?,
        Start::Warm | Start::Restart | Start::SecondMorning | Start::Rehearsed => {}
    }
    volumes.create_disks(&machine.description.desktops()?)?;
    if setup.conditions.start == Start::Overnight {
        pass_night(&machine.lab)?;
    }
    if !setup.conditions.start.restarts_hosts() {
        give_notice(setup);
    }
    Ok(())
}

pub fn play(play: &Play) -> Result<()> {
    let machine = Machine::open(&play.dir)?;
    let (description, has_array) = (&machine.description, machine.lab.is_here(Node::Array));
    let desktops = if play.earlier { description.earlier_desktops()? } else { description.desktops()? };
    if !play.earlier {
        machine.ensure_earlier_storm_is_over()?;
        let ledger_copies_arrive_at = machine.ledger_copy_address().filter(|_| has_array);
        ledger_copies_arrive_at
            .map(|address| ledger_copies::receive(address, &machine.work.join(LEDGER_COPIES)))
            .transpose()?;
    }
    SoFar::remove_all(&machine.work)?;
    let (generators, count) = machine.prepare_generators(play, &desktops)?;
    let mut start = SystemTime::UNIX_EPOCH + Duration::try_from_secs_f64(play.start_at)?;
    if !play.earlier {
        machine.note(Step::AgreedStart, start)?;
        if description.setup.conditions.start.restarts_hosts() {
            start = machine.restart_hosts(start)?;
        }
        machine.note(Step::DesktopsStart, start)?;
    }
    let (outcome, watched) = std::thread::scope(|scope| {
        let watcher = has_array.then(|| scope.spawn(|| machine.watch(play, &desktops, start)));
        let outcome = generators.play(start, &progress_bar("playing", count));
        (outcome, watcher.map(|watcher| watcher.join().expect("watching doesn't panic")))
    });
    let part = Part { outcome: outcome?, watched: watched.transpose()? };
    println!("{} desktops are ready{}", part.outcome.desktops.len(), if has_array { "; drained" } else { "" });
    if play.earlier {
        part.outcome.check()?;
        let reads = if has_array { ArrayReads::so_far(&machine.lab)? } else { ArrayReads::default() };
        return json_file::write(&machine.work.join(EARLIER_STORM), &reads);
    }
    json_file::write(&machine.work.join("part.json"), &part)?;
    part.outcome.check()
}

/// Only a machine whose desktops found the right bytes on the array has a result.
pub fn check(dir: &Path, out: &Path) -> Result<()> {
    let machine = Machine::open(dir)?;
    let part: Part = json_file::read(&machine.work.join("part.json")).context("`play` has not ended here")?;
    let (volumes, Machine { description, work, .. }) = (machine.volumes()?, &machine);
    volumes.check(&ledgers(work))?;
    if part.watched.is_some() && description.ledger_port.is_some() {
        let restored = work.join("restored");
        ledger_copies::restore(&work.join(LEDGER_COPIES), &description.desktops()?, description.setup.seed, &restored)?;
        volumes.check(&restored).context("by the copy of its ledger")?;
    }
    machine.note(Step::Checked, SystemTime::now())?;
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
    let Watched { hosts, array, drained, read_early, changes } =
        watched.context("the result of the array's machine is missing")?;
    let (planned, reported) = (description.setup.scale.desktops as usize, outcome.desktops.len());
    ensure!(reported <= planned, "there are results for {reported} of {planned} desktops; is a file given twice?");

    let drain = Some(drained.saturating_sub(outcome.last_ready()));
    let seen = Observation { outcome, hosts, array, drain, read_early };
    let fleet = json!({
        "machines": results.len(),
        "desktops_without_result": planned - reported,
        "disks_unchecked": if description.ledger_port.is_some() { 0 } else { planned - reported },
    });
    let mut findings = description.findings(&seen).with("changes", changes).with("fleet", fleet);
    if seen.outcome.desktops.iter().any(|desktop| desktop.restarted.is_some()) {
        findings = findings.with("faults", figures::restarts(&seen.outcome));
    }
    Ok(Report::new(&description.setup, findings))
}
