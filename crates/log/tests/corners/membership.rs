//! What hosts make of lapsed leases, and of owners in other cells.

use crate::rig::Rig;
use crate::{MEMORY, READ, write};
use blockpool_block::DiskId;
use blockpool_log::{ConnectionId, Record, Reply};

const OWNER: usize = 0;
/// After one split it is alone in its cell, and hosts 0, 2 and 3 are in the other.
const READER: usize = 1;
const ALL: [usize; 4] = [0, 1, 2, 3];

/// A disk that is in use on the owner, and open on the reader.
fn disk_in_use(splits: u32) -> (Rig, DiskId, ConnectionId) {
    let mut rig = Rig::new(ALL.len(), MEMORY);
    rig.set_members(ALL, splits);
    let disk = rig.create("desktop");
    let writer = rig.connect(OWNER, disk);
    rig.request(OWNER, writer, write(0));
    rig.run(1);
    let reader = rig.connect_reader(READER, disk);
    (rig, disk, reader)
}

fn is_read_within(rig: &mut Rig, reader: ConnectionId, seconds: u64) -> bool {
    rig.replies.clear();
    rig.request(READER, reader, READ);
    rig.run(seconds);
    matches!(&rig.replies[..], [Reply::Blocks(blocks)] if !blocks[0].is_zero())
}

fn record(rig: &Rig, disk: DiskId) -> Record {
    rig.records[&disk].record.clone()
}

#[test]
fn hosts_that_answer_keep_their_disks_and_logs_when_their_leases_lapse() {
    for splits in [0, 1] {
        let (mut rig, disk, reader) = disk_in_use(splits);
        let before = record(&rig, disk);
        let is_involved = |host: usize| host == OWNER || before.segments[0].peers[0].host.0 as usize == host;
        rig.set_members(ALL.into_iter().filter(|host| !is_involved(*host)), splits);
        for _ in 0..20 {
            assert!(is_read_within(&mut rig, reader, 1));
        }
        assert_eq!(record(&rig, disk), before);
    }
}

#[test]
fn a_peer_that_stays_out_of_etcd_is_replaced_in_the_end() {
    let (mut rig, disk, _) = disk_in_use(0);
    let peer = record(&rig, disk).segments[0].peers[0];
    rig.set_members(ALL.into_iter().filter(|host| *host != peer.host.0 as usize), 0);
    rig.run(40);
    assert!(record(&rig, disk).segments.iter().all(|segment| !segment.peers.contains(&peer)));
}

#[test]
fn a_silent_owner_is_taken_over_as_soon_as_its_lease_has_lapsed() {
    let (mut rig, disk, _) = disk_in_use(0);
    let before = record(&rig, disk);
    rig.cut_off.push(OWNER);
    rig.run(3);
    assert_eq!(record(&rig, disk), before);
    rig.set_members(1..4, 0);
    rig.run_millis(10);
    assert_eq!(record(&rig, disk).owner, Some(before.segments[0].peers[0]));
}

#[test]
fn an_owner_in_another_cell_is_looked_up_only_while_a_read_waits_for_it() {
    let (mut rig, disk, reader) = disk_in_use(1);
    let before = record(&rig, disk);
    rig.run(20);
    assert_eq!(rig.look_ups, 0);
    assert!(is_read_within(&mut rig, reader, 20));
    assert_eq!((rig.look_ups, record(&rig, disk)), (1, before));
}

#[test]
fn a_dead_owner_in_another_cell_holds_up_a_read_no_longer_than_its_lease() {
    let (mut rig, disk, reader) = disk_in_use(1);
    let before = record(&rig, disk);
    rig.cut_off.push(OWNER);
    assert!(!is_read_within(&mut rig, reader, 3));
    assert_eq!(record(&rig, disk), before);
    // No host is told, so only a look-up can find this out.
    rig.members.remove(OWNER);
    rig.run(1);
    assert!(matches!(rig.replies[..], [Reply::Blocks(_)]));
}

#[test]
fn a_split_moves_logs_to_peers_of_the_owners_cell_and_no_disk() {
    let mut rig = Rig::new(ALL.len(), MEMORY);
    let disks: Vec<DiskId> = (0..6).map(|number| rig.create(&format!("desktop-{number}"))).collect();
    for disk in &disks {
        let writer = rig.connect(OWNER, *disk);
        rig.request(OWNER, writer, write(0));
    }
    rig.run(1);
    let is_mirrored_on_reader = |rig: &Rig| rig.logs[READER].stats().mirrored_bytes > 0;
    assert!(is_mirrored_on_reader(&rig));
    rig.set_members(ALL, 1);
    rig.run(2);
    assert!(!is_mirrored_on_reader(&rig) && rig.logs[OWNER].stats().dirty_bytes > 0);
    assert!(disks.iter().all(|disk| record(&rig, *disk).epoch.0 == 1));
}
