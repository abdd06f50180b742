//! Hosts and all that lies between them: their threads, the network, etcd and the array.
//!
//! A host gets each input as soon as it arrives, but with its clock set to when its driver would be free to take it.
//! Its outputs leave that much later. That gives the same times as a queue would, without an event for each wait.

pub mod array;
pub mod blocks;
mod burden;
pub mod folders;
pub mod hardware;
pub mod volumes;

use crate::queue::{MICROSECOND, MILLISECOND, Nanos, Queue, SECOND};
use array::{Array, Limits, Op, Work};
use blockpool_block::{
    ArrayOp, ArrayReply, Attachment, AttachmentChange, BLOCK_BYTES, CELL_HOSTS, Cell, CellMembers, DiskId, FolderOp,
    FolderReply, HostId, Incarnation, Map, Member, Random, Time, Token, mix,
};
use blockpool_disk::{
    Command, CommandError, ConnectionId, EtcdOp, EtcdReply, Head, Outcome, Reply, Request, RequestId, Role, Witness,
};
use blockpool_host::{Config, Export, Host, Input, Message, Output, Status};
use blockpool_pool::Stats as PoolStats;
use blockpool_store::{Codec, Settings};
use burden::Burden;
use folders::{Folders, Offline};
use hardware::{
    COMPUTE_TIME, Cost, Direction, ETCD_TIME, Hardware, LEASE_TIME, Links, Network, SOCKET_TIME, Stream, Thread,
};
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;
use volumes::Volumes;

/// Hosts start within this time of each other, so that their timers don't ring together.
const START_SPREAD: Nanos = 100 * MILLISECOND;

#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub hosts: usize,
    pub racks: usize,
    pub memory_bytes: usize,
    pub array: Limits,
    pub hardware: Hardware,
    /// Chooses the content, the desktops and the machines.
    pub seed: u64,
    /// Chooses the hosts' own seeds and each message's delay, as any change to the hosts' code would.
    pub shuffle: u64,
}

impl Setup {
    /// The patterns that stand for the lab's content would compress even where that doesn't.
    fn codec(&self) -> Codec {
        if blockpool_workload::content::is_compressible(self.seed) { Codec::Zstd } else { Codec::Raw }
    }
}

/// What the site's user has to see. `A` is the user's own alarms.
pub enum Notice<A> {
    Alarm(A),
    Reply {
        id: RequestId,
        reply: Reply,
    },
    /// A command has ended, under this head.
    Finished {
        tag: u64,
        result: Box<Result<Head, CommandError>>,
    },
    HungUp(ConnectionId),
    /// A host has just sent this to the array.
    ArrayAsked(Op),
    /// No load of the model gives a host a reason to do this.
    Unexpected(String),
}

enum Event<A> {
    Notice(Notice<A>),
    Start { host: usize },
    PublishMembers,
    Input { to: Incarnation, input: Input, cost: Nanos },
    BulkMessage { to: Incarnation, input: Input, bytes: u64 },
    Leaves(Box<Transfer<A>>),
    Arrives(Box<Transfer<A>>),
    Timer { host: usize },
    AtArrayLink(ArrayCall),
    AtArray(ArrayCall),
    AtEtcd { from: Incarnation, tag: u64, op: EtcdOp },
}

/// Bytes between two machines. A host that is `None` is the array, which has a link of its own.
struct Transfer<A> {
    from: Option<Incarnation>,
    to: Option<Incarnation>,
    bytes: u64,
    /// How long they take if no link has a queue.
    time: Nanos,
    then: Event<A>,
}

struct ArrayCall {
    from: Incarnation,
    tag: u64,
    op: Op,
}

/// As in the daemon, two hosts have a connection for each lane, and the bulk lane has a thread of its own.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Log,
    Pool,
    Bulk,
}

/// Since the last [`Site::reset_counts`].
#[derive(Clone, Copy, Default)]
pub struct Counts {
    pub array: Work,
    pub pool_bytes: u64,
    pub log_bytes: u64,
    pub messages: u64,
    pub peers_replaced: u64,
    pub homes_passed_by: u64,
    /// Disks that another host has taken with no command.
    pub owners_replaced: u64,
    pub entries_moved: u64,
    pub second_asks: u64,
    pub hang_ups: u64,
    pub busiest_driver: Nanos,
}

struct Process {
    id: Incarnation,
    host: Host,
    timer: Timer,
    /// As it was last told.
    members: Vec<Member>,
    /// Its pool's own counts, as far as the site's counts include them.
    counted: PoolStats,
}

#[derive(Clone, Copy)]
struct Timer {
    at: Nanos,
    /// It rang while the driver was busy, and now waits behind what had arrived by then.
    has_waited: bool,
}

impl Timer {
    const UNSET: Timer = Timer { at: Nanos::MAX, has_waited: false };
}

struct Server {
    process: Option<Process>,
    runs: u32,
    driver: Thread,
    bulk: Thread,
    guests: Thread,
    /// By the other host, and then by lane.
    streams: Vec<[Stream; 3]>,
    /// Writes go one way, and what is read comes the other.
    to_array: Stream,
    from_array: Stream,
    /// Added to all that it sends to other hosts or gets from them.
    lag: Nanos,
    /// etcd doesn't list it meanwhile.
    lapsed: Range<Nanos>,
    traffic: Traffic,
}

/// What one host has done, in all its runs.
#[derive(Clone, Copy, Default)]
pub struct Traffic {
    pub pool_messages: u64,
    pub log_messages: u64,
    pub etcd_ops: u64,
    pub array_ops: u64,
    pub peers_replaced: u64,
    pub member_changes: u64,
    pub most_members: u64,
}

pub fn machine_of(host: Incarnation) -> usize {
    host.host.0 as usize
}

pub struct Site<A> {
    pub volumes: Volumes,
    pub folders: Folders,
    etcd: Map<DiskId, Witness>,
    setup: Setup,
    now: Nanos,
    published_at: Option<Nanos>,
    servers: Vec<Server>,
    network: Network,
    links: Option<Links>,
    /// By machine. None unless the hardware is uneven.
    burdens: Vec<Burden>,
    pub array: Array,
    /// Writes to the array wait until then. Heads can still be changed.
    pub writes_hang_until: Nanos,
    /// The setting `host.prewarm` of the hosts that start from now on.
    pub prewarms: bool,
    random: Random,
    counts: Counts,
    events: Queue<Event<A>>,
    notices: VecDeque<Notice<A>>,
}

impl<A> Site<A> {
    /// No host runs yet.
    pub fn new(setup: Setup) -> Site<A> {
        let mut machines = Random::new(mix(!setup.seed));
        let array = Array::new(setup.array, setup.hardware.array_machine(&mut machines), setup.seed);
        let machine_count = setup.hosts.div_ceil(setup.hardware.hosts_per_machine);
        let machines: Vec<Thread> = (0..machine_count).map(|_| setup.hardware.host_machine(&mut machines)).collect();
        let server = |machine: &Thread| Server {
            process: None,
            runs: 0,
            driver: machine.clone(),
            bulk: machine.clone(),
            guests: machine.clone(),
            streams: vec![Default::default(); setup.hosts],
            to_array: Stream::default(),
            from_array: Stream::default(),
            lag: 0,
            lapsed: 0..0,
            traffic: Traffic::default(),
        };
        let mut random = Random::new(mix(setup.seed ^ mix(setup.shuffle)));
        Site {
            volumes: Volumes::default(),
            folders: Folders::default(),
            etcd: Map::default(),
            setup,
            now: 0,
            published_at: None,
            servers: machines.iter().cycle().take(setup.hosts).map(server).collect(),
            network: Network::new(&setup.hardware, random.next_u64()),
            links: setup.hardware.link_bytes.map(|rate| Links::new(machine_count, rate)),
            burdens: (0..machine_count as u64)
                .filter(|_| setup.hardware.is_uneven)
                .map(|machine| Burden::new(mix(mix(setup.seed) ^ machine)))
                .collect(),
            array,
            writes_hang_until: 0,
            prewarms: false,
            random,
            counts: Counts::default(),
            events: Queue::new(),
            notices: VecDeque::new(),
        }
    }

    pub fn now(&self) -> Nanos {
        self.now
    }

    pub fn set_alarm(&mut self, at: Nanos, alarm: A) {
        self.events.push(at.max(self.now), Event::Notice(Notice::Alarm(alarm)));
    }

    pub fn incarnation(&self, host: usize) -> Option<Incarnation> {
        self.servers[host].process.as_ref().map(|process| process.id)
    }

    /// When the guests on this host next run. That is now, unless its machine stands still.
    pub fn guests_run_at(&mut self, host: usize) -> Nanos {
        self.servers[host].guests.turn_to(self.now)
    }

    pub fn etcd_round_trip(&mut self) -> Nanos {
        self.network.one_way() + ETCD_TIME + self.network.one_way()
    }

    /// Starts all hosts that don't run.
    pub fn start_hosts(&mut self) {
        for host in 0..self.servers.len() {
            if self.servers[host].process.is_none() {
                self.start_host(host);
            }
        }
    }

    pub fn start_host(&mut self, host: usize) {
        self.events.push(self.now + self.random.below(START_SPREAD), Event::Start { host });
        self.events.push(self.now + START_SPREAD, Event::PublishMembers);
    }

    pub fn kill(&mut self, host: usize) {
        self.count_changes(host);
        let Some(Process { id: peer, .. }) = self.servers[host].process.take() else { return };
        for to in self.servers.iter().filter_map(|server| Some(server.process.as_ref()?.id)) {
            let (input, cost) = (Input::LinkDown { peer }, Cost::EVENT.of(0));
            self.events.push(self.now + self.network.one_way(), Event::Input { to, input, cost });
        }
        self.events.push(self.now + LEASE_TIME, Event::PublishMembers);
    }

    pub fn slow_down(&mut self, host: usize, lag: Nanos) {
        self.servers[host].lag = lag;
    }

    /// Its daemon and its guests stand still for this long.
    pub fn pause(&mut self, host: usize, span: Nanos) {
        let Server { driver, bulk, guests, lapsed, .. } = &mut self.servers[host];
        [driver, bulk, guests].into_iter().for_each(|thread| thread.stop_until(self.now + span));
        *lapsed = self.now + LEASE_TIME..self.now + span;
        [lapsed.start, lapsed.end].into_iter().for_each(|at| self.events.push(at, Event::PublishMembers));
    }

    /// etcd drops a host that is alive, for this long.
    pub fn lapse(&mut self, host: usize, span: Nanos) {
        self.servers[host].lapsed = self.now..self.now + span;
        self.events.push(self.now, Event::PublishMembers);
        self.events.push(self.now + span, Event::PublishMembers);
    }

    pub fn offline(&self) -> Offline<'_> {
        Offline(&self.folders, &self.volumes)
    }

    pub fn status(&self, host: usize) -> Option<Status> {
        Some(self.servers[host].process.as_ref()?.host.status())
    }

    /// What the loss of every host would cost now.
    pub fn oldest_unlogged(&self) -> Duration {
        (0..self.servers.len()).map(|host| self.oldest_unlogged_on(host)).max().unwrap_or_default()
    }

    /// Of each host's oldest write, the youngest first.
    pub fn unlogged_ages(&self) -> Vec<Duration> {
        let mut ages = Vec::from_iter((0..self.servers.len()).map(|host| self.oldest_unlogged_on(host)));
        ages.sort();
        ages
    }

    pub fn oldest_unlogged_on(&self, host: usize) -> Duration {
        let disks = self.status(host).into_iter().flat_map(|status| status.disks);
        disks
            .flat_map(|disk| disk.logs)
            .filter(|log| log.role != Role::Peer)
            .map(|log| log.oldest_unlogged)
            .max()
            .unwrap_or_default()
    }

    pub fn traffic(&self, host: usize) -> Traffic {
        self.servers[host].traffic
    }

    pub fn hosts_talked_to(&self, host: usize) -> usize {
        let has_sent = |from: usize, to: usize| self.servers[from].streams[to].iter().any(Stream::was_used);
        (0..self.servers.len()).filter(|other| has_sent(host, *other) || has_sent(*other, host)).count()
    }

    /// The wanted host, or another while that is down.
    pub fn live_host(&self, wanted: usize, seed: u64) -> Incarnation {
        let others = (0..).map(|attempt| (mix(mix(seed) ^ attempt) % self.setup.hosts as u64) as usize);
        [wanted].into_iter().chain(others).find_map(|host| self.incarnation(host)).expect("the search is endless")
    }

    pub fn command(&mut self, to: Incarnation, tag: u64, disk: DiskId, command: Command) {
        self.tell(to, Input::Command { tag, disk, command: Box::new(command) });
    }

    /// The number of the connection that is to follow is also the token, and the command's tag.
    pub fn attach(&mut self, to: Incarnation, disk: DiskId, connection: ConnectionId) {
        let attachment = Attachment { token: Token(connection.0), host: to.host, name: None, multi_conn: false };
        let (change, seen) = (AttachmentChange::Attach(attachment), self.folders.head(disk).attachments_since);
        self.command(to, connection.0, disk, Command::ChangeAttachments { change, marks: Default::default(), seen });
    }

    pub fn connect(&mut self, to: Incarnation, disk: DiskId, connection: ConnectionId, head: Head) {
        let export = blockpool_disk::Export {
            disk,
            head,
            token: Some(Token(connection.0)),
            snapshot: None,
            guessed_size: None,
            is_outdated: false,
            guessed_content: None,
            pinned_version: None,
        };
        self.tell(to, Input::Connect { connection, export: Export::Disk(Box::new(export)), hits: None });
    }

    /// Gives a host an input from a client or an operator. The reply bears all of the socket's delay.
    pub fn tell(&mut self, to: Incarnation, input: Input) {
        let bytes = match &input {
            Input::Request { request: Request::WriteBlocks { blocks, .. }, .. } => blocks.len() * BLOCK_BYTES,
            Input::Request { request: Request::Write { data, .. }, .. } => data.len(),
            _ => 0,
        };
        self.deliver(to, input, Cost::CLIENT.of(bytes as u64));
    }

    pub fn reset_counts(&mut self) {
        (0..self.servers.len()).for_each(|host| self.count_changes(host));
        self.servers.iter_mut().for_each(|server| server.driver.reset_time_worked());
        self.counts = Counts::default();
    }

    pub fn counts(&mut self) -> Counts {
        (0..self.servers.len()).for_each(|host| self.count_changes(host));
        let busiest_driver = self.servers.iter().map(|server| server.driver.time_worked()).max().unwrap_or(0);
        Counts { busiest_driver, ..self.counts }
    }

    fn count_changes(&mut self, host: usize) {
        let Some(process) = &mut self.servers[host].process else { return };
        let pool = process.host.status().pool;
        self.counts.homes_passed_by += pool.homes_passed_by - process.counted.homes_passed_by;
        self.counts.entries_moved += pool.blocks_claimed_again - process.counted.blocks_claimed_again;
        self.counts.second_asks += pool.second_asks - process.counted.second_asks;
        process.counted = pool;
    }

    /// Runs until there is something to see. An alarm must be set, or this may never return.
    pub fn next_notice(&mut self) -> Notice<A> {
        loop {
            if let Some(notice) = self.notices.pop_front() {
                return notice;
            }
            self.now = self.events.next_time();
            match self.events.pop().expect("an alarm is set") {
                Event::Notice(notice) => return notice,
                Event::Start { host } => self.start(host),
                Event::PublishMembers => self.publish_members(),
                Event::Input { to, input, cost } => self.deliver(to, input, cost),
                Event::BulkMessage { to, input, bytes } => {
                    let at = self.servers[machine_of(to)].bulk.work(self.now, Cost::RECEIVE.of(bytes));
                    self.events.push(at, Event::Input { to, input, cost: Cost::EVENT.of(bytes) });
                }
                Event::Leaves(transfer) => {
                    let wait = self.link_wait(transfer.from, Direction::Out, transfer.bytes);
                    self.events.push(self.now + wait + transfer.time, Event::Arrives(transfer));
                }
                Event::Arrives(transfer) => {
                    let wait = self.link_wait(transfer.to, Direction::In, transfer.bytes);
                    self.events.push(self.now + wait, transfer.then);
                }
                Event::Timer { host } => self.ring_timer(host),
                Event::AtArrayLink(call) => {
                    self.events.push(
                        self.array.receive(self.now.max(self.writes_hang_until), Work::of(&call.op)),
                        Event::AtArray(call),
                    );
                }
                Event::AtArray(call) => self.serve(call),
                Event::AtEtcd { from, tag, op } => {
                    let input = Input::Etcd { tag, reply: self.ask_etcd(from, op) };
                    let at = self.now + ETCD_TIME + self.network.one_way();
                    self.events.push(at, Event::Input { to: from, input, cost: Cost::EVENT.of(0) });
                }
            }
        }
    }

    fn ask_etcd(&mut self, from: Incarnation, op: EtcdOp) -> EtcdReply {
        self.servers[machine_of(from)].traffic.etcd_ops += 1;
        let disk = op.disk();
        self.etcd.extend(op.apply(self.etcd.get(&disk)).map(|entry| (disk, entry)));
        EtcdReply::Entry(self.etcd.get(&disk).cloned().map(Box::new))
    }

    fn start(&mut self, host: usize) {
        let server = &mut self.servers[host];
        server.runs += 1;
        let id = Incarnation { host: HostId(host as u32), run: server.runs };
        let config = Config {
            me: id,
            replicas: 1,
            // The daemon keeps this share for its own buffers.
            memory_bytes: self.setup.memory_bytes - self.setup.memory_bytes / 32,
            sharing: true,
            prewarm: self.prewarms,
            seed: self.random.next_u64(),
            time_of_day: Duration::from_nanos(self.now + 100 * SECOND),
            log_interval: blockpool_disk::USUAL_LOG_INTERVAL,
            reopen_skip: 1000,
            clock_may_stop: false,
            store: Settings { codec: self.setup.codec(), ..Settings::default() },
        };
        let host = Host::new(config, Time { nanos: self.now });
        server.process =
            Some(Process { id, host, timer: Timer::UNSET, members: Vec::new(), counted: PoolStats::default() });
        self.deliver(id, Input::Timeout, 0);
    }

    fn publish_members(&mut self) {
        if self.published_at.replace(self.now) == Some(self.now) {
            return;
        }
        let memory_bytes = self.setup.memory_bytes as u64;
        let member = |id| Member {
            id,
            domain: (machine_of(id) % self.setup.racks).to_string(),
            memory_bytes,
            leaving: false,
            unshared: false,
        };
        let running: Vec<Incarnation> = (0..self.servers.len()).filter_map(|host| self.incarnation(host)).collect();
        let listed = running.iter().copied().filter(|id| !self.servers[machine_of(*id)].lapsed.contains(&self.now));
        let cell_of = |id: Incarnation| Cell::of(id.host, Cell::splits_for(self.setup.hosts, CELL_HOSTS));
        let mut lists = BTreeMap::<Cell, Vec<Member>>::new();
        listed.for_each(|id| lists.entry(cell_of(id)).or_default().push(member(id)));
        for to in running {
            let cell = cell_of(to);
            let list = lists.entry(cell).or_default();
            let Server { process: Some(process), traffic, .. } = &mut self.servers[machine_of(to)] else { continue };
            if process.members == *list {
                continue;
            }
            process.members.clone_from(list);
            traffic.member_changes += 1;
            traffic.most_members = traffic.most_members.max(list.len() as u64);
            let (input, cost) = (Input::Members(CellMembers { cell, list: list.clone() }), Cost::EVENT.of(0));
            self.events.push(self.now + self.network.one_way(), Event::Input { to, input, cost });
        }
    }

    /// The daemon reads its sockets before it looks at the time, so a late timeout comes after what has arrived.
    fn ring_timer(&mut self, host: usize) {
        let Server { process: Some(process), driver, .. } = &mut self.servers[host] else { return };
        if process.timer.at != self.now {
            return;
        }
        let free_at = driver.turn_to(self.now);
        if free_at > self.now && !process.timer.has_waited {
            process.timer = Timer { at: free_at, has_waited: true };
            return self.events.push(free_at, Event::Timer { host });
        }
        process.timer = Timer::UNSET;
        let id = process.id;
        self.deliver(id, Input::Timeout, Cost::EVENT.of(0));
    }

    fn deliver(&mut self, to: Incarnation, input: Input, cost: Nanos) {
        let host = machine_of(to);
        let Server { process: Some(process), driver, .. } = &mut self.servers[host] else { return };
        if process.id != to {
            return;
        }
        let now = driver.work(self.now, cost);
        process.host.handle(Time { nanos: now }, input);
        while let Some(output) = self.servers[host].process.as_mut().and_then(|process| process.host.poll_output()) {
            self.carry_out(to, now, output);
        }
        let process = self.servers[host].process.as_mut().expect("no output ends a process");
        let due = process.host.poll_timeout().map_or(Nanos::MAX, |due| due.nanos.max(now + MICROSECOND));
        if due < process.timer.at {
            process.timer = Timer { at: due, has_waited: false };
            self.events.push(due, Event::Timer { host });
        }
    }

    /// `now` is by the host's clock.
    fn carry_out(&mut self, from: Incarnation, now: Nanos, output: Output) {
        let server = &mut self.servers[machine_of(from)];
        match output {
            Output::Reply { id, reply } => {
                let bytes = if let Reply::Blocks(blocks) = &reply { blocks.len() * BLOCK_BYTES } else { 0 };
                let at = server.driver.work(now, Cost::CLIENT.of(bytes as u64)) + SOCKET_TIME;
                self.events.push(at, Event::Notice(Notice::Reply { id, reply }));
            }
            Output::Send { to, message } => self.send(from, now, to, message),
            Output::Array { tag, op: ArrayOp::Close { .. } } => {
                let input = Input::Array { tag, result: Ok(ArrayReply::Done) };
                self.events.push(now, Event::Input { to: from, input, cost: Cost::EVENT.of(0) });
            }
            Output::Folder { tag, op: FolderOp::Close { .. } } => {
                let input = Input::Folder { tag, result: Ok(FolderReply::Done) };
                self.events.push(now, Event::Input { to: from, input, cost: Cost::EVENT.of(0) });
            }
            Output::Array { tag, op } => self.ask_array(now, ArrayCall { from, tag, op: Op::Volume(op) }),
            Output::Folder { tag, op } => self.ask_array(now, ArrayCall { from, tag, op: Op::Folder(op) }),
            Output::Etcd { tag, op } => self.events.push(now + self.network.one_way(), Event::AtEtcd { from, tag, op }),
            Output::Finished { tag, result } => {
                let result = Box::new(result.map(|outcome| match outcome {
                    Outcome::Done(head) | Outcome::Found(head, _) => head,
                    other => unreachable!("no load asks for {other:?}"),
                }));
                let at = server.driver.work(now, Cost::CLIENT.of(0)) + SOCKET_TIME;
                self.events.push(at, Event::Notice(Notice::Finished { tag, result }));
            }
            Output::Compute { tag, work } => {
                work.run();
                let input = Input::Computed { tag };
                self.events.push(now + COMPUTE_TIME, Event::Input { to: from, input, cost: Cost::EVENT.of(0) });
            }
            Output::KeepRecord { tag, .. } => {
                self.events
                    .push(now, Event::Input { to: from, input: Input::Computed { tag }, cost: Cost::EVENT.of(0) });
            }
            Output::Close { connection, .. } => {
                self.counts.hang_ups += 1;
                let at = server.driver.work(now, Cost::CLIENT.of(0)) + SOCKET_TIME;
                self.events.push(at, Event::Notice(Notice::HungUp(connection)));
            }
            Output::CancelRead { .. } | Output::Awaited { .. } => {}
            other => self.notices.push_back(Notice::Unexpected(format!("{from:?} gave {other:?}"))),
        }
    }

    fn ask_array(&mut self, now: Nanos, call: ArrayCall) {
        self.notices.push_back(Notice::ArrayAsked(call.op.clone()));
        let burden = self.burden_of(call.from, now);
        let (from, server) = (Some(call.from), &mut self.servers[machine_of(call.from)]);
        let (bytes, sent) = (Work::of(&call.op).write_bytes, server.driver.work(now, Cost::EVENT.of(0)) + burden);
        if bytes == 0 {
            self.events.push(sent + self.network.one_way(), Event::AtArray(call));
        } else {
            let time = self.network.send(&mut server.to_array, sent, bytes) - sent;
            self.transfer(sent, Transfer { from, to: None, bytes, time, then: Event::AtArrayLink(call) });
        }
    }

    fn send(&mut self, from: Incarnation, now: Nanos, to: Incarnation, message: Message) {
        let bytes = postcard::experimental::serialized_size(&message).expect("every message can be encoded") as u64;
        let lane = match &message {
            Message::Disk(message) if message.is_bulk() => Lane::Bulk,
            Message::Disk(_) => Lane::Log,
            Message::Pool(message) if message.is_bulk() => Lane::Bulk,
            Message::Pool(_) => Lane::Pool,
        };
        self.counts.messages += 1;
        *if lane == Lane::Log { &mut self.counts.log_bytes } else { &mut self.counts.pool_bytes } += bytes;
        let (is_up, their_lag) = (self.incarnation(machine_of(to)) == Some(to), self.servers[machine_of(to)].lag);
        let server = &mut self.servers[machine_of(from)];
        *if lane == Lane::Log { &mut server.traffic.log_messages } else { &mut server.traffic.pool_messages } += 1;
        let thread = if lane == Lane::Bulk { &mut server.bulk } else { &mut server.driver };
        let sent = thread.work(now, Cost::SEND.of(bytes));
        let stream = &mut server.streams[machine_of(to)][lane as usize];
        let mut arrival = self.network.send(stream, sent, bytes) + server.lag + their_lag;
        if self.setup.hardware.is_uneven {
            arrival += self.burden_of(from, sent) + self.burden_of(to, sent);
            arrival = self.servers[machine_of(from)].streams[machine_of(to)][lane as usize].hold_until(arrival);
        }
        let input = Input::Message { from, message };
        let then = match lane {
            _ if !is_up => Event::Input { to: from, input: Input::LinkDown { peer: to }, cost: Cost::EVENT.of(0) },
            Lane::Bulk => Event::BulkMessage { to, input, bytes },
            Lane::Log | Lane::Pool => Event::Input { to, input, cost: Cost::RECEIVE.of(bytes) },
        };
        self.transfer(sent, Transfer { from: Some(from), to: Some(to), bytes, time: arrival - sent, then });
    }

    /// What the host's machine adds to a message at this time.
    fn burden_of(&mut self, host: Incarnation, time: Nanos) -> Nanos {
        let machine = machine_of(host).checked_rem(self.burdens.len());
        machine.map_or(0, |machine| self.burdens[machine].pass(time, &mut self.random) - time)
    }

    fn transfer(&mut self, sent: Nanos, transfer: Transfer<A>) {
        match self.links {
            Some(_) => self.events.push(sent, Event::Leaves(Box::new(transfer))),
            None => self.events.push(sent + transfer.time, transfer.then),
        }
    }

    fn link_wait(&mut self, host: Option<Incarnation>, direction: Direction, bytes: u64) -> Nanos {
        let link = self.links.as_mut().zip(host);
        link.map_or(0, |(links, host)| links.wait(self.now, machine_of(host), direction, bytes))
    }

    fn serve(&mut self, ArrayCall { from, tag, op }: ArrayCall) {
        let mut work = Work::of(&op);
        let input = match op {
            Op::Volume(op) => Input::Array { tag, result: self.volumes.perform(op) },
            Op::Folder(op) => {
                let (replaced, has_new_owner) = replacements(&op);
                self.counts.owners_replaced += has_new_owner;
                self.counts.peers_replaced += replaced;
                self.servers[machine_of(from)].traffic.peers_replaced += replaced;
                Input::Folder { tag, result: self.folders.perform(op) }
            }
        };
        if let Input::Folder { result: Ok(FolderReply::Bytes(bytes)), .. } = &input {
            work.read_bytes = bytes.len() as u64;
        }
        self.counts.array += work;
        self.servers[machine_of(from)].traffic.array_ops += work.ops();
        let (leaves, stream) = (self.array.serve(self.now, work), &mut self.servers[machine_of(from)].from_array);
        // The array's client hashes what it has read, on a thread of its own.
        let arrival = match work.read_bytes {
            0 => leaves + self.network.one_way(),
            bytes => self.network.send(stream, leaves, bytes) + Cost::RECEIVE.of(bytes),
        };
        let arrival = arrival + self.array.path_delay(machine_of(from), arrival);
        let arrival = arrival + self.burden_of(from, self.now);
        let (bytes, time) = (work.read_bytes, arrival - leaves + self.array.detour(machine_of(from)));
        let then = Event::Input { to: from, input, cost: Cost::EVENT.of(bytes) };
        self.transfer(leaves, Transfer { from: None, to: Some(from), bytes, time, then });
    }
}

/// Whether it replaces a disk's peers, and whether it replaces its owner with no change of attachments.
fn replacements(op: &FolderOp) -> (u64, u64) {
    let FolderOp::SwapHead { from, to, .. } = op else { return (0, 0) };
    let [from, to] = [from, to].map(|name| Head::try_from(name.clone()).expect("hosts write only valid heads"));
    let is_taken =
        from.owner().zip(to.owner()).is_some_and(|(from, to)| from != to) && from.attachments == to.attachments;
    ((from.owner() == to.owner() && from.peers() != to.peers()).into(), is_taken.into())
}
