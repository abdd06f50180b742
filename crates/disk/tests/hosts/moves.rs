//! Disks that change hands while their logs are full.

use crate::faults::io_error;
use crate::guests::{Client, read_of};
use crate::rig::{Rig, incarnation};
use blockpool_block::DiskId;
use blockpool_disk::Command;
use std::time::Duration;

/// Leaves the disk with as long a log as the host will take. The array's writes hang from then on.
fn fill(rig: &mut Rig, host: usize, disk: DiskId, blocks: u64) {
    rig.hang(|it| it.is_write);
    let client = start_writing(rig, host, disk, blocks, disk.0 << 22);
    rig.run(600);
    rig.disconnect(client);
}

/// What has hung so far is never answered, so the logs are as long as they were.
fn free_array(rig: &mut Rig) {
    rig.faults.hung.clear();
    rig.mend_array();
}

fn start_writing(rig: &mut Rig, host: usize, disk: DiskId, blocks: u64, first: u64) -> Client {
    let client = rig.start(host, disk);
    rig.scatter(client, (0..blocks).map(|n| first + n * 100));
    client
}

/// Starts the guest on one host after another, from the third on. Gives how many of its writes were answered.
fn hop(rig: &mut Rig, disk: DiskId, restarts: u64, writes: u64, patience_millis: u64) -> usize {
    let stay = |restart: u64| {
        let host = (restart as usize + 2) % rig.hosts.len();
        let client = start_writing(rig, host, disk, writes, restart * writes * 100 + 50);
        rig.run_millis(patience_millis);
        rig.disconnect(client);
        rig.answered(client)
    };
    (0..restarts).map(stay).sum()
}

#[test]
fn a_guest_that_is_restarted_elsewhere_whenever_it_stalls_gets_to_write() {
    let mut rig = Rig::with_memory(&[16 << 20; 3]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 600);
    fill(&mut rig, 1, disk, 2000);
    free_array(&mut rig);
    let answered = hop(&mut rig, disk, 20, 1, 150);
    assert!(answered >= 15, "{answered} of 20 writes were answered");
}

#[test]
fn a_disk_whose_owners_each_log_only_one_batch_catches_up() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    rig.hang(|it| it.is_write);
    assert_eq!(hop(&mut rig, disk, 60, 2, 200), 120);
    free_array(&mut rig);
    hop(&mut rig, disk, 12, 2, 60);
    assert!(rig.unlogged_blocks(1, disk) <= 6, "{} blocks are unlogged", rig.unlogged_blocks(1, disk));
}

#[test]
fn the_guest_of_a_log_that_is_too_long_for_its_new_host_never_stalls_for_long() {
    let mut rig = Rig::with_memory(&[256 << 20, 64 << 20, 256 << 20]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 10_000);
    free_array(&mut rig);
    let client = start_writing(&mut rig, 1, disk, 20_000, 50);
    rig.run_until(|rig| (rig.answered(client) > 0).then_some(()));
    let limit = rig.stats(1).dirty_limit_bytes / 4096;
    assert!(rig.unlogged_blocks(1, disk) > 3 * limit / 2, "the guest had to wait");
    let (mut answered, mut answered_at, mut has_shrunk) = (0, rig.now, false);
    while answered < 20_000 {
        has_shrunk |= rig.unlogged_blocks(1, disk) <= limit;
        rig.run_millis(10);
        assert!(rig.now.since(answered_at) <= Duration::from_secs(1), "the guest stalls after {answered} writes");
        if rig.answered(client) > answered {
            (answered, answered_at) = (rig.answered(client), rig.now);
        }
    }
    assert!(has_shrunk);
}

/// A known issue: a write takes 300 ms to get through, even with no backlog, and the shortest round longer than a stay.
#[test]
#[should_panic(expected = "no write-back ever ends")]
fn a_restarted_guest_gets_through_the_backlog_of_a_write_through_disk() {
    let mut rig = Rig::with_memory(&[64 << 20; 3]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 600);
    rig.switch_write_through(disk, true);
    free_array(&mut rig);
    assert!(hop(&mut rig, disk, 100, 4, 150) > 0, "no write-back ever ends");
}

#[test]
fn a_write_through_disks_backlog_is_written_back_in_many_stays() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 6000);
    rig.switch_write_through(disk, true);
    free_array(&mut rig);
    assert!(hop(&mut rig, disk, 50, 4, 1000) > 0, "no write-back ever ends");
    assert_eq!(rig.at_home(disk, (0..6000).map(|n| (disk.0 << 22) + n * 100)), 6000);
}

#[test]
fn a_drain_ends_although_no_owner_stays_for_a_whole_pass() {
    drain_while_moving(4, 1000);
}

#[test]
fn a_drain_ends_although_each_owner_is_given_more_than_it_writes_back() {
    drain_while_moving(500, 1000);
}

#[test]
fn a_drain_ends_although_no_owner_stays_for_a_whole_round() {
    drain_while_moving(4, 150);
}

#[test]
fn a_drain_ends_although_each_guest_is_stopped_at_its_first_answer() {
    let mut rig = Rig::new(3, 256 << 20, 500);
    let disk = rig.create_plain();
    let client = start_writing(&mut rig, 0, disk, 3000, 0);
    rig.run(1);
    rig.disconnect(client);
    let (drain, began) = (rig.begin(0, disk, Command::Drain), rig.now);
    rig.run_millis(200);
    // With no move, the drain takes 14 s.
    for stay in 1.. {
        let client = start_writing(&mut rig, stay % 3, disk, 4, stay as u64 * 400 + 50);
        rig.run_until(|rig| (rig.answered(client) > 0).then_some(()));
        rig.disconnect(client);
        assert!(rig.now.since(began).as_secs() < 60, "the drain never returns");
        if let Some(drained) = rig.finished.remove(&drain) {
            println!("{stay} stays in {:?}", rig.now.since(began));
            drained.unwrap();
            return assert_eq!(rig.at_home(disk, (0..3000).map(|n| n * 100)), 3000);
        }
    }
}

fn drain_while_moving(writes_per_stay: u64, stay_millis: u64) {
    let mut rig = Rig::new(3, 256 << 20, 500);
    let disk = rig.create_plain();
    let client = start_writing(&mut rig, 0, disk, 3000, 0);
    rig.run(1);
    rig.disconnect(client);
    let drain = rig.begin(0, disk, Command::Drain);
    rig.run_millis(200);
    // With no move, the drain takes 14 s.
    for stay in 1..(60_000 / stay_millis) as usize {
        let client = start_writing(&mut rig, stay % 3, disk, writes_per_stay, stay as u64 * writes_per_stay * 100 + 50);
        let end = rig.now + Duration::from_millis(stay_millis);
        rig.run_until(|rig| (rig.now >= end || rig.finished.contains_key(&drain)).then_some(()));
        if let Some(drained) = rig.finished.remove(&drain) {
            drained.unwrap();
            return assert_eq!(rig.at_home(disk, (0..3000).map(|n| n * 100)), 3000);
        }
        rig.disconnect(client);
    }
    panic!("the drain never returns");
}

#[test]
fn a_restarted_guest_does_not_keep_a_slow_takeover_from_ending() {
    let mut rig = Rig::with_memory(&[64 << 20; 6]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 10);
    rig.array_latency = Duration::from_secs(5);
    hop(&mut rig, disk, 12, 1, 3000);
    let client = start_writing(&mut rig, 1, disk, 1, 50);
    rig.run(20);
    assert_eq!(rig.answered(client), 1);
}

/// An attach that is given up within its first look begins no takeover. Each of these outlasts that look.
#[test]
fn a_slow_takeover_ends_while_its_guest_is_still_being_restarted() {
    let mut rig = Rig::with_memory(&[64 << 20; 6]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 10);
    rig.array_latency = Duration::from_secs(5);
    let before = rig.head(disk).owner();
    assert_eq!(hop(&mut rig, disk, 4, 1, 6000), 0);
    assert_ne!(rig.head(disk).owner(), before);
}

#[test]
fn a_long_log_that_cannot_be_logged_does_not_stop_its_new_hosts_other_writers() {
    let mut rig = Rig::with_memory(&[256 << 20, 64 << 20, 256 << 20]);
    let (stuck, other) = (rig.create_plain(), rig.create_plain());
    fill(&mut rig, 0, stuck, 6_000);
    rig.fail(io_error(), move |it| it.is_write && it.disk == Some(stuck));
    for disk in [stuck, other] {
        let client = start_writing(&mut rig, 1, disk, 1, 50);
        rig.run(1);
        assert_eq!(rig.answered(client), 1);
    }
}

#[test]
fn a_log_that_does_not_fit_its_new_host_goes_through_the_array_although_a_neighbour_hangs() {
    let mut rig = Rig::with_memory(&[256 << 20, 256 << 20, 16 << 20]);
    let (large, hung) = (rig.create_plain(), rig.create_plain());
    rig.cut_off([2]);
    rig.run(10);
    fill(&mut rig, 0, large, 10_000);
    rig.cut_off([]);
    rig.faults.hung.clear();
    rig.hang(move |it| it.is_write && it.disk == Some(hung));
    let clients = [hung, large].map(|disk| start_writing(&mut rig, 2, disk, 1, 50));
    rig.run(10);
    assert_eq!(clients.map(|client| rig.answered(client)), [1, 1]);
    (0..10_000).step_by(999).for_each(|n| rig.assert_written(clients[1], (large.0 << 22) + n * 100, 1));
}

#[test]
fn writes_go_on_while_the_only_peer_holds_a_copy_beyond_its_limit() {
    let mut rig = Rig::with_memory(&[256 << 20, 256 << 20, 64 << 20]);
    rig.cut_off([2]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 10_000);
    rig.cut_off([1]);
    let client = rig.start(0, disk);
    rig.run(5);
    rig.scatter(client, (0..1500).map(|n| n * 100 + 50));
    rig.run(5);
    assert!(rig.answered(client) > 0 && rig.stats(2).inherited_bytes > 32 << 20);
    rig.mend_array();
    rig.run(5);
    assert_eq!(rig.answered(client), 1500);
}

#[test]
fn all_writes_are_answered_before_the_only_peers_copy_is_back_within_its_limit() {
    let mut rig = Rig::with_memory(&[256 << 20, 256 << 20, 64 << 20]);
    rig.cut_off([2]);
    let disk = rig.create_plain();
    fill(&mut rig, 0, disk, 10_000);
    rig.cut_off([1]);
    let client = rig.start(0, disk);
    rig.run(5);
    rig.mend_array();
    rig.scatter(client, (0..1500).map(|n| n * 100 + 50));
    rig.run_until(|rig| (rig.answered(client) == 1500 || rig.stats(2).inherited_bytes <= 32 << 20).then_some(()));
    assert_eq!(rig.answered(client), 1500, "writes wait for the copy to shrink");
}

#[test]
fn a_log_that_passes_through_a_host_is_no_chance_for_its_slowed_writers() {
    let mut rig = Rig::with_memory(&[256 << 20, 64 << 20, 256 << 20, 256 << 20]);
    let (passing, resident) = (rig.create_plain(), rig.create_plain());
    fill(&mut rig, 0, passing, 2000);
    let writer = start_writing(&mut rig, 1, resident, 10_000, 7);
    rig.run(1);
    let before = rig.answered(writer);
    for host in [1, 2] {
        start_writing(&mut rig, host, passing, 1, 50);
        rig.run(1);
        assert_eq!(rig.head(passing).owner(), Some(incarnation(host)));
    }
    assert!(rig.answered(writer) < before + 400, "{} more writes were answered", rig.answered(writer) - before);
}

#[test]
fn a_drain_does_not_hurry_the_logging_of_later_writes() {
    let mut rig = Rig::of(2);
    let disk = rig.create_plain();
    rig.hang(|it| it.is_home && it.is_write);
    let client = start_writing(&mut rig, 0, disk, 1, 0);
    rig.run_millis(300);
    rig.begin(0, disk, Command::Drain);
    rig.run_millis(300);
    for n in 1..10 {
        rig.write(client, n * 100, 1);
        rig.run_millis(100);
    }
    assert_eq!(rig.stats(0).blocks_logged, 1);
}

#[test]
fn a_takeover_on_a_very_slow_array_ends_although_another_host_waits_to_read() {
    let mut rig = Rig::with_memory(&[256 << 20, 48 << 20, 48 << 20]);
    let disk = rig.create_plain();
    rig.hang(|it| it.is_home && it.is_write);
    let client = start_writing(&mut rig, 0, disk, 30_000, 0);
    rig.run(120);
    assert_eq!((rig.answered(client), rig.unlogged_blocks(0, disk)), (30_000, 0));
    rig.array_latency = Duration::from_secs(4);
    rig.kill(0);
    let (writer, reader) = (start_writing(&mut rig, 1, disk, 1, 50), rig.connect(2, disk, None));
    rig.submit(reader, read_of(0, 1));
    rig.run(600);
    assert_eq!([writer, reader].map(|client| rig.answered(client)), [1, 1]);
}

#[test]
fn a_dead_hosts_disks_are_served_although_their_copies_fill_the_new_owners_link() {
    let mut rig = Rig::with_memory(&[2 << 30; 4]);
    let disks = [(); 32].map(|()| rig.create_plain());
    rig.hang(|it| it.is_write);
    disks.into_iter().for_each(|disk| _ = start_writing(&mut rig, 0, disk, 2000, disk.0 << 20));
    rig.run(5);
    rig.faults.slow_link = Some((1, rig.now));
    rig.kill(0);
    free_array(&mut rig);
    let clients = disks.map(|disk| start_writing(&mut rig, 1, disk, 1, 5));
    rig.run(120);
    assert_eq!(clients.map(|client| rig.answered(client)), [1; 32]);
}

#[test]
fn a_disk_is_taken_from_a_host_that_cannot_write_or_flush_it() {
    for (of_flush, memory_bytes) in [(false, 256 << 20), (true, 8 << 20)] {
        let mut rig = Rig::with_memory(&[256 << 20, memory_bytes, 256 << 20]);
        rig.cut_off([1]);
        let disk = rig.create_plain();
        fill(&mut rig, 0, disk, 6000);
        rig.cut_off([]);
        rig.kill(0);
        rig.faults.hung.clear();
        rig.fail(io_error(), move |it| it.host == 1 && if of_flush { it.is_flush } else { it.is_write });
        let first = start_writing(&mut rig, 1, disk, 1, 50);
        rig.run(60);
        rig.disconnect(first);
        let restarted = start_writing(&mut rig, 2, disk, 1, 50);
        rig.run(60);
        assert_eq!((rig.answered(restarted), rig.unlogged_blocks(2, disk)), (1, 0));
    }
}
