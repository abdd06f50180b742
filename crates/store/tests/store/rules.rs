//! Cases that random histories don't reach, mostly because they damage something.

use crate::disk::*;
use blockpool_block::{ArrayError, BLOCK_BYTES, Block, FolderError, FolderOp, FolderResult, Payload, Volume};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;
use std::cell::RefCell;

/// Sees each operation first, and may fail it.
pub struct Watched<'a, F>(pub &'a MemoryArray, pub RefCell<F>);

pub fn watched<F: FnMut(&FolderOp) -> Option<FolderError>>(array: &MemoryArray, watch: F) -> Watched<'_, F> {
    Watched(array, RefCell::new(watch))
}

impl<F: FnMut(&FolderOp) -> Option<FolderError>> Io for Watched<'_, F> {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        let failure = self.1.borrow_mut()(&op);
        failure.map_or_else(|| self.0.apply(op), Err)
    }

    async fn home(&self, volume: &Volume, op: HomeOp, purpose: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        self.0.home(volume, op, purpose).await
    }
}

fn small() -> Disk {
    Disk::new(layered(64), Settings::tiny())
}

fn damage(disk: &Disk, name: &str, block: &Block) {
    let find = |bytes: &[u8]| bytes.chunks(BLOCK_BYTES).position(|stored| stored == &block[..]).unwrap();
    edit_file(&disk.array, name, |bytes| {
        let at = find(bytes) * BLOCK_BYTES;
        bytes[at] ^= 1;
    });
}

#[test]
fn a_position_keeps_its_order_as_bytes_and_notices_any_flipped_bit() {
    let mut disk = small();
    let positions: Vec<Position> = (0..40).map(|_| disk.scribble().position()).collect();
    assert!(positions.is_sorted_by(|a, b| a < b && a.to_bytes() < b.to_bytes()));
    let bytes = positions[9].to_bytes();
    assert_eq!(Position::from_bytes(&bytes), Some(positions[9]));
    for bit in 0..8 * Position::BYTES {
        let mut flipped = bytes;
        flipped[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(Position::from_bytes(&flipped), None);
    }
}

#[test]
pub fn a_batch_doesnt_count_if_the_array_goes_back_at_any_point_of_it() {
    for (earlier_blocks, batch_blocks) in [(2, 1), (2, 20), (20, 1), (20, 20)] {
        for moment in 0.. {
            let mut disk = small();
            disk.write(0..1);
            let copy = disk.array.fork();
            disk.write(0..earlier_blocks);
            let (cut, good, mut ops) = (disk.cut_of(30..30 + batch_blocks), disk.array.fork(), 0..);
            let io = watched(&disk.array, |_| {
                (ops.next() == Some(moment)).then(|| disk.array.roll_back_to(&copy));
                None
            });
            let result = block_on(disk.writer.append(&io, &cut));
            if ops.start <= moment {
                assert!(result.is_ok() && moment >= 2);
                break;
            }
            assert!(matches!(result, Err(Error::Damaged(_))), "{result:?} at op {moment}");
            assert!(disk.append(&cut).is_err(), "the disk waits");
            disk.array.roll_back_to(&good);
            disk.append(&cut).expect("it goes on once the files are back");
            disk.assert_intact();
        }
    }
}

#[test]
fn a_batch_doesnt_count_if_the_segment_before_it_was_deleted() {
    let mut disk = small();
    disk.write(0..13);
    disk.checkpoint();
    disk.array.set_file(FOLDER, disk.files(".log").last().unwrap(), None);
    let cut = disk.cut_of(20..21);
    assert!(matches!(disk.append(&cut), Err(Error::Damaged(_))));
}

#[test]
pub fn nothing_is_deleted_from_a_folder_that_has_gone_back() {
    let mut disk = small();
    disk.write(0..20);
    let copy = disk.array.fork();
    disk.change(Change::Reset { origin: None }).unwrap();
    disk.array.roll_back_to(&copy);
    assert!(block_on(delete_unneeded(&disk.array, disk.epoch, disk.writer.view())).is_err());
    assert_eq!(disk.array.files(FOLDER), copy.files(FOLDER));
}

#[test]
fn deleting_leaves_strangers_files_and_a_rescue_of_its_own_epoch() {
    let mut disk = small();
    disk.write(0..20);
    disk.record();
    let mark = disk.checkpoint().position();
    let rescued = block_on(rescue(&disk.array, DISK, disk.epoch, 1, mark, &Cut::new(1), disk.settings)).unwrap();
    let strangers = ["notes.txt", "0-0-0.log", "00000000-0000000000000000-00000000.pack", "00.counted"];
    strangers.iter().for_each(|name| disk.array.set_file(FOLDER, name, Some(b"x")));
    disk.record();
    disk.upkeep().unwrap();
    assert!(strangers.iter().all(|name| disk.array.file(FOLDER, name).is_some()));
    assert_eq!(disk.files(".counted").len(), 2, "the stranger's and the newest");
    assert_eq!(disk.find_end(&disk.array).unwrap().view.position(), rescued);
}

#[test]
fn the_logged_bytes_grow_with_each_batch_and_rescue_and_with_nothing_else() {
    let mut disk = small();
    let [first, second] = [0..4, 0..4].map(|range| disk.write(range).logged_bytes());
    assert!(first < second);
    disk.record();
    disk.upkeep().unwrap();
    let (mark, log) = (disk.checkpoint(), disk.cut_of(2..9));
    assert_eq!(mark.logged_bytes(), second);
    let end = block_on(rescue(&disk.array, DISK, disk.epoch, 1, mark.position(), &log, disk.settings)).unwrap();
    let rescued = disk.find_end(&disk.array).unwrap().view.logged_bytes();
    assert!(second < rescued);
    disk.take_over(end);
    assert_eq!(disk.checkpoint().logged_bytes(), rescued);
}

#[test]
fn any_one_rescue_stands_in_for_the_others() {
    let mut disk = small();
    let (mark, log) = (disk.write(0..4).position(), disk.cut_of(2..9));
    let write = |holder| block_on(rescue(&disk.array, DISK, disk.epoch, holder, mark, &log, disk.settings)).unwrap();
    let (first, second) = (write(0), write(1));
    assert_eq!(block_on(find_rescue(&disk.array, DISK, disk.epoch)), Ok(Some(second)));
    disk.array.set_file(FOLDER, disk.files(".log").last().unwrap(), None);
    assert_eq!(block_on(find_rescue(&disk.array, DISK, disk.epoch)), Ok(Some(second)));
    disk.array.set_file(FOLDER, disk.files(".header").last().unwrap(), Some(&[]));
    assert_eq!(block_on(find_rescue(&disk.array, DISK, disk.epoch)), Ok(Some(first)));
    let end = disk.find_end(&disk.array).unwrap();
    assert_eq!((end.view.position(), end.lost), (first, None));
    assert_eq!(export(&disk.array, &end.view).0, disk.blocks);
}

#[test]
fn a_later_header_proves_a_batch_that_no_record_names() {
    let mut disk = Disk::new(layered(64), Settings::default());
    disk.settings.codec = Codec::Raw;
    disk.take_over(disk.base);
    let second = [0..3, 3..6, 6..9].map(|range| disk.write(range).position())[1];
    let segment = disk.files(".log").pop().unwrap();
    damage(&disk, &segment, &disk.blocks[&4]);
    damage(&disk, &segment, &disk.blocks[&7]);
    let end = disk.find_end(&disk.array).unwrap();
    assert_eq!((end.view.position(), end.lost, end.given_up), (second, None, vec![segment]));
    assert_eq!(export(&disk.array, &end.view).1, [4]);
}

#[test]
fn an_array_that_fails_is_not_taken_for_the_end() {
    let mut disk = small();
    (0..8).for_each(|_| _ = disk.scribble());
    for failing in 0..disk.array.files(FOLDER).len() * 20 {
        let mut ops = 0..;
        let io = watched(&disk.array, |_| (ops.next() >= Some(failing)).then(|| FolderError::Failed("down".into())));
        match block_on(find_end(&io, &cache(), DISK, disk.epoch, disk.base, None)) {
            Ok(end) => return assert_eq!((end.view.position(), end.lost), (disk.position(), None)),
            Err(error) => assert!(matches!(error, Error::Array(_)), "{error}"),
        }
    }
    panic!("the search never got through");
}

#[test]
fn a_bad_sector_takes_one_block() {
    let mut disk = small();
    let view = disk.write(0..12);
    let bad = 5 * BLOCK_BYTES as u64;
    let io = watched(&disk.array, |op| match op {
        FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. } if bytes.contains(&bad) => {
            Some(FolderError::Failed("bad sector".into()))
        }
        _ => None,
    });
    assert_eq!(read(&io, &view, 0..12).1, [4]);
}

/// Block 5 of every home volume can't be read.
struct BadSector<'a>(&'a MemoryArray);

impl Io for BadSector<'_> {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        self.0.apply(op)
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        match op {
            HomeOp::Read(range) if range.contains(&5) => Err(ArrayError::Failed("bad sector".into())),
            op => Ok(self.0.apply_home(volume, op)),
        }
    }
}

#[test]
fn the_rest_of_an_adopted_volume_gets_fingerprints_despite_a_bad_sector() {
    let mut description = plain(64);
    description.home.as_mut().unwrap().adopted = 0..64;
    let mut disk = Disk::new(description, Settings::tiny());
    let job = disk.writer.upkeep(disk.position(), true).unwrap();
    assert_eq!(job.chore(), Chore::Fingerprint);
    let prepared = block_on(job.run(&BadSector(&disk.array))).unwrap();
    block_on(disk.writer.commit(&disk.array, &prepared)).unwrap();
    assert_eq!(disk.upkeep().unwrap(), []);
    let report = block_on(check(&BadSector(&disk.array), &disk.open())).unwrap();
    assert_eq!((report.checked_blocks, report.unchecked_blocks, report.unreadable_blocks), (63, 1, 1));
    assert_eq!(export(&disk.array, &disk.open()).1, [0; 0], "a sector that comes back is served");

    disk.write([5]);
    disk.checkpoint();
    disk.upkeep().unwrap();
    assert_eq!(block_on(check(&disk.array, &disk.open())).unwrap().unchecked_blocks, 0);
}

#[test]
fn a_later_writer_fingerprints_a_sector_that_can_be_read_again() {
    let mut description = plain(400);
    description.home.as_mut().unwrap().adopted = 0..400;
    let mut disk = Disk::new(description, Settings::tiny());
    let adopted = |disk: &Disk| disk.open().description().home.clone().unwrap().adopted;
    for number in [100, 101] {
        while let Some(job) = disk.writer.upkeep(disk.position(), true) {
            let prepared = block_on(job.run(&BadSector(&disk.array))).unwrap();
            block_on(disk.writer.commit(&disk.array, &prepared)).unwrap();
        }
        assert_eq!(adopted(&disk), 5..6);
        let epoch = blockpool_store::Epoch { number, nonce: 1 };
        disk.writer = blockpool_store::Writer::new(disk.open(), epoch, disk.settings);
    }
    while let Some(job) = disk.writer.upkeep(disk.position(), true) {
        let prepared = block_on(job.run(&disk.array)).unwrap();
        block_on(disk.writer.commit(&disk.array, &prepared)).unwrap();
    }
    let report = block_on(check(&disk.array, &disk.open())).unwrap();
    assert_eq!((report.checked_blocks, report.unchecked_blocks, adopted(&disk).count()), (400, 0, 0));
}

#[test]
fn a_bad_sector_of_a_home_volume_takes_one_block() {
    let mut disk = Disk::new(plain(64), Settings::tiny());
    disk.write(0..20);
    disk.checkpoint();
    disk.upkeep().unwrap();
    disk.blocks.remove(&5);
    assert!(export(&BadSector(&disk.array), &disk.open()) == (disk.blocks, vec![5]));
}

#[test]
pub fn the_cleaner_keeps_a_segment_with_a_failed_block_which_may_come_back() {
    let mut disk = small();
    disk.write(0..16);
    let segment = disk.files(".log").pop().unwrap();
    let good = disk.array.file(FOLDER, &segment);
    damage(&disk, &segment, &disk.blocks[&0]);
    for round in 0..40 {
        // Each of these leaves one live block, so there is always more to clean.
        disk.write((2..16).chain([20 + round]));
        disk.upkeep().unwrap();
    }
    assert_eq!(export(&disk.array, &disk.open()).1, [0]);
    assert!(disk.array.file(FOLDER, &segment).is_some());
    disk.array.set_file(FOLDER, &segment, Some(&good.unwrap()[..2 * BLOCK_BYTES]));
    disk.assert_intact();
}

#[test]
pub fn a_lost_layer_stops_upkeep_but_not_logging_until_its_blocks_are_written_again() {
    let mut disk = small();
    for range in [0..40, 10..14] {
        disk.write(range);
        disk.checkpoint();
    }
    let layer = disk.files(".map").pop().unwrap();
    [layer.to_string(), format!("{layer}2")]
        .iter()
        .for_each(|name| edit_file(&disk.array, name, |bytes| bytes[20] ^= 1));
    disk.take_over(disk.position());
    (0..12).for_each(|_| _ = disk.write(30..50));
    assert!(matches!(disk.upkeep(), Err(Error::Damaged(_))));
    let extents = block_on(disk.open().locate(&disk.array, 10..14, Purpose::GuestRead));
    assert_eq!(extents, [Extent { range: 10..14, content: Content::Unreadable }]);

    disk.write(10..14);
    disk.checkpoint();
    assert!(disk.upkeep().unwrap().contains(&Chore::Clean));
    disk.assert_intact();
    assert!(block_on(check(&disk.array, &disk.open())).unwrap().is_clean());
}

#[test]
fn a_check_names_a_damaged_second_copy_and_a_damaged_snapshot() {
    let mut disk = small();
    disk.write(0..16);
    let (segment, old) = (disk.files(".log").pop().unwrap(), disk.blocks[&3].clone());
    disk.change(snapshot("before")).unwrap();
    disk.write(0..16);
    disk.checkpoint();
    let copy = disk.files(".map2").pop().unwrap();
    disk.array.set_file(FOLDER, &copy, None);
    damage(&disk, &segment, &old);
    let expected = Report {
        checked_blocks: 16,
        damaged_files: [segment, copy].into(),
        damaged_snapshots: vec!["before".into()],
        ..Report::default()
    };
    assert_eq!(block_on(check(&disk.array, disk.writer.view())), Ok(expected));
}

#[test]
fn a_check_reads_shared_blocks_once_and_names_each_snapshot_that_has_a_bad_one() {
    let mut disk = Disk::new(layered(1 << 20), Settings { codec: Codec::Raw, ..Settings::default() });
    disk.write(0..8000);
    let (segment, old) = (disk.files(".log").pop().unwrap(), disk.blocks[&7000].clone());
    let checked = |disk: &Disk| {
        let before = disk.array.ops();
        (block_on(check(&disk.array, &disk.open())).unwrap().damaged_snapshots, disk.array.ops() - before)
    };
    disk.checkpoint();
    let (_, alone) = checked(&disk);
    disk.change(snapshot("a")).unwrap();
    let ops_of_blocks = 8000 / 16;
    assert!(checked(&disk).1 < 2 * alone - ops_of_blocks / 2);

    disk.change(snapshot("b")).unwrap();
    disk.write([7000]);
    disk.change(snapshot("c")).unwrap();
    damage(&disk, &segment, &old);
    assert_eq!(checked(&disk).0, ["a", "b"]);
}

fn volume(disk: &Disk) -> Volume {
    disk.writer.view().description().home.clone().unwrap().volume
}

#[test]
pub fn a_home_volume_that_has_gone_back_stops_write_back_and_deleting() {
    let mut disk = Disk::new(plain(64), Settings::tiny());
    disk.write(0..20);
    disk.checkpoint();
    assert!(disk.upkeep().unwrap().contains(&Chore::WriteBack) && disk.writer.view().is_written_back());
    disk.array.apply_home(&volume(&disk), HomeOp::Zero(0..64));
    disk.write(30..50);
    disk.checkpoint();
    assert_eq!(disk.upkeep(), Err(Error::HomeDiffers(0)));
    let (blocks, refused) = export(&disk.array, &disk.open());
    assert!(blocks.keys().copied().eq(30..50) && refused.into_iter().eq(0..20));
    let report = block_on(check(&disk.array, &disk.open())).unwrap();
    assert_eq!((report.unreadable_blocks, report.damaged_files), (20, ["home".into()].into()));
}

#[test]
fn a_check_finds_strange_data_where_a_plain_disk_is_unwritten() {
    let disk = Disk::new(plain(64), Settings::tiny());
    assert!(block_on(check(&disk.array, &disk.open())).unwrap().is_clean());
    disk.array.apply_home(&volume(&disk), HomeOp::Write(63, vec![block(1)]));
    let report = block_on(check(&disk.array, &disk.open())).unwrap();
    assert_eq!((report.unreadable_blocks, report.damaged_files), (0, ["home".into()].into()));
}

#[test]
pub fn only_what_counts_is_written_back_and_it_is_flushed_before_the_map_points_there() {
    let mut disk = Disk::new(plain(64), Settings::tiny());
    disk.write(0..20);
    let counted = disk.position();
    disk.checkpoint();
    assert!(disk.writer.upkeep(counted, true).is_none() && disk.writer.upkeep(disk.position(), false).is_none());
    disk.upkeep().unwrap();
    for _ in 0..20 {
        let array = disk.array.fork();
        array.power_cut(&mut disk.random);
        assert_eq!(export(&array, &disk.open()), (disk.blocks.clone(), Vec::new()));
    }
}

#[test]
fn write_back_passes_over_a_failed_block_and_keeps_its_segment() {
    let mut disk = Disk::new(plain(64), Settings::tiny());
    disk.write(0..20);
    let segment = disk.files(".log").pop().unwrap();
    disk.checkpoint();
    damage(&disk, &segment, &disk.blocks[&5]);
    assert_eq!(disk.upkeep(), Err(Error::Damaged(segment.clone())));
    block_on(delete_unneeded(&disk.array, disk.epoch, disk.writer.view())).unwrap();
    assert_eq!(disk.array.apply_home(&volume(&disk), HomeOp::Read(6..7)), [disk.blocks[&6].clone()]);
    assert!(!disk.writer.view().is_written_back() && disk.array.file(FOLDER, &segment).is_some());
    disk.write(5..6);
    disk.checkpoint();
    disk.upkeep().unwrap();
    assert!(disk.writer.view().is_written_back() && disk.array.file(FOLDER, &segment).is_none());
}

#[test]
fn nothing_is_written_beyond_a_home_volume() {
    let mut disk = Disk::new(plain(64), Settings::tiny());
    let log = disk.cut_of(63..65);
    disk.take_over(block_on(rescue(&disk.array, DISK, disk.epoch, 0, disk.base, &log, disk.settings)).unwrap());
    disk.checkpoint();
    assert!(matches!(disk.upkeep(), Err(Error::Refused(_))));
    assert_eq!(disk.array.apply_home(&volume(&disk), HomeOp::Read(64..65)), [Block::ZERO]);
}

#[test]
fn a_full_array_gets_no_more_files_from_retries_and_dead_segments_still_go() {
    let mut disk = small();
    (0..9).for_each(|round| _ = disk.write((0..16).chain((round % 3 == 0).then_some(20 + round))));
    disk.checkpoint();
    let cut = disk.cut_of(0..16);
    disk.array.set_capacity(Some(disk.array.used_bytes()));
    assert_eq!(disk.append(&cut).unwrap_err(), Error::Full);
    let files = disk.array.files(FOLDER);
    (0..5).for_each(|_| assert_eq!(disk.append(&cut).unwrap_err(), Error::Full));
    assert_eq!(disk.array.files(FOLDER), files);

    // A checkpoint's worth of room is enough to start.
    disk.array.set_capacity(Some(disk.array.used_bytes() + 4 * BLOCK_BYTES as u64));
    let job = disk.writer.make_room(disk.position()).unwrap();
    let view = block_on(disk.writer.commit(&disk.array, &block_on(job.run(&disk.array)).unwrap())).unwrap();
    block_on(delete_unneeded(&disk.array, disk.epoch, &view)).unwrap();
    disk.append(&cut).unwrap();
    disk.assert_intact();
}

#[test]
fn a_job_that_keeps_failing_doesnt_keep_the_others_from_running() {
    let mut disk = small();
    (0..9).for_each(|_| _ = disk.write(0..40));
    assert_eq!(Chore::due_at(&disk.open(), disk.settings, true), Some(Chore::Clean));
    let chores = [(); 4].map(|()| disk.writer.upkeep(disk.position(), true).unwrap().chore());
    assert_eq!(chores, [Chore::Clean, Chore::Merge, Chore::Clean, Chore::Merge]);
}

#[test]
fn requests_that_make_no_sense_are_refused_and_write_nothing() {
    let (mut layered, mut plain) =
        (Disk::new(layered(1 << 20), Settings::tiny()), Disk::new(plain(8), Settings::tiny()));
    layered.change(snapshot("a b/ü")).unwrap();
    let ops = layered.array.ops() + plain.array.ops();
    let (mut beyond, mut long) = (Cut::new(1), Cut::new(1));
    beyond.zero(7..9);
    (0..=Cut::MAX_ENTRIES as u64).for_each(|address| long.zero(2 * address..2 * address + 1));
    let mut stale = Writer::new(layered.open(), epoch(0), Settings::tiny());
    let results = [
        plain.append(&beyond),
        plain.change(snapshot("a")),
        plain.change(Change::Reset { origin: None }),
        plain.change(Change::Grow { size_bytes: 1 }),
        layered.append(&long),
        layered.change(snapshot("a b/ü")),
        layered.change(snapshot("")),
        layered.change(snapshot(&"x".repeat(256))),
        layered.change(Change::Revert { name: "other".into() }),
        block_on(stale.append(&layered.array, &beyond)),
    ];
    assert!(results.iter().all(|result| matches!(result, Err(Error::Refused(_)))), "{results:?}");
    assert_eq!(layered.array.ops() + plain.array.ops(), ops + 1, "only the open has read");
}

#[test]
fn raw_blocks_are_passed_on_as_they_are_in_writes_no_longer_than_asked() {
    let mut disk = small();
    let (cut, mut passed) = (disk.cut_of(0..30), 0);
    let io = watched(&disk.array, |op| {
        let FolderOp::Write { payload, .. } = op else { return None };
        assert!(payload.iter().map(Payload::length).sum::<usize>() <= Settings::tiny().write_bytes as usize);
        passed += payload.iter().filter(|part| matches!(part, Payload::Block(_))).count();
        None
    });
    block_on(disk.writer.append(&io, &cut)).unwrap();
    assert_eq!(passed, 30);
}

#[test]
fn compression_saves_space_and_may_be_switched_at_any_time() {
    let mut disk = Disk::new(layered(512), Settings::default());
    let mut sizes = Vec::new();
    for (codec, range) in [(Codec::Zstd, 0..256), (Codec::Raw, 256..512)] {
        disk.settings.codec = codec;
        disk.take_over(disk.position());
        let before = disk.array.used_bytes();
        disk.write(range);
        sizes.push(disk.array.used_bytes() - before);
    }
    assert!(sizes[0] < sizes[1] * 3 / 4, "{sizes:?}");
    disk.assert_intact();
}

#[test]
fn reads_cost_what_they_must() {
    let mut disk = Disk::new(layered(1 << 20), Settings { codec: Codec::Raw, ..Settings::default() });
    disk.write((0..6000).map(|index| index / 32 * 64 + index % 32));
    disk.checkpoint();
    let view = disk.open();
    let cost = |range| {
        let before = disk.array.ops();
        read(&disk.array, &view, range);
        disk.array.ops() - before
    };
    assert_eq!(cost(50_000..50_100), 0, "beyond every layer");
    assert!(view.locate_cached(32..64).is_none());
    assert_eq!(cost(32..64), 1, "the root shows that these are unwritten");
    assert_eq!((cost(96..128), view.locate_cached(0..1)), (0, None));
    assert_eq!(cost(0..16), 2, "a leaf, and 64 KiB");
    assert_eq!(cost(16..96), 3, "48 blocks that lie together");
    assert!(view.locate_cached(0..96).is_some());
}

#[test]
fn readers_that_want_the_same_page_read_it_once() {
    let mut disk = small();
    disk.write(0..4);
    disk.checkpoint();
    let (view, io, before) = (disk.open(), crate::faulty::Faulty::new(disk.array.clone(), 1), disk.array.ops());
    block_on(futures::future::join_all((0..16).map(|_| view.locate(&io, 0..4, Purpose::GuestRead))));
    assert_eq!(disk.array.ops() - before, 1);
}

#[test]
fn a_trim_of_a_huge_disk_is_one_entry() {
    let mut disk = Disk::new(layered(1 << 40), Settings::tiny());
    let mut cut = Cut::new(1);
    cut.zero(0..1 << 40);
    cut.write(1 << 39, block(1));
    disk.append(&cut).unwrap();
    let view = disk.checkpoint();
    let pieces = block_on(Export::new(&view).next(&disk.array)).unwrap();
    let middle = 1 << 39;
    let expected =
        [(0..middle, Piece::Zeros), (middle..middle + 1, Piece::Block(block(1))), (middle + 1..1 << 40, Piece::Zeros)];
    assert_eq!(pieces, expected.map(|(range, piece)| (range, Ok(piece))));
}

/// Commands run them on tokio's threads. Compact blocks can't be shared between threads.
#[cfg(not(compact_blocks))]
#[test]
fn procedures_can_be_sent_to_another_thread() {
    let Disk { array, mut writer, epoch, base, settings, .. } = small();
    let work = async move {
        create(&array, blockpool_block::DiskId(8), epoch, layered(1)).await?;
        let view = writer.append(&array, &Cut::new(1)).await?;
        writer.change(&array, &snapshot("a"), 2).await?;
        if let Some(job) = writer.upkeep(base, true) {
            writer.commit(&array, &job.run(&array).await?).await?;
        }
        record(&array, DISK, view.position(), None).await?;
        delete_unneeded(&array, epoch, &view).await?;
        rescue(&array, DISK, epoch, 0, view.position(), &Cut::new(3), settings).await?;
        find_rescue(&array, DISK, epoch).await?;
        let view = find_end(&array, &cache(), DISK, epoch, base, None).await?.view;
        view.read(&array, &view.locate(&array, 0..1, Purpose::GuestRead).await, Purpose::GuestRead).await;
        Export::new(&view).next(&array).await;
        check(&array, &view).await
    };
    assert!(std::thread::spawn(move || block_on(work)).join().unwrap().unwrap().is_clean());
}

#[test]
fn a_check_lists_a_trim_that_the_volume_has_lost() {
    let disk = Disk::new(plain(64), Settings::tiny());
    disk.array.apply_home(&volume(&disk), HomeOp::Write(8, vec![block(1), block(2)]));
    assert_eq!(block_on(check(&disk.array, &disk.open())).unwrap().not_zeroed, Vec::from_iter(Some(8..10)));
}

#[test]
fn a_check_misses_no_header_that_a_later_checkpoint_has_replaced() {
    let mut disk = Disk::new(layered(64), Settings::tiny());
    disk.write(0..20);
    let (recorded, header) = (disk.checkpoint(), disk.files(".header").pop().unwrap());
    disk.array.set_file(FOLDER, &header, None);
    assert_eq!(block_on(check(&disk.array, &recorded)).unwrap().damaged_files, [header].into());
    disk.write(30..31);
    disk.checkpoint();
    assert!(block_on(check(&disk.array, &recorded)).unwrap().is_clean());
}

#[test]
fn a_check_finds_no_damage_in_an_array_that_fails_for_a_moment() {
    let mut disk = Disk::new(layered(64), Settings::tiny());
    disk.write(0..20);
    let view = disk.checkpoint();
    for from in 0..20 {
        let mut ops = 0..;
        let io = watched(&disk.array, |_| {
            let fails = ops.next().is_some_and(|op| (from..from + 3).contains(&op));
            fails.then(|| FolderError::Failed("no mount".into()))
        });
        let checked = block_on(check(&io, &view));
        assert!(matches!(&checked, Err(Error::Array(_))) || checked.unwrap().is_clean(), "from op {from}");
    }
}
