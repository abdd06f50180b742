//! Counts the array ops that one disk's writes cause, on the loads of journal/write-once-store.md.
//!
//! usage: array_ops [loads | aged | database GIB]
//!
//! The log is cut every 5 s or 64 MiB, each position counts at once, and upkeep never waits. Blocks don't compress.

use blockpool_block::{
    ArrayError, BLOCK_BYTES, Block, BlockRange, DiskId, FolderOp, FolderResult, Payload, Random, Volume,
};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use blockpool_workload::trace::{Kind, Trace};
use futures::executor::block_on;
use std::cell::Cell;

const DISK: DiskId = DiskId(1);
const MIB: u64 = (1 << 20) / BLOCK_BYTES as u64;
const GIB: u64 = 1024 * MIB;
const COLUMNS: [&str; 6] = ["batches", "map", "cleaner", "flushes, read-backs and names", "records", "reads and opens"];

/// Every block has the same content, so a large disk takes little memory.
struct Counted {
    array: MemoryArray,
    block: Block,
    ops: Cell<[u64; COLUMNS.len()]>,
}

impl Io for Counted {
    async fn folder(&self, mut op: FolderOp, purpose: Purpose) -> FolderResult {
        let column = match &op {
            FolderOp::Write { file, .. } | FolderOp::Read { file, .. } if file.contains(".map") => 1,
            _ if purpose <= Purpose::Takeover => 5,
            FolderOp::Write { .. } | FolderOp::Read { .. } if purpose == Purpose::Upkeep => 2,
            FolderOp::Write { .. } => 0,
            FolderOp::Create { file, .. } | FolderOp::CreateFrom { file, .. } | FolderOp::Delete { file, .. }
                if file.ends_with(".counted") =>
            {
                4
            }
            _ => 3,
        };
        let mut ops = self.ops.get();
        ops[column] += MemoryArray::cost(&op);
        self.ops.set(ops);
        if let FolderOp::Write { payload, .. } = &mut op {
            let blocks = payload.iter_mut().filter(|part| matches!(part, Payload::Block(_)));
            blocks.for_each(|part| *part = Payload::Block(self.block.clone()));
        }
        self.array.apply(op)
    }

    async fn home(&self, _: &Volume, _: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        unreachable!("the disk is layered")
    }
}

struct Owner {
    io: Counted,
    cache_bytes: usize,
    epoch: Epoch,
    writer: Writer,
    cut: Cut,
    cut_since: f64,
    recorded: Option<Position>,
    /// When the oldest position that has no record was written.
    unrecorded_since: Option<f64>,
    swept: Position,
    peak_bytes: u64,
}

fn settings() -> Settings {
    Settings { codec: Codec::Raw, ..Settings::default() }
}

impl Owner {
    fn new(cache_bytes: usize) -> Owner {
        let (array, epoch) = (MemoryArray::new(), Epoch { number: 1, nonce: u64::MAX });
        let base = block_on(create(&array, DISK, Epoch { number: 0, ..epoch }, Description::blank(256 << 30))).unwrap();
        array.apply(FolderOp::Publish { disk: DISK, head: "head".into() }).unwrap();
        let view = block_on(View::open(&array, &PageCache::new(cache_bytes), DISK, base)).unwrap();
        let io = Counted { array, block: Block::new(&[1; BLOCK_BYTES]), ops: Cell::default() };
        let (writer, cut) = (Writer::new(view, epoch, settings()), Cut::new(0));
        Owner {
            io,
            cache_bytes,
            epoch,
            writer,
            cut,
            cut_since: 0.0,
            recorded: None,
            unrecorded_since: None,
            swept: base,
            peak_bytes: 0,
        }
    }

    fn write(&mut self, now: f64, range: BlockRange) {
        if now >= self.cut_since + 5.0 || self.cut.entries() as u64 >= 64 * MIB {
            self.log(now.min(self.cut_since + 5.0));
        }
        // A record may wait for 10 s, and then covers the batch that has come meanwhile (D3).
        if self.unrecorded_since.is_some_and(|since| now >= since + 9.0) {
            self.record();
        }
        if self.cut.entries() == 0 {
            self.cut_since = now;
        }
        range.for_each(|address| self.cut.write(address, self.io.block.clone()));
    }

    fn log(&mut self, now: f64) {
        if self.cut.entries() > 0 {
            block_on(self.writer.append(&self.io, &std::mem::take(&mut self.cut))).unwrap();
            self.unrecorded_since.get_or_insert(now);
            self.upkeep();
        }
    }

    fn record(&mut self) {
        let position = self.writer.view().position();
        block_on(record(&self.io, DISK, position, self.recorded.replace(position))).unwrap();
        self.unrecorded_since = None;
    }

    fn upkeep(&mut self) {
        while let Some(job) = self.writer.upkeep(self.writer.view().position(), false) {
            block_on(self.writer.commit(&self.io, &block_on(job.run(&self.io)).unwrap())).unwrap();
        }
        if std::mem::replace(&mut self.swept, self.writer.view().checkpoint()) != self.swept {
            self.peak_bytes = self.peak_bytes.max(self.io.array.used_bytes());
            block_on(delete_unneeded(&self.io, self.epoch, self.writer.view())).unwrap();
        }
    }

    /// The closed head names the last position, so that needs no record.
    fn close(&mut self) {
        self.log(0.0);
        block_on(self.writer.checkpoint(&self.io)).unwrap();
        self.upkeep();
    }

    fn open(&mut self) {
        let (cache, position) = (PageCache::new(self.cache_bytes), self.writer.view().position());
        (self.epoch.number, self.recorded, self.unrecorded_since) = (self.epoch.number + 1, None, None);
        self.writer =
            Writer::new(block_on(View::open(&self.io, &cache, DISK, position)).unwrap(), self.epoch, settings());
    }

    fn read(&self, range: BlockRange) {
        let view = self.writer.view();
        let extents = block_on(view.locate(&self.io, range, Purpose::GuestRead));
        let blocks = block_on(view.read(&self.io, &extents, Purpose::GuestRead));
        assert!(blocks.into_iter().all(|(_, block)| block.as_ref() == Ok(&self.io.block)));
    }

    /// Prints what has been counted since the last row.
    fn row(&mut self, name: &str, divisor: u64) {
        let ops = self.io.ops.take();
        let shown = |ops: u64| format!("{:.*}", if divisor < 1000 { 0 } else { 3 }, ops as f64 / divisor as f64);
        let peak_mib = std::mem::take(&mut self.peak_bytes) >> 20;
        println!("| {name} | {} | {} | {peak_mib} |", shown(ops.iter().sum()), ops.map(shown).join(" | "));
    }
}

type Load = Vec<(f64, BlockRange)>;

fn recorded(trace: Trace, kind: Kind) -> Load {
    let requests = trace.recorded().into_iter().filter(|it| it.kind == kind);
    let blocks = |offset: u64, length: u64| offset / BLOCK_BYTES as u64..(offset + length).div_ceil(BLOCK_BYTES as u64);
    requests.map(|it| (it.start.as_secs_f64(), blocks(it.offset, it.length.into()))).collect()
}

/// Seven writes a second of the boot's sizes, within 1 GiB, of which a few places are far busier than the rest.
fn workday(seconds: f64, sizes: &Load, random: &mut Random) -> Load {
    let mut now = 0.0;
    let next = || {
        now -= (1.0 - random.fraction()).ln() / 7.0;
        let blocks = sizes[random.below(sizes.len() as u64) as usize].1.clone().count().min(128) as u64;
        let at = 16384f64.powf(random.fraction()) as u64 * 1_000_003 % 16384 * 16;
        let at = 240 * GIB + at.min((at + 1).next_multiple_of(128) - blocks);
        (now < seconds).then_some((now, at..at + blocks))
    };
    std::iter::from_fn(next).collect()
}

fn loads() {
    let (boot, random) = (recorded(Trace::Windows, Kind::Write), &mut Random::new(1));
    let scattered = |index: u64| 2 * GIB + index * 2_592_223 % (4 << 20) * 2;
    let loads: [(&str, Load); 7] = [
        ("Windows boot", boot.clone()),
        ("with login", recorded(Trace::WindowsLogin, Kind::Write)),
        ("Debian", recorded(Trace::Debian, Kind::Write)),
        ("burst, 120 s", (0..12_000).map(|it| (it as f64 / 100.0, scattered(it)..scattered(it) + 1)).collect()),
        ("stream, 1 GiB", (0..GIB).step_by(64).map(|at| (at as f64 * 4096.0 / 10e6, at..at + 64)).collect()),
        ("workday, 8 h", workday(8.0 * 3600.0, &boot, random)),
        ("idle hour", (0..120).map(|index| (index as f64 * 30.0, index % 4..index % 4 + 1)).collect()),
    ];
    for (name, load) in loads {
        let mut owner = Owner::new(32 << 20);
        load.into_iter().for_each(|(now, range)| owner.write(now, range));
        owner.close();
        owner.row(name, 1);
    }
}

/// Each day has the login, a workday, 120 MiB of new files and 200 edits. Each thirtieth ends with 2 GiB of updates.
fn aged() {
    let [boot, login] = [Trace::Windows, Trace::WindowsLogin].map(|trace| recorded(trace, Kind::Write));
    let (mut owner, random, mut files) = (Owner::new(32 << 20), &mut Random::new(1), Vec::<BlockRange>::new());
    let mut free = 130 * GIB;
    let mut allocate = |blocks: u64, random: &mut Random| {
        let start = free + if random.below(50) == 0 { random.below(32 * MIB) } else { 0 };
        free = start + blocks.next_multiple_of(16);
        start..start + blocks
    };
    for day in 1..=90 {
        let (mut work, mut new_blocks) = (workday(8.0 * 3600.0, &boot, random), 0);
        while new_blocks < 120 * MIB {
            let file = match files.len() {
                count @ 500.. if random.below(10) < 3 => files[random.below(count as u64) as usize].clone(),
                _ => allocate(1024f64.powf(random.fraction()) as u64, random),
            };
            new_blocks += file.end - file.start;
            work.push((random.fraction() * 8.0 * 3600.0, file.clone()));
            files.push(file);
        }
        for _ in 0..200 {
            let file = &files[random.below(files.len() as u64) as usize];
            let at = file.start + random.below(file.end - file.start);
            work.push((random.fraction() * 8.0 * 3600.0, at..at + 1));
        }
        work.sort_by(|a, b| a.0.total_cmp(&b.0));
        if day % 30 == 0 {
            work.extend((0..4096).map(|index| (9.0 * 3600.0 + f64::from(index) / 40.0, allocate(128, random))));
        }
        owner.open();
        let after_login = work.into_iter().map(|(now, range)| (now + 60.0, range));
        login.iter().cloned().chain(after_login).for_each(|(now, range)| owner.write(now, range));
        owner.close();
        if day % 30 == 0 {
            owner.row(&format!("aged desktop's day, up to day {day}"), 30);
        }
    }
    owner.open();
    recorded(Trace::Windows, Kind::Read).into_iter().for_each(|(_, range)| owner.read(range));
    owner.row("its cold boot", 1);
    let report = block_on(check(&owner.io.array, owner.writer.view())).unwrap();
    println!("{} MiB are live, in {} MiB", report.checked_blocks / MIB, owner.io.array.used_bytes() >> 20);
}

/// A full disk takes 2,000 random writes of 8 KiB a second, until 150% of it has been overwritten.
fn database(gib: u64) {
    let (mut owner, mut random, pages) = (Owner::new((gib << 28) as usize / 100), Random::new(1), gib * GIB / 2);
    (0..gib * GIB).step_by(256).for_each(|at| owner.write(at as f64 / 50_000.0 - 1e6, at..at + 256));
    owner.row("filling the database, for each 8 KiB", pages);
    let mut page = || Some(random.below(pages) * 2).map(|at| at..at + 2).unwrap();
    for half in 1..=3 {
        (0..pages / 2).for_each(|index| owner.write((half * pages / 2 + index) as f64 / 2000.0, page()));
        owner.row(&format!("database, for each write, up to {}%", half * 50), pages / 2);
    }
    for name in ["its first random reads", "its random reads"] {
        (0..50_000).for_each(|_| owner.read(page()));
        owner.row(name, 50_000);
    }
}

fn main() {
    println!("| load | ops | {} | peak MiB |\n|---{}|", COLUMNS.join(" | "), "|--:".repeat(COLUMNS.len() + 2));
    match std::env::args().skip(1).collect::<Vec<_>>().iter().map(String::as_str).collect::<Vec<_>>()[..] {
        [] | ["loads"] => loads(),
        ["aged"] => aged(),
        ["database", gib] if let Ok(gib @ 1..=256) = gib.parse() => database(gib),
        _ => eprintln!("usage: array_ops [loads | aged | database GIB]"),
    }
}
