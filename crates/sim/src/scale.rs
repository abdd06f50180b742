//! A small sample of a boot storm on clusters of any size, to show what each host's costs grow with.
//!
//! The load on each host, its share of the array and its chance of failing are the same at every size.

use crate::queue::{MILLISECOND, Nanos, SECOND};
use crate::site::array::Limits;
use crate::site::hardware::Hardware;
use crate::site::volumes::Role;
use crate::site::{Notice, Setup, Site, blocks, machine_of};
use blockpool_block::{
    BLOCK_BYTES, Block, BlockAddr, CELL_HOSTS, DiskId, Image, ImageId, Incarnation, Random, Volume, mix,
};
use blockpool_disk::{ConnectionId, Head, Reply, Request, RequestId};
use blockpool_host::Input;
use blockpool_store::Description;
use blockpool_workload::content::Pattern;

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
    /// From the start of its attach.
    socket: Option<(Incarnation, ConnectionId)>,
    answered: u64,
    expected: Vec<Block>,
    waiting_since: Option<Nanos>,
    waited: Nanos,
}

struct Fleet {
    site: Site<Step>,
    random: Random,
    desktops: Vec<Desktop>,
    desktops_per_host: usize,
    /// The desktop of each connection that was ever made.
    connections: Vec<usize>,
    peak_directory_bytes: Vec<u64>,
    dirty_seconds: Vec<u64>,
}

/// Fails if a byte is wrong, or if the fleet has not booted and drained in the time given.
pub fn measure(hosts: usize, desktops_per_host: usize, trouble: Trouble, seed: u64) -> Result<Costs, String> {
    let mut fleet = Fleet::new(hosts, desktops_per_host, seed);
    let failures = if trouble == Trouble::Crashes { (hosts + HOSTS_PER_FAILURE / 2) / HOSTS_PER_FAILURE } else { 0 };
    for desktop in 0..fleet.desktops.len() {
        fleet.site.set_alarm(SECOND + fleet.random.below(POWER_ON_SPREAD), Step::Request { desktop });
    }
    for _ in 0..failures {
        let (at, machine) = (SECOND + fleet.random.below(POWER_ON_SPREAD), fleet.random.below(hosts as u64) as usize);
        fleet.site.set_alarm(at, Step::Crash { machine });
    }
    for machine in (0..hosts).step_by(2).filter(|_| trouble == Trouble::Lapses) {
        fleet.site.set_alarm(POWER_ON_SPREAD / 2, Step::Lapse { machine });
    }
    fleet.site.set_alarm(0, Step::Sample);
    fleet.run()?;
    let unfinished = fleet.desktops.iter().filter(|desktop| desktop.answered < REQUESTS).count();
    let disks = (0..hosts).filter_map(|host| fleet.site.status(host)).flat_map(|status| status.disks);
    let undrained = disks.flat_map(|disk| disk.logs).filter(|log| log.unlogged_bytes > 0).count();
    if unfinished + undrained > 0 {
        return Err(format!("{unfinished} desktops have not booted, and {undrained} logs have not drained"));
    }
    Ok(Costs { desktops: fleet.desktops.len(), failures, rows: fleet.rows() })
}

impl Fleet {
    fn new(hosts: usize, desktops_per_host: usize, seed: u64) -> Fleet {
        let mut array = Limits::with_ops(ARRAY_OPS_PER_HOST * hosts as u64);
        // Each cell reads the images for itself.
        array.bytes_per_second *= hosts.div_ceil(CELL_HOSTS) as u64;
        let (racks, hardware) = ((hosts / 20).max(4), Hardware::ideal());
        let mut fleet = Fleet {
            site: Site::new(Setup { hosts, racks, memory_bytes: 64 << 20, array, hardware, seed, shuffle: 0 }),
            random: Random::new(mix(seed)),
            desktops: (0..hosts * desktops_per_host).map(|_| Desktop::default()).collect(),
            desktops_per_host,
            connections: Vec::new(),
            peak_directory_bytes: vec![0; hosts],
            dirty_seconds: vec![0; hosts],
        };
        fleet.site.start_hosts();
        fleet.create_clones();
        fleet
    }

    fn create_clones(&mut self) {
        let import = |image: u64| {
            let content = Box::new(move |addr| image_block(image, addr));
            let role = Role::Image(blockpool_workload::content::Image::new(0, image as u32));
            let volume = self.site.volumes.create(&format!("image-{image}"), IMAGE_BYTES, role, Some(content));
            self.site.volumes.add(&Volume::boot_trace(volume.id), Role::Trace, None);
            Image::new(ImageId(image), volume)
        };
        let images: Vec<Image> = (0..IMAGES).map(import).collect();
        for (number, image) in (0..self.desktops.len() as u64).zip(images.into_iter().cycle()) {
            self.site
                .offline()
                .create(DiskId(number), Description { origin: Some(image), ..Description::blank(IMAGE_BYTES) });
        }
    }

    fn run(&mut self) -> Result<(), String> {
        while self.site.now() < RUN_TIME {
            match self.site.next_notice() {
                Notice::Reply { id, reply } => self.handle_reply(id.connection, reply)?,
                Notice::Finished { tag, result } => self.boot(ConnectionId(tag), result.ok()),
                Notice::HungUp(connection) => return Err(format!("{connection:?} was hung up on")),
                Notice::Unexpected(what) => return Err(what),
                Notice::ArrayAsked(_) => {}
                Notice::Alarm(step) => self.take_step(step),
            }
        }
        Ok(())
    }

    /// Whether it runs, and each of its disks has another holder that does.
    fn can_lose(&self, machine: usize) -> bool {
        let survives = |it: Incarnation| machine_of(it) != machine && self.site.incarnation(machine_of(it)) == Some(it);
        let heads =
            self.site.status(machine).map(|status| status.disks.into_iter().map(|it| self.site.folders.head(it.id)));
        heads.is_some_and(|mut heads| heads.all(|head| head.owner().is_none() || head.holders().any(survives)))
    }

    fn crash(&mut self, machine: usize) {
        self.site.kill(machine);
        for (desktop, state) in self.desktops.iter_mut().enumerate() {
            if state.socket.take_if(|(host, _)| machine_of(*host) == machine).is_some() && state.waiting_since.is_some()
            {
                self.site.set_alarm(self.site.now() + THINK_TIME, Step::Request { desktop });
            }
        }
        self.site.set_alarm(self.site.now() + 5 * SECOND, Step::Start { machine });
    }

    fn take_step(&mut self, step: Step) {
        let now = self.site.now();
        match step {
            Step::Request { desktop } => self.request(desktop),
            Step::Crash { machine } if self.can_lose(machine) => self.crash(machine),
            Step::Crash { machine } => self.site.set_alarm(now + SECOND, Step::Crash { machine }),
            Step::Start { machine } => self.site.start_host(machine),
            Step::Lapse { machine } => self.site.lapse(machine, SECOND + self.random.below(7 * SECOND)),
            Step::Sample => {
                for (index, peak) in self.peak_directory_bytes.iter_mut().enumerate() {
                    let status = self.site.status(index).unwrap_or_default();
                    *peak = status.pool.directory_bytes.max(*peak);
                    self.dirty_seconds[index] += u64::from(status.log.dirty_bytes > 0);
                }
                self.site.set_alarm(now + SECOND, Step::Sample);
            }
        }
    }

    fn request(&mut self, desktop: usize) {
        self.desktops[desktop].waiting_since.get_or_insert(self.site.now());
        let Some((host, connection)) = self.desktops[desktop].socket else { return self.attach(desktop) };
        let (number, state) = (desktop as u64, &mut self.desktops[desktop]);
        // Writes go between the runs, a few blocks apart.
        let own_offset = |request: u64| (RUN_STRIDE_BLOCKS / 2 + request) * BLOCK_BYTES as u64;
        let own_block = |request: u64| blocks::block(Pattern::of(&[IMAGES + number, request]));
        let request = if state.answered == REQUESTS - 1 {
            state.expected = vec![own_block(0)];
            Request::Read { offset: own_offset(0), length: BLOCK_BYTES as u32 }
        } else if state.answered % WRITE_EVERY == 0 {
            Request::Write { offset: own_offset(state.answered), data: own_block(state.answered).to_vec().into() }
        } else {
            // Each desktop replays a stretch of its image's boot, in order.
            let first = (mix(number) % RUNS + state.answered) % RUNS;
            state.expected = run_of(first).map(|addr| image_block(number % IMAGES, addr)).collect();
            let length = (RUN_BLOCKS * BLOCK_BYTES as u64) as u32;
            Request::Read { offset: run_of(first).start * BLOCK_BYTES as u64, length }
        };
        self.site.tell(host, Input::Request { id: RequestId { connection, cookie: state.answered }, request });
    }

    /// To the desktop's own host, or to any other while that is down.
    fn attach(&mut self, desktop: usize) {
        let host = self.site.live_host(desktop / self.desktops_per_host, desktop as u64);
        let connection = ConnectionId(self.connections.len() as u64);
        self.connections.push(desktop);
        self.desktops[desktop].socket = Some((host, connection));
        self.site.attach(host, DiskId(desktop as u64), connection);
    }

    /// None if the connection has ended.
    fn desktop_of(&self, connection: ConnectionId) -> Option<(usize, Incarnation)> {
        let desktop = self.connections[connection.0 as usize];
        self.desktops[desktop].socket.filter(|socket| socket.1 == connection).map(|(host, _)| (desktop, host))
    }

    /// Without a head, the attach has failed.
    fn boot(&mut self, connection: ConnectionId, head: Option<Head>) {
        let Some((desktop, host)) = self.desktop_of(connection) else { return };
        let Some(head) = head else { return self.attach(desktop) };
        self.site.connect(host, DiskId(desktop as u64), connection, head);
        self.request(desktop);
    }

    fn handle_reply(&mut self, connection: ConnectionId, reply: Reply) -> Result<(), String> {
        let Some((desktop, _)) = self.desktop_of(connection) else { return Ok(()) };
        let state = &mut self.desktops[desktop];
        match reply {
            Reply::Written => {}
            Reply::Blocks(blocks) if blocks == state.expected => {}
            reply => return Err(format!("desktop {desktop} got {reply:?} for {:?}", state.expected)),
        }
        state.answered += 1;
        state.waited += state.waiting_since.take().map_or(0, |since| self.site.now() - since);
        if state.answered < REQUESTS {
            self.site.set_alarm(self.site.now() + THINK_TIME, Step::Request { desktop });
        } else if let Some((host, connection)) = state.socket.take() {
            self.site.tell(host, Input::Disconnect { connection });
        }
        Ok(())
    }

    fn rows(&self) -> Vec<(&'static str, PerHost)> {
        let hosts = self.dirty_seconds.len();
        let per_host = |figure: &dyn Fn(usize) -> u64| PerHost {
            mean: (0..hosts).map(figure).sum::<u64>() as f64 / hosts as f64,
            most: (0..hosts).map(figure).max().unwrap_or(0),
        };
        let traffic = |machine: usize| self.site.traffic(machine);
        let log = |machine: usize| self.site.status(machine).unwrap_or_default().log;
        let mean_wait = |machine: usize| {
            let desktops = self.desktops[machine * self.desktops_per_host..].iter().take(self.desktops_per_host);
            desktops.map(|desktop| desktop.waited).sum::<Nanos>() / self.desktops_per_host as u64 / MILLISECOND
        };
        vec![
            ("Pool messages sent", per_host(&|machine| traffic(machine).pool_messages)),
            ("Log messages sent", per_host(&|machine| traffic(machine).log_messages)),
            ("Hosts talked to", per_host(&|machine| self.site.hosts_talked_to(machine) as u64)),
            ("Peak directory bytes", per_host(&|machine| self.peak_directory_bytes[machine])),
            ("etcd operations", per_host(&|machine| traffic(machine).etcd_ops)),
            ("Changes of membership heard", per_host(&|machine| traffic(machine).member_changes)),
            ("Most members held", per_host(&|machine| traffic(machine).most_members)),
            ("Peers replaced", per_host(&|machine| traffic(machine).peers_replaced)),
            ("Changes of a head", per_host(&|machine| log(machine).takeovers)),
            ("Array ops", per_host(&|machine| traffic(machine).array_ops)),
            ("Seconds with dirty data", per_host(&|machine| self.dirty_seconds[machine])),
            ("Mean storage wait of its desktops, ms", per_host(&mean_wait)),
        ]
    }
}

fn run_of(index: u64) -> std::ops::Range<BlockAddr> {
    index * RUN_STRIDE_BLOCKS..index * RUN_STRIDE_BLOCKS + RUN_BLOCKS
}

fn image_block(image: u64, addr: BlockAddr) -> Block {
    let is_booted = addr % RUN_STRIDE_BLOCKS < RUN_BLOCKS && addr / RUN_STRIDE_BLOCKS < RUNS;
    if is_booted { blocks::block(Pattern::of(&[image, addr])) } else { Block::ZERO }
}
