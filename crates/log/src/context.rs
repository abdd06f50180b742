//! What all of a host's disks share.

use crate::interface::client::Stats;
use crate::interface::io::Io;
use crate::policy::backpressure::limits::Limits;
use crate::policy::backpressure::memory_split::MemorySplit;
use crate::policy::backpressure::throttle::Throttle;
use crate::policy::backpressure::trims;
use crate::policy::backpressure::usage::{LogSize, Usage};
use crate::policy::members::liveness::FailureDetector;
use crate::policy::members::peers::PeerSet;
use crate::policy::pacing::idle_latency::IdleLatency;
use crate::policy::pacing::pacer::Pacer;
use crate::safety::destage::session::Session;
use crate::safety::power_off::{FenceAgent, PowerOffs};
use blockpool_block::{Block, DiskId, Incarnation, Random, Store, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Longer than a takeover waits before it tries again.
const ROOM_WANTED_FOR: Duration = Duration::from_millis(500);

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// N.
    pub replicas: usize,
    pub fence_agent: Option<FenceAgent>,
    pub seed: u64,
    /// Since 1970, at the start. It only times the latency probes in destage.
    pub time_of_day: Duration,
}

pub(crate) struct Context {
    pub me: Incarnation,
    pub limits: Limits,
    pub split: MemorySplit,
    pub now: Time,
    pub leaving: bool,
    pub random: Random,
    pub store: Store,
    pub io: Io,
    pub failure_detector: FailureDetector,
    pub peers: PeerSet,
    pub power_offs: PowerOffs,
    pub session: Session,
    pub pacer: Pacer,
    pub throttle: Throttle,
    pub trim_pace: trims::TrimPace,
    /// The logs of the disks that this host owns, recovers, or has yet to hand over.
    pub own: Usage,
    /// What this host holds for others, as of the last change.
    pub mirrored: LogSize,
    /// Disks that want a step before the next tick.
    pub alarms: BTreeSet<(Time, DiskId)>,
    /// Something happened that may let more be destaged.
    pub destage_wanted: bool,
    /// As of the last tick, destage could still free memory.
    pub has_dirty_blocks: bool,
    /// A takeover has lately found no room for its log.
    pub room_wanted_until: Time,
    /// How often this host has lately read the array.
    pub misses_per_second: f64,
    pub stats: Stats,
}

impl Context {
    pub fn new(config: Config, store: Store, now: Time) -> Context {
        let limits = Limits::new(store.capacity_bytes(), config.replicas);
        Context {
            me: config.me,
            limits,
            split: MemorySplit::new(&limits),
            now,
            leaving: false,
            random: Random::new(config.seed),
            store,
            io: Io::new(config.me),
            failure_detector: FailureDetector::default(),
            peers: PeerSet::new(config.me, config.replicas),
            power_offs: PowerOffs::new(config.me, config.fence_agent),
            session: Session::new(config.me),
            pacer: Pacer::new(IdleLatency::new(now, config.time_of_day)),
            throttle: Throttle::default(),
            trim_pace: trims::TrimPace::for_numbering(),
            own: Usage::default(),
            mirrored: LogSize::default(),
            alarms: BTreeSet::new(),
            destage_wanted: false,
            has_dirty_blocks: false,
            room_wanted_until: Time::default(),
            misses_per_second: 0.0,
            stats: Stats::default(),
        }
    }

    /// What some logs take at most. Where blocks are shared, that is less than their size.
    pub fn memory_of(&self, size: LogSize) -> usize {
        size.bytes().min(self.store.pinned_bytes() + size.overhead_bytes())
    }

    pub fn overhead_bytes(&self) -> usize {
        self.own.size().plus(self.mirrored).overhead_bytes()
    }

    /// What all logs take.
    pub fn log_bytes(&self) -> usize {
        self.store.pinned_bytes() + self.overhead_bytes()
    }

    /// Whether the logs can take these blocks too. Those that are pinned already cost next to nothing.
    pub fn fits<'a>(&self, blocks: impl Iterator<Item = &'a Block> + Clone) -> bool {
        let entries = blocks.clone().count();
        let fits =
            |new: usize| self.log_bytes() + LogSize { entries, blocks: new }.bytes() <= self.limits.ceiling_bytes;
        fits(entries) || fits(blocks.filter(|it| !it.is_zero() && !self.store.is_pinned(&it.fingerprint())).count())
    }

    pub fn has_reserve(&self) -> bool {
        self.log_bytes() < self.limits.recovery_bytes
    }

    /// Hurries destage, for a takeover that waits.
    pub fn want_room(&mut self) {
        self.room_wanted_until = self.now + ROOM_WANTED_FOR;
    }

    /// How full the buffers for this host's own writes are, from 0 to about 1.
    pub fn pressure(&self) -> f64 {
        self.memory_of(self.own.size()) as f64 / self.split.dirty_bytes as f64
    }
}
