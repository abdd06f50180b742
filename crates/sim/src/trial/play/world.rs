//! All of a trial's state, and its events in order of time.

use super::goals::Ending;
use super::mount::Mount;
use crate::trial::model::array::Array;
use crate::trial::model::dice::Dice;
use crate::trial::model::image::{Blocks, StoredImage};
use crate::trial::model::node::Node;
use crate::trial::model::plan::{Fault, Plan, Scene};
use crate::trial::model::subject::{Connection, Guest, ImageRead, Subject};
use crate::trial::model::tamper::Tamperer;
use crate::trial::model::verdict::{Checked, Verdict};
use blockpool_block::{DiskId, HeadName, Incarnation, Member, Random, Time, VolumeId};
use blockpool_disk::{CommandError, ConnectionId, Head, Outcome, Witness};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

const MOST_TAMPERED_EVENTS: u64 = 50_000;

type Event = Box<dyn FnOnce(&mut World) -> Checked>;

/// None if the command was cancelled, or its host has ended.
pub(crate) type Finished = Option<Result<Outcome, CommandError>>;
pub(crate) type Sequel = Box<dyn FnOnce(&mut World, Finished) -> Checked>;

pub(crate) struct World {
    pub plan: Plan,
    /// Only a test steers a trial.
    pub goal: Option<Ending>,
    pub dice: Dice,
    pub now: Time,
    events: BTreeMap<(Time, u64), Event>,
    last_serial: u64,
    pub is_traced: bool,
    /// How often each notable thing has happened.
    pub coverage: BTreeMap<&'static str, u64>,
    /// The first one. The trial goes on, to show what harm it does.
    pub broken_invariant: Option<String>,

    pub nodes: Vec<Node>,
    /// The runs that have ended without having left in good order.
    pub crashed: BTreeSet<Incarnation>,
    /// The heads that a dead host's rename has made after the faults had ended.
    pub late_heads: Vec<HeadName>,
    /// The heads whose renames were sent through a helper, which may outlive the host that has asked for them.
    pub authors: Vec<(HeadName, Incarnation)>,
    /// Those that etcd still lists, and when each last renewed its lease.
    pub lingering: Vec<(Member, Time)>,
    pub array: Array,
    pub mount: Mount,
    pub images: Vec<StoredImage>,
    pub traces: BTreeMap<VolumeId, Blocks>,
    pub tamperer: Option<Tamperer>,
    pub etcd: BTreeMap<DiskId, Witness>,
    /// Until when each fault of the whole network, etcd or array lasts.
    pub lasting: BTreeMap<Fault, Time>,
    /// Until when one host's messages don't reach another.
    pub cuts: BTreeMap<(usize, usize), Time>,
    /// When the last message between them arrives.
    pub links: BTreeMap<(usize, usize), Time>,
    /// When the array last failed a request.
    pub array_failed_at: Option<Time>,
    /// To reads of indexes. They come only at the very end.
    pub hung_answers: Vec<(Incarnation, blockpool_host::Input)>,
    /// Faults and commands come only until then.
    pub calm_from: Time,

    pub subjects: Vec<Subject>,
    pub guests: Vec<Guest>,
    pub connections: BTreeMap<ConnectionId, Connection>,
    pub image_reads: BTreeMap<ConnectionId, ImageRead>,
    pub commands: BTreeMap<u64, (Incarnation, Sequel)>,
}

impl World {
    pub fn new(seed: u64, is_traced: bool) -> World {
        let mut dice = Dice(Random::new(seed));
        let plan = Plan::draw(Scene::of(seed), &mut dice);
        World {
            nodes: (0..plan.hosts).map(|index| Node::new(index, dice.within(96..105))).collect(),
            calm_from: Time::default() + plan.length,
            plan,
            goal: None,
            dice,
            now: Time::default(),
            events: BTreeMap::new(),
            last_serial: 0,
            is_traced,
            coverage: BTreeMap::new(),
            broken_invariant: None,
            crashed: BTreeSet::new(),
            late_heads: Vec::new(),
            authors: Vec::new(),
            lingering: Vec::new(),
            array: Array::default(),
            mount: Mount::default(),
            images: Vec::new(),
            traces: BTreeMap::new(),
            tamperer: None,
            etcd: BTreeMap::new(),
            lasting: BTreeMap::new(),
            cuts: BTreeMap::new(),
            links: BTreeMap::new(),
            array_failed_at: None,
            hung_answers: Vec::new(),
            subjects: Vec::new(),
            guests: Vec::new(),
            connections: BTreeMap::new(),
            image_reads: BTreeMap::new(),
            commands: BTreeMap::new(),
        }
    }

    pub fn serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn at(&mut self, time: Time, event: impl FnOnce(&mut World) -> Checked + 'static) {
        let key = (time.max(self.now), self.serial());
        self.events.insert(key, Box::new(event));
    }

    pub fn after(&mut self, delay: Duration, event: impl FnOnce(&mut World) -> Checked + 'static) {
        self.at(self.now + delay, event);
    }

    /// At a random time within these many milliseconds.
    pub fn soon(&mut self, least: f64, most: f64, event: impl FnOnce(&mut World) -> Checked + 'static) {
        let delay = self.dice.millis(least, most);
        self.after(delay, event);
    }

    pub fn run_for(&mut self, span: Duration) -> Checked {
        let end = self.now + span;
        while let Some(next) = self.events.first_entry().filter(|next| next.key().0 <= end) {
            self.now = next.key().0;
            let checked = next.remove()(self);
            // Hosts that get forged messages may answer wrongly, or keep each other busy. They only must not panic.
            match self.tamperer {
                None => checked?,
                Some(_) => Verdict::Restless.unless(self.last_serial < MOST_TAMPERED_EVENTS, String::new)?,
            }
        }
        self.now = end;
        Ok(())
    }

    pub fn trace(&self, line: impl FnOnce() -> String) {
        if self.is_traced {
            println!("{:10.4} {}", self.now.since(Time::default()).as_secs_f64(), line());
        }
    }

    pub fn count(&mut self, what: &'static str) {
        *self.coverage.entry(what).or_default() += 1;
    }

    pub fn has(&self, fault: Fault) -> bool {
        self.lasting.get(&fault).is_some_and(|until| self.now < *until)
    }

    pub fn is_calm(&self) -> bool {
        self.now >= self.calm_from
    }

    pub fn is_running(&self, host: Incarnation) -> bool {
        let node = &self.nodes[host.host.0 as usize];
        node.id == host && node.process.is_some()
    }

    pub fn is_mounted(&self, host: Incarnation) -> bool {
        self.now >= self.nodes[host.host.0 as usize].unmounted_until
    }

    /// A request may share the read of one that came before it.
    pub fn has_array_failed_around(&self, asked_at: Time) -> bool {
        self.array_failed_at.is_some_and(|at| at + Duration::from_secs(5) >= asked_at)
    }

    pub fn any_host(&mut self) -> usize {
        self.dice.index(self.nodes.len())
    }

    /// The one that the array has now.
    pub fn head(&self, subject: usize) -> Option<Head> {
        let name = self.array.contents.head(self.subjects[subject].id)?;
        Some(Head::try_from(name).expect("hosts write only valid heads"))
    }

    pub fn live_subjects(&self) -> Vec<usize> {
        (0..self.subjects.len()).filter(|subject| !self.subjects[*subject].is_deleted).collect()
    }
}
