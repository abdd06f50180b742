//! Only a write uses a save up (A2), or deletes what a start has kept.

use crate::guests::Client;
use crate::rig::Rig;
use blockpool_block::AttachmentChange::{self, Attach, AttachIncoming, Detach, Reserve, Save};
use blockpool_block::{DiskId, Refusal, Token};
use blockpool_disk::{Command, CommandError, MarkChange, Outcome};
use blockpool_store::{Change, Snapshot};

const MEMORY: Token = Token(u64::MAX);

fn change(
    rig: &mut Rig,
    host: usize,
    disk: DiskId,
    change: AttachmentChange,
    saved: Option<bool>,
) -> Result<(), CommandError> {
    let (marks, seen) =
        (MarkChange { used: saved.map(|_| true), saved, ..MarkChange::NONE }, rig.head(disk).attachments_since);
    rig.command(host, disk, Command::ChangeAttachments { change, marks, seen }).map(drop)
}

fn restore(rig: &mut Rig, host: usize, disk: DiskId) -> Result<(Client, Token), CommandError> {
    let attachment = rig.new_attachment(host);
    change(rig, host, disk, Reserve { attachment, after: MEMORY }, Some(true))?;
    Ok((rig.connect(host, disk, Some(attachment.token)), attachment.token))
}

/// The guest's four writes are still only in the hosts' memory.
fn saved_vm() -> (Rig, DiskId) {
    let mut rig = Rig::of(4);
    let disk = rig.create();
    let (guest, token) = rig.attach_as(0, disk, Attach);
    rig.write(guest, 0, 4);
    rig.disconnect(guest);
    change(&mut rig, 0, disk, Save { token, memory: MEMORY }, Some(true)).unwrap();
    (rig, disk)
}

#[test]
fn a_restore_can_be_repeated_unless_its_guest_has_written() {
    for (writes, seconds, dies) in (0..8).map(|bits| (bits & 1 != 0, if bits & 2 != 0 { 40 } else { 0 }, bits & 4 != 0))
    {
        let (mut rig, disk) = saved_vm();
        let (guest, token) = restore(&mut rig, 1, disk).unwrap();
        assert!(rig.unlogged_blocks(1, disk) > 0, "the restore has inherited no write");
        rig.assert_written(guest, 0, 4);
        if writes {
            rig.write(guest, 4, 1);
        }
        rig.run(seconds);
        if dies {
            rig.kill(1);
            rig.run(10);
        }
        let again = restore(&mut rig, 2, disk).map(drop);
        assert_eq!(again, if writes { Err(CommandError::Refused(Refusal::ChangedSince)) } else { Ok(()) });
        let head = rig.head(disk);
        assert_eq!(
            (head.attachments.last_writer, head.marks.saved),
            if writes { (Some(token), false) } else { (Some(MEMORY), true) }
        );
        if writes && !dies {
            rig.assert_written(guest, 0, 5);
            rig.write(guest, 5, 1);
        }
    }
}

#[test]
fn a_guest_that_writes_elsewhere_has_its_save_used_up_without_etcd_and_no_byte_changes() {
    for (is_drained, writes_meanwhile) in [(false, false), (true, false), (true, true)] {
        let (mut rig, disk) = saved_vm();
        if is_drained {
            rig.command(0, disk, Command::Drain).unwrap();
        }
        let (guest, token) = restore(&mut rig, 1, disk).unwrap();
        rig.faults.without_etcd = (0..4).collect();
        let tag = rig.begin(1, disk, Command::UseSaveUp(token));
        if writes_meanwhile {
            rig.write(guest, 0, 1);
        }
        rig.finish(tag).unwrap();
        rig.assert_written(guest, 0, 4);
        rig.kill(1);
        rig.faults.without_etcd.clear();
        rig.run(10);
        assert_eq!(restore(&mut rig, 2, disk).map(drop), Err(CommandError::Refused(Refusal::ChangedSince)));
    }
}

#[test]
fn a_late_word_of_an_earlier_restore_uses_no_save_up() {
    let (mut rig, disk) = saved_vm();
    let (guest, earlier) = restore(&mut rig, 1, disk).unwrap();
    rig.disconnect(guest);
    restore(&mut rig, 1, disk).unwrap();
    rig.command(1, disk, Command::UseSaveUp(earlier)).unwrap();
    restore(&mut rig, 2, disk).unwrap();
}

#[test]
fn a_write_that_is_only_in_a_rescue_file_uses_the_save_up() {
    for writes in [false, true] {
        let (mut rig, disk) = saved_vm();
        rig.command(0, disk, Command::Drain).unwrap();
        let (guest, token) = restore(&mut rig, 1, disk).unwrap();
        if writes {
            rig.write(guest, 4, 1);
        }
        rig.faults.without_etcd = (0..4).collect();
        (0..4).for_each(|host| rig.leave(host));
        rig.run(60);
        let mut rig = rig.restarted(4);
        change(&mut rig, 2, disk, Detach(token), None).unwrap();
        assert_eq!(rig.head(disk).attachments.last_writer, Some(if writes { token } else { MEMORY }));
    }
}

#[test]
fn a_restored_vm_migrates_and_that_uses_its_save_up() {
    for writes in [false, true] {
        let (mut rig, disk) = saved_vm();
        let (guest, token) = restore(&mut rig, 1, disk).unwrap();
        if writes {
            rig.write(guest, 4, 1);
        }
        let attachment = rig.new_attachment(2);
        change(&mut rig, 2, disk, AttachIncoming { attachment, from: None }, Some(false)).unwrap();
        let attachments = rig.head(disk).attachments;
        assert_eq!((attachments.last_writer, attachments.incoming), (Some(token), Some(attachment)));
    }
}

#[test]
fn what_a_start_has_kept_comes_back_as_used_and_goes_with_the_first_logged_write() {
    let (mut rig, disk) = saved_vm();
    let alter = |rig: &mut Rig, change, seen: Option<u32>| {
        let seen = seen.unwrap_or(rig.head(disk).attachments_since);
        rig.command(0, disk, Command::Alter { change, seen }).map(drop)
    };
    let keep = || Change::Snapshot { name: Snapshot::KEPT.into(), id: MEMORY.0, unix_seconds: 0 };
    assert_eq!(alter(&mut rig, keep(), Some(1)), Err(CommandError::Overtaken));
    alter(&mut rig, keep(), None).unwrap();
    alter(&mut rig, Change::Revert { name: Snapshot::KEPT.into() }, None).unwrap();
    let head = rig.head(disk);
    assert_eq!((head.attachments.last_writer, head.marks.used), (Some(MEMORY), true));

    alter(&mut rig, Change::Reset { origin: None }, None).unwrap();
    let guest = rig.attach(0, disk);
    for is_written in [false, true] {
        if is_written {
            rig.write(guest, 0, 1);
        }
        rig.command(0, disk, Command::Flush).unwrap();
        let Ok(Outcome::Found(_, description)) = rig.command(0, disk, Command::LookUp) else {
            panic!("no description")
        };
        assert_eq!(description.kept().is_none(), is_written);
    }
}
