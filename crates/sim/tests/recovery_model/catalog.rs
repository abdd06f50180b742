//! One name, and the commands that make, change and remove its disk (R26).
//!
//! At any step the array may lose any part of what wasn't flushed, which also ends the commands that are running. etcd
//! may be lost once, after which the commands that began earlier can reach only the array.

use crate::{assert_breaks, assert_sound};
use stateright::{Model, Property};
use std::collections::BTreeSet;

/// The number of the run that drew it. The disk or file that a search starts with has 0.
type Identity = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
struct Disk {
    volume: Identity,
    redo_log: Identity,
    durable_flush: bool,
}

impl Disk {
    fn changed_by(self, command: Command, run: u8) -> Disk {
        match command {
            Command::DurableFlush(durable_flush) => Disk { durable_flush, ..self },
            _ => Disk { redo_log: run, ..self },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
enum File {
    /// The visible name, and the content that it leads to.
    Name {
        content: Identity,
    },
    IdentityLink {
        volume: Identity,
        content: Identity,
    },
    RedoLog(Identity),
    /// The first manifest is linked from here, so it can't appear once this is gone.
    Draft(Identity),
    Manifest {
        volume: Identity,
        number: u8,
        disk: Disk,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Folder(BTreeSet<File>);

impl Folder {
    fn named_content(&self) -> Option<Identity> {
        self.0.iter().find_map(|file| if let File::Name { content } = file { Some(*content) } else { None })
    }

    fn content_of(&self, wanted: Identity) -> Option<Identity> {
        self.0.iter().find_map(|file| match file {
            File::IdentityLink { volume, content } if *volume == wanted => Some(*content),
            _ => None,
        })
    }

    fn manifests(&self, wanted: Identity) -> impl Iterator<Item = (u8, Disk)> {
        self.0.iter().filter_map(move |file| match file {
            File::Manifest { volume, number, disk } if *volume == wanted => Some((*number, *disk)),
            _ => None,
        })
    }

    /// Manifests count only while the first is there.
    fn newest_manifest(&self, volume: Identity) -> Option<(u8, Disk)> {
        self.manifests(volume).any(|(number, _)| number == 0).then(|| self.manifests(volume).max()).flatten()
    }

    fn next_number(&self, volume: Identity) -> u8 {
        self.newest_manifest(volume).map_or(0, |(number, _)| number + 1)
    }

    fn identities(&self) -> Vec<Identity> {
        let identity = |file: &File| if let File::IdentityLink { volume, .. } = file { Some(*volume) } else { None };
        self.0.iter().filter_map(identity).collect()
    }

    /// The disks that `blockpool recover` would bring back.
    fn disks(&self) -> Vec<Disk> {
        self.identities().into_iter().filter_map(|volume| self.newest_manifest(volume)).map(|(_, disk)| disk).collect()
    }

    fn remove_manifests(&mut self, of: Identity, is_removed: impl Fn(u8) -> bool) {
        self.0.retain(
            |file| !matches!(file, File::Manifest { volume, number, .. } if *volume == of && is_removed(*number)),
        );
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Claim {
    token: u8,
    disk: Disk,
    deletes_volume: bool,
}

/// What etcd holds under the name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Free,
    Claimed(Claim),
    Published { disk: Disk, revision: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Command {
    Create,
    Adopt,
    Delete,
    Release,
    DurableFlush(bool),
    /// A reopen that gives the disk a new redo log.
    ReplaceRedoLog,
    Recover,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step {
    Flush,
    // Making a disk.
    Claim,
    LinkVolume,
    MakeRedoLog,
    WriteDraft,
    CheckClaim,
    LinkFirstManifest,
    Publish,
    // Removing one.
    Tombstone,
    RemoveDraft,
    MakeChute,
    Retire,
    FlushRetirement,
    CheckMarker,
    RemoveFiles,
    FreeName,
    // Changing one.
    ReadRecord,
    SwapRecord,
    ReadManifest,
    DescribeChange,
    DescribeRecord,
    WriteManifest,
    FlushManifest,
    // Recovering.
    ReplaceMarker,
    RemoveChutes,
    FlushBeforeListing,
    List,
    TakeManifestNumber,
    WriteRecord,
}

use Step::*;

const MAKE: &[Step] =
    &[Claim, LinkVolume, MakeRedoLog, Flush, WriteDraft, CheckClaim, LinkFirstManifest, FlushManifest, Publish];
const CLEAR: &[Step] =
    &[RemoveDraft, MakeChute, CheckMarker, Retire, FlushRetirement, CheckMarker, RemoveFiles, Flush, FreeName];
const RECORD_CHANGE: &[Step] = &[ReadManifest, DescribeChange, WriteManifest, FlushManifest];
const RECORD_RESULT: &[Step] = &[ReadManifest, DescribeRecord, WriteManifest, FlushManifest];
const RECOVER: &[Step] =
    &[ReplaceMarker, RemoveChutes, FlushBeforeListing, List, TakeManifestNumber, Flush, WriteRecord];

/// One invocation of a command.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Run {
    command: Command,
    /// The next step is last.
    steps: Vec<Step>,
    /// The cluster whose etcd it began with.
    cluster: u8,
    claim: Option<Claim>,
    disk: Option<Disk>,
    revision: u8,
    manifest_number: u8,
    has_chute: bool,
    has_succeeded: bool,
}

impl Run {
    fn do_next(&mut self, steps: &[Step]) {
        self.steps.extend(steps.iter().rev());
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    folder: Folder,
    flushed: Folder,
    marker: u8,
    /// The cluster that etcd belongs to. It rises when etcd is lost.
    cluster: u8,
    /// None from the loss of etcd until a recovery ends.
    entry: Option<Entry>,
    runs: Vec<Run>,
    has_crashed: bool,
    /// For the properties: the last disk that was published, unless a command has begun to remove it since.
    in_use: Option<Disk>,
    /// For the properties: disks whose removal was confirmed.
    removed: BTreeSet<Identity>,
    /// For the properties: content that the operator has named for deletion, or that was never published.
    disposable: BTreeSet<Identity>,
    /// For the properties: content that was ever the operator's.
    precious: BTreeSet<Identity>,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Event {
    /// A command starts, and takes its first step.
    Start(Command),
    Step(usize, Step),
    /// Each bit says whether one unflushed change survives.
    ArrayCrashes(u32),
    EtcdIsLost,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    Omits(Step),
    /// Reopen writes the manifest before it swaps the record, as a switch does.
    ManifestBeforeNewRedoLog,
    /// A switch writes no manifest after its swap.
    OneManifestForEachSwitch,
}

#[derive(Clone, Debug)]
struct Catalog {
    commands: &'static [Command],
    runs: usize,
    flaw: Option<Flaw>,
}

impl Catalog {
    fn start(&self, world: &mut World, command: Command) {
        let steps = match command {
            Command::Create | Command::Adopt => MAKE.to_vec(),
            Command::Delete | Command::Release => [&[Tombstone], CLEAR].concat(),
            Command::DurableFlush(_) if self.flaw == Some(Flaw::OneManifestForEachSwitch) => {
                [&[ReadRecord], RECORD_CHANGE, &[SwapRecord]].concat()
            }
            Command::DurableFlush(_) => [&[ReadRecord], RECORD_CHANGE, &[SwapRecord], RECORD_RESULT].concat(),
            Command::ReplaceRedoLog if self.flaw == Some(Flaw::ManifestBeforeNewRedoLog) => {
                [&[ReadRecord], RECORD_CHANGE, &[SwapRecord, MakeRedoLog, Flush]].concat()
            }
            Command::ReplaceRedoLog => [&[ReadRecord, SwapRecord], RECORD_RESULT, &[MakeRedoLog, Flush]].concat(),
            Command::Recover => RECOVER.to_vec(),
        };
        world.runs.push(Run {
            command,
            steps: steps.into_iter().rev().collect(),
            cluster: world.cluster,
            claim: None,
            disk: None,
            revision: 0,
            manifest_number: 0,
            has_chute: false,
            has_succeeded: false,
        });
    }

    fn advance(&self, world: &mut World, index: usize) {
        let mut run = world.runs[index].clone();
        let Some(step) = run.steps.pop() else { return };
        let went_well = self.flaw == Some(Flaw::Omits(step)) || world.take(step, &mut run, index as u8 + 1).is_some();
        if !went_well || run.steps.is_empty() {
            if went_well && matches!(run.command, Command::Delete | Command::Release) {
                world.removed.extend(run.claim.map(|claim| claim.disk.volume));
            }
            run = Run { steps: Vec::new(), claim: None, disk: None, revision: 0, manifest_number: 0, ..run };
            (run.has_chute, run.has_succeeded) = (false, went_well);
        }
        world.runs[index] = run;
    }

    /// Runs one more command with nothing else going on, and says whether it succeeded.
    fn run_alone(&self, world: &mut World, command: Command) -> bool {
        self.start(world, command);
        let index = world.runs.len() - 1;
        while !world.runs[index].steps.is_empty() {
            self.advance(world, index);
        }
        world.runs[index].has_succeeded
    }
}

impl World {
    /// None if the command fails at this step. `me` is the run's token, and the identity that it gives to new files.
    fn take(&mut self, step: Step, run: &mut Run, me: u8) -> Option<()> {
        let entry = self.entry.filter(|_| run.cluster == self.cluster);
        let holds_claim = run.claim.is_some_and(|claim| entry == Some(Entry::Claimed(claim)));
        match step {
            Flush | FlushRetirement | FlushManifest | FlushBeforeListing => self.flushed = self.folder.clone(),
            Claim | Tombstone => self.claim(entry?, run, me)?,
            LinkVolume => self.link_volume(run, me)?,
            MakeRedoLog => _ = self.folder.0.insert(File::RedoLog(me)),
            WriteDraft => _ = self.folder.0.insert(File::Draft(me)),
            CheckClaim => holds_claim.then_some(())?,
            LinkFirstManifest => {
                self.folder.0.take(&File::Draft(me))?;
                self.folder.0.insert(File::Manifest { volume: me, number: 0, disk: run.disk? });
            }
            Publish => self.publish(run.disk.filter(|_| holds_claim)?, 0),
            RemoveDraft => _ = self.folder.0.remove(&File::Draft(run.claim?.disk.volume)),
            MakeChute => run.has_chute = true,
            RemoveChutes => self.runs.iter_mut().for_each(|run| run.has_chute = false),
            Retire => {
                let volume = run.claim?.disk.volume;
                (std::mem::take(&mut run.has_chute) || self.folder.newest_manifest(volume).is_none()).then_some(())?;
                self.folder.remove_manifests(volume, |number| number == 0);
            }
            CheckMarker => (self.marker == run.cluster).then_some(())?,
            RemoveFiles => self.remove_files(run.claim?),
            FreeName if holds_claim => self.entry = Some(Entry::Free),
            FreeName => _ = entry?,
            ReadRecord => {
                let Entry::Published { disk, revision } = entry? else { return None };
                (run.disk, run.revision) = (Some(disk.changed_by(run.command, me)), revision);
            }
            SwapRecord => match entry? {
                Entry::Published { disk, revision } if (disk.volume, revision) == (run.disk?.volume, run.revision) => {
                    self.publish(run.disk?, revision + 1);
                }
                _ => return None,
            },
            ReadManifest => run.manifest_number = self.folder.next_number(run.disk?.volume),
            DescribeChange | DescribeRecord => {
                let Entry::Published { disk, .. } = entry? else { return None };
                let is_same = disk.volume == run.disk?.volume;
                let described = if step == DescribeChange { disk.changed_by(run.command, me) } else { disk };
                run.disk = Some(is_same.then_some(described)?);
            }
            WriteManifest | TakeManifestNumber => self.write_manifest(step, run),
            ReplaceMarker => self.marker = self.cluster,
            List => {
                run.disk = self.folder.disks().pop();
                run.manifest_number = run.disk.map_or(0, |disk| self.folder.next_number(disk.volume));
            }
            WriteRecord => match run.disk {
                _ if self.entry.is_some() => {}
                Some(disk) => self.publish(disk, 0),
                None => self.entry = Some(Entry::Free),
            },
        }
        Some(())
    }

    /// A run that finds another's claim takes it over and clears it. A maker then starts again.
    fn claim(&mut self, entry: Entry, run: &mut Run, me: u8) -> Option<()> {
        let is_maker = matches!(run.command, Command::Create | Command::Adopt);
        let claim = match entry {
            Entry::Claimed(left) if run.command == Command::Release && left.deletes_volume => return None,
            Entry::Claimed(left) => {
                if is_maker {
                    run.do_next(&[CLEAR, &[Claim]].concat());
                }
                Claim { token: me, ..left }
            }
            Entry::Free if is_maker => {
                run.disk = Some(Disk { volume: me, redo_log: me, durable_flush: false });
                Claim { token: me, disk: run.disk?, deletes_volume: run.command == Command::Create }
            }
            Entry::Published { disk, .. } if !is_maker => {
                let deletes_volume = run.command == Command::Delete;
                self.disposable.extend(self.folder.content_of(disk.volume).filter(|_| deletes_volume));
                self.in_use = None;
                Claim { token: me, disk, deletes_volume }
            }
            Entry::Free | Entry::Published { .. } => return None,
        };
        (self.entry, run.claim) = (Some(Entry::Claimed(claim)), Some(claim));
        Some(())
    }

    fn link_volume(&mut self, run: &Run, me: u8) -> Option<()> {
        let content = match (run.command, self.folder.named_content()) {
            (Command::Create, None) => me,
            (Command::Adopt, Some(content)) => content,
            _ => return None,
        };
        // A command that outlived its etcd may have left an identity on this file. `adopt --volume-only` ends those that etcd lacks.
        for other in self.folder.identities().into_iter().filter(|_| run.command == Command::Adopt) {
            let is_forgotten = match self.entry.filter(|_| run.cluster == self.cluster)? {
                Entry::Free => true,
                Entry::Claimed(Claim { disk, .. }) | Entry::Published { disk, .. } => disk.volume != other,
            };
            is_forgotten.then(|| self.folder.0.remove(&File::IdentityLink { volume: other, content }))?;
        }
        self.folder.0.extend([File::Name { content }, File::IdentityLink { volume: me, content }]);
        Some(())
    }

    fn remove_files(&mut self, Claim { disk, deletes_volume, .. }: Claim) {
        self.folder.remove_manifests(disk.volume, |_| true);
        self.folder.0.remove(&File::RedoLog(disk.redo_log));
        let Some(content) = self.folder.content_of(disk.volume) else { return };
        self.folder.0.remove(&File::IdentityLink { volume: disk.volume, content });
        if deletes_volume {
            self.folder.0.remove(&File::Name { content });
        }
    }

    /// A writer that finds its number taken, or a higher one in use, reads again.
    fn write_manifest(&mut self, step: Step, run: &mut Run) {
        let (Some(disk), number) = (run.disk, run.manifest_number) else { return };
        if self.folder.manifests(disk.volume).all(|(taken, _)| taken != number) {
            self.folder.0.insert(File::Manifest { volume: disk.volume, number, disk });
            if self.folder.next_number(disk.volume) <= number + 1 {
                return;
            }
        }
        if step == TakeManifestNumber {
            run.do_next(&[List, step]);
        } else {
            let describe = if run.steps.contains(&SwapRecord) { DescribeChange } else { DescribeRecord };
            run.do_next(&[ReadManifest, describe, step]);
        }
    }

    fn publish(&mut self, disk: Disk, revision: u8) {
        (self.entry, self.in_use) = (Some(Entry::Published { disk, revision }), Some(disk));
        if let Some(content) = self.folder.content_of(disk.volume) {
            self.precious.insert(content);
            self.disposable.remove(&content);
        }
    }

    fn has_redo_log(&self, disk: Disk) -> bool {
        self.folder.0.contains(&File::RedoLog(disk.redo_log))
    }

    fn unflushed_changes(&self) -> Vec<File> {
        self.folder.0.symmetric_difference(&self.flushed.0).copied().collect()
    }

    /// None if that would leave two files under one name, which no file system does.
    fn after_crash(&self, surviving: u32) -> Option<Folder> {
        let changes = (0..).zip(self.unflushed_changes()).filter(|(bit, _)| surviving >> bit & 1 == 1);
        let changes: BTreeSet<File> = changes.map(|(_, file)| file).collect();
        let files = &self.flushed.0 ^ &changes;
        (files.iter().filter(|file| matches!(file, File::Name { .. })).count() <= 1).then_some(Folder(files))
    }

    fn holds_after_any_crash(&self, holds: impl Fn(&Folder) -> bool) -> bool {
        (0..1 << self.unflushed_changes().len())
            .filter_map(|surviving| self.after_crash(surviving))
            .all(|it| holds(&it))
    }

    fn must_be_recoverable(&self) -> Option<Disk> {
        self.in_use.filter(|disk| self.has_redo_log(*disk))
    }
}

const NOTHING_DESTROYED: &str = "only content that was named for deletion is destroyed";
const STAYS_WHOLE: &str = "a disk in use keeps its volume and its redo log";
const RECOVERABLE: &str = "recover finds a disk in use, with the redo log that its hosts write";
const STAYS_REMOVED: &str = "a disk whose removal was confirmed never comes back";
const SETTINGS_AGREE: &str = "once all switches have succeeded, the manifest has the record's settings";
const NEVER_STUCK: &str = "one more run gives the name a usable disk";

impl Model for Catalog {
    type State = World;
    type Action = Event;

    /// An empty folder, a plain file, and a disk.
    fn init_states(&self) -> Vec<World> {
        let disk = Disk { volume: 0, redo_log: 0, durable_flush: false };
        let name = File::Name { content: 0 };
        let (link, manifest) =
            (File::IdentityLink { volume: 0, content: 0 }, File::Manifest { volume: 0, number: 0, disk });
        let world = |files: &[File], in_use: Option<Disk>| World {
            folder: Folder(files.iter().copied().collect()),
            flushed: Folder(files.iter().copied().collect()),
            marker: 0,
            cluster: 0,
            entry: Some(in_use.map_or(Entry::Free, |disk| Entry::Published { disk, revision: 0 })),
            runs: Vec::new(),
            has_crashed: false,
            in_use,
            removed: BTreeSet::new(),
            disposable: BTreeSet::new(),
            precious: files.iter().map(|_| 0).collect(),
        };
        vec![world(&[], None), world(&[name], None), world(&[name, link, manifest, File::RedoLog(0)], Some(disk))]
    }

    fn actions(&self, world: &World, events: &mut Vec<Event>) {
        events.extend(
            world.runs.iter().enumerate().filter_map(|(index, run)| Some(Event::Step(index, *run.steps.last()?))),
        );
        if world.runs.len() < self.runs {
            let may_start = |command: &Command| (*command == Command::Recover) == world.entry.is_none();
            events.extend(self.commands.iter().copied().filter(may_start).map(Event::Start));
            events
                .extend((world.cluster == 0 && self.commands.contains(&Command::Recover)).then_some(Event::EtcdIsLost));
            if !world.has_crashed && world.folder != world.flushed {
                events.extend((0..1 << world.unflushed_changes().len()).map(Event::ArrayCrashes));
            }
        }
    }

    fn next_state(&self, before: &World, event: Event) -> Option<World> {
        let mut world = before.clone();
        match event {
            Event::Start(command) => {
                self.start(&mut world, command);
                self.advance(&mut world, before.runs.len());
            }
            Event::Step(index, _) => self.advance(&mut world, index),
            Event::ArrayCrashes(surviving) => {
                world.folder = before.after_crash(surviving)?;
                (world.flushed, world.has_crashed) = (world.folder.clone(), true);
                world
                    .runs
                    .iter_mut()
                    .for_each(|run| (run.steps, run.claim, run.disk, run.has_chute) = Default::default());
            }
            Event::EtcdIsLost => (world.cluster, world.entry) = (1, None),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOTHING_DESTROYED, |_, world: &World| {
                let mut kept = world.precious.difference(&world.disposable);
                kept.all(|content| world.holds_after_any_crash(|folder| folder.named_content() == Some(*content)))
            }),
            Property::always(STAYS_WHOLE, |_, world: &World| {
                // A reopen names the new redo log before it makes it, and the disk waits meanwhile.
                let is_reopening = world.runs.iter().any(|run| run.command == Command::ReplaceRedoLog);
                world.in_use.is_none_or(|disk| {
                    world.folder.content_of(disk.volume).is_some() && (is_reopening || world.has_redo_log(disk))
                })
            }),
            Property::always(RECOVERABLE, |_, world: &World| {
                world.must_be_recoverable().is_none_or(|disk| {
                    let is_it = |found: &Disk| (found.volume, found.redo_log) == (disk.volume, disk.redo_log);
                    world.holds_after_any_crash(|folder| folder.disks().iter().any(is_it))
                })
            }),
            Property::always(STAYS_REMOVED, |_, world: &World| {
                world.holds_after_any_crash(|folder| {
                    folder.disks().iter().all(|disk| !world.removed.contains(&disk.volume))
                })
            }),
            Property::always(SETTINGS_AGREE, |_, world: &World| {
                let all_succeeded = world.runs.iter().all(|run| run.has_succeeded);
                let disk = world.must_be_recoverable().filter(|_| all_succeeded);
                disk.is_none_or(|disk| world.holds_after_any_crash(|folder| folder.disks() == [disk]))
            }),
            Property::always(NEVER_STUCK, |model: &Catalog, world: &World| {
                let mut world = world.clone();
                if world.entry.is_none() {
                    model.run_alone(&mut world, Command::Recover);
                }
                match world.in_use {
                    Some(disk) => world.has_redo_log(disk) || model.run_alone(&mut world, Command::ReplaceRedoLog),
                    None => [Command::Create, Command::Adopt].into_iter().any(|it| model.run_alone(&mut world, it)),
                }
            }),
        ]
    }
}

const MAKING_AND_REMOVING: &[Command] =
    &[Command::Create, Command::Adopt, Command::Delete, Command::Release, Command::Recover];
const CHANGING: &[Command] = &[
    Command::DurableFlush(true),
    Command::DurableFlush(false),
    Command::ReplaceRedoLog,
    Command::Delete,
    Command::Recover,
];

#[test]
fn making_and_removing_lose_nothing() {
    assert_sound(Catalog { commands: MAKING_AND_REMOVING, runs: 3, flaw: None });
}

#[test]
fn changing_loses_nothing() {
    assert_sound(Catalog { commands: CHANGING, runs: 3, flaw: None });
}

#[test]
fn each_guard_is_needed() {
    for (commands, flaw, property) in [
        (MAKING_AND_REMOVING, Flaw::Omits(FlushManifest), RECOVERABLE),
        (MAKING_AND_REMOVING, Flaw::Omits(FlushRetirement), STAYS_WHOLE),
        (MAKING_AND_REMOVING, Flaw::Omits(CheckMarker), NOTHING_DESTROYED),
        (MAKING_AND_REMOVING, Flaw::Omits(RemoveDraft), NOTHING_DESTROYED),
        (MAKING_AND_REMOVING, Flaw::Omits(CheckClaim), STAYS_REMOVED),
        (MAKING_AND_REMOVING, Flaw::Omits(RemoveChutes), RECOVERABLE),
        (CHANGING, Flaw::Omits(TakeManifestNumber), RECOVERABLE),
        (CHANGING, Flaw::ManifestBeforeNewRedoLog, RECOVERABLE),
        (CHANGING, Flaw::OneManifestForEachSwitch, SETTINGS_AGREE),
    ] {
        assert_breaks(Catalog { commands, runs: 3, flaw: Some(flaw) }, property);
    }
}
