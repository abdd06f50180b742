//! Slows writers down as buffers fill: gradually, the heavy ones only, and each of them equally.

use super::memory::Memory;
use crate::interface::status::Throttled;
use blockpool_block::{DiskId, TICK, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// Heavy writers are slowed from this share of the buffers on. Halfway to `STOP`, they write as fast as is logged.
const START: f64 = 0.6;
/// Here heavy writers stop. The rest is kept for light writers.
const STOP: f64 = 0.95;
/// Inherited logs count up to here, where writers get three quarters of what is logged. So they never stop anybody.
const MOST_FOR_INHERITED: f64 = 0.85;
/// The pace of logging is averaged over at most this long, so that writers don't feel each batch.
const MEMORY_TICKS: u64 = 64;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// Pauses that are too short for a timer add up until they reach this.
const SHORTEST_PAUSE: Duration = Duration::from_millis(2);
/// A batch shows its pace only as it ends. Until then, each op that the pacer allows is taken to be a quarter full.
const LEAST_BYTES_PER_OP: f64 = 16.0 * 1024.0;
const LEAST_BYTES_PER_SECOND: f64 = 16.0 * 1024.0;

#[derive(Default)]
pub(crate) struct Admission {
    /// What logging has lately achieved while it had work.
    bytes_per_second: f64,
    bytes_this_tick: usize,
    busy_ticks: u64,
    pub paced_ops_per_second: f64,
    /// The disks that have written, and those that were slowed.
    writers: Census,
    slowed: Census,
}

/// Counts the disks that were seen in the last second or two.
#[derive(Default)]
struct Census {
    seen: BTreeSet<DiskId>,
    before: usize,
    ticks: u32,
}

impl Census {
    const TICKS: u32 = 10;

    fn count(&self) -> usize {
        self.seen.len().max(self.before)
    }

    fn tick(&mut self) {
        self.ticks = (self.ticks + 1) % Census::TICKS;
        if self.ticks == 0 {
            self.before = std::mem::take(&mut self.seen).len();
        }
    }
}

/// A disk that has writes waiting.
#[derive(Clone, Copy)]
pub(crate) struct Writer {
    pub disk: DiskId,
    pub log_bytes: usize,
    /// What the fullest of its peers has left, for all its owners.
    pub peer_room_bytes: usize,
}

/// One disk's standing with its host's [`Admission`].
#[derive(Default)]
pub(crate) struct Allowance {
    paused_until: Time,
    seconds_per_byte: f64,
}

impl Allowance {
    pub fn paused_until(&self) -> Time {
        self.paused_until
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        if self.seconds_per_byte > 0.0 {
            let pause =
                Duration::from_secs_f64((self.seconds_per_byte * bytes as f64).min(LONGEST_PAUSE.as_secs_f64()));
            self.paused_until = self.paused_until.max(now.earlier_by(SHORTEST_PAUSE).unwrap_or_default()) + pause;
        }
    }
}

impl Admission {
    /// At the pace that logging has had. Before it has had any, at the pacer's.
    pub fn time_to_log(&self, bytes: usize) -> Duration {
        let pace = if self.busy_ticks == 0 { self.bytes_per_second() } else { self.bytes_per_second };
        Duration::from_secs_f64(bytes as f64 / pace.max(LEAST_BYTES_PER_SECOND))
    }

    fn bytes_per_second(&self) -> f64 {
        self.bytes_per_second.max(self.paced_ops_per_second * LEAST_BYTES_PER_OP).max(LEAST_BYTES_PER_SECOND)
    }

    pub fn pressed_writers(&self, memory: &Memory) -> usize {
        if memory.is_pressed() { self.writers.count() } else { self.slowed.count() }
    }

    /// Whether a log of this size should be written now, so that its writer needn't be slowed later.
    pub fn wants_logged(&self, memory: &Memory, log_bytes: impl Fn() -> usize) -> bool {
        memory.is_pressed() && log_bytes() * self.writers.count() >= memory.own.bytes()
    }

    pub fn logged(&mut self, bytes: usize) {
        self.bytes_this_tick += bytes;
    }

    pub fn tick(&mut self, is_logging: bool) {
        let rate = std::mem::take(&mut self.bytes_this_tick) as f64 / TICK.as_secs_f64();
        if is_logging || rate > 0.0 {
            self.busy_ticks += 1;
            self.bytes_per_second +=
                (rate - self.bytes_per_second) / (self.busy_ticks / 4).clamp(1, MEMORY_TICKS) as f64;
        }
        if self.slowed.count() == 0 {
            self.busy_ticks = self.busy_ticks.min(MEMORY_TICKS);
        }
        self.writers.tick();
        self.slowed.tick();
    }

    /// Whether the disk may number one more piece now.
    pub fn admit(
        &mut self,
        now: Time,
        memory: &Memory,
        Writer { disk, log_bytes, peer_room_bytes }: Writer,
        allowance: &mut Allowance,
    ) -> Result<(), Throttled> {
        let share = |bytes: usize| bytes as f64 / memory.own_limit_bytes as f64;
        // The buffers end at their limit, or sooner where this host or a peer has no more room.
        let held_bytes = memory.own.bytes() + memory.inherited.bytes();
        let room_bytes = peer_room_bytes.min(memory.bytes_below_ceiling());
        let of_limit = share(memory.own.bytes()).max(share(held_bytes).min(MOST_FOR_INHERITED));
        let of_room = held_bytes as f64 / (held_bytes + room_bytes).max(1) as f64;
        let fullness = of_limit.max(of_room);
        allowance.seconds_per_byte = 0.0;
        if !memory.is_within_ceiling() {
            return Err(Throttled::BuffersFull);
        }
        self.writers.seen.insert(disk);
        if fullness <= START {
            return Ok(());
        }
        // A light writer takes at most half of the room that is left, since its files may hang.
        let leaves_room = share(log_bytes) < 1.0 - of_limit && log_bytes < room_bytes;
        if log_bytes * 2 * self.writers.count() < held_bytes && leaves_room {
            return Ok(());
        }
        self.slowed.seen.insert(disk);
        if fullness >= STOP {
            let is_peer_full = of_limit < STOP && room_bytes == peer_room_bytes;
            return Err(if is_peer_full { Throttled::PeerFull } else { Throttled::BuffersFull });
        }
        if now < allowance.paused_until {
            return Err(Throttled::HeavyWriter);
        }
        let ratio = (STOP - fullness) / (fullness - START);
        // What is logged of other disks' inherited logs makes no room for this writer.
        let part = log_bytes.max(memory.own.bytes()) as f64 / held_bytes as f64;
        // Past halfway the curve is flatter, so that the buffers take up a dip in logging and the writers don't.
        let bytes_per_second = self.bytes_per_second() * part.min(1.0) * ratio.max(ratio.cbrt());
        allowance.seconds_per_byte = self.slowed.count() as f64 / bytes_per_second;
        Ok(())
    }
}
