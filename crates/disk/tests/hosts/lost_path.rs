//! One host has lost the array, and the others have it.

use crate::faults::io_error;
use crate::guests::{Client, write_of};
use crate::rig::{Rig, incarnation, volume_of};
use blockpool_block::AttachmentChange::{Attach, Detach, HandoverFrom};
use blockpool_block::{DiskId, Folder, Token};
use blockpool_disk::{Command, Reply, Request, Switches};
use std::ops::Range;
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
fn the_pool_reads_images_through_other_hosts() {
    with_lost_owner(|Scene { mut rig, disk, .. }| {
        for (round, within_millis) in [(0, 4000), (1, 100)] {
            for block in round * 64..(round + 1) * 64 {
                let image = volume_of(DiskId(u64::MAX - 1));
                rig.give(0, rig.now, move |disks| disks.read_for_pool(1 << 61 | block, image, block..block + 1));
            }
            rig.run_millis(within_millis);
            assert_eq!(rig.pool_reads.drain(..).filter(Result::is_ok).count(), 64);
        }
        assert!(rig.hosts.iter().flatten().flat_map(|host| host.disks()).all(|status| status.id == disk));
    });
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

/// A copy that is made file by file may miss the newest record, and would take an old one for it (P139).
#[test]
fn helpers_leave_no_old_records() {
    with_lost_owner(|Scene { mut rig, disk, guest, .. }| {
        for block in 2..6 {
            rig.run(12);
            rig.write(guest, block, 1);
        }
        rig.run(12);
        let files = rig.array.files(Folder::Disk(disk));
        let count = |suffix| files.iter().filter(|file| file.ends_with(suffix)).count();
        assert_eq!((count(".counted"), count(".begun")), (1, 0), "{files:?}");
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

#[test]
fn a_vm_that_has_written_more_than_its_hosts_buffers_hold_can_be_migrated() {
    for is_read_only in [false, true] {
        migrate_after_large_writes(is_read_only);
    }
}

fn migrate_after_large_writes(is_read_only: bool) {
    let mut rig = Rig::with_memory(&[16 << 20; 3]);
    let disks = [(); 3].map(|()| rig.create());
    let guests = disks.map(|disk| rig.attach_as(0, disk, Attach));
    guests.iter().for_each(|(guest, _)| _ = rig.write(*guest, 0, 1));
    match is_read_only {
        true => rig.fail(io_error(), |it| it.host == 0 && it.changes_folder),
        false => rig.hang(|it| it.host == 0),
    }
    let heads = disks.map(|disk| rig.head(disk));
    let writes = Vec::from_iter((1..).zip(guests).map(|(n, (guest, _))| rig.submit(guest, write_of(n << 20, 2048))));
    rig.run(600);
    assert_eq!(disks.map(|disk| rig.head(disk)), heads, "a seal has stopped the reads of a VM that stays");

    let (destination, _) = rig.attach_incoming(1, disks[0]);
    rig.run(60);
    assert!(matches!(rig.take_reply(writes[0]), Some(Reply::Written)), "the migration waits for the path");
    rig.change(1, disks[0], HandoverFrom(guests[0].1));
    rig.assert_written(destination, 1 << 20, 2048);
}

#[test]
fn a_lost_path_takes_no_more_room_than_one_that_works() {
    let used_bytes = |is_lost: bool| {
        let (mut rig, disk, guest) = with_guest(Rig::of(2));
        rig.hang(move |it| is_lost && it.host == 0);
        for _ in 0..100 {
            rig.write(guest, 0, 256);
            rig.run(6);
        }
        rig.run(4);
        assert!(rig.outlives_power_cut_and_reopen(disk, 256));
        rig.mend_array();
        rig.run(10);
        rig.array.used_bytes()
    };
    assert!(used_bytes(true) <= used_bytes(false));
}

#[test]
fn a_migration_seals_no_owner_whose_peer_has_lost_its_path_too() {
    let mut rig = Rig::with_memory(&[16 << 20; 3]);
    rig.keeps_blocks = true;
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    let peer = rig.peer(disk);
    rig.attach_incoming(3 - peer, disk);
    rig.hang(|it| it.host == 0);
    rig.write(guest, 0, 1);
    rig.run(20);
    let peer = rig.peer(disk);
    rig.hang(move |it| it.host == 0 || it.host == peer);
    let (head, write) = (rig.head(disk), rig.submit(guest, write_of(1 << 20, 4096)));
    for _ in 0..60 {
        rig.run(1);
        assert!(rig.reads_within(1, guest, 1));
    }
    assert!(matches!(rig.take_reply(write), Some(Reply::Written)) && rig.head(disk) == head);
}

/// A guest on host 0 writes a new block every 2 s. Each must outlive a power cut 10 s later, and the disk must stay.
fn assert_logs_in_time(rig: &mut Rig, disk: DiskId, guest: Client, addrs: Range<u64>) {
    let first = addrs.start;
    for addr in addrs {
        // A write waits only for a change of the head, whose rename is hedged after 2 s.
        assert!(rig.write(guest, addr, 1) < Duration::from_secs(3));
        rig.run(2);
        assert!(addr < first + 4 || rig.outlives_power_cut_and_reopen(disk, addr - 3), "block {} is lost", addr - 4);
    }
    assert_eq!(rig.head(disk).owner(), Some(incarnation(0)));
}

fn with_guest(mut rig: Rig) -> (Rig, DiskId, Client) {
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    rig.write(guest, 0, 1);
    rig.run(10);
    (rig, disk, guest)
}

#[test]
fn one_host_with_a_path_is_enough_whichever_it_is() {
    for (helper, hangs) in (1..6).flat_map(|helper| [(helper, false), (helper, true)]) {
        println!("helper: {helper}, hangs: {hangs}");
        let (mut rig, disk, guest) = with_guest(Rig::of(6));
        match hangs {
            true => rig.hang(move |it| it.host != helper),
            false => rig.fail(io_error(), move |it| it.host != helper),
        }
        assert_logs_in_time(&mut rig, disk, guest, 1..12);
    }
}

#[test]
fn writes_are_logged_in_time_if_only_the_content_of_files_is_out_of_reach() {
    for hangs in [false, true] {
        let (mut rig, disk, guest) = with_guest(Rig::of(3));
        match hangs {
            true => rig.hang(|it| it.host == 0 && it.is_write),
            false => rig.fail(io_error(), |it| it.host == 0 && it.is_write),
        }
        assert_logs_in_time(&mut rig, disk, guest, 1..50);
    }
}

#[test]
fn logging_goes_on_when_helpers_die_or_lose_their_paths() {
    let (mut rig, disk, guest) = with_guest(Rig::of(6));
    rig.hang(|it| it.host <= 2);
    assert_logs_in_time(&mut rig, disk, guest, 1..10);
    rig.kill(3);
    assert_logs_in_time(&mut rig, disk, guest, 10..20);
    rig.hang(|it| it.host != 5);
    assert_logs_in_time(&mut rig, disk, guest, 20..30);
}

/// The stuck request lands when the path is back, long after its copy and the deletes that have followed.
#[test]
fn a_path_may_be_lost_at_any_request_of_a_batch_a_checkpoint_or_a_sweep() {
    for lost_after in 0.. {
        let mut rig = Rig::of(3);
        let disk = rig.create_plain();
        let guest = rig.attach(0, disk);
        rig.write(guest, 0, 1);
        let (ops, end) = (rig.array.ops() + lost_after, rig.now + Duration::from_secs(60));
        if !rig.run_until(|rig| (rig.array.ops() >= ops || rig.now >= end).then_some(rig.now < end)) {
            return assert!(lost_after > 20);
        }
        println!("lost after {lost_after} ops");
        rig.hang(|it| it.host == 0);
        assert_logs_in_time(&mut rig, disk, guest, 1..7);
        rig.run(60);
        rig.mend_array();
        rig.command(0, disk, Command::Drain).unwrap();
        assert!(rig.at_home(disk, 0..7) == 7 && rig.outlives_power_cut_and_reopen(disk, 7));
    }
}

#[test]
fn flushes_without_a_path_keep_the_folder_within_its_bound() {
    for is_plain in [false, true] {
        let mut rig = Rig::of(3);
        let disk = if is_plain { rig.create_plain() } else { rig.create() };
        let guest = rig.attach(0, disk);
        let (switches, seen) = (Switches { durable_flush: true, ..Switches::default() }, rig.head(disk).epoch.number);
        rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
        rig.write(guest, 0, 2048);
        // A plain disk's path is lost amid a write-back.
        rig.hang(|it| it.is_home && it.is_write);
        rig.run(40);
        let head = rig.head(disk);
        rig.hang(|it| it.host == 0);
        // That is 2.4 GiB, and D6 allows a disk 1 GiB of slack.
        for round in 0..300 {
            rig.write(guest, 0, 2048);
            assert!(matches!(rig.ask(guest, Request::Flush), Reply::Written));
            assert!(rig.array.used_bytes() < 3 << 29, "plain: {is_plain}, round: {round}");
        }
        assert!(rig.head(disk) == head && rig.outlives_power_cut_and_reopen(disk, 2048));
    }
}

#[test]
fn the_owner_and_not_its_helper_keeps_the_copy_of_a_record() {
    let (mut rig, disk, guest) = with_guest(Rig::of(3));
    rig.hang(|it| it.host == 0);
    rig.kept_records.clear();
    rig.write(guest, 1, 1);
    rig.run(15);
    assert_eq!(rig.kept_records, [(0, disk, rig.status(0, disk).logged.unwrap())]);
}

/// As after `umount --lazy` and a new mount.
#[test]
fn a_path_is_used_again_although_its_stuck_request_never_returns() {
    let (mut rig, disk, guest) = with_guest(Rig::of(3));
    rig.hang(|it| it.host == 0);
    assert_logs_in_time(&mut rig, disk, guest, 1..10);
    rig.faults.hung.clear();
    rig.mend_array();
    assert_logs_in_time(&mut rig, disk, guest, 10..45);
    let before = rig.sent_bytes;
    rig.write(guest, 1000, 1024);
    rig.run(10);
    assert!(rig.unlogged_blocks(0, disk) == 0 && rig.sent_bytes - before < 5 << 20);
}

#[test]
fn few_requests_stick_to_a_path_that_hangs_for_an_hour() {
    let (mut rig, _, guest) = with_guest(Rig::of(3));
    rig.hang(|it| it.host == 0);
    for _ in 0..600 {
        rig.write(guest, 0, 256);
        rig.run(6);
    }
    assert!(rig.faults.hung.len() <= 10, "{}", rig.faults.hung.len());
}

/// The array's requests for 2 minutes of guests on six hosts. Gives the share of them that helpers have made.
fn share_of_errands(trouble: impl FnOnce(&mut Rig)) -> f64 {
    let mut rig = Rig::of(6);
    let disks = [(); 24].map(|()| rig.create());
    let guests = Vec::from_iter(disks.iter().enumerate().map(|(n, disk)| rig.attach(n % 6, *disk)));
    rig.run(5);
    trouble(&mut rig);
    let before = rig.array_calls;
    for round in 0..24 {
        guests.iter().for_each(|guest| _ = rig.submit(*guest, write_of(round * 64, 64)));
        rig.run(5);
    }
    let share = rig.errands as f64 / (rig.array_calls - before) as f64;
    println!("{} errands among {} requests", rig.errands, rig.array_calls - before);
    share
}

#[test]
fn an_array_that_is_slow_or_full_for_everybody_gets_few_more_requests() {
    assert_eq!(share_of_errands(|_| ()), 0.0);
    assert_eq!(share_of_errands(Rig::fill_array), 0.0);
    for seconds in [3, 10] {
        assert!(share_of_errands(|rig| rig.array_latency = Duration::from_secs(seconds)) < 0.15);
    }
    assert!(share_of_errands(|rig| rig.fail(io_error(), |_| true)) < 0.7);
}

/// As when the array's own link is full: a helper's answer often comes first, although no path is better than another.
#[test]
fn an_array_whose_answers_take_seconds_by_chance_brings_few_detours_and_moves_no_disk() {
    let mut rig = Rig::of(6);
    let disks = [(); 96].map(|()| rig.create());
    let guests = Vec::from_iter(disks.iter().enumerate().map(|(n, disk)| rig.attach(n % 6, *disk)));
    rig.run(5);
    rig.array_jitter = Duration::from_secs(4);
    let before = rig.array_calls;
    for round in 0..12 {
        guests.iter().for_each(|guest| _ = rig.submit(*guest, write_of(round * 16, 16)));
        rig.run(5);
    }
    let share = rig.errands as f64 / (rig.array_calls - before) as f64;
    let owners = disks.map(|disk| rig.head(disk).owner());
    guests.iter().for_each(|guest| rig.disconnect(*guest));
    let mut moved = std::collections::BTreeSet::new();
    for _ in 0..60 {
        rig.run(1);
        let has_moved = |n: &usize| rig.head(disks[*n]).owner().is_some_and(|now| Some(now) != owners[*n]);
        moved.extend((0..disks.len()).filter(has_moved));
    }
    assert!(share < 0.15 && moved.is_empty(), "helpers made {share} of the requests, and {} disks moved", moved.len());
}

/// The age in seconds of the oldest unlogged write of a host whose path alone grows slow, by steps, up to this delay.
fn oldest_write_behind_slow_path(delay: Duration) -> u64 {
    let mut rig = Rig::of(4);
    let disks = [(); 16].map(|()| rig.create());
    let guests = disks.map(|disk| rig.attach(0, disk));
    rig.run(5);
    let mut oldest = 0;
    for second in 0..80 {
        // So their batches begin at different moments.
        guests.iter().take(second as usize + 1).for_each(|guest| _ = rig.write(*guest, second, 1));
        rig.path_delays.insert(0, if second < 20 { Duration::from_millis(600) } else { delay });
        rig.run(1);
        oldest = disks.iter().map(|disk| rig.unlogged_blocks(0, *disk)).fold(oldest, u64::max);
    }
    oldest
}

#[test]
fn a_host_whose_path_alone_takes_three_seconds_or_more_logs_in_time_through_others() {
    for seconds in [3, 6, 1000] {
        assert!(oldest_write_behind_slow_path(Duration::from_secs(seconds)) <= 10, "{seconds} s");
    }
}

#[test]
fn a_host_whose_path_alone_takes_under_three_seconds_logs_in_time() {
    for millis in [700, 1000, 1500, 1900, 2000, 2100, 2500] {
        let oldest = oldest_write_behind_slow_path(Duration::from_millis(millis));
        assert!(oldest <= 10, "{oldest} s behind {millis} ms");
    }
}

#[test]
fn a_lone_disk_logs_in_time_when_its_path_turns_slow_at_once_and_uses_that_path_again_afterwards() {
    let mut rig = Rig::of(4);
    let disk = rig.create();
    let guest = rig.attach(0, disk);
    let mut errands = 0;
    for second in 0..90 {
        match second {
            10 => _ = rig.path_delays.insert(0, Duration::from_millis(1900)),
            50 => _ = rig.path_delays.remove(&0),
            60 => errands = rig.errands,
            _ => {}
        }
        rig.write(guest, second, 1);
        rig.run(1);
        assert!(rig.unlogged_blocks(0, disk) <= 10, "at {second} s");
    }
    assert!(errands > 0 && rig.errands == errands, "{errands} errands became {}", rig.errands);
}

#[test]
fn a_peer_that_is_leaving_or_has_lost_etcd_still_helps() {
    for is_leaving in [false, true] {
        let (mut rig, disk, guest) = with_guest(Rig::of(2));
        rig.fail(io_error(), |it| it.host == 0);
        if is_leaving {
            // With etcd the owner would let it go.
            rig.faults.etcd_calls_left = Some(0);
            rig.leave(1);
        } else {
            rig.faults.without_etcd.push(1);
            rig.set_members([0]);
        }
        rig.run(40);
        assert_logs_in_time(&mut rig, disk, guest, 1..10);
    }
}

#[test]
fn a_sweep_deletes_no_name_that_a_stuck_rename_could_make_again() {
    let (mut rig, disk, guest) = with_guest(Rig::of(3));
    rig.hang(|it| it.host == 0 && it.is_rename);
    let doomed = |rig: &Rig| rig.array.files(Folder::Disk(disk)).iter().filter(|file| file.contains('_')).count();
    for _ in 0..4 {
        rig.write(guest, 0, 1024);
        rig.run(6);
    }
    rig.begin(0, disk, Command::MakeRoom);
    rig.run(10);
    let stuck = rig.faults.hung.len();
    assert!(stuck > 0 && doomed(&rig) == stuck, "{stuck} renames are stuck");
    rig.mend_array();
    rig.run(10);
    assert_eq!(doomed(&rig), 0);
}
