//! Random histories on a faulty array, compared with a model.
//!
//! Calls fail or are dropped half way, jobs run beside them, positions count late, the array fills up or restarts, and
//! the disk is taken over from any mark that a holder may have, from a rescue file, or from the folder alone.

use crate::disk::*;
use crate::faulty::Faulty;
use blockpool_block::{BLOCK_BYTES, Block, Image, ImageId, Map, Random, Volume, VolumeId};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::FutureExt;
use futures::executor::block_on;
use futures::future::LocalBoxFuture;
use std::collections::BTreeMap;
use std::pin::pin;

pub const SEEDS: std::ops::Range<u64> = 0..600;
const STEPS: usize = 250;

#[derive(Clone, Debug)]
struct Content {
    size: u64,
    origin: Option<Image>,
    blocks: Blocks,
}

#[derive(Clone, Debug)]
struct State {
    now: Content,
    snapshots: BTreeMap<String, Content>,
}

enum Upkeep {
    Idle,
    Running(Chore, LocalBoxFuture<'static, Result<Prepared>>),
    Done(Chore, Prepared),
}

struct World {
    io: Faulty,
    random: Random,
    cache: PageCache,
    settings: Settings,
    is_calm: bool,
    epoch: Epoch,
    base: Position,
    writer: Writer,
    /// The counted position, and each mark since.
    marks: Vec<View>,
    recorded: Option<Position>,
    /// By sequence number. It includes those that were only attempted.
    states: Vec<State>,
    /// The cut of the last append, if that failed.
    failed: Option<Cut>,
    upkeep: Upkeep,
    /// Owners that have been superseded and don't know it.
    zombies: Vec<(Epoch, View)>,
    seen: Seen,
}

/// How often each thing of interest has happened.
type Seen = Map<String, u64>;

/// Gives the work so many turns, and drops it if it isn't done.
fn poll<T>(work: impl Future<Output = T>, turns: u64) -> Option<T> {
    let mut work = pin!(work);
    (0..turns).find_map(|_| (&mut work).now_or_never())
}

impl World {
    fn new(seed: u64) -> World {
        let (mut random, array) = (Random::new(seed), MemoryArray::new());
        let size = 8 + random.below(120);
        let (mut description, mut blocks) =
            (if random.below(3) == 0 { plain(size) } else { layered(size) }, Blocks::new());
        if let Some(home) = description.home.as_mut().filter(|_| random.below(2) == 0) {
            home.adopted = 0..size;
            blocks
                .extend((0..size).map(|address| (address, if address % 7 < 3 { Block::ZERO } else { block(address) })));
            array.apply_home(&home.volume, HomeOp::Write(0, blocks.values().cloned().collect()));
            array.apply_home(&home.volume, HomeOp::Flush);
        }
        let (base, cache) = (publish(&array, description), PageCache::new(random.below(3) as usize * 3000));
        let view = block_on(View::open(&array, &cache, DISK, base)).unwrap();
        let codec = if random.below(2) == 0 { Codec::Raw } else { Codec::Zstd };
        let settings = Settings { codec, slack_bytes: 32 << 10, ..Settings::tiny() };
        World {
            io: Faulty::new(array, random.next_u64()),
            writer: Writer::new(view.clone(), epoch(1), settings),
            marks: vec![view],
            states: vec![State { now: Content { size, origin: None, blocks }, snapshots: BTreeMap::new() }],
            epoch: epoch(1),
            recorded: None,
            failed: None,
            upkeep: Upkeep::Idle,
            zombies: Vec::new(),
            seen: Seen::default(),
            is_calm: seed.is_multiple_of(2),
            random,
            cache,
            settings,
            base,
        }
    }

    fn see(&mut self, what: impl ToString) {
        *self.seen.entry(what.to_string()).or_default() += 1;
    }

    fn turns(&mut self) -> u64 {
        if self.random.below(12) == 0 { self.random.below(30) } else { u64::MAX }
    }

    fn state(&self) -> State {
        self.states[self.writer.view().sequence() as usize].clone()
    }

    fn step(&mut self) {
        // In a calm history, epochs last long enough for jobs to finish.
        let kinds = if self.is_calm && self.random.below(8) > 0 { 82 } else { 100 };
        match self.random.below(kinds) {
            0..30 => self.append(),
            30..33 => _ = poll(self.writer.checkpoint(&self.io), u64::MAX),
            33..38 => self.change(),
            38..62 => self.upkeep(),
            62..78 => self.count(),
            78..82 => self.io.land_late(),
            82..85 => self.io.set_failing_share([0.0, 0.0, 0.02, 0.15][self.random.below(4) as usize]),
            85..88 => {
                let room = (self.random.below(4) == 0).then(|| self.random.below(20) * BLOCK_BYTES as u64);
                self.io.array.set_capacity(room.map(|room| self.io.array.used_bytes() + room));
            }
            88..90 => self.io.restart(),
            90..92 => {
                let mark = self.any_mark();
                self.take_over(mark.position());
            }
            92..94 => self.rescue(),
            94..97 => self.reopen(),
            _ => {
                if let Some((epoch, view)) = self.zombies.pop() {
                    _ = block_on(delete_unneeded(&self.io, epoch, &view));
                }
            }
        }
        if self.marks.last().map(View::position) != Some(self.writer.view().position()) {
            self.marks.push(self.writer.view().clone());
        }
        let mark = self.any_mark();
        let size = mark.description().blocks();
        let start = self.random.below(size);
        let range = start..size.min(start + self.random.below(20));
        let expected = &self.states[mark.sequence() as usize].now.blocks;
        let expected = expected.range(range.clone()).map(|(address, block)| (*address, block.clone())).collect();
        assert_eq!(read(&self.io.array, &mark, range), (expected, Vec::new()), "a read at {mark:?}");
    }

    fn any_mark(&mut self) -> View {
        self.marks[self.random.below(self.marks.len() as u64) as usize].clone()
    }

    fn new_cut(&mut self, mut state: State, rounds: u64) -> Cut {
        let mut cut = Cut::new(self.states.len() as u64);
        (0..rounds).for_each(|_| scribble(&mut cut, &mut state.now.blocks, state.now.size, &mut self.random));
        self.states.push(state);
        cut
    }

    fn append(&mut self) {
        let again = self.failed.take().filter(|_| self.random.below(3) > 0);
        let (cut, turns) = (again.unwrap_or_else(|| self.new_cut(self.state(), 1)), self.turns());
        match poll(self.writer.append(&self.io, &cut), turns) {
            Some(Ok(view)) => assert_eq!(view.sequence(), cut.sequence),
            Some(Err(error @ (Error::Refused(_) | Error::Version { .. }))) => panic!("{error}"),
            Some(Err(_)) | None => self.failed = Some(cut),
        }
    }

    fn change(&mut self) {
        let (mut state, name) = (self.state(), format!("s{}", self.random.below(3)));
        let is_layered = self.writer.view().description().home.is_none();
        let (change, is_allowed) = match self.random.below(8) {
            0..3 => (snapshot(&name), state.snapshots.insert(name, state.now.clone()).is_none() && is_layered),
            3..5 => {
                state.snapshots.remove(&name);
                (Change::DeleteSnapshot { name }, is_layered)
            }
            5 => {
                state.now = state.snapshots.get(&name).unwrap_or(&state.now).clone();
                (Change::Revert { name: name.clone() }, state.snapshots.contains_key(&name))
            }
            6 => {
                let size = self.random.below(150);
                let image = Image::new(ImageId(size), Volume::new("image", VolumeId(size), size * BLOCK_BYTES as u64));
                state.now =
                    Content { size: state.now.size.max(size), origin: Some(image.clone()), blocks: Blocks::new() };
                (Change::Reset { origin: Some(image) }, is_layered)
            }
            _ => {
                state.now.size += self.random.below(9);
                (Change::Grow { size_bytes: state.now.size * BLOCK_BYTES as u64 }, true)
            }
        };
        let (sequence, turns) = (self.states.len() as u64, self.turns());
        self.states.push(state);
        self.failed = None;
        let result = poll(self.writer.change(&self.io, &change, sequence), turns);
        assert!(result.is_none_or(|it| matches!(it, Err(Error::Refused(_))) != is_allowed), "{change:?}");
        if self.writer.view().sequence() == sequence {
            self.see(format!("{change:?}").split(' ').next().unwrap());
        }
    }

    /// In every other epoch, a write-back has rounds that are as short as can be.
    fn run_job(&self, job: blockpool_store::Job) -> Upkeep {
        let (io, is_hasty) = (self.io.clone(), self.epoch.number % 2 == 1);
        let next_runs = move |may_end: bool| if is_hasty { (!may_end).then_some(2) } else { Some(usize::MAX) };
        Upkeep::Running(job.chore(), async move { job.run_round(&io, next_runs).await }.boxed_local())
    }

    fn upkeep(&mut self) {
        self.upkeep = match std::mem::replace(&mut self.upkeep, Upkeep::Idle) {
            _ if self.random.below(40) == 0 => Upkeep::Idle,
            Upkeep::Idle => match self.writer.upkeep(self.marks[0].position(), self.random.below(3) > 0) {
                Some(job) => self.run_job(job),
                None => Upkeep::Idle,
            },
            Upkeep::Running(chore, mut job) => match poll(&mut job, self.random.below(200)) {
                Some(Ok(prepared)) => Upkeep::Done(chore, prepared),
                Some(Err(_)) => Upkeep::Idle,
                None => Upkeep::Running(chore, job),
            },
            Upkeep::Done(chore, prepared) => {
                let turns = self.turns();
                match poll(self.writer.commit(&self.io, &prepared), turns) {
                    Some(Ok(_)) => {
                        self.see(format!("{chore:?}"));
                        Upkeep::Idle
                    }
                    Some(Err(Error::Refused(_))) => Upkeep::Idle,
                    Some(Err(_)) | None => Upkeep::Done(chore, prepared),
                }
            }
        };
    }

    fn count(&mut self) {
        let lag = if self.random.below(2) == 0 { 0 } else { self.random.below(self.marks.len() as u64) as usize };
        self.marks.drain(..self.marks.len() - 1 - lag);
        let counted = self.marks[0].clone();
        if self.random.below(2) == 0 && block_on(record(&self.io, DISK, counted.position(), self.recorded)).is_ok() {
            self.recorded = Some(counted.position());
        }
        if block_on(delete_unneeded(&self.io, self.epoch, &counted)).is_ok_and(|deleted| deleted > 0) {
            self.see("deleted");
            let mark = self.any_mark();
            self.verify(mark.position());
        }
    }

    fn take_over(&mut self, base: Position) {
        self.verify(base);
        self.zombies.push((self.epoch, self.marks[0].clone()));
        let view = block_on(View::open(&self.io.array, &self.cache, DISK, base)).unwrap();
        (self.epoch, self.base, self.marks) = (epoch(self.epoch.number + 1), base, vec![view.clone()]);
        self.writer = Writer::new(view, self.epoch, self.settings);
        (self.upkeep, self.failed, self.recorded) = (Upkeep::Idle, None, None);
    }

    /// The holders are sealed once this has begun, so the epoch ends either way.
    fn rescue(&mut self) {
        assert_eq!(block_on(find_rescue(&self.io.array, DISK, self.epoch)), Ok(None));
        let (mark, rounds, holder) = (self.any_mark(), self.random.below(8), self.random.below(3) as u8);
        let log = self.new_cut(self.states[mark.sequence() as usize].clone(), rounds);
        let attempt = |_| {
            let turns = self.turns();
            poll(rescue(&self.io, DISK, self.epoch, holder, mark.position(), &log, self.settings), turns)?.ok()
        };
        let written = (0..3).find_map(attempt);
        self.io.restart();
        let found = block_on(find_rescue(&self.io.array, DISK, self.epoch)).unwrap();
        assert!(written.is_none() || found == written);
        if let Some(found) = found {
            let end = block_on(find_end(&self.io.array, &cache(), DISK, self.epoch, self.base, None)).unwrap();
            assert_eq!((end.view.position(), end.view.sequence(), end.lost), (found, log.sequence, None));
            self.see("rescued");
        }
        self.take_over(found.unwrap_or(mark.position()));
    }

    fn reopen(&mut self) {
        if self.random.below(2) == 0 {
            self.append();
        }
        if self.random.below(2) == 0 {
            self.io.restart();
        }
        let find = || block_on(find_end(&self.io, &cache(), DISK, self.epoch, self.base, self.recorded));
        let end = std::iter::repeat_with(find).find(|end| !matches!(end, Err(Error::Array(_)))).unwrap().unwrap();
        assert_eq!(end.lost, None);
        assert!(end.view.position() >= self.writer.view().position(), "{end:?} lacks a batch that was flushed");
        self.see(match end.view.position() > self.writer.view().position() {
            true => "failed but whole",
            false if end.given_up.is_empty() => "reopened",
            false => "torn",
        });
        self.take_over(end.view.position());
    }

    /// Whoever opens this position afresh finds all of it, and of its snapshots.
    fn verify(&self, position: Position) {
        let open = |position| block_on(View::open(&self.io.array, &cache(), DISK, position)).unwrap();
        let compare = |view: &View, expected: &Content| {
            assert_eq!((view.description().blocks(), &view.description().origin), (expected.size, &expected.origin));
            assert_eq!(export(&self.io.array, view), (expected.blocks.clone(), Vec::new()), "at {view:?}");
        };
        let view = open(position);
        let (state, description) = (&self.states[view.sequence() as usize], view.description());
        compare(&view, &state.now);
        assert_eq!(description.snapshots.len(), state.snapshots.len());
        for (name, content) in &state.snapshots {
            let then = open(description.snapshot(name).unwrap().position);
            compare(&then, content);
            self.verify_changes([&view, &then], [&state.now, content]);
        }
    }

    /// Whatever upkeep has moved, just the blocks with other content have changed.
    fn verify_changes(&self, views: [&View; 2], contents: [&Content; 2]) {
        let mut at = 0;
        while at < contents[0].size {
            let survey = block_on(changes(&self.io.array, views, at..contents[0].size, Purpose::GuestRead));
            assert!(survey.runs().next().is_some());
            for (end, fill) in survey.runs() {
                for address in std::mem::replace(&mut at, end)..end {
                    let [own, others] = contents.map(|Content { blocks, origin, .. }| {
                        let image = origin.as_ref().filter(|image| address * 4096 < image.volume.size_bytes);
                        blocks.get(&address).cloned().map_or(image.map_or(Ok(Block::ZERO), |it| Err(it.id)), Ok)
                    });
                    assert_eq!(fill == blockpool_block::Fill::Below, own == others, "block {address} of {views:?}");
                }
            }
        }
    }

    /// On an array that works again, a plain disk drains.
    fn finish(mut self) -> Seen {
        self.upkeep = Upkeep::Idle;
        self.io.array.set_capacity(None);
        let array = &self.io.array;
        let mut view = block_on(self.writer.checkpoint(array)).unwrap();
        while let Some(job) = self.writer.upkeep(view.position(), true) {
            view = block_on(self.writer.commit(array, &block_on(job.run(array)).unwrap())).unwrap();
        }
        block_on(delete_unneeded(array, self.epoch, &view)).unwrap();
        self.io.restart();
        self.verify(view.position());
        assert_eq!(block_on(check(array, &view)).unwrap().unreadable_blocks, 0);
        if let Some(home) = &view.description().home {
            assert!(view.is_written_back() && home.adopted.is_empty());
            let Content { size, blocks, .. } = self.state().now;
            let expected: Vec<Block> = (0..size).map(|at| blocks.get(&at).cloned().unwrap_or(Block::ZERO)).collect();
            assert_eq!(array.apply_home(&home.volume, HomeOp::Read(0..size)), expected);
        }
        self.seen
    }
}

pub fn play(seed: u64) -> Seen {
    struct Seed(u64);
    impl Drop for Seed {
        fn drop(&mut self) {
            if std::thread::panicking() {
                eprintln!("the history that failed has the seed {}", self.0);
            }
        }
    }
    let (_seed, mut world) = (Seed(seed), World::new(seed));
    (0..STEPS).for_each(|_| world.step());
    world.finish()
}

/// `STORE_SEEDS=1000..2000` plays others.
#[test]
fn every_position_that_a_holder_may_have_reads_as_it_was_written() {
    let seeds = std::env::var("STORE_SEEDS").unwrap_or(format!("{SEEDS:?}"));
    let (first, end) = seeds.split_once("..").unwrap();
    let mut seen = BTreeMap::<String, u64>::new();
    for (what, times) in (first.parse().unwrap()..end.parse().unwrap()).flat_map(play) {
        *seen.entry(what).or_default() += times;
    }
    println!("{seen:?}");
    let chores = ["Merge", "Clean", "WriteBack", "Fingerprint", "deleted"];
    let changes = ["Snapshot", "DeleteSnapshot", "Revert", "Reset", "Grow"];
    for what in chores.iter().chain(&changes).chain(&["rescued", "reopened", "torn", "failed but whole"]) {
        assert!(seen.contains_key(*what), "no history has had {what}");
    }
}
