//! A few hosts with real sizes, and an array that takes so many ops a second. It is also the least that a driver must do.

use crate::faults::{Call, Faults};
use crate::guests::Guests;
use blockpool_block::{
    ArrayError, ArrayOp, ArrayReply, ArrayResult, Block, Cell, CellMembers, DiskId, Fingerprint, HostId, Incarnation,
    Member, Random, Role, SessionId, Store, Time, Volume, VolumeId,
};
use blockpool_disk::message::Question;
use blockpool_disk::{
    Command, CommandError, Config, DiskStatus, Disks, EtcdOp, EtcdReply, Head, Message, Outcome, Output, Stats, Tenure,
    Witness,
};
use blockpool_store::testing::MemoryArray;
use blockpool_store::{Codec, Description, Home, HomeOp, Position, Settings};
use std::collections::BTreeMap;
use std::time::Duration;

const NETWORK_DELAY: Duration = Duration::from_micros(100);
const ETCD_LATENCY: Duration = Duration::from_millis(2);
pub const DISK_BYTES: u64 = 1 << 44;

type Input = Box<dyn FnOnce(&mut Disks)>;

pub struct Rig {
    pub now: Time,
    pub hosts: Vec<Option<Disks>>,
    pub array: MemoryArray,
    pub array_latency: Duration,
    /// Each answer takes up to this much longer, by chance.
    pub array_jitter: Duration,
    /// What each host's own path adds to every answer.
    pub path_delays: BTreeMap<usize, Duration>,
    pub faults: Faults,
    pub guests: Guests,
    pub members: Vec<Member>,
    /// How often the cluster is halved into cells.
    pub splits: u32,
    /// The host of each session that is not fenced.
    pub sessions: BTreeMap<SessionId, usize>,
    /// Whose sessions have been fenced, in order.
    pub fenced: Vec<usize>,
    /// The hosts that have ended in good order.
    pub left: Vec<usize>,
    /// Whether hosts keep clean blocks, as their pools would.
    pub keeps_blocks: bool,
    /// What other hosts' pools hold. With any, a fetch takes a millisecond.
    pub in_pool: BTreeMap<Fingerprint, Block>,
    /// How many blocks pools have been asked for.
    pub fetched_blocks: usize,
    /// The answers to the pools' reads of the array.
    pub pool_reads: Vec<ArrayResult>,
    /// What each host has noted on its own disk, in order.
    pub kept_records: Vec<(usize, DiskId, Position)>,
    stores: Vec<Store>,
    pub configs: Vec<Config>,
    run: u32,
    pub op_time: Duration,
    pub array_busy_until: Time,
    pub etcd: BTreeMap<DiskId, Witness>,
    inputs: BTreeMap<(Time, u64), (usize, Input)>,
    last_serial: u64,
    pub finished: BTreeMap<u64, Result<Outcome, CommandError>>,
    /// Of all messages so far, as they would be encoded.
    pub sent_bytes: usize,
    /// The requests that the array has got, and those that hosts have asked others to make.
    pub array_calls: usize,
    pub errands: usize,
}

pub fn incarnation(host: usize) -> Incarnation {
    Incarnation { host: HostId(host as u32), run: 1 }
}

impl Rig {
    pub fn new(hosts: usize, memory_bytes: usize, ops_per_second: u32) -> Rig {
        Rig { op_time: Duration::from_secs(1) / ops_per_second, ..Rig::with_memory(&vec![memory_bytes; hosts]) }
    }

    pub fn of(hosts: usize) -> Rig {
        Rig::with_memory(&vec![256 << 20; hosts])
    }

    pub fn with_memory(hosts: &[usize]) -> Rig {
        Rig::start_hosts(hosts, 1, 1)
    }

    pub fn start_hosts(hosts: &[usize], replicas: usize, run: u32) -> Rig {
        Rig::with_clocks(hosts, replicas, run, false)
    }

    pub fn with_clocks(hosts: &[usize], replicas: usize, run: u32, clock_may_stop: bool) -> Rig {
        let stores: Vec<Store> = hosts.iter().copied().map(Store::new).collect();
        let configs = Vec::from_iter((0..hosts.len()).map(|host| Config {
            me: Incarnation { run, ..incarnation(host) },
            replicas,
            log_interval: Duration::from_secs(5),
            reopen_skip: 1000,
            clock_may_stop,
            seed: u64::from(run - 1) << 32 | host as u64,
            time_of_day: Duration::ZERO,
            store: Settings { codec: Codec::Raw, ..Settings::default() },
        }));
        let start =
            |(config, store): (&Config, &Store)| Some(Disks::new(config.clone(), store.clone(), Time::default()));
        let mut rig = Rig {
            now: Time::default(),
            hosts: configs.iter().zip(&stores).map(start).collect(),
            configs,
            keeps_blocks: false,
            in_pool: BTreeMap::new(),
            fetched_blocks: 0,
            pool_reads: Vec::new(),
            kept_records: Vec::new(),
            stores,
            array: MemoryArray::new(),
            array_latency: Duration::from_millis(5),
            array_jitter: Duration::ZERO,
            path_delays: BTreeMap::new(),
            faults: Faults::default(),
            guests: Guests::default(),
            members: Vec::new(),
            splits: 0,
            sessions: BTreeMap::new(),
            fenced: Vec::new(),
            left: Vec::new(),
            run,
            op_time: Duration::from_secs(1) / 20_000,
            array_busy_until: Time::default(),
            etcd: BTreeMap::new(),
            inputs: BTreeMap::new(),
            last_serial: u64::from(run - 1) << 32,
            finished: BTreeMap::new(),
            sent_bytes: 0,
            array_calls: 0,
            errands: 0,
        };
        rig.array.set_reserve(16, 1 << 20);
        rig.list_living_hosts();
        rig.run_for(Duration::from_millis(200));
        rig
    }

    pub fn after_power_cut(&self) -> Rig {
        self.restarted(2)
    }

    /// New hosts, with what etcd and the array would keep if all power failed now.
    pub fn restarted(&self, hosts: usize) -> Rig {
        let array = self.array.fork();
        array.power_cut(&mut Random::new(self.last_serial));
        Rig { array, etcd: self.etcd.clone(), ..Rig::start_hosts(&vec![64 << 20; hosts], 1, self.run + 1) }
    }

    pub fn list_living_hosts(&mut self) {
        self.set_members(Vec::from_iter((0..self.hosts.len()).filter(|host| self.hosts[*host].is_some())));
    }

    pub fn set_members(&mut self, hosts: impl IntoIterator<Item = usize>) {
        let member = |host: usize| Member {
            id: self.configs[host].me,
            domain: String::new(),
            memory_bytes: 0,
            leaving: false,
            unshared: false,
        };
        self.members = hosts.into_iter().map(member).collect();
        self.tell_members();
    }

    pub fn tell_members(&mut self) {
        for host in 0..self.hosts.len() {
            let cell = Cell::of(incarnation(host).host, self.splits);
            let list = self.members.iter().filter(|member| cell.contains(member.id.host)).cloned().collect();
            self.give(host, self.now, move |disks| disks.handle_members(CellMembers { cell, list }));
        }
    }

    /// It drops out of etcd, and can't be fenced.
    pub fn kill(&mut self, host: usize) {
        self.hosts[host] = None;
        self.faults.unfenceable.push(host);
        self.members.retain(|member| member.id.host != incarnation(host).host);
        self.tell_members();
    }

    /// Its daemon is killed if it still runs, and the next one starts at once.
    pub fn restart(&mut self, host: usize) {
        let config = &mut self.configs[host];
        (config.me.run, config.seed) = (config.me.run + 100, !config.seed);
        self.stores[host] = Store::new(self.stores[host].capacity_bytes());
        self.hosts[host] = Some(Disks::new(config.clone(), self.stores[host].clone(), self.now));
        self.inputs.retain(|_, (receiver, _)| *receiver != host);
        self.list_living_hosts();
    }

    /// As SIGTERM.
    pub fn leave(&mut self, host: usize) {
        self.give(host, self.now, Disks::handle_leave);
    }

    pub fn serial(&mut self) -> u64 {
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
        let (timeout, sleeper) = timeouts.min().unwrap_or((self.now + Duration::from_secs(1), 0));
        let due = self.inputs.first_entry().filter(|next| next.key().0 <= timeout).map(|next| next.remove_entry());
        let (at, host, input) =
            due.map_or((timeout, sleeper, None), |((at, _), (host, input))| (at, host, Some(input)));
        self.now = self.now.max(at);
        let Some(disks) = &mut self.hosts[host] else { return };
        disks.set_time(self.now);
        input.into_iter().for_each(|input| input(disks));
        disks.advance();
        assert_eq!(disks.check_invariants(), Ok(()), "host {host}");
        for output in std::iter::from_fn(|| disks.poll_output()).collect::<Vec<_>>() {
            self.carry_out(host, output);
        }
    }

    fn carry_out(&mut self, host: usize, output: Output) {
        match output {
            Output::Reply { id, reply } => self.guests.take_answer(id, reply),
            Output::Close { connection, why } => self.guests.closed.push((connection, why)),
            Output::Finished { tag, result } => {
                self.go_on_starting(tag, &result);
                self.finished.insert(tag, *result);
            }
            Output::Send { to, message } => {
                let bytes = postcard::experimental::serialized_size(&message).unwrap();
                let (from, receiver) = (self.configs[host].me, to.host.0 as usize);
                self.sent_bytes += bytes;
                self.errands += usize::from(matches!(message, Message::Ask { question: Question::Errand(_), .. }));
                if self.configs.get(receiver).is_some_and(|config| config.me == to)
                    && let Some(at) = self.faults.arrival(host, receiver, bytes, self.now)
                {
                    self.give(receiver, at + NETWORK_DELAY, move |disks| disks.handle_message(from, message));
                }
            }
            Output::Folder { tag, op } => self.call_array(host, tag, Call::Folder(op)),
            Output::Array { tag, op } => self.call_array(host, tag, Call::Home(op)),
            Output::Etcd { tag, op } => {
                let reply = self.call_etcd(host, op);
                let waited = if let EtcdReply::Unknown = reply { self.faults.etcd_timeout } else { Duration::ZERO };
                self.give(host, self.now + ETCD_LATENCY + waited, move |disks| disks.handle_etcd(tag, reply));
            }
            Output::Fetch { tag, fingerprints } => {
                self.fetched_blocks += fingerprints.len();
                let found = Vec::from_iter(fingerprints.iter().map(|it| self.in_pool.get(it).cloned()));
                let (store, took) =
                    (self.stores[host].clone(), Duration::from_millis((!self.in_pool.is_empty()).into()));
                self.give(host, self.now + took, move |disks| {
                    found.iter().flatten().for_each(|block| _ = store.insert(block, Role::Cached));
                    disks.handle_found(tag, found);
                });
            }
            Output::Awaited { .. } => {}
            Output::Compute { tag, work } => {
                work.run();
                self.give(host, self.now, move |disks| disks.handle_computed(tag));
            }
            Output::KeepRecord { tag, disk, position } => {
                self.kept_records.push((host, disk, position));
                self.give(host, self.now, move |disks| disks.handle_computed(tag));
            }
            Output::Left => {
                self.hosts[host] = None;
                self.sessions.retain(|_, holder| *holder != host);
                self.left.push(host);
            }
            Output::Keep(blocks) if self.keeps_blocks => {
                blocks.iter().for_each(|block| _ = self.stores[host].insert(block, Role::Cached));
            }
            Output::KeepIfRoom(blocks) if self.keeps_blocks => {
                self.in_pool.extend(blocks.into_iter().map(|block| (block.fingerprint(), block)));
            }
            Output::Keep(_)
            | Output::KeepIfRoom(_)
            | Output::Overwritten(_)
            | Output::CancelRead { .. }
            | Output::CancelImageRead { .. } => {}
            Output::ReadForPool { result, .. } => self.pool_reads.push(result),
            Output::ReadImage { .. } | Output::SurveyImage { .. } | Output::ImageHit { .. } => {
                unreachable!("these disks are no clones")
            }
        }
    }

    fn call_etcd(&mut self, host: usize, op: EtcdOp) -> EtcdReply {
        if self.faults.is_etcd_full && !matches!(op, EtcdOp::Read { .. } | EtcdOp::ReadFurthest { .. }) {
            return EtcdReply::Unknown;
        }
        let Faults { etcd_calls_left, cut_off, without_etcd, .. } = &mut self.faults;
        if *etcd_calls_left == Some(0) || cut_off.contains(&host) || without_etcd.contains(&host) {
            return EtcdReply::Unknown;
        }
        let disk = op.disk();
        self.etcd.extend(op.apply(self.etcd.get(&disk)).map(|entry| (disk, entry)));
        *etcd_calls_left = etcd_calls_left.map(|calls| calls - 1);
        match etcd_calls_left {
            Some(0) => EtcdReply::Unknown,
            _ => EtcdReply::Entry(self.etcd.get(&disk).cloned().map(Box::new)),
        }
    }

    pub fn call_array(&mut self, host: usize, tag: u64, call: Call) {
        let Some((call, failure)) = self.faults.let_through(host, tag, call) else { return };
        self.array_calls += 1;
        self.array_busy_until = self.array_busy_until.max(self.now) + self.op_time * call.cost();
        let chance = (blockpool_block::mix(self.array_calls as u64) % 1000) as u32;
        let at = self.array_busy_until + self.array_latency + self.array_jitter * chance / 1000;
        let at = at + self.path_delays.get(&host).copied().unwrap_or_default();
        let lands_in_vain = self.faults.lets_write_land(host, &call);
        match call {
            Call::Folder(op) => {
                let result = match failure {
                    None => self.array.apply(op),
                    Some(failure) if lands_in_vain => self.array.begin(op).and(Err(failure.of_folder())),
                    Some(failure) => Err(failure.of_folder()),
                };
                self.give(host, at, move |disks| disks.handle_folder(tag, result));
            }
            Call::Home(op) => {
                let result = failure.map_or_else(|| self.use_volume(host, op), |failure| Err(failure.0));
                self.give(host, at, move |disks| disks.handle_array(tag, result));
            }
        }
    }

    fn use_volume(&mut self, host: usize, op: ArrayOp) -> Result<ArrayReply, ArrayError> {
        let (session, volume, op) = match op {
            ArrayOp::Read { volume, range } => {
                return Ok(ArrayReply::Blocks(self.array.apply_home(&volume, HomeOp::Read(range))));
            }
            ArrayOp::FindData { .. } => return Ok(ArrayReply::Done),
            ArrayOp::Write { session, volume, start, blocks } => (session, volume, HomeOp::Write(start, blocks)),
            ArrayOp::Discard { session, volume, range, .. } => (session, volume, HomeOp::Zero(range)),
            ArrayOp::Flush { session, volume } => (session, volume, HomeOp::Flush),
            ArrayOp::OpenSession => {
                let session = SessionId(self.serial());
                self.sessions.insert(session, host);
                return Ok(ArrayReply::Session(session));
            }
            ArrayOp::Fence { session } => {
                if self.sessions.get(&session).is_some_and(|holder| self.faults.unfenceable.contains(holder)) {
                    return Err(ArrayError::Silent);
                }
                self.fenced.extend(self.sessions.remove(&session));
                return Ok(ArrayReply::Done);
            }
            _ => return Ok(ArrayReply::Done),
        };
        self.sessions.get(&session).ok_or(ArrayError::Fenced)?;
        self.array.apply_home(&volume, op);
        Ok(ArrayReply::Done)
    }

    pub fn run_until<T>(&mut self, mut found: impl FnMut(&mut Rig) -> Option<T>) -> T {
        let deadline = self.now + Duration::from_secs(120);
        loop {
            if let Some(found) = found(self) {
                return found;
            }
            assert!(self.now < deadline, "{:?}", self.hosts.iter().flatten().map(Disks::disks).collect::<Vec<_>>());
            self.step();
        }
    }

    pub fn run_for(&mut self, span: Duration) {
        let end = self.now + span;
        self.give(0, end, |_| ());
        while self.now < end {
            self.step();
        }
    }

    pub fn run(&mut self, seconds: u64) {
        self.run_for(Duration::from_secs(seconds));
    }

    pub fn run_millis(&mut self, millis: u64) {
        self.run_for(Duration::from_millis(millis));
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

    pub fn create_plain(&mut self) -> DiskId {
        self.adopt(0)
    }

    /// A plain disk whose first blocks have no fingerprints yet.
    pub fn adopt(&mut self, blocks: u64) -> DiskId {
        let disk = DiskId(self.serial());
        let home = Some(Home { volume: volume_of(disk), adopted: 0..blocks });
        self.command(0, disk, Command::Create(Description { home, ..Description::blank(DISK_BYTES) })).unwrap();
        disk
    }

    pub fn is_closed(&self, disk: DiskId) -> bool {
        self.head(disk).tenure == Tenure::Closed
    }

    pub fn peer(&self, disk: DiskId) -> usize {
        self.head(disk).peers()[0].host.0 as usize
    }

    pub fn stats(&self, host: usize) -> Stats {
        self.hosts[host].as_ref().unwrap().stats()
    }

    pub fn status(&self, host: usize, disk: DiskId) -> DiskStatus {
        self.hosts[host].as_ref().unwrap().disks().into_iter().find(|status| status.id == disk).unwrap()
    }

    pub fn unlogged_blocks(&self, host: usize, disk: DiskId) -> u64 {
        self.status(host, disk).logs.iter().map(|log| log.unlogged_bytes / 4096).sum()
    }
}

pub fn volume_of(disk: DiskId) -> Volume {
    Volume::new("home", VolumeId(disk.0), DISK_BYTES)
}
