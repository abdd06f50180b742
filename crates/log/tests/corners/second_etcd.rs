//! A copy of etcd may run beside the owner's, so a read without a lease waits until etcd is compared with the array (R35).

use crate::rig::Rig;
use crate::{MEMORY, READ, write};
use blockpool_log::{ConnectionId, EtcdReply, Reply};

/// Host 0 owns a disk that stays dirty, and has lost its lease. The other two hosts are cut off.
fn owner_without_lease() -> (Rig, ConnectionId) {
    let mut rig = Rig { array_is_stopped: true, ..Rig::new(3, MEMORY) };
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    rig.request(0, client, write(0));
    rig.run(1);
    rig.cut_off.extend(1..3);
    rig.set_members([0], 0);
    rig.run(10);
    assert!(matches!(rig.replies.pop(), Some(Reply::Written)) && !rig.records[&disk].record.is_clean());
    rig.progress_checks = Some(Vec::new());
    (rig, client)
}

#[test]
fn a_dirty_disks_read_without_a_lease_waits_for_a_comparison_that_began_after_it() {
    let (mut rig, client) = owner_without_lease();
    let answer_check = |rig: &mut Rig, reply| {
        let (host, tag) = rig.progress_checks.as_mut().unwrap().pop().expect("etcd is compared");
        rig.logs[host].handle_etcd(tag, reply);
        rig.run(1);
        rig.replies.len()
    };
    rig.request(0, client, READ);
    rig.run(1);
    assert_eq!(answer_check(&mut rig, EtcdReply::Unknown), 0);
    rig.request(0, client, READ);
    rig.run(1);
    assert_eq!(answer_check(&mut rig, EtcdReply::Done), 1);
    assert_eq!(answer_check(&mut rig, EtcdReply::Done), 2);
    assert_eq!(rig.progress_checks, Some(Vec::new()));
}

#[test]
fn a_slow_comparison_holds_up_neither_a_new_peer_nor_the_reads_under_its_lease() {
    let (mut rig, client) = owner_without_lease();
    rig.request(0, client, READ);
    rig.run(1);
    assert!(rig.replies.is_empty());
    let disk = rig.logs[0].disks()[0].id;
    let spare = 3 - rig.records[&disk].record.segments.last().unwrap().peers[0].host.0 as usize;
    rig.cut_off.retain(|host| *host != spare);
    rig.set_members([0, spare], 0);
    rig.request(0, client, write(1));
    rig.run(5);
    assert_eq!((rig.replies.len(), rig.progress_checks.unwrap().len()), (2, 1));
}
