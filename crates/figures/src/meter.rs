//! One export's counters, which any thread may add to without a lock.
//!
//! A guest *waits* from a request's arrival until none is open and the replies have been sent. Each stretch of that is
//! charged to the request that has lasted through it, and so to what the host has fetched or done meanwhile.

use crate::latencies::Histogram;
use crate::stopwatch::Stopwatch;
use crate::traffic::{Tally, Traffic};
use crate::usage::Usage;
use crate::waits::Waits;
use blockpool_block::{BLOCK_BYTES, Time};
use blockpool_disk::Cause;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

const OP_BYTES: u64 = 64 << 10;
/// A request that is answered sooner has not left this host, so its cause is not looked for.
const AT_ONCE_MICROS: u64 = 10;

/// What a request of this size costs an array.
pub fn ops_of(bytes: u64) -> u64 {
    bytes.div_ceil(OP_BYTES).max(1)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Op {
    Read,
    /// A trim, or a write of zeros, is a write of no bytes.
    Write,
    Flush,
    /// It counts in the wait, and in no tally.
    Other,
}

impl Op {
    /// What it can have waited for, the gravest first. The last one is taken if the host has noted none.
    fn causes(self) -> &'static [Cause] {
        use Cause::*;
        match self {
            Op::Read | Op::Other => &[Takeover, Array, OtherHosts, Peers, ThisHost],
            Op::Write => &[Takeover, Throttling, OldContent, Peers],
            Op::Flush => &[Takeover, Flushes],
        }
    }
}

pub struct Meter {
    clock: fn() -> Time,
    made: Time,
    stopwatch: Stopwatch,
    read: Counters,
    write: Counters,
    flush: Counters,
    errors: AtomicU64,
    /// Beyond one for each read and write.
    further_ops: AtomicU64,
    /// What reads lacked to whole blocks.
    padding_bytes: AtomicU64,
    /// When the latest write of a current token arrived, as a [`Time`]. Zero if none has.
    last_write_nanos: AtomicU64,
    writers: AtomicUsize,
    causes: [CauseCounters; Cause::ALL.len()],
    /// These count the reads and writes too, which saves each an addition.
    read_latencies: Histogram,
    write_latencies: Histogram,
    flushes: AtomicU64,
}

#[derive(Default)]
struct Counters {
    bytes: AtomicU64,
    micros: AtomicU64,
}

#[derive(Default)]
struct CauseCounters {
    micros: AtomicU64,
    blocks: AtomicU64,
    /// When the host last named it, as a [`Time`].
    noted_nanos: AtomicU64,
}

impl Meter {
    /// All times that it is given must be of this clock.
    pub fn new(clock: fn() -> Time) -> Arc<Meter> {
        let (stopwatch, read, write, flush, errors, further_ops, padding_bytes, last_write_nanos) = Default::default();
        let (writers, causes, read_latencies, write_latencies, flushes) = Default::default();
        Arc::new(Meter {
            clock,
            made: clock(),
            stopwatch,
            read,
            write,
            flush,
            errors,
            further_ops,
            padding_bytes,
            last_write_nanos,
            writers,
            causes,
            read_latencies,
            write_latencies,
            flushes,
        })
    }

    /// For a new connection. A writer is one that has a token.
    pub fn tap(self: &Arc<Meter>, is_writer: bool) -> Tap {
        self.writers.fetch_add(is_writer.into(), Relaxed);
        Tap { meter: Some(self.clone()), is_writer, open: 0, is_busy: false }
    }

    pub fn has_writer(&self) -> bool {
        self.writers.load(Relaxed) > 0
    }

    /// The requests that are open now have waited for this, which has brought so many blocks.
    pub fn note(&self, now: Time, cause: Cause, blocks: usize) {
        self.causes[cause as usize].noted_nanos.store(now.nanos, Relaxed);
        self.causes[cause as usize].blocks.fetch_add(blocks as u64, Relaxed);
    }

    /// For a wait that no request shows.
    pub fn add_wait(&self, cause: Cause, wait: Duration) {
        self.charge(cause, wait.as_micros() as u64);
    }

    pub fn last_write(&self) -> Option<Time> {
        Some(Time { nanos: self.last_write_nanos.load(Relaxed) }).filter(|time| time.nanos > 0)
    }

    pub fn traffic(&self) -> Traffic {
        let tally = |it: &Counters, requests| Tally {
            requests,
            bytes: it.bytes.load(Relaxed),
            micros: it.micros.load(Relaxed),
        };
        Traffic {
            read: tally(&self.read, self.read_latencies.count()),
            write: tally(&self.write, self.write_latencies.count()),
            flush: tally(&self.flush, self.flushes.load(Relaxed)),
            errors: self.errors.load(Relaxed),
        }
    }

    /// What its reads and writes would have cost an array with no cache in front of it.
    pub fn ops(&self) -> u64 {
        self.read_latencies.count() + self.write_latencies.count() + self.further_ops.load(Relaxed)
    }

    /// Since it was made. It serves as the earlier one of two readings.
    pub fn read(&self) -> Usage {
        let (traffic, blocks_of) = (self.traffic(), |cause: Cause| self.causes[cause as usize].blocks.load(Relaxed));
        Usage {
            traffic,
            read_latencies: self.read_latencies.read(),
            write_latencies: self.write_latencies.read(),
            waits: Waits(self.causes.iter().map(|it| it.micros.load(Relaxed)).collect()),
            blocks_read: (traffic.read.bytes + self.padding_bytes.load(Relaxed)) / BLOCK_BYTES as u64,
            blocks_from_hosts: blocks_of(Cause::OtherHosts),
            blocks_from_array: blocks_of(Cause::Array),
        }
    }

    /// With the wait that still lasts.
    pub fn since(&self, earlier: &Usage) -> Usage {
        let mut usage = self.read().since(earlier);
        let lasting = self.stopwatch.uncharged(self.micros((self.clock)()));
        usage.waits.add(Cause::Unanswered, Duration::from_micros(lasting));
        usage
    }

    #[inline]
    fn micros(&self, time: Time) -> u64 {
        time.nanos.saturating_sub(self.made.nanos) / 1000
    }

    #[inline]
    fn charge(&self, cause: Cause, micros: u64) {
        self.causes[cause as usize].micros.fetch_add(micros, Relaxed);
    }

    #[inline]
    fn count(&self, op: Op, bytes: u64, micros: u64) {
        let (counters, latencies) = match op {
            Op::Read => (&self.read, Some(&self.read_latencies)),
            Op::Write => (&self.write, Some(&self.write_latencies)),
            Op::Flush => (&self.flush, None),
            Op::Other => return,
        };
        match latencies {
            Some(latencies) => latencies.add(micros),
            None => _ = self.flushes.fetch_add(1, Relaxed),
        }
        counters.bytes.fetch_add(bytes, Relaxed);
        if micros > 0 {
            counters.micros.fetch_add(micros, Relaxed);
        }
        if bytes > OP_BYTES {
            self.further_ops.fetch_add(ops_of(bytes) - 1, Relaxed);
        }
        if op == Op::Read && !bytes.is_multiple_of(BLOCK_BYTES as u64) {
            self.padding_bytes.fetch_add(bytes.next_multiple_of(BLOCK_BYTES as u64) - bytes, Relaxed);
        }
    }

    fn blame(&self, op: Op, arrived: Time, now: Time, latency_micros: u64) {
        let (usual, graver) = op.causes().split_last().expect("each has a cause");
        let is_noted = |cause: &&Cause| self.causes[**cause as usize].noted_nanos.load(Relaxed) > arrived.nanos;
        self.charge(
            *graver.iter().find(is_noted).unwrap_or(usual),
            self.stopwatch.lap(self.micros(now), latency_micros),
        );
    }
}

/// All that a front end does for the figures. The default one counts nothing.
#[derive(Default)]
pub struct Tap {
    meter: Option<Arc<Meter>>,
    is_writer: bool,
    open: usize,
    /// It counts in the stopwatch.
    is_busy: bool,
}

impl Tap {
    /// Each request that arrives must get an [`answer`](Tap::answer), unless the tap is dropped.
    #[inline]
    pub fn arrive(&mut self, arrived: Time) {
        let Some(meter) = &self.meter else { return };
        self.open += 1;
        if !std::mem::replace(&mut self.is_busy, true) {
            meter.stopwatch.start(meter.micros(arrived));
        }
    }

    #[inline]
    pub fn answer(&mut self, op: Op, bytes: u32, arrived: Time, now: Time) {
        let Some(meter) = &self.meter else { return };
        self.open -= 1;
        let micros = now.nanos.saturating_sub(arrived.nanos) / 1000;
        meter.count(op, bytes.into(), micros);
        if micros >= AT_ONCE_MICROS {
            meter.blame(op, arrived, now, micros);
        }
    }

    /// The answers so far have been passed on, as far as the guest takes them. If none is open, its wait ends.
    #[inline]
    pub fn note_sent(&mut self) {
        if self.open == 0 {
            self.rest(Cause::ThisHost);
        }
    }

    pub fn note_write_of_current_token(&self, arrived: Time) {
        self.meter.as_ref().inspect(|meter| meter.last_write_nanos.store(arrived.nanos, Relaxed));
    }

    pub fn note_error(&self) {
        self.meter.as_ref().inspect(|meter| _ = meter.errors.fetch_add(1, Relaxed));
    }

    #[inline]
    fn rest(&mut self, cause: Cause) {
        if let (true, Some(meter)) = (std::mem::take(&mut self.is_busy), &self.meter) {
            meter.charge(cause, meter.stopwatch.stop(meter.micros((meter.clock)())));
        }
    }
}

impl Drop for Tap {
    fn drop(&mut self) {
        self.rest(if self.open == 0 { Cause::ThisHost } else { Cause::Unanswered });
        self.meter.as_ref().inspect(|meter| _ = meter.writers.fetch_sub(self.is_writer.into(), Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::Random;
    use std::cell::Cell;

    thread_local!(static NOW: Cell<Time> = Cell::default());

    /// Sets the clock.
    fn at(millis: u64) -> Time {
        NOW.set(Time::default() + Duration::from_millis(millis));
        NOW.get()
    }

    fn millis(meter: &Meter) -> Vec<(Cause, u128)> {
        Vec::from_iter(meter.since(&Usage::default()).waits.by_length().into_iter().map(|it| (it.0, it.1.as_millis())))
    }

    #[test]
    fn the_wait_is_the_time_in_which_any_connection_has_an_open_request() {
        for seed in 0..200 {
            at(0);
            let (mut random, meter) = (Random::new(seed), Meter::new(|| NOW.get()));
            let (mut taps, mut open, mut waited) = ([true, false].map(|it| meter.tap(it)), Vec::new(), 0);
            for millis in 0..500 {
                waited += u128::from(!open.is_empty());
                let (now, tap) = (at(millis), random.below(2) as usize);
                match random.below(40) {
                    0 => {
                        taps[tap] = meter.tap(true);
                        open.retain(|(of, _)| *of != tap);
                    }
                    1..8 => {
                        taps[tap].arrive(now);
                        open.push((tap, now));
                    }
                    8..18 if !open.is_empty() => {
                        let (tap, arrived) = open.swap_remove(random.below(open.len() as u64) as usize);
                        taps[tap].answer([Op::Read, Op::Write][tap], 4096, arrived, now);
                        taps[tap].note_sent();
                    }
                    _ => {}
                }
            }
            assert_eq!(meter.since(&Usage::default()).waits.total().as_millis(), waited, "seed {seed}");
        }
    }

    #[test]
    fn a_slow_read_gets_the_blame_although_hits_and_writes_pass_it() {
        let meter = Meter::new(|| NOW.get());
        let (mut tap, slow) = (meter.tap(true), at(0));
        tap.arrive(slow);
        for millis in [20, 40, 60] {
            let arrived = at(millis);
            (0..2).for_each(|_| tap.arrive(arrived));
            tap.answer(Op::Read, 512, arrived, arrived);
            tap.answer(Op::Write, 4096, arrived, at(millis + 1));
            tap.note_sent();
        }
        assert_eq!(millis(&meter), [(Cause::Unanswered, 61)]);
        meter.note(at(100), Cause::Array, 32);
        tap.answer(Op::Read, 128 << 10, slow, at(100));
        at(102);
        tap.note_sent();
        // What was noted before it arrived says nothing of this one.
        let arrived = at(200);
        tap.arrive(arrived);
        meter.note(at(205), Cause::OtherHosts, 1);
        tap.answer(Op::Read, 4096, arrived, at(205));
        tap.note_sent();
        at(1000);
        assert_eq!(millis(&meter), [(Cause::Array, 100), (Cause::OtherHosts, 5), (Cause::ThisHost, 2)]);
        assert_eq!((meter.read().sources(), meter.ops()), (crate::Reads { local: 3, remote: 1, array: 32 }, 9));
    }
}
