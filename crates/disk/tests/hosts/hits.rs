//! What a front end may answer without the driver (S17), and what takes its place where the clock may stop (R9).

use crate::guests::{Client, block, read_of};
use crate::rig::Rig;
use blockpool_block::{BLOCK_BYTES, Block, DiskId};
use blockpool_disk::{Reply, Request, RequestId};
use blockpool_hits::HitReader;

const BLOCKS: u64 = 4;

/// It has written the first blocks, and has read them once.
fn reading_guest(clock_may_stop: bool) -> (Rig, DiskId, Client, HitReader) {
    let mut rig = Rig::with_clocks(&[256 << 20; 3], 1, 1, clock_may_stop);
    let (disk, reader) = (rig.create(), HitReader::default());
    let guest = rig.attach(0, disk);
    rig.write(guest, 0, BLOCKS);
    rig.run_millis(300);
    rig.hosts[0].as_mut().unwrap().subscribe(guest.connection, reader.clone());
    rig.assert_written(guest, 0, BLOCKS);
    (rig, disk, guest, reader)
}

fn hit(rig: &Rig, reader: &HitReader, addr: u64) -> Option<Block> {
    reader.read(addr..addr + 1, || rig.now)?.pop()
}

#[test]
fn a_trim_of_any_length_withdraws_its_blocks() {
    let (mut rig, _, guest, reader) = reading_guest(false);
    rig.ask(guest, Request::Zero { offset: 0, length: BLOCK_BYTES as u32 });
    assert_eq!([0, 1].map(|addr| hit(&rig, &reader, addr)), [None, Some(block(2))]);
    rig.ask(guest, Request::Zero { offset: 0, length: 128 << 20 });
    assert_eq!(hit(&rig, &reader, 1), None);
    rig.ask(guest, read_of(1, 1));
    assert_eq!(hit(&rig, &reader, 1), Some(Block::ZERO));
}

#[test]
fn only_hits_renew_the_lease_so_an_idle_disk_costs_nothing() {
    let (mut rig, _, guest, reader) = reading_guest(false);
    for _ in 0..5 {
        rig.run_millis(500);
        assert_eq!(hit(&rig, &reader, 0), Some(block(1)));
        rig.hosts[0].as_mut().unwrap().handle_hit(guest.connection, 0..1);
    }
    rig.run(1);
    assert_eq!(hit(&rig, &reader, 0), None);
}

#[test]
fn a_superseded_connection_has_no_more_hits() {
    let (mut rig, disk, _, reader) = reading_guest(false);
    let token = rig.head(disk).attachments.current.unwrap().token;
    rig.connect(0, disk, Some(token));
    rig.run_millis(1);
    assert_eq!(hit(&rig, &reader, 0), None);
}

#[test]
fn where_the_clock_may_stop_nothing_is_published_and_reads_that_come_together_share_a_question() {
    let (mut rig, _, guest, reader) = reading_guest(true);
    assert_eq!(hit(&rig, &reader, 0), None);
    let mut bytes_sent_for = |reads| {
        let before = rig.sent_bytes;
        let ids = Vec::from_iter((0..reads).map(|_| RequestId { connection: guest.connection, cookie: rig.serial() }));
        let together = ids.clone();
        rig.give(0, rig.now, move |host| together.into_iter().for_each(|id| host.handle_request(id, read_of(0, 1))));
        for RequestId { cookie, .. } in ids {
            assert!(matches!(rig.run_until(|rig| rig.take_reply(cookie)), Reply::Blocks(_)));
        }
        rig.sent_bytes - before
    };
    let (one, many) = (bytes_sent_for(1), bytes_sent_for(100));
    assert!(one > 0 && many < 10 * one, "{one} and {many}");
}

#[test]
fn a_read_is_not_confirmed_by_a_question_that_was_sent_before_it_came() {
    let (mut rig, _, guest, _) = reading_guest(true);
    rig.faults.network = Some(Box::new(|_, _, now| now + std::time::Duration::from_millis(10)));
    let early = rig.submit(guest, read_of(0, 1));
    rig.run_millis(5);
    let late = rig.submit(guest, read_of(0, 1));
    rig.run_until(|rig| rig.take_reply(early));
    rig.run_millis(2);
    assert!(rig.take_reply(late).is_none());
    rig.run_until(|rig| rig.take_reply(late));
}
