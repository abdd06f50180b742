//! One host has lost the array, and the others have it.

use crate::faults::io_error;
use crate::guests::{Client, write_of};
use crate::rig::Rig;
use blockpool_block::AttachmentChange::{Attach, Detach, HandoverFrom};
use blockpool_block::{DiskId, Folder, Token};
use blockpool_disk::{Command, Reply, Request, Switches};
use std::time::Duration;

struct Scene {
    rig: Rig,
    disk: DiskId,
    guest: Client,
    token: Token,
}

/// A guest on host 0 has one block only on the array and one only in memory. Then a host loses its path.
fn each_scene(host: impl Fn(&Rig, DiskId) -> usize, play: impl Fn(Scene)) {
    for (hangs, is_plain) in [(false, false), (false, true), (true, false), (true, true)] {
        println!("hangs: {hangs}, plain: {is_plain}");
        let mut rig = Rig::of(4);
        let disk = if is_plain { rig.create_plain() } else { rig.create() };
        let earlier = rig.attach(3, disk);
        rig.write(earlier, 0, 1);
        rig.run(60);
        let (guest, token) = rig.attach_as(0, disk, Attach);
        rig.write(guest, 1, 1);
        rig.run(1);
        let host = host(&rig, disk);
        if hangs {
            rig.hang(move |it| it.host == host)
        } else {
            rig.fail(io_error(), move |it| it.host == host)
        }
        play(Scene { rig, disk, guest, token });
    }
}

fn with_lost_owner(play: impl Fn(Scene)) {
    each_scene(|_, _| 0, play);
}

#[test]
fn a_backup_is_served_and_leaves_the_disk_with_its_guest() {
    with_lost_owner(|Scene { mut rig, disk, guest, .. }| {
        let (head, backup) = (rig.head(disk), rig.connect(1, disk, None));
        assert!(rig.reads_within(5, backup, 2));
        for seconds in [25, 25, 60] {
            rig.run(seconds);
            assert!(rig.write(guest, 1000, 1) < Duration::from_millis(10) && rig.reads_within(1, guest, 2));
        }
        assert_eq!(rig.head(disk).owner(), head.owner());
        rig.mend_array();
        rig.run(10);
        assert_eq!(rig.unlogged_blocks(0, disk), 0);
    });
}

#[test]
fn a_vm_can_be_migrated_away() {
    with_lost_owner(|Scene { mut rig, disk, guest, token }| {
        let began = rig.now;
        let (destination, _) = rig.attach_incoming(1, disk);
        assert!(rig.reads_within(3, destination, 2));
        rig.write(guest, 2, 1);
        assert!(rig.now.since(began) < Duration::from_secs(10));
        rig.change(1, disk, HandoverFrom(token));
        rig.write(destination, 3, 1);
        rig.run(10);
        assert!(rig.outlives_power_cut_and_reopen(disk, 4));
    });
}

#[test]
fn a_durable_flush_is_answered_once_a_peer_has_logged_its_writes() {
    with_lost_owner(|Scene { mut rig, disk, guest, .. }| {
        let (switches, seen) = (Switches { durable_flush: true, ..Switches::default() }, rig.head(disk).epoch.number);
        rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
        for addr in 2..5 {
            rig.write(guest, addr, 1);
            assert!(matches!(rig.ask(guest, Request::Flush), Reply::Written));
            assert!(rig.outlives_power_cut_and_reopen(disk, addr + 1));
        }
    });
}

#[test]
fn another_host_logs_the_disk_once_its_guest_has_gone() {
    for is_detached in [false, true] {
        with_lost_owner(|Scene { mut rig, disk, guest, token }| {
            rig.disconnect(guest);
            if is_detached {
                rig.change(1, disk, Detach(token));
            }
            rig.run(20);
            assert!(rig.is_closed(disk) && rig.outlives_power_cut(disk, 2));
        });
    }
}

#[test]
fn a_peer_without_the_array_has_another_host_take_its_orphan() {
    each_scene(Rig::peer, |Scene { mut rig, disk, .. }| {
        rig.kill(0);
        rig.faults.unfenceable.clear();
        rig.run(20);
        assert!(rig.is_closed(disk) && rig.outlives_power_cut(disk, 2));
    });
}

#[test]
fn an_array_that_hangs_for_all_hosts_moves_no_disk() {
    with_lost_owner(|Scene { mut rig, disk, guest, token }| {
        let head = rig.head(disk);
        rig.hang(|_| true);
        rig.disconnect(guest);
        rig.run(30);
        let guest = rig.connect(0, disk, Some(token));
        rig.write(guest, 2, 1);
        rig.assert_written(guest, 1, 2);
        assert_eq!(rig.head(disk), head);
    });
}

#[test]
fn each_write_outlives_a_power_cut_after_ten_seconds_and_the_guest_never_waits() {
    with_lost_owner(|Scene { mut rig, disk, guest, .. }| {
        let head = rig.head(disk);
        rig.faults.etcd_calls_left = Some(0);
        for addr in 2..40 {
            assert!(rig.write(guest, addr, 1) < Duration::from_millis(10));
            rig.run(2);
            assert!(addr < 6 || rig.outlives_power_cut_and_reopen(disk, addr - 3), "block {} is lost", addr - 4);
        }
        assert_eq!(rig.head(disk), head);
        rig.mend_array();
        rig.write(guest, 40, 1);
        rig.run(10);
        assert!(rig.unlogged_blocks(0, disk) == 0 && rig.outlives_power_cut_and_reopen(disk, 41));
    });
}

/// That is longer than a peer's numbers for spare copies last.
#[test]
fn a_guest_that_writes_for_nine_hours_without_a_path_loses_only_its_last_seconds() {
    let mut rig = Rig::of(2);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    rig.write(guest, 0, 1);
    rig.hang(|it| it.host == 0);
    for _ in 0..9 * 3600 / 6 {
        rig.write(guest, 0, 1);
        rig.run(6);
    }
    rig.write(guest, 1, 1);
    rig.run(10);
    assert!(rig.outlives_power_cut_and_reopen(disk, 2));
}

#[test]
fn each_write_outlives_a_power_cut_after_ten_seconds_if_the_owners_mount_is_read_only() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    rig.write(guest, 0, 1);
    rig.fail(io_error(), |it| it.host == 0 && it.changes_folder);
    for addr in 1..20 {
        rig.write(guest, addr, 1);
        rig.run(2);
        assert!(addr < 4 || rig.outlives_power_cut_and_reopen(disk, addr - 3), "block {} is lost", addr - 4);
    }
}

/// A known issue.
#[test]
#[should_panic(expected = "the migration waits for the path")]
fn a_write_that_has_no_room_gets_some_once_a_migration_waits_for_it() {
    let mut rig = Rig::with_memory(&[16 << 20; 3]);
    let disks = [(); 3].map(|()| rig.create());
    let guests = disks.map(|disk| rig.attach_as(0, disk, Attach));
    guests.iter().for_each(|(guest, _)| _ = rig.write(*guest, 0, 1));
    rig.hang(|it| it.host == 0);
    let heads = disks.map(|disk| rig.head(disk));
    let writes = Vec::from_iter((1..).zip(guests).map(|(n, (guest, _))| rig.submit(guest, write_of(n << 20, 2048))));
    rig.run(600);
    assert!(disks.iter().all(|disk| rig.status(0, *disk).throttled.is_some()));
    assert_eq!(disks.map(|disk| rig.head(disk)), heads, "a seal has stopped the reads of a VM that stays");

    let (destination, _) = rig.attach_incoming(1, disks[0]);
    rig.run(60);
    assert!(matches!(rig.take_reply(writes[0]), Some(Reply::Written)), "the migration waits for the path");
    rig.change(1, disks[0], HandoverFrom(guests[0].1));
    rig.assert_written(destination, 1 << 20, 2048);
}

#[test]
fn spare_copies_take_room_only_while_they_are_needed() {
    let mut rig = Rig::of(2);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    rig.write(guest, 0, 256);
    rig.run(10);
    rig.hang(|it| it.host == 0);
    let before = rig.array.used_bytes();
    for _ in 0..100 {
        rig.write(guest, 0, 256);
        rig.run(6);
        assert!(rig.array.used_bytes() < before + (3 << 20), "1 MiB of writes has too many copies");
    }
    rig.run(4);
    assert!(rig.outlives_power_cut_and_reopen(disk, 256));
    let spares =
        |rig: &Rig| rig.array.files(Folder::Disk(disk)).iter().filter(|name| name.get(25..28) == Some("-f9")).count();
    assert_ne!(spares(&rig), 0);
    rig.mend_array();
    rig.run(10);
    assert_eq!(spares(&rig), 0);
}

#[test]
fn a_migration_seals_no_owner_whose_peer_has_lost_its_path_too() {
    let mut rig = Rig::with_memory(&[16 << 20; 3]);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    let peer = rig.peer(disk);
    rig.attach_incoming(3 - peer, disk);
    rig.hang(|it| it.host == 0);
    rig.write(guest, 0, 1);
    rig.run(20);
    let peer = rig.peer(disk);
    rig.hang(move |it| it.host == 0 || it.host == peer);
    rig.submit(guest, write_of(1 << 20, 4096));
    for _ in 0..60 {
        rig.run(1);
        assert!(rig.reads_within(1, guest, 1));
    }
    assert!(rig.status(0, disk).throttled.is_some());
}
