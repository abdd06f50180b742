//! How long the array takes. As in the lab's stand-in, ops start one after another at a fixed rate, and each ends the
//! latency after it started. Bytes also cross the array's link to the network, which has a rate in each direction.

use super::hardware::{OP_BLOCKS, Pipe, Thread, log_normal};
use crate::queue::{MILLISECOND, Nanos, SECOND};
use blockpool_block::{ArrayOp, BLOCK_BYTES, FolderOp, Map, Payload, Random};
use blockpool_store::testing::MemoryArray;

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub ops_per_second: u64,
    /// In each direction.
    pub bytes_per_second: u64,
    pub latency: Nanos,
    /// The latency varies by up to this much, either way.
    pub jitter: Nanos,
    /// How much farther away some hosts are, each way. Their paths add as much again in noise.
    pub distance: Nanos,
    /// Half of the requests take this much longer.
    pub split: Nanos,
    pub path: Path,
    pub narrowing: Option<Narrowing>,
}

/// From `Path::FROM` on, the array takes fewer ops for a while.
#[derive(Clone, Copy, Debug)]
pub struct Narrowing {
    pub ops_per_second: u64,
    pub lasts: Nanos,
}

/// What the way from the array adds to each answer, from `Path::FROM` on. The array itself is no slower.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Path {
    Even,
    /// As on 60 busy machines: log-normal, with a median of 1 to 12 ms by host, and of 20 to 250 ms for a tenth
    Uneven,
    /// 1 to 60 ms for every host, and no answer overtakes another
    Jittery,
    /// 20 ms for every answer
    Longer,
    /// About 8 ms. In one half second of seven the array's machine is starved, and all hosts' answers take 20 to 60 ms
    Stalling,
}

impl Path {
    /// By then the hosts have seen the array at its best.
    const FROM: Nanos = 8 * SECOND;
}

impl Limits {
    /// The lab's stand-in.
    pub fn with_ops(ops_per_second: u64) -> Limits {
        Limits {
            ops_per_second,
            bytes_per_second: 4_000_000_000,
            latency: 5 * MILLISECOND,
            jitter: 0,
            distance: 0,
            split: 0,
            path: Path::Even,
            narrowing: None,
        }
    }
}

#[derive(Clone)]
pub enum Op {
    Volume(ArrayOp),
    Folder(FolderOp),
}

/// What one request asks of the array.
#[derive(Clone, Copy, Default)]
pub struct Work {
    pub read_ops: u64,
    pub read_bytes: u64,
    /// With all else that changes anything.
    pub write_ops: u64,
    pub write_bytes: u64,
}

impl Work {
    pub fn of(op: &Op) -> Work {
        match op {
            Op::Volume(op) => Work::on_volume(op),
            Op::Folder(op) => Work::on_folder(op),
        }
    }

    pub fn ops(self) -> u64 {
        self.read_ops + self.write_ops
    }

    pub fn on_folder(op: &FolderOp) -> Work {
        let bytes = match op {
            FolderOp::Write { payload, .. } => payload.iter().map(Payload::length).sum::<usize>() as u64,
            FolderOp::Read { bytes, .. } | FolderOp::ReadBack { bytes, .. } => bytes.end - bytes.start,
            _ => 0,
        };
        match op.only_looks() {
            true => Work { read_ops: MemoryArray::cost(op), read_bytes: bytes, ..Work::default() },
            false => Work { write_ops: MemoryArray::cost(op), write_bytes: bytes, ..Work::default() },
        }
    }

    fn on_volume(op: &ArrayOp) -> Work {
        let size = |blocks: u64| (blocks.div_ceil(OP_BLOCKS), blocks * BLOCK_BYTES as u64);
        let ((read_ops, read_bytes), (write_ops, write_bytes)) = match op {
            ArrayOp::Read { range, .. } => (size(range.end - range.start), (0, 0)),
            ArrayOp::Write { blocks, .. } | ArrayOp::SaveTrace { blocks, .. } => ((0, 0), size(blocks.len() as u64)),
            _ => ((0, 0), (1, 0)),
        };
        Work { read_ops, read_bytes, write_ops, write_bytes }
    }
}

impl std::ops::AddAssign for Work {
    fn add_assign(&mut self, work: Work) {
        self.read_ops += work.read_ops;
        self.read_bytes += work.read_bytes;
        self.write_ops += work.write_ops;
        self.write_bytes += work.write_bytes;
    }
}

pub struct Array {
    pub limits: Limits,
    inbound: Pipe,
    outbound: Pipe,
    /// Requests and replies both wait while the array's machine stands still.
    receiver: Thread,
    sender: Thread,
    free_at: Nanos,
    /// By host.
    last_answers: Map<usize, Nanos>,
    random: Random,
}

impl Array {
    pub fn new(limits: Limits, machine: Thread, seed: u64) -> Array {
        let (inbound, outbound) = Default::default();
        Array {
            limits,
            inbound,
            outbound,
            receiver: machine.clone(),
            sender: machine,
            free_at: 0,
            last_answers: Map::default(),
            random: Random::new(seed),
        }
    }

    /// When the bytes of a write that begins to arrive now are all there. Smaller requests overtake it.
    pub fn receive(&mut self, now: Nanos, work: Work) -> Nanos {
        self.inbound.carry(now, work.write_bytes, self.limits.bytes_per_second)
    }

    /// What a host's distance adds to a round trip.
    pub fn detour(&mut self, host: usize) -> Nanos {
        let distance = self.limits.distance * (host as u64 % 4) / 3;
        let mut one_way = || (distance as f64 * (1.0 - (1.0 - self.random.fraction()).ln())) as Nanos;
        if distance == 0 { 0 } else { one_way() + one_way() }
    }

    /// What its path adds to an answer that would reach this host at this time.
    pub fn path_delay(&mut self, host: usize, arrival: Nanos) -> Nanos {
        let place = (host as f64 * 0.618).fract();
        let millis = match self.limits.path {
            _ if arrival < Path::FROM => 0.0,
            Path::Even => 0.0,
            Path::Uneven if host % 10 == 9 => 20.0 * 12.5f64.powf(place) * log_normal(&mut self.random, 0.5),
            Path::Uneven => 12f64.powf(place) * log_normal(&mut self.random, 1.0),
            Path::Jittery => 1.0 + 59.0 * self.random.fraction(),
            Path::Longer => 20.0,
            Path::Stalling if blockpool_block::mix(arrival / (SECOND / 2)).is_multiple_of(7) => {
                20.0 + 40.0 * self.random.fraction()
            }
            Path::Stalling => 8.0 * log_normal(&mut self.random, 0.5),
        };
        let mut delayed = arrival + (millis * MILLISECOND as f64) as Nanos;
        if self.limits.path == Path::Jittery {
            let last = self.last_answers.entry(host).or_default();
            delayed = delayed.max(*last);
            *last = delayed;
        }
        delayed - arrival
    }

    pub fn queue_time(&self, now: Nanos) -> Nanos {
        self.free_at.saturating_sub(now)
    }

    /// When the reply leaves.
    pub fn serve(&mut self, now: Nanos, work: Work) -> Nanos {
        let narrowing = self.limits.narrowing.filter(|it| (Path::FROM..Path::FROM + it.lasts).contains(&now));
        let op_time = SECOND / narrowing.map_or(self.limits.ops_per_second, |it| it.ops_per_second);
        self.free_at = self.free_at.max(self.receiver.turn_to(now)) + work.ops() * op_time;
        let Limits { latency, jitter, split, .. } = self.limits;
        let latency = latency + split * self.random.below(2) - jitter
            + self.random.below(jitter + 1)
            + self.random.below(jitter + 1);
        let ended = self.sender.turn_to(self.free_at + latency - op_time);
        match work.read_bytes {
            0 => ended,
            bytes => self.outbound.carry(ended, bytes, self.limits.bytes_per_second),
        }
    }
}
