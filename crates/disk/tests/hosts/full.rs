//! Cleaning frees space on an array that is nearly full (D6).

use crate::MIB_BLOCKS;
use crate::rig::Rig;
use blockpool_block::{ArrayError, FileName, Folder};
use blockpool_disk::{Command, Request};
use std::time::Duration;

/// The disk never has more than 60 MiB of live data, and so stays far within its slack of 1 GiB.
fn overwrite_on_a_small_array(keeps_some_of_each_round: bool) {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    rig.array.set_capacity(Some(256 << 20));
    let disk = rig.create();
    let client = rig.attach(0, disk);
    for round in 0..40 {
        rig.write(client, 0, 20 * MIB_BLOCKS);
        if keeps_some_of_each_round {
            rig.write(client, (20 + round) * MIB_BLOCKS, MIB_BLOCKS);
        }
        rig.command(0, disk, Command::Drain).unwrap();
    }
    let written = if keeps_some_of_each_round { 60 } else { 20 };
    (0..written).for_each(|mib| rig.assert_written(client, mib * MIB_BLOCKS, MIB_BLOCKS));
}

#[test]
fn a_disk_that_fills_the_array_drops_its_dead_segments() {
    overwrite_on_a_small_array(false);
}

#[test]
fn a_disk_that_fills_the_array_copies_what_is_live_out_of_its_segments() {
    overwrite_on_a_small_array(true);
}

#[test]
fn a_cleaning_whose_commit_meets_a_full_array_needs_only_room_for_the_commit() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    rig.array.set_reserve(0, 0);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    let files = |rig: &Rig| rig.array.files(Folder::Disk(disk));
    let copies = |rig: &Rig| files(rig).into_iter().find(|name| name.ends_with(".data"));
    // No segment dies by itself, and the cleaner starts once the disk has used up its slack.
    for round in 0.. {
        rig.write(client, 0, 31 * MIB_BLOCKS);
        rig.write(client, (32 * MIB_BLOCKS) + round * 16, 16);
        let tag = rig.begin(0, disk, Command::Drain);
        let end = rig.now + Duration::from_secs(2);
        if rig.run_until(|rig| if copies(rig).is_some() { Some(true) } else { (rig.now >= end).then_some(false) }) {
            break;
        }
        rig.finish(tag).unwrap();
    }
    // The array fills up as soon as the job has written its layer.
    let copied = copies(&rig).unwrap();
    rig.run_until(|rig| {
        let is_written = |name: &&FileName| !rig.array.file(Folder::Disk(disk), name).unwrap().is_empty();
        let has_copied = is_written(&&copied);
        let maps: Vec<FileName> =
            files(rig).into_iter().filter(|name| *name > copied && name.contains(".map")).collect();
        (has_copied && maps.iter().filter(is_written).count() == 2).then_some(())
    });
    let used = rig.array.used_bytes();
    rig.array.set_capacity(Some(used));
    rig.run_for(Duration::from_secs(10));
    assert_eq!(rig.array.used_bytes(), used);

    // The commit writes about 600 KiB, and copying again would take 1 MiB more.
    rig.array.set_capacity(Some(used + (768 << 10)));
    rig.run_for(Duration::from_secs(10));
    assert!(rig.array.used_bytes() < used - (256 << 20));
    rig.assert_written(client, 32 * MIB_BLOCKS, 32 * 16);
}

#[test]
fn a_plain_disk_whose_segments_have_filled_the_array_is_still_drained() {
    // Its segments take 384 MiB. They hold six versions of the same blocks, or only new ones.
    for live_mib in [64, 384] {
        let mut rig = Rig::of(2);
        let (disk, capacity) = (rig.create_plain(), 480 << 20);
        rig.array.set_capacity(Some(capacity));
        rig.fail(ArrayError::Refused("not now".into()), |it| it.is_home && it.is_write);
        let client = rig.attach(0, disk);
        (0..384).for_each(|mib| _ = rig.write(client, mib % live_mib * MIB_BLOCKS, MIB_BLOCKS));
        rig.run(10);
        let (drain, began) = (rig.begin(0, disk, Command::Drain), rig.now);
        let mib_at_home = |rig: &Rig| rig.at_home(disk, (0..live_mib).map(|mib| mib * MIB_BLOCKS)) as u64;
        while !rig.finished.contains_key(&drain) {
            // The volume takes its room from the same array.
            let left = capacity - (mib_at_home(&rig) << 20);
            rig.array.set_capacity(Some(left));
            if rig.array.used_bytes() >= left {
                rig.fill_array()
            } else {
                rig.mend_array()
            }
            rig.run_millis(10);
            assert!(rig.now.since(began).as_secs() < 300, "the segments have filled the array");
        }
        assert!(rig.finish(drain).is_ok() && mib_at_home(&rig) == live_mib);
    }
}

#[test]
fn what_a_guest_has_trimmed_is_freed_while_it_stays_idle() {
    let mut rig = Rig::new(3, 1 << 30, 20_000);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    (0..40).for_each(|n| _ = rig.write(client, n * 32 * MIB_BLOCKS, 32 * MIB_BLOCKS));
    rig.command(0, disk, Command::Drain).unwrap();
    rig.ask(client, Request::Zero { offset: 0, length: 1280 << 20 });
    rig.run(60);
    assert!(rig.array.used_bytes() < 1 << 30);
}

#[test]
fn an_idle_disk_gives_up_its_slack_whether_open_or_closed_and_is_then_left_alone() {
    for is_closed in [false, true] {
        let mut rig = Rig::new(3, 1 << 30, 20_000);
        let disk = rig.create();
        let client = rig.attach(0, disk);
        for _ in 0..8 {
            rig.write(client, 0, 4 * MIB_BLOCKS);
            rig.command(0, disk, Command::Drain).unwrap();
        }
        if is_closed {
            rig.disconnect(client);
            rig.command(0, disk, Command::Drain).unwrap();
        }
        let make_room = |rig: &mut Rig| {
            rig.command(0, disk, Command::MakeRoom).unwrap();
            rig.run(10);
            (rig.head(disk), rig.array.files(Folder::Disk(disk)))
        };
        let cleaned = make_room(&mut rig);
        assert!(rig.array.used_bytes() < 7 << 20 && rig.is_closed(disk) == is_closed);
        assert_eq!(make_room(&mut rig), cleaned);
        let reader = rig.connect(1, disk, None);
        rig.assert_written(reader, 0, 4 * MIB_BLOCKS);
    }
}
