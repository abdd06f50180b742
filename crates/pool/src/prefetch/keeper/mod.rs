//! The traces of the images whose *keeper* this host is. Each image has one in each cell, placed like a page's home.
//!
//! The keeper collects a few desktops' `boots`, and holds them in `storage` on the array. It tells each reader's host
//! the next stretch of the trace, and tells all hosts which pages to keep resident.

mod boots;
mod resident;
mod storage;

use crate::boot_trace::{MAX_STEPS, Step, by_page};
use crate::io::Io;
use crate::members::Members;
use crate::message::{AskTrace, MAX_STRETCH_STEPS, Message, NEAR_STEPS, Report, Stretch};
use crate::page::Mask;
use blockpool_block::{ArrayResult, Image, ImageId, Incarnation, Time};
use boots::Boots;
use resident::ResidentPages;
use std::collections::BTreeMap;
use std::time::Duration;
use storage::Storage;

/// Traces take about one part in this many of the host's memory, at most. Those that were idle longest are dropped.
const MEMORY_SHARE: usize = 32;
/// What one step of a trace takes, with the boots that it was merged from.
const STEP_BYTES: usize = 64;
/// What an image without any steps is charged.
const IMAGE_BYTES: usize = 1024;
/// A stretch is this long, and twice as long again as what its reader has followed so far.
const FIRST_STRETCH_STEPS: usize = 4 * NEAR_STEPS;
/// For the operator, the trace is loaded in batches of this many steps, in each of which a page is loaded in one go.
const PRELOAD_BATCH_STEPS: usize = 256;
const PRELOAD_MESSAGE_PAGES: usize = 4096;
/// An image that had no trace this long ago may have got one from a command, or from another cell.
const NO_TRACE_LASTS: Duration = Duration::from_secs(10);

struct Kept {
    image: Image,
    boots: Boots,
    storage: Storage,
    last_used: Time,
    /// The whole trace is to be loaded, once it has been read from the array.
    wants_warming: bool,
    /// The hosts that are to be told its pages then, with the versions that they have.
    boot_askers: BTreeMap<Incarnation, u64>,
    /// Those of the trace as it was read, or as it last came to rest.
    resident: ResidentPages,
}

pub struct Keeper {
    images: BTreeMap<ImageId, Kept>,
    memory_bytes: usize,
    saves: bool,
    bytes: usize,
}

impl Keeper {
    /// `memory_bytes` is the host's. Unless it `saves`, it leaves the trace volumes alone.
    pub fn new(memory_bytes: usize, saves: bool) -> Keeper {
        Keeper { images: BTreeMap::new(), memory_bytes, saves, bytes: 0 }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_idle(&self) -> bool {
        !self.images.values().any(|kept| kept.storage.needs_tick())
    }

    pub fn handle_report(&mut self, io: &mut Io, from: Incarnation, report: &Report) {
        let Report { image, reader, earlier, steps } = report;
        let kept = self.open(io, image);
        let before = kept.boots.bytes();
        let wants_more = kept.boots.report(io.now(), *reader, *earlier, steps);
        if wants_more || kept.boots.bytes() != before {
            kept.storage.note_change(io.now());
        }
        if !wants_more {
            io.send(from, Message::StopReporting { image: image.id, reader: *reader });
        }
        self.make_way();
    }

    /// A reader that isn't on the trace gets no answer.
    pub fn handle_ask(&mut self, io: &mut Io, from: Incarnation, ask: &AskTrace) {
        let (now, kept) = (io.now(), self.open(io, &ask.image));
        kept.boots.merge_if_grown(now);
        if let Some(place) = kept.boots.locate(&ask.landmarks, ask.followed as usize) {
            let length = (FIRST_STRETCH_STEPS + 2 * ask.followed as usize).min(MAX_STRETCH_STEPS);
            let (trace, start) = (kept.boots.trace(), place.saturating_sub(NEAR_STEPS));
            let steps = trace[start..trace.len().min(start + length)].to_vec();
            let (cursor, is_last) = ((place - start) as u32, start + length >= trace.len());
            io.send(
                from,
                Message::Stretch(Stretch { image: ask.image.id, reader: ask.reader, steps, cursor, is_last }),
            );
        }
        self.make_way();
    }

    /// Has the homes load the image's whole trace.
    pub fn handle_warm(&mut self, io: &mut Io, members: &Members, image: &Image) {
        // A command may have written a trace since this host last looked.
        if self.images.get(&image.id).is_some_and(|kept| kept.boots.boots().is_empty()) {
            self.images.remove(&image.id);
        }
        let kept = self.open(io, image);
        kept.wants_warming = true;
        kept.warm_if_wanted(io, members);
        self.make_way();
    }

    pub fn handle_ask_boot(&mut self, io: &mut Io, members: &Members, from: Incarnation, image: &Image, version: u64) {
        let kept = self.open(io, image);
        kept.boot_askers.insert(from, version);
        kept.warm_if_wanted(io, members);
        self.make_way();
    }

    pub fn handle_array(&mut self, io: &mut Io, members: &Members, tag: u64, result: ArrayResult) {
        let Some(kept) = self.images.values_mut().find(|kept| kept.storage.awaits(tag)) else { return };
        if let Some(saved) = kept.storage.handle_array(io, result) {
            kept.boots.restore(io.now(), saved);
            kept.resident.update(kept.image.id, kept.boots.trace());
        }
        kept.warm_if_wanted(io, members);
        self.make_way();
    }

    pub fn tick(&mut self, io: &mut Io, members: &Members) {
        let now = io.now();
        for kept in self.images.values_mut().filter(|kept| kept.storage.is_save_due(now)) {
            kept.boots.merge(now);
            kept.storage.save(io, kept.boots.boots());
        }
        for kept in self.images.values_mut() {
            if kept.storage.poll_settled(now) && kept.resident.update(kept.image.id, kept.boots.trace()) {
                kept.announce(io, members);
            }
        }
        self.make_way();
    }

    fn open(&mut self, io: &mut Io, image: &Image) -> &mut Kept {
        let may_have_one = |kept: &Kept| io.now().since(kept.last_used) > NO_TRACE_LASTS && !kept.storage.is_busy();
        if self.images.get(&image.id).is_some_and(|kept| kept.boots.boots().is_empty() && may_have_one(kept)) {
            self.images.remove(&image.id);
        }
        let kept = self.images.entry(image.id).or_insert_with(|| Kept {
            image: image.clone(),
            boots: Boots::new((self.memory_bytes / MEMORY_SHARE / STEP_BYTES).min(MAX_STEPS)),
            storage: Storage::open(io, image.volume.id, self.saves),
            last_used: io.now(),
            wants_warming: false,
            boot_askers: BTreeMap::new(),
            resident: ResidentPages::default(),
        });
        // An image may have been given an index since.
        (kept.image, kept.last_used) = (image.clone(), io.now());
        kept
    }

    fn make_way(&mut self) {
        self.bytes = self.images.values().map(Kept::bytes).sum();
        while self.bytes > self.memory_bytes / MEMORY_SHARE && self.images.len() > 1 {
            let idlest = self.images.values().min_by_key(|kept| kept.last_used).expect("there are several").image.id;
            self.bytes -= self.images.remove(&idlest).expect("it was just there").bytes();
        }
    }
}

impl Kept {
    fn bytes(&self) -> usize {
        IMAGE_BYTES + self.boots.bytes() + self.resident.bytes()
    }

    fn warm_if_wanted(&mut self, io: &mut Io, members: &Members) {
        if self.storage.is_loading() {
            return;
        }
        if std::mem::take(&mut self.wants_warming) {
            preload(io, members, &self.image, self.boots.trace());
            if self.resident.version() != 0 {
                self.announce(io, members);
            }
        }
        for (host, version) in std::mem::take(&mut self.boot_askers) {
            io.send(host, Message::Boot(self.resident.answer(self.image.id, version)));
        }
    }

    fn announce(&self, io: &mut Io, members: &Members) {
        for host in members.homes() {
            io.send(*host, Message::NewBoot { image: self.image.clone(), version: self.resident.version() });
        }
    }
}

/// Tells each home its pages of these steps, in order.
fn preload(io: &mut Io, members: &Members, image: &Image, steps: &[Step]) {
    let mut by_home: BTreeMap<Incarnation, Vec<(u64, Mask)>> = BTreeMap::new();
    for (page, mask) in steps.chunks(PRELOAD_BATCH_STEPS).flat_map(|batch| by_page(image.id, batch)) {
        by_home.entry(members.home_of(page)).or_default().push((page.number, mask));
    }
    for (home, pages) in by_home {
        for pages in pages.chunks(PRELOAD_MESSAGE_PAGES) {
            io.send(home, Message::Preload { image: image.clone(), pages: pages.to_vec() });
        }
    }
}
