//! A write that lay in a paused host while its guest was started elsewhere must not land (A2, A4).

use crate::attachments::{attach, attach_incoming, fill_first_block, first_byte};
use crate::redo_log::ask;
use crate::rig::Rig;
use crate::{MEMORY, READ, write};
use blockpool_block::{AttachmentChange, DiskId};
use blockpool_log::{ConnectionId, Reply};

/// The guest is started on host 2, which is paused with its first write, and then on host 0. The connection that has
/// been idle there all along has lost its token.
fn restart_twice(rig: &mut Rig, disk: DiskId, idle: ConnectionId) {
    rig.etcd_calls_left = None;
    let token = attach(rig, 2, disk);
    let restarted = rig.connect_with(2, disk, Some(token));
    rig.run_millis(100);
    rig.cut_off.push(2);
    rig.request(2, restarted, fill_first_block(2));
    let token = attach(rig, 0, disk);
    let last = rig.connect_with(0, disk, Some(token));
    assert!(matches!(ask(rig, 0, last, fill_first_block(3)), Reply::Written));
    assert!(matches!(ask(rig, 0, idle, fill_first_block(4)), Reply::Revoked));
    rig.cut_off.clear();
    rig.run(10);
    assert_eq!(first_byte(rig, 0, disk), 3, "a ghost write has landed");
}

#[test]
fn no_ghost_write_lands_after_the_first_writer_has_hung_up() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let source = rig.connect(0, disk);
    ask(&mut rig, 0, source, fill_first_block(1));
    let destination = rig.connect(0, disk);
    rig.disconnect(0, source);
    restart_twice(&mut rig, disk, destination);
}

#[test]
fn no_ghost_write_lands_if_the_answer_to_a_swap_is_lost() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let earlier = rig.connect(0, disk);
    ask(&mut rig, 0, earlier, write(1));
    rig.etcd_calls_left = Some(1);
    let attachment = rig.new_attachment(0);
    rig.command(0, disk, AttachmentChange::Attach(attachment));
    rig.run_millis(100);
    assert_eq!(rig.records[&disk].record.attachments.current, Some(attachment), "only etcd's answer is lost");
    rig.request(0, earlier, fill_first_block(1));
    rig.run(1);
    assert_eq!(rig.answered[&earlier], 1, "a write was answered after its token had been removed");
    restart_twice(&mut rig, disk, earlier);
}

#[test]
fn no_ghost_write_lands_on_a_destination_that_was_idle_while_its_source_was_paused() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let token = attach(&mut rig, 2, disk);
    let source = rig.connect_with(2, disk, Some(token));
    let incoming = attach_incoming(&mut rig, 0, disk);
    let destination = rig.connect_with(0, disk, Some(incoming));
    rig.cut_off.push(2);
    rig.request(2, source, fill_first_block(2));
    rig.command(0, disk, AttachmentChange::HandoverFrom(token));
    assert!(matches!(ask(&mut rig, 0, destination, fill_first_block(3)), Reply::Written));
    rig.cut_off.clear();
    rig.run(10);
    assert_eq!(first_byte(&mut rig, 0, disk), 3, "a ghost write has landed");
}

#[test]
fn no_ghost_write_lands_while_the_first_writer_stays_connected() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let source = rig.connect(0, disk);
    ask(&mut rig, 0, source, fill_first_block(1));
    let destination = rig.connect(0, disk);
    restart_twice(&mut rig, disk, destination);
}

#[test]
fn a_reader_that_hangs_up_makes_no_first_write_wait_for_etcd() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    let first = rig.connect(0, disk);
    ask(&mut rig, 0, first, write(1));
    let (second, backup) = (rig.connect(0, disk), rig.connect_reader(0, disk));
    ask(&mut rig, 0, backup, READ);
    rig.etcd_calls_left = Some(0);
    rig.disconnect(0, backup);
    assert!(matches!(ask(&mut rig, 0, second, write(2)), Reply::Written));
}
