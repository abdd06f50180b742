//! Only commands change who may write (A1 to A6).

use crate::redo_log::{ask, kill};
use crate::rig::Rig;
use crate::{MEMORY, READ, write};
use blockpool_block::AttachmentChange::{self, Attach, AttachIncoming, Detach, HandoverFrom};
use blockpool_block::{BLOCK_BYTES, DiskId, Token};
use blockpool_log::{AttachError, ConnectionId, Reply, Request};
use std::time::Duration;

pub fn fill_first_block(byte: u8) -> Request {
    Request::Write { offset: 0, data: vec![byte; BLOCK_BYTES].into() }
}

pub fn first_byte(rig: &mut Rig, host: usize, disk: DiskId) -> u8 {
    let reader = rig.connect_reader(host, disk);
    let Reply::Blocks(blocks) = ask(rig, host, reader, READ) else { panic!("no read") };
    rig.disconnect(host, reader);
    blocks[0][0]
}

fn answer(rig: &mut Rig, tag: u64) -> Result<(), AttachError> {
    let end = rig.now + Duration::from_secs(60);
    while !rig.changes.contains_key(&tag) {
        assert!(rig.now < end, "the command hangs");
        rig.run_millis(10);
    }
    rig.changes[&tag]
}

fn change(rig: &mut Rig, host: usize, disk: DiskId, change: AttachmentChange) {
    let tag = rig.command(host, disk, change);
    answer(rig, tag).unwrap();
}

pub fn attach(rig: &mut Rig, host: usize, disk: DiskId) -> Token {
    let attachment = rig.new_attachment(host);
    change(rig, host, disk, Attach(attachment));
    attachment.token
}

pub fn attach_incoming(rig: &mut Rig, host: usize, disk: DiskId) -> Token {
    let attachment = rig.new_attachment(host);
    change(rig, host, disk, AttachIncoming { attachment, from: None });
    attachment.token
}

/// Connects a migration's destination, and asks for the handover without waiting for it.
pub fn migrate_to(rig: &mut Rig, host: usize, disk: DiskId) -> ConnectionId {
    let incoming = attach_incoming(rig, host, disk);
    rig.command(host, disk, AttachmentChange::HandoverTo(incoming));
    rig.connect_with(host, disk, Some(incoming))
}

/// A guest on host 0 of three, which has filled the first block with ones.
fn running_guest() -> (Rig, DiskId, Token, ConnectionId) {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    rig.run(1);
    let token = attach(&mut rig, 0, disk);
    let guest = rig.connect_with(0, disk, Some(token));
    assert!(matches!(ask(&mut rig, 0, guest, fill_first_block(1)), Reply::Written));
    (rig, disk, token, guest)
}

fn swaps_during(rig: &mut Rig, action: impl FnOnce(&mut Rig)) -> usize {
    let before = rig.swaps;
    action(rig);
    rig.swaps - before
}

#[test]
fn a_start_takes_two_swaps_and_the_first_write_none() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    rig.run(1);
    assert_eq!(swaps_during(&mut rig, |rig| _ = attach(rig, 0, disk)), 2);
    rig.etcd_calls_left = Some(0);
    rig.run(30);
    let guest = rig.connect(0, disk);
    assert!(matches!(ask(&mut rig, 0, guest, write(0)), Reply::Written));
}

#[test]
fn a_disk_whose_vm_never_connects_becomes_clean_and_stays_attached() {
    let mut rig = Rig::new(3, MEMORY);
    let disk = rig.create("desktop");
    attach(&mut rig, 0, disk);
    rig.run(62);
    let record = &rig.records[&disk].record;
    assert!(record.is_clean() && record.attachments.current.is_some());
    assert_eq!(swaps_during(&mut rig, |rig| _ = attach(rig, 0, disk)), 1);
}

#[test]
fn a_migration_leaves_the_disk_with_its_source_until_a_handover_of_two_swaps() {
    let (mut rig, disk, token, source) = running_guest();
    let epoch = rig.records[&disk].record.epoch;
    let incoming = attach_incoming(&mut rig, 1, disk);
    let destination = rig.connect_with(1, disk, Some(incoming));
    rig.request(1, destination, fill_first_block(2));
    rig.run(60);
    assert!(matches!(ask(&mut rig, 1, destination, READ), Reply::Blocks(blocks) if blocks[0][0] == 1));
    assert!(matches!(ask(&mut rig, 1, destination, Request::Flush), Reply::Written));
    assert!(matches!(ask(&mut rig, 0, source, write(1)), Reply::Written));
    assert_eq!((rig.records[&disk].record.epoch, rig.answered[&destination]), (epoch, 2));
    assert!(
        matches!(rig.logs[1].waiting_for_handover()[..], [(_, it, wait)] if it == incoming && wait.as_secs() >= 60)
    );

    let began = rig.now;
    assert_eq!(swaps_during(&mut rig, |rig| change(rig, 1, disk, HandoverFrom(token))), 2);
    rig.run_millis(10);
    assert!(rig.answered[&destination] == 3 && rig.now.since(began) <= Duration::from_millis(100));
    assert!(matches!(ask(&mut rig, 0, source, READ), Reply::Revoked));
    assert!(matches!(ask(&mut rig, 0, source, write(0)), Reply::Revoked));
    assert!(matches!(ask(&mut rig, 0, source, Request::Flush), Reply::Written));
    assert_eq!(first_byte(&mut rig, 2, disk), 2);
}

#[test]
fn a_destination_learns_of_a_handover_or_a_detach_that_another_host_has_made() {
    for is_handed_over in [false, true] {
        let (mut rig, disk, token, _) = running_guest();
        let incoming = attach_incoming(&mut rig, 1, disk);
        let destination = rig.connect_with(1, disk, Some(incoming));
        rig.request(1, destination, fill_first_block(2));
        rig.run(1);
        change(&mut rig, 0, disk, if is_handed_over { HandoverFrom(token) } else { Detach(incoming) });
        rig.run_millis(400);
        assert_eq!(rig.answered.get(&destination), Some(&1));
        assert_eq!(matches!(rig.replies.last(), Some(Reply::Written)), is_handed_over);
        assert_eq!(first_byte(&mut rig, 2, disk), if is_handed_over { 2 } else { 1 });
    }
}

#[test]
fn an_incoming_write_is_answered_if_it_changes_nothing_and_overlaps_none_that_waits() {
    let (mut rig, disk, ..) = running_guest();
    let incoming = attach_incoming(&mut rig, 1, disk);
    let destination = rig.connect_with(1, disk, Some(incoming));
    let across_blocks = || Request::Write { offset: 4094, data: vec![1, 1, 0, 0, 0].into() };
    let whole = Request::write(0, vec![1; BLOCK_BYTES].into());
    for unchanged in [whole, across_blocks(), Request::Zero { offset: 4096, length: 1 << 20 }] {
        assert!(matches!(ask(&mut rig, 1, destination, unchanged), Reply::Written));
    }
    rig.request(1, destination, Request::Zero { offset: 4095, length: 1 });
    rig.request(1, destination, across_blocks());
    rig.request(1, destination, Request::Write { offset: 0, data: vec![1; 512].into() });
    rig.run(5);
    assert_eq!((rig.answered[&destination], rig.logs[0].stats().blocks_written), (4, 1));
}

#[test]
fn a_handshake_ends_the_tokens_older_connection_and_drops_its_writes() {
    let (mut rig, disk, token, older) = running_guest();
    rig.request(0, older, fill_first_block(2));
    rig.connect_with(0, disk, Some(token));
    assert_eq!((first_byte(&mut rig, 0, disk), &rig.closed[..]), (1, &[older][..]));
}

#[test]
fn a_repeated_request_does_not_revive_an_incoming_token_that_has_been_detached() {
    let (mut rig, disk, ..) = running_guest();
    let (read, attachment) = (rig.records[&disk].clone(), rig.new_attachment(1));
    let request = AttachIncoming { attachment, from: None };
    change(&mut rig, 0, disk, request);
    change(&mut rig, 0, disk, Detach(attachment.token));
    rig.logs[1].handle_change_attachments(0, &read, request);
    rig.commands.push((1, 0, read, request));
    assert_eq!(answer(&mut rig, 0), Err(AttachError::Overtaken));
}

#[test]
fn an_attach_that_nobody_repeats_does_not_revoke_a_guest_later() {
    let (mut rig, disk, _, guest) = running_guest();
    let attachment = rig.new_attachment(1);
    rig.logs[1].handle_change_attachments(0, &rig.records[&disk], Attach(attachment));
    rig.logs[1].handle_array_reachable(false);
    rig.run(6);
    rig.logs[1].handle_array_reachable(true);
    rig.run(10);
    assert!(matches!(ask(&mut rig, 0, guest, write(2)), Reply::Written));
}

#[test]
fn an_attach_on_the_owners_host_returns_only_once_the_earlier_writes_can_be_read() {
    let (mut rig, disk, _, guest) = running_guest();
    rig.network = Some(Box::new(|_, _, now| now + Duration::from_millis(50)));
    rig.request(0, guest, fill_first_block(2));
    rig.run_millis(10);
    attach(&mut rig, 0, disk);
    assert_eq!(rig.answered[&guest], 2);
    assert_eq!(first_byte(&mut rig, 0, disk), 2);
}

#[test]
fn a_write_that_may_have_landed_is_not_refused_but_its_connection_is_closed() {
    let (mut rig, disk, _, guest) = running_guest();
    rig.network = Some(Box::new(|_, to, now| now + Duration::from_millis(if to == 0 { 300 } else { 0 })));
    rig.request(0, guest, fill_first_block(2));
    rig.run_millis(10);
    rig.on_the_wire.retain(|(_, to), _| *to != 0);
    rig.cut_off = vec![0];
    attach(&mut rig, 1, disk);
    rig.cut_off.clear();
    rig.run(5);
    assert_eq!((rig.answered[&guest], &rig.closed[..]), (1, &[guest][..]));
}

#[test]
fn a_revoked_connection_whose_host_has_not_heard_of_it_gets_no_forwarded_read() {
    let (mut rig, disk, ..) = running_guest();
    let incoming = attach_incoming(&mut rig, 1, disk);
    let destination = rig.connect_with(1, disk, Some(incoming));
    rig.without_etcd = vec![1];
    change(&mut rig, 0, disk, Detach(incoming));
    assert!(matches!(ask(&mut rig, 1, destination, READ), Reply::Revoked));
}

#[test]
fn a_disk_whose_volume_is_missing_can_be_detached() {
    let (mut rig, disk, token, _) = running_guest();
    kill(&mut rig, 0);
    rig.missing_volume = Some("desktop");
    change(&mut rig, 1, disk, Detach(token));
    let record = &rig.records[&disk].record;
    assert!(record.is_recovering() && record.attachments.is_empty());
}

#[test]
fn a_reader_neither_writes_nor_takes_the_disk_from_an_attached_host_nor_keeps_it_from_becoming_clean() {
    let (mut rig, disk, _, guest) = running_guest();
    rig.disconnect(0, guest);
    rig.run(60);
    let (epoch, reader) = (rig.records[&disk].record.epoch, rig.connect_reader(0, disk));
    assert!(matches!(ask(&mut rig, 0, reader, write(0)), Reply::Revoked));
    rig.logs[0].handle_drain(0, &rig.records[&disk]);
    rig.run(5);
    assert!(rig.drains == [Ok(())] && rig.records[&disk].record.is_clean());
    rig.disconnect(0, reader);
    assert_eq!((first_byte(&mut rig, 1, disk), rig.records[&disk].record.epoch), (1, epoch));
}
