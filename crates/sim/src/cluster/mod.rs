//! Real hosts in an imagined world: their processes and clocks, the network, etcd and the array.

mod array;
mod clients;
mod digest;
mod etcd;
mod hung_writes;
mod identity;
mod indexes;
mod members;
mod mount;
mod network;
mod process;
mod strays;
mod tamper;
mod traces;
mod trap;

pub use array::{Array, Blocks, Fate, Landing, StoredVolume, key_of};
pub use digest::Digest;
pub use etcd::Etcd;
pub use members::Membership;
pub use process::Machine;
pub use tamper::Tamperer;
pub use trap::Trap;

use crate::dice::Dice;
use crate::queue::{Nanos, Queue};
use blockpool_block::{BlockAddr, BlockRange, DiskId, Incarnation, Map, VolumeName};
use blockpool_host::Input;
use blockpool_log::{
    AttachError, ConnectionId, DrainError, Epoch, QuiesceError, Record, Reply, RequestId, Revised, Version,
};
use std::collections::VecDeque;
use std::fmt::Write;

#[derive(Clone, Debug)]
pub struct Setup {
    pub hosts: usize,
    /// More members than this are split into cells.
    pub cell_hosts: usize,
    pub replicas: usize,
    pub memory_bytes: usize,
    /// With this, every third host has only that much memory.
    pub small_memory_bytes: Option<usize>,
    pub sharing: bool,
    pub domains: usize,
    /// The most that a clock runs fast or slow, in parts per million.
    pub drift_ppm: u64,
    pub network_latency: Nanos,
    pub etcd_latency: Nanos,
    pub array_latency: Nanos,
    /// How long one op occupies the array.
    pub array_op_time: Nanos,
    /// How often a broken link is reported.
    pub hint_percent: u64,
    /// Messages are encoded and decoded, which takes longer than handing them over.
    pub through_wire: bool,
    /// The array can't fence.
    pub is_shared_mount: bool,
}

impl Setup {
    pub fn memory_of(&self, machine: usize) -> usize {
        self.small_memory_bytes.filter(|_| machine % 3 == 2).unwrap_or(self.memory_bytes)
    }
}

/// Faults that strike single messages and operations, each with its chance in percent.
#[derive(Clone, Debug, Default)]
pub struct Weather {
    pub lost_messages: u64,
    /// Of the copies of a log to new peers. A real log takes seconds to copy, and one of these a round trip.
    pub lost_copies: u64,
    pub repeated_messages: u64,
    pub late_messages: u64,
    pub etcd_timeouts: u64,
    pub late_etcd_ops: u64,
    pub late_members: u64,
    pub array_errors: u64,
    pub array_read_errors: u64,
    /// Reads of a block map's slot that return a wrong bit.
    pub garbled_map_reads: u64,
    /// Writes that fill a gap in a whole clone, and land late. Half of them are reported to have failed.
    pub slow_gap_fills: u64,
    /// Writes that the array turns down after taking a part, as when it is full.
    pub refused_writes: u64,
    pub late_array_ops: u64,
    pub stragglers: u64,
    /// A stray's writes that are held back. Its reads and flushes are half as often.
    pub held_ops: u64,
    /// For each of those, the chance that it lands just before another host's op.
    pub released_ops: u64,
    /// Fences of a stray that succeed after all, between a takeover's flush and its reading of the notes.
    pub late_fences: u64,
    /// Writes that hang when their session is to be fenced.
    pub hung_writes: u64,
    /// The chance that a machine which is off is not reported so, each time that a host finds it silent.
    pub missed_reports: u64,
    /// A short pause, after which a host gets its inputs in one batch.
    pub hiccups: u64,
}

/// What can be seen from outside the hosts.
pub enum Notice {
    Reply {
        id: RequestId,
        reply: Reply,
    },
    Closed(ConnectionId),
    Drained {
        tag: u64,
        result: Result<(), DrainError>,
    },
    Quiesced {
        tag: u64,
        result: Result<Epoch, QuiesceError>,
    },
    AttachmentsChanged {
        tag: u64,
        result: Result<Box<Revised>, AttachError>,
    },
    Left(usize),
    ArrayChanged {
        volume: VolumeName,
        blocks: BlockRange,
        /// None if the array has restarted, and has kept or lost what was not flushed.
        write: Option<Landing>,
    },
    /// The array has been told to take back the space of these blocks.
    Deallocated {
        volume: VolumeName,
        blocks: BlockRange,
    },
    /// A host has swapped a record, which was like this before.
    Swapped(Box<Record>),
    /// A write that fills this gap has just been sent, and will be slow.
    SlowGapFill {
        volume: VolumeName,
        gap: BlockAddr,
    },
    /// A host has flushed a volume that had no unflushed write.
    FlushedNothing(VolumeName),
    /// A host has just been given the error.
    ReadFailed {
        volume: VolumeName,
        blocks: BlockRange,
    },
    /// Only while `is_tapped`.
    Received {
        machine: usize,
        wire: Vec<u8>,
    },
    /// The trap has paused this machine, for a moment only.
    Trapped(usize),
    /// A write has landed that a fence had ruled out.
    BrokenFence(String),
    /// A host did what the interfaces forbid.
    Misuse(String),
}

enum Event {
    Input(Incarnation, Input),
    Wake(Incarnation),
    Etcd(etcd::Call),
    Array(array::Call),
    Members(members::Event),
    Mount(mount::Thread),
}

pub struct Cluster {
    pub now: Nanos,
    pub dice: Dice,
    pub setup: Setup,
    pub weather: Weather,
    pub machines: Vec<Machine>,
    pub etcd: Etcd,
    pub array: Array,
    pub traps: Vec<Trap>,
    pub tamperer: Option<Tamperer>,
    pub is_tapped: bool,
    pub trace: Option<String>,
    pub digest: Option<Digest>,
    pub events_run: u64,
    /// The highest logged mark that any owner has put in a message or a record.
    pub logged_marks: Map<DiskId, Version>,
    pub parted: Vec<process::PartingFile>,
    members: members::Membership,
    mount: mount::Mount,
    strays: strays::Strays,
    identities: identity::Identities,
    indexes: indexes::Indexes,
    traces: traces::Traces,
    links: Map<(usize, usize), network::Link>,
    connections_made: u64,
    events: Queue<Event>,
    notices: VecDeque<Notice>,
}

impl Cluster {
    pub fn new(setup: Setup, mut dice: Dice, trace: Option<String>) -> Cluster {
        let mut cluster = Cluster {
            now: 0,
            machines: (0..setup.hosts).map(|_| Machine::new(&mut dice, setup.drift_ppm)).collect(),
            dice,
            setup,
            weather: Weather::default(),
            etcd: Etcd::default(),
            array: Array::default(),
            mount: mount::Mount::default(),
            identities: identity::Identities::default(),
            indexes: indexes::Indexes::default(),
            traces: Default::default(),
            traps: Vec::new(),
            tamperer: None,
            is_tapped: false,
            trace,
            digest: None,
            events_run: 0,
            logged_marks: Map::default(),
            parted: Vec::new(),
            strays: strays::Strays::default(),
            members: members::Membership::default(),
            links: Map::default(),
            connections_made: 0,
            events: Queue::new(),
            notices: VecDeque::new(),
        };
        (0..cluster.setup.hosts).for_each(|machine| cluster.start(machine));
        cluster
    }

    /// Runs until there is something to see, or until `limit`.
    pub fn run_until(&mut self, limit: Nanos) -> Option<Notice> {
        while self.notices.is_empty() && self.events.next_time() <= limit {
            self.now = self.events.next_time();
            self.events_run += 1;
            match self.events.pop()? {
                Event::Input(to, input) => self.deliver(to, input),
                Event::Wake(host) => self.wake(host),
                Event::Etcd(call) => self.apply_etcd(call),
                Event::Array(call) => self.apply_array(call),
                Event::Members(event) => self.handle_members(event),
                Event::Mount(thread) => self.resume(thread),
            }
        }
        if self.notices.is_empty() {
            self.now = limit;
        }
        self.notices.pop_front()
    }

    /// Adds a line to the trace and to the digest, if they are kept.
    pub fn note(&mut self, line: std::fmt::Arguments) {
        if let Some(digest) = &mut self.digest {
            digest.add_text(self.now, line);
        }
        if let Some(trace) = &mut self.trace {
            let _ = writeln!(trace, "{:10.6} {}", self.now as f64 / 1e9, abridge(&line.to_string()));
        }
    }

    /// Adds what each host reports of itself to the digest, if one is kept.
    pub fn digest_statuses(&mut self) {
        let Some(digest) = &mut self.digest else { return };
        for status in self.machines.iter().filter_map(Machine::status) {
            digest.add_text(self.now, format_args!("{status:?}"));
        }
    }

    fn note_logged_mark(&mut self, disk: DiskId, mark: Version) {
        let highest = self.logged_marks.entry(disk).or_default();
        *highest = mark.max(*highest);
    }

    fn misuse(&mut self, by: Incarnation, what: impl std::fmt::Display) {
        self.notices.push_back(Notice::Misuse(format!("{} {what}", abridge(&format!("{by:?}")))));
    }

    /// Between one and two times `least`.
    fn about(&mut self, least: Nanos) -> Nanos {
        least + self.dice.below(least)
    }
}

pub fn machine_of(host: Incarnation) -> usize {
    host.host.0 as usize
}

/// Shortens `Debug` text: host 2 in its third run becomes `h2.3`.
pub fn abridge(text: &str) -> String {
    let mut parts = text.split("Incarnation { host: HostId(");
    let mut short = parts.next().unwrap_or_default().to_owned();
    for part in parts {
        short += "h";
        short += &part.replacen("), run: ", ".", 1).replacen(" }", "", 1);
    }
    short
}
