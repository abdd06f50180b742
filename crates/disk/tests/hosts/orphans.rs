//! Writes whose owner is silent while etcd is down (S16).

use crate::guests::Client;
use crate::rig::Rig;
use blockpool_block::DiskId;

/// Block 0 is on the array, and block 1 was written 4 s ago.
fn without_etcd() -> (Rig, DiskId, Client) {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 1);
    rig.run(20);
    rig.faults.etcd_calls_left = Some(0);
    rig.write(client, 1, 1);
    rig.run(4);
    (rig, disk, client)
}

#[test]
fn a_write_is_on_the_array_in_ten_seconds_although_etcd_is_down_and_its_owner_dies() {
    let (mut rig, disk, _) = without_etcd();
    rig.hosts[0] = None;
    rig.run(6);
    assert!(rig.outlives_power_cut_and_reopen(disk, 2), "the peer has yet to rescue the write");
    rig.run(20);
    assert!(rig.outlives_power_cut(disk, 2));
}

#[test]
fn an_owner_goes_on_after_each_pause_and_no_spare_copy_hides_its_later_writes() {
    let (mut rig, disk, client) = without_etcd();
    for written in 2..5 {
        let paused = rig.hosts[0].take();
        rig.run(6);
        assert!(rig.outlives_power_cut_and_reopen(disk, written));
        rig.run(3);
        rig.hosts[0] = paused;
        rig.run(1);
        rig.write(client, written, 1);
        rig.run(4);
    }
    assert!(!rig.outlives_power_cut(disk, 1), "a spare copy has stood in for the holders");
    rig.run(2);
    assert!(rig.outlives_power_cut_and_reopen(disk, 5));
}

/// A known issue: the peer has sealed the log for its rescue, and only a takeover follows a seal.
#[test]
#[should_panic(expected = "the owner waits for etcd")]
fn an_owner_goes_on_after_a_pause_in_which_its_peer_has_rescued_the_log() {
    let (mut rig, disk, client) = without_etcd();
    let paused = rig.hosts[0].take();
    rig.run(26);
    assert!(rig.outlives_power_cut(disk, 2));
    rig.hosts[0] = paused;
    let goes_on = rig.reads_within(60, client, 2);
    rig.faults.etcd_calls_left = None;
    assert!(rig.reads_within(60, client, 2));
    assert!(goes_on, "the owner waits for etcd");
}
