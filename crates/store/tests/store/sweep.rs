//! Damages, cuts, removes and sets back each file at each block. The disk must give the right data, or say that it can't.

use crate::disk::*;
use crate::rules::watched;
use blockpool_block::{BLOCK_BYTES, FolderError, FolderOp};
use blockpool_store::testing::MemoryArray;
use blockpool_store::*;
use futures::executor::block_on;

/// It has cleaned segments, layers of several heights, a snapshot, and batches of two epochs since its checkpoint.
fn aged(codec: Codec) -> Disk {
    let mut disk = Disk::new(layered(48), Settings { codec, slack_bytes: 32 << 10, ..Settings::tiny() });
    for round in 0..40 {
        disk.scribble();
        disk.upkeep().unwrap();
        if round == 2 {
            disk.change(snapshot("early")).unwrap();
        }
    }
    disk.checkpoint();
    disk.write(3..5);
    disk.take_over(disk.position());
    disk.write(4..7);
    disk.write(20..22);
    disk.record();
    assert!(!disk.files(".data").is_empty() && disk.files(".map").len() > 1);
    disk
}

/// Its epoch ends with a rescue.
fn rescued() -> (Disk, Position) {
    let mut disk = Disk::new(layered(32), Settings::tiny());
    let mark = (0..5).map(|_| disk.scribble()).last().unwrap().position();
    let log = disk.cut_of(10..30);
    let end = block_on(rescue(&disk.array, DISK, disk.epoch, 1, mark, &log, disk.settings)).unwrap();
    (disk, end)
}

struct Outcome {
    is_at_end: bool,
    refused_blocks: usize,
}

fn judge(disk: &Disk, end: Position, array: &MemoryArray, what: &str) -> Outcome {
    let found = match disk.find_end(array) {
        Ok(found) => found,
        Err(Error::Damaged(_)) => return Outcome { is_at_end: false, refused_blocks: 0 },
        Err(error) => panic!("{what}: {error}"),
    };
    let (view, is_at_end) = (&found.view, found.view.position() == end);
    assert_eq!(found.lost, (!is_at_end).then_some(end), "{what} is taken for the end");

    let (blocks, refused) = export(array, view);
    let mut expected = disk.history[view.sequence() as usize].clone();
    expected.retain(|address, _| !refused.contains(address));
    assert_eq!(blocks, expected, "{what}");
    assert_eq!(read(array, view, 0..view.description().blocks()), (blocks, refused.clone()), "{what}");
    let report = block_on(check(array, view)).unwrap();
    assert_eq!(report.unreadable.iter().cloned().flatten().collect::<Vec<_>>(), refused, "{what}");
    assert_eq!(report.unreadable_blocks, refused.len() as u64);

    reopen(disk, array, found, &refused, what);
    Outcome { is_at_end, refused_blocks: refused.len() }
}

/// What is given up is kept, and the unreadable blocks can be written again (D4).
fn reopen(disk: &Disk, array: &MemoryArray, found: End, refused: &[u64], what: &str) {
    let (before, mut expected) = (array.fork(), disk.history[found.view.sequence() as usize].clone());
    for file in &found.given_up {
        array.apply(FolderOp::KeepGivenUp { disk: DISK, file: file.clone() }).unwrap();
    }
    let next = epoch(disk.epoch.number + 1);
    let (mut writer, mut cut) = (Writer::new(found.view, next, disk.settings), Cut::new(0));
    for address in refused {
        cut.write(*address, block(*address));
        expected.insert(*address, block(*address));
    }
    block_on(writer.append(array, &cut)).unwrap();
    let view = block_on(writer.checkpoint(array)).unwrap();
    // It refuses if a snapshot's checkpoint is lost.
    _ = block_on(delete_unneeded(array, next, &view));
    let view = block_on(View::open(array, &cache(), DISK, view.position())).unwrap();
    assert_eq!(export(array, &view), (expected, Vec::new()), "{what}, after a reopen");

    for name in before.files(FOLDER).into_iter().filter(|name| found.lost.is_some() && !name.ends_with(".counted")) {
        let kept = array.file(FOLDER, &name).or(array.file(blockpool_block::Folder::GivenUp(DISK), &name));
        assert_eq!(kept, before.file(FOLDER, &name), "{what}: {name} is given up for good");
    }
}

/// Every read that touches it fails, for ever.
fn bad_sector(disk: &Disk, end: Position, name: &str, start: u64) {
    let io = watched(&disk.array, |op| match op {
        FolderOp::Read { file, bytes, .. } | FolderOp::ReadBack { file, bytes, .. } if **file == *name => {
            (bytes.start < start + BLOCK_BYTES as u64 && start < bytes.end).then(|| FolderError::Failed("EIO".into()))
        }
        _ => None,
    });
    let found = block_on(find_end(&io, &cache(), DISK, disk.epoch, disk.base, None)).unwrap();
    assert_eq!((found.view.position(), found.lost), (end, None));
    let (mut expected, (blocks, refused)) = (disk.blocks.clone(), export(&io, &found.view));
    expected.retain(|address, _| !refused.contains(address));
    assert!(blocks == expected && refused.len() <= 8, "{name} at {start}: {refused:?}");
    assert_eq!(block_on(check(&io, &found.view)).unwrap().unreadable_blocks, refused.len() as u64);
}

/// No record names these batches, so the search must read them all.
#[test]
fn salvage_gets_past_a_bad_sector_at_any_place_of_the_last_batches() {
    let mut disk = Disk::new(layered(48), Settings { segment_bytes: 1 << 20, ..Settings::tiny() });
    let positions = [0..2, 1..4, 3..5].map(|range| disk.write(range).position());
    let (segment, mut strict_failures) = (disk.files(".log").pop().unwrap(), 0);
    for bad in 0..13 {
        let io = watched(&disk.array, |op| match op {
            FolderOp::Read { file, bytes, .. } | FolderOp::ReadBack { file, bytes, .. } if *file == segment => {
                (bytes.start / 4096..bytes.end.div_ceil(4096)).contains(&bad).then(|| FolderError::Failed("EIO".into()))
            }
            _ => None,
        });
        strict_failures += u64::from(block_on(find_end(&io, &cache(), DISK, disk.epoch, disk.base, None)).is_err());
        let end = block_on(find_end(&Salvage(&io), &cache(), DISK, disk.epoch, disk.base, None)).unwrap();
        let expected =
            if (10..12).contains(&bad) { (positions[1], vec![segment.clone()]) } else { (positions[2], vec![]) };
        assert_eq!((end.view.position(), end.given_up), expected, "at block {bad}");
    }
    assert_eq!(strict_failures, 13);
    let down = watched(&disk.array, |op| {
        (!matches!(op, FolderOp::ListFiles { .. })).then(|| FolderError::Failed("down".into()))
    });
    assert!(matches!(
        block_on(find_end(&Salvage(&down), &cache(), DISK, disk.epoch, disk.base, None)),
        Err(Error::Array(_))
    ));
}

#[test]
pub fn a_closed_disk_loses_only_the_blocks_that_a_long_run_of_damage_covers() {
    let mut disk =
        Disk::new(layered(600), Settings { codec: Codec::Raw, checkpoint_batches: 4, ..Settings::default() });
    (0..10).for_each(|round| _ = disk.write(round * 60..round * 60 + 60));
    disk.take_over(disk.position());
    disk.write(0..1);
    disk.checkpoint();
    disk.upkeep().unwrap();
    disk.take_over(disk.position());
    for name in disk.array.files(FOLDER) {
        let length = disk.array.file(FOLDER, &name).unwrap().len();
        for (start, run) in (0..length).step_by(60 << 10).flat_map(|start| [(start, 64 << 10), (start, 1 << 20)]) {
            let array = disk.array.fork();
            edit_file(&array, &name, |bytes| bytes[start..length.min(start + run)].fill(0xa5));
            let outcome = judge(&disk, disk.position(), &array, &format!("{name}, {run} bytes at {start}"));
            assert!(outcome.is_at_end && outcome.refused_blocks <= run / BLOCK_BYTES, "{name}, {run} bytes at {start}");
        }
    }
}

fn sweep(disk: &Disk, end: Position) {
    assert!(block_on(check(&disk.array, &disk.find_end(&disk.array).unwrap().view)).unwrap().is_clean());
    let names = disk.array.files(FOLDER);
    let (mut cases, mut losses) = (0, 0);
    let mut try_file = |name: &str, bytes: Option<&[u8]>, what: String| {
        let array = disk.array.fork();
        array.set_file(FOLDER, name, bytes);
        let outcome = judge(disk, end, &array, &format!("{name}, {what}"));
        (cases, losses) = (cases + 1, losses + usize::from(!outcome.is_at_end));
        if name.contains(".map") || name.ends_with(".header") {
            assert!(outcome.is_at_end && outcome.refused_blocks == 0, "{name}, {what}: there is another copy");
        }
        outcome
    };
    for (index, name) in names.iter().enumerate() {
        let bytes = disk.array.file(FOLDER, name).unwrap();
        try_file(name, None, "removed".into());
        try_file(name, disk.array.file(FOLDER, &names[(index + 2) % names.len()]).as_deref(), "mixed up".into());
        for start in (0..bytes.len()).step_by(BLOCK_BYTES) {
            // A file that is only appended to is set back by cutting it.
            try_file(name, Some(&bytes[..start]), format!("cut at {start}"));
            try_file(name, Some(&bytes[..start + 100]), format!("cut after {start}"));

            let mut zeroed = bytes.clone();
            zeroed[start..][..BLOCK_BYTES].fill(0);
            assert!(try_file(name, Some(&zeroed), format!("zeros at {start}")).is_at_end, "headers have second copies");
            bad_sector(disk, end, name, start as u64);
            zeroed[start..bytes.len().min(start + (64 << 10))].fill(0);
            try_file(name, Some(&zeroed), format!("64 KiB of zeros at {start}"));
            for at in [start + 20, start + 90, start + BLOCK_BYTES - 90] {
                let mut flipped = bytes.clone();
                flipped[at] ^= 1;
                let outcome = try_file(name, Some(&flipped), format!("a bit at {at}"));
                assert!(outcome.is_at_end && outcome.refused_blocks <= 1, "{name} at {at}: one bit takes one block");
            }
        }
    }
    for name in disk.files(".map") {
        let array = disk.array.fork();
        array.set_file(FOLDER, &name, None);
        array.set_file(FOLDER, &format!("{name}2"), None);
        assert!(judge(disk, end, &array, &format!("both copies of {name}")).is_at_end);
    }
    println!("{cases} cases, of which {losses} gave an earlier state or none");
    assert!(losses > 0 && losses < cases / 4);
}

#[test]
pub fn an_aged_disk() {
    let disk = aged(Codec::Raw);
    sweep(&disk, disk.position());
}

#[test]
fn an_aged_disk_with_compression() {
    let disk = aged(Codec::Zstd);
    sweep(&disk, disk.position());
}

#[test]
pub fn a_rescued_disk() {
    let (disk, end) = rescued();
    sweep(&disk, end);
}

/// Its records go back with it, so only a position from elsewhere shows this.
#[test]
fn the_whole_folder_set_back_to_each_earlier_moment() {
    let mut disk = Disk::new(layered(48), Settings::tiny());
    let mut copies = Vec::new();
    for _ in 0..30 {
        copies.push((disk.array.fork(), disk.position()));
        disk.scribble();
        disk.upkeep().unwrap();
        disk.record();
    }
    for (copy, position) in copies {
        let end = block_on(find_end(&copy, &cache(), DISK, disk.epoch, disk.base, Some(disk.position()))).unwrap();
        assert_eq!((end.view.position(), end.lost), (position, Some(disk.position())));
        assert_eq!(export(&copy, &end.view), (disk.history[end.view.sequence() as usize].clone(), Vec::new()));
    }
}

#[test]
fn a_run_of_damage_in_small_batches_costs_no_later_batch() {
    let mut disk = Disk::new(layered(64), Settings { codec: Codec::Raw, ..Settings::default() });
    (0..20).for_each(|address| _ = disk.write(address..address + address % 3));
    let segment = disk.files(".log").pop().unwrap();
    disk.take_over(disk.position());
    disk.write(30..31);
    disk.record();
    let length = disk.array.file(FOLDER, &segment).unwrap().len();
    for (start, run) in (0..length).step_by(BLOCK_BYTES).flat_map(|start| [(start, 8 << 10), (start, 64 << 10)]) {
        let array = disk.array.fork();
        edit_file(&array, &segment, |bytes| bytes[start..length.min(start + run)].fill(0));
        let outcome = judge(&disk, disk.position(), &array, &format!("{run} bytes at {start}"));
        assert!(outcome.is_at_end && outcome.refused_blocks <= run / BLOCK_BYTES, "{run} bytes at {start}");
    }
}

#[test]
fn a_segment_that_lacks_only_its_last_header_is_there() {
    for (cut, is_there) in [(BLOCK_BYTES, true), (2 * BLOCK_BYTES, false)] {
        let mut disk = Disk::new(layered(64), Settings { codec: Codec::Raw, ..Settings::default() });
        disk.write(0..8);
        let segment = disk.files(".log").pop().unwrap();
        disk.take_over(disk.position());
        let view = disk.checkpoint();
        edit_file(&disk.array, &segment, |bytes| bytes.truncate(bytes.len() - cut));
        assert_eq!(block_on(has_its_files(&disk.array, &view)), is_there);
    }
}
