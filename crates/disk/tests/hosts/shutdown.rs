//! Hosts are stopped in good order, while etcd stops too or a former owner can't be fenced (S9, D7).

use crate::guests::{Client, read_of};
use crate::rig::Rig;
use crate::show;
use blockpool_block::{AttachmentChange, DiskId, Folder};
use blockpool_disk::{Command, Trouble};
use std::ops::Range;
use std::time::Duration;

const BLOCKS: u64 = 20;

fn slow_rig(hosts: usize) -> Rig {
    let mut rig = Rig::with_memory(&vec![64 << 20; hosts]);
    rig.faults.network = Some(Box::new(|_, _, now| now + Duration::from_millis(10)));
    rig.array_latency = Duration::from_millis(30);
    rig
}

/// Returns once the writes are acknowledged.
fn write_on(rig: &mut Rig, host: usize, disk: DiskId, blocks: Range<u64>) -> Client {
    let client = rig.start(host, disk);
    assert!(rig.write(client, blocks.start, blocks.end - blocks.start) < Duration::from_secs(10));
    client
}

/// A guest on host 0 has unlogged writes, and etcd has just stopped.
fn without_etcd() -> (Rig, DiskId, Client) {
    let mut rig = slow_rig(2);
    let disk = rig.create_plain();
    let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.faults.etcd_calls_left = Some(0);
    (rig, disk, client)
}

#[test]
fn nothing_is_lost_and_every_host_ends_wherever_in_a_shutdown_etcd_stops() {
    for (millis_between, calls) in [0, 50, 300, 8000].into_iter().flat_map(|it| (0..30).map(move |calls| (it, calls))) {
        let mut rig = slow_rig(4);
        let disks = [(); 4].map(|()| rig.create_plain());
        let clients = [0, 1, 2, 3].map(|host| write_on(&mut rig, host, disks[host], 0..BLOCKS));
        rig.faults.etcd_calls_left = Some(calls);
        for (host, client) in clients.into_iter().enumerate() {
            rig.disconnect(client);
            rig.leave(host);
            rig.run_millis(millis_between);
        }
        rig.run(15);
        let scene = format!("{millis_between} ms apart, with etcd lost at call {calls}");
        assert_eq!(rig.left.len(), 4, "only {:?} have ended, {scene}", rig.left);
        assert!(disks.iter().all(|disk| rig.outlives_power_cut(*disk, BLOCKS)), "{scene}");
    }
}

#[test]
fn without_etcd_or_the_array_a_peer_stays_for_as_long_as_a_guest_uses_it() {
    for lacks_array in [false, true] {
        let (mut rig, _, client) = without_etcd();
        if lacks_array {
            rig.faults.etcd_calls_left = None;
            rig.hang(|_| true);
        }
        rig.leave(1);
        rig.run(60);
        assert!(rig.write(client, 1, 1) < Duration::from_secs(1) && rig.left.is_empty());
        rig.mend_array();
        rig.disconnect(client);
        rig.run(15);
        assert_eq!(rig.left, [1]);
    }
}

#[test]
fn without_etcd_no_host_ends_that_holds_an_unlogged_write() {
    let (mut rig, disk, _) = without_etcd();
    rig.hang(|it| it.is_write);
    (0..2).for_each(|host| rig.leave(host));
    rig.run(60);
    assert_eq!(rig.left, []);
    rig.mend_array();
    rig.run(15);
    assert!(rig.left.len() == 2 && rig.outlives_power_cut(disk, BLOCKS));
}

#[test]
fn a_drain_closes_a_disk_whose_stopped_guest_has_left_a_write_that_waits_for_a_peer() {
    for seconds_before in [0, 60] {
        let mut rig = slow_rig(2);
        let disk = rig.create_plain();
        let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
        rig.run(seconds_before);
        rig.cut_off([1]);
        rig.scatter(client, [BLOCKS]);
        rig.run_millis(10);
        rig.set_members([0]);
        rig.disconnect(client);
        let began = rig.now;
        rig.command(0, disk, Command::Drain).unwrap();
        assert!(rig.now.since(began).as_secs() < 30 && rig.is_closed(disk) && rig.outlives_power_cut(disk, BLOCKS));
    }
}

/// Host 0 has died and can't be fenced. Host 1 serves its disk, and has just acknowledged writes.
fn disk_beside_dead_host(hosts: usize) -> (Rig, DiskId, Client) {
    let mut rig = slow_rig(hosts);
    let disk = rig.create_plain();
    write_on(&mut rig, 0, disk, 0..1);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.kill(0);
    let client = write_on(&mut rig, 1, disk, 1..2);
    rig.run(10);
    rig.write(client, 2, BLOCKS - 2);
    (rig, disk, client)
}

#[test]
fn a_shutdown_beside_a_dead_host_ends_and_needs_no_reopen() {
    for order in [&[1, 2][..], &[2, 1], &[1, 2, 3], &[3, 2, 1], &[2, 1, 3]] {
        for millis_between in [0, 10, 50, 200, 3000] {
            let (mut rig, disk, client) = disk_beside_dead_host(order.len() + 1);
            // This write is on its way to the peer.
            rig.scatter(client, [BLOCKS]);
            rig.run_millis(10);
            for host in order {
                rig.leave(*host);
                rig.run_millis(millis_between);
            }
            rig.run(15);
            let scene = format!("{order:?}, {millis_between} ms apart");
            assert_eq!(rig.left.len(), order.len(), "only {:?} have ended: {scene}", rig.left);
            assert!(rig.outlives_power_cut(disk, BLOCKS + rig.answered(client) as u64 - 2), "{scene}");
        }
    }
}

#[test]
fn either_of_the_last_two_hosts_can_be_restarted_beside_a_dead_one() {
    for host in [1, 2] {
        let (mut rig, disk, _) = disk_beside_dead_host(3);
        rig.leave(host);
        rig.run(5);
        assert!(rig.left == [host] && rig.outlives_power_cut_and_reopen(disk, BLOCKS), "host {host}");
        assert!(rig.outlives_power_cut(disk, BLOCKS), "host {host}");
    }
}

#[test]
fn a_write_that_a_dead_peer_never_answers_keeps_no_host_beside_a_dead_owner() {
    let (mut rig, disk, client) = disk_beside_dead_host(3);
    rig.cut_off([2]);
    rig.scatter(client, [BLOCKS]);
    rig.run_millis(10);
    rig.leave(1);
    rig.run(10);
    assert!(rig.left == [1] && rig.outlives_power_cut(disk, BLOCKS));
}

#[test]
fn a_shutdown_keeps_the_writes_of_a_disk_that_was_moving_as_etcd_stopped() {
    for (hosts, calls) in [2, 3].into_iter().flat_map(|hosts| (0..8).map(move |calls| (hosts, calls))) {
        for crashed in std::iter::once(None).chain((0..hosts).map(Some)) {
            let mut rig = slow_rig(hosts);
            let disk = rig.create_plain();
            let source = rig.attach(0, disk);
            let (target, token) = rig.attach_incoming(1, disk);
            rig.write(source, 0, BLOCKS);
            rig.begin_change(1, disk, AttachmentChange::HandoverTo(token));
            rig.scatter(target, [0]);
            rig.faults.etcd_calls_left = Some(calls);
            rig.run(1);
            rig.faults.etcd_calls_left = Some(0);
            crashed.into_iter().for_each(|host| rig.hosts[host] = None);
            (0..hosts).for_each(|host| rig.leave(host));
            rig.run(15);
            let scene = format!("{hosts} hosts, etcd lost at call {calls}, a crash of {crashed:?}");
            assert_eq!(rig.left.len() + crashed.iter().len(), hosts, "only {:?} have ended: {scene}", rig.left);
            assert!(rig.outlives_power_cut(disk, BLOCKS), "the moving disk's writes are lost: {scene}");
        }
    }
}

#[test]
fn a_peer_that_has_rescued_its_log_in_a_partition_lets_no_later_write_be_acknowledged() {
    let (mut rig, disk, guest) = without_etcd();
    rig.cut_off([0]);
    rig.give(1, rig.now, blockpool_disk::Disks::handle_linger);
    rig.run(15);
    assert!(rig.outlives_power_cut(disk, BLOCKS));
    rig.cut_off([]);
    rig.scatter(guest, [BLOCKS]);
    rig.run(10);
    assert_eq!(rig.answered(guest), 1, "a write is acknowledged that the rescue lacks");
    rig.faults.etcd_calls_left = None;
    rig.leave(1);
    rig.run(30);
    assert!(rig.left == [1] && rig.outlives_power_cut_and_reopen(disk, BLOCKS - 1 + rig.answered(guest) as u64));
}

#[test]
fn hosts_end_that_were_exchanging_disks_as_etcd_stopped() {
    for (hosts, calls) in [2, 3].into_iter().flat_map(|hosts| (0..24).map(move |calls| (hosts, calls))) {
        let mut rig = slow_rig(hosts);
        let disks = Vec::from_iter((0..hosts).map(|_| rig.create_plain()));
        (0..hosts).for_each(|host| _ = write_on(&mut rig, host, disks[host], 0..BLOCKS));
        (0..hosts).for_each(|host| _ = rig.start(host, disks[(host + 1) % hosts]));
        rig.faults.etcd_calls_left = Some(calls);
        rig.run(1);
        rig.faults.etcd_calls_left = Some(0);
        (0..hosts).for_each(|host| rig.leave(host));
        rig.run(8);
        let scene = format!("of {hosts}, with etcd lost at call {calls}");
        assert_eq!(rig.left.len(), hosts, "only {:?} have ended, {scene}", rig.left);
        assert!(disks.iter().all(|disk| rig.outlives_power_cut(*disk, BLOCKS)), "{scene}");
    }
}

/// Host 0 has died with unlogged writes after etcd stopped, so nobody has taken its disk over.
fn shutdown_of_the_last_copy(prepare: impl Fn(&mut Rig)) -> (Rig, DiskId) {
    let (mut rig, disk, _) = without_etcd();
    rig.hosts[0] = None;
    prepare(&mut rig);
    rig.leave(1);
    rig.run(30);
    (rig, disk)
}

#[test]
fn rescued_writes_outlive_a_power_cut_or_a_crash_at_any_moment_of_the_next_takeover() {
    let (old, disk) = shutdown_of_the_last_copy(|_| ());
    assert!(old.left == [1] && old.outlives_power_cut(disk, BLOCKS));
    for millis in (0..200).step_by(4) {
        let mut rig = old.restarted(4);
        rig.start(0, disk);
        rig.run_millis(millis);
        assert!(rig.outlives_power_cut_and_reopen(disk, BLOCKS), "a power cut after {millis} ms");
        rig.kill(0);
        let client = rig.start(3, disk);
        assert!(rig.reads_within(15, client, BLOCKS), "a crash after {millis} ms");
    }
}

#[test]
fn the_last_copy_stays_until_it_can_be_saved() {
    let (mut rig, disk) = shutdown_of_the_last_copy(Rig::fill_array);
    assert_eq!(rig.left, []);
    rig.mend_array();
    // A retry comes within 2 s.
    rig.run(3);
    assert!(rig.left == [1] && rig.outlives_power_cut(disk, BLOCKS));
}

#[test]
fn a_disk_whose_only_rescue_has_lost_a_file_waits_and_says_so() {
    let (old, disk) = shutdown_of_the_last_copy(|_| ());
    let (mut rig, folder) = (old.after_power_cut(), Folder::Disk(disk));
    rig.array.set_file(folder, rig.array.files(folder).iter().find(|it| it.ends_with(".data")).unwrap(), None);
    let client = rig.start(0, disk);
    rig.scatter(client, [0]);
    rig.run(10);
    assert!(rig.answered(client) == 0 && matches!(rig.status(0, disk).trouble, Some(Trouble::NoHolder(_))));
}

#[test]
fn a_disk_that_could_only_be_rescued_is_written_back_by_a_later_sweep() {
    let (old, disk) = shutdown_of_the_last_copy(|_| ());
    let mut rig = old.restarted(1);
    rig.command(0, disk, Command::Tidy).unwrap();
    rig.run(62);
    assert!(rig.is_closed(disk) && rig.at_home(disk, 0..BLOCKS) as u64 == BLOCKS);
}

/// Host 0 has died, and can't be fenced.
fn after_a_death(hosts: usize, seconds_after_writes: u64) -> (Rig, DiskId) {
    let mut rig = slow_rig(hosts);
    let disk = rig.create_plain();
    write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.run(seconds_after_writes);
    rig.kill(0);
    (rig, disk)
}

#[test]
fn a_shutdown_after_an_owners_death_logs_what_its_peer_holds() {
    for seconds_after_writes in [0, 120] {
        for (hosts, millis) in [(2, 0), (2, 10_000), (3, 0), (3, 1500), (3, 2300), (3, 10_000), (4, 0), (4, 10_000)] {
            let (mut rig, disk) = after_a_death(hosts, seconds_after_writes);
            rig.run_millis(millis);
            (1..hosts).for_each(|host| rig.leave(host));
            rig.run(30);
            let scene = format!("{hosts} hosts, {millis} ms later");
            assert_eq!(rig.left.len(), hosts - 1, "only {:?} have ended: {scene}", rig.left);
            assert!(rig.outlives_power_cut(disk, BLOCKS), "{scene}");
        }
    }
}

#[test]
fn the_last_host_logs_a_dead_owners_writes_in_time_for_a_power_cut() {
    let (mut rig, disk) = after_a_death(2, 0);
    rig.run(9);
    assert!(rig.outlives_power_cut(disk, BLOCKS));
}

#[test]
fn a_host_whose_peers_have_no_room_logs_a_dead_owners_writes_in_time_for_a_power_cut() {
    for (small_hosts, latency) in [(1, 10), (3, 10), (3, 200), (30, 10), (30, 100)] {
        let memory = Vec::from_iter([64 << 20; 2].into_iter().chain(vec![1 << 20; small_hosts]));
        let mut rig = Rig::with_memory(&memory);
        rig.cut_off(2..memory.len());
        rig.set_members(0..2);
        rig.run(2);
        let disk = rig.create_plain();
        write_on(&mut rig, 0, disk, 0..1000);
        rig.cut_off([]);
        rig.faults.network = Some(Box::new(move |_, _, now| now + Duration::from_millis(latency)));
        rig.kill(0);
        rig.list_living_hosts();
        rig.run(9);
        assert!(rig.outlives_power_cut_and_reopen(disk, 1000), "{small_hosts} hosts, {latency} ms away");
    }
}

/// The owner is cut off with unlogged writes. Host 1 has been alone for so long, and host 2 has yet to start.
fn each_moment_of_the_last_host(play: impl Fn(&mut Rig)) {
    for (is_full, millis) in
        [false, true].into_iter().flat_map(|it| (500..3000).step_by(50).chain([30_000]).map(move |millis| (it, millis)))
    {
        let mut rig = slow_rig(3);
        rig.cut_off([2]);
        rig.set_members(0..2);
        rig.run(30);
        let disk = rig.create_plain();
        write_on(&mut rig, 0, disk, 0..BLOCKS);
        rig.cut_off([0, 2]);
        rig.set_members([1]);
        rig.faults.unfenceable = vec![0, 1];
        if is_full {
            rig.fill_array();
        }
        rig.run_millis(millis);
        play(&mut rig);
        let client = rig.start(2, disk);
        assert!(rig.reads_within(10, client, BLOCKS), "after {millis} ms, full: {is_full}");
    }
}

/// S15.
#[test]
fn a_last_host_that_hangs_at_any_moment_does_not_stop_the_disk() {
    each_moment_of_the_last_host(|rig| {
        rig.cut_off([1]);
        rig.mend_array();
        rig.set_members([0, 2]);
    });
}

#[test]
fn a_host_that_comes_while_the_last_one_logs_or_has_no_room_to_serves_the_disk() {
    each_moment_of_the_last_host(|rig| {
        rig.cut_off([0]);
        rig.set_members(1..3);
    });
}

/// The array takes 6 MiB a second. Returns how long host 0 takes to stop, with 64 MiB unlogged.
fn stop_with_backlog(hosts: usize) -> (Rig, DiskId, Duration) {
    let mut rig = Rig::new(hosts, 1 << 30, 100);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 16_384);
    let began = rig.now;
    rig.members[0].leaving = true;
    rig.tell_members();
    rig.leave(0);
    rig.run_until(|rig| rig.hosts[0].is_none().then_some(()));
    let took = rig.now.since(began);
    (rig, disk, took)
}

#[test]
fn a_host_whose_guests_wait_for_its_restart_leaves_a_long_backlog_to_its_peers() {
    let (mut rig, disk, took) = stop_with_backlog(3);
    assert!(took < Duration::from_secs(1), "{took:?}");
    rig.kill(rig.head(disk).owner().unwrap().host.0 as usize);
    rig.run(40);
    assert!(rig.outlives_power_cut(disk, 16_384));
}

#[test]
fn a_host_logs_its_backlog_itself_if_no_peer_could_keep_two_copies() {
    let (rig, disk, _) = stop_with_backlog(2);
    assert!(rig.outlives_power_cut(disk, 16_384));
}

/// Every host's guest has a backlog that the array needs 30 s for. Host 0 ends, and its guest's next connection is
/// served as soon as it has. Returns how long that guest can't read, and its longest wait before.
fn stalls_of_restart(is_orderly: bool) -> (Duration, Duration) {
    let mut rig = Rig::new(6, 1 << 30, 200);
    let disks = Vec::from_iter((0..6).map(|_| rig.create()));
    let guests = Vec::from_iter((0..6).map(|host| rig.attach_as(host, disks[host], AttachmentChange::Attach)));
    guests.iter().for_each(|(guest, _)| _ = rig.write(*guest, 0, 16_384));
    let (mut before, mut served_at) = (Duration::ZERO, rig.now);
    if is_orderly {
        rig.leave(0);
        while rig.guests.closed.is_empty() {
            let read = rig.submit(guests[0].0, read_of(16_383, 1));
            rig.run_until(|rig| (rig.take_reply(read).is_some() || !rig.guests.closed.is_empty()).then_some(()));
            (before, served_at) = (before.max(rig.now.since(served_at)), rig.now);
            rig.run_millis(5);
        }
        rig.run_until(|rig| rig.hosts[0].is_none().then_some(()));
    }
    rig.restart(0);
    let guest = rig.connect(0, disks[0], Some(guests[0].1));
    rig.write(guest, 16_384, 1);
    let stall = rig.now.since(served_at);
    rig.assert_written(guest, 16_000, 385);
    (show("the restart", stall), show("before it", before))
}

#[test]
fn an_orderly_restart_stalls_guests_less_than_a_crash() {
    let ((orderly, before), (crash, _)) = (stalls_of_restart(true), stalls_of_restart(false));
    assert!(orderly + before < crash);
}
