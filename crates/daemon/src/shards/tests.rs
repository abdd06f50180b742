//! Real sockets whose shards keep changing places, with the test playing the host.

use super::*;
use crate::access::{Access, Transport};
use crate::mailbox::Event;
use crate::testing::negotiated;
use blockpool_block::{BLOCK_BYTES, Block, Random};
use blockpool_cluster::links::{self, Caller};
use blockpool_cluster::tls::{Authority, CertRole, Credentials};
use blockpool_disk as disk;
use blockpool_nbd::{Command, Request, SimpleReply};
use std::io::{Read, Write};
use std::os::unix::net::UnixStream;

const A: Incarnation = Incarnation { host: HostId(1), run: 1 };
const B: Incarnation = Incarnation { host: HostId(2), run: 1 };
const BUFFER_BYTES: usize = 2 << 20;

struct Bench {
    shards: Shards,
    mailbox: Mailbox,
    random: Random,
    /// Those that keep moving to hit shards and back.
    movers: Vec<ConnectionId>,
}

impl Bench {
    fn new(me: Incarnation) -> Bench {
        let mailbox = Mailbox::new().unwrap();
        let shards = Shards::new(
            me,
            Layout { lendable: 3, most_hit_shards: 2 },
            BUFFER_BYTES,
            Poller::new().unwrap(),
            SpareCores::default(),
            &mailbox,
        )
        .unwrap();
        Bench { shards, mailbox, random: Random::new(me.host.0.into()), movers: Vec::new() }
    }

    fn connect(&mut self, disk: u64) -> (ConnectionId, UnixStream) {
        let (guest, ours) = UnixStream::pair().unwrap();
        ours.set_nonblocking(true).unwrap();
        self.shards
            .add_client(Accepted::Nbd(ours.into()), negotiated(disk, Access::Writer(Token(disk)), Transport::Unix))
            .unwrap();
        let Some(Input::Connect { connection, .. }) = self.shards.poll_input() else { panic!("it has not connected") };
        (connection, guest)
    }

    /// One shard changes places first, with its jobs still unflushed.
    fn turn(&mut self) -> Vec<Input> {
        let shards = &mut self.shards;
        let shard = self.random.below(shards.layout.lendable_shards().len() as u64) as usize;
        shards.make(if shards.shards[shard].is_lent() { Move::Recall(shard) } else { Move::Lend(shard) }).unwrap();
        if let Some(&id) = self.movers.get(self.random.below(8) as usize) {
            shards.move_reader(if shards.moved.contains_key(&id) {
                Change::TakeBack(id)
            } else {
                Change::GiveThread(id)
            });
        }
        shards.flush();
        let (mut found, mut in_shard) = (Readiness::default(), Readiness::default());
        shards.desk.poller.wait(&mut found, false).unwrap();
        for (shard, _) in found.iter() {
            shards.poll(shard as usize, &mut in_shard).unwrap();
            in_shard.iter().for_each(|(token, ready)| shards.handle_ready(shard as usize, token, ready));
        }
        std::iter::from_fn(|| shards.poll_input()).collect()
    }
}

/// From one block to forty.
fn content(number: u64) -> Vec<u8> {
    (number + 1).to_le_bytes().repeat((1 + number as usize % 40) * BLOCK_BYTES / 8)
}

/// Even requests write their content, and odd ones read it. Each has a MiB of its own.
fn play_guest(mut guest: UnixStream, requests: u64) {
    let (mut wire, mut sender) = (Vec::new(), guest.try_clone().unwrap());
    for cookie in 0..requests {
        let (command, data) = ([Command::Write, Command::Read][cookie as usize % 2], content(cookie));
        let request = Request { cookie, ..Request::new(command, cookie << 20, data.len() as u32) };
        request.encode(&mut wire);
        wire.extend(&data[..request.payload_bytes()]);
    }
    let sending = std::thread::spawn(move || sender.write_all(&wire).unwrap());
    let mut unanswered = BTreeSet::from_iter(0..requests);
    while !unanswered.is_empty() {
        let mut header = [0; SimpleReply::BYTES];
        guest.read_exact(&mut header).unwrap();
        let SimpleReply { cookie, error } = SimpleReply::decode(&header).unwrap();
        assert!(error.is_none() && unanswered.remove(&cookie));
        if cookie % 2 == 1 {
            let mut data = vec![0; content(cookie).len()];
            guest.read_exact(&mut data).unwrap();
            assert!(data == content(cookie));
        }
    }
    sending.join().unwrap();
}

#[test]
fn a_clients_requests_come_once_and_in_order_and_each_gets_its_reply() {
    const REQUESTS: u64 = 200;
    let mut bench = Bench::new(A);
    let connected = Vec::from_iter((0..5).map(|disk| bench.connect(disk)));
    bench.movers = connected.iter().skip(1).map(|(id, _)| *id).collect();
    let mut written: Map<ConnectionId, Vec<Block>> = connected.iter().map(|(id, _)| (*id, Vec::new())).collect();
    let guests = Vec::from_iter(connected.into_iter().map(|(_, it)| std::thread::spawn(|| play_guest(it, REQUESTS))));
    let all_writes = Vec::from_iter((0..REQUESTS).step_by(2).flat_map(|number| Block::split(&content(number))));
    while !written.is_empty() {
        for input in bench.turn() {
            match input {
                Input::Request { id, request: disk::Request::WriteBlocks { blocks, .. } } => {
                    written.get_mut(&id.connection).expect("it is connected").extend(blocks);
                    bench.shards.reply(id, Reply::Written);
                }
                Input::Request { id, request: disk::Request::Read { offset, length } } => {
                    let blocks = Block::split(&content(offset >> 20)[offset as usize % (1 << 20)..][..length as usize]);
                    bench.shards.reply(id, Reply::Blocks(blocks));
                }
                Input::Disconnect { connection } => assert!(written.remove(&connection).unwrap() == all_writes),
                _ => {}
            }
        }
    }
    guests.into_iter().for_each(|guest| guest.join().unwrap());
    let stats = bench.shards.client_stats();
    assert_eq!((stats.read_buffer_bytes, stats.write_buffer_bytes), (0, 0));
    assert_eq!(stats.requests.by_op().map(|(_, op)| op.count), [5 * REQUESTS / 2, 5 * REQUESTS / 2, 0, 0]);
}

#[test]
fn the_clients_of_all_shards_have_one_budget_and_are_all_found() {
    let mut bench = Bench::new(A);
    let mut guests = Vec::from_iter((0..3).map(|disk| bench.connect(disk)));
    assert_eq!(BTreeSet::from_iter(guests.iter().map(|(id, _)| bench.shards.shard_of(*id))).len(), 3);
    let mut trims = Vec::new();
    (0..200).for_each(|_| Request::new(Command::Trim, 0, 4096).encode(&mut trims));
    let taken = guests.iter_mut().map(|(_, guest)| {
        guest.write_all(&trims).unwrap();
        std::iter::repeat_with(|| bench.turn().len()).find(|count| *count > 0).unwrap()
    });
    // Two fill the budget, and the third gets the one piece that any connection may hold.
    assert_eq!(Vec::from_iter(taken), [128, 128, 32]);
    bench.shards.move_reader(Change::GiveThread(guests[1].0));
    assert_eq!([0, 1, 2, 3].map(|token| bench.shards.has_client(Token(token))), [true, true, true, false]);
    assert_eq!(bench.shards.count_by_export()["vm"], 3);
    bench.shards.hang_up_on(Token(1));
    assert!(!bench.shards.has_client(Token(1)));
}

/// Answers A's dial.
async fn link(a: &mut Bench, b: &mut Bench) {
    let dir = tempfile::tempdir().unwrap();
    Authority::create(dir.path()).unwrap();
    Authority::open(dir.path()).unwrap().enrol(CertRole::Host, "host", &[], &dir.path().join("host")).unwrap();
    let host = Credentials::load(&dir.path().join("host")).unwrap();
    let [Event::Dial(dial)] = a.mailbox.take_all()[..] else { panic!("it has not dialled") };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (dialled, answered) =
        tokio::join!(links::dial(host.client().unwrap(), listener.local_addr().unwrap(), A, B, dial.lane), async {
            links::answer(host.cluster_server().unwrap(), listener.accept().await?.0, B).await
        },);
    let Ok(Caller::Host(answered)) = answered else { panic!("it was not let in") };
    a.shards.handle_dialled(dial, Ok(Box::new(dialled.unwrap())));
    b.shards.handle_answered(Box::new(answered));
}

#[tokio::test]
async fn a_links_messages_come_once_and_in_order() {
    const MESSAGES: u64 = 600;
    const WINDOW: u64 = 8;
    let blocks = |tag| Block::split(&content(tag % 3));
    let numbered = |tag| Message::Pool(blockpool_pool::Message::Fetched { request: tag, blocks: blocks(tag) });
    let (mut a, mut b) = (Bench::new(A), Bench::new(B));
    a.shards.send(B, numbered(0));
    a.shards.flush();
    link(&mut a, &mut b).await;
    let (mut sent, mut received) = (1, 0);
    while received < MESSAGES {
        for tag in (sent..MESSAGES.min(received + WINDOW)).take(2) {
            a.shards.send(B, numbered(tag));
            sent += 1;
        }
        assert!(a.turn().is_empty());
        for input in b.turn() {
            let Input::Message { from: A, message } = input else { panic!("{input:?}") };
            assert_eq!(format!("{message:?}"), format!("{:?}", numbered(received)));
            received += 1;
        }
    }
}

#[test]
fn a_small_host_has_no_workers_but_the_bulk_lanes_and_gives_up_no_memory() {
    let layout = Layout::for_this_machine(512 << 20);
    assert_eq!((layout.lendable_shards().len(), layout.memory_bytes()), (0, 0));
    assert_eq!((layout.clients(), layout.links(), layout.bulk()), (0..1, 0..1, 1));
}
