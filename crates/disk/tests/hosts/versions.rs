//! A disk's version changes with each writer and each new content, and with nothing else (R36).

use crate::rig::Rig;
use blockpool_block::AttachmentChange::{Attach, Detach, HandoverTo, Retire, Save, Undo};
use blockpool_block::{DiskId, Token};
use blockpool_disk::{Command, Head};
use blockpool_store::Change;

const MEMORY: Token = Token(u64::MAX);

fn site_with_floor(floor: u32) -> (Rig, DiskId) {
    let mut rig = Rig::of(3);
    raise_floor(&mut rig, floor);
    let disk = rig.create();
    (rig, disk)
}

fn raise_floor(rig: &mut Rig, floor: u32) {
    (0..3).for_each(|host| rig.give(host, rig.now, move |disks| disks.handle_floor(floor)));
}

fn reset(rig: &mut Rig, disk: DiskId) {
    let seen = rig.head(disk).attachments_since;
    rig.command(0, disk, Command::Alter { change: Change::Reset { origin: None }, seen }).unwrap();
}

#[test]
fn the_end_of_a_vm_leaves_the_version_and_no_earlier_one_returns() {
    let (mut rig, disk) = site_with_floor(Head::VERSION_FLOOR);
    let save = |token| Save { token, memory: MEMORY };
    let mut earlier = vec![rig.head(disk).version()];
    for ending in [save, save, Retire, Detach] {
        let (_, token) = rig.attach_as(0, disk, Attach);
        let version = rig.head(disk).version();
        rig.change(1, disk, ending(token));
        rig.command(0, disk, Command::Drain).unwrap();
        assert_eq!(rig.head(disk).version(), version);
        assert!(!earlier.contains(&version));
        earlier.push(version);
    }
    for _ in 0..2 {
        reset(&mut rig, disk);
        assert!(!earlier.contains(&rig.head(disk).version()));
        earlier.push(rig.head(disk).version());
    }
}

#[test]
fn a_migration_changes_the_version_only_with_its_handover() {
    let (mut rig, disk) = site_with_floor(Head::VERSION_FLOOR);
    let (_, source) = rig.attach_as(0, disk, Attach);
    let (_, failed) = rig.attach_incoming(1, disk);
    assert_eq!(rig.head(disk).version(), Some(source));
    rig.change(1, disk, Detach(failed));
    assert_eq!(rig.head(disk).version(), Some(source));
    let (_, destination) = rig.attach_incoming(1, disk);
    rig.change(1, disk, HandoverTo(destination));
    rig.change(1, disk, Retire(destination));
    assert_eq!(rig.head(disk).version(), Some(destination));
}

#[test]
fn an_undo_gives_the_version_back_unless_another_has_had_the_disk() {
    let (mut rig, disk) = site_with_floor(Head::VERSION_FLOOR);
    reset(&mut rig, disk);
    let version = rig.head(disk).version().unwrap();
    let (_, token) = rig.attach_as(0, disk, Attach);
    let undo = Undo { token, last_writer: MEMORY, version };
    rig.change(1, disk, undo);
    assert_eq!((rig.head(disk).version(), rig.head(disk).attachments.last_writer), (Some(version), Some(MEMORY)));
    let (_, next) = rig.attach_as(0, disk, Attach);
    rig.change(1, disk, undo);
    assert_eq!(rig.head(disk).version(), Some(next));
}

#[test]
fn no_version_is_stored_below_its_floor_and_raising_that_changes_none() {
    let (mut rig, disk) = site_with_floor(Head::VERSION_FLOOR - 1);
    reset(&mut rig, disk);
    let (_, token) = rig.attach_as(0, disk, Attach);
    rig.change(0, disk, Save { token, memory: MEMORY });
    assert_eq!((rig.head(disk).stored_version, rig.head(disk).version()), (None, Some(MEMORY)));
    raise_floor(&mut rig, Head::VERSION_FLOOR);
    let (switches, seen) = (rig.head(disk).switches, rig.head(disk).epoch.number);
    rig.command(0, disk, Command::Switch { switches, seen }).unwrap();
    assert_eq!(rig.head(disk).stored_version, Some(MEMORY));
}
