//! Hosts that know that they can't reach the array.

use crate::rig::Rig;
use crate::{MEMORY, write};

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
