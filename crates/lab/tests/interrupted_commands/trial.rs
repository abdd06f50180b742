//! The ways to stop a command, and what must hold afterwards.
//!
//! A *trial* stops one run at one step. A *series* is the trials of one case and one way, at every step. It has one lab,
//! in which the subjects of earlier trials stay, and it ends with the loss of etcd.

use crate::cases::{self, Case, GOLDEN, OLD_IMAGE, Reach};
use crate::gate::{Gate, Stop};
use crate::inventory::{Inventory, is_in_a_bin, paths_under};
use crate::site::{Ending, GatedRun, Site};
use crate::state::{Kind, Listing, SIZE_BYTES, State, content};
use anyhow::{Context, Result, anyhow, ensure};
use blockpool_lab::array::Loss;
use blockpool_lab::cluster::OPERATORS_MOUNT;
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::fmt;
use std::iter::StepBy;
use std::ops::Range;

/// A command with more steps than this is going round in circles.
const MOST_STEPS: usize = 500;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    /// The array or etcd fails from the step on. The array then loses what wasn't flushed.
    Outage,
    /// The command waits at the step while a second run goes to the end, and its result is put to use.
    Paused,
    /// Only this one step fails.
    Glitch,
    /// The command is killed, and the array loses all that wasn't flushed.
    Killed,
    /// The same, but the array loses only a part.
    KilledAndTorn,
    /// The same, but the array loses nothing until the second run has ended, which must flush what it finds done.
    KilledAlone,
    /// The command is killed, the array loses all that wasn't flushed, and etcd is lost before the second run.
    KilledWithEtcd,
}

impl Way {
    /// The slowest come first.
    const ALL: [Way; 7] =
        [Way::Outage, Way::Paused, Way::Glitch, Way::Killed, Way::KilledAndTorn, Way::KilledAlone, Way::KilledWithEtcd];

    fn stop(self) -> Stop {
        match self {
            Way::Outage => Stop::FailForGood,
            Way::Glitch => Stop::FailOnce,
            _ => Stop::Hold,
        }
    }
}

pub struct Series {
    case: &'static Case,
    way: Way,
    steps: StepBy<Range<usize>>,
}

impl fmt::Display for Series {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let gap = if self.case.remark.is_empty() { "" } else { " " };
        write!(formatter, "{}{gap}{} ({:?})", self.case.command, self.case.remark, self.way)
    }
}

impl Series {
    /// With `only_step`, to repeat a failure, each has just that trial.
    pub fn all_of(case: &'static Case, only_step: Option<usize>) -> Vec<Series> {
        let shares = match only_step {
            Some(step) => vec![(step..step + 1).step_by(1)],
            None => (0..case.labs).map(|first| (first..MOST_STEPS).step_by(case.labs)).collect(),
        };
        // A command about a host, or one that makes the cluster, has no second run once etcd is lost.
        let outlives_etcd = matches!(case.reach, Reach::Subject | Reach::Recovery);
        let applies = |way: &Way| *way != Way::KilledWithEtcd || outlives_etcd;
        let ways = Way::ALL.into_iter().filter(applies);
        ways.flat_map(|way| shares.iter().map(move |steps| Series { case, way, steps: steps.clone() })).collect()
    }

    /// Gives the number of steps at which the command was stopped.
    pub fn run(&self) -> Result<usize> {
        let site = Site::start()?;
        let explain = |when: String, error: anyhow::Error| {
            anyhow!("ONLY='{self}' {when}\n  {error:#}{}{}", site.take_transcript(), site.last_words())
        };
        let mut bench = Bench::new(&site, self.case, self.way).map_err(|error| explain("at first".into(), error))?;
        let mut steps = 0;
        for step in self.steps.clone() {
            site.take_transcript();
            if !bench.trial(Some(step)).map_err(|error| explain(format!("STEP={step}"), error))? {
                break;
            }
            ensure!(step + self.case.labs < MOST_STEPS, "{self} has no last step");
            steps += 1;
        }
        ensure!(steps > 0, "{self} was never stopped");
        site.take_transcript();
        bench.finish().map_err(|error| explain("at the end".into(), error))?;
        Ok(steps)
    }
}

/// A lab with one case on it, and what each name there must be.
struct Bench<'a> {
    site: &'a Site,
    case: &'a Case,
    way: Way,
    /// What no command here is about.
    bystanders: BTreeMap<String, State>,
    /// The subjects of the trials so far.
    finished: BTreeMap<String, State>,
    /// The subjects whose commands stay half done until etcd has been lost.
    half_done: Vec<Subject>,
    /// What a trial adds to the array and to etcd if nothing stops the command.
    usual_growth: Inventory,
    trials: usize,
}

/// The name that one trial is about.
struct Subject {
    name: String,
    command: String,
    before: State,
    after: State,
}

impl<'a> Bench<'a> {
    fn new(site: &'a Site, case: &'a Case, way: Way) -> Result<Bench<'a>> {
        let (bystanders, finished, half_done, usual_growth) = Default::default();
        let mut bench = Bench { site, case, way, bystanders, finished, half_done, usual_growth, trials: 0 };
        if case.reach != Reach::NewCluster {
            bench.add_bystanders()?;
        }
        bench.trial(None)?;
        Ok(bench)
    }

    /// Two have names that begin like the subjects'.
    fn add_bystanders(&mut self) -> Result<()> {
        cases::image(self.site, GOLDEN)?;
        cases::dirty_clone(self.site, "vm")?;
        cases::clean_disk(self.site, "vm2.data")?;
        cases::volume(self.site, "foreign")?;
        self.site.run("disk durable-flush vm2.data on")?;
        self.site.run("drain")?;
        let kinds =
            [(GOLDEN, Kind::IMAGE), ("vm", Kind::CLONE), ("vm2.data", Kind::DURABLE), ("foreign", Kind::Volume)];
        self.bystanders =
            kinds.into_iter().map(|(name, kind)| (name.to_owned(), kind.holding(content(name)))).collect();
        if self.case.resets {
            cases::image(self.site, OLD_IMAGE)?;
            self.bystanders.insert(OLD_IMAGE.into(), Kind::IMAGE.holding(content(OLD_IMAGE)));
        }
        Ok(())
    }

    /// Gives whether the command had that many steps. Without a step, this learns what is usual.
    fn trial(&mut self, step: Option<usize>) -> Result<bool> {
        let (site, subject) = (self.site, self.new_subject()?);
        let at_first = site.inventory()?;
        let gate = Gate::new(step.map(|step| (step, self.way.stop())));
        let run = site.start_gated(&subject.command, &gate)?;
        let is_stopped = run.is_stopped()?;
        gate.stopped_at().inspect(|step| site.note(format!("`blockpool {}` is stopped: {step}", subject.command)));
        let end = match self.way {
            _ if !is_stopped => self.after_whole_run(&subject, run.finish()?)?,
            Way::Paused => self.overtake(&subject, run, &gate)?,
            Way::Outage | Way::Glitch => self.repeat(&subject, run.finish()?, step)?,
            // One recovery at the end serves all the trials.
            Way::KilledWithEtcd if self.case.reach == Reach::Subject => {
                run.kill()?;
                site.cut_power(Loss::default())?;
                site.hang_up();
                self.half_done.push(subject);
                return Ok(true);
            }
            Way::Killed | Way::KilledAndTorn | Way::KilledAlone | Way::KilledWithEtcd => {
                self.repeat(&subject, run.kill()?, step)?
            }
        };
        site.hang_up();
        self.finished.insert(subject.name.clone(), end);
        self.check(&[&subject.name])?;
        if self.case.reach == Reach::Recovery {
            // As `recover` says. Until then a disk may need its rescue file.
            site.run("drain")?;
        }
        let growth = site.inventory()?.since(&at_first);
        match step {
            Some(_) => growth.ensure_within(&self.usual_growth)?,
            None => self.usual_growth = growth,
        }
        if self.case.reach == Reach::Recovery {
            site.detach(&subject.name)?;
            site.run(&format!("disk delete {}", subject.name))?;
            self.finished.insert(subject.name, Kind::Nothing.holding(Vec::new()));
        }
        Ok(is_stopped)
    }

    fn new_subject(&mut self) -> Result<Subject> {
        self.trials += 1;
        let suffix = if self.case.command.contains("SET") { cases::FIRST_DESKTOP } else { "" };
        let (case, name) = (self.case, format!("vm{}{suffix}", self.trials));
        if case.reach == Reach::NewCluster {
            self.finished.clear();
        }
        (case.prepare)(self.site, &name).context("can't prepare the case")?;
        let before = case.before.holding((case.content)(&name));
        let after = case.after.holding(if case.resets { content(GOLDEN) } else { (case.content)(&name) });
        let mut command = case.command.replace("NAME", &name).replace("SET", cases::set_of(&name));
        if command.contains("TOKEN") {
            command = command.replace("TOKEN", self.site.tokens(&name)?.first().context("it is not attached")?);
        }
        if command.contains("CODE") {
            command = command.replace("CODE", &cases::code_of_damage(self.site, &name)?);
        }
        Ok(Subject { command, name, before, after })
    }

    fn after_whole_run(&self, subject: &Subject, ending: Ending) -> Result<State> {
        ensure!(ending.succeeded, "the command failed although nothing stopped it");
        self.conclude(subject)?;
        if self.way == Way::Paused { self.put_to_use(subject, true) } else { Ok(subject.after.clone()) }
    }

    /// Does as the stopped run advised, and runs the command again.
    fn repeat(&self, subject: &Subject, first: Ending, step: Option<usize>) -> Result<State> {
        if !first.succeeded {
            let all = Loss::default();
            match self.way {
                Way::Outage | Way::Killed => _ = self.site.cut_power(all)?,
                Way::KilledAndTorn => _ = self.site.cut_power(Loss { seed: step.map(|step| step as u64), ..all })?,
                Way::KilledWithEtcd => self.site.cut_power(all).and_then(|_| self.site.lose_etcd())?,
                Way::Paused | Way::Glitch | Way::KilledAlone => {}
            }
            self.check_halfway(subject)?;
            self.follow_advice(subject, &first)?;
            self.run_again(subject)?;
        }
        self.conclude(subject)?;
        Ok(subject.after.clone())
    }

    /// The second run may be refused only because the job is done, which [`Bench::conclude`] will show.
    fn run_again(&self, subject: &Subject) -> Result<Ending> {
        let second = self.site.attempt(&subject.command)?;
        if !second.succeeded {
            self.follow_advice(subject, &second)?;
        }
        Ok(second)
    }

    /// Lets a second run go to the end and puts its result to use, and only then lets the first go on.
    fn overtake(&self, subject: &Subject, paused: GatedRun, gate: &Gate) -> Result<State> {
        paused.signal(Signal::STOP);
        let resume = |paused: GatedRun| {
            gate.release(true);
            paused.signal(Signal::CONT);
            paused.finish()
        };
        let second = self.site.attempt(&subject.command)?;
        if !second.succeeded {
            // The operator may be slow to follow advice, so that the first run has ended by then.
            let first = resume(paused)?;
            if first.succeeded && self.case.reach == Reach::Subject {
                Listing::of(self.site)?.ensure(self.site, &subject.name, &subject.after)?;
            }
            self.follow_advice(subject, &second)?;
            return self.repeat(subject, first, None);
        }
        (self.case.conclude)(self.site, &subject.name)?;
        Listing::of(self.site)?.ensure(self.site, &subject.name, &subject.after)?;
        // A run that has done nothing yet may rightly take a new disk of that name for the one that it was to delete.
        let mut end = self.put_to_use(subject, gate.has_let_a_change_pass())?;
        let first = resume(paused)?;
        if !first.succeeded {
            self.run_advice(&first)?;
        }
        self.site.cut_power(Loss::default())?;
        if first.succeeded
            && self.case.reach == Reach::Cluster
            && !cases::had_only_to_wait(self.site, &subject.command)?
        {
            (self.case.conclude)(self.site, &subject.name)?;
        }
        // Of two opposite commands that overlap, either may win.
        if self.case.opposite.is_some() && Listing::of(self.site)?.kind(self.site, &subject.name) == self.case.after {
            end.kind = self.case.after;
        }
        Ok(end)
    }

    /// Gives the name new data, which a late step of an earlier command must not touch.
    fn put_to_use(&self, Subject { name, after, .. }: &Subject, may_reuse_name: bool) -> Result<State> {
        let (site, newer) = (self.site, content(&format!("{name}, later")));
        let mut kind = after.kind;
        match kind {
            Kind::Volume => return Ok(std::fs::write(site.volume(name), &newer).map(|()| kind.holding(newer))?),
            Kind::Nothing if may_reuse_name && self.case.before == Kind::IMAGE => {
                return Ok(std::fs::write(site.volume(name), &newer).map(|()| Kind::Volume.holding(newer))?);
            }
            Kind::Nothing if may_reuse_name => {
                site.run(&format!("disk create {name} --size {SIZE_BYTES} --reuse-name"))?;
                kind = Kind::DISK;
            }
            // A run that has done nothing yet may rightly discard the new data.
            Kind::Disk { .. } if may_reuse_name || !self.case.resets => {}
            _ => return Ok(after.clone()),
        }
        site.write(0, name, &newer)?;
        site.detach(name)?;
        site.run(&format!("drain {name}"))?;
        if let Some(opposite) = self.case.opposite {
            site.run(&opposite.replace("NAME", name))?;
            kind = self.case.before;
        }
        Ok(kind.holding(newer))
    }

    fn follow_advice(&self, subject: &Subject, ending: &Ending) -> Result<()> {
        if self.run_advice(ending)? { self.check_halfway(subject).context("after the advice") } else { Ok(()) }
    }

    /// Runs every command that the message quotes, and gives whether there was one.
    fn run_advice(&self, ending: &Ending) -> Result<bool> {
        let quotes = ending.said.split('`').skip(1).step_by(2);
        let advised: Vec<&str> = quotes.filter_map(|quote| quote.strip_prefix("blockpool ")).collect();
        advised.iter().try_for_each(|command| self.site.attempt(command).map(drop))?;
        Ok(!advised.is_empty())
    }

    /// Takes away what wasn't flushed, and checks the case's own promise.
    fn conclude(&self, subject: &Subject) -> Result<()> {
        // Nothing reads a draft that a stopped run has abandoned, so nothing has to flush it.
        let in_bins = paths_under(&self.site.volume(".")).into_iter().filter(|path| is_in_a_bin(path));
        for draft in in_bins.filter(|path| self.site.volume(path).is_file()) {
            std::fs::File::open(self.site.lab.mount_point(None).join(draft))?.sync_data()?;
        }
        let lost = self.site.cut_power(Loss { mount: Some(OPERATORS_MOUNT.into()), seed: None })?;
        ensure!(lost.written_blocks == 0, "the command has ended, and left blocks that it wrote unflushed");
        self.site.cut_power(Loss::default())?;
        (self.case.conclude)(self.site, &subject.name)
    }

    /// While a command is half done, whatever is listed is whole, and data that the command is to keep is there.
    fn check_halfway(&self, subject: &Subject) -> Result<()> {
        if self.case.reach == Reach::Subject {
            self.site.is_amid_resize.set(self.case.command.starts_with("disk resize"));
            let mut found = Listing::of(self.site)?.state(self.site, &subject.name)?;
            self.site.is_amid_resize.set(false);
            if found.kind == Kind::Nothing && self.is_in_a_draft(subject)? {
                found = subject.after.clone();
            }
            ensure!(subject.may_be_halfway(&found), "{} is {found:?}, on its way to {:?}", subject.name, subject.after);
        }
        Ok(())
    }

    /// A layered disk ends before its copy gets the name. `status` must then say that the release is unfinished.
    fn is_in_a_draft(&self, Subject { after, .. }: &Subject) -> Result<bool> {
        let mut drafts =
            paths_under(&self.site.volume(".")).into_iter().filter(|it| it.starts_with("_blockpool-draft-"));
        let is_whole = drafts.any(|draft| std::fs::read(self.site.volume(&draft)).is_ok_and(|it| it == after.content));
        Ok(after.kind == Kind::Volume && is_whole && self.site.query("status")?.contains("being removed"))
    }

    /// Reads every byte of the bystanders and of these subjects. Earlier subjects must be listed as they were.
    fn check(&self, subjects: &[&String]) -> Result<()> {
        let (site, mut listing) = (self.site, Listing::of(self.site)?);
        let subjects = subjects.iter().map(|name| (*name, &self.finished[*name]));
        subjects.chain(&self.bystanders).try_for_each(|(name, state)| listing.ensure(site, name, state))?;
        for (name, state) in &self.finished {
            if listing.kind(site, name) != state.kind {
                listing.ensure(site, name, state)?;
            }
        }
        let is_known = |name: &&String| {
            let is_half_done = self.half_done.iter().any(|subject| subject.name == **name);
            is_half_done || self.finished.contains_key(*name) || self.bystanders.contains_key(*name)
        };
        let strangers: Vec<_> = listing.names().filter(|name| !is_known(name)).collect();
        ensure!(strangers.is_empty(), "nobody has made {strangers:?}");
        Ok(())
    }

    fn finish(&mut self) -> Result<()> {
        self.site.lose_etcd()?;
        self.site.run("recover")?;
        cases::replace_old_daemons(self.site)?;
        self.check(&Vec::from_iter(self.finished.keys())).context("after the recovery")?;
        while let Some(subject) = self.half_done.pop() {
            self.site.take_transcript();
            let end =
                self.repeat_after_recovery(&subject).with_context(|| format!("at step {}", self.half_done.len()))?;
            self.finished.insert(subject.name, end);
        }
        self.site.take_transcript();
        self.write_every_disk()?;
        self.delete_everything()?;
        self.site.ensure_no_host_panicked()
    }

    fn repeat_after_recovery(&self, subject: &Subject) -> Result<State> {
        let (site, name) = (self.site, &subject.name);
        self.check_halfway(subject)?;
        // Only etcd knew that a file without a manifest was the command's, so now only the operator may remove it (R26).
        let was_or_will_be_nothing = subject.before.kind == Kind::Nothing || subject.after.kind == Kind::Nothing;
        if was_or_will_be_nothing && Listing::of(site)?.kind(site, name) == Kind::Volume {
            site.note(format!("the operator removes the file {name}"));
            std::fs::remove_file(site.volume(name))?;
        }
        // What a damaged disk has lost may be told otherwise now, and must then be accepted anew (R28).
        if let Some((_, code)) = self.run_again(subject)?.said.rsplit_once("--accept-damage ") {
            site.run(&self.case.command.replace("NAME", name).replace("CODE", code))?;
        }
        self.conclude(subject)?;
        Listing::of(site)?.ensure(site, name, &subject.after).map(|()| subject.after.clone())
    }

    fn delete_everything(&self) -> Result<()> {
        let names = |is_meant: fn(Kind) -> bool| {
            let all = self.finished.iter().chain(&self.bystanders);
            Vec::from_iter(all.filter(|(_, state)| is_meant(state.kind)).map(|(name, _)| name.as_str()))
        };
        let disks = names(|kind| matches!(kind, Kind::Disk { .. }));
        if !disks.is_empty() {
            let leaves_snapshots =
                ["disk snapshot ", "disk revert "].iter().any(|it| self.case.command.starts_with(it));
            let force = if leaves_snapshots { " --force" } else { "" };
            self.site.run(&format!("disk delete {}{force}", disks.join(" ")))?;
        }
        for image in names(|kind| matches!(kind, Kind::Image { .. })) {
            // Only etcd knew that a folder without a manifest was a command's, so only the operator may remove it (R26).
            while self.way == Way::KilledWithEtcd
                && self.case.before == Kind::Nothing
                && let Some(folder) = std::fs::read_dir(self.site.volume("_blockpool-disks"))?
                    .flatten()
                    .find(|it| it.file_name().len() == 16 && it.path().join("head").exists())
            {
                self.site.note(format!("the operator removes the folder {}", folder.file_name().display()));
                std::fs::remove_dir_all(folder.path())?;
            }
            self.site.run(&format!("image delete {image}"))?;
        }
        self.site.cut_power(Loss::default())?;
        let drafts = Vec::from_iter(paths_under(&self.site.volume(".")).into_iter().filter(|path| is_in_a_bin(path)));
        // A recovery removes nothing, so it leaves whatever a half-done command had made.
        ensure!(drafts.is_empty() || self.way == Way::KilledWithEtcd, "these are left over: {drafts:?}");
        Ok(())
    }

    /// Reading a disk doesn't show that it can be logged.
    fn write_every_disk(&mut self) -> Result<()> {
        for (name, state) in self.finished.iter_mut().chain(&mut self.bystanders) {
            if matches!(state.kind, Kind::Disk { .. }) {
                state.content = content(&format!("{name}, at the end"));
                self.site.write(1, name, &state.content)?;
                self.site.detach(name)?;
            }
        }
        self.site.run("drain")?;
        self.site.cut_power(Loss::default())?;
        self.check(&Vec::from_iter(self.finished.keys()))
    }
}

impl Subject {
    fn may_be_halfway(&self, found: &State) -> bool {
        let Subject { before, after, .. } = self;
        if found.kind.is_listed() || before.kind.is_listed() && after.kind.is_listed() {
            return found == before || found == after;
        }
        before.kind == Kind::Nothing || after.kind == Kind::Nothing || found.content == after.content
    }
}
