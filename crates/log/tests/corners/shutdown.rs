//! Hosts are stopped in good order, while etcd stops too or a former owner can't be fenced (R29).

use crate::attachments::migrate_to;
use crate::rig::{Network, Rig};
use crate::write;
use blockpool_block::{Block, DiskId};
use blockpool_log::message::{Content, SegmentHead};
use blockpool_log::{ConnectionId, Message, Record, Reply, Request, Version};
use std::ops::Range;
use std::time::Duration;

const MEMORY: usize = 64 << 20;
const BLOCKS: u64 = 20;

fn slow_rig(hosts: usize) -> Rig {
    let network = Box::new(|_, _, now| now + Duration::from_millis(10));
    Rig { array_latency: Duration::from_millis(30), network: Some(network), ..Rig::new(hosts, MEMORY) }
}

/// Returns once the writes are acknowledged.
fn write_on(rig: &mut Rig, host: usize, disk: DiskId, blocks: Range<u64>) -> ConnectionId {
    let client = rig.connect(host, disk);
    blocks.clone().for_each(|addr| rig.request(host, client, write(addr)));
    for _ in 0..1000 {
        rig.run_millis(10);
        if rig.answered.get(&client) == Some(&blocks.clone().count()) {
            return client;
        }
    }
    panic!("the writes are not acknowledged");
}

/// Whether hosts that start afresh find the first blocks on the array alone, with the record as `prepare` leaves it.
pub fn array_has(old: &Rig, disk: DiskId, count: u64, prepare: impl Fn(&mut Record)) -> bool {
    let mut rig = Rig { stored: old.stored.clone(), last_number: old.last_number, ..Rig::new(8, MEMORY) };
    let mut record = old.with_parting_logs(disk);
    prepare(&mut record);
    rig.store(record);
    rig.cut_off.extend(0..6);
    rig.set_members(6..8, 0);
    let client = rig.connect(7, disk);
    rig.request(7, client, Request::Read { offset: 0, length: count as u32 * 4096 });
    rig.run(5);
    let written = |addr| match write(addr) {
        Request::Write { data, .. } => Block::split(&data),
        _ => unreachable!(),
    };
    matches!(&rig.replies[..], [Reply::Blocks(blocks)] if *blocks == Vec::from_iter((0..count).flat_map(written)))
}

#[test]
fn nothing_is_lost_and_every_host_ends_wherever_in_a_shutdown_etcd_stops() {
    for millis_between in [0, 50, 300, 8000] {
        for calls in 0..30 {
            let mut rig = slow_rig(4);
            let disks = ["a", "b", "c", "d"].map(|name| rig.create(name));
            let clients = [0, 1, 2, 3].map(|host| write_on(&mut rig, host, disks[host], 0..1));
            rig.run(1);
            for (host, client) in clients.into_iter().enumerate() {
                (1..BLOCKS).for_each(|addr| rig.request(host, client, write(addr)));
            }
            rig.run_millis(100);
            assert_eq!(rig.replies.len() as u64, 4 * BLOCKS);
            rig.etcd_calls_left = Some(calls);
            for (host, client) in clients.into_iter().enumerate() {
                rig.disconnect(host, client);
                rig.leave(host);
                rig.run_millis(millis_between);
            }
            rig.run(15);
            let scene = format!("{millis_between} ms apart, with etcd lost at call {calls}");
            assert!(disks.iter().all(|disk| array_has(&rig, *disk, BLOCKS, Record::accept_data_loss)), "{scene}");
            assert_eq!(rig.left.len(), 4, "only {:?} have ended, {scene}", rig.left);
            let disk = disks[calls % disks.len()];
            assert!(array_has(&rig, disk, BLOCKS, |_| ()), "a reopen is needed, {scene}");
        }
    }
}

#[test]
fn without_etcd_a_peer_stays_for_as_long_as_a_guest_uses_it() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..1);
    rig.etcd_calls_left = Some(0);
    rig.leave(1);
    rig.run(60);
    rig.request(0, client, write(1));
    rig.run(1);
    assert_eq!((rig.replies.len(), &rig.left[..]), (2, &[][..]));
    rig.disconnect(0, client);
    rig.run(15);
    assert_eq!(rig.left, [1]);
}

#[test]
fn without_etcd_a_peer_stays_for_a_segment_that_was_finished_and_is_used_again() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..1);
    rig.run(1);
    // The owner doesn't know of this change, so the swap that would drop its segment fails.
    rig.switch_durable_flush_on(disk);
    rig.etcd_calls_left = Some(0);
    rig.disconnect(0, client);
    rig.run(20);
    rig.etcd_calls_left = None;
    let client = write_on(&mut rig, 0, disk, 1..2);
    rig.etcd_calls_left = Some(0);
    rig.leave(1);
    rig.run(60);
    rig.request(0, client, write(2));
    rig.run(1);
    assert_eq!((rig.replies.len(), &rig.left[..]), (3, &[][..]));
}

/// A takeover would need the empty mirror of the first segment in order to use the writes in the second.
#[test]
fn a_peer_that_cannot_save_stays_for_an_earlier_segment_if_the_last_is_used_again() {
    let mut rig = slow_rig(3);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..1);
    rig.run(60);
    // The swap that adds a segment gets no answer until the guest has gone.
    let first_peer = rig.records[&disk].record.segments[0].peers[0].host.0 as usize;
    (rig.cut_off, rig.etcd_calls_left) = (vec![first_peer], Some(0));
    rig.logs[0].handle_link_down(rig.records[&disk].record.segments[0].peers[0]);
    rig.run(2);
    rig.disconnect(0, client);
    rig.run(20);
    let mut both = rig.records[&disk].clone();
    while both.record.segments.len() == 1 {
        rig.etcd_calls_left = Some(1);
        rig.run_millis(10);
        both = rig.records[&disk].clone();
        assert!(rig.now.since(Default::default()).as_secs() < 90, "no segment is added");
    }
    (rig.cut_off, rig.etcd_calls_left) = (Vec::new(), Some(0));
    rig.logs[0].handle_message(both.record.segments[1].peers[0], Message::Record(Box::new(both.clone())));
    rig.run(5);
    // The swap that would drop both segments fails.
    rig.switch_durable_flush_on(disk);
    rig.connect(0, disk);
    rig.logs[0].handle_message(both.record.segments[1].peers[0], Message::Record(Box::new(rig.records[&disk].clone())));
    rig.is_full = true;
    rig.leave(first_peer);
    rig.run(30);
    assert!(rig.logs[0].disks()[0].serving && rig.records[&disk].record.segments.len() == 2);
    assert_eq!(rig.left, [], "a host has ended on whose word a segment in use depends");
}

#[test]
fn without_etcd_no_host_ends_that_holds_an_unlogged_write() {
    let mut rig = Rig { array_is_stopped: true, ..slow_rig(2) };
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.etcd_calls_left = Some(0);
    rig.disconnect(0, client);
    (0..2).for_each(|host| rig.leave(host));
    rig.run(60);
    assert_eq!(rig.left, []);
    rig.array_is_stopped = false;
    rig.run(15);
    assert!(rig.left.len() == 2 && array_has(&rig, disk, BLOCKS, Record::accept_data_loss));
}

#[test]
fn hosts_outwait_a_short_outage_of_etcd_and_leave_the_disk_clean() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.etcd_calls_left = Some(0);
    rig.disconnect(0, client);
    (0..2).for_each(|host| rig.leave(host));
    rig.run(4);
    rig.etcd_calls_left = None;
    rig.run(15);
    assert!(rig.left.len() == 2 && rig.records[&disk].record.is_clean());
}

/// Host 0 has died and can't be fenced. Host 1 serves its disk, and has just acknowledged writes.
fn disk_beside_dead_host(hosts: usize) -> (Rig, DiskId, ConnectionId) {
    let mut rig = slow_rig(hosts);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk, 0..1);
    (rig.cut_off, rig.unfenceable) = (vec![0], vec![0]);
    rig.set_members(1..hosts, 0);
    let client = write_on(&mut rig, 1, disk, 1..2);
    rig.run(10);
    (2..BLOCKS).for_each(|addr| rig.request(1, client, write(addr)));
    rig.run_millis(50);
    assert!(rig.answered[&client] as u64 == BLOCKS - 1 && rig.logs[1].stats().unlogged_bytes > 0);
    (rig, disk, client)
}

#[test]
fn a_drain_makes_a_disk_clean_whose_stopped_guest_has_left_a_write_that_waits_for_a_peer() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.cut_off.push(1);
    rig.request(0, client, write(BLOCKS));
    rig.run_millis(10);
    rig.set_members(0..1, 0);
    rig.disconnect(0, client);
    rig.logs[0].handle_drain(1, &rig.records[&disk]);
    while rig.drains.is_empty() {
        rig.run_millis(10);
        assert!(rig.now.since(Default::default()).as_secs() < 30, "the drain never ends");
    }
    assert!(rig.drains[0].is_ok() && rig.records[&disk].record.is_clean());
    assert!(array_has(&rig, disk, BLOCKS, |_| ()));
}

#[test]
fn a_shutdown_beside_a_dead_host_ends_and_needs_no_reopen() {
    for order in [&[1, 2][..], &[2, 1], &[1, 2, 3], &[3, 2, 1], &[2, 1, 3]] {
        for millis_between in [0, 10, 50, 200, 3000] {
            let (mut rig, disk, client) = disk_beside_dead_host(order.len() + 1);
            // This write is on its way to the peer.
            rig.request(1, client, write(BLOCKS));
            rig.run_millis(10);
            for host in order {
                rig.leave(*host);
                rig.run_millis(millis_between);
            }
            rig.run(15);
            let (scene, acknowledged) = (format!("{order:?}, {millis_between} ms apart"), rig.answered[&client] + 1);
            assert!(array_has(&rig, disk, acknowledged as u64, Record::accept_data_loss), "{scene}");
            assert_eq!(rig.left.len(), order.len(), "only {:?} have ended: {scene}", rig.left);
            assert!(array_has(&rig, disk, acknowledged as u64, |_| ()), "{scene}");
        }
    }
}

#[test]
fn either_of_the_last_two_hosts_can_be_restarted_beside_a_dead_one() {
    for host in [1, 2] {
        let (mut rig, disk, _) = disk_beside_dead_host(3);
        rig.leave(host);
        rig.run(5);
        assert!(rig.left == [host] && array_has(&rig, disk, BLOCKS, |_| ()), "host {host}");
    }
}

#[test]
fn a_write_that_a_dead_peer_never_answers_keeps_no_host_beside_a_dead_owner() {
    let (mut rig, disk, client) = disk_beside_dead_host(3);
    rig.cut_off.push(2);
    rig.request(1, client, write(BLOCKS));
    rig.run_millis(10);
    rig.leave(1);
    rig.run(10);
    assert!(rig.left == [1] && array_has(&rig, disk, BLOCKS, |_| ()));
}

#[test]
fn hosts_end_beside_a_dead_owner_whose_disk_had_nothing_dirty() {
    for hosts in [2, 3, 4] {
        let mut rig = slow_rig(hosts);
        let disk = rig.create("desktop");
        write_on(&mut rig, 0, disk, 0..BLOCKS);
        rig.run(120);
        (rig.cut_off, rig.unfenceable) = (vec![0], vec![0]);
        rig.set_members(1..hosts, 0);
        rig.run(10);
        (1..hosts).for_each(|host| rig.leave(host));
        rig.run(30);
        assert_eq!(rig.left.len(), hosts - 1, "only {:?} of {hosts} have ended", rig.left);
        assert!(array_has(&rig, disk, BLOCKS, |_| ()), "{hosts} hosts");
    }
}

/// The old owner may no longer write, and the new one may only after a swap (R23).
#[test]
fn a_shutdown_keeps_the_writes_of_a_disk_that_was_moving_as_etcd_stopped() {
    for (calls, crashed) in (0..8).flat_map(|calls| [None, Some(0), Some(1), Some(2)].map(|host| (calls, host))) {
        let mut rig = slow_rig(3);
        let disk = rig.create("desktop");
        let source = write_on(&mut rig, 0, disk, 0..BLOCKS);
        let target = migrate_to(&mut rig, 1, disk);
        rig.request(1, target, write(0));
        rig.run_millis(10);
        rig.etcd_calls_left = Some(calls);
        rig.run(1);
        rig.etcd_calls_left = Some(0);
        rig.disconnect(0, source);
        rig.disconnect(1, target);
        rig.cut_off.extend(crashed);
        (0..3).for_each(|host| rig.leave(host));
        rig.run(30);
        let scene = format!("with etcd lost at call {calls}, and a crash of {crashed:?}");
        assert!(array_has(&rig, disk, BLOCKS, |_| ()), "the moving disk's writes are lost, {scene}");
        assert_eq!(rig.left.len() + crashed.iter().len(), 3, "only {:?} have ended, {scene}", rig.left);
    }
}

/// etcd stops in a move from host 0 to host 1, whose guest waits. Then all hosts are told to leave. Gives that guest.
fn shut_down_under_a_moving_guest(rig: &mut Rig, calls: usize) -> (DiskId, ConnectionId) {
    let disk = rig.create("desktop");
    write_on(rig, 0, disk, 0..BLOCKS);
    let target = migrate_to(rig, 1, disk);
    rig.request(1, target, write(0));
    rig.etcd_calls_left = Some(calls);
    rig.run(1);
    rig.etcd_calls_left = Some(0);
    (0..rig.logs.len()).for_each(|host| rig.leave(host));
    (disk, target)
}

/// As `disk reopen`, which leaves a disk alone that doesn't wait.
pub fn reopen_if_it_waits(record: &mut Record) {
    if !record.waits_for(|_| false).is_empty() {
        record.accept_data_loss();
    }
}

#[test]
fn a_shutdown_keeps_the_writes_of_a_moving_disk_whose_guest_stays_connected() {
    for (hosts, calls) in [2, 3].into_iter().flat_map(|hosts| (0..8).map(move |calls| (hosts, calls))) {
        for crashed in [None, Some(0), Some(1), Some(2)] {
            let mut rig = slow_rig(hosts);
            let (disk, _) = shut_down_under_a_moving_guest(&mut rig, calls);
            rig.cut_off.extend(crashed);
            rig.run(15);
            let scene = format!("{hosts} hosts, etcd lost at call {calls}, a crash of {crashed:?}");
            assert!(array_has(&rig, disk, BLOCKS, reopen_if_it_waits), "the moving disk's writes are lost: {scene}");
        }
    }
}

#[test]
fn a_guest_that_stays_connected_makes_no_other_disk_wait_for_a_reopen() {
    let mut rig = slow_rig(2);
    let [used, other] = ["used", "other"].map(|name| rig.create(name));
    let (guest, gone) = (write_on(&mut rig, 0, used, 0..1), write_on(&mut rig, 0, other, 0..BLOCKS));
    rig.etcd_calls_left = Some(0);
    rig.disconnect(0, gone);
    (0..2).for_each(|host| rig.leave(host));
    rig.run(15);
    rig.request(0, guest, write(1));
    rig.run(1);
    assert!(rig.answered[&guest] == 2 && rig.left.is_empty(), "the guest is no longer served");
    assert!(array_has(&rig, other, BLOCKS, |_| ()));
}

/// A posted log stands in for its host, so it must not lack a write that is acknowledged later.
#[test]
fn no_write_is_lost_that_follows_the_posting_of_logs() {
    for calls in 0..8 {
        let mut rig = slow_rig(2);
        // Its guest keeps both hosts.
        let other = rig.create("other");
        write_on(&mut rig, 0, other, 0..1);
        let (disk, guest) = shut_down_under_a_moving_guest(&mut rig, calls);
        rig.run(15);
        rig.etcd_calls_left = None;
        rig.request(1, guest, write(BLOCKS));
        while rig.answered.get(&guest) != Some(&2) {
            rig.run_millis(10);
            assert!(rig.now.since(Default::default()).as_secs() < 60, "not served, with etcd lost at call {calls}");
        }
        let waits = !rig.with_parting_logs(disk).waits_for(|_| false).is_empty();
        assert!(waits || array_has(&rig, disk, BLOCKS + 1, |_| ()), "a write is lost, with etcd lost at call {calls}");
    }
}

#[test]
fn a_peer_that_has_posted_its_mirror_in_a_partition_takes_no_write_and_ends_once_etcd_is_back() {
    let mut rig = slow_rig(2);
    let [disk, other] = ["desktop", "other"].map(|name| rig.create(name));
    let guest = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.connect_reader(1, other);
    (rig.etcd_calls_left, rig.cut_off) = (Some(0), vec![0]);
    rig.leave(1);
    rig.run(15);
    assert!(rig.left.is_empty() && array_has(&rig, disk, BLOCKS, |_| ()));
    rig.cut_off.clear();
    rig.request(0, guest, write(BLOCKS));
    rig.run(10);
    assert_eq!(rig.answered[&guest] as u64, BLOCKS, "a write is acknowledged that the posted mirror lacks");
    rig.etcd_calls_left = None;
    rig.run(30);
    assert_eq!(rig.left, [1]);
    assert!(array_has(&rig, disk, rig.answered[&guest] as u64, reopen_if_it_waits));
}

/// Each new owner is the other's peer, and can't log what it has inherited.
/// Host 0 is leaving, lacks etcd, and has posted the log of a disk that is logged and not applied. Host 2 takes that disk
/// over from the file. It can't fence host 0, and can reach neither that nor host 1, which is the peer and lacks etcd too.
#[test]
fn an_owner_that_has_posted_its_log_frees_nothing_that_its_successor_reads() {
    const MANY: u64 = 2000;
    let mut rig = Rig { volumes_hang: true, cut_off: vec![2, 3], unfenceable: vec![0], ..slow_rig(4) };
    rig.set_members(0..2, 0);
    let [disk, other] = ["desktop", "other"].map(|name| rig.create(name));
    let client = write_on(&mut rig, 0, disk, 0..MANY);
    write_on(&mut rig, 0, other, 0..1);
    rig.run(30);
    rig.without_etcd = vec![0, 1];
    rig.disconnect(0, client);
    rig.logs[0].handle_leave();
    rig.run(10);
    rig.store(rig.with_parting_logs(disk));
    assert!(!rig.records[&disk].record.parting_logs.is_empty(), "the log is not posted");

    let is_split = |from: usize, to: usize| (from < 2) != (to < 2);
    rig.network = Some(Box::new(move |from, to, now| now + Duration::from_secs(3600 * is_split(from, to) as u64)));
    rig.cut_off.clear();
    rig.set_members(0..4, 0);
    let client = rig.connect(2, disk);
    rig.request(2, client, write(MANY));
    rig.run(20);
    assert_eq!(rig.answered.get(&client), Some(&1), "the disk is not served");
    rig.volumes_hang = false;
    rig.run(60);
    rig.replies.clear();
    (0..MANY).for_each(|addr| rig.request(2, client, Request::Read { offset: addr * 4096, length: 4096 }));
    rig.run(30);
    let sound = rig.replies.iter().filter(|reply| matches!(reply, Reply::Blocks(_))).count();
    assert_eq!(sound as u64, MANY, "some blocks can't be read");
}

#[test]
fn hosts_end_that_were_exchanging_disks_as_etcd_stopped() {
    for (hosts, calls) in [2, 3].into_iter().flat_map(|hosts| (0..24).map(move |calls| (hosts, calls))) {
        let mut rig = slow_rig(hosts);
        let disks = Vec::from_iter(["a", "b", "c"][..hosts].iter().map(|name| rig.create(name)));
        let mut clients = Vec::from_iter((0..hosts).map(|host| (host, write_on(&mut rig, host, disks[host], 0..1))));
        rig.run(1);
        for &(host, client) in &clients {
            (1..BLOCKS).for_each(|addr| rig.request(host, client, write(addr)));
        }
        rig.run_millis(50);
        assert_eq!(rig.replies.len(), hosts * BLOCKS as usize);
        for host in 0..hosts {
            let client = rig.connect(host, disks[(host + 1) % hosts]);
            rig.request(host, client, write(0));
            clients.push((host, client));
        }
        rig.etcd_calls_left = Some(calls);
        rig.run(1);
        rig.etcd_calls_left = Some(0);
        clients.into_iter().for_each(|(host, client)| rig.disconnect(host, client));
        (0..hosts).for_each(|host| rig.leave(host));
        rig.run(8);
        let scene = format!("of {hosts}, with etcd lost at call {calls}");
        assert_eq!(rig.left.len(), hosts, "only {:?} have ended, {scene}", rig.left);
        assert!(disks.iter().all(|disk| array_has(&rig, *disk, BLOCKS, |_| ())), "{scene}");
    }
}

/// Host 0 has died with unlogged writes after etcd stopped, so nobody has taken its disk over.
fn shutdown_of_the_last_copy(prepare: impl Fn(&mut Rig)) -> (Rig, DiskId) {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk, 0..BLOCKS);
    (rig.etcd_calls_left, rig.cut_off) = (Some(0), vec![0]);
    prepare(&mut rig);
    rig.leave(1);
    rig.run(30);
    (rig, disk)
}

#[test]
fn a_shutdown_keeps_the_writes_of_an_owner_that_has_died_while_etcd_was_down() {
    let (rig, disk) = shutdown_of_the_last_copy(|_| ());
    assert!(rig.left == [1] && array_has(&rig, disk, BLOCKS, |_| ()));
}

#[test]
fn parted_writes_outlive_a_power_cut_at_any_moment_of_the_next_takeover() {
    let (old, disk) = shutdown_of_the_last_copy(|_| ());
    for is_owner_fenced in [true, false] {
        let mut rig = Rig { stored: old.stored.clone(), last_number: old.last_number, ..slow_rig(4) };
        rig.store(old.with_parting_logs(disk));
        rig.cut_off.extend(0..2);
        rig.set_members(2..4, 0);
        rig.sessions.clone_from(&old.sessions);
        rig.unfenceable.extend((!is_owner_fenced).then_some(0));
        let client = rig.connect(2, disk);
        rig.request(2, client, Request::Read { offset: 0, length: 4096 });
        let mut checked = None;
        while rig.replies.is_empty() {
            rig.run_millis(10);
            assert!(rig.now.since(Default::default()).as_secs() < 10, "not served, fenced: {is_owner_fenced}");
            let state = (rig.records[&disk].revision, rig.stored.clone());
            if checked.as_ref() != Some(&state) {
                assert!(array_has(&rig, disk, BLOCKS, reopen_if_it_waits), "lost, fenced: {is_owner_fenced}");
                checked = Some(state);
            }
        }
    }
}

/// The first owner can't be fenced, and the second can.
#[test]
fn parted_writes_are_served_if_the_next_owner_is_killed_at_any_moment_of_its_takeover() {
    let (old, disk) = shutdown_of_the_last_copy(|_| ());
    let delays = |moment| (0..200).step_by(20).map(move |millis| (moment, millis));
    for (moment, millis) in delays(Before::Batch).chain(delays(Before::Note)) {
        let mut rig = Rig { stored: old.stored.clone(), last_number: old.last_number, ..slow_rig(5) };
        rig.store(old.with_parting_logs(disk));
        (rig.cut_off, rig.unfenceable, rig.sessions) = (vec![0, 1], vec![0], old.sessions.clone());
        rig.set_members(2..5, 0);
        let read = || Request::Read { offset: 0, length: 4096 };
        let client = rig.connect(2, disk);
        rig.request(2, client, read());
        run_until(&mut rig, disk, moment, 10);
        rig.run_millis(millis);
        rig.cut_off.push(2);
        rig.array_queue.retain(|(host, ..)| *host != 2);
        rig.set_members(3..5, 0);
        rig.replies.clear();
        let client = rig.connect(3, disk);
        rig.request(3, client, read());
        rig.run(15);
        let is_read = matches!(&rig.replies[..], [Reply::Blocks(blocks)] if blocks[0][0] == 1);
        assert!(is_read && array_has(&rig, disk, BLOCKS, reopen_if_it_waits), "{millis} ms after {moment:?}");
    }
}

#[test]
fn the_last_copy_stays_until_it_can_be_saved() {
    let (mut rig, disk) = shutdown_of_the_last_copy(|rig| rig.is_full = true);
    assert_eq!(rig.left, []);
    rig.is_full = false;
    rig.run(2);
    assert!(rig.left == [1] && array_has(&rig, disk, BLOCKS, |_| ()));
}

/// An append that is sent again comes after later ones. It may leave the log as long as it was, with the same last version.
#[test]
fn a_peer_saves_again_for_a_write_that_it_has_taken_while_it_was_saving() {
    let append = |rig: &mut Rig, sequence, addr: u64, request| {
        let (record, Request::Write { data, .. }) = (&rig.records.values().next().unwrap().record, request) else {
            unreachable!()
        };
        let (segment, stamp) = (record.segments[0].id, record.segments[0].stamp);
        let (watermark, age, follows, whole_at) = Default::default();
        let head = SegmentHead { disk: record.id, segment, stamp, watermark, age, follows, whole_at };
        let block = Content::Whole(Block::split(&data).remove(0));
        let entries = vec![(addr..addr + 1, Version { epoch: segment.epoch, sequence }, block)];
        let append = Message::Append { head, append: sequence, spent: Some(0), entries };
        rig.logs[1].handle_message(record.owner.unwrap(), append);
    };
    let (mut rig, disk) = shutdown_of_the_last_copy(|rig| {
        append(rig, BLOCKS + 1, 0, write(77));
        append(rig, BLOCKS + 3, 1, write(1));
        rig.saves_wait = true;
    });
    assert!(rig.saved.contains_key(&1) && rig.left.is_empty());
    append(&mut rig, BLOCKS + 2, 0, write(0));
    rig.saves_wait = false;
    rig.logs[1].handle_logs_saved(true);
    rig.run(30);
    assert_eq!(rig.left, [1]);
    assert!(array_has(&rig, disk, BLOCKS, |_| ()), "the file lacks a write that the peer has confirmed");
}

#[test]
fn a_disk_whose_only_parting_log_is_damaged_waits_and_says_so() {
    let (mut rig, disk) = shutdown_of_the_last_copy(|_| ());
    rig.stored.get_mut(&rig.saved[&1].0.id).unwrap().insert(5, Block::ZERO);
    let mut next = Rig { stored: rig.stored.clone(), last_number: rig.last_number, ..Rig::new(3, MEMORY) };
    next.store(rig.with_parting_logs(disk));
    next.cut_off.extend(0..2);
    let client = next.connect(2, disk);
    next.request(2, client, write(0));
    next.run(10);
    assert!(next.replies.is_empty() && next.logs[2].disks()[0].waits_to_seal.len() == 2);
}

#[test]
fn hosts_that_have_ended_without_etcd_leave_a_disk_that_needs_no_reopen() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.etcd_calls_left = Some(0);
    rig.disconnect(0, client);
    (0..2).for_each(|host| rig.leave(host));
    rig.run(30);
    assert!(rig.left.len() == 2 && array_has(&rig, disk, BLOCKS, Record::accept_data_loss));
    assert!(array_has(&rig, disk, BLOCKS, |_| ()), "the disk waits for a reopen");
}

/// A known issue: with neither etcd nor room on the array, there is nowhere to leave word that all is logged.
#[test]
#[should_panic(expected = "the disk waits for a reopen")]
fn hosts_that_could_not_save_as_they_ended_leave_a_disk_that_needs_no_reopen() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..BLOCKS);
    rig.run(60);
    (rig.etcd_calls_left, rig.is_full) = (Some(0), true);
    rig.disconnect(0, client);
    (0..2).for_each(|host| rig.leave(host));
    rig.run(30);
    assert!(rig.left.len() == 2 && array_has(&rig, disk, BLOCKS, Record::accept_data_loss));
    assert!(array_has(&rig, disk, BLOCKS, |_| ()), "the disk waits for a reopen");
}

/// Host 0 has died with unlogged writes, and can't be fenced. All others have been told to leave.
fn shutdown_after_a_death(hosts: usize, millis_between: u64) -> (Rig, DiskId) {
    let mut rig = slow_rig(hosts);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk, 0..BLOCKS);
    (rig.cut_off, rig.unfenceable) = (vec![0], vec![0]);
    rig.set_members(1..hosts, 0);
    rig.run_millis(millis_between);
    (1..hosts).for_each(|host| rig.leave(host));
    (rig, disk)
}

#[test]
fn a_shutdown_just_after_an_owners_death_logs_what_its_peer_holds() {
    for (hosts, millis_between) in [(2, 0), (2, 10_000), (3, 0), (3, 1500), (3, 2300), (4, 0)] {
        let (mut rig, disk) = shutdown_after_a_death(hosts, millis_between);
        rig.run(30);
        let scene = format!("{hosts} hosts, {millis_between} ms later");
        assert!(array_has(&rig, disk, BLOCKS, Record::accept_data_loss), "the inherited writes are lost: {scene}");
        assert_eq!(rig.left.len(), hosts - 1, "only {:?} have ended: {scene}", rig.left);
        assert!(array_has(&rig, disk, BLOCKS, |_| ()) && !rig.records[&disk].record.fence_first, "{scene}");
        assert!(!rig.stored.contains_key(&rig.records[&disk].record.volume.id), "the volume is written: {scene}");
    }
}

/// Host 0 has died with unlogged writes, and can't be fenced. Host 1 is alone, and host 2 has yet to start.
fn last_host_after_a_death() -> (Rig, DiskId) {
    let mut rig = slow_rig(3);
    rig.cut_off.push(2);
    rig.set_members(0..2, 0);
    rig.run(30);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk, 0..BLOCKS);
    (rig.cut_off, rig.unfenceable) = (vec![0, 2], vec![0]);
    rig.set_members([1], 0);
    (rig, disk)
}

#[test]
fn the_last_host_logs_a_dead_owners_writes_in_time_for_a_power_cut() {
    let (mut rig, disk) = last_host_after_a_death();
    rig.run(9);
    assert!(array_has(&rig, disk, BLOCKS, |_| ()), "the inherited writes are not logged");
    let record = &rig.records[&disk].record;
    assert!(!record.fence_first && !rig.stored.contains_key(&record.volume.id));
}

#[test]
fn a_host_whose_peers_have_no_room_logs_a_dead_owners_writes_in_time_for_a_power_cut() {
    for (small_hosts, latency) in [(1, 10), (3, 10), (3, 200), (30, 10), (30, 100)] {
        let network: Network = Box::new(move |_, _, now| now + Duration::from_millis(latency));
        let memory = Vec::from_iter([MEMORY; 2].into_iter().chain(vec![1 << 20; small_hosts]));
        let mut rig = Rig { cut_off: Vec::from_iter(2..memory.len()), ..Rig::with_memory(&memory) };
        rig.set_members(0..2, 0);
        let disk = rig.create("desktop");
        write_on(&mut rig, 0, disk, 0..1000);
        (rig.cut_off, rig.unfenceable, rig.network) = (vec![0], vec![0], Some(network));
        rig.set_members(1..memory.len(), 0);
        rig.run(9);
        assert!(array_has(&rig, disk, 1000, Record::accept_data_loss), "{small_hosts} hosts, {latency} ms away");
    }
}

/// A moment in the takeover of a host that logs before step 5.
#[derive(Clone, Copy, Debug)]
enum Before {
    Batch,
    Note,
}

fn run_until(rig: &mut Rig, disk: DiskId, moment: Before, most_seconds: u64) {
    let has_come = |record: &Record| match moment {
        Before::Batch => record.is_recovering() && record.rings.0.contains(&Some(record.epoch)),
        Before::Note => record.fence_first,
    };
    while !has_come(&rig.records[&disk].record) {
        rig.run_millis(10);
        assert!(rig.now.since(Default::default()).as_secs() < most_seconds, "it never begins");
    }
}

/// The last host hangs and can't be fenced. The first owner is back, and another host has come.
fn is_served_after_the_last_host_hangs(moment: Before, is_full: bool, millis: u64) -> bool {
    let (mut rig, disk) = last_host_after_a_death();
    rig.is_full = is_full;
    run_until(&mut rig, disk, moment, 60);
    rig.run_millis(millis);
    (rig.cut_off, rig.unfenceable, rig.is_full) = (vec![1], vec![1], false);
    rig.set_members([0, 2], 0);
    let client = rig.connect(2, disk);
    rig.replies.clear();
    rig.request(2, client, Request::Read { offset: 0, length: 4096 });
    rig.run(30);
    matches!(&rig.replies[..], [Reply::Blocks(blocks)] if blocks[0][0] == 1)
}

/// A known issue: the flag is set before the batch.
#[test]
#[should_panic(expected = "ms, full:")]
fn a_last_host_that_hangs_in_its_batch_or_has_no_room_for_it_does_not_stop_the_disk() {
    for (is_full, millis) in [(false, 0), (false, 30), (true, 0), (true, 30_000)] {
        assert!(is_served_after_the_last_host_hangs(Before::Batch, is_full, millis), "{millis} ms, full: {is_full}");
    }
}

/// A known issue: its note may yet land, and no sealed log accounts for that.
#[test]
#[should_panic(expected = "the disk waits for the fence")]
fn a_last_host_that_hangs_in_its_note_does_not_stop_the_disk() {
    assert!(is_served_after_the_last_host_hangs(Before::Note, false, 0), "the disk waits for the fence");
}

#[test]
fn a_host_that_comes_while_the_last_one_logs_or_has_no_room_to_serves_the_disk_before_the_fence() {
    let in_batch = [(false, 0), (false, 100), (false, 5000), (true, 0), (true, 30_000)].map(|it| (Before::Batch, it));
    let in_note = [0, 100].map(|millis| (Before::Note, (false, millis)));
    for (moment, (is_full, millis)) in in_batch.into_iter().chain(in_note) {
        let (mut rig, disk) = last_host_after_a_death();
        rig.is_full = is_full;
        run_until(&mut rig, disk, moment, 60);
        rig.run_millis(millis);
        rig.cut_off = vec![0];
        rig.set_members(1..3, 0);
        let client = rig.connect(2, disk);
        rig.replies.clear();
        rig.request(2, client, Request::Read { offset: 0, length: 4096 });
        rig.run(10);
        let is_read = matches!(&rig.replies[..], [Reply::Blocks(blocks)] if blocks[0][0] == 1);
        assert!(is_read, "after {millis} ms, full: {is_full}, {:?}", rig.records[&disk]);
    }
}

#[test]
fn a_disk_that_a_leaving_host_could_only_log_is_applied_by_a_host_that_finds_its_record() {
    let mut rig = slow_rig(3);
    rig.cut_off.push(2);
    rig.set_members(0..2, 0);
    rig.run(30);
    let disk = rig.create("desktop");
    write_on(&mut rig, 0, disk, 0..BLOCKS);
    let is_abandoned =
        |rig: &Rig| rig.records[&disk].record.is_abandoned(|host| rig.members.iter().any(|member| member.id == host));
    (rig.cut_off, rig.unfenceable) = (vec![0, 2], vec![0]);
    rig.set_members([1], 0);
    assert!(!is_abandoned(&rig), "its peer attends to it");
    rig.leave(1);
    rig.run(30);
    (rig.cut_off, rig.unfenceable) = (vec![0, 1], Vec::new());
    rig.set_members([2], 0);
    assert!(rig.left == [1] && is_abandoned(&rig));
    rig.logs[2].handle_abandoned(&rig.records[&disk]);
    rig.run(60);
    let record = &rig.records[&disk].record;
    assert!(record.is_clean() && rig.stored[&record.volume.id].len() as u64 == BLOCKS);
}

/// The owner was only cut off, so its log is the copy that outlasts one crash.
#[test]
fn a_leaving_host_that_crashes_while_it_logs_before_the_fence_loses_nothing() {
    let delays = |moment| (0..600).step_by(30).map(move |millis| (moment, millis));
    for (moment, millis) in delays(Before::Batch).chain(delays(Before::Note)) {
        let (mut rig, disk) = shutdown_after_a_death(2, 0);
        rig.volumes_hang = true;
        run_until(&mut rig, disk, moment, 30);
        rig.run_millis(millis);
        (rig.cut_off, rig.unfenceable, rig.volumes_hang) = (vec![1], Vec::new(), false);
        rig.array_queue.retain(|(host, ..)| *host != 1);
        rig.set_members(0..1, 0);
        rig.run(30);
        assert!(array_has(&rig, disk, BLOCKS, |_| ()), "after {millis} ms: {:?}", rig.records[&disk]);
    }
}

/// The new ring has no room, and the old one has its reserve.
#[test]
fn a_leaving_host_on_a_full_array_logs_to_the_old_ring_once_the_fence_has_come() {
    let mut rig = slow_rig(2);
    let disk = rig.create("desktop");
    let client = write_on(&mut rig, 0, disk, 0..2);
    rig.run(60);
    rig.request(0, client, write(2));
    rig.run(1);
    (rig.is_full, rig.cut_off, rig.unfenceable) = (true, vec![0], vec![0]);
    rig.set_members(1..2, 0);
    rig.leave(1);
    rig.run(10);
    assert!(rig.answered[&client] == 3 && !array_has(&rig, disk, 3, Record::accept_data_loss));
    rig.unfenceable.clear();
    rig.run(60);
    assert!(array_has(&rig, disk, 3, Record::accept_data_loss), "the inherited write is not logged");
}
