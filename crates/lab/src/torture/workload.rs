//! What a guest asks of its disk.

use super::Draw;
use super::history::{Action, Export};
use super::stamp::{SECTOR_BYTES, SECTORS_PER_BLOCK as BLOCK, Stamp};
use blockpool_block::Random;
use blockpool_nbd::MAX_PAYLOAD_BYTES;

/// A few places of this many sectors take most requests, so that versions of a block follow each other closely.
pub const SPOT_SECTORS: u32 = 128;
const SPOTS: usize = 6;
const REMEMBERED_WRITES: usize = 4096;

/// What images hold. Guests also write it, so that dirty blocks meet each other and clean ones in the pool.
pub const COMMON_CONTENT: Stamp = Stamp(1 << 32);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mix {
    /// Every kind of request, in any size and alignment.
    Everything,
    /// Mostly writes of new content, all over.
    Flood,
    /// Only new blocks, of which no two are neighbours, so that the array must take them one by one.
    Burst,
    /// Three reads to a write.
    Quiet,
    ReadOnly,
    /// The order of requests that this seed gives to every guest. So all write the same content too, and some of them
    /// overwrite it.
    Boot(u64),
    /// Block after block, as every other guest does at that moment.
    Stampede,
    /// Runs of 256 to 512 KiB, one after the other, among other requests near where they have got to.
    Stream,
}

/// What to do, from which sector, and for how many.
pub type Order = (Action, u32, u32);

#[derive(Clone)]
pub struct Workload {
    random: Random,
    sectors: u32,
    spots: [u32; SPOTS],
    fresh: Stamp,
    written: Vec<(u32, u32)>,
    burst_blocks: u32,
    steps: u32,
    /// Where the next run of a stream begins.
    stream_sector: u32,
}

impl Workload {
    /// Each workload of a run needs an `index` of its own, for content of its own.
    pub fn new(index: u32, export: &Export, seed: u64) -> Workload {
        let mut random = Random::new(seed);
        let spots = [(); SPOTS].map(|()| random.below((export.sectors / SPOT_SECTORS).into()) as u32 * SPOT_SECTORS);
        let fresh = Stamp::series(index + 1);
        let (written, burst_blocks, steps, stream_sector) = Default::default();
        Workload { random, sectors: export.sectors, spots, fresh, written, burst_blocks, steps, stream_sector }
    }

    pub fn next(&mut self, mix: Mix) -> Order {
        match (mix, self.random.below(100)) {
            (Mix::Everything, 0..45) | (Mix::Flood, 0..10) | (Mix::ReadOnly, _) => self.read(),
            (Mix::Everything, 45) => (Action::Flush, 0, 0),
            (Mix::Everything, _) => self.write(),
            (Mix::Flood, _) => {
                let sectors = if self.random.one_in(8) { self.length() } else { BLOCK };
                let (sector, sectors) = self.place_in(0, self.sectors / 3, sectors);
                (Action::Write(self.new_content(sector, sectors)), sector, sectors)
            }
            (Mix::Burst, _) => {
                // A prime stride visits every other block once before it comes round.
                self.burst_blocks += 1;
                let sector = (u64::from(self.burst_blocks) * 7919 % u64::from(self.sectors / (2 * BLOCK))) as u32;
                (Action::Write(self.new_content(0, BLOCK)), sector * 2 * BLOCK, BLOCK)
            }
            (Mix::Boot(_) | Mix::Stampede, 0..3) => self.revisit(mix, true),
            (Mix::Boot(_) | Mix::Stampede, 3..12) => self.revisit(mix, false),
            (Mix::Boot(_) | Mix::Stampede, _) => {
                self.steps += 1;
                self.step(mix, self.steps)
            }
            (Mix::Stream, 0..15) => self.next_run(),
            (Mix::Stream, draw) => self.beside_stream(draw),
            (Mix::Quiet, 0..25) => {
                let (sector, sectors) = self.hot_place(BLOCK);
                (Action::Write(self.new_content(sector, sectors)), sector, sectors)
            }
            (Mix::Quiet, draw) => {
                let place = if draw < 33 { self.place_in(0, self.sectors, BLOCK) } else { self.hot_place(BLOCK) };
                (Action::Read, place.0, place.1)
            }
        }
    }

    /// Depends on nothing that differs between guests. Steps come in runs, of which a few are long streams.
    fn step(&self, mix: Mix, step: u32) -> Order {
        let blocks = self.sectors / BLOCK;
        let Mix::Boot(seed) = mix else { return (Action::Read, step % blocks * BLOCK, BLOCK) };
        let is_stream = Random::new(seed ^ u64::from(step / 64) << 32).one_in(6);
        let run_steps = if is_stream { 64 } else { 4 };
        let mut run = Random::new(seed ^ u64::from(step - step % run_steps));
        let length = if is_stream { 16 } else { [1, 1, 2, 4, 8][run.index(5)] };
        let first = run.below((blocks - run_steps * length).into()) as u32 + step % run_steps * length;
        let content = Stamp::series(u32::MAX / 16).after(step % (1 << 20) * 16 * BLOCK);
        let action = if !is_stream && run.one_in(12) { Action::Write(content) } else { Action::Read };
        (action, first * BLOCK, length * BLOCK)
    }

    /// Reads or overwrites the place of a recent step, or of a coming one that its host may have fetched already.
    fn revisit(&mut self, mix: Mix, overwrites: bool) -> Order {
        let step = (self.steps + self.below(96)).saturating_sub(64);
        let (_, sector, sectors) = self.step(mix, step);
        (if overwrites { Action::Write(self.new_content(sector, sectors)) } else { Action::Read }, sector, sectors)
    }

    /// Some runs leave a gap before them, which must keep the origin's content.
    fn next_run(&mut self) -> Order {
        let (gap, sectors) = (self.below(3) * BLOCK, (64 + self.below(65)) * BLOCK);
        let sector = if self.stream_sector + gap + sectors <= self.sectors { self.stream_sector + gap } else { 0 };
        self.stream_sector = sector + sectors;
        (Action::Write(self.new_content(sector, sectors)), sector, sectors)
    }

    /// A request to the runs of the last few seconds, which may be on their way to the volume, or to the next one.
    fn beside_stream(&mut self, draw: u64) -> Order {
        const BEHIND: u32 = 1024 * BLOCK;
        const AHEAD: u32 = 128 * BLOCK;
        let first = self.stream_sector.saturating_sub(BEHIND);
        let room = (self.stream_sector + AHEAD).min(self.sectors) - first;
        let sectors = if self.random.one_in(4) { 1 + self.below(20) } else { (1 + self.below(32)) * BLOCK };
        let (sector, sectors) = self.place_in(first, room, sectors);
        let action = match draw {
            ..20 => Action::Trim,
            20..35 => Action::Write(self.new_content(sector, sectors)),
            _ => Action::Read,
        };
        (action, sector, sectors)
    }

    /// A read of what the guest is most likely to overwrite next.
    pub fn hot_read(&mut self) -> Order {
        (Action::Read, self.spots[self.random.index(SPOTS)], SPOT_SECTORS)
    }

    /// A write of new content to where `hot_read` reads.
    pub fn hot_write(&mut self) -> Order {
        let (sector, sectors) = self.hot_place(BLOCK);
        (Action::Write(self.new_content(sector, sectors)), sector, sectors)
    }

    fn read(&mut self) -> Order {
        let sectors = self.length();
        let (sector, sectors) = match self.random.below(4) {
            0 => self.place_in(0, self.sectors, sectors),
            1 if !self.written.is_empty() => self.written[self.random.index(self.written.len())],
            _ => self.hot_place(sectors),
        };
        (Action::Read, sector, sectors)
    }

    /// Scattered writes keep to the first third, so that the rest of a clone diverges bit by bit, all through a run.
    fn write(&mut self) -> Order {
        if self.random.one_in(400) {
            self.spots[self.random.index(SPOTS)] = self.below(self.sectors / SPOT_SECTORS) * SPOT_SECTORS;
        }
        let (sectors, is_scattered) = (self.length(), self.random.one_in(3));
        let place = if is_scattered { self.place_in(0, self.sectors / 3, sectors) } else { self.hot_place(sectors) };
        if self.written.len() == REMEMBERED_WRITES {
            self.written.swap_remove(self.random.index(REMEMBERED_WRITES));
        }
        self.written.push(place);
        let (sector, sectors) = place;
        let action = match self.random.below(100) {
            0..3 => Action::Trim,
            3..5 => Action::WriteZeroes,
            5 => Action::Write(Stamp::ZERO),
            6..16 => Action::Write(COMMON_CONTENT.after(self.below(64) * BLOCK + sector % BLOCK)),
            16..20 => Action::WriteWithFua(self.new_content(sector, sectors)),
            _ => Action::Write(self.new_content(sector, sectors)),
        };
        (action, sector, sectors)
    }

    fn new_content(&mut self, sector: u32, sectors: u32) -> Stamp {
        let first = self.fresh.after(sector % BLOCK);
        self.fresh = self.fresh.after((sector % BLOCK + sectors).next_multiple_of(BLOCK));
        first
    }

    fn length(&mut self) -> u32 {
        match self.random.below(2000) {
            0 if self.random.one_in(10) => 1 + self.below(MAX_PAYLOAD_BYTES / SECTOR_BYTES as u32),
            0 => 1 + self.below(8192),
            1..10 => 1 + self.below(1024),
            10..200 => BLOCK * (2 + self.below(15)),
            200..700 => 1 + self.below(20),
            _ => BLOCK,
        }
    }

    fn hot_place(&mut self, sectors: u32) -> (u32, u32) {
        let spot = self.spots[self.random.index(SPOTS)];
        self.place_in(spot, SPOT_SECTORS, sectors)
    }

    /// Whole blocks are nearly always aligned, and all else is not.
    fn place_in(&mut self, first: u32, room: u32, sectors: u32) -> (u32, u32) {
        let sectors = sectors.min(room);
        let offset = self.below(room - sectors + 1);
        let is_aligned = sectors.is_multiple_of(BLOCK) && !self.random.one_in(10);
        (first + if is_aligned { offset / BLOCK * BLOCK } else { offset }, sectors)
    }

    fn below(&mut self, bound: u32) -> u32 {
        self.random.below(bound.into()) as u32
    }
}
