//! Clients on real socket pairs, with the test playing the host.

use super::budget::PIECE_BYTES;
use super::*;
use blockpool_block::{BLOCK_BYTES, Block, HostId, Random, Volume, VolumeId};
use blockpool_log::{self as log, Record, Revised, Revision};
use blockpool_nbd::{Command, ExportInfo, ReplyStyle, Request, SimpleReply};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

const BUFFER_BYTES: usize = 2 << 20;
const DISK_BYTES: u64 = 1 << 30;
const ME: Incarnation = Incarnation { host: HostId(1), run: 1 };

struct Bench {
    clients: Clients,
    poller: Poller,
    buffers: Buffers,
    /// The disks' owner, as a handshake finds it.
    owner: Option<Incarnation>,
    /// Those of the next client.
    processes: Vec<Process>,
    last_writer: Option<LastWriter>,
}

impl Bench {
    fn new() -> Bench {
        let poller = Poller::new().unwrap();
        let clients = Clients::new(ME, poller.clone(), 0.., BUFFER_BYTES, Arrivals::default());
        Bench { clients, poller, buffers: Buffers::default(), owner: None, processes: Vec::new(), last_writer: None }
    }

    /// Another host owns the disks, so first writes over TCP need a sign of life.
    fn after_move() -> Bench {
        Bench { owner: Some(Incarnation::LOST), ..Bench::new() }
    }

    fn connect(&mut self, disk: u64) -> UnixStream {
        self.connect_with(disk, true)
    }

    fn connect_from(&mut self, pids: &[i32]) -> UnixStream {
        self.processes = pids.iter().copied().map(Process::numbered).collect();
        self.connect(1)
    }

    fn connect_end_client(&mut self, pid: i32) -> UnixStream {
        self.processes = vec![Process::end_client(pid)];
        self.connect(1)
    }

    /// Sends a write, and answers it.
    fn write(&mut self, guest: &mut UnixStream) {
        ask(guest, Command::Write, 0, 4096);
        self.answer_write();
    }

    fn answer_write(&mut self) {
        let [(id, log::Request::WriteBlocks { .. })] = self.requests()[..] else { panic!("a write waits") };
        self.clients.handle_reply(id, Reply::Written);
    }

    fn end_turns(&mut self) {
        self.clients.connections.values_mut().for_each(|connection| connection.turn_ends = Time::default());
    }

    /// Answers the empty write by which a client is counted before it displaces another.
    fn count_newcomer(&mut self) {
        self.end_turns();
        let [(id, log::Request::EmptyWrite)] = self.requests()[..] else { panic!("a first write has not waited") };
        self.clients.handle_reply(id, Reply::Written);
    }

    /// Without `multi_conn`, it stands for a client over TCP.
    fn connect_with(&mut self, disk: u64, multi_conn: bool) -> UnixStream {
        let (guest, ours) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        self.add(ours.into(), disk, multi_conn, ReplyStyle::Simple);
        guest
    }

    fn add(&mut self, ours: Established, disk: u64, multi_conn: bool, style: ReplyStyle) {
        let record = Record::new(DiskId(disk), Volume::new("vm", VolumeId(disk), DISK_BYTES), None);
        let record = Record { owner: self.owner, ..record };
        let export = Export::Disk(Box::new(Revised { revision: Revision(1), record }));
        let info = ExportInfo { size_bytes: DISK_BYTES, read_only: false, multi_conn };
        self.clients
            .add(
                ours,
                Negotiated { export, info, style },
                None,
                self.processes.clone(),
                self.last_writer.into_iter().collect(),
                &mut self.buffers,
            )
            .unwrap();
        assert!(matches!(self.inputs()[..], [Input::Connect { .. }]));
    }

    /// Answers the empty write that stands for the first ones of a client over TCP, which are then still held.
    fn count(&mut self) {
        let [(id, log::Request::EmptyWrite)] = self.requests()[..] else { panic!("a first write is not held") };
        self.clients.handle_reply(id, Reply::Written);
        assert!(self.inputs().is_empty());
    }

    /// Takes the client's first writes as far as the host. A socket pair acknowledges what has been read.
    fn admit(&mut self, guest: &mut UnixStream) -> Vec<(RequestId, log::Request)> {
        self.count();
        guest.read_exact(&mut [0; 2]).unwrap();
        self.requests()
    }

    /// Runs until no socket is ready.
    fn inputs(&mut self) -> Vec<Input> {
        let mut found = blockpool_cluster::socket::Readiness::default();
        loop {
            self.clients.flush();
            self.poller.wait(&mut found, false).unwrap();
            if found.is_empty() {
                return std::iter::from_fn(|| self.clients.poll_input()).collect();
            }
            found.iter().for_each(|(token, ready)| self.clients.handle_ready(token, ready, &mut self.buffers));
        }
    }

    fn requests(&mut self) -> Vec<(RequestId, log::Request)> {
        let request =
            |input| if let Input::Request { id, request } = input { (id, request) } else { panic!("{input:?}") };
        self.inputs().into_iter().map(request).collect()
    }

    /// Answers the reads that have come, last first. Says how many there were.
    fn serve_reads(&mut self) -> usize {
        let requests = self.requests();
        for (id, request) in requests.iter().rev() {
            let log::Request::Read { offset, length } = *request else { panic!("{request:?}") };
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
fn a_first_write_drops_the_disks_hung_up_connections() {
    let mut bench = Bench::new();
    let (mut ghost, mut successor) = (bench.connect(1), bench.connect(1));
    // Beyond its budget, so that it is not being read when it hangs up.
    (0..140).for_each(|_| ask(&mut ghost, Command::Trim, 0, 4096));
    let ghost_id = bench.requests()[0].0.connection;
    ghost.shutdown(std::net::Shutdown::Write).unwrap();
    ask(&mut successor, Command::Write, 0, 4096);
    let inputs = bench.inputs();
    assert!(matches!(inputs[..], [Input::Disconnect { connection }, Input::Request { .. }] if connection == ghost_id));
}

#[test]
fn a_first_write_waits_for_the_connections_to_its_disk_that_were_arriving_before_it() {
    let mut bench = Bench::new();
    let mut guest = bench.connect(1);
    let (earlier, _unrelated) = (bench.clients.arrivals.begin(DiskId(1)), bench.clients.arrivals.begin(DiskId(2)));
    ask(&mut guest, Command::Write, 0, 4096);
    assert!(bench.inputs().is_empty());
    let _later = bench.clients.arrivals.begin(DiskId(1));
    drop(earlier);
    assert_eq!(bench.requests().len(), 1);
}

#[test]
fn a_tcp_client_that_may_have_died_unseen_reads_on_but_never_writes_after_its_successor() {
    for has_written in [false, true] {
        let mut bench = Bench::after_move();
        let mut old = bench.connect_with(1, false);
        if has_written {
            ask(&mut old, Command::Write, 0, 4096);
            let (id, _) = bench.admit(&mut old).remove(0);
            bench.clients.handle_reply(id, Reply::Written);
        }
        let mut new = bench.connect_with(1, false);
        ask(&mut new, Command::Write, 0, 4096);
        assert_eq!(bench.admit(&mut new).len(), 1);
        ask(&mut old, Command::Read, 0, 4096);
        assert_eq!(bench.serve_reads(), 1);
        ask(&mut old, Command::Write, 0, 4096);
        assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(0) }]));
    }
}

#[test]
fn a_tcp_client_that_has_just_begun_to_write_is_closed_by_another_only_after_its_turn() {
    let mut bench = Bench::after_move();
    let mut first = bench.connect_with(1, false);
    ask(&mut first, Command::Write, 0, 4096);
    bench.count();
    let turn_ends = &mut bench.clients.connections.get_mut(&ConnectionId(0)).unwrap().turn_ends;
    assert!(*turn_ends > Time::default());
    *turn_ends = clock::now() + Duration::from_secs(3600);
    let mut second = bench.connect_with(1, false);
    ask(&mut second, Command::Write, 0, 4096);
    assert!(bench.inputs().is_empty());
    bench.clients.connections.get_mut(&ConnectionId(0)).unwrap().turn_ends = clock::now();
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(0) }, Input::Request { .. }]));
}

#[test]
fn a_resumed_writer_drops_the_writes_of_a_tcp_client_that_came_between() {
    for has_shown_life in [false, true] {
        let mut bench = Bench::new();
        let mut source = bench.connect(1);
        ask(&mut source, Command::Write, 0, 4096);
        let (id, _) = bench.requests().remove(0);
        bench.clients.handle_reply(id, Reply::Written);
        let mut target = bench.connect_with(1, false);
        (0..140).for_each(|_| ask(&mut target, Command::Trim, 0, 4096));
        if has_shown_life {
            bench.admit(&mut target);
            // The source can't be told from a relay that has held a dead guest's write, so it has to reconnect.
            ask(&mut source, Command::Write, 0, 4096);
            assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(0) }]));
            source = bench.connect(1);
        } else {
            bench.count();
        }
        bench.end_turns();
        ask(&mut source, Command::Write, 0, 4096);
        assert!(matches!(
            bench.inputs()[..],
            [Input::Disconnect { connection: ConnectionId(1) }, Input::Request { .. }]
        ));
    }
}

#[test]
fn a_first_write_over_tcp_goes_on_only_if_the_last_writer_says_what_it_said_at_the_handshake() {
    let counts = [None, Some(3), Some(4)];
    for (write_count, later) in counts.into_iter().flat_map(|first| counts.map(|later| (first, later))) {
        let last_writer = Some(LastWriter { host: Incarnation::LOST, write_count });
        let mut bench = Bench { last_writer, ..Bench::after_move() };
        let mut guest = bench.connect_with(1, false);
        ask(&mut guest, Command::Write, 0, 4096);
        let [(id, log::Request::EmptyWrite)] = bench.requests()[..] else { panic!("a first write is not held") };
        bench.clients.handle_reply(id, Reply::Written);
        let [Input::AskWriteCount { tag, .. }] = bench.inputs()[..] else { panic!("the last writer is not asked") };
        bench.clients.handle_write_count(tag, later);
        if later == write_count {
            assert!(bench.inputs().is_empty());
            guest.read_exact(&mut [0; 2]).unwrap();
            assert!(matches!(bench.requests()[..], [(_, log::Request::WriteBlocks { .. })]));
        } else {
            assert!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]));
        }
    }
}

#[test]
fn a_writer_goes_on_until_another_process_is_counted_and_then_only_reads() {
    let mut bench = Bench::new();
    let (mut old, mut idle) = (bench.connect_from(&[10]), bench.connect_from(&[10]));
    ask(&mut old, Command::Write, 0, 4096);
    let (id, _) = bench.requests().remove(0);
    bench.clients.handle_reply(id, Reply::Written);
    let mut relayed = bench.connect_from(&[20]);
    ask(&mut relayed, Command::Write, 0, 4096);
    assert!(matches!(bench.requests()[..], [(_, log::Request::EmptyWrite)]));
    ask(&mut old, Command::Write, 0, 4096);
    let [Input::Disconnect { connection: ConnectionId(2) }, Input::Request { id, .. }] = bench.inputs()[..] else {
        panic!("a write may land on a resumed guest's")
    };
    bench.clients.handle_reply(id, Reply::Written);
    let mut new = bench.connect_from(&[30]);
    ask(&mut new, Command::Write, 0, 4096);
    bench.count_newcomer();
    assert!(matches!(bench.requests()[..], [(RequestId { connection: ConnectionId(3), .. }, _)]));
    for guest in [&mut old, &mut idle] {
        ask(guest, Command::Read, 0, 4096);
        assert_eq!(bench.serve_reads(), 1);
        ask(guest, Command::Write, 0, 4096);
        assert!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]));
    }
}

#[test]
fn programs_that_are_no_relays_write_side_by_side() {
    let mut bench = Bench::new();
    let (mut first, mut second) = (bench.connect_end_client(10), bench.connect_end_client(20));
    bench.write(&mut first);
    ask(&mut second, Command::Write, 0, 4096);
    let [(count, log::Request::EmptyWrite)] = bench.requests()[..] else { panic!("a first write has not waited") };
    bench.write(&mut first);
    bench.clients.handle_reply(count, Reply::Written);
    bench.answer_write();
    ask(&mut first, Command::Write, 0, 4096);
    bench.count_newcomer();
    bench.answer_write();
    // Beyond its budget. Neither that nor its open writes hold the other up.
    (0..140).for_each(|_| ask(&mut second, Command::Trim, 0, 4096));
    assert_eq!(bench.requests().len(), 128);
    bench.write(&mut first);
}

#[test]
fn a_resumed_program_drops_the_open_writes_of_one_that_has_died_although_its_hang_up_is_unread() {
    let mut bench = Bench::new();
    let (mut source, mut target) = (bench.connect_end_client(10), bench.connect_end_client(20));
    bench.write(&mut source);
    ask(&mut target, Command::Write, 0, 512);
    bench.count_newcomer();
    assert_eq!(bench.requests().len(), 1);
    drop(target);
    ask(&mut source, Command::Write, 0, 4096);
    bench.clients.handle_ready(0, Interest::READ, &mut bench.buffers);
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(1) }, Input::Request { .. }]));
}

#[test]
fn a_program_that_is_no_relay_outlasts_one_that_may_be_and_displaces_it_in_turn() {
    let mut bench = Bench::new();
    let mut source = bench.connect_end_client(10);
    bench.write(&mut source);
    let mut relayed = bench.connect_from(&[20]);
    ask(&mut relayed, Command::Write, 0, 4096);
    bench.count_newcomer();
    bench.answer_write();
    ask(&mut source, Command::Write, 0, 4096);
    bench.count_newcomer();
    bench.answer_write();
    ask(&mut relayed, Command::Write, 0, 4096);
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(1) }]));
}

#[test]
fn a_process_and_its_forks_write_side_by_side() {
    let mut bench = Bench::new();
    let mut guests = [&[11, 10][..], &[12, 10], &[10], &[10]].map(|pids| bench.connect_from(pids));
    for _ in 0..2 {
        guests.iter_mut().for_each(|guest| ask(guest, Command::Write, 0, 4096));
        assert_eq!(bench.requests().len(), guests.len());
    }
}

#[test]
fn the_bytes_that_ask_for_a_sign_of_life_begin_whichever_reply_comes_next() {
    for style in [ReplyStyle::Simple, ReplyStyle::Structured] {
        for (command, offset) in [(Command::Flush, 0), (Command::Read, 0), (Command::Read, DISK_BYTES)] {
            let mut bench = Bench::after_move();
            let (mut guest, ours) = UnixStream::pair().unwrap();
            ours.set_nonblocking(true).unwrap();
            bench.add(ours.into(), 1, false, style);
            ask(&mut guest, Command::Write, 0, 4096);
            bench.count();
            ask(&mut guest, command, offset, if command == Command::Read { 512 } else { 0 });
            for (id, _) in bench.requests() {
                let reply = if command == Command::Read { Reply::Blocks(vec![Block::ZERO]) } else { Reply::Written };
                bench.clients.handle_reply(id, reply);
            }
            assert!(bench.inputs().is_empty());
            let mut reply = [0; 1024];
            assert!(guest.read(&mut reply).unwrap() >= SimpleReply::BYTES);
            assert_eq!(reply[..4], style.magic());
            assert!(matches!(bench.requests()[..], [(_, log::Request::WriteBlocks { .. })]));
        }
    }
}

#[test]
fn held_writes_outlive_their_client_only_after_a_goodbye() {
    for (says_goodbye, is_counted) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut bench = Bench::after_move();
        let mut guest = bench.connect_with(1, false);
        // Beyond its budget, so that it is not being read when it hangs up.
        (0..140).for_each(|_| ask(&mut guest, Command::Trim, 0, 4096));
        (0..u8::from(says_goodbye)).for_each(|_| ask(&mut guest, Command::Disconnect, 0, 0));
        if is_counted {
            bench.count();
            guest.read_exact(&mut [0; 2]).unwrap();
            guest.shutdown(std::net::Shutdown::Write).unwrap();
        } else {
            assert_eq!(bench.requests().len(), 1);
            drop(guest);
        }
        let requests = bench.inputs().into_iter().filter(|input| matches!(input, Input::Request { .. }));
        assert_eq!(requests.count(), if says_goodbye && is_counted { 128 } else { 0 });
    }
}

#[test]
fn held_writes_before_an_uncounted_goodbye_are_all_carried_out_if_their_client_waits() {
    let mut bench = Bench::after_move();
    let mut guest = bench.connect_with(1, false);
    (0..140).for_each(|_| ask(&mut guest, Command::Trim, 0, 4096));
    ask(&mut guest, Command::Disconnect, 0, 0);
    guest.shutdown(std::net::Shutdown::Write).unwrap();
    let open = bench.admit(&mut guest);
    assert_eq!(open.len(), 128);
    open.iter().for_each(|(id, _)| bench.clients.handle_reply(*id, Reply::Written));
    assert_eq!(bench.requests().len(), 12);
}

#[test]
fn writes_over_tcp_that_nobody_can_overtake_are_not_held_and_outlive_their_client_only_after_a_goodbye() {
    for says_goodbye in [false, true] {
        let mut bench = Bench::new();
        let mut guest = bench.connect_with(1, false);
        (0..140).for_each(|_| ask(&mut guest, Command::Trim, 0, 4096));
        (0..u8::from(says_goodbye)).for_each(|_| ask(&mut guest, Command::Disconnect, 0, 0));
        let open = bench.requests();
        assert_eq!(open.len(), 128);
        drop(guest);
        assert_eq!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]), !says_goodbye);
        open.iter().for_each(|(id, _)| bench.clients.handle_reply(*id, Reply::Written));
        assert_eq!(bench.requests().len(), if says_goodbye { 12 } else { 0 });
    }
}

#[test]
fn a_sign_of_life_stands_if_there_is_no_room_to_look_for_a_goodbye() {
    let mut bench = Bench::after_move();
    let mut guest = bench.connect_with(1, false);
    (0..140).for_each(|_| ask(&mut guest, Command::Trim, 0, 4096));
    bench.count();
    ask(&mut guest, Command::Disconnect, 0, 0);
    guest.shutdown(std::net::Shutdown::Write).unwrap();
    bench.clients.shared.overhead.set(&mut Default::default(), 1 << 30);
    guest.read_exact(&mut [0; 2]).unwrap();
    let mut written = 0;
    while written < 140 {
        let requests = bench.requests();
        written += Some(requests.len()).filter(|count| *count > 0).expect("the writes are dropped");
        requests.iter().for_each(|(id, _)| bench.clients.handle_reply(*id, Reply::Written));
    }
}

#[test]
fn what_a_dead_client_has_left_unread_is_not_taken_beside_a_live_writer() {
    let mut bench = Bench::new();
    let mut guests = [bench.connect(1), bench.connect(1)];
    guests.iter_mut().for_each(|guest| ask(guest, Command::Write, 0, 4096));
    assert_eq!(bench.requests().len(), 2);
    let [_live, mut dead] = guests;
    ask(&mut dead, Command::Write, 0, 4096);
    drop(dead);
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(1) }]));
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
fn a_client_that_died_while_its_writes_waited_does_not_keep_its_disk_in_use() {
    let mut bench = Bench::new();
    let (mut dead, _alive) = (bench.connect(1), bench.connect(1));
    (0..140).for_each(|_| ask(&mut dead, Command::Trim, 0, 4096));
    bench.requests();
    drop(dead);
    bench.clients.close_abandoned(&["another".into()]);
    assert_eq!(bench.clients.count_by_export()["vm"], 2);
    bench.clients.close_abandoned(&["vm".into()]);
    assert_eq!(bench.clients.count_by_export()["vm"], 1);
}

#[test]
fn a_goodbye_keeps_its_open_write_and_the_next_writer_waits_for_it() {
    let mut bench = Bench::new();
    let (mut first, mut second) = (bench.connect(1), bench.connect(1));
    ask(&mut first, Command::Write, 0, 4096);
    ask(&mut first, Command::Disconnect, 0, 0);
    drop(first);
    let open = bench.requests();
    ask(&mut second, Command::Write, 0, 4096);
    assert!(bench.inputs().is_empty());
    bench.clients.handle_reply(open[0].0, Reply::Written);
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { .. }, Input::Request { .. }]));
}

#[test]
fn a_first_write_lets_its_clients_other_connections_finish_their_goodbyes() {
    for (has_written, both_leave) in [(false, false), (true, false), (false, true), (true, true)] {
        let mut bench = Bench::new();
        let mut guests = [bench.connect(1), bench.connect(1)];
        // Beyond its budget, so that its goodbye is not taken at once.
        (0..140).for_each(|_| ask(&mut guests[0], Command::Trim, 0, 4096));
        let mut inputs = if has_written { bench.inputs() } else { Vec::new() };
        ask(&mut guests[1], Command::Write, 0, 4096);
        for guest in &mut guests[..=usize::from(both_leave)] {
            ask(guest, Command::Disconnect, 0, 0);
            guest.shutdown(std::net::Shutdown::Write).unwrap();
        }
        let mut writers = Vec::new();
        for _ in 0..10 {
            inputs.extend(bench.inputs());
            for input in inputs.drain(..) {
                let Input::Request { id, .. } = input else { continue };
                writers.push(id.connection.0);
                bench.clients.handle_reply(id, Reply::Written);
            }
        }
        assert_eq!(writers, [vec![0; 140], vec![1]].concat());
    }
}

#[test]
fn first_writes_on_another_hosts_disk_outlive_a_goodbye_only_while_their_client_listens() {
    for (multi_conn, owner) in [(true, ME), (true, Incarnation::LOST), (false, Incarnation::LOST)] {
        for listens in [false, true] {
            let mut bench = Bench { owner: Some(owner), ..Bench::new() };
            let mut guest = bench.connect_with(1, multi_conn);
            ask(&mut guest, Command::Write, 0, 4096);
            ask(&mut guest, Command::Disconnect, 0, 0);
            guest.shutdown(std::net::Shutdown::Write).unwrap();
            if multi_conn {
                assert_eq!(bench.requests().len(), 1);
            } else if listens {
                assert_eq!(bench.admit(&mut guest).len(), 1);
            } else {
                bench.count();
            }
            let _listener = listens.then_some(guest);
            assert_eq!(matches!(bench.inputs()[..], [Input::Disconnect { .. }]), !listens && owner != ME);
        }
    }
}

#[test]
fn writes_before_a_goodbye_are_not_taken_beside_a_writer_once_their_client_has_ended() {
    let mut bench = Bench::new();
    let mut guests = [bench.connect(1), bench.connect(1)];
    guests.iter_mut().for_each(|guest| ask(guest, Command::Write, 0, 4096));
    assert_eq!(bench.requests().len(), 2);
    let [_live, mut ended] = guests;
    ask(&mut ended, Command::Write, 0, 4096);
    ask(&mut ended, Command::Disconnect, 0, 0);
    drop(ended);
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(1) }]));
}

#[test]
fn a_first_write_waits_only_for_a_connection_that_is_behind_when_it_comes_and_not_for_ever() {
    let mut bench = Bench::new();
    let (mut busy, mut sibling, mut early) = (bench.connect(1), bench.connect(1), bench.connect(1));
    ask(&mut busy, Command::Trim, 0, 4096);
    let mut open = bench.requests();
    ask(&mut sibling, Command::Write, 0, 4096);
    assert!(matches!(bench.requests()[..], [(RequestId { connection: ConnectionId(1), .. }, _)]));
    (0..140).for_each(|_| ask(&mut busy, Command::Trim, 0, 4096));
    open.extend(bench.requests());
    let mut late = bench.connect(1);
    [&mut early, &mut late].into_iter().for_each(|guest| ask(guest, Command::Write, 0, 4096));
    assert!(bench.inputs().is_empty());
    for _ in 0..=RELAYED_BYTES / BLOCK_BYTES as u64 {
        assert!(open.iter().all(|(id, _)| id.connection == ConnectionId(0)));
        ask(&mut busy, Command::Trim, 0, 4096);
        bench.clients.handle_reply(open.remove(0).0, Reply::Written);
        open.extend(bench.requests());
    }
    assert!([2, 3].iter().all(|waiter| open.iter().any(|(id, _)| id.connection == ConnectionId(*waiter))));
}

#[test]
fn a_first_write_waits_for_an_earlier_one_whose_socket_fills_only_later() {
    let mut bench = Bench::new();
    let (mut relayed, mut successor) = (bench.connect(1), bench.connect(1));
    let arrival = bench.clients.arrivals.begin(DiskId(1));
    for guest in [&mut relayed, &mut successor] {
        ask(guest, Command::Write, 0, 4096);
        assert!(bench.inputs().is_empty());
    }
    (0..140).for_each(|_| ask(&mut relayed, Command::Trim, 0, 4096));
    drop(arrival);
    assert!(bench.requests().iter().all(|(id, _)| id.connection == ConnectionId(0)));
    drop(relayed);
    assert!(matches!(bench.inputs()[..], [Input::Disconnect { connection: ConnectionId(0) }, Input::Request { .. }]));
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
                log::Request::Write { offset, data } => (offset, data.to_vec()),
                log::Request::WriteBlocks { offset, blocks } if offset.is_multiple_of(BLOCK_BYTES as u64) => {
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
        let mut guest = bench.connect_with(1, false);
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
        let mut guest = bench.connect_with(1, false);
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
