//! A few hosts with real sizes, a network that loses nothing, and an array that takes so many ops a second.
//! It is also the least that a driver must do.

use blockpool_block::{
    ArrayOp, ArrayReply, Attachment, AttachmentChange, BLOCK_BYTES, Block, Cell, CellMembers, DiskId, FileName,
    FolderError, FolderOp, HostId, Incarnation, Member, SessionId, Store, Time, Token,
};
use blockpool_disk::{
    Command, CommandError, Config, ConnectionId, Disks, EtcdOp, EtcdReply, Export, Head, Outcome, Output, Reply,
    Request, RequestId, Witness,
};
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Codec, Description, Settings};
use std::collections::BTreeMap;
use std::time::Duration;

const NETWORK_DELAY: Duration = Duration::from_micros(100);
const ARRAY_LATENCY: Duration = Duration::from_millis(5);
const ETCD_LATENCY: Duration = Duration::from_millis(2);
pub const DISK_BYTES: u64 = 1 << 30;

type Input = Box<dyn FnOnce(&mut Disks)>;

pub struct Rig {
    pub now: Time,
    pub hosts: Vec<Option<Disks>>,
    pub array: MemoryArray,
    /// Reads of these blocks of these files fail.
    pub bad_sectors: Vec<(FileName, u64)>,
    op_time: Duration,
    array_busy_until: Time,
    pub etcd: BTreeMap<DiskId, Witness>,
    inputs: BTreeMap<(Time, u64), (usize, Input)>,
    last_serial: u64,
    replies: BTreeMap<u64, Reply>,
    finished: BTreeMap<u64, Result<Outcome, CommandError>>,
    /// Of all messages so far, as they would be encoded.
    pub sent_bytes: usize,
}

#[derive(Clone, Copy)]
pub struct Client {
    host: usize,
    connection: ConnectionId,
}

pub fn incarnation(host: usize) -> Incarnation {
    Incarnation { host: HostId(host as u32), run: 1 }
}

pub fn block(number: u64) -> Block {
    Block::split(&number.to_le_bytes()).remove(0)
}

impl Rig {
    pub fn new(hosts: usize, memory_bytes: usize, ops_per_second: u32) -> Rig {
        let start = |host| {
            let config = Config {
                me: incarnation(host),
                replicas: 1,
                log_interval: Duration::from_secs(5),
                seed: host as u64,
                time_of_day: Duration::ZERO,
                store: Settings { codec: Codec::Raw, ..Settings::default() },
            };
            Some(Disks::new(config, Store::new(memory_bytes), Time::default()))
        };
        let mut rig = Rig {
            now: Time::default(),
            hosts: (0..hosts).map(start).collect(),
            array: MemoryArray::new(),
            bad_sectors: Vec::new(),
            op_time: Duration::from_secs(1) / ops_per_second,
            array_busy_until: Time::default(),
            etcd: BTreeMap::new(),
            inputs: BTreeMap::new(),
            last_serial: 0,
            replies: BTreeMap::new(),
            finished: BTreeMap::new(),
            sent_bytes: 0,
        };
        rig.list_living_hosts();
        rig.run_for(Duration::from_millis(200));
        rig
    }

    pub fn list_living_hosts(&mut self) {
        let living = (0..self.hosts.len()).filter(|host| self.hosts[*host].is_some());
        let member = |host| Member {
            id: incarnation(host),
            domain: String::new(),
            memory_bytes: 0,
            leaving: false,
            unshared: false,
        };
        let members = CellMembers { cell: Cell::default(), list: living.map(member).collect() };
        for (host, members) in std::iter::repeat_n(members, self.hosts.len()).enumerate() {
            self.give(host, self.now, |disks| disks.handle_members(members));
        }
    }

    fn serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn give(&mut self, host: usize, at: Time, input: impl FnOnce(&mut Disks) + 'static) {
        let key = (at, self.serial());
        self.inputs.insert(key, (host, Box::new(input)));
    }

    /// Goes to the next input or timeout.
    pub fn step(&mut self) {
        let timeouts =
            self.hosts.iter().enumerate().filter_map(|(host, disks)| Some((disks.as_ref()?.poll_timeout(), host)));
        let (timeout, sleeper) = timeouts.min().expect("some host lives");
        let due = self.inputs.first_entry().filter(|next| next.key().0 <= timeout).map(|next| next.remove_entry());
        let (at, host, input) =
            due.map_or((timeout, sleeper, None), |((at, _), (host, input))| (at, host, Some(input)));
        self.now = self.now.max(at);
        let Some(disks) = &mut self.hosts[host] else { return };
        disks.set_time(self.now);
        input.into_iter().for_each(|input| input(disks));
        disks.advance();
        for output in std::iter::from_fn(|| disks.poll_output()).collect::<Vec<_>>() {
            self.carry_out(host, output);
        }
    }

    fn carry_out(&mut self, host: usize, output: Output) {
        match output {
            Output::Reply { id, reply } => _ = self.replies.insert(id.cookie, reply),
            Output::Finished { tag, result } => _ = self.finished.insert(tag, *result),
            Output::Send { to, message } => {
                self.sent_bytes += postcard::experimental::serialized_size(&message).unwrap();
                self.give(to.host.0 as usize, self.now + NETWORK_DELAY, move |disks| {
                    disks.handle_message(incarnation(host), message)
                });
            }
            Output::Folder { tag, op } => {
                self.array_busy_until =
                    self.array_busy_until.max(self.now) + self.op_time * MemoryArray::cost(&op) as u32;
                let result = match self.meets_bad_sector(&op) {
                    true => Err(FolderError::Failed("Input/output error".into())),
                    false => self.array.apply(op),
                };
                self.give(host, self.array_busy_until + ARRAY_LATENCY, move |disks| disks.handle_folder(tag, result));
            }
            Output::Etcd { tag, op } => {
                let (EtcdOp::Read { disk } | EtcdOp::Raise { disk, .. }) = op;
                if let EtcdOp::Raise { entry, .. } = op
                    && self.etcd.get(&disk).is_none_or(|stored| entry.replaces(stored))
                {
                    self.etcd.insert(disk, *entry);
                }
                let reply = EtcdReply::Entry(self.etcd.get(&disk).cloned().map(Box::new));
                self.give(host, self.now + ETCD_LATENCY, move |disks| disks.handle_etcd(tag, reply));
            }
            Output::Fetch { tag, fingerprints } => {
                self.give(host, self.now, move |disks| disks.handle_found(tag, vec![None; fingerprints.len()]));
            }
            Output::Compute { tag, work } => {
                work.run();
                self.give(host, self.now, move |disks| disks.handle_computed(tag));
            }
            Output::CancelRead { .. } | Output::CancelImageRead { .. } => {}
            Output::Array { tag, op: ArrayOp::OpenSession } => {
                let opened = Ok(ArrayReply::Session(SessionId(self.serial())));
                self.give(host, self.now, move |disks| disks.handle_array(tag, opened));
            }
            Output::Left => self.hosts[host] = None,
            Output::Keep(_) | Output::Overwritten(_) | Output::Close { .. } => {}
            Output::Array { .. } | Output::ReadImage { .. } => unreachable!("these disks are blank and layered"),
        }
    }

    fn meets_bad_sector(&self, op: &FolderOp) -> bool {
        let (FolderOp::Read { file, bytes, .. } | FolderOp::ReadBack { file, bytes, .. }) = op else { return false };
        let blocks = bytes.start / BLOCK_BYTES as u64..bytes.end.div_ceil(BLOCK_BYTES as u64);
        self.bad_sectors.iter().any(|(bad, block)| bad == file && blocks.contains(block))
    }

    pub fn run_until<T>(&mut self, mut found: impl FnMut(&mut Rig) -> Option<T>) -> T {
        let deadline = self.now + Duration::from_secs(120);
        loop {
            if let Some(found) = found(self) {
                return found;
            }
            assert!(self.now < deadline, "{:#?}", self.hosts.iter().flatten().map(Disks::disks).collect::<Vec<_>>());
            self.step();
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        self.run_until(|rig| (rig.now >= end).then_some(()));
    }

    pub fn command(&mut self, host: usize, disk: DiskId, command: Command) -> Result<Outcome, CommandError> {
        let tag = self.begin(host, disk, command);
        self.finish(tag)
    }

    pub fn begin(&mut self, host: usize, disk: DiskId, command: Command) -> u64 {
        let tag = self.serial();
        self.give(host, self.now, move |disks| disks.handle_command(tag, disk, command));
        tag
    }

    pub fn finish(&mut self, tag: u64) -> Result<Outcome, CommandError> {
        self.run_until(|rig| rig.finished.remove(&tag))
    }

    pub fn head(&self, disk: DiskId) -> Head {
        self.array.head(disk).unwrap().try_into().unwrap()
    }

    pub fn create(&mut self) -> DiskId {
        let disk = DiskId(self.serial());
        self.command(0, disk, Command::Create(Description::blank(DISK_BYTES))).unwrap();
        disk
    }

    /// Adds an attachment of that host, and connects with it.
    pub fn attach_as(
        &mut self,
        host: usize,
        disk: DiskId,
        change: fn(Attachment) -> AttachmentChange,
    ) -> (Client, Token) {
        let attachment =
            Attachment { token: Token(self.serial()), host: incarnation(host).host, name: None, multi_conn: false };
        let command =
            Command::ChangeAttachments { change: change(attachment), seen: self.head(disk).attachments_since };
        let Ok(Outcome::Done(head)) = self.command(host, disk, command) else { panic!("the attach has failed") };
        let export = Export { disk, head, token: Some(attachment.token) };
        let connection = ConnectionId(self.serial());
        self.give(host, self.now, move |disks| disks.handle_connect(connection, export));
        (Client { host, connection }, attachment.token)
    }

    pub fn attach(&mut self, host: usize, disk: DiskId) -> Client {
        self.attach_as(host, disk, AttachmentChange::Attach).0
    }

    /// Returns its cookie.
    pub fn submit(&mut self, Client { host, connection }: Client, request: Request) -> u64 {
        let cookie = self.serial();
        self.give(host, self.now, move |disks| disks.handle_request(RequestId { connection, cookie }, request));
        cookie
    }

    pub fn take_reply(&mut self, cookie: u64) -> Option<Reply> {
        self.replies.remove(&cookie)
    }

    /// Each block holds its address and one. Returns how long that has taken.
    pub fn write(&mut self, client: Client, start: u64, count: u64) -> Duration {
        let (began, cookie) = (self.now, self.submit(client, write_of(start, count)));
        assert!(matches!(self.run_until(|rig| rig.take_reply(cookie)), Reply::Written));
        self.now.since(began)
    }

    pub fn assert_written(&mut self, client: Client, start: u64, count: u64) {
        let request = Request::Read { offset: start * BLOCK_BYTES as u64, length: count as u32 * BLOCK_BYTES as u32 };
        let cookie = self.submit(client, request);
        let Reply::Blocks(blocks) = self.run_until(|rig| rig.take_reply(cookie)) else { panic!("the read has failed") };
        assert!(blocks.into_iter().eq((start..start + count).map(|addr| block(addr + 1))));
    }
}

pub fn write_of(start: u64, count: u64) -> Request {
    Request::WriteBlocks {
        offset: start * BLOCK_BYTES as u64,
        blocks: (start..start + count).map(|addr| block(addr + 1)).collect(),
    }
}
