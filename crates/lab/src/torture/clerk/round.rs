//! One clerk's rounds. Any command may fail while a fault lasts, so whatever must happen is tried until it does.

use super::Office;
use super::command::{Command, State, Verb};
use crate::torture::check::Promise;
use crate::torture::history::{Action, Export, Via};
use crate::torture::rig::Rig;
use crate::torture::stamp::{SECTOR_BYTES, SECTORS_PER_BLOCK as BLOCK, Stamp};
use crate::torture::workload::Order;
use crate::torture::{Draw, drained};
use anyhow::{Context, Result, bail, ensure};
use blockpool_block::Random;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::time::Duration;

/// Names pass from images to other content all the time here, which would otherwise be refused.
const REUSE: &str = "--reuse-name";
/// These may leave the name to anything, or to nothing.
const REPLACING: [Verb; 5] = [Verb::Create, Verb::Clone, Verb::Import, Verb::Delete, Verb::Delete];
/// None of these may harm a volume that exists.
const KEEPING: [Verb; 6] = [Verb::Release, Verb::Release, Verb::Adopt, Verb::Adopt, Verb::Clone, Verb::Import];
/// After this long, requests are sent again through another host.
const PATIENCE: Duration = Duration::from_secs(5);
/// A command that took longer was held up by a fault.
const LONGEST_USUAL: Duration = Duration::from_millis(700);

pub struct Clerk<'a> {
    rig: &'a Rig<'a>,
    office: &'a Office,
    name: String,
    random: Random,
    /// What the name is known to mean.
    holder: Option<Listed>,
    /// By size, all that the name might mean in this round.
    candidates: BTreeMap<u64, usize>,
    /// How long each verb took when it last succeeded, over which its interruptions are spread.
    usual: BTreeMap<Verb, Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct Listed {
    export: usize,
    is_image: bool,
}

#[derive(Deserialize)]
struct Row {
    name: String,
    size_bytes: u64,
}

impl<'a> Clerk<'a> {
    pub fn new(rig: &'a Rig<'a>, office: &'a Office, name: String, random: Random) -> Clerk<'a> {
        Clerk { rig, office, name, random, holder: None, candidates: BTreeMap::new(), usual: BTreeMap::new() }
    }

    pub fn play_round(&mut self) -> Result<()> {
        let holder = self.holder.map(|holder| holder.export);
        self.candidates.retain(|_, export| Some(*export) == holder);
        match self.holder {
            None => self.make_new_disk(),
            Some(holder) if !holder.is_image && self.random.one_in(3) => self.keeping_round(holder),
            Some(_) => self.replacing_round(),
        }
    }

    /// Making a disk first clears whatever interrupted commands have left.
    pub fn clear_desk(&mut self) -> Result<()> {
        self.make_new_disk().and_then(|()| self.remove(Verb::Delete))
    }

    fn replacing_round(&mut self) -> Result<()> {
        if self.random.one_in(2) {
            self.remove(Verb::Delete)?;
        }
        let mut commands = self.contest(&REPLACING)?;
        let mut story = describe(&commands);
        let mut promised: Vec<usize> = self.holder.iter().map(|holder| holder.export).collect();
        promised.extend(commands.iter_mut().filter_map(|it| it.makes.filter(|_| it.state() == State::Succeeded)));
        if commands.iter_mut().any(|command| command.state() == State::Paused) {
            commands.retain_mut(|command| command.state() == State::Paused);
            self.make_new_disk()?;
            // A paused command may yet report a success from before this disk.
            promised = self.holder.iter().map(|holder| holder.export).collect();
            commands.iter_mut().try_for_each(|command| command.finish().map(drop))?;
            story += &format!("; then a new disk, and {}", describe(&commands));
        }
        self.holder = self.rig.eventually(|| self.look_up())?;
        let (found, may_be_deleted) = (self.holder, commands.iter().any(|command| command.verb == Verb::Delete));
        let is_kept = promised.iter().all(|export| found.is_some_and(|found| found.export == *export));
        self.rig.expect(Promise::CommandsAreAtomic, is_kept || may_be_deleted, || {
            format!("{story}: the name means {found:?}, though it was promised to the exports {promised:?}")
        });
        self.exercise().context(story)
    }

    fn keeping_round(&mut self, disk: Listed) -> Result<()> {
        if self.random.one_in(2) {
            self.remove(Verb::Release)?;
        }
        let mut commands = self.contest(&KEEPING)?;
        let story = describe(&commands);
        if commands.iter_mut().any(|command| command.state() == State::Paused) {
            self.regain().and_then(|()| self.exercise()).with_context(|| story.clone())?;
            commands.iter_mut().try_for_each(|command| command.finish().map(drop))?;
        }
        self.regain().with_context(|| story.clone())?;
        let found = self.holder;
        self.rig.expect(Promise::CommandsAreAtomic, found == Some(disk), || {
            format!("{story}: the name means {found:?}, though nothing deleted {disk:?}")
        });
        self.exercise().context(story)
    }

    /// Starts up to three commands at about the same time. Returns when each has ended or is paused.
    fn contest(&mut self, verbs: &[Verb]) -> Result<Vec<Command>> {
        let (mut commands, mut interruptions) = (Vec::<Command>::new(), Vec::new());
        for _ in 0..1 + self.random.below(3) {
            let verb = verbs[self.random.index(verbs.len())];
            let usual = self.usual.get(&verb).copied().unwrap_or(LONGEST_USUAL / 4);
            let fate = [None, Some(State::Killed), Some(State::Paused)][self.random.index(3)];
            interruptions.push(fate.map(|fate| (fate, usual.mul_f64(self.random.fraction()))));
            commands.push(self.start(verb)?);
            self.office.counts.contested.fetch_add(1, Ordering::Relaxed);
        }
        while interruptions.iter().any(Option::is_some) {
            for (command, interruption) in commands.iter_mut().zip(&mut interruptions) {
                let Some((fate, _)) = interruption.take_if(|(_, after)| command.age() >= *after) else { continue };
                let count = if fate == State::Killed { &self.office.counts.killed } else { &self.office.counts.paused };
                count.fetch_add(command.interrupt(fate).into(), Ordering::Relaxed);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        for command in &mut commands {
            if command.state() != State::Paused {
                command.finish()?;
            }
        }
        Ok(commands)
    }

    fn start(&mut self, verb: Verb) -> Result<Command> {
        let (rig, name) = (self.rig, &self.name.clone());
        let kind = if self.holder.is_some_and(|holder| holder.is_image) { "image" } else { "disk" };
        let unused_image =
            self.office.images.iter().copied().find(|it| !self.candidates.contains_key(&rig.size_bytes(*it)));
        match (verb, unused_image) {
            (Verb::Clone, Some(image)) => {
                let initial = rig.recorder.history().exports[image].initial;
                let export = self.add_candidate(rig.size_bytes(image), initial);
                Command::start(rig, verb, Some(export), &["disk", "clone", name, "--from", &rig.name(image), REUSE])
            }
            (Verb::Create | Verb::Clone, _) => {
                let bytes = self.office.new_size();
                let export = self.add_candidate(bytes, Stamp::ZERO);
                Command::start(
                    rig,
                    Verb::Create,
                    Some(export),
                    &["disk", "create", name, "--size", &bytes.to_string(), REUSE],
                )
            }
            (Verb::Import, _) => {
                let (bytes, content) = (self.office.new_size(), self.new_content());
                let export = self.add_candidate(bytes, content);
                let file = rig.lab.dir().join(format!("{name}-{}.raw", self.candidates.len()));
                // A paused import may still have the last file of this name open.
                _ = std::fs::remove_file(&file);
                std::fs::write(&file, content.generate((bytes / SECTOR_BYTES as u64) as u32))?;
                Command::start(rig, verb, Some(export), &["image", "import", name, &file.display().to_string(), REUSE])
            }
            (Verb::Adopt, _) => Command::start(rig, verb, None, &["disk", "adopt", name, REUSE]),
            (Verb::Delete, _) => Command::start(rig, verb, None, &[kind, "delete", name]),
            (Verb::Release, _) => Command::start(rig, verb, None, &[kind, "release", name]),
        }
    }

    /// Runs one command to its end, and gives what it made.
    fn run(&mut self, verb: Verb) -> Result<Option<usize>> {
        let mut command = self.start(verb)?;
        ensure!(command.finish()? == State::Succeeded, "{}", command.describe());
        self.usual.insert(verb, command.age().min(LONGEST_USUAL));
        Ok(command.makes)
    }

    /// Gives the name to a new disk, whatever has it, and writes to that.
    fn make_new_disk(&mut self) -> Result<()> {
        let (rig, name) = (self.rig, &self.name.clone());
        let export = rig.eventually(|| {
            if ["disk", "image"].iter().all(|kind| rig.operate(&[kind, "delete", name]).is_err()) {
                // A command that lost the name, and was killed before it noticed, may have left its volume.
                _ = self.run(Verb::Adopt).and_then(|_| rig.operate(&["disk", "delete", name]));
            }
            let verb = if self.random.one_in(2) { Verb::Create } else { Verb::Clone };
            self.run(verb)?.context("it makes a disk")
        })?;
        self.holder = Some(Listed { export, is_image: false });
        self.exercise()
    }

    /// Deletes or releases until the name is no longer listed.
    fn remove(&mut self, verb: Verb) -> Result<()> {
        self.rig.eventually(|| match self.run(verb) {
            Err(error) if self.look_up()?.is_some() => Err(error),
            _ => Ok(()),
        })?;
        self.holder = None;
        Ok(())
    }

    /// Makes the volume a disk again, if it isn't one.
    fn regain(&mut self) -> Result<()> {
        self.holder = None;
        self.holder = Some(self.rig.eventually(|| {
            if let Some(listed) = self.look_up()? {
                return Ok(listed);
            }
            if self.run(Verb::Adopt).is_err() && self.look_up()?.is_none() {
                // Clears an interrupted command's claim, and keeps the volume.
                _ = self.run(Verb::Release);
            }
            self.look_up()?.with_context(|| format!("{} can't be adopted", self.name))
        })?);
        Ok(())
    }

    fn look_up(&self) -> Result<Option<Listed>> {
        for (kind, is_image) in [("disk", false), ("image", true)] {
            let rows: Vec<Row> = serde_json::from_str(&self.rig.lab.run(&[kind, "list", "--json"])?)?;
            let Some(Row { name, size_bytes }) = rows.into_iter().find(|row| row.name == self.name) else { continue };
            let Some(&export) = self.candidates.get(&size_bytes) else {
                bail!("{name} has {size_bytes} bytes, which no command of this round asked for");
            };
            return Ok(Some(Listed { export, is_image }));
        }
        Ok(None)
    }

    /// Reads all of whatever has the name, from a host and at times from the array, and leaves a disk with dirty blocks.
    fn exercise(&mut self) -> Result<()> {
        let Some(Listed { export, is_image }) = self.holder else { return Ok(()) };
        let rig = self.rig;
        self.send(export, &rig.reads_of_all(export))?;
        if self.random.one_in(2) {
            if is_image {
                rig.read_whole(&[export], |_| Via::DrainedArray)?;
            } else {
                rig.eventually(|| rig.drain(&[export]))?;
                drained::read_from_array(rig, &[export])?;
            }
        }
        let (content, blocks) = (self.new_content(), rig.recorder.history().exports[export].sectors / BLOCK);
        let sectors = (self.random.below(97) as u32..blocks).step_by(97).map(|block| block * BLOCK);
        let writes: Vec<Order> = sectors.map(|sector| (Action::Write(content.after(sector)), sector, BLOCK)).collect();
        if is_image { Ok(()) } else { self.send(export, &writes) }
    }

    /// Through one host after another, until one has answered all. Only writes need an attachment.
    fn send(&mut self, export: usize, orders: &[Order]) -> Result<()> {
        let (rig, writes) = (self.rig, orders.iter().any(|(action, ..)| action.written().is_some()));
        let grant = rig.eventually(|| {
            let host = self.random.index(rig.lab.spec().hosts);
            let grant = writes.then(|| rig.runtime.block_on(rig.dialler.attach(export, host))).transpose()?;
            let line = match grant {
                Some(grant) => rig.runtime.block_on(rig.dialler.open(grant))?,
                None => rig.runtime.block_on(rig.dialler.connect(export, Via::Host(host)))?,
            };
            let outcome = rig.perform_within(PATIENCE, &line, orders.iter().copied());
            line.hang_up();
            outcome.map(|()| grant).with_context(|| format!("{} via host-{host}", self.name))
        })?;
        grant.map_or(Ok(()), |grant| rig.eventually(|| rig.runtime.block_on(rig.dialler.detach(grant))))
    }

    fn add_candidate(&mut self, bytes: u64, initial: Stamp) -> usize {
        let (name, sectors) = (self.name.clone(), (bytes / SECTOR_BYTES as u64) as u32);
        let export = self.rig.add_export(Export { name, sectors, initial, is_deleted: false });
        self.candidates.insert(bytes, export);
        export
    }

    /// Content that no guest writes.
    fn new_content(&mut self) -> Stamp {
        Stamp::series(u32::MAX / 16 + self.random.below(1 << 26) as u32)
    }
}

fn describe(commands: &[Command]) -> String {
    commands.iter().map(Command::describe).collect::<Vec<_>>().join(", ")
}
