//! Only commands change who may write (A1 to A6).

use crate::faults::io_error;
use crate::guests::{Client, read_of, write_of};
use crate::rig::Rig;
use blockpool_block::AttachmentChange::{Attach, AttachIncoming, Detach, HandoverFrom};
use blockpool_block::{BLOCK_BYTES, DiskId, Token};
use blockpool_disk::{Command, CommandError, HangUp, Reply, Request};
use std::time::Duration;

fn fill_first_block(byte: u8) -> Request {
    Request::Write { offset: 0, data: vec![byte; BLOCK_BYTES].into() }
}

fn first_byte(rig: &mut Rig, host: usize, disk: DiskId) -> u8 {
    let reader = rig.connect(host, disk, None);
    let Reply::Blocks(blocks) = rig.ask(reader, read_of(0, 1)) else { panic!("no read") };
    rig.disconnect(reader);
    blocks[0][0]
}

/// A guest on host 0 of three, which has filled the first block with ones.
fn running_guest() -> (Rig, DiskId, Token, Client) {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let (guest, token) = rig.attach_as(0, disk, Attach);
    assert!(matches!(rig.ask(guest, fill_first_block(1)), Reply::Written));
    (rig, disk, token, guest)
}

#[test]
fn a_start_takes_one_rename_and_the_first_write_needs_no_etcd() {
    let mut rig = Rig::of(3);
    let (disk, attachment) = (rig.create_plain(), rig.new_attachment(0));
    rig.change(0, disk, Attach(attachment));
    assert_eq!(rig.stats(0).takeovers, 1);
    rig.faults.etcd_calls_left = Some(0);
    rig.run(30);
    let guest = rig.connect(0, disk, Some(attachment.token));
    rig.write(guest, 0, 1);
}

#[test]
fn a_disk_whose_vm_never_connects_is_closed_and_stays_attached() {
    let mut rig = Rig::of(3);
    let (disk, attachment) = (rig.create_plain(), rig.new_attachment(0));
    rig.change(0, disk, Attach(attachment));
    rig.run(62);
    assert!(rig.is_closed(disk) && rig.head(disk).attachments.current == Some(attachment));
}

#[test]
fn a_migration_leaves_the_disk_with_its_source_until_the_handover() {
    let (mut rig, disk, token, source) = running_guest();
    let (destination, incoming) = rig.attach_incoming(1, disk);
    rig.submit(destination, fill_first_block(2));
    rig.run(60);
    assert!(matches!(rig.ask(destination, read_of(0, 1)), Reply::Blocks(blocks) if blocks[0][0] == 1));
    assert!(matches!(rig.ask(destination, Request::Flush), Reply::Written));
    rig.write(source, 1, 1);
    assert_eq!((rig.stats(1).takeovers, rig.answered(destination)), (0, 2));
    let waiting = rig.status(1, disk).waiting_for_handover;
    assert!(matches!(waiting[..], [(it, wait)] if it == incoming && wait.as_secs() >= 60));

    let began = rig.now;
    rig.change(1, disk, HandoverFrom(token));
    rig.run_millis(10);
    assert!(rig.answered(destination) == 3 && rig.now.since(began) <= Duration::from_millis(100));
    assert!(matches!(rig.ask(source, read_of(0, 1)), Reply::Revoked));
    assert!(matches!(rig.ask(source, write_of(0, 1)), Reply::Revoked));
    assert!(matches!(rig.ask(source, Request::Flush), Reply::Written));
    assert_eq!(first_byte(&mut rig, 2, disk), 2);
}

#[test]
fn a_destination_learns_of_a_handover_or_a_detach_that_another_host_has_made() {
    for is_handed_over in [false, true] {
        let (mut rig, disk, token, _) = running_guest();
        let (destination, incoming) = rig.attach_incoming(1, disk);
        let write = rig.submit(destination, fill_first_block(2));
        rig.run(1);
        rig.change(0, disk, if is_handed_over { HandoverFrom(token) } else { Detach(incoming) });
        rig.run_millis(400);
        assert_eq!(matches!(rig.take_reply(write).unwrap(), Reply::Written), is_handed_over);
        assert_eq!(first_byte(&mut rig, 2, disk), if is_handed_over { 2 } else { 1 });
    }
}

#[test]
fn an_incoming_write_is_answered_if_it_changes_nothing_and_overlaps_none_that_waits() {
    let (mut rig, disk, ..) = running_guest();
    let (destination, _) = rig.attach_incoming(1, disk);
    let across_blocks = || Request::Write { offset: 4094, data: vec![1, 1, 0, 0, 0].into() };
    let whole = Request::write(0, vec![1; BLOCK_BYTES].into());
    for unchanged in [whole, across_blocks(), Request::Zero { offset: 4096, length: 1 << 20 }] {
        assert!(matches!(rig.ask(destination, unchanged), Reply::Written));
    }
    rig.submit(destination, Request::Zero { offset: 4095, length: 1 });
    rig.submit(destination, across_blocks());
    rig.submit(destination, Request::Write { offset: 0, data: vec![1; 512].into() });
    rig.run(5);
    assert_eq!((rig.answered(destination), rig.stats(0).blocks_written), (3, 1));
}

#[test]
fn a_handshake_ends_the_tokens_older_connection_and_drops_its_writes() {
    let (mut rig, disk, token, older) = running_guest();
    rig.ask(older, write_of(1, 1));
    rig.command(0, disk, Command::Drain).unwrap();
    // The first of these waits for the rest of its block, which the second shares, so neither is numbered.
    rig.hang(|_| true);
    rig.submit(older, Request::Write { offset: 4096, data: vec![9].into() });
    rig.submit(older, Request::write(0, vec![2; 2 * BLOCK_BYTES].into()));
    rig.connect(0, disk, Some(token));
    rig.run_millis(10);
    rig.mend_array();
    rig.run(1);
    assert_eq!(
        (first_byte(&mut rig, 0, disk), &rig.guests.closed[..]),
        (1, &[(older.connection, HangUp::Replaced)][..])
    );
}

#[test]
fn a_repeated_request_does_not_revive_an_incoming_token_that_has_been_detached() {
    let (mut rig, disk, ..) = running_guest();
    let (seen, attachment) = (rig.head(disk).attachments_since, rig.new_attachment(1));
    let change = AttachIncoming { attachment, from: None };
    rig.change(0, disk, change);
    rig.change(0, disk, Detach(attachment.token));
    assert_eq!(
        rig.command(1, disk, Command::ChangeAttachments { change, marks: Default::default(), seen }),
        Err(CommandError::Overtaken)
    );
}

#[test]
fn an_attach_that_is_given_up_does_not_revoke_a_guest_later() {
    let (mut rig, disk, _, guest) = running_guest();
    rig.hang(|_| true);
    let other = rig.start(1, disk);
    rig.run(6);
    rig.disconnect(other);
    rig.mend_array();
    rig.run(10);
    rig.write(guest, 2, 1);
}

#[test]
fn an_attach_on_the_owners_host_returns_only_once_the_earlier_writes_can_be_read() {
    let (mut rig, disk, _, guest) = running_guest();
    rig.faults.network = Some(Box::new(|_, _, now| now + Duration::from_millis(50)));
    rig.submit(guest, fill_first_block(2));
    rig.run_millis(10);
    rig.attach(0, disk);
    assert_eq!((first_byte(&mut rig, 0, disk), rig.answered(guest)), (2, 2));
}

#[test]
fn a_write_that_may_have_landed_is_not_refused_but_its_connection_is_closed() {
    let (mut rig, disk, _, guest) = running_guest();
    let write = rig.submit(guest, fill_first_block(2));
    rig.run_for(Duration::from_micros(50));
    rig.cut_off([0]);
    rig.attach(1, disk);
    rig.cut_off([]);
    rig.run(5);
    assert!(rig.take_reply(write).is_none() && rig.guests.closed == [(guest.connection, HangUp::WritesInDoubt)]);
}

#[test]
fn a_guest_whose_host_was_cut_off_amid_its_writes_keeps_its_connection() {
    // The peer has none of the writes, or all.
    for micros in [0, 50] {
        let (mut rig, disk, _, guest) = running_guest();
        if micros == 0 {
            rig.cut_off([0]);
        }
        let writes = [fill_first_block(2), write_of(1, 600), fill_first_block(3)].map(|it| rig.submit(guest, it));
        rig.run_for(Duration::from_micros(micros));
        rig.cut_off([0]);
        rig.set_members([1, 2]);
        rig.run(15);
        assert!(rig.is_closed(disk));
        rig.cut_off([]);
        rig.list_living_hosts();
        rig.run(2);
        assert_eq!(rig.guests.closed, []);
        assert!(writes.iter().all(|write| matches!(rig.take_reply(*write), Some(Reply::Written))));
        rig.assert_written(guest, 1, 600);
        rig.kill(0);
        assert_eq!(first_byte(&mut rig, 1, disk), 3);
    }
}

#[test]
fn a_write_in_doubt_is_not_repeated_once_its_client_has_gone() {
    let (mut rig, disk, token, guest) = running_guest();
    rig.cut_off([0]);
    rig.submit(guest, fill_first_block(2));
    rig.set_members([1, 2]);
    rig.run(15);
    // Its host learns of the takeover, and finds no peer.
    rig.set_members([0]);
    rig.cut_off([1, 2]);
    rig.run(15);
    assert!(rig.head(disk).is_alone && rig.guests.closed.is_empty());
    let before = first_byte(&mut rig, 0, disk);
    let guest = rig.connect(0, disk, Some(token));
    rig.cut_off([]);
    rig.list_living_hosts();
    rig.write(guest, 1, 1);
    assert!(before != 2 && first_byte(&mut rig, 0, disk) == before);
}

#[test]
fn a_revoked_connection_whose_host_lacks_etcd_gets_no_forwarded_read() {
    let (mut rig, disk, ..) = running_guest();
    let (destination, incoming) = rig.attach_incoming(1, disk);
    rig.faults.without_etcd = vec![1];
    rig.change(0, disk, Detach(incoming));
    assert!(matches!(rig.ask(destination, read_of(0, 1)), Reply::Revoked));
}

#[test]
fn a_disk_whose_volume_is_missing_can_be_detached() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    let (guest, token) = rig.attach_as(0, disk, Attach);
    rig.write(guest, 0, 1);
    rig.kill(0);
    rig.fail(io_error(), |it| it.is_home);
    rig.change(1, disk, Detach(token));
    assert!(rig.head(disk).attachments.is_empty());
}

#[test]
fn a_reader_neither_writes_nor_takes_the_disk_nor_keeps_a_drain_from_closing_it() {
    let (mut rig, disk, _, guest) = running_guest();
    let reader = rig.connect(0, disk, None);
    rig.disconnect(guest);
    rig.run(60);
    assert!(matches!(rig.ask(reader, write_of(0, 1)), Reply::Revoked));
    rig.command(0, disk, Command::Drain).unwrap();
    assert!(first_byte(&mut rig, 1, disk) == 1 && rig.is_closed(disk));
}

/// The guest is started on host 2, which is paused with its first write, and then on host 0.
fn restart_twice(rig: &mut Rig, disk: DiskId, idle: Client) {
    let restarted = rig.attach(2, disk);
    rig.run_millis(100);
    rig.cut_off([2]);
    rig.submit(restarted, fill_first_block(2));
    let last = rig.attach(0, disk);
    assert!(matches!(rig.ask(last, fill_first_block(3)), Reply::Written));
    assert!(matches!(rig.ask(idle, fill_first_block(4)), Reply::Revoked));
    rig.cut_off([]);
    rig.run(10);
    assert_eq!(first_byte(rig, 0, disk), 3, "a ghost write has landed");
}

#[test]
fn no_ghost_write_lands_whether_or_not_the_first_writer_has_reconnected() {
    for reconnects in [false, true] {
        let (mut rig, disk, token, mut guest) = running_guest();
        if reconnects {
            rig.disconnect(guest);
            guest = rig.connect(0, disk, Some(token));
        }
        restart_twice(&mut rig, disk, guest);
    }
}

#[test]
fn no_ghost_write_lands_if_etcds_answer_is_lost() {
    for calls in 2..4 {
        let (mut rig, disk, _, earlier) = running_guest();
        let attachment = rig.new_attachment(0);
        rig.faults.etcd_calls_left = Some(calls);
        rig.begin_change(0, disk, Attach(attachment));
        rig.run_millis(100);
        assert_eq!(rig.head(disk).attachments.current, Some(attachment));
        rig.submit(earlier, fill_first_block(1));
        rig.run(1);
        assert_eq!(rig.answered(earlier), 1, "a write was answered after its token had been removed");
        rig.faults.etcd_calls_left = None;
        restart_twice(&mut rig, disk, earlier);
    }
}

#[test]
fn no_ghost_write_lands_on_a_destination_that_was_idle_while_its_source_was_paused() {
    let (mut rig, disk, token, source) = running_guest();
    let (destination, _) = rig.attach_incoming(2, disk);
    rig.cut_off([0]);
    rig.submit(source, fill_first_block(2));
    rig.begin_change(2, disk, HandoverFrom(token));
    assert!(matches!(rig.ask(destination, fill_first_block(3)), Reply::Written));
    rig.cut_off([]);
    rig.run(10);
    assert_eq!(first_byte(&mut rig, 0, disk), 3, "a ghost write has landed");
}

#[test]
fn an_unanswered_write_stays_gone_if_etcd_and_all_holders_are_lost_before_the_array_takes_a_batch() {
    let (mut rig, disk, _, guest) = running_guest();
    rig.command(0, disk, Command::Drain).unwrap();
    rig.cut_off([0]);
    rig.submit(guest, fill_first_block(2));
    rig.fill_array();
    rig.attach(1, disk);
    assert_eq!(first_byte(&mut rig, 1, disk), 1);
    (1..3).for_each(|host| rig.kill(host));
    rig.etcd.clear();
    rig.mend_array();
    rig.cut_off([]);
    rig.run(30);
    rig.reopen(disk);
    assert_eq!(first_byte(&mut rig, 0, disk), 1, "the unanswered write has returned");
}

#[test]
fn a_write_through_that_a_destination_repeats_is_answered_only_once_it_is_on_the_volume() {
    let mut rig = Rig::of(3);
    let disk = rig.create_plain();
    rig.switch_write_through(disk, true);
    let source = rig.attach(0, disk);
    rig.write(source, 1, 1);
    let (target, _) = rig.attach_incoming(1, disk);
    rig.hang(|it| it.is_write);
    rig.submit(source, write_of(0, 1));
    rig.run(1);
    let repeated = rig.submit(target, write_of(0, 1));
    rig.run(1);
    assert!(rig.take_reply(repeated).is_none());

    rig.mend_array();
    assert!(matches!(rig.run_until(|rig| rig.take_reply(repeated)), Reply::Written));
    assert_eq!(rig.at_home(disk, [0]), 1);
}

#[test]
fn a_destinations_write_of_the_same_bytes_is_not_answered_on_a_dead_peers_lease() {
    let mut rig = Rig::of(3);
    let disk = rig.create();
    let source = rig.attach(0, disk);
    let (destination, _) = rig.attach_incoming(0, disk);
    rig.run(1);
    rig.write(source, 0, 4);
    rig.cut_off([rig.peer(disk)]);
    rig.write(destination, 0, 4);
    assert!(rig.outlives_power_cut_and_reopen(disk, 4));
}

#[test]
fn a_disk_does_not_grow_while_it_has_an_incoming_token() {
    let (mut rig, disk, ..) = running_guest();
    let seen = rig.head(disk).attachments_since;
    rig.attach_incoming(1, disk);
    let grow = Command::Alter { change: blockpool_store::Change::Grow { size_bytes: 1 << 45 }, seen };
    let outcome = rig.command(0, disk, grow);
    assert!(matches!(outcome, Err(CommandError::Refused(_))), "{outcome:?}");
}
