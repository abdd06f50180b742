//! Paces this host's use of the array by the array's latency, with no coordinator.
//!
//! The rate is a window divided by the recent latency, so it falls as soon as the array's queue grows. The window is
//! fractional, because the array is full with fewer requests in flight than there are hosts.
//!
//! All hosts see the same queueing delay: the array's latency less its idle latency. Each has a target for that delay,
//! and grows its window while the delay is below the target. The fewer ops a host gets for each of its writers, the
//! higher its target. So all hosts end up with the same rate per writer, and the queue is short unless many are waiting.
//!
//! The idle latency is only an estimate, and a busy network's delay passes for a queue. So a host whose batch is due has
//! a [`Floor`]. On a full array that adds little, and a host whose batch is late or awaited has a fixed share.
//! All of these are weighted by the host's [`Urgency`] while guests that are starting wait for room.

use super::floor::{Floor, Pace};
use super::starters::{Claim, Urgency};
use super::turns::{Ticket, Turns, Work};
use crate::interface::message::FloorNews;
use blockpool_block::{IdleLatency, Incarnation, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A longer write queues behind itself at a slow array. That would pass for other hosts' load, and hold up their reads.
pub(crate) const LONGEST_WRITE_BYTES: u32 = 256 << 10;
/// The array counts each started piece of this size as one op.
pub(crate) const OP_BYTES: usize = 64 << 10;
/// What a batch takes besides its blocks: its two headers, a read-back and a record.
const OPS_AROUND_BATCH: usize = 4;
/// The floor is enough to log all that the host holds in this time. The rest of the 10 s is for round trips and queues.
const CATCH_UP: Duration = Duration::from_millis(1500);
const GREATEST_WINDOW: f64 = 128.0;
/// A host's target for the delay if each of its writers gets one op a second. At 100 ops it is a tenth of this.
const QUEUE_SECONDS: f64 = 0.007;
/// While buffers fill, the target is at least this, which falls only to a millisecond at thousands of ops. A fast writer's
/// own bursts queue for that long.
const LEAST_QUEUE_SECONDS: f64 = 0.0025;
/// The error is the logarithm of wanted over measured latency. It is capped, so that one stray answer moves little.
const GREATEST_ERROR: f64 = 0.25;
const GAIN_PER_ANSWER: f64 = 0.04;
const GAIN_PER_SECOND: f64 = 1.0;
const GAIN_PER_ROUND_TRIP: f64 = 0.3;
/// Any array takes this many ops at once, from all hosts together. Each host has at least its share of them.
const CLUSTER_WINDOW: f64 = 8.0;
/// Each host that is awaited has that many to itself, up to this many for all hosts together.
const AWAITED_CLUSTER_WINDOW: f64 = 128.0;
/// The hosts that are late share this many. They may all be late for minutes, and read misses then wait behind these.
const LATE_CLUSTER_WINDOW: f64 = 24.0;
/// A host's own part in the share of late hosts that it passes on. The rest is from some twenty hosts before it.
const OWN_WEIGHT: f32 = 0.1;
/// Shares stop falling at this many hosts, since a larger cluster has a larger array.
const FLOOR_HOSTS: usize = 128;
/// A host that is late or awaited counts for at least this many writers.
const URGENT_WRITERS: f64 = 10.0;
/// The first writers count this many times, for up to so many more. A few would not keep the array busy otherwise.
const FIRST_WRITERS: (usize, usize) = (3, 5);
/// Beyond this, logging would make read misses wait too long.
const MOST_WRITERS: f64 = 48.0;
/// Fewer make too few records to hold up reads. See journal/records-count-against-the-pace.md.
const MANY_WRITERS: usize = 4;
/// A batch is cut after one interval, and is late if it is still being written after this many.
const LATE_INTERVALS: f64 = 1.2;
/// Where many guests fill the buffers, the floor begins after this many. The share of late hosts has had its chance by then.
const CROWDED_INTERVALS: f64 = 1.25;
/// Sending may catch up by this much, since timers are coarse.
const SLACK: Duration = Duration::from_millis(2);
/// However slow the array has been, an op delays the next by no more than this.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Above this, the mean would take many seconds of gaps to follow an array that has become quick again.
const SLOW_SECONDS: f64 = 0.25;
/// So any answer that is this many times as quick then halves it.
const MUCH_QUICKER: f64 = 4.0;
/// A request that has taken this many times the usual latency no longer holds up the host's other disks.
const HUNG_LATENCIES: f64 = 10.0;
const HUNG_AT_THE_LATEST: Duration = Duration::from_secs(1);

pub(crate) struct Pacer {
    pub idle: IdleLatency,
    floor: Floor,
    pub urgency: Urgency,
    pub hosts: usize,
    /// How many disks are being written while the buffers fill.
    pub writers: usize,
    /// How many wait for something to be durable.
    pub waiters: usize,
    /// What the hosts that send heartbeats here take to be the share of hosts that are late.
    pub late_shares: BTreeMap<Incarnation, f32>,
    interval: Duration,
    /// The batches under way, by their oldest write.
    pub batches: BTreeSet<(Time, u64)>,
    /// Each ticket that is added must be given to `end`.
    pub queue: Turns,
    /// Each with its cost in ops.
    in_flight: BTreeMap<Ticket, (usize, Time)>,
    window: f64,
    next_send: Time,
    batch_went_at: Time,
    /// When the gap before `next_send` began, and for how many ops it is.
    gap_since: (Time, usize),
    /// Of writes.
    mean_seconds: f64,
    /// The window has held a request back since the last answer. Only then does it grow.
    was_limited: bool,
}

impl Pacer {
    pub fn new(idle: IdleLatency, interval: Duration) -> Pacer {
        let (hosts, writers, waiters, batches, queue, in_flight, next_send, was_limited) = Default::default();
        let (window, mean_seconds) = (0.0, 0.005);
        Pacer {
            idle,
            floor: Floor::default(),
            urgency: Urgency::default(),
            hosts,
            writers,
            waiters,
            late_shares: BTreeMap::new(),
            interval,
            batches,
            queue,
            in_flight,
            window,
            next_send,
            batch_went_at: Time::default(),
            gap_since: Default::default(),
            mean_seconds,
            was_limited,
        }
    }

    pub fn ops_per_second(&self, now: Time) -> f64 {
        self.window(now) / self.mean_seconds
    }

    pub fn round_trips_for(&self, now: Time, bytes: usize) -> f64 {
        (bytes / OP_BYTES) as f64 / self.window(now)
    }

    pub fn tick(&mut self, now: Time, unlogged_bytes: usize) {
        let is_crowded = self.writers >= MANY_WRITERS;
        let due_after = self.interval.mul_f64(if is_crowded { CROWDED_INTERVALS } else { 1.0 });
        let is_due = self.oldest_batch(now) >= Some(due_after);
        let ops = if is_due { unlogged_bytes / OP_BYTES + OPS_AROUND_BATCH * self.batches.len() } else { 0 };
        let pace = Pace {
            needed_ops_per_second: self.urgency.shares() * ops as f64 / CATCH_UP.as_secs_f64(),
            mean_seconds: self.mean_seconds,
            idle_seconds: self.idle.seconds(),
            window: self.window_without_floor(now),
            bearable_window: AWAITED_CLUSTER_WINDOW / self.sharing_hosts(),
            is_pressed: self.writers > 0,
            time_of_day: self.idle.time_of_day(now),
        };
        self.floor.tick(pace, GREATEST_WINDOW);
        // A gap that was left at a lower pace may last for seconds.
        if self.floor.window() > 0.0 {
            self.next_send = self.next_send.min(self.end_of_gap(now));
        }
    }

    /// With the time at which the first guest in this host's line came, and that line's part of the slowed writers.
    pub fn review_urgency(&mut self, now: Time, first_came: Option<Time>, part: f64) {
        let oldest_batchs_age = self.oldest_batch(now).unwrap_or_default();
        self.urgency.tick(first_came.map(|came| Claim { first_guests_age: now.since(came), oldest_batchs_age, part }));
    }

    fn oldest_batch(&self, now: Time) -> Option<Duration> {
        self.batches.first().map(|(since, _)| now.since(*since))
    }

    fn is_late(&self, now: Time) -> bool {
        self.oldest_batch(now).is_some_and(|age| age > self.interval.mul_f64(LATE_INTERVALS))
    }

    fn is_urgent(&self, now: Time) -> bool {
        self.waiters > 0 || self.is_late(now)
    }

    fn others_late_share(&self) -> f32 {
        let sane = self.late_shares.values().filter(|share| (0.0..=1.0).contains(*share));
        sane.sum::<f32>() / self.late_shares.len().max(1) as f32
    }

    /// For this host's heartbeats.
    pub fn late_share(&self, now: Time) -> f32 {
        (OWN_WEIGHT * f32::from(self.is_late(now)) + (1.0 - OWN_WEIGHT) * self.others_late_share()).min(1.0)
    }

    pub fn floor_news(&self, now: Time) -> FloorNews {
        self.floor.to_tell(self.idle.time_of_day(now))
    }

    pub fn hear_floor_news(&mut self, now: Time, news: FloorNews) {
        self.floor.hear(self.idle.time_of_day(now), news);
    }

    fn sharing_hosts(&self) -> f64 {
        self.hosts.clamp(2, FLOOR_HOSTS) as f64
    }

    fn least_window(&self) -> f64 {
        let for_all = if self.waiters > 0 { AWAITED_CLUSTER_WINDOW } else { CLUSTER_WINDOW };
        (for_all / self.sharing_hosts()).min(CLUSTER_WINDOW)
    }

    fn window(&self, now: Time) -> f64 {
        self.window_without_floor(now).max(self.floor.window())
    }

    fn window_without_floor(&self, now: Time) -> f64 {
        // Where buffers fill, hosts are late in turns, and one that took more would only make the others late.
        let late_share = if self.writers > 0 { 1.0 } else { f64::from(self.others_late_share()) };
        let late_hosts = 1.0 + (self.sharing_hosts() - 1.0) * late_share;
        let if_late = if self.is_late(now) { self.urgency.shares() * LATE_CLUSTER_WINDOW / late_hosts } else { 0.0 };
        self.window.max(self.least_window()).max(if_late.min(CLUSTER_WINDOW))
    }

    pub fn end(&mut self, ticket: Ticket) {
        self.queue.remove(ticket);
        self.in_flight.remove(&ticket);
    }

    /// Lets as many requests go as the pace allows.
    pub fn release(&mut self, now: Time) {
        self.queue.are_batches_flowing = !self.batches.is_empty() && now < self.batch_went_at + HUNG_AT_THE_LATEST;
        while self.has_request() {
            if !self.has_room(now) || now < self.next_send {
                self.was_limited = true;
                return;
            }
            let (ticket, request) = self.queue.take_next(self.is_idle()).expect("the queue isn't empty");
            if let Work::Batch(_) = request.work {
                self.batch_went_at = now;
            }
            self.leave_gap(now, request.ops);
            self.in_flight.insert(ticket, (request.ops, now));
            request.go.send(()).ok();
        }
    }

    /// An op has gone without waiting for its turn. While buffers fill, the array has none to spare, so the next request
    /// waits in its place.
    pub fn note_unpaced(&mut self, now: Time) {
        if self.writers >= MANY_WRITERS {
            self.leave_gap(now, 1);
        }
    }

    fn leave_gap(&mut self, now: Time, ops: usize) {
        self.gap_since = (self.next_send.max(now.earlier_by(SLACK).unwrap_or_default()), ops);
        self.next_send = self.end_of_gap(now);
    }

    fn end_of_gap(&self, now: Time) -> Time {
        let (since, ops) = self.gap_since;
        let pace = if self.is_urgent(now) { 1.0 } else { self.idle.share_of_pace(now) };
        let seconds = ops as f64 * self.mean_seconds;
        let own = Duration::from_secs_f64(seconds / (self.window_without_floor(now) * pace));
        let floors = self.floor.gap(self.idle.time_of_day(since), seconds);
        since + floors.map_or(own, |floors| floors.min(own)).min(LONGEST_GAP * ops as u32)
    }

    /// A paced request has returned after this long.
    pub fn note_answer(&mut self, now: Time, took: Duration) {
        if self.mean_seconds > SLOW_SECONDS.max(MUCH_QUICKER * took.as_secs_f64()) {
            self.mean_seconds /= 2.0;
            self.next_send = self.next_send.min(self.end_of_gap(now));
        }
    }

    pub fn forget_hung(&mut self, now: Time) {
        let hung_after = Duration::from_secs_f64(HUNG_LATENCIES * self.mean_seconds).min(HUNG_AT_THE_LATEST);
        self.in_flight.retain(|_, (_, sent_at)| now.since(*sent_at) < hung_after);
    }

    fn is_idle(&self) -> bool {
        self.waiters == 0 && self.batches.is_empty()
    }

    fn has_request(&self) -> bool {
        self.queue.has_next(self.is_idle())
    }

    fn has_room(&self, now: Time) -> bool {
        (self.in_flight.values().map(|(ops, _)| ops).sum::<usize>() as f64) < self.window(now) + 1.0
    }

    /// When `release` can go on, unless it waits for an answer.
    pub fn next_release(&self, now: Time) -> Option<Time> {
        (self.has_request() && self.has_room(now)).then_some(self.next_send)
    }

    pub fn mean_seconds(&self) -> f64 {
        self.mean_seconds
    }

    /// A write of this many ops has succeeded after this long.
    pub fn learn(&mut self, now: Time, ops: usize, took: Duration, mean_when_sent: f64) {
        let seconds = took.as_secs_f64().max(1e-5);
        // The answers that an outage has delayed would otherwise hold the pace down long after it.
        self.mean_seconds += (seconds.min(8.0 * mean_when_sent) - self.mean_seconds) / 8.0;
        self.idle.add(now, seconds);
        self.floor.learn(self.idle.time_of_day(now).saturating_sub(took), seconds);
        let Some(idle_seconds) = self.idle.seconds().filter(|_| !self.idle.is_probing(now)) else { return };
        let writers = (self.writers * FIRST_WRITERS.0).min(self.writers + FIRST_WRITERS.1) as f64;
        let writers = writers.clamp(if self.is_urgent(now) { URGENT_WRITERS } else { 1.0 }, MOST_WRITERS);
        let (window, ops_per_second) = (self.window(now), self.ops_per_second(now));
        let seconds_per_op = self.urgency.shares() * writers / ops_per_second;
        let least_queue = if self.writers > 0 { LEAST_QUEUE_SECONDS * seconds_per_op.powf(0.1) } else { 0.0 };
        let target_seconds = 1.05 * idle_seconds + (QUEUE_SECONDS * seconds_per_op.sqrt()).max(least_queue);
        let error = (target_seconds / seconds).ln().clamp(-GREATEST_ERROR, GREATEST_ERROR);
        if std::mem::take(&mut self.was_limited) || error < 0.0 {
            // A low gain keeps shares steady, but a host with few answers must learn more from each.
            let gain = (GAIN_PER_SECOND / ops_per_second).clamp(GAIN_PER_ANSWER, 1.0).min(GAIN_PER_ROUND_TRIP / window);
            // Where buffers fill, the array is overloaded, and a host that kept a late batch's share would make others late.
            let own =
                if self.writers > 1 { self.window.max(self.least_window()) } else { self.window_without_floor(now) };
            self.window = (own * ((gain * ops as f64).min(1.0) * error).exp()).min(GREATEST_WINDOW);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::turns::{Awaited, Request};
    use blockpool_block::DiskId;
    use futures::channel::oneshot;

    #[test]
    fn the_many_late_answers_after_an_outage_slow_the_pace_no_more_than_eight_times() {
        let now = Time::default();
        let mut pacer = Pacer::new(IdleLatency::new(now, Duration::from_secs(10)), Duration::from_secs(5));
        let (before, mean) = (pacer.ops_per_second(now), pacer.mean_seconds());
        (0..100).for_each(|_| pacer.learn(now, 4, Duration::from_secs(20), mean));
        assert!(pacer.ops_per_second(now) >= before / 8.0);
    }

    #[test]
    fn a_late_batch_has_its_share_although_the_idle_latency_is_out_of_date() {
        let (mut now, interval) = (Time::default(), Duration::from_secs(5));
        let mut pacer = Pacer::new(IdleLatency::new(now, Duration::from_secs(10)), interval);
        pacer.hosts = 4;
        for millis in [1; 500].into_iter().chain([40; 500]) {
            now = now + Duration::from_millis(millis);
            pacer.learn(now, 1, Duration::from_millis(millis), pacer.mean_seconds());
        }
        let mut in_flight_at = |now: Time, since: Time| {
            pacer.batches = [(since, 0)].into();
            let request = || Request { work: Work::Batch(since), ops: 1, go: oneshot::channel().0 };
            (0..20).for_each(|number| pacer.queue.add((DiskId(0), number), request(), Awaited::default()));
            (0..200).for_each(|millis| pacer.release(now + Duration::from_millis(millis)));
            let in_flight = pacer.in_flight.len();
            (0..20).for_each(|number| pacer.end((DiskId(0), number)));
            in_flight
        };
        assert!(in_flight_at(now + interval, now) <= 3);
        assert!(in_flight_at(now + 2 * interval, now) >= 8);
    }
}
