//! What the model takes machines and networks to be. journal/storm-model.md gives the source of each constant.

use crate::queue::{MICROSECOND, MILLISECOND, Nanos, SECOND};
use blockpool_block::{BLOCK_BYTES, Random};
use std::ops::Range;

/// Through a guest's socket and back.
pub const SOCKET_TIME: Nanos = 50 * MICROSECOND;
/// From a guest's connecting until the daemon knows its disk, apart from one call to etcd. An attach takes as long to
/// reach its daemon.
pub const HANDSHAKE_TIME: Nanos = 500 * MICROSECOND;
/// Compressing 1 MiB. The model has a thread for each.
pub const COMPUTE_TIME: Nanos = 4_000 * MICROSECOND;
/// What etcd takes to commit, apart from the network.
pub const ETCD_TIME: Nanos = 2 * MILLISECOND;
/// From a host's death until etcd has dropped it from the membership.
pub const LEASE_TIME: Nanos = 2 * SECOND;
/// The array charges an op for each of these that a request begins.
pub const OP_BLOCKS: u64 = 16;

/// A thread's time for one thing, and for each block's worth of its bytes.
#[derive(Clone, Copy)]
pub struct Cost {
    each: Nanos,
    per_block: Nanos,
}

impl Cost {
    /// A guest's request, or the reply to it.
    pub const CLIENT: Cost = Cost { each: 8 * MICROSECOND, per_block: MICROSECOND };
    /// Encrypting and copying.
    pub const SEND: Cost = Cost { each: 10 * MICROSECOND, per_block: 2 * MICROSECOND };
    /// Decrypting, copying and hashing.
    pub const RECEIVE: Cost = Cost { each: 10 * MICROSECOND, per_block: 4 * MICROSECOND };
    /// A timeout, or anything whose bytes another thread has handled.
    pub const EVENT: Cost = Cost { each: 3 * MICROSECOND, per_block: 300 };

    pub fn of(self, bytes: u64) -> Nanos {
        self.each + self.per_block * bytes / BLOCK_BYTES as u64
    }
}

/// The places where the project's figures were measured.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Noise {
    /// All hosts on one machine that has cores to spare
    Quiet,
    /// Virtual machines with busy neighbours, and two hosts on each
    Noisy,
    /// The same on a bad day: each machine's delay is its own and drifts, and some stop for a second now and then
    Uneven,
}

#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub least_round_trip: Nanos,
    /// The median of a log-normal extra delay, each way.
    pub jitter: Nanos,
    /// What one connection carries in a second.
    pub stream_bytes: u64,
    /// What all of a machine's connections carry together, each way. None if all hosts are on one machine.
    pub link_bytes: Option<u64>,
    pub hosts_per_machine: usize,
    /// The share of its time for which the mean machine stands still.
    pub still_share: f64,
    /// The slowest machine's processor takes this many times as long as the fastest one's.
    pub slowest: f64,
    /// Each machine has a [`Burden`](super::burden::Burden).
    pub is_uneven: bool,
}

impl Hardware {
    pub fn of(noise: Noise) -> Hardware {
        match noise {
            Noise::Quiet => Hardware {
                least_round_trip: 100 * MICROSECOND,
                jitter: 5 * MICROSECOND,
                stream_bytes: 2 << 30,
                link_bytes: None,
                hosts_per_machine: 1,
                still_share: 0.002,
                slowest: 1.0,
                is_uneven: false,
            },
            Noise::Noisy => Hardware {
                least_round_trip: 1150 * MICROSECOND,
                jitter: 100 * MICROSECOND,
                stream_bytes: 247 << 20,
                link_bytes: Some(1_250_000_000),
                hosts_per_machine: 2,
                still_share: 0.17,
                slowest: 2.0,
                is_uneven: false,
            },
            Noise::Uneven => Hardware { is_uneven: true, ..Hardware::of(Noise::Noisy) },
        }
    }

    /// Quiet machines that never stand still.
    pub fn ideal() -> Hardware {
        Hardware { still_share: 0.0, ..Hardware::of(Noise::Quiet) }
    }

    /// A thread on a new machine. Some machines stand still much more often than others, all day.
    pub fn host_machine(&self, random: &mut Random) -> Thread {
        const UNEVENNESS: f64 = 0.7;
        let times_the_mean = log_normal(random, UNEVENNESS) / log_normal_mean(UNEVENNESS);
        Thread::new(self.still_share * times_the_mean, self.slowest.powf(random.fraction()), random)
    }

    /// The array's machine has more cores than the hosts', and stands still half as much.
    pub fn array_machine(&self, random: &mut Random) -> Thread {
        Thread::new(self.still_share / 2.0, 1.0, random)
    }
}

/// Does one thing at a time, and nothing while its machine stands still. A clone is another thread of that machine.
#[derive(Clone)]
pub struct Thread {
    standstills: Random,
    mean_gap: f64,
    /// The present or the next one.
    standstill: Range<Nanos>,
    slowness: f64,
    free_at: Nanos,
    worked: Nanos,
}

impl Thread {
    const MEDIAN_STANDSTILL: f64 = 3.0 * MILLISECOND as f64;
    const LONGEST_STANDSTILL: Nanos = 200 * MILLISECOND;

    fn new(still_share: f64, slowness: f64, random: &mut Random) -> Thread {
        let mean_gap = Thread::MEDIAN_STANDSTILL * log_normal_mean(1.0) / still_share;
        let standstills = Random::new(random.next_u64());
        Thread { standstills, mean_gap, standstill: 0..0, slowness, free_at: 0, worked: 0 }
    }

    /// When the thread can turn to something that arrives at this time. It takes things in the order of the calls.
    pub fn turn_to(&mut self, arrival: Nanos) -> Nanos {
        self.free_at = self.free_at.max(arrival);
        while self.standstill.end <= self.free_at {
            let gap = -self.mean_gap * (1.0 - self.standstills.fraction()).ln();
            let length = (Thread::MEDIAN_STANDSTILL * log_normal(&mut self.standstills, 1.0)) as Nanos;
            let start = self.standstill.end + gap.min(1e18) as Nanos;
            self.standstill = start..start + length.min(Thread::LONGEST_STANDSTILL);
        }
        if self.standstill.contains(&self.free_at) {
            self.free_at = self.standstill.end;
        }
        self.free_at
    }

    /// Returns when the work is done.
    pub fn work(&mut self, arrival: Nanos, cost: Nanos) -> Nanos {
        let time = (cost as f64 * self.slowness) as Nanos;
        self.free_at = self.turn_to(arrival) + time;
        self.worked += time;
        self.free_at
    }

    pub fn stop_until(&mut self, end: Nanos) {
        self.free_at = self.free_at.max(end);
    }

    pub fn time_worked(&self) -> Nanos {
        self.worked
    }

    pub fn reset_time_worked(&mut self) {
        self.worked = 0;
    }
}

/// Carries bytes in order, at a fixed rate.
#[derive(Clone, Copy, Default)]
pub struct Pipe {
    free_at: Nanos,
}

impl Pipe {
    /// Returns when the last byte is through.
    pub fn carry(&mut self, arrival: Nanos, bytes: u64, bytes_per_second: u64) -> Nanos {
        self.free_at = self.free_at.max(arrival) + bytes * SECOND / bytes_per_second;
        self.free_at
    }
}

/// The machines' links to the network. Whatever a machine's hosts send or get waits behind all that came before it.
pub struct Links {
    bytes_per_second: u64,
    /// By machine, and then by direction.
    pipes: Vec<[Pipe; 2]>,
}

#[derive(Clone, Copy)]
pub enum Direction {
    Out,
    In,
}

impl Links {
    pub fn new(machines: usize, bytes_per_second: u64) -> Links {
        Links { bytes_per_second, pipes: vec![Default::default(); machines] }
    }

    /// How long bytes wait for the link of a host's machine, to which hosts are dealt in turn.
    pub fn wait(&mut self, now: Nanos, host: usize, direction: Direction, bytes: u64) -> Nanos {
        let machine = host % self.pipes.len();
        let pipe = &mut self.pipes[machine][direction as usize];
        let wait = pipe.free_at.saturating_sub(now);
        pipe.carry(now, bytes, self.bytes_per_second);
        wait
    }
}

/// One direction of a TCP connection.
#[derive(Clone, Copy, Default)]
pub struct Stream {
    pipe: Pipe,
    last_arrival: Nanos,
    last_held: Nanos,
}

impl Stream {
    pub fn was_used(&self) -> bool {
        self.last_arrival > 0
    }

    /// The bytes that were sent last are held up until then, and so are all that follow.
    pub fn hold_until(&mut self, arrival: Nanos) -> Nanos {
        self.last_held = self.last_held.max(arrival);
        self.last_held
    }
}

pub struct Network {
    stream_bytes: u64,
    /// Drawn beforehand, since logarithms for each message would be a tenth of the model's time.
    delays: Vec<Nanos>,
    random: Random,
}

impl Network {
    pub fn new(hardware: &Hardware, seed: u64) -> Network {
        const JITTER_SIGMA: f64 = 1.2;
        let mut same_in_all_runs = Random::new(0);
        let jitter = |_| (hardware.jitter as f64 * log_normal(&mut same_in_all_runs, JITTER_SIGMA)) as Nanos;
        let delays = (0..4096).map(jitter).map(|jitter| hardware.least_round_trip / 2 + jitter).collect();
        Network { stream_bytes: hardware.stream_bytes, delays, random: Random::new(seed) }
    }

    pub fn one_way(&mut self) -> Nanos {
        self.delays[self.random.below(self.delays.len() as u64) as usize]
    }

    /// Returns when the bytes have arrived.
    pub fn send(&mut self, stream: &mut Stream, now: Nanos, bytes: u64) -> Nanos {
        let arrival = stream.pipe.carry(now, bytes, self.stream_bytes) + self.one_way();
        stream.last_arrival = stream.last_arrival.max(arrival);
        stream.last_arrival
    }
}

/// With a median of 1.
pub fn log_normal(random: &mut Random, sigma: f64) -> f64 {
    let normal = (-2.0 * (1.0 - random.fraction()).ln()).sqrt() * (std::f64::consts::TAU * random.fraction()).cos();
    (sigma * normal).exp()
}

fn log_normal_mean(sigma: f64) -> f64 {
    (sigma * sigma / 2.0).exp()
}
