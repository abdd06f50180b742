//! Bugs that are open. Each test says what should happen, and is expected to fail with its own message.

use crate::rig::Rig;
use blockpool_block::AttachmentChange;
use blockpool_disk::Command;
use std::time::Duration;

#[test]
#[should_panic(expected = "the host keeps a deleted disk's log and doesn't leave")]
fn a_host_that_has_missed_a_delete_leaves_though_etcd_has_lost_the_entry() {
    let mut rig = Rig::new(3, 64 << 20, 20_000);
    let disk = rig.create();
    let (client, token) = rig.attach_as(0, disk, AttachmentChange::Attach);
    rig.write(client, 0, 4);
    let peer = rig.head(disk).peers()[0].host.0 as usize;
    let paused = rig.hosts[peer].take();
    rig.list_living_hosts();
    rig.command(
        0,
        disk,
        Command::ChangeAttachments { change: AttachmentChange::Detach(token), marks: Default::default(), seen: 0 },
    )
    .unwrap();
    rig.command(0, disk, Command::Delete).unwrap();
    rig.run_for(Duration::from_secs(60));
    rig.etcd.clear();

    rig.hosts[peer] = paused;
    rig.list_living_hosts();
    rig.give(peer, rig.now, |disks| disks.handle_leave());
    rig.run_for(Duration::from_secs(60));
    assert!(rig.hosts[peer].is_none(), "the host keeps a deleted disk's log and doesn't leave");
}
