//! Slows writers down as buffers fill: gradually, the heavy ones only, and each of them equally.
//!
//! But guests that are starting pool their shares in a [`Line`]. The later one has come, the sooner it is slowed.

use super::memory::Memory;
use super::starters::Line;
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
/// A guest is starting for this long after it has connected, or until it has written one part in so many of the buffers.
const STARTING_FOR: Duration = Duration::from_secs(300);
const STARTING_SHARE: usize = 4;
/// The first in the line is slowed only from here on, which leaves room to write on until a batch ends,
const START_FOR_FIRST: f64 = 0.85;
/// and one that came this much later from `START` on.
const LINE_SPAN: Duration = Duration::from_secs(6);
/// Once the buffers are fuller than that by this share, the guest yields to those before it.
const YIELDS_BEYOND: f64 = 0.05;
/// It then gets one part in so many of an equal share, and is light only with that part of a light writer's log.
const YIELDING_SHARE: usize = 8;
/// Only a guest yields that has written this much more than an equal share of the time in which it had no write waiting.
const EAGER_BYTES: f64 = 256.0 * 1024.0;
const MOST_EXCESS_BYTES: f64 = 4.0 * EAGER_BYTES;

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
    pub line: Line,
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
    /// When its oldest write came.
    pub waits_since: Time,
}

/// One disk's standing with its host's [`Admission`].
#[derive(Default)]
pub(crate) struct Allowance {
    paused_until: Time,
    seconds_per_byte: f64,
    /// When its guest connected, and what that has written since.
    came: Option<Time>,
    spent_bytes: usize,
    /// What counts toward `EAGER_BYTES`, and up to when its guest's rests have been taken off that.
    excess_bytes: f64,
    rested_until: Time,
}

impl Allowance {
    /// A guest has connected. It is the last in the line, whatever its place was.
    pub fn begin(&mut self, now: Time) {
        (self.came, self.spent_bytes) = (Some(now), 0);
    }

    /// When its guest came, if that is starting. The log counts too, or one that keeps moving could make it grow.
    pub fn starts_since(&self, now: Time, memory: &Memory, log_bytes: usize) -> Option<Time> {
        let is_small = self.spent_bytes.max(log_bytes) < memory.own_limit_bytes / STARTING_SHARE;
        self.came.filter(|came| is_small && now.since(*came) < STARTING_FOR)
    }

    pub fn paused_until(&self) -> Time {
        self.paused_until
    }

    fn rest(&mut self, until: Time, bytes_per_second: f64) {
        let unused_bytes = until.since(self.rested_until).as_secs_f64() * bytes_per_second;
        (self.excess_bytes, self.rested_until) =
            ((self.excess_bytes - unused_bytes).max(0.0), self.rested_until.max(until));
    }

    pub fn spend(&mut self, now: Time, bytes: usize) {
        self.spent_bytes = self.spent_bytes.saturating_add(bytes);
        (self.excess_bytes, self.rested_until) = (MOST_EXCESS_BYTES.min(self.excess_bytes + bytes as f64), now);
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

    /// The line's part of the writers that are slowed.
    pub fn part_in_line(&self) -> f64 {
        self.line.guests() as f64 / self.slowed.count().max(1) as f64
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
        self.line.tick();
    }

    /// Whether the disk may number one more piece now.
    pub fn admit(
        &mut self,
        now: Time,
        memory: &Memory,
        Writer { disk, log_bytes, peer_room_bytes, waits_since }: Writer,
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
        allowance.rest(waits_since, self.bytes_per_second() / self.writers.count() as f64);
        if fullness <= START {
            return Ok(());
        }
        let came = allowance.starts_since(now, memory, log_bytes);
        let slowed_from = came.map_or(START, |came| {
            let later_by = came.since(self.line.first().map_or(came, |first| first.min(came)));
            START_FOR_FIRST - (START_FOR_FIRST - START) * later_by.div_duration_f64(LINE_SPAN)
        });
        // Yielding adds no more than a pause or two to any write.
        let yields = came.is_some() && allowance.excess_bytes > EAGER_BYTES && fullness >= slowed_from + YIELDS_BEYOND;
        let yields = yields && now.since(waits_since) <= LONGEST_PAUSE;
        let shares = if yields { YIELDING_SHARE } else { 1 };
        // A light writer takes at most half of the room that is left, since its files may hang.
        let leaves_room = share(log_bytes) < 1.0 - of_limit && log_bytes < room_bytes;
        let is_light = |times: usize| log_bytes * times * 2 * self.writers.count() < held_bytes && leaves_room;
        if is_light(if fullness < STOP { shares } else { 1 }) {
            return Ok(());
        }
        self.slowed.seen.insert(disk);
        match came {
            Some(came) => self.line.join(disk, came),
            None => self.line.leave(disk),
        }
        if fullness >= STOP {
            let is_peer_full = of_limit < STOP && room_bytes == peer_room_bytes;
            return Err(if is_peer_full { Throttled::PeerFull } else { Throttled::BuffersFull });
        }
        if fullness < slowed_from {
            return Ok(());
        }
        if now < allowance.paused_until {
            return Err(Throttled::HeavyWriter);
        }
        let ratio = match (STOP - fullness) / (fullness - START) {
            // A guest that is slowed only to yield doesn't feel the buffers' end.
            _ if is_light(1) => 1.0,
            ratio if came.is_some() => ratio.min(1.0),
            // The line keeps the buffers fuller, which must cost the other writers nothing.
            ratio if self.line.guests() > 0 && fullness < START_FOR_FIRST => ratio.max(1.0),
            ratio => ratio,
        };
        // What is logged of other disks' inherited logs makes no room for this writer.
        let part = log_bytes.max(memory.own.bytes()) as f64 / held_bytes as f64;
        // Past halfway the curve is flatter, so that the buffers take up a dip in logging and the writers don't.
        let bytes_per_second = self.bytes_per_second() * part.min(1.0) * ratio.max(ratio.cbrt());
        allowance.seconds_per_byte = (shares * self.slowed.count()) as f64 / bytes_per_second;
        Ok(())
    }
}
