//! Only the log knows whether a token has written, and the head remembers it (A7).

use crate::guests::Client;
use crate::rig::Rig;
use blockpool_block::AttachmentChange::{self, Attach, Detach, HandoverTo, Note, Undo};
use blockpool_block::{DiskId, Migration, Refusal, Token};
use blockpool_disk::{Command, CommandError, Head, Reply, Request, Switches};

fn site(floor: u32) -> (Rig, DiskId) {
    let mut rig = Rig::of(4);
    (0..4).for_each(|host| rig.give(host, rig.now, move |disks| disks.handle_floor(floor)));
    let disk = rig.create();
    (rig, disk)
}

/// What becomes of the writer's host, which is the first, before the disk is judged.
const FATES: [fn(&mut Rig, DiskId); 4] = [
    |_, _| {},
    |rig, disk| {
        let (switches, seen) = (rig.head(disk).switches, rig.head(disk).epoch.number);
        rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
    },
    |rig, _| {
        rig.kill(0);
        rig.run(10);
    },
    |rig, _| {
        rig.leave(0);
        rig.run(10);
    },
];

fn refusal(rig: &mut Rig, disk: DiskId, change: AttachmentChange) -> Option<Refusal> {
    let tag = rig.begin_change(3, disk, change);
    match rig.finish(tag) {
        Ok(_) => None,
        Err(CommandError::Refused(refusal)) => Some(refusal),
        Err(error) => panic!("{error}"),
    }
}

/// The source's first writes are still only in the hosts' memory when the destination's wait is noted.
fn waiting_destination(floor: u32) -> (Rig, DiskId, Client, Token) {
    let (mut rig, disk) = site(floor);
    let source = rig.attach(0, disk);
    let (_, incoming) = rig.attach_incoming(3, disk);
    rig.write(source, 0, 4);
    rig.change(3, disk, Note(incoming, Migration::DestinationWaits));
    (rig, disk, source, incoming)
}

#[test]
fn a_start_is_undone_only_if_it_has_not_written() {
    for (fate, writes) in FATES.into_iter().flat_map(|fate| [(fate, false), (fate, true)]) {
        let (mut rig, disk) = site(Head::VERSION_FLOOR);
        let earlier = rig.attach(0, disk);
        rig.write(earlier, 0, 4);
        let version = rig.head(disk).version().unwrap();
        let (guest, token) = rig.attach_as(0, disk, Attach);
        if writes {
            rig.write(guest, 4, 1);
        }
        fate(&mut rig, disk);
        let undo = Undo { token, last_writer: version, version };
        assert_eq!(refusal(&mut rig, disk, undo), writes.then_some(Refusal::HasWritten));
        let (head, expected) = (rig.head(disk), Some(if writes { token } else { version }));
        assert_eq!((head.attachments.last_writer, head.version(), head.has_written), (expected, expected, writes));
    }
}

#[test]
fn a_destination_gets_the_disk_only_if_its_source_has_not_written_since_it_waits() {
    for (fate, writes) in FATES.into_iter().flat_map(|fate| [(fate, false), (fate, true)]) {
        let (mut rig, disk, source, incoming) = waiting_destination(Head::VERSION_FLOOR);
        if writes {
            rig.write(source, 4, 1);
        }
        fate(&mut rig, disk);
        for _ in 0..2 {
            assert_eq!(refusal(&mut rig, disk, HandoverTo(incoming)), writes.then_some(Refusal::SourceHasRun));
        }
        assert_eq!(rig.head(disk).attachments.incoming.is_some(), writes);
    }
}

#[test]
fn a_source_goes_on_after_a_refused_handover_and_may_migrate_again() {
    let (mut rig, disk, source, incoming) = waiting_destination(Head::VERSION_FLOOR);
    rig.write(source, 4, 1);
    assert_eq!(refusal(&mut rig, disk, HandoverTo(incoming)), Some(Refusal::SourceHasRun));
    rig.write(source, 5, 1);
    rig.change(3, disk, Detach(incoming));
    let (destination, next) = rig.attach_incoming(3, disk);
    rig.change(3, disk, Note(incoming, Migration::SourceHasRun));
    assert_eq!(refusal(&mut rig, disk, HandoverTo(next)), None);
    rig.assert_written(destination, 0, 6);
}

#[test]
fn nothing_is_noted_below_the_floor() {
    let (mut rig, disk, source, _) = waiting_destination(Head::VERSION_FLOOR - 1);
    rig.write(source, 4, 1);
    FATES[1](&mut rig, disk);
    assert_eq!((rig.head(disk).has_written, rig.head(disk).migration), (false, Migration::Begun));
}

#[test]
fn a_destination_that_has_missed_a_switch_flushes_by_it() {
    let (mut rig, disk) = site(Head::VERSION_FLOOR);
    let source = rig.attach(0, disk);
    let (destination, _) = rig.attach_incoming(3, disk);
    let (switches, seen) = (Switches { durable_flush: true, ..Switches::default() }, rig.head(disk).epoch.number);
    rig.run(1);
    rig.faults.cut_off.push(3);
    rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
    rig.run(1);
    rig.faults.cut_off.clear();
    rig.run(5);
    rig.write(source, 0, 4);
    assert!(matches!(rig.ask(destination, Request::Flush), Reply::Written));
    assert!(rig.outlives_power_cut_and_reopen(disk, 4));
}
