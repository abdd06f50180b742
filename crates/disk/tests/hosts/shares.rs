//! No kind of work waits until another has none left.

use crate::faults::io_error;
use crate::guests::{Client, read_of, write_of};
use crate::rig::{Rig, volume_of};
use blockpool_block::{ArrayError, DiskId};
use blockpool_disk::{Command, Reply, Request, Switches};
use std::time::Duration;

fn with_durable_flush(rig: &mut Rig) -> Client {
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    let (switches, seen) = (Switches { durable_flush: true, ..Switches::default() }, rig.head(disk).epoch.number);
    rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
    guest
}

#[test]
fn guests_that_keep_flushing_leave_their_neighbour_logged_in_time() {
    let mut rig = Rig::new(3, 256 << 20, 1200);
    let guests = [(); 80].map(|()| with_durable_flush(&mut rig));
    let disk = rig.create();
    let neighbour = rig.attach(0, disk);
    let mut open = guests.map(|guest| (rig.submit(guest, write_of(0, 1)), 0));
    for millis in 0..14_000 {
        for (guest, (cookie, count)) in guests.iter().zip(&mut open) {
            if rig.take_reply(*cookie).is_some() {
                *count += 1;
                *cookie = rig.submit(*guest, if *count % 2 == 1 { Request::Flush } else { write_of(*count, 1) });
            }
        }
        if millis == 4000 {
            rig.submit(neighbour, write_of(0, 40));
        }
        rig.run_millis(1);
    }
    assert!(rig.answered(neighbour) == 1 && rig.unlogged_blocks(0, disk) == 0);
    assert!(open.iter().all(|(_, count)| *count > 20), "{open:?}");
}

#[test]
fn a_light_guest_is_answered_and_written_back_beside_a_backlog() {
    let mut rig = Rig::new(3, 1 << 30, 150);
    let [heavy, through, plain] = [rig.create(), rig.create_plain(), rig.create_plain()];
    let guests = [heavy, through, plain].map(|disk| rig.attach(0, disk));
    let durable = with_durable_flush(&mut rig);
    rig.switch_write_through(through, true);
    rig.write(guests[1], 0, 1);
    (0..200).for_each(|mib| _ = rig.write(guests[0], mib * 256, 256));
    rig.run(5);
    let began = rig.now;
    rig.write(durable, 0, 1);
    assert!(matches!(rig.ask(durable, Request::Flush), Reply::Written));
    let waits = [rig.now.since(began), rig.write(guests[1], 1, 1)];
    assert!(waits.iter().all(|wait| *wait < Duration::from_secs(3)), "{waits:?}");
    rig.write(guests[2], 0, 1);
    rig.command(0, plain, Command::Drain).unwrap();
    assert!(rig.at_home(plain, 0..1) == 1 && rig.unlogged_blocks(0, heavy) > 0);
}

/// Host 0 reads so many blocks of an image at once.
fn read_image(rig: &mut Rig, image: u64, blocks: u64) {
    for block in 0..blocks {
        let (tag, image) = (1 << 61 | rig.serial(), volume_of(DiskId(u64::MAX - 1 - image)));
        rig.give(0, rig.now, move |disks| disks.read_for_pool(tag, image, block..block + 1));
    }
}

#[test]
fn more_reads_than_a_helper_holds_all_end_at_the_arrays_pace_and_keep_no_write_unlogged() {
    for hangs in [false, true] {
        let mut rig = Rig::new(3, 256 << 20, 500);
        let disk = rig.create();
        let guest = rig.attach(0, disk);
        if hangs {
            rig.hang(|it| it.host == 0)
        } else {
            rig.fail(io_error(), |it| it.host == 0)
        }
        read_image(&mut rig, 0, 1);
        rig.write(guest, 0, 1);
        rig.run(3);
        let before = rig.array_calls;
        (0..20).for_each(|image| read_image(&mut rig, image, 250));
        rig.run(7);
        assert_eq!(rig.unlogged_blocks(0, disk), 0, "hangs: {hangs}");
        // The array needs 10 s, and a path that fails gets each once more.
        rig.run(if hangs { 5 } else { 15 });
        assert_eq!(rig.pool_reads.iter().filter(|read| read.is_ok()).count(), 5001, "hangs: {hangs}");
        assert!(!hangs || rig.array_calls - before < 5500, "{}", rig.array_calls - before);
    }
}

#[test]
fn a_volume_that_hangs_for_everybody_leaves_the_helper_to_other_disks() {
    let mut rig = Rig::of(2);
    let (sick, sound) = (rig.adopt(1 << 16), rig.create());
    let [reader, writer] = [sick, sound].map(|disk| rig.attach(0, disk));
    rig.hang(move |it| it.disk == Some(sick));
    (0..32).for_each(|mib| _ = rig.submit(reader, read_of(mib * 256, 256)));
    rig.run(1200);
    rig.hang(move |it| it.disk == Some(sick) || it.host == 0);
    rig.write(writer, 0, 1);
    read_image(&mut rig, 0, 1);
    rig.run(10);
    assert!(rig.unlogged_blocks(0, sound) == 0 && rig.pool_reads.len() == 1);
}

#[test]
fn reads_get_no_error_while_one_of_six_helpers_has_the_array() {
    for helper in 1..7 {
        let mut rig = Rig::of(7);
        rig.fail(io_error(), move |it| it.host != helper);
        read_image(&mut rig, 0, 10);
        rig.run(1);
        assert_eq!(rig.pool_reads.iter().filter(|read| read.is_ok()).count(), 10, "helper: {helper}");
    }
}

#[test]
fn a_disk_whose_write_back_keeps_failing_is_cleaned() {
    for capacity in [None, Some(200 << 20)] {
        let mut rig = Rig::new(3, 1 << 30, 20_000);
        let disk = rig.create_plain();
        let guest = rig.attach(0, disk);
        rig.array.set_capacity(capacity);
        rig.fail(ArrayError::Refused("Read-only file system".into()), |it| it.is_home && it.is_write);
        for _ in 0..if capacity.is_some() { 10 } else { 56 } {
            rig.write(guest, 0, 8192);
            rig.run(6);
            // D6 allows 1 GiB of slack.
            assert!(rig.array.used_bytes() < 3 << 29);
        }
        rig.run(30);
        assert!(rig.unlogged_blocks(0, disk) == 0 && rig.at_home(disk, 0..1) == 0, "capacity: {capacity:?}");
    }
}

#[test]
fn a_closed_disk_whose_write_back_fails_gives_up_its_garbage_on_a_full_array() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    let guest = rig.attach(0, disk);
    rig.fail(ArrayError::Refused("Read-only file system".into()), |it| it.is_home && it.is_write);
    for _ in 0..25 {
        rig.write(guest, 0, 2048);
        rig.run(6);
    }
    rig.leave(0);
    rig.run(5);
    rig.list_living_hosts();
    assert!(rig.is_closed(disk) && rig.array.used_bytes() > 200 << 20);
    rig.command(1, disk, Command::MakeRoom).ok();
    assert!(rig.array.used_bytes() < 100 << 20, "{}", rig.array.used_bytes());
}

#[test]
fn fingerprinting_makes_way_once_a_busy_disks_folder_is_beyond_its_bound() {
    let mut rig = Rig::new(3, 256 << 20, 400);
    let disk = rig.adopt(1 << 20);
    let guest = rig.attach(0, disk);
    for mib in 0..1800 {
        rig.write(guest, mib % 64 * 256, 256);
        assert!(rig.array.used_bytes() < 3 << 29, "after {mib} MiB");
    }
    assert_eq!(rig.at_home(disk, 0..1), 1);
}

#[test]
fn a_folder_stays_near_its_bound_while_its_guest_outruns_the_array() {
    let mut rig = Rig::new(3, 256 << 20, 400);
    let disk = rig.create_plain();
    let guest = rig.attach(0, disk);
    let most = (0..3000).map(|mib| (rig.write(guest, mib % 128 * 256, 256), rig.array.used_bytes()).1).max().unwrap();
    println!("{} MiB", most >> 20);
    // D6 allows 1.2 GiB, and the pass that then speeds up takes a while.
    assert!(most < 1800 << 20);
}
