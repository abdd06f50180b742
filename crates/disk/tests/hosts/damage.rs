//! Reopens and reverts on a folder that is damaged.

use crate::faults::io_error;
use crate::guests::Client;
use crate::rig::{Rig, incarnation};
use blockpool_block::{BLOCK_BYTES, DiskId, FileName, Folder};
use blockpool_disk::{Command, CommandError, Outcome, Prospect, Trouble};
use blockpool_store::Change;
use std::time::Duration;

fn last_segment(rig: &Rig, disk: DiskId) -> FileName {
    rig.array.files(Folder::Disk(disk)).into_iter().rfind(|name| name.ends_with(".log")).unwrap()
}

fn blocks_in(rig: &Rig, disk: DiskId, file: &str) -> u64 {
    (rig.array.file(Folder::Disk(disk), file).unwrap().len() / BLOCK_BYTES) as u64
}

/// Blocks 0 to 3 are in a batch that is recorded, and 4 to 7 in one that is not. Only the host that is given lives.
fn orphan() -> (Rig, DiskId, usize) {
    let mut rig = Rig::new(3, 64 << 20, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.write(client, 4, 4);
    // The peer has just got the mark, and the owner has yet to hear that.
    let peer = rig.peer(disk);
    rig.run_until(|rig| (rig.unlogged_blocks(peer, disk) == 0).then_some(()));
    (rig.hosts[0], rig.hosts[peer]) = (None, None);
    rig.list_living_hosts();
    (rig, disk, 3 - peer)
}

fn reopen(rig: &mut Rig, host: usize, disk: DiskId) -> Prospect {
    let Outcome::Prospect(prospect) = rig.command(host, disk, Command::Survey).unwrap() else { unreachable!() };
    rig.command(host, disk, Command::Reopen(prospect.clone())).unwrap();
    *prospect
}

#[test]
fn a_reopen_gets_past_a_bad_sector_anywhere_in_the_last_segment() {
    // Each batch is a header, four blocks and the header again.
    for bad in 0..12 {
        let (mut rig, disk, host) = orphan();
        let segment = last_segment(&rig, disk);
        assert_eq!(blocks_in(&rig, disk, &segment), 12);
        rig.faults.bad_sectors.push((segment.clone(), bad));
        let prospect = reopen(&mut rig, host, disk);
        let (is_in_first, is_in_second) = ((1..5).contains(&bad), (7..11).contains(&bad));
        assert_eq!((prospect.lost, prospect.unreadable_blocks), (None, u64::from(is_in_first)), "at {bad}");
        assert_eq!(rig.array.files(Folder::GivenUp(disk)).contains(&segment), is_in_second, "at {bad}");
        assert!(prospect.is_salvaged || !is_in_second, "at {bad}");

        let client = rig.attach(host, disk);
        let kept = if is_in_second { 0..4 } else { 0..8 };
        kept.filter(|block| !is_in_first || block + 1 != bad).for_each(|block| rig.assert_written(client, block, 1));
    }
}

#[test]
fn a_reopen_gives_up_nothing_for_a_read_that_fails_only_for_a_moment() {
    let (mut rig, disk, host) = orphan();
    rig.faults.bad_sectors.push((last_segment(&rig, disk), 8));
    let tag = rig.begin(host, disk, Command::Survey);
    rig.run_for(Duration::from_millis(200));
    rig.faults.bad_sectors.clear();
    assert_eq!(rig.finish(tag).unwrap(), rig.command(host, disk, Command::Survey).unwrap());
}

#[test]
fn a_guest_goes_on_behind_a_batch_whose_last_block_and_header_are_bad() {
    let mut rig = Rig::new(3, 64 << 20, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    rig.run(10);
    let segment = last_segment(&rig, disk);
    let end = blocks_in(&rig, disk, &segment);
    rig.faults.bad_sectors.extend([(segment.clone(), end - 2), (segment, end - 1)]);
    rig.write(client, 10, 4);
    rig.run(30);
    assert_eq!((rig.status(0, disk).trouble, rig.unlogged_blocks(0, disk)), (None, 0));
    rig.assert_written(client, 0, 3);
    rig.assert_written(client, 10, 4);
}

#[test]
fn a_segment_that_is_lost_ten_seconds_after_its_batch_is_not_taken_for_the_end() {
    let mut rig = Rig::new(3, 64 << 20, 20_000);
    let disk = rig.create();
    let (client, before) = (rig.attach(0, disk), last_segment(&rig, disk));
    rig.write(client, 0, 4);
    let segment = rig.run_until(|rig| Some(last_segment(rig, disk)).filter(|last| *last != before));
    rig.run_for(Duration::from_secs(10));
    rig.array.set_file(Folder::Disk(disk), &segment, None);
    let Outcome::Prospect(prospect) = rig.command(1, disk, Command::Survey).unwrap() else { unreachable!() };
    assert!(prospect.lost.is_some());
}

/// Also gives the files that hold the snapshot's checkpoint. The disk itself doesn't need them.
pub fn with_snapshot() -> (Rig, DiskId, Client, Vec<FileName>) {
    let mut rig = Rig::new(3, 64 << 20, 20_000);
    let disk = rig.create();
    rig.command(
        0,
        disk,
        Command::Alter { change: Change::Snapshot { name: "then".into(), id: 1, unix_seconds: 0 }, seen: 1 },
    )
    .unwrap();
    let files = rig.array.files(Folder::Disk(disk));
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.command(
        0,
        disk,
        Command::Alter { change: Change::Snapshot { name: "now".into(), id: 2, unix_seconds: 0 }, seen: 1 },
    )
    .unwrap();
    (rig, disk, client, files)
}

fn revert(rig: &Rig, disk: DiskId) -> Command {
    Command::Alter { change: Change::Revert { name: "then".into() }, seen: rig.head(disk).attachments_since }
}

#[test]
fn a_revert_to_a_snapshot_that_cant_be_opened_fails_and_changes_nothing() {
    for is_gone in [true, false] {
        let (mut rig, disk, client, files) = with_snapshot();
        for file in files {
            match is_gone {
                true => rig.array.set_file(Folder::Disk(disk), &file, None),
                false => rig.faults.bad_sectors.extend((0..8).map(|block| (file.clone(), block))),
            }
        }
        let head = rig.head(disk);
        let Err(CommandError::Invalid(why)) = rig.command(0, disk, revert(&rig, disk)) else {
            panic!("it was not refused")
        };
        assert!(why.starts_with("the snapshot \"then\" can't be opened: "), "{why}");
        assert_eq!(rig.head(disk), head);
        rig.write(client, 4, 4);
        rig.command(0, disk, Command::Drain).unwrap();
        rig.assert_written(client, 0, 8);
    }
}

#[test]
fn a_revert_whose_snapshot_is_lost_meanwhile_ends_and_leaves_the_content() {
    let (mut rig, disk, _, files) = with_snapshot();
    let tag = rig.begin(0, disk, revert(&rig, disk));
    rig.run_until(|rig| rig.head(disk).attachments.is_empty().then_some(()));
    files.iter().for_each(|file| rig.array.set_file(Folder::Disk(disk), file, None));
    assert!(matches!(rig.finish(tag), Err(CommandError::Waits(Trouble::Damaged(_)))));
    let client = rig.attach(0, disk);
    rig.write(client, 4, 4);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.assert_written(client, 0, 8);
}

/// Whether a reopen after a power cut says so if the disk's last segments are gone.
fn loss_is_reported(rig: &Rig, disk: DiskId, kept: &FileName) -> bool {
    let mut rig = rig.after_power_cut();
    let later = rig.array.files(Folder::Disk(disk)).into_iter().filter(|name| name.ends_with(".log") && name > kept);
    later.for_each(|name| rig.array.set_file(Folder::Disk(disk), &name, None));
    match rig.command(0, disk, Command::Survey) {
        Ok(Outcome::Prospect(prospect)) => prospect.lost.is_some() || prospect.unreadable_blocks > 0,
        refusal => matches!(refusal, Err(CommandError::Waits(Trouble::Damaged(_)))),
    }
}

#[test]
fn the_last_segments_of_a_busy_disk_are_not_lost_without_a_word() {
    // The second load fills the host's buffers.
    for blocks in [1, 1000] {
        let mut rig = Rig::new(2, 16 << 20, 200);
        let disk = rig.create();
        let (client, before) = (rig.attach(0, disk), last_segment(&rig, disk));
        rig.faults.etcd_calls_left = Some(0);
        for step in 0..100 {
            rig.submit(client, crate::guests::write_of(step * blocks, blocks));
            rig.run_millis(100);
        }
        assert!(loss_is_reported(&rig, disk, &before), "{blocks} blocks at a time");
    }
}

#[test]
fn what_a_flush_has_confirmed_is_not_lost_without_a_word() {
    for (durable_flush, moves) in [(false, false), (true, false), (true, true)] {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let switches = blockpool_disk::Switches { durable_flush, write_through: !durable_flush, auto_reset: false };
        rig.command(0, disk, Command::Switch { switches, seen: 1 }).unwrap();
        let (mut client, before) = (rig.attach(0, disk), last_segment(&rig, disk));
        rig.write(client, 0, 4);
        if moves {
            rig.run(6);
            client = rig.attach(1, disk);
        }
        rig.faults.etcd_calls_left = Some(0);
        if durable_flush {
            rig.ask(client, blockpool_disk::Request::Flush);
        }
        assert!(loss_is_reported(&rig, disk, &before));
    }
}

/// Two surveys that have used the same path are one host's view (R28).
#[test]
fn a_survey_names_the_hosts_whose_paths_it_has_used() {
    let mut rig = Rig::of(2);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    rig.command(0, disk, Command::Drain).unwrap();
    let survey = |rig: &mut Rig| match rig.command(0, disk, Command::Survey) {
        Ok(Outcome::Prospect(prospect)) => prospect,
        other => panic!("{other:?}"),
    };
    let own = survey(&mut rig);
    assert_eq!(own.helpers, []);
    rig.fail(io_error(), |it| it.host == 0);
    let helped = survey(&mut rig);
    assert_eq!(helped.helpers, [incarnation(1)]);
    assert!(helped.agrees_with(&own));
    rig.mend_array();
    rig.run(60);
    survey(&mut rig);
    rig.run(1);
    assert_eq!(survey(&mut rig).helpers, []);
}
