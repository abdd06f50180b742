//! Hosts that know that they can't reach the array.

use crate::rig::Rig;
use crate::{MEMORY, write};
use blockpool_block::ArrayError;

#[test]
fn a_host_without_the_array_takes_no_disk_until_it_has_it_again() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    rig.logs[0].handle_array_reachable(false);
    let client = rig.connect(0, disk);
    rig.request(0, client, write(0));
    rig.run(60);
    assert_eq!(rig.records[&disk].record.owner, None);
    rig.logs[0].handle_array_reachable(true);
    rig.run(1);
    assert_eq!(rig.replies.len(), 1);
}

#[test]
fn a_peer_without_the_array_has_another_host_take_its_orphan() {
    for noticed_after_seconds in [0, 10] {
        let mut rig = Rig::new(4, MEMORY);
        let disk = rig.create("desktop");
        let client = rig.connect(0, disk);
        rig.request(0, client, write(0));
        rig.run(1);
        let peer = rig.records[&disk].record.segments[0].peers[0].host.0 as usize;
        (rig.cut_off, rig.without_array, rig.unfenceable) = (vec![0], Some(peer), vec![peer]);
        rig.set_members(1..4, 0);
        rig.run(noticed_after_seconds);
        rig.logs[peer].handle_array_reachable(false);
        rig.run(20);
        let record = &rig.records[&disk].record;
        assert!(record.is_clean() && rig.stored[&record.volume.id].len() == 1, "{record:?}");
    }
}

#[test]
fn a_peer_whose_own_write_to_the_disk_may_still_land_has_another_host_take_its_orphan() {
    let mut rig = Rig::new(4, MEMORY);
    rig.set_members(0..2, 0);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    rig.request(0, client, write(0));
    rig.failing_volume = Some(("desktop.redo", ArrayError::Failed("the writer has died".into())));
    rig.run(1);
    rig.lingering_session = rig.sessions.first().map(|(_, session)| *session);
    rig.run(10);
    rig.disconnect(0, client);
    rig.failing_volume = None;
    let client = rig.connect(1, disk);
    rig.request(1, client, write(1));
    rig.run(20);
    assert_eq!((rig.replies.len(), rig.records[&disk].record.segments[0].peers[0].host.0), (2, 0));

    rig.cut_off = vec![1];
    rig.set_members([0, 2, 3], 0);
    rig.run(20);
    assert!(rig.logs[2..].iter().flat_map(|log| log.disks()).any(|disk| disk.serving && disk.unlogged_bytes == 0));
}

/// A known issue (see the README), so this is expected to fail.
#[test]
#[should_panic(expected = "the guest on host 0 still waits")]
fn a_guest_is_served_on_a_host_whose_own_write_to_the_disk_may_still_land() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let client = rig.connect(0, disk);
    rig.request(0, client, write(0));
    rig.failing_volume = Some(("desktop.redo", ArrayError::Failed("the writer has died".into())));
    rig.run(1);
    rig.lingering_session = rig.sessions.first().map(|(_, session)| *session);
    rig.run(10);
    rig.failing_volume = None;
    for (host, addr) in [(1, 1), (0, 2)] {
        let client = rig.connect(host, disk);
        rig.request(host, client, write(addr));
        rig.run(60);
        assert!(rig.answered.contains_key(&client), "the guest on host {host} still waits");
        rig.disconnect(host, client);
    }
}
