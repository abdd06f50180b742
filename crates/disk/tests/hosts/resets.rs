//! Resets (D12), and what began before a reset or a reopen (D16).

use crate::guests::{read_of, write_of};
use crate::rig::Rig;
use blockpool_block::{AttachmentChange, DiskId};
use blockpool_disk::{Command, CommandError, MarkChange, Reply, Request, Switches, VmMarks};
use blockpool_store::Change;

fn reset(rig: &Rig, disk: DiskId) -> Command {
    Command::Alter { change: Change::Reset { origin: None }, seen: rig.head(disk).attachments_since }
}

#[test]
fn a_late_or_repeated_reset_spares_the_vm_that_has_started_since() {
    for is_repeated in [false, true] {
        let mut rig = Rig::of(3);
        let disk = rig.create();
        let late = reset(&rig, disk);
        if is_repeated {
            rig.command(1, disk, late.clone()).unwrap();
        }
        let client = rig.attach(0, disk);
        rig.write(client, 0, 4);
        assert_eq!(rig.command(1, disk, late), Err(CommandError::Overtaken));
        rig.write(client, 4, 4);
        rig.assert_written(client, 0, 8);
    }
}

fn written_disk(rig: &mut Rig) -> DiskId {
    let disk = rig.create();
    let (attachment, marks) = (rig.new_attachment(0), MarkChange { used: Some(true), ..MarkChange::NONE });
    let change = AttachmentChange::Attach(attachment);
    rig.command(0, disk, Command::ChangeAttachments { change, marks, seen: 1 }).unwrap();
    let client = rig.connect(0, disk, Some(attachment.token));
    rig.write(client, 0, 4);
    rig.disconnect(client);
    rig.command(0, disk, Command::Drain).unwrap();
    disk
}

#[test]
fn a_late_reset_spares_a_disk_whose_auto_reset_has_been_switched_off_since() {
    let switch = |rig: &mut Rig, disk, auto_reset| {
        let (switches, seen) = (Switches { auto_reset, ..Switches::default() }, rig.head(disk).epoch.number);
        rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
    };
    let mut rig = Rig::of(3);
    let disk = written_disk(&mut rig);
    switch(&mut rig, disk, true);
    let late = reset(&rig, disk);
    switch(&mut rig, disk, false);
    assert_eq!(rig.command(1, disk, late), Err(CommandError::Overtaken));
    let reader = rig.connect(0, disk, None);
    rig.assert_written(reader, 0, 4);
}

#[test]
fn a_reader_never_sees_both_sides_of_a_reset() {
    for host in 0..3 {
        let mut rig = Rig::of(3);
        let disk = written_disk(&mut rig);
        let early = rig.connect(host, disk, None);
        rig.assert_written(early, 0, 2);
        rig.hang(|it| it.is_write);
        let resetting = rig.begin(0, disk, reset(&rig, disk));
        rig.run(1);
        let amid = rig.connect(host, disk, None);
        assert!(!rig.reads_within(1, amid, 2));
        rig.mend_array();
        rig.finish(resetting).unwrap();
        assert!(matches!(rig.ask(early, read_of(2, 2)), Reply::Failed));
        assert!(matches!(rig.ask(amid, read_of(2, 1)), Reply::Blocks(blocks) if blocks[0].is_zero()));
    }
}

#[test]
fn a_reset_that_was_given_up_is_not_tried_again_and_leaves_the_disk_used() {
    for only_flushes_fail in [false, true] {
        let mut rig = Rig::of(3);
        let disk = written_disk(&mut rig);
        match only_flushes_fail {
            true => rig.fail(crate::faults::io_error(), |it| it.is_flush),
            false => rig.fill_array(),
        }
        let resetting = rig.begin(0, disk, reset(&rig, disk));
        rig.run(5);
        let reader = rig.connect(0, disk, None);
        rig.give(0, rig.now, move |disks| disks.cancel_command(resetting));
        rig.run(5);
        rig.mend_array();
        rig.run(10);
        rig.assert_written(reader, 0, 4);
        assert!(rig.head(disk).marks.used && rig.outlives_power_cut_and_reopen(disk, 4));
        rig.command(0, disk, reset(&rig, disk)).unwrap();
        assert_eq!(rig.head(disk).marks, VmMarks::default());
    }
}

#[test]
fn neither_a_flush_nor_a_snapshot_confirms_writes_that_a_reopen_has_given_up() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let switches = Switches { durable_flush: true, ..Switches::default() };
    rig.command(0, disk, Command::Switch { switches, seen: 1 }).unwrap();
    let (client, token) = rig.attach_as(0, disk, AttachmentChange::Attach);
    assert!(matches!(rig.ask(client, write_of(0, 4)), Reply::Written));
    let change = Change::Snapshot { name: "backup".into(), id: 1, unix_seconds: 0 };
    let snapshot = Command::Alter { change, seen: rig.head(disk).attachments_since };

    let mut rig = rig.after_power_cut();
    let client = rig.connect(0, disk, Some(token));
    let flush = rig.submit(client, Request::Flush);
    rig.run(2);
    rig.reopen(disk);
    assert!(matches!(rig.run_until(|rig| rig.take_reply(flush)), Reply::Failed));
    assert!(matches!(rig.ask(client, Request::Flush), Reply::Failed));
    assert_eq!(rig.command(0, disk, snapshot), Err(CommandError::Replaced));
}

#[test]
fn a_client_that_was_told_a_guessed_size_is_served_only_if_that_is_right() {
    use crate::rig::DISK_BYTES;
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let (_, token) = rig.attach_as(0, disk, AttachmentChange::Attach);
    for wrong in [DISK_BYTES / 2, DISK_BYTES * 2] {
        let (writer, reader) =
            (rig.connect_by_guess(0, disk, Some(token), wrong), rig.connect_by_guess(1, disk, None, wrong));
        let cookies = [rig.submit(writer, write_of(0, 1)), rig.submit(reader, read_of(0, 1))];
        rig.run(2);
        assert!(matches!(cookies.map(|it| rig.take_reply(it)), [Some(Reply::Failed), Some(Reply::Failed)]));
    }
    let (writer, reader) =
        (rig.connect_by_guess(0, disk, Some(token), DISK_BYTES), rig.connect_by_guess(1, disk, None, DISK_BYTES));
    rig.write(writer, 0, 1);
    rig.assert_written(reader, 0, 1);
}

#[test]
fn a_reset_that_a_start_interrupts_succeeds_just_if_it_has_taken_effect() {
    let mut outcomes = Vec::new();
    for millis in 0..150 {
        let mut rig = Rig::of(3);
        let disk = written_disk(&mut rig);
        let resetting = rig.begin(0, disk, reset(&rig, disk));
        rig.run_millis(millis);
        let client = rig.start(1, disk);
        let is_done = rig.finish(resetting).is_ok();
        assert_eq!(is_done, !rig.reads_within(10, client, 4), "after {millis} ms");
        outcomes.push(is_done);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}
