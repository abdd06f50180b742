//! How many of a host's threads may poll at once. The cores belong to the guests, so polling gets only idle ones.

use crate::clock;
use blockpool_block::Time;
use rustix::thread::{CpuSet, sched_getaffinity};
use std::io::{BufRead, BufReader};
use std::num::NonZero;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::Notify;

/// The kernel counts idle time in hundredths of a second.
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// Polling takes at most one in so many of the cores that would be idle without it.
const IDLE_SHARE: f64 = 2.0;
/// And at most one in so many of all.
const CORES_SHARE: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct PollingStats {
    pub time: Duration,
    /// The polls that found work, and so saved a wake-up, and those that ended in sleep.
    pub fruitful: u64,
    pub fruitless: u64,
    pub allowed_threads: usize,
}

#[derive(Default)]
struct Shared {
    allowed: AtomicUsize,
    polling_workers: AtomicUsize,
    is_needless: AtomicBool,
    /// A thread has asked for a core since the last review.
    is_wanted: AtomicBool,
    wanted: Notify,
    polled_nanos: AtomicU64,
    fruitful: AtomicU64,
    fruitless: AtomicU64,
}

/// Clones are the same. It has none to lend unless [`watch`](SpareCores::watch) runs.
#[derive(Clone, Default)]
pub struct SpareCores(Arc<Shared>);

/// The right to poll, until it is dropped.
pub struct Loan<'a> {
    shared: &'a Shared,
    is_drivers: bool,
}

impl SpareCores {
    #[cfg(test)]
    pub fn allow(&self, threads: usize) {
        self.0.allowed.store(threads, Relaxed);
    }

    /// While polling would gain guests nothing, none is lent.
    pub fn set_needless(&self, is_needless: bool) {
        self.0.is_needless.store(is_needless, Relaxed);
    }

    /// The first is kept for the driver.
    pub fn borrow(&self, is_driver: bool) -> Option<Loan<'_>> {
        let shared = &*self.0;
        if shared.is_needless.load(Relaxed) {
            return None;
        }
        if !shared.is_wanted.load(Relaxed) && !shared.is_wanted.swap(true, Relaxed) {
            shared.wanted.notify_one();
        }
        let allowed = shared.allowed.load(Relaxed);
        let one_more = |workers| (workers + 1 < allowed).then_some(workers + 1);
        let is_lent = match is_driver {
            true => allowed > 0,
            false => shared.polling_workers.fetch_update(Relaxed, Relaxed, one_more).is_ok(),
        };
        is_lent.then(|| Loan { shared, is_drivers: is_driver })
    }

    pub fn stats(&self) -> PollingStats {
        PollingStats {
            time: Duration::from_nanos(self.0.polled_nanos.load(Relaxed)),
            fruitful: self.0.fruitful.load(Relaxed),
            fruitless: self.0.fruitless.load(Relaxed),
            allowed_threads: self.0.allowed.load(Relaxed),
        }
    }

    /// Measures the machine's load for as long as threads want to poll, and otherwise sleeps.
    pub async fn watch(self) {
        // Fewer than the process may run on, if it has a quota.
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut last = self.read();
        loop {
            tokio::time::sleep(REVIEW_INTERVAL).await;
            self.0.wanted.notified().await;
            self.0.is_wanted.store(false, Relaxed);
            let next = self.read();
            let allowed = last.zip(next).map_or(0, |(last, next)| next.allowance_since(last, cores));
            self.0.allowed.store(allowed, Relaxed);
            last = next;
        }
    }

    fn read(&self) -> Option<Reading> {
        let stat = BufReader::new(std::fs::File::open("/proc/stat").ok()?);
        let (usable_cores, idle_ticks) = idle_ticks(stat, &sched_getaffinity(None).ok()?)?;
        let idle = Duration::from_secs_f64(idle_ticks as f64 / rustix::param::clock_ticks_per_second() as f64);
        Some(Reading { at: clock::now(), usable_cores, idle, polled: self.stats().time })
    }
}

impl Loan<'_> {
    pub fn note(&mut self, polled: Duration, has_found_work: bool) {
        self.shared.polled_nanos.fetch_add(polled.as_nanos() as u64, Relaxed);
        if has_found_work { &self.shared.fruitful } else { &self.shared.fruitless }.fetch_add(1, Relaxed);
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        if !self.is_drivers {
            self.shared.polling_workers.fetch_sub(1, Relaxed);
        }
    }
}

#[derive(Clone, Copy)]
struct Reading {
    at: Time,
    /// Those that the process may run on, and their idle time so far. Stolen time is not idle.
    usable_cores: usize,
    idle: Duration,
    polled: Duration,
}

impl Reading {
    fn allowance_since(self, last: Reading, cores: usize) -> usize {
        let as_cores = |time: Duration| time.div_duration_f64(self.at.since(last.at));
        let idle = as_cores(self.idle.saturating_sub(last.idle)) - self.usable_cores.saturating_sub(cores) as f64;
        // A thread that has yielded its core still counts as polling, so that time never makes up for a lack of idle.
        let spare = idle + as_cores(self.polled - last.polled).min(idle);
        ((spare / IDLE_SHARE) as usize).min(cores.div_ceil(CORES_SHARE))
    }
}

/// How many of these cores `/proc/stat` lists, and the sum of their idle time.
fn idle_ticks(stat: impl BufRead, usable: &CpuSet) -> Option<(usize, u64)> {
    let (mut cores, mut ticks) = (0, 0);
    for line in stat.lines().skip(1).map_while(Result::ok) {
        let Some(fields) = line.strip_prefix("cpu") else { break };
        let fields = fields.split_whitespace().map(|field| field.parse().ok()).collect::<Option<Vec<u64>>>()?;
        let [core, _user, _nice, _system, idle, awaiting_io, ..] = fields[..] else { return None };
        if core < CpuSet::MAX_CPU as u64 && usable.is_set(core as usize) {
            (cores, ticks) = (cores + 1, ticks + idle + awaiting_io);
        }
    }
    Some((cores, ticks))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowance(usable_cores: usize, quota: usize, idle: f64, polled: f64) -> usize {
        let last = Reading { at: Time::default(), usable_cores, idle: Duration::ZERO, polled: Duration::ZERO };
        let [idle, polled] = [idle, polled].map(Duration::from_secs_f64);
        Reading { at: last.at + Duration::from_secs(1), usable_cores, idle, polled }.allowance_since(last, quota)
    }

    #[test]
    fn polling_gets_half_of_the_idle_cores_and_at_most_a_quarter_of_all() {
        assert_eq!([31.0, 9.0, 2.1, 1.9, 0.0].map(|idle| allowance(32, 32, idle, 0.0)), [8, 4, 1, 0, 0]);
        assert_eq!(allowance(32, 32, 5.0, 4.0), 4);
        assert_eq!(allowance(2, 2, 1.9, 0.0), 0);
    }

    #[test]
    fn it_ends_once_guests_take_the_idle_cores_and_never_uses_up_a_quota() {
        assert_eq!(allowance(32, 32, 0.5, 8.0), 0);
        assert_eq!(allowance(32, 4, 29.0, 0.0), 0);
    }

    #[test]
    fn workers_share_what_the_driver_leaves() {
        let cores = SpareCores::default();
        assert!(cores.borrow(true).is_none());
        cores.allow(2);
        let loan = cores.borrow(false).unwrap();
        assert!(cores.borrow(false).is_none() && cores.borrow(true).is_some());
        drop(loan);
        assert!(cores.borrow(false).is_some());
        cores.set_needless(true);
        assert!(cores.borrow(false).is_none() && cores.borrow(true).is_none());
    }

    #[test]
    fn only_the_cores_that_the_process_may_use_count() {
        let stat = "cpu  9 9 9 999 9 0\ncpu0 1 1 1 100 1 0\ncpu1 1 1 1 20 3 0\ncpu3 1 1 1 400 0 0\nintr 5 x\n";
        let mut usable = CpuSet::new();
        [1, 2, 3].into_iter().for_each(|core| usable.set(core));
        assert_eq!(idle_ticks(stat.as_bytes(), &usable), Some((2, 423)));
        assert!(SpareCores::default().read().unwrap().usable_cores > 0);
    }
}
