//! Decides when a disk's dirty data should be destaged. Waiting lets overwrites cancel and neighbours share a write.

use super::pacer::Pacer;
use crate::policy::backpressure::limits::TICK;
use crate::policy::backpressure::memory::Memory;
use crate::policy::backpressure::trims;
use blockpool_block::Time;
use std::time::Duration;

/// No dirty data waits longer than this.
const GREATEST_AGE: Duration = Duration::from_secs(30);
/// A burst of at least `BURST_BLOCKS` is destaged once the disk has been quiet for this long.
const QUIET: Duration = Duration::from_secs(1);
const BURST_BLOCKS: usize = 64;
/// A host that reads the array this often has a cold cache. Its reads come first, so bursts wait.
const COLD_MISSES_PER_SECOND: f64 = 8.0;
/// Nothing waits once this share of the buffers is full.
const PRESSURE: f64 = 0.3;

/// How soon a disk should be destaged; the least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Its writes are acknowledged only once flushed.
    WriteThrough,
    /// It has just moved here, and its writer waits for room. The pass has this many extents.
    Arrived(usize),
    /// Somebody waits for it, or it has too few copies.
    Awaited(Time),
    Due(Time),
}

impl Urgency {
    /// Whether its pass overtakes those that are under way.
    pub fn goes_first(self) -> bool {
        matches!(self, Urgency::WriteThrough | Urgency::Arrived(_))
    }
}

/// One disk's dirty data.
pub(crate) struct DirtyData {
    pub blocks: usize,
    /// The entries of zeros in its log.
    pub zeros: usize,
    /// The time since its oldest dirty block was written, and since its last write.
    pub age: Duration,
    pub quiet: Duration,
    pub clients: usize,
    pub is_throttled: bool,
}

#[derive(Default)]
pub(crate) struct DestageTiming {
    /// How often this host has lately read the array.
    misses_per_second: f64,
}

impl DestageTiming {
    pub fn note_miss(&mut self) {
        self.misses_per_second += 1.0;
    }

    pub fn tick(&mut self) {
        self.misses_per_second *= 1.0 - TICK.as_secs_f64();
    }

    /// Whether to destage a disk that nobody is waiting for.
    pub fn is_due(&self, memory: &Memory, pacer: &Pacer, dirty: &DirtyData) -> bool {
        let is_burst = dirty.blocks >= BURST_BLOCKS;
        let has_settled = dirty.quiet >= QUIET && (is_burst || dirty.clients == 0);
        // The pacer should learn the array's latency before there is a queue.
        let teaches_pacer = is_burst && pacer.idle.seconds().is_none();
        let is_convenient = (has_settled || teaches_pacer) && self.misses_per_second < COLD_MISSES_PER_SECOND;
        let needs_room = dirty.is_throttled || memory.pressure() >= PRESSURE || dirty.zeros >= trims::DUE_BLOCKS;
        dirty.age >= GREATEST_AGE || is_convenient || needs_room
    }
}
