//! A small sample of a boot storm on clusters of any size, to show what each host's costs grow with.
//!
//! The load on each host, its share of the array and its chance of failing are the same at every size.

use crate::cluster::{Blocks, Cluster, Notice, Setup};
use crate::content;
use crate::dice::Dice;
use crate::queue::{MICROSECOND, MILLISECOND, Nanos, Queue, SECOND};
use blockpool_block::{
    BLOCK_BYTES, Block, BlockAddr, CELL_HOSTS, DiskId, Image, ImageId, Incarnation, Map, Volume, VolumeId, mix,
};
use blockpool_host::Input;
use blockpool_log::{CloneOrigin, ConnectionId, Record, Reply, Request, RequestId, Revised, redo};
use std::rc::Rc;

const DESKTOPS_PER_HOST: usize = 33;
const HOSTS_PER_FAILURE: usize = 16;
/// The full storm's 20,000 ops a second, shared by 120 hosts.
const ARRAY_OPS_PER_HOST: u64 = 167;

const IMAGES: u64 = 6;
const IMAGE_BYTES: u64 = 40 << 30;
/// An image's boot set is this many runs of blocks, far apart.
const RUNS: u64 = 512;
const RUN_BLOCKS: u64 = 4;
const RUN_STRIDE_BLOCKS: u64 = 4096;

/// Of a desktop's requests, every `WRITE_EVERY`th is a write, and the last reads back the first write.
const REQUESTS: u64 = 49;
const WRITE_EVERY: u64 = 8;
const THINK_TIME: Nanos = 40 * MILLISECOND;
const POWER_ON_SPREAD: Nanos = 20 * SECOND;
const RUN_TIME: Nanos = 90 * SECOND;

/// The mean over hosts, and the most of any.
#[derive(Clone, Copy, Debug)]
pub struct PerHost {
    pub mean: f64,
    pub most: u64,
}

#[derive(Debug)]
pub struct Costs {
    pub desktops: usize,
    pub failures: usize,
    pub rows: Vec<(&'static str, PerHost)>,
}

/// What goes wrong during the storm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Trouble {
    /// One host in 16 crashes, and starts again.
    Crashes,
    /// No host fails, but half of them are out of the membership for some seconds, as after a stall of etcd.
    Lapses,
}

enum Step {
    Request { desktop: usize },
    Crash { machine: usize },
    Start { machine: usize },
    Lapse { machine: usize },
    Sample,
}

#[derive(Default)]
struct Desktop {
    socket: Option<(Incarnation, ConnectionId)>,
    /// The host that has yet to answer its attach.
    attaching_on: Option<Incarnation>,
    answered: u64,
    expected: Vec<Block>,
    waiting_since: Option<Nanos>,
    waited: Nanos,
}

struct Fleet {
    cluster: Cluster,
    images: Vec<Rc<Blocks>>,
    desktops: Vec<Desktop>,
    by_connection: Map<ConnectionId, usize>,
    steps: Queue<Step>,
    peak_directory_bytes: Vec<u64>,
    dirty_seconds: Vec<u64>,
}

/// Fails if a byte is wrong, or if the fleet has not booted and drained in the time given.
pub fn measure(hosts: usize, trouble: Trouble, seed: u64) -> Result<Costs, String> {
    let mut fleet = Fleet::new(hosts, seed);
    let failures = if trouble == Trouble::Crashes { (hosts + HOSTS_PER_FAILURE / 2) / HOSTS_PER_FAILURE } else { 0 };
    for desktop in 0..fleet.desktops.len() {
        fleet.steps.push(SECOND + fleet.cluster.dice.below(POWER_ON_SPREAD), Step::Request { desktop });
    }
    for _ in 0..failures {
        let (at, machine) = (SECOND + fleet.cluster.dice.below(POWER_ON_SPREAD), fleet.cluster.dice.index(hosts));
        fleet.steps.push(at, Step::Crash { machine });
    }
    for machine in (0..hosts).step_by(2).filter(|_| trouble == Trouble::Lapses) {
        fleet.steps.push(POWER_ON_SPREAD / 2, Step::Lapse { machine });
    }
    fleet.steps.push(0, Step::Sample);
    fleet.run()?;
    let unfinished = fleet.desktops.iter().filter(|desktop| desktop.answered < REQUESTS).count();
    let undrained = fleet.cluster.etcd.records().filter(|record| !record.segments.is_empty()).count();
    if unfinished + undrained > 0 {
        return Err(format!("{unfinished} desktops have not booted, and {undrained} disks have not drained"));
    }
    Ok(Costs { desktops: fleet.desktops.len(), failures, rows: fleet.rows() })
}

impl Fleet {
    fn new(hosts: usize, seed: u64) -> Fleet {
        let setup = Setup {
            hosts,
            cell_hosts: CELL_HOSTS,
            replicas: 1,
            memory_bytes: 64 << 20,
            small_memory_bytes: None,
            sharing: true,
            domains: (hosts / 20).max(4),
            drift_ppm: 100,
            network_latency: 50 * MICROSECOND,
            etcd_latency: 400 * MICROSECOND,
            array_latency: 5 * MILLISECOND,
            array_op_time: SECOND / (ARRAY_OPS_PER_HOST * hosts as u64),
            hint_percent: 100,
            through_wire: false,
            is_shared_mount: false,
        };
        let mut fleet = Fleet {
            cluster: Cluster::new(setup, Dice::new(seed), None),
            images: (0..IMAGES).map(|image| Rc::new(boot_set(image))).collect(),
            desktops: (0..hosts * DESKTOPS_PER_HOST).map(|_| Desktop::default()).collect(),
            by_connection: Map::default(),
            steps: Queue::new(),
            peak_directory_bytes: vec![0; hosts],
            dirty_seconds: vec![0; hosts],
        };
        fleet.create_clones();
        fleet
    }

    fn create_clones(&mut self) {
        for number in 0..self.desktops.len() as u64 {
            let (id, volume) = (DiskId(number), format!("desktop-{number}"));
            let image = ImageId(number % IMAGES);
            let image = Image::new(image, Volume::new(format!("image-{}", image.0), VolumeId(image.0), IMAGE_BYTES));
            let base = &self.images[image.id.0 as usize];
            self.cluster.array.create(&image.volume.name, IMAGE_BYTES, base.clone());
            let volume = self.cluster.array.create(&volume, IMAGE_BYTES, base.clone());
            let record = Record::new(id, volume, Some(CloneOrigin { image, linked: false }));
            self.cluster.publish_disk(record, redo::Layout::for_disk(IMAGE_BYTES), &redo::BlockMap::default());
        }
    }

    fn run(&mut self) -> Result<(), String> {
        while self.cluster.now < RUN_TIME {
            match self.cluster.run_until(self.steps.next_time()) {
                Some(Notice::Reply { id, reply }) => self.handle_reply(id.connection, reply)?,
                Some(Notice::Closed(connection)) => self.handle_closed(connection),
                Some(Notice::AttachmentsChanged { tag, result: Ok(known) }) => self.boot(tag as usize, known),
                Some(Notice::AttachmentsChanged { tag, .. }) => self.attach(tag as usize),
                Some(Notice::Misuse(what)) => return Err(what),
                Some(_) => {}
                None => self.take_step(),
            }
        }
        Ok(())
    }

    fn take_step(&mut self) {
        let now = self.cluster.now;
        match self.steps.pop().expect("there is always a next sample") {
            Step::Request { desktop } => self.request(desktop),
            Step::Crash { machine } if self.cluster.can_lose(machine) => {
                let host = self.cluster.machines[machine].incarnation();
                self.cluster.crash(machine);
                for desktop in 0..self.desktops.len() {
                    if self.desktops[desktop].attaching_on.take_if(|it| Some(*it) == host).is_some() {
                        self.attach(desktop);
                    }
                }
                self.steps.push(now + 5 * SECOND, Step::Start { machine });
            }
            Step::Crash { machine } => self.steps.push(now + SECOND, Step::Crash { machine }),
            Step::Start { machine } => self.cluster.start(machine),
            Step::Lapse { machine } => {
                let span = self.cluster.dice.between(SECOND, 8 * SECOND);
                self.cluster.disown(machine, span);
            }
            Step::Sample => {
                for (index, status) in self.cluster.machines.iter().map(|machine| machine.status()).enumerate() {
                    let (status, peak) = (status.unwrap_or_default(), &mut self.peak_directory_bytes[index]);
                    *peak = status.pool.directory_bytes.max(*peak);
                    self.dirty_seconds[index] += u64::from(status.log.dirty_bytes > 0);
                }
                self.steps.push(now + SECOND, Step::Sample);
            }
        }
    }

    fn request(&mut self, desktop: usize) {
        self.desktops[desktop].waiting_since.get_or_insert(self.cluster.now);
        let Some((host, connection)) = self.desktops[desktop].socket else { return self.attach(desktop) };
        let (number, state) = (desktop as u64, &mut self.desktops[desktop]);
        // Writes go between the runs, a few blocks apart.
        let own_offset = |request: u64| (RUN_STRIDE_BLOCKS / 2 + request) * BLOCK_BYTES as u64;
        let own_block = |request: u64| block(IMAGES * RUNS * RUN_BLOCKS + number * REQUESTS + request);
        let request = if state.answered == REQUESTS - 1 {
            state.expected = vec![own_block(0)];
            Request::Read { offset: own_offset(0), length: BLOCK_BYTES as u32 }
        } else if state.answered % WRITE_EVERY == 0 {
            Request::Write { offset: own_offset(state.answered), data: own_block(state.answered).to_vec().into() }
        } else {
            // Each desktop replays a stretch of its image's boot, in order.
            let (image, first) =
                (&self.images[(number % IMAGES) as usize], (mix(number) % RUNS + state.answered) % RUNS);
            state.expected = run_of(first).map(|addr| image[&addr].clone()).collect();
            let length = (RUN_BLOCKS * BLOCK_BYTES as u64) as u32;
            Request::Read { offset: run_of(first).start * BLOCK_BYTES as u64, length }
        };
        self.cluster.tell(host, Input::Request { id: RequestId { connection, cookie: state.answered }, request });
    }

    /// To the desktop's own host, or to any other while that is down.
    fn attach(&mut self, desktop: usize) {
        let mut host = self.cluster.machines[desktop / DESKTOPS_PER_HOST].incarnation();
        let host = loop {
            match host {
                Some(host) => break host,
                None => host = self.cluster.machines[self.cluster.dice.index(self.cluster.setup.hosts)].incarnation(),
            }
        };
        self.desktops[desktop].attaching_on = Some(host);
        self.cluster.attach(host, DiskId(desktop as u64));
    }

    fn boot(&mut self, desktop: usize, known: Box<Revised>) {
        let host = self.desktops[desktop].attaching_on.take().expect("its attach was under way");
        let connection = self.cluster.connect_writer(host, known);
        self.by_connection.insert(connection, desktop);
        self.desktops[desktop].socket = Some((host, connection));
        self.request(desktop);
    }

    fn handle_reply(&mut self, connection: ConnectionId, reply: Reply) -> Result<(), String> {
        let Some(&desktop) = self.by_connection.get(&connection) else { return Ok(()) };
        let state = &mut self.desktops[desktop];
        match reply {
            Reply::Written => {}
            Reply::Blocks(blocks) if blocks == state.expected => {}
            reply => return Err(format!("desktop {desktop} got {reply:?} for {:?}", state.expected)),
        }
        state.answered += 1;
        state.waited += state.waiting_since.take().map_or(0, |since| self.cluster.now - since);
        if state.answered < REQUESTS {
            self.steps.push(self.cluster.now + THINK_TIME, Step::Request { desktop });
        } else if let Some((host, connection)) = state.socket {
            self.by_connection.remove(&connection);
            self.cluster.hang_up(host, connection, 0);
        }
        Ok(())
    }

    fn handle_closed(&mut self, connection: ConnectionId) {
        let Some(desktop) = self.by_connection.remove(&connection) else { return };
        self.desktops[desktop].socket = None;
        if self.desktops[desktop].waiting_since.take().is_some() {
            self.steps.push(self.cluster.now + THINK_TIME, Step::Request { desktop });
        }
    }

    fn rows(&self) -> Vec<(&'static str, PerHost)> {
        let hosts = self.cluster.setup.hosts;
        let per_host = |figure: &dyn Fn(usize) -> u64| PerHost {
            mean: (0..hosts).map(figure).sum::<u64>() as f64 / hosts as f64,
            most: (0..hosts).map(figure).max().unwrap_or(0),
        };
        let traffic = |machine: usize| self.cluster.machines[machine].traffic;
        let log = |machine: usize| self.cluster.machines[machine].status().unwrap_or_default().log;
        let mean_wait = |machine: usize| {
            let desktops = self.desktops[machine * DESKTOPS_PER_HOST..].iter().take(DESKTOPS_PER_HOST);
            desktops.map(|desktop| desktop.waited).sum::<Nanos>() / DESKTOPS_PER_HOST as u64 / MILLISECOND
        };
        vec![
            ("Pool messages sent", per_host(&|machine| traffic(machine).pool_messages)),
            ("Log messages sent", per_host(&|machine| traffic(machine).log_messages)),
            ("Hosts talked to", per_host(&|machine| self.cluster.machines_linked_to(machine) as u64)),
            ("Peak directory bytes", per_host(&|machine| self.peak_directory_bytes[machine])),
            ("etcd operations", per_host(&|machine| traffic(machine).etcd_ops)),
            ("Changes of membership heard", per_host(&|machine| traffic(machine).member_changes)),
            ("Most members held", per_host(&|machine| traffic(machine).most_members)),
            ("Peers replaced", per_host(&|machine| log(machine).peers_replaced)),
            ("Takeovers, first openings included", per_host(&|machine| log(machine).takeovers)),
            ("Array ops", per_host(&|machine| traffic(machine).array_ops)),
            ("Seconds with dirty data", per_host(&|machine| self.dirty_seconds[machine])),
            ("Mean storage wait of its desktops, ms", per_host(&mean_wait)),
        ]
    }
}

fn run_of(index: u64) -> std::ops::Range<BlockAddr> {
    index * RUN_STRIDE_BLOCKS..index * RUN_STRIDE_BLOCKS + RUN_BLOCKS
}

fn block(number: u64) -> Block {
    Block::split(&content::bytes(0, &content::common_block(number))).remove(0)
}

fn boot_set(image: u64) -> Blocks {
    (0..RUNS).flat_map(run_of).zip(image * RUNS * RUN_BLOCKS..).map(|(addr, number)| (addr, block(number))).collect()
}
