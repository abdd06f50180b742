//! Clients on real socket pairs, with the test playing the host.

use super::budget::PIECE_BYTES;
use super::*;
use crate::access::Transport;
use crate::testing::{DISK_BYTES, negotiated};
use blockpool_block::{Attachment, BLOCK_BYTES, Block, HostId, Random};
use blockpool_disk::{self as disk};
use blockpool_nbd::{Command, Errno, Request, SimpleReply};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

const BUFFER_BYTES: usize = 2 << 20;
const TOKEN: Token = Token(7);

struct Bench {
    clients: Clients,
    poller: Poller,
    buffers: Buffers,
    /// How many the host has been told of. `inputs` leaves those out.
    departures: usize,
    ids: std::ops::RangeFrom<u64>,
}

impl Bench {
    fn new() -> Bench {
        let poller = Poller::new().unwrap();
        let clients = Clients::new(poller.clone(), BUFFER_BYTES);
        Bench { clients, poller, buffers: Buffers::default(), departures: 0, ids: 0.. }
    }

    fn connect(&mut self, disk: u64) -> UnixStream {
        self.connect_with(disk, Access::Writer(Token(disk)), Transport::Unix)
    }

    fn connect_with(&mut self, disk: u64, access: Access, via: Transport) -> UnixStream {
        let (guest, ours) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        let client = negotiated(disk, access, via);
        self.clients
            .add(ConnectionId(self.ids.next().unwrap()), Accepted::Nbd(ours.into()), client, &mut self.buffers)
            .unwrap();
        assert!(matches!(self.inputs()[..], [Input::Connect { .. }]));
        guest
    }

    /// Runs until no socket is ready.
    fn inputs(&mut self) -> Vec<Input> {
        let mut found = blockpool_cluster::socket::Readiness::default();
        loop {
            self.clients.flush();
            self.poller.wait(&mut found, false).unwrap();
            if found.is_empty() {
                let mut inputs = Vec::from_iter(std::iter::from_fn(|| self.clients.poll_input()));
                self.departures += inputs.extract_if(.., |input| matches!(input, Input::Depart { .. })).count();
                return inputs;
            }
            found.iter().for_each(|(token, ready)| self.clients.handle_ready(token, ready, &mut self.buffers));
        }
    }

    fn requests(&mut self) -> Vec<(RequestId, disk::Request)> {
        let request =
            |input| if let Input::Request { id, request } = input { (id, request) } else { panic!("{input:?}") };
        self.inputs().into_iter().map(request).collect()
    }

    /// Answers the reads that have come, last first. Says how many there were.
    fn serve_reads(&mut self) -> usize {
        let requests = self.requests();
        for (id, request) in requests.iter().rev() {
            let disk::Request::Read { offset, length } = *request else { panic!("{request:?}") };
            let start = offset - offset % BLOCK_BYTES as u64;
            let bytes = content(start, budget::cost(offset, length));
            self.clients.handle_reply(*id, Reply::Blocks(Block::split(&bytes)));
        }
        self.clients.flush();
        requests.len()
    }
}

fn content(offset: u64, length: usize) -> Vec<u8> {
    (offset..).take(length).map(|at| (at % 251) as u8).collect()
}

fn ask(guest: &mut UnixStream, command: Command, offset: u64, length: u32) {
    let (request, mut bytes) = (Request::new(command, offset, length), Vec::new());
    request.encode(&mut bytes);
    bytes.extend(content(offset, request.payload_bytes()));
    guest.write_all(&bytes).unwrap();
}

fn assert_reply(guest: &mut UnixStream, data: &[u8]) {
    let mut reply = vec![0; SimpleReply::BYTES + data.len()];
    guest.read_exact(&mut reply).unwrap();
    let (header, rest) = reply.split_first_chunk().unwrap();
    assert_eq!(SimpleReply::decode(header).unwrap().error, None);
    assert!(rest == data, "the reply has the wrong bytes");
}

#[test]
fn a_read_beyond_the_budget_is_served_in_pieces_and_in_order() {
    let mut bench = Bench::new();
    let mut guest = bench.connect(1);
    ask(&mut guest, Command::Read, 1000, 9 << 20);
    let reader = std::thread::spawn(move || {
        assert_reply(&mut guest, &content(1000, 9 << 20));
        guest
    });
    while !reader.is_finished() {
        bench.serve_reads();
        assert!(bench.clients.stats().read_buffer_bytes <= BUFFER_BYTES / 2);
    }
    reader.join().unwrap();
    assert_eq!(bench.clients.stats().read_buffer_bytes, 0);
}

#[test]
fn a_long_read_waits_for_no_write_and_no_reply_cuts_into_it() {
    let mut bench = Bench::new();
    let mut guest = bench.connect(1);
    ask(&mut guest, Command::Write, 0, 4096);
    let (write, _) = bench.requests().remove(0);
    ask(&mut guest, Command::Read, 0, 2 << 20);
    // The trial reads it once, in 16 pieces. The reply then begins.
    let mut pieces = 0;
    while pieces <= 16 {
        pieces += Some(bench.serve_reads()).filter(|served| *served > 0).expect("the read waits");
    }
    bench.clients.handle_reply(write, Reply::Written);
    let reader = std::thread::spawn(move || {
        assert_reply(&mut guest, &content(0, 2 << 20));
        assert_reply(&mut guest, &[]);
        guest
    });
    while !reader.is_finished() {
        bench.serve_reads();
    }
    reader.join().unwrap();
}

#[test]
fn clients_that_never_read_their_replies_stop_nobody_else() {
    let mut bench = Bench::new();
    let mut deaf: Vec<_> = (0..4).map(|disk| bench.connect(disk)).collect();
    deaf.iter_mut().for_each(|guest| ask(guest, Command::Read, 0, 32 << 20));
    while bench.serve_reads() > 0 {}
    let no_room_for_a_piece = BUFFER_BYTES / 2 - PIECE_BYTES as usize + 1..BUFFER_BYTES;
    assert!(no_room_for_a_piece.contains(&bench.clients.stats().read_buffer_bytes));

    let mut guest = bench.connect(9);
    ask(&mut guest, Command::Read, 0, PIECE_BYTES);
    assert_eq!(bench.serve_reads(), 1);
    assert_reply(&mut guest, &content(0, PIECE_BYTES as usize));
    drop(deaf);
    bench.clients.close_all();
    assert_eq!(bench.clients.stats().read_buffer_bytes, 0);
}

#[test]
fn writes_that_wait_are_bounded_and_hold_up_no_reads() {
    let mut bench = Bench::new();
    let mut writers: Vec<_> = (0..3).map(|disk| bench.connect(disk)).collect();
    let mut taken = 0;
    for guest in &mut writers {
        for _ in 0..4 {
            (0..50).for_each(|_| ask(guest, Command::Trim, 0, 4096));
            taken += bench.requests().len();
        }
    }
    // Two writers fill the budget, and the third gets the one piece that any connection may hold.
    assert_eq!(taken, (BUFFER_BYTES / 2 + PIECE_BYTES as usize) / BLOCK_BYTES);
    let mut guest = bench.connect(9);
    ask(&mut guest, Command::Read, 0, 512 << 10);
    assert_eq!(bench.serve_reads(), 1);
}

#[test]
fn writes_that_wait_for_room_outlive_their_client_only_after_a_goodbye() {
    for says_goodbye in [false, true] {
        let mut bench = Bench::new();
        let mut guest = bench.connect(1);
        (0..140).for_each(|_| ask(&mut guest, Command::Trim, 0, 4096));
        let open = bench.requests();
        // Its payload only looks like a goodbye.
        let mut bytes = Vec::new();
        Request::new(Command::Write, 0, Request::BYTES as u32).encode(&mut bytes);
        (0..=u8::from(says_goodbye)).for_each(|_| Request::new(Command::Disconnect, 0, 0).encode(&mut bytes));
        guest.write_all(&bytes).unwrap();
        drop(guest);
        assert_eq!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]), !says_goodbye);
        open.iter().for_each(|(id, _)| bench.clients.handle_reply(*id, Reply::Written));
        assert_eq!(bench.requests().len(), if says_goodbye { 141 - open.len() } else { 0 });
    }
}

#[test]
fn writes_that_wait_for_a_handover_take_nothing_from_other_guests_or_their_own_reads() {
    let mut bench = Bench::new();
    let mut incoming = bench.connect_with(1, Access::Incoming(TOKEN), Transport::Unix);
    let mut fill = |guest: &mut UnixStream, hundreds| {
        let send = |_| {
            (0..100).for_each(|_| ask(guest, Command::Trim, 0, 4096));
            bench.requests()
        };
        Vec::from_iter((0..hundreds).flat_map(send))
    };
    // Four times the budget of all other writes.
    let waiting = fill(&mut incoming, 10);
    assert_eq!(waiting.len(), 1000);
    ask(&mut incoming, Command::Read, 0, 4096);
    assert_eq!(bench.serve_reads(), 1);
    let mut other = bench.connect(2);
    (0..140).for_each(|_| ask(&mut other, Command::Trim, 0, 4096));
    assert_eq!(bench.requests().len(), BUFFER_BYTES / 4 / BLOCK_BYTES);

    let current = Some(Attachment { token: TOKEN, host: HostId(1), name: None, multi_conn: false });
    bench.clients.note_handovers(|_| Some(Attachments { current, ..Attachments::default() }));
    assert_eq!(bench.clients.shared.incoming_writes.used_bytes(), 0);
    waiting.iter().for_each(|(id, _)| bench.clients.handle_reply(*id, Reply::Written));
    assert_eq!(bench.clients.stats().write_buffer_bytes, BUFFER_BYTES / 4);
}

#[test]
fn a_revoked_connection_gets_eperm_for_requests_of_any_length_and_stays_open() {
    let mut bench = Bench::new();
    let mut guest = bench.connect(1);
    for (command, length) in
        [(Command::Write, 4096), (Command::Read, 512), (Command::Read, 9 << 20), (Command::Trim, 1)]
    {
        ask(&mut guest, command, 0, length);
        bench.requests().iter().for_each(|(id, _)| bench.clients.handle_reply(*id, Reply::Revoked));
        assert!(bench.inputs().is_empty());
        let mut header = [0; SimpleReply::BYTES];
        guest.read_exact(&mut header).unwrap();
        assert_eq!(SimpleReply::decode(&header).unwrap().error, Some(Errno::PERMISSION));
    }
}

#[test]
fn a_write_gets_eperm_only_if_none_of_its_pieces_has_landed() {
    for (first_lands, is_first_answered_last) in [(false, false), (true, false), (true, true)] {
        let mut bench = Bench::new();
        let mut guest = bench.connect(1);
        ask(&mut guest, Command::Write, PIECE_BYTES as u64 - 512, PIECE_BYTES);
        let [(first, _), (second, _)] = bench.requests()[..] else { panic!("the write should have two pieces") };
        let mut replies =
            [(first, if first_lands { Reply::Written } else { Reply::Revoked }), (second, Reply::Revoked)];
        replies.rotate_left(usize::from(is_first_answered_last));
        replies.into_iter().for_each(|(id, reply)| bench.clients.handle_reply(id, reply));
        assert_eq!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]), first_lands);
        let mut header = [0; SimpleReply::BYTES];
        let error = guest.read_exact(&mut header).ok().and_then(|()| SimpleReply::decode(&header).unwrap().error);
        assert_eq!(error, (!first_lands).then_some(Errno::PERMISSION));
    }
}

#[test]
fn a_client_that_has_gone_no_longer_counts_although_its_writes_wait() {
    for says_goodbye in [false, true] {
        let mut bench = Bench::new();
        let mut guest = bench.connect(1);
        ask(&mut guest, Command::Trim, 0, 4096);
        assert_eq!(bench.requests().len(), 1);
        assert!(bench.clients.has_client(Token(1)) && !bench.clients.has_client(Token(2)));
        if says_goodbye {
            ask(&mut guest, Command::Disconnect, 0, 0);
            assert!(bench.inputs().is_empty());
            assert_eq!(bench.departures, 1);
        } else {
            drop(guest);
        }
        assert!(!bench.clients.has_client(Token(1)));
    }
}

#[test]
fn replies_stay_whole_when_the_socket_is_full() {
    const READS: u64 = 200;
    let mut bench = Bench::new();
    let mut guest = bench.connect(1);
    let mut requests = Vec::new();
    (0..READS).for_each(|cookie| {
        Request { cookie, ..Request::new(Command::Read, cookie * 7001, 9000) }.encode(&mut requests)
    });
    guest.write_all(&requests).unwrap();
    let reader = std::thread::spawn(move || {
        for _ in 0..READS {
            let (mut header, mut data) = ([0; SimpleReply::BYTES], [0; 9000]);
            guest.read_exact(&mut header).and_then(|()| guest.read_exact(&mut data)).unwrap();
            assert!(data[..] == content(SimpleReply::decode(&header).unwrap().cookie * 7001, 9000));
        }
        guest
    });
    while !reader.is_finished() {
        bench.serve_reads();
    }
    reader.join().unwrap();
}

/// Made of write requests, so that a parser which loses its place finds a header, at any multiple of 4 bytes.
fn misleading_payload(random: &mut Random, length: usize) -> Vec<u8> {
    let mut bytes = Vec::new();
    while bytes.len() < length {
        Request { cookie: random.next_u64(), ..Request::new(Command::Write, 0, 4096) }.encode(&mut bytes);
        bytes.extend([0; 4]);
    }
    bytes.truncate(length);
    bytes
}

#[test]
fn writes_of_any_length_reach_the_host_whole_and_in_order() {
    let (mut bench, mut random) = (Bench::new(), Random::new(1));
    let mut guest = bench.connect(1);
    // Each write continues the one before, so together they must spell out `expected`.
    let (mut wire, mut expected) = (Vec::new(), Vec::new());
    while expected.len() < 32 << 20 {
        let to_boundary = BLOCK_BYTES - expected.len() % BLOCK_BYTES;
        let lengths = [4096, 4096, 4096, 8192, 512, to_boundary, to_boundary, 64 << 10, 600 << 10];
        let length = lengths[random.next_u64() as usize % lengths.len()];
        let payload = misleading_payload(&mut random, length);
        Request::new(Command::Write, expected.len() as u64, length as u32).encode(&mut wire);
        wire.extend(&payload);
        expected.extend(payload);
        if random.next_u64().is_multiple_of(8) {
            Request::new(Command::Write, DISK_BYTES, 4096).encode(&mut wire);
            wire.extend(misleading_payload(&mut random, 4096));
        }
    }
    let mut replies = guest.try_clone().unwrap();
    std::thread::spawn(move || io::copy(&mut replies, &mut io::sink()));
    std::thread::spawn(move || guest.write_all(&wire));

    let (mut written, mut unanswered) = (Vec::new(), Vec::new());
    while written.len() < expected.len() {
        for (id, request) in bench.requests() {
            let (offset, bytes) = match request {
                disk::Request::Write { offset, data } => (offset, data.to_vec()),
                disk::Request::WriteBlocks { offset, blocks } if offset.is_multiple_of(BLOCK_BYTES as u64) => {
                    (offset, blocks.iter().flat_map(|block| **block).collect())
                }
                other => panic!("{other:?}"),
            };
            assert_eq!(offset, written.len() as u64);
            written.extend(bytes);
            unanswered.push(id);
        }
        assert!(bench.clients.stats().write_buffer_bytes <= BUFFER_BYTES / 2);
        // Answers are rare, so the budget often runs out in the middle of what has been read.
        if random.next_u64().is_multiple_of(64) {
            unanswered.drain(..).for_each(|id| bench.clients.handle_reply(id, Reply::Written));
        }
    }
    assert!(written == expected);
}

/// The bytes behind the goodbye stand for TLS's own. A socket pair, too, refuses them or is reset once it has been closed.
#[test]
fn bytes_behind_a_goodbye_over_tcp_cause_no_reset() {
    for is_late in [false, true] {
        let mut bench = Bench::new();
        let mut guest = bench.connect_with(1, Access::Writer(TOKEN), Transport::Tcp);
        ask(&mut guest, Command::Write, 0, 4096);
        ask(&mut guest, Command::Disconnect, 0, 0);
        let [(id, _)] = bench.requests()[..] else { panic!("a write waits") };
        (0..u8::from(!is_late)).for_each(|_| guest.write_all(&[21; 24]).unwrap());
        bench.clients.handle_reply(id, Reply::Written);
        assert!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]));
        (0..u8::from(is_late)).for_each(|_| guest.write_all(&[21; 24]).unwrap());
        assert_reply(&mut guest, &[]);
        assert_eq!(guest.read(&mut [0]).unwrap(), 0);
        drop(guest);
        assert!(bench.inputs().is_empty());
    }
}

#[test]
fn few_sockets_are_kept_after_a_goodbye_and_not_for_long() {
    let mut bench = Bench::new();
    let part = |_| {
        let mut guest = bench.connect_with(1, Access::Writer(TOKEN), Transport::Tcp);
        ask(&mut guest, Command::Disconnect, 0, 0);
        assert!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]));
        guest
    };
    let guests: Vec<_> = (0..closing::MAX_SOCKETS + 3).map(part).collect();
    let count_kept = || guests.iter().filter_map(|mut guest| guest.write(&[0]).ok()).count();
    assert_eq!(count_kept(), closing::MAX_SOCKETS);
    bench.clients.close_stalled(clock::now() + closing::PATIENCE);
    assert_eq!(count_kept(), 0);
}
