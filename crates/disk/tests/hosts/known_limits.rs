//! Bugs that are open. Each test says what should happen, and is expected to fail with its own message.

use crate::faults::io_error;
use crate::guests::read_of;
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

#[test]
#[should_panic(expected = "the read waits for etcd")]
fn a_forwarded_read_goes_on_soon_after_a_pause_without_etcd() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    let reader = rig.connect(3 - rig.peer(disk), disk, None);
    rig.assert_written(reader, 0, 1);
    (rig.faults.etcd_calls_left, rig.faults.etcd_timeout) = (Some(0), Duration::from_secs(5));
    rig.cut_off([0]);
    let cookie = rig.submit(reader, read_of(1, 1));
    rig.run(1);
    rig.cut_off([]);
    rig.run(3);
    let in_time = rig.take_reply(cookie);

    assert!(rig.reads_within(1, reader, 4));
    assert!(in_time.is_some(), "the read waits for etcd");
}

#[test]
#[should_panic(expected = "the trouble outlives its cause")]
fn no_trouble_outlives_a_busy_owners_failed_upkeep() {
    let mut rig = Rig::new(3, 256 << 20, 200);
    let disk = rig.adopt(100_000);
    let client = rig.attach(0, disk);
    let keep_busy = |rig: &mut Rig, seconds: u64| {
        for turn in 0..seconds * 10 {
            rig.scatter(client, [turn % 20]);
            rig.run_millis(100);
        }
    };
    keep_busy(&mut rig, 7);
    rig.fail(io_error(), |it| it.is_home);
    keep_busy(&mut rig, 12);
    rig.mend_array();
    keep_busy(&mut rig, 20);
    assert_eq!(rig.status(0, disk).trouble, None, "the trouble outlives its cause");
}

#[test]
#[should_panic(expected = "the taker's peer doesn't leave")]
fn a_host_leaves_after_all_holders_have_died_amid_a_takeover() {
    let mut rig = Rig::of(4);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.write(client, 0, 4);
    let (head, holders) = (rig.head(disk), [0, rig.peer(disk)]);
    let others = Vec::from_iter((0..4).filter(|host| !holders.contains(host)));
    rig.faults.without_etcd.extend(holders);
    holders.into_iter().for_each(|host| rig.members[host].leaving = true);
    rig.tell_members();
    rig.hang(|it| it.changes_folder);
    let attachment = rig.new_attachment(others[0]);
    rig.begin_change(others[0], disk, AttachmentChange::Attach(attachment));
    rig.run(2);
    assert!(others.iter().all(|host| rig.unlogged_blocks(*host, disk) == 4));

    holders.into_iter().for_each(|host| rig.kill(host));
    rig.faults.hung.retain(|(host, ..)| !holders.contains(host));
    // The folder is away for a moment, which ends the attempt before its rename.
    let array = std::mem::take(&mut rig.array);
    rig.mend_array();
    rig.run(1);
    rig.array = array;
    assert_eq!(rig.head(disk), head);
    rig.leave(others[1]);
    rig.run(60);
    assert_eq!(rig.left, [others[1]], "the taker's peer doesn't leave");
}

#[test]
#[should_panic(expected = "the cached read waits for the array")]
fn a_lone_owner_reads_on_while_the_array_is_down() {
    let mut rig = Rig::of(2);
    let disk = rig.create();
    let client = rig.attach(0, disk);
    rig.keeps_blocks = true;
    rig.write(client, 0, 4);
    rig.leave(1);
    rig.run(70);
    assert!(rig.head(disk).is_alone && rig.reads_within(1, client, 4));
    rig.hang(|_| true);
    rig.run(60);
    assert!(rig.reads_within(1, client, 4), "the cached read waits for the array");
}
