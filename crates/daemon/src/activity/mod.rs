//! The driver's side of the figures: each export's meter, the boots, and where the latest reads were served from
//! (journal/per-disk-figures.md, journal/morning-report.md). No I/O.

mod boots;
#[cfg(test)]
mod tests;

use super::opened::Opened;
use blockpool_block::{DiskId, Map, Time, Token, VolumeName};
use blockpool_figures::{Boot, Cause, ExportTraffic, Meter, Period, Reads, Traffic, Usage};
use blockpool_host::Export;
use boots::Boots;
use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

const SAMPLE_EVERY: Duration = Duration::from_secs(10);
/// The oldest unlogged write may have been this much older than the figures say.
const LOOK_AT_LOGS_EVERY: Duration = Duration::from_millis(500);
/// An export with no client keeps its counters for this long, so that a scrape sees its last requests.
const IDLE_KEPT_FOR: Duration = Duration::from_secs(300);
const MOST_IDLE_EXPORTS: usize = 128;

/// What has been measured since the last ones were taken. The driver has no time of day, so their `began` is left open.
pub struct Records {
    pub upto: Upto,
    pub period: Period,
    /// Those that have changed, each with its number among this daemon's, and its age.
    pub boots: Vec<(u64, Duration, Boot)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Upto {
    EndOfPeriod,
    /// The period goes on, and the next records have it again.
    Now,
}

struct Metered {
    meter: Arc<Meter>,
    disk: Option<DiskId>,
    /// When it was last seen to have a client.
    used_at: Time,
    /// The later of these is less than [`Reads::RECENT`] old.
    readings: [(Time, Usage); 2],
    /// So many of the meter's ops have counted in a period.
    counted_ops: u64,
}

impl Metered {
    fn is_idle(&self) -> bool {
        Arc::strong_count(&self.meter) == 1
    }

    fn take_ops(&mut self) -> u64 {
        let ops = self.meter.ops();
        ops - std::mem::replace(&mut self.counted_ops, ops)
    }
}

pub struct Activity {
    clock: fn() -> Time,
    exports: BTreeMap<VolumeName, Metered>,
    /// The meters of the disks themselves, and not of their snapshots.
    disks: Map<DiskId, Weak<Meter>>,
    boots: Boots,
    /// The host's reads since its start. Never empty, and only the first may be older than [`Reads::RECENT`].
    samples: VecDeque<(Time, Reads)>,
    next_look_at_logs: Time,
    /// What is known of the present period, and when that began, with the host's reads and array ops by then.
    period: (Period, Time, Reads, u64),
}

impl Activity {
    pub fn new(clock: fn() -> Time) -> Activity {
        Activity {
            clock,
            exports: BTreeMap::new(),
            disks: Map::default(),
            boots: Boots::default(),
            samples: [(clock(), Reads::default())].into(),
            next_look_at_logs: clock(),
            period: (Period::default(), clock(), Reads::default(), 0),
        }
    }

    /// Gives a new connection its tap.
    pub fn admit(&mut self, opened: &mut Opened) {
        let (now, disk, token) = ((self.clock)(), opened.disk(), opened.access.token());
        if let Some(mut former) = self.exports.remove(&opened.name) {
            self.period.0.guest_ops += former.take_ops();
            self.exports.extend((former.disk == disk).then(|| (opened.name.clone(), former)));
        }
        let metered = self.exports.entry(opened.name.clone()).or_insert_with(|| {
            let (meter, readings) = (Meter::new(self.clock), [(); 2].map(|()| (now, Usage::default())));
            Metered { meter, disk, used_at: now, readings, counted_ops: 0 }
        });
        metered.used_at = now;
        if let Export::Disk(export) = &opened.export
            && export.snapshot.is_none()
        {
            self.disks.insert(export.disk, Arc::downgrade(&metered.meter));
            token.inspect(|token| self.boots.connect(now, *token, export.disk, &opened.name, &metered.meter));
        }
        metered.meter.add_wait(Cause::Opening, now.since(opened.asked_at));
        opened.tap = metered.meter.tap(token.is_some());
    }

    pub fn note_attach(&mut self, token: Token, began: Time) {
        self.boots.note_attach(token, began..(self.clock)());
    }

    pub fn note_leaving(&mut self) {
        self.boots.note_leaving();
    }

    pub fn note_wait(&self, disk: DiskId, cause: Cause, blocks: usize) {
        self.disks.get(&disk).and_then(Weak::upgrade).inspect(|meter| meter.note((self.clock)(), cause, blocks));
    }

    /// Call it often.
    pub fn review(&mut self, reads: impl FnOnce() -> Reads, oldest_unlogged: impl FnOnce() -> Duration) {
        let now = (self.clock)();
        self.boots.review(now);
        if now >= self.next_look_at_logs {
            self.next_look_at_logs = now + LOOK_AT_LOGS_EVERY;
            let oldest = &mut self.period.0.oldest_unlogged_millis;
            *oldest = (oldest_unlogged().as_millis() as u64).max(*oldest);
        }
        if self.samples.back().is_none_or(|(at, _)| now >= *at + SAMPLE_EVERY) {
            self.samples.push_back((now, reads()));
            while self.samples[1].0 + Reads::RECENT <= now {
                self.samples.pop_front();
            }
            self.review_exports(now);
        }
    }

    fn review_exports(&mut self, now: Time) {
        for it in self.exports.values_mut() {
            self.period.0.guest_ops += it.take_ops();
            if !it.is_idle() {
                it.used_at = now;
            }
            if now >= it.readings[1].0 + Reads::RECENT {
                it.readings.swap(0, 1);
                it.readings[1] = (now, it.meter.read());
            }
        }
        self.exports.retain(|_, it| now < it.used_at + IDLE_KEPT_FOR);
        let idle = self.exports.iter().filter(|(_, it)| it.is_idle());
        let mut idle = Vec::from_iter(idle.map(|(name, it)| (it.used_at, name.clone())));
        idle.sort();
        idle.iter().rev().skip(MOST_IDLE_EXPORTS).for_each(|(_, name)| _ = self.exports.remove(name));
        self.disks.retain(|_, meter| meter.strong_count() > 0);
    }

    /// It is given the host's counts since its start.
    pub fn take_records(&mut self, upto: Upto, reads: Reads, array_ops: u64) -> Records {
        self.period.0.guest_ops += self.exports.values_mut().map(Metered::take_ops).sum::<u64>();
        let (now, (so_far, began, earlier_reads, earlier_ops)) = ((self.clock)(), self.period);
        if upto == Upto::EndOfPeriod {
            self.period = (Period::default(), now, reads, array_ops);
        }
        let millis = now.since(began).as_millis() as u64;
        let period =
            Period { millis, array_ops: array_ops - earlier_ops, sources: reads.since(earlier_reads), ..so_far };
        Records { upto, period, boots: self.boots.take_changed(now) }
    }

    /// With the time that it is of.
    pub fn recent_usage(&self, disk: DiskId) -> Option<(Duration, Usage)> {
        let meter = self.disks.get(&disk)?.as_ptr();
        let Metered { meter, readings: [(at, earlier), _], .. } =
            self.exports.values().find(|it| Arc::as_ptr(&it.meter) == meter)?;
        Some(((self.clock)().since(*at), meter.since(earlier)))
    }

    pub fn traffic(&self) -> BTreeMap<String, ExportTraffic> {
        let now = (self.clock)();
        let of = |it: &Metered| ExportTraffic {
            disk: it.disk,
            traffic: it.meter.traffic(),
            since_last_write: it.meter.last_write().map(|last| now.since(last)),
        };
        self.exports.iter().map(|(name, it)| (name.to_string(), of(it))).collect()
    }

    pub fn total_traffic(&self) -> Traffic {
        self.exports.values().fold(Traffic::default(), |sum, it| sum.zip(it.meter.traffic(), u64::saturating_add))
    }

    pub fn recent_reads(&self, since_start: Reads) -> Reads {
        since_start.since(self.samples[0].1)
    }
}
