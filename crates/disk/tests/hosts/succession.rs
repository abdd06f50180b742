//! A working guest's owner is sealed only if it can be succeeded (D7), and an owner without a peer needs no heir (S15).

use crate::faults::io_error;
use crate::guests::{Client, read_of};
use crate::rig::Rig;
use blockpool_block::{AttachmentChange, DiskId};
use blockpool_disk::{Command, CommandError, Reply};
use blockpool_store::Change;
use std::time::Duration;

fn running(hosts: usize, create: fn(&mut Rig) -> DiskId) -> (Rig, DiskId, Client) {
    let mut rig = Rig::of(hosts);
    let disk = create(&mut rig);
    let client = rig.attach(0, disk);
    rig.run(1);
    (rig, disk, client)
}

#[test]
fn a_guest_goes_on_while_etcd_is_full() {
    let (mut rig, disk, client) = running(3, Rig::create_plain);
    rig.faults.is_etcd_full = true;
    rig.write(client, 0, 4);
    let attachment = rig.new_attachment(1);
    let migration = rig.begin_change(1, disk, AttachmentChange::AttachIncoming { attachment, from: None });
    rig.finish(migration).unwrap_err();
    rig.run(30);
    rig.write(client, 4, 4);
    rig.faults.is_etcd_full = false;
    rig.command(0, disk, Command::Drain).unwrap();
    assert_eq!(rig.at_home(disk, 0..8), 8);
}

#[test]
fn a_guest_goes_on_when_its_peer_is_stopped_while_the_array_is_read_only() {
    let (mut rig, disk, client) = running(3, Rig::create);
    rig.fail(io_error(), |it| it.changes_folder);
    rig.leave(rig.peer(disk));
    rig.run(20);
    rig.write(client, 0, 4);
    rig.mend_array();
    rig.run(10);
    assert_eq!(rig.left.len(), 1);
}

#[test]
fn the_first_write_through_needs_no_etcd() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    rig.switch_write_through(disk, true);
    let client = rig.attach(1, disk);
    rig.faults.etcd_calls_left = Some(0);
    rig.write(client, 0, 4);
    assert_eq!(rig.at_home(disk, 0..4), 4);
}

#[test]
fn the_only_peer_is_kept_while_it_lacks_only_etcd() {
    let (mut rig, disk, client) = running(2, Rig::create);
    rig.faults.without_etcd = vec![1];
    rig.set_members([0]);
    rig.run(60);
    for start in 0..3 {
        rig.write(client, start, 1);
        rig.command(0, disk, Command::Drain).unwrap();
    }
    assert_eq!(rig.peer(disk), 1);
}

#[test]
fn a_takeover_keeps_the_only_peer_although_that_lacks_etcd() {
    let (mut rig, disk, client) = running(2, Rig::create_plain);
    rig.faults.without_etcd = vec![1];
    rig.set_members([0]);
    rig.run(60);
    let before = rig.head(disk);
    rig.write(client, 0, 1);
    rig.command(0, disk, Command::Drain).unwrap();
    assert!(rig.head(disk) != before && rig.head(disk).peers() == before.peers());
    rig.write(client, 1, 1);
}

#[test]
fn a_migration_leaves_the_disk_with_a_source_that_lacks_etcd() {
    let (mut rig, disk, client) = running(3, Rig::create);
    rig.faults.without_etcd = vec![0];
    let attachment = rig.new_attachment(1);
    let migration = rig.begin_change(1, disk, AttachmentChange::AttachIncoming { attachment, from: None });
    rig.finish(migration).unwrap_err();
    rig.write(client, 0, 4);
}

#[test]
fn a_reader_is_served_although_its_handshake_names_its_host_as_a_former_owner() {
    let (mut rig, disk, client) = running(3, Rig::create);
    let old = rig.etcd.clone();
    rig.disconnect(client);
    let client = rig.attach(1, disk);
    rig.write(client, 0, 4);
    rig.disconnect(client);
    rig.command(1, disk, Command::Drain).unwrap();
    rig.run(70);
    assert_eq!(rig.hosts[0].as_ref().unwrap().known_head(disk), None);
    let present = std::mem::replace(&mut rig.etcd, old);
    let reader = rig.connect(0, disk, None);
    rig.etcd = present;
    assert!(rig.reads_within(5, reader, 4));
}

fn alone() -> (Rig, DiskId, Client) {
    let (mut rig, disk, client) = running(2, Rig::create);
    rig.write(client, 0, 4);
    rig.leave(1);
    rig.run(10);
    assert!(rig.head(disk).owner().is_some() && rig.head(disk).peers().is_empty());
    (rig, disk, client)
}

#[test]
fn a_lone_owners_crash_needs_no_reopen_and_keeps_its_snapshot() {
    let (mut rig, disk, _) = alone();
    let alter = |rig: &Rig, change| Command::Alter { change, seen: rig.head(disk).attachments_since };
    rig.command(0, disk, alter(&rig, Change::Snapshot { name: "then".into(), id: 1, unix_seconds: 0 })).unwrap();
    assert!(rig.outlives_power_cut(disk, 4));
    rig.command(0, disk, alter(&rig, Change::Reset { origin: None })).unwrap();

    let mut rig = rig.after_power_cut();
    let client = rig.attach(1, disk);
    assert!(matches!(rig.ask(client, read_of(0, 1)), Reply::Blocks(blocks) if blocks[0].is_zero()));
    rig.command(1, disk, alter(&rig, Change::Revert { name: "then".into() })).unwrap();
    let client = rig.attach(1, disk);
    rig.assert_written(client, 0, 4);
}

#[test]
fn a_lone_owner_answers_no_read_that_it_cannot_confirm() {
    let (mut rig, _, client) = alone();
    rig.assert_written(client, 0, 4);
    rig.faults.without_etcd = vec![0];
    rig.fail(io_error(), |_| true);
    assert!(!rig.reads_within(5, client, 4));
    // Meanwhile the disk may have been taken, and the array may have gone back.
    rig.mend_array();
    assert!(!rig.reads_within(5, client, 4));
    rig.faults.without_etcd.clear();
    assert!(rig.reads_within(5, client, 4));
}

#[test]
fn a_lone_owner_reads_on_while_etcd_is_down() {
    let (mut rig, _, client) = alone();
    rig.faults.without_etcd = vec![0];
    rig.keeps_blocks = true;
    rig.run(60);
    assert!(rig.reads_within(1, client, 4));
}

#[test]
fn a_lone_owner_reads_on_once_the_array_is_back() {
    let (mut rig, _, client) = alone();
    rig.fail(io_error(), |_| true);
    rig.run(60);
    rig.mend_array();
    assert!(rig.reads_within(2, client, 4));
}

/// The owner is cut off for just as long as the takeover lasts. Then it reaches only a witness that has gone back.
#[test]
fn a_deposed_lone_owner_believes_neither_an_old_array_nor_an_old_etcd() {
    for (phase_millis, array_goes_back) in (0..700).step_by(100).flat_map(|it| [(it, true), (it, false)]) {
        let mut rig = Rig::of(3);
        rig.faults.network = Some(Box::new(|from, to, now| match from == 0 || to == 0 {
            true => now + Duration::from_secs(3600),
            false => now,
        }));
        rig.set_members([0]);
        rig.run(5);
        let disk = rig.create();
        let deposed = rig.attach(0, disk);
        rig.set_members([1, 2]);
        rig.run_millis(5000 + phase_millis);
        assert!(rig.head(disk).is_alone && matches!(rig.ask(deposed, read_of(0, 1)), Reply::Blocks(_)));

        let (old_array, old_etcd) = (rig.array.fork(), rig.etcd.clone());
        rig.faults.without_etcd = vec![0];
        rig.fail(io_error(), |it| it.host == 0);
        let successor = rig.attach(1, disk);
        rig.write(successor, 0, 1);
        if array_goes_back {
            rig.array.roll_back_to(&old_array);
            rig.mend_array();
        } else {
            rig.etcd = old_etcd;
            rig.faults.without_etcd.clear();
        }
        let read = rig.submit(deposed, read_of(0, 1));
        rig.run(10);
        assert!(!matches!(rig.take_reply(read), Some(Reply::Blocks(_))), "an old block is served");
    }
}

#[test]
fn a_flush_waits_for_no_fence() {
    let (mut rig, disk, client) = running(3, Rig::create_plain);
    rig.write(client, 0, 2);
    rig.command(0, disk, Command::Drain).unwrap();
    rig.kill(0);
    let client = rig.start(1, disk);
    rig.write(client, 2, 2);
    rig.command(1, disk, Command::Flush).unwrap();
    assert!(rig.at_home(disk, 2..4) == 0 && rig.outlives_power_cut_and_reopen(disk, 4));
}

#[test]
fn a_drain_leaves_the_disk_to_an_owner_that_is_changing_its_head() {
    let (mut rig, disk, _) = running(3, Rig::create);
    let (before, attachment) = (rig.head(disk), rig.new_attachment(0));
    rig.hang(|it| it.host == 0 && it.changes_folder);
    let attach = rig.begin_change(0, disk, AttachmentChange::Attach(attachment));
    rig.run_millis(50);
    let drain = rig.begin(1, disk, Command::Drain);
    rig.run_millis(200);
    rig.mend_array();
    assert_eq!(rig.finish(drain).err(), before.owner().map(CommandError::OwnedBy));
    rig.finish(attach).unwrap();
    assert_eq!(rig.head(disk).epoch.number, before.epoch.number + 1);
}
