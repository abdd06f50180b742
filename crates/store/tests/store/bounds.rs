//! The bounds on space (D6), on memory and on what a takeover reads (D5).

use crate::allocator::{peak_bytes, uncounted};
use crate::disk::*;
use blockpool_block::{ArrayError, BLOCK_BYTES, Block, FolderOp, FolderResult, Random, Volume};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;
use std::task::Poll;

const MIB: u64 = 1 << 20;

/// A 256th of the real sizes.
fn scaled() -> Settings {
    let (codec, segment_bytes, slack_bytes) = (Codec::Raw, 256 << 10, 4 * MIB);
    Settings {
        codec,
        segment_bytes,
        slack_bytes,
        checkpoint_entries: 128,
        merge_entries: 512,
        job_blocks: 64,
        ..Settings::default()
    }
}

/// Writes blocks whose content doesn't matter, and keeps up with the upkeep.
fn fill(disk: &mut Disk, addresses: impl IntoIterator<Item = u64>) {
    let (mut cut, block) = (Cut::new(0), block(1));
    addresses.into_iter().for_each(|address| cut.write(address, block.clone()));
    disk.append(&cut).unwrap();
    disk.upkeep().unwrap();
}

/// The map, twice, comes on top, and so does what was written since the last checkpoint.
fn assert_space(disk: &Disk, live_blocks: u64) {
    let live = live_blocks * BLOCK_BYTES as u64;
    let (used, bound) = (disk.array.used_bytes(), live * 3 / 2 + scaled().slack_bytes + live / 20 + MIB);
    assert!(used <= bound, "{used} bytes for {live}");
}

#[test]
pub fn space_follows_live_data_through_overwrites_trims_and_snapshots() {
    const BLOCKS: u64 = 8192;
    let mut disk = Disk::new(layered(BLOCKS), scaled());
    (0..BLOCKS).step_by(64).for_each(|start| fill(&mut disk, start..start + 64));
    let overwrite = |disk: &mut Disk, within: u64, live_blocks| {
        for _ in 0..400 {
            let addresses: Vec<u64> = (0..48).map(|_| disk.random.below(within)).collect();
            fill(disk, addresses);
            assert_space(disk, live_blocks);
        }
    };
    overwrite(&mut disk, BLOCKS, BLOCKS);
    overwrite(&mut disk, BLOCKS / 20, BLOCKS);

    disk.change(snapshot("all")).unwrap();
    overwrite(&mut disk, BLOCKS, 2 * BLOCKS + 1024);
    disk.change(Change::DeleteSnapshot { name: "all".into() }).unwrap();
    disk.upkeep().unwrap();
    assert_space(&disk, BLOCKS);

    let mut trim = Cut::new(0);
    trim.zero(BLOCKS / 8..BLOCKS);
    disk.append(&trim).unwrap();
    disk.checkpoint();
    disk.upkeep().unwrap();
    assert_space(&disk, BLOCKS / 8);
    assert_eq!(
        block_on(check(&disk.array, &disk.open())),
        Ok(Report { checked_blocks: BLOCKS / 8, ..Report::default() })
    );

    disk.change(Change::Reset { origin: None }).unwrap();
    disk.upkeep().unwrap();
    assert_eq!(disk.array.files(FOLDER).len(), 2, "the checkpoint's segment, and its header apart");
}

#[test]
fn what_is_freed_while_the_cleaner_runs_is_cleaned_next() {
    for is_trim in [false, true] {
        let mut disk = Disk::new(layered(4096), scaled());
        let fill_all = |disk: &mut Disk| (0..4096).step_by(64).for_each(|start| fill(disk, start..start + 64));
        fill_all(&mut disk);
        if !is_trim {
            disk.change(snapshot("kept")).unwrap();
            (0..4096).step_by(64).for_each(|start| fill(&mut disk, start + 1..start + 64));
        }
        disk.change(Change::DeleteSnapshot { name: "none".into() }).unwrap();
        let job = disk.writer.make_room(disk.position()).unwrap();
        let (prepared, mut trim) = (block_on(job.run(&disk.array)).unwrap(), Cut::new(0));
        if is_trim {
            trim.zero(0..4096);
            disk.append(&trim).unwrap();
            disk.checkpoint();
        } else {
            disk.change(Change::DeleteSnapshot { name: "kept".into() }).unwrap();
        }
        block_on(disk.writer.commit(&disk.array, &prepared)).unwrap();
        disk.upkeep().unwrap();
        assert_space(&disk, if is_trim { 0 } else { 4096 });
    }
}

#[test]
fn a_disk_that_is_opened_for_one_write_at_a_time_keeps_few_files() {
    let settings = Settings { segment_bytes: 64 << 20, slack_bytes: 32 * MIB, ..scaled() };
    let mut disk = Disk::new(layered(1000), settings);
    for address in 0..500 {
        disk.take_over(disk.position());
        fill(&mut disk, [address]);
        assert!(disk.array.files(FOLDER).len() < 80);
    }
}

#[test]
pub fn opening_reads_a_bounded_tail_even_if_no_owner_stays_for_long() {
    let mut disk = Disk::new(layered(1000), Settings::default());
    for address in 0..100 {
        disk.write([address]);
        let before = disk.array.ops();
        disk.take_over(disk.position());
        assert!(disk.array.ops() - before <= 33);
    }
}

/// What the array stores isn't the store's memory.
struct Elsewhere(MemoryArray);

impl Io for Elsewhere {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        match op {
            FolderOp::Read { .. } | FolderOp::ReadBack { .. } | FolderOp::ListFiles { .. } => self.0.apply(op),
            _ => uncounted(|| self.0.apply(op.clone())),
        }
    }

    async fn home(&self, _: &Volume, _: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        unreachable!("the disk is layered")
    }
}

/// The map has a million scattered entries, which would take over 80 MiB in memory.
#[test]
pub fn memory_is_bounded_however_large_the_map() {
    const ENTRIES: u64 = 1 << 20;
    let scattered = |index: u64| index * 0x9e37_79b1 % (4 * ENTRIES);
    let settings = Settings { codec: Codec::Raw, ..Settings::default() };
    let Disk { array, base, .. } = Disk::new(layered(4 * ENTRIES), settings);
    let (io, block, mut end) = (Elsewhere(array), block(1), base);
    let open = |cache: &PageCache, position| block_on(View::open(&io, cache, DISK, position)).unwrap();

    let writing = peak_bytes(|| {
        let mut writer = Writer::new(open(&cache(), base), epoch(1), settings);
        for first in (0..ENTRIES).step_by(16 << 10) {
            let mut cut = Cut::new(0);
            (first..first + (16 << 10)).for_each(|index| cut.write(scattered(index), block.clone()));
            end = block_on(writer.append(&io, &cut)).unwrap().position();
            while let Some(job) = writer.upkeep(end, false) {
                end = block_on(writer.commit(&io, &block_on(job.run(&io)).unwrap())).unwrap().position();
            }
        }
    });
    let mut log = Cut::new(0);
    (0..ENTRIES).for_each(|index| log.write(scattered(ENTRIES + index), block.clone()));
    let rescued = block_on(rescue(&io, DISK, epoch(1), 0, end, &log, settings)).unwrap();

    let reading = peak_bytes(|| {
        let cache = PageCache::new(4 << 20);
        let view = open(&cache, rescued);
        for index in (0..3 * ENTRIES).step_by(2003) {
            let found = block_on(view.locate(&io, scattered(index)..scattered(index) + 1, Purpose::GuestRead));
            assert_eq!(found[0].content != Content::Unwritten, index < 2 * ENTRIES);
            assert!(cache.used_bytes() <= 4 << 20);
        }
    });
    println!("writing has held {writing} bytes, and reading {reading}");
    assert!(writing < 48 << 20 && reading < 12 << 20);
}

/// An array whose caller has so much room for a rescue, and whose reads each take a while.
struct Tight(Elsewhere, usize);

impl Io for Tight {
    async fn folder(&self, op: FolderOp, purpose: Purpose) -> FolderResult {
        let mut has_waited = !matches!(op, FolderOp::Read { .. });
        std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            if std::mem::replace(&mut has_waited, true) { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        self.0.folder(op, purpose).await
    }

    async fn home(&self, _: &Volume, _: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        unreachable!("the disk is layered")
    }

    fn rescue_bytes(&self, wanted: usize) -> usize {
        wanted.min(self.1)
    }
}

#[test]
fn a_rescue_keeps_to_its_room_and_writes_the_same_bytes_with_any() {
    let settings = Settings { segment_bytes: 4 << 20, job_blocks: 3000, ..Settings::default() };
    let (mut log, mut random) = (Cut::new(0), Random::new(1));
    for address in (0..16_000).step_by(2) {
        let noisy_bytes = 1500 + random.below(2596) as usize;
        let content = std::array::from_fn(|at| if at < noisy_bytes { random.below(256) as u8 } else { 0 });
        log.write(address, Block::new(&content));
    }
    (16_000..16_500).for_each(|address| log.zero(address..address + 1));
    let outcomes = [128 << 10, 1 << 20, usize::MAX].map(|room_bytes| {
        let Disk { array, base, .. } = Disk::new(layered(20_000), settings);
        let (io, mut end) = (Tight(Elsewhere(array), room_bytes), base);
        let peak = peak_bytes(|| end = block_on(rescue(&io, DISK, epoch(1), 0, base, &log, settings)).unwrap());
        // The leaf that is being built comes on top.
        assert!(peak < room_bytes.saturating_mul(2).saturating_add(600 << 10), "{peak} bytes for {room_bytes}");
        let view = block_on(View::open(&io, &cache(), DISK, end)).unwrap();
        assert_eq!(block_on(check(&io, &view)), Ok(Report { checked_blocks: 8000, ..Report::default() }));
        // The position has the digest of the map, and so of each block's place.
        (end, io.0.0.used_bytes())
    });
    assert!(outcomes.iter().all(|outcome| *outcome == outcomes[0]));
}

#[test]
fn thousands_of_reads_that_miss_the_map_take_little_memory() {
    const ENTRIES: u64 = 1 << 20;
    let scattered = |index: u64| index * 0x9e37_79b1 % (16 * ENTRIES);
    let settings = Settings { codec: Codec::Raw, ..Settings::default() };
    let Disk { array, base, .. } = Disk::new(layered(16 * ENTRIES), settings);
    let (io, block, mut log) = (Tight(Elsewhere(array), usize::MAX), block(1), Cut::new(0));
    (0..ENTRIES).for_each(|index| log.write(scattered(index), block.clone()));
    let rescued = block_on(rescue(&io, DISK, epoch(1), 0, base, &log, settings)).unwrap();
    let peak = peak_bytes(|| {
        let view = block_on(View::open(&io, &PageCache::new(4 << 20), DISK, rescued)).unwrap();
        let locate = |index| view.locate(&io, scattered(index)..scattered(index) + 1, Purpose::GuestRead);
        let found = block_on(futures::future::join_all((0..1024).map(|index| locate(index * 1009))));
        assert!(found.iter().all(|extents| matches!(extents[0].content, Content::Block { .. })));
    });
    assert!(peak < 20 << 20, "{peak} bytes");
}

#[test]
fn a_disk_is_cleaned_although_no_owner_stays_for_more_than_a_few_segments_copies() {
    const BLOCKS: u64 = 8192;
    let mut disk = Disk::new(layered(BLOCKS), scaled());
    (0..BLOCKS).step_by(64).for_each(|start| fill(&mut disk, start..start + 64));
    let mut trims = Cut::new(0);
    (0..BLOCKS).step_by(16).for_each(|start| trims.zero(start..start + 12));
    disk.append(&trims).unwrap();
    disk.checkpoint();
    while let Some(job) = disk.writer.upkeep(disk.position(), false) {
        let before = disk.array.used_bytes();
        let prepared = block_on(job.run(&disk.array)).unwrap();
        assert!(disk.array.used_bytes() - before <= 4 * u64::from(scaled().segment_bytes));
        block_on(disk.writer.commit(&disk.array, &prepared)).unwrap();
        disk.take_over(disk.position());
    }
    disk.upkeep().unwrap();
    assert_space(&disk, BLOCKS / 4);
}
