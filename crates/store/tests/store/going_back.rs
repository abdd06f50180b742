//! An array that goes back to an earlier moment under a living owner (D2), as on a restore or with a lagging replica.

use crate::disk::*;
use crate::rules::watched;
use blockpool_block::{ArrayError, BLOCK_BYTES, Block, FolderOp, FolderResult, Volume};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;

/// Runs `work`, and takes the array back before op `from` to what it was before op `to`. None if there are fewer ops.
fn going_back<T>(array: &MemoryArray, from: usize, to: usize, work: impl FnOnce(&dyn Fn()) -> T) -> Option<T> {
    let (ops, copy) = (std::cell::Cell::new(0), MemoryArray::new());
    let result = work(&|| {
        let op = ops.replace(ops.get() + 1);
        (op == to).then(|| copy.roll_back_to(array));
        (op == from).then(|| array.roll_back_to(&copy));
    });
    (ops.get() > from).then_some(result)
}

/// For each pair of moments in `work`, the owner goes on as far as it is let. The folder must end with a whole state.
fn assert_survives(prepare: impl Fn() -> Disk, work: impl Fn(&mut Disk, &dyn Fn()) -> Result<View>) {
    for from in 1.. {
        for to in 0..from {
            let mut disk = prepare();
            let array = disk.array.clone();
            let Some(result) = going_back(&array, from, to, |tick| work(&mut disk, tick)) else {
                return assert!(from > 5);
            };
            let cut = disk.cut_of(63..64);
            let has_gone_on = result.is_ok_and(|view| {
                _ = block_on(delete_unneeded(&array, disk.epoch, &view));
                disk.append(&cut).is_ok()
            });
            let end = disk.find_end(&array).unwrap();
            let (blocks, refused) = export(&array, &end.view);
            assert!(refused.is_empty(), "back from op {from} to op {to} loses {refused:?}, gone on: {has_gone_on}");
            assert!(blocks == disk.history[end.view.sequence() as usize], "back from op {from} to op {to}");
            assert!(!has_gone_on || end.view.position() == disk.position());
        }
    }
}

/// Calls the function before each operation.
struct Ticking<'a>(&'a MemoryArray, &'a dyn Fn());

impl Io for Ticking<'_> {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        self.1();
        // A write can be seen before it is durable.
        if let FolderOp::Write { .. } = op {
            self.0.begin(op.clone())?;
            self.1();
        }
        self.0.apply(op)
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        self.1();
        Ok(self.0.apply_home(volume, op))
    }
}

/// Each of its segments has a few live blocks.
fn sparse() -> Disk {
    let mut disk = Disk::new(layered(64), Settings { page_bytes: 4096, ..Settings::tiny() });
    (0..4).for_each(|round| _ = disk.write((0..12).chain(20 + 5 * round..25 + 5 * round)));
    disk
}

#[test]
pub fn a_batch_survives_going_back_to_its_own_middle() {
    assert_survives(sparse, |disk, tick| {
        let cut = disk.cut_of(40..60);
        block_on(disk.writer.append(&Ticking(&disk.array, tick), &cut))
    });
}

#[test]
pub fn a_staged_batch_survives_going_back_to_any_moment_of_it_or_the_one_before() {
    assert_survives(sparse, |disk, tick| {
        let (array, first, second) = (disk.array.clone(), disk.cut_of(40..44), disk.cut_of(42..60));
        let io = Ticking(&array, tick);
        let staged = crate::staging::stage(disk, &io, &second)?;
        block_on(disk.writer.append(&io, &first))?;
        block_on(disk.writer.append_staged(&io, &second, staged))
    });
}

#[test]
pub fn a_checkpoint_doesnt_count_without_its_layer() {
    assert_survives(sparse, |disk, tick| block_on(disk.writer.checkpoint(&Ticking(&disk.array, tick))));
}

#[test]
fn the_cleaner_deletes_nothing_for_copies_that_the_array_has_lost() {
    let prepare = || {
        let mut disk = sparse();
        disk.checkpoint();
        disk
    };
    assert_survives(prepare, |disk, tick| {
        let (job, io) = (disk.writer.make_room(disk.position()).unwrap(), Ticking(&disk.array, tick));
        block_on(disk.writer.commit(&io, &block_on(job.run(&io))?))
    });
}

#[test]
fn write_back_deletes_nothing_for_writes_that_the_volume_has_lost() {
    let prepare = || {
        let mut disk = Disk::new(plain(64), Settings { page_bytes: 4096, ..Settings::tiny() });
        disk.write(0..60);
        disk.checkpoint();
        disk
    };
    assert_survives(prepare, |disk, tick| {
        let (job, io) = (disk.writer.upkeep(disk.position(), true).unwrap(), Ticking(&disk.array, tick));
        block_on(disk.writer.commit(&io, &block_on(job.run(&io))?))
    });
}

#[test]
fn write_back_notices_a_lost_stretch_among_many_small_writes() {
    let mut disk = Disk::new(plain(256), Settings::default());
    disk.write((0..256).step_by(2));
    disk.checkpoint();
    for to in 20..100 {
        let (job, array) = (disk.writer.upkeep(disk.position(), true).unwrap(), disk.array.fork());
        let result = going_back(&array, to + 1, to, |tick| block_on(job.run(&Ticking(&array, tick))).map(drop));
        assert!(matches!(result, Some(Err(Error::HomeDiffers(_)))), "back to op {to}: {result:?}");
    }
}

#[test]
fn an_owner_that_keeps_trying_neither_fills_nor_spoils_a_restored_folder() {
    let mut disk = sparse();
    let (restored, blocks, copy) = (disk.checkpoint().position(), disk.blocks.clone(), disk.array.fork());
    (0..8).for_each(|_| _ = disk.write(0..40));
    disk.upkeep().unwrap();
    disk.write(0..1);
    disk.array.roll_back_to(&copy);
    for _ in 0..5 {
        assert!(matches!(block_on(disk.writer.checkpoint(&disk.array)), Err(Error::Damaged(_))));
    }
    let end = disk.find_end(&disk.array).unwrap();
    assert_eq!(export(&disk.array, &end.view).1, [0u64; 0], "{end:?}");
    assert!(end.view.position() == restored && export(&disk.array, &end.view).0 == blocks);
    assert_eq!(disk.array.files(FOLDER), copy.files(FOLDER));
}

#[test]
pub fn a_checkpoint_that_was_written_after_a_restore_is_not_the_end() {
    for from in 0.. {
        let mut disk = sparse();
        let (blocks, copy) = (disk.blocks.clone(), disk.array.fork());
        (0..8).for_each(|_| _ = disk.write(0..40));
        let mut ops = 0..;
        let io = watched(&disk.array, |_| {
            (ops.next() == Some(from)).then(|| disk.array.roll_back_to(&copy));
            None
        });
        _ = block_on(disk.writer.checkpoint(&io));
        if ops.start <= from {
            return assert!(from > 5);
        }
        let end = disk.find_end(&disk.array).unwrap();
        assert!(export(&disk.array, &end.view) == (blocks, Vec::new()), "at op {from}: {end:?}");
    }
}

#[test]
fn a_rescue_is_done_only_if_its_files_are_there() {
    for from in 1.. {
        for to in 0..from {
            let mut disk = sparse();
            let (mark, log) = (disk.position(), disk.cut_of(10..40));
            let write = |io: &dyn Fn()| {
                block_on(rescue(&Ticking(&disk.array, io), DISK, disk.epoch, 0, mark, &log, disk.settings))
            };
            let Some(first) = going_back(&disk.array, from, to, write) else { return assert!(from > 5) };
            let position = first.or_else(|_| write(&|| ())).unwrap();
            let view = block_on(View::open(&disk.array, &cache(), DISK, position)).unwrap();
            assert_eq!(export(&disk.array, &view).1, [0u64; 0], "back from op {from} to op {to}");
        }
    }
}

#[test]
fn a_rescue_that_has_lost_its_blocks_or_its_mark_doesnt_hide_a_whole_one() {
    for suffix in [".data", ".log"] {
        let mut disk = sparse();
        let (older_mark, log) = (disk.position(), disk.cut_of(10..40));
        let write = |disk: &Disk, holder, mark| {
            block_on(rescue(&disk.array, DISK, disk.epoch, holder, mark, &log, disk.settings)).unwrap()
        };
        let mark = disk.append(&log).unwrap().position();
        let marks_segment = disk.files(".log").pop().unwrap();
        let whole = write(&disk, 0, older_mark);
        write(&disk, 1, mark);
        let lost = if suffix == ".log" { marks_segment } else { disk.files(suffix).pop().unwrap() };
        disk.array.set_file(FOLDER, &lost, None);
        assert_eq!(block_on(find_rescue(&disk.array, DISK, disk.epoch)), Ok(Some(whole)), "{lost}");
        let end = disk.find_end(&disk.array).unwrap();
        assert_eq!((end.view.position(), end.lost), (whole, None), "{lost}");
    }
}

#[test]
fn an_end_that_has_gone_back_to_before_its_flush_outlasts_a_power_cut() {
    for to in 0.. {
        let mut disk = Disk::new(layered(64), Settings::default());
        let (array, cut, copy) = (disk.array.clone(), disk.cut_of(40..60), MemoryArray::new());
        let ops = std::cell::Cell::new(0);
        let tick = || _ = (ops.replace(ops.get() + 1) == to).then(|| copy.roll_back_to(&array));
        let first = block_on(disk.writer.append(&Ticking(&array, &tick), &cut)).unwrap().position();
        if ops.get() <= to {
            return assert!(to > 2);
        }
        let second = disk.write(0..1).position();
        array.roll_back_to(&copy);
        [first, second].into_iter().for_each(|counted| block_on(record(&array, DISK, counted, None)).unwrap());
        let end = disk.find_end(&array).unwrap().view;
        let before = export(&array, &end);
        array.power_cut(&mut disk.random);
        assert!(export(&array, &end) == before, "back to op {to}");
    }
}

#[test]
fn deletes_that_land_after_the_folder_has_gone_back_take_nothing_of_it() {
    for late_from in 0.. {
        let mut disk = sparse();
        let (array, copy, then) = (disk.array.clone(), disk.array.fork(), disk.history.last().unwrap().clone());
        let cut = disk.cut_of(0..64);
        block_on(disk.writer.append(&array, &cut)).unwrap();
        let view = block_on(disk.writer.checkpoint(&array)).unwrap();
        let ops = std::cell::Cell::new(0);
        let tick = || _ = (ops.replace(ops.get() + 1) == late_from).then(|| array.roll_back_to(&copy));
        let deleted = block_on(delete_unneeded(&Ticking(&array, &tick), disk.epoch, &view));
        if ops.get() <= late_from {
            return assert!(deleted.unwrap() > 0);
        }
        let (blocks, refused) = export(&array, &disk.find_end(&array).unwrap().view);
        assert!(refused.is_empty() && blocks == then, "from op {late_from}");
    }
}

#[test]
fn a_reader_stops_at_what_has_counted_until_deletes_show_that_more_has() {
    let mut disk = sparse();
    let (array, counted, cut) = (disk.array.clone(), disk.position(), disk.cut_of(0..64));
    let read = |end: &View| block_on(open_counted(&array, end, counted)).unwrap().position();
    assert_eq!(read(&block_on(disk.writer.append(&array, &cut)).unwrap()), counted);
    let (checkpoint, cut) = (disk.change(Change::Reset { origin: None }).unwrap(), disk.cut_of(0..1));
    let end = block_on(disk.writer.append(&array, &cut)).unwrap();
    assert_eq!(read(&end), counted);
    block_on(delete_unneeded(&array, disk.epoch, &checkpoint)).unwrap();
    assert_eq!(read(&end), checkpoint.position());
}

#[test]
fn an_end_whose_base_has_gone_back_to_before_its_flush_outlasts_a_power_cut() {
    let mut ends = 0;
    for to in 0.. {
        let mut disk = Disk::new(layered(64), Settings::default());
        let (array, cut, copy) = (disk.array.clone(), disk.cut_of(40..60), MemoryArray::new());
        let ops = std::cell::Cell::new(0);
        let tick = || _ = (ops.replace(ops.get() + 1) == to).then(|| copy.roll_back_to(&array));
        let base = block_on(disk.writer.append(&Ticking(&array, &tick), &cut)).unwrap().position();
        if ops.get() <= to {
            return assert!(ends > 1);
        }
        disk.take_over(base);
        array.roll_back_to(&copy);
        let cut = disk.cut_of(0..1);
        if disk.append(&cut).is_ok() {
            ends += 1;
            let before = export(&array, &disk.find_end(&array).unwrap().view);
            for _ in 0..10 {
                let array = array.fork();
                array.power_cut(&mut disk.random);
                assert!(export(&array, &disk.find_end(&array).unwrap().view) == before, "back to op {to}");
            }
        }
    }
}

/// A host whose open handles still read the files that the array had before it went back.
struct OldHandles<'a> {
    array: &'a MemoryArray,
    before: MemoryArray,
}

impl Io for OldHandles<'_> {
    async fn folder(&self, op: FolderOp, _: Purpose) -> FolderResult {
        if matches!(op, FolderOp::Read { .. }) { self.before.apply(op) } else { self.array.apply(op) }
    }

    async fn home(&self, volume: &Volume, op: HomeOp, _: Purpose) -> std::result::Result<Vec<Block>, ArrayError> {
        Ok(self.array.apply_home(volume, op))
    }
}

/// The array goes back to the middle of the disk's second batch. Also gives the first, and the array as it was.
fn torn_by_going_back() -> (Disk, Position, MemoryArray) {
    let mut disk = Disk::new(layered(64), Settings::tiny());
    let first = disk.write(0..1).position();
    disk.write(10..20);
    let before = disk.array.fork();
    edit_file(&disk.array, disk.files(".log").last().unwrap(), |bytes| bytes.truncate(bytes.len() - 4 * BLOCK_BYTES));
    (disk, first, before)
}

#[test]
fn a_reopen_takes_no_batch_that_only_an_old_handle_shows_whole() {
    let (disk, first, before) = torn_by_going_back();
    let io = OldHandles { array: &disk.array, before };
    let end = block_on(find_end(&io, &cache(), DISK, disk.epoch, disk.base, None)).unwrap();
    assert_eq!(end.view.position(), first);
}

#[test]
fn no_checkpoint_follows_a_batch_that_only_an_old_handle_shows_whole() {
    let (mut disk, _, before) = torn_by_going_back();
    let written = block_on(disk.writer.checkpoint(&OldHandles { array: &disk.array, before }));
    assert!(matches!(written, Err(Error::Damaged(_))), "{written:?}");
}

#[test]
fn no_check_passes_for_what_only_an_old_handle_shows() {
    let (disk, _, before) = torn_by_going_back();
    let (io, view) = (OldHandles { array: &disk.array, before }, disk.writer.view());
    assert_eq!(block_on(check(&io, view)).unwrap().unreadable_blocks, 3);
    assert_eq!(block_on(count_unreadable(&io, view)).unwrap(), 3);
    assert!(!block_on(is_tail_sound(&io, view)) && !block_on(has_its_files(&io, view)));
}
