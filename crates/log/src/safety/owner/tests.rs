//! Parts of the owner, each without the others.

use super::commit::CommitQueue;
use super::merge::{Base, MergeBases};
use crate::interface::client::{ConnectionId, Request, RequestId};
use crate::interface::ids::Epoch;
use crate::interface::io::Io;
use crate::interface::output::Output;
use crate::policy::backpressure::usage::Usage;
use crate::safety::requests::writes::{ClientWrites, NextWrite};
use blockpool_block::{BLOCK_BYTES, Block, HostId, Incarnation, Store, Time};

const ME: Incarnation = Incarnation { host: HostId(0), run: 1 };

/// Writes with cookies 0 and 1, numbered and sent to two peers.
fn two_writes() -> (Io, ClientWrites, CommitQueue) {
    let (mut io, mut writes) = (Io::new(ME, Time::default(), 0), ClientWrites::default());
    for cookie in 0..2 {
        let request = Request::Zero { offset: 0, length: BLOCK_BYTES as u32 };
        writes.push(RequestId { connection: ConnectionId(1), cookie }, io.serial(), request);
    }
    let (store, mut queue) = (Store::new(1 << 20), CommitQueue::new(Epoch(1), &Usage::default()));
    while let Some(NextWrite::Piece(piece)) = writes.pop(1 << 20) {
        queue.number(&mut io, &store, piece).await_all(2);
    }
    (io, writes, queue)
}

fn answered(io: &mut Io) -> Vec<u64> {
    let cookie = |output| if let Output::Reply { id, .. } = output { Some(id.cookie) } else { None };
    std::iter::from_fn(|| io.pop_output()).filter_map(cookie).collect()
}

#[test]
fn a_write_is_answered_only_when_every_peer_holds_it_and_all_earlier_writes() {
    let (mut io, mut writes, mut queue) = two_writes();
    let mut acknowledge = |write, peer| {
        queue.appends().nth(write).unwrap().acknowledge(peer);
        queue.commit(&mut io, &mut writes, false, drop);
        answered(&mut io)
    };
    assert_eq!(acknowledge(1, 0), []);
    assert_eq!(acknowledge(1, 1), []);
    assert_eq!(acknowledge(0, 0), []);
    assert_eq!(acknowledge(0, 1), [0, 1]);
}

#[test]
fn in_write_through_mode_a_committed_write_waits_for_its_flush() {
    let (mut io, mut writes, mut queue) = two_writes();
    queue.appends().for_each(|append| (0..2).for_each(|peer| append.acknowledge(peer)));
    assert!(queue.commit(&mut io, &mut writes, true, drop));
    assert_eq!(answered(&mut io), []);
    queue.answer_flushed(&mut io, &mut writes, |version| version.sequence <= 1);
    assert_eq!(answered(&mut io), [0]);
}

#[test]
fn old_content_that_was_read_across_a_write_is_not_merged_onto() {
    let mut bases = MergeBases::default();
    bases.take(5, || 1);
    bases.void(4..6);
    bases.take(5, || 2);
    bases.was_read(1, 5, Some(Block::ZERO));
    assert!(matches!(bases.take(5, || 3), Base::Reading { read: 2 }));
    bases.was_read(2, 5, Some(Block::ZERO));
    assert!(matches!(bases.take(5, || 3), Base::Known(_)));
}
