//! What hosts make of lapsed leases, of failure domains, and of owners in other cells.

use crate::guests::{Client, read_of};
use crate::rig::{Rig, incarnation};
use blockpool_block::DiskId;
use std::collections::BTreeSet;

const OWNER: usize = 0;
/// After one split it is alone in its cell, and hosts 0, 2 and 3 are in the other.
const READER: usize = 1;

/// A disk that is in use on the owner, and open on the reader.
fn disk_in_use(splits: u32) -> (Rig, DiskId, Client) {
    let mut rig = Rig::of(4);
    rig.splits = splits;
    rig.tell_members();
    let disk = rig.create();
    let writer = rig.attach(OWNER, disk);
    rig.write(writer, 0, 1);
    rig.run(1);
    let reader = rig.connect(READER, disk, None);
    (rig, disk, reader)
}

#[test]
fn hosts_that_answer_keep_their_disks_and_logs_when_their_leases_lapse() {
    for splits in [0, 1] {
        let (mut rig, disk, reader) = disk_in_use(splits);
        let (before, peer) = (rig.head(disk), rig.peer(disk));
        rig.set_members((0..4).filter(|host| ![OWNER, peer].contains(host)));
        for _ in 0..20 {
            assert!(rig.reads_within(1, reader, 1));
            rig.run(1);
        }
        assert_eq!(rig.head(disk), before);
    }
}

#[test]
fn a_peer_that_stays_out_of_etcd_is_replaced_in_the_end() {
    let (mut rig, disk, _) = disk_in_use(0);
    let peer = rig.peer(disk);
    rig.set_members((0..4).filter(|host| *host != peer));
    rig.run(40);
    assert_ne!(rig.peer(disk), peer);
}

#[test]
fn a_silent_owner_is_taken_over_as_soon_as_its_lease_has_lapsed() {
    let (mut rig, disk, _) = disk_in_use(0);
    let before = rig.head(disk);
    rig.cut_off([OWNER]);
    rig.run(3);
    assert_eq!(rig.head(disk), before);
    rig.set_members(1..4);
    // A tick, a look at the head and a rename.
    rig.run_millis(130);
    assert_eq!(rig.head(disk).owner(), Some(before.peers()[0]));
}

#[test]
fn a_dead_owner_in_another_cell_holds_up_a_read_only_for_seconds() {
    let (mut rig, disk, reader) = disk_in_use(1);
    let before = (rig.head(disk), rig.stats(READER).etcd_ops);
    rig.run(20);
    assert!(rig.reads_within(1, reader, 1) && (rig.head(disk), rig.stats(READER).etcd_ops) == before);
    rig.cut_off([OWNER]);
    assert!(rig.reads_within(4, reader, 1));
}

#[test]
fn a_split_moves_logs_to_peers_of_the_owners_cell_and_no_disk() {
    let mut rig = Rig::of(4);
    let disks = [(); 6].map(|()| rig.create());
    for disk in disks {
        let writer = rig.attach(OWNER, disk);
        rig.write(writer, 0, 1);
    }
    assert!(disks.iter().any(|disk| rig.peer(*disk) == READER));
    rig.splits = 1;
    rig.tell_members();
    rig.run(2);
    assert!(disks.iter().all(|it| rig.peer(*it) != READER && rig.head(*it).owner() == Some(incarnation(OWNER))));
    assert_eq!(rig.stats(READER).mirrored_bytes, 0);
}

#[test]
fn copies_are_in_three_racks_again_soon_after_one_rack_is_back() {
    let mut rig = Rig::start_hosts(&[64 << 20; 9], 2, 1);
    rig.members.iter_mut().for_each(|member| member.domain = format!("rack-{}", member.id.host.0 / 3));
    rig.tell_members();
    let disks = [(); 18].map(|()| rig.create());
    for (index, disk) in disks.into_iter().enumerate() {
        let writer = rig.attach(index % 6, disk);
        rig.write(writer, 0, 1);
    }
    let racks = |rig: &Rig, disk| BTreeSet::from_iter(rig.head(disk).holders().map(|it| it.host.0 / 3)).len();
    rig.cut_off(6..9);
    rig.run(10);
    assert!(disks.iter().all(|disk| racks(&rig, *disk) == 2 && rig.head(*disk).peers().len() == 2));
    rig.cut_off([]);
    rig.run(5);
    assert!(disks.iter().all(|disk| racks(&rig, *disk) == 3));
}

#[test]
fn a_read_without_a_lease_waits_for_the_array_and_for_etcd() {
    for lacks_etcd in [false, true] {
        let (mut rig, disk, _) = disk_in_use(0);
        rig.cut_off(1..4);
        if lacks_etcd {
            rig.faults.etcd_calls_left = Some(0)
        } else {
            rig.hang(|_| true)
        }
        rig.run(2);
        let reader = rig.connect(OWNER, disk, None);
        rig.submit(reader, read_of(0, 1));
        rig.run(10);
        assert_eq!(rig.answered(reader), 0);
        rig.faults.etcd_calls_left = None;
        rig.mend_array();
        rig.run(3);
        assert_eq!(rig.answered(reader), 1);
    }
}
