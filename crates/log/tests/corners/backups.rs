//! A client that only reads, on a host that doesn't own the disk: a backup, or a VM that has moved.

use crate::attachments::migrate_to;
use crate::rig::Rig;
use crate::{MEMORY, READ, write};
use blockpool_block::DiskId;
use blockpool_log::ConnectionId;
use std::time::Duration;

/// A guest has written on host 0, which then loses the array. A read on host 1 waits for it.
fn read_from_owner_without_array() -> (Rig, DiskId, ConnectionId, ConnectionId) {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let guest = rig.connect(0, disk);
    rig.request(0, guest, write(1000));
    rig.run(1);
    rig.hung_host = Some(0);
    rig.logs[0].handle_array_reachable(false);
    let reader = rig.connect_reader(1, disk);
    rig.request(1, reader, READ);
    (rig, disk, guest, reader)
}

#[test]
fn a_backup_leaves_the_disk_with_an_active_guest() {
    let (mut rig, disk, guest, backup) = read_from_owner_without_array();
    let epoch = rig.records[&disk].record.epoch;
    for _ in 0..4 {
        rig.run(25);
        rig.request(0, guest, write(1000));
    }
    rig.run(1);
    assert_eq!((rig.answered[&guest], rig.records[&disk].record.epoch), (5, epoch));
    rig.hung_host = None;
    rig.logs[0].handle_array_reachable(true);
    rig.run(1);
    assert_eq!(rig.answered.get(&backup), Some(&1));
}

#[test]
fn a_backups_host_that_wakes_from_a_pause_leaves_the_disk_with_an_active_guest() {
    let (mut rig, disk, ..) = read_from_owner_without_array();
    let epoch = rig.records[&disk].record.epoch;
    rig.run(1);
    rig.now = rig.now + Duration::from_secs(12);
    rig.run(3);
    assert_eq!(rig.records[&disk].record.epoch, epoch);
}

#[test]
fn a_moved_vm_that_only_reads_gets_its_disk_from_an_owner_without_the_array() {
    for (source_hangs_up, seconds) in [(true, 3), (false, 32)] {
        let (mut rig, disk, source, _) = read_from_owner_without_array();
        let moved = migrate_to(&mut rig, 1, disk);
        rig.request(1, moved, READ);
        rig.run(1);
        if source_hangs_up {
            rig.disconnect(0, source);
        }
        rig.run(seconds);
        assert_eq!(rig.answered.get(&moved), Some(&1), "with the source gone: {source_hangs_up}");
    }
}

#[test]
fn a_backup_gets_the_disk_from_an_owner_without_the_array_once_its_guest_has_gone() {
    let (mut rig, _, guest, backup) = read_from_owner_without_array();
    rig.run(1);
    rig.disconnect(0, guest);
    rig.run(3);
    assert_eq!(rig.answered.get(&backup), Some(&1));
}

#[test]
fn a_backup_leaves_the_disk_with_a_silent_guest() {
    let (mut rig, _, guest, _) = read_from_owner_without_array();
    rig.run(60);
    rig.request(0, guest, write(1000));
    rig.run(60);
    assert_eq!(rig.answered[&guest], 2, "the guest's write waits");
}
