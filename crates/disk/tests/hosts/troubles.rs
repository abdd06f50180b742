//! No trouble outlives its cause, or fills the array while it lasts.

use crate::MIB_BLOCKS;
use crate::faults::io_error;
use crate::guests::read_of;
use crate::rig::Rig;
use blockpool_disk::Command;
use std::time::Duration;

#[test]
fn a_mended_array_is_no_longer_blamed() {
    for begins_after in 0..12 {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let client = rig.attach(0, disk);
        rig.write(client, 0, 4);
        rig.run(begins_after);
        rig.fail(io_error(), |_| true);
        rig.command(0, disk, Command::Delete).unwrap_err();
        rig.run(6);
        assert!(rig.status(0, disk).trouble.is_some());
        rig.mend_array();
        rig.run(15);
        assert_eq!(rig.status(0, disk).trouble, None, "after {begins_after} s");
    }
}

#[test]
fn a_returned_etcd_is_no_longer_blamed() {
    let mut rig = Rig::of(2);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.faults.etcd_calls_left = Some(0);
    rig.cut_off([1]);
    rig.run(2);
    rig.submit(client, read_of(0, 1));
    rig.run(1);
    rig.cut_off([]);
    rig.run(20);
    assert!(rig.status(0, disk).trouble.is_some());
    rig.faults.etcd_calls_left = None;
    rig.run(10);
    assert_eq!(rig.status(0, disk).trouble, None);
}

#[test]
fn a_batch_that_keeps_failing_leaves_few_copies() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    let mut used = vec![rig.array.used_bytes()];
    rig.write(client, 0, MIB_BLOCKS);
    rig.run(10);
    used.push(rig.array.used_bytes());
    rig.fail(io_error(), |it| it.is_flush);
    rig.write(client, MIB_BLOCKS, MIB_BLOCKS);
    rig.run(300);
    assert!(rig.array.used_bytes() - used[1] <= 12 * (used[1] - used[0]));
    rig.mend_array();
    rig.command(0, disk, Command::Drain).unwrap();
}

#[test]
fn no_trouble_outlives_a_reader_that_came_with_an_old_head() {
    let mut rig = Rig::of(4);
    let disk = rig.create();
    let closed = rig.etcd[&disk].clone();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    rig.disconnect(client);
    rig.run_until(|rig| rig.is_closed(disk).then_some(()));
    rig.run(5);

    // Its handshake has read the head before all that, and the files of that base are gone.
    let host = (0..4).find(|host| rig.hosts[*host].as_ref().unwrap().disks().is_empty()).unwrap();
    let newest = rig.etcd.insert(disk, closed).unwrap();
    let reader = rig.connect(host, disk, None);
    rig.etcd.insert(disk, newest);
    rig.submit(reader, crate::guests::read_of(0, 1));
    let trouble = |rig: &Rig| rig.hosts[host].as_ref().unwrap().disks().into_iter().find_map(|disk| disk.trouble);
    rig.run_until(|rig| trouble(rig).map(drop));
    rig.disconnect(reader);
    rig.run(20);
    assert_eq!(trouble(&rig), None);
}

/// The guest never pauses, so its peer's copy is never empty when a mark comes.
#[test]
fn a_peer_that_takes_over_tells_the_age_of_only_the_unlogged_writes() {
    let mut rig = Rig::of(3);
    rig.array_latency = Duration::from_millis(50);
    let disk = rig.create();
    let (guest, peer) = (rig.attach(0, disk), rig.peer(disk));
    for addr in 0..1075 {
        rig.write(guest, addr, 1);
        rig.run_millis(40);
    }
    let (cut_at, unlogged) = (rig.now, rig.status(0, disk).logs[0].oldest_unlogged);
    rig.kill(0);
    let told = rig.run_until(|rig| Some(rig.status(peer, disk).unlogged()?.oldest_unlogged));
    let age = unlogged + rig.now.since(cut_at);
    assert!(told >= age - Duration::from_millis(1) && told < age + Duration::from_millis(300), "{told:?} for {age:?}");
}
