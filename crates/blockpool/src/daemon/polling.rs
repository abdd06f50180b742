//! When to poll for the next event, and not sleep.
//!
//! Waking a thread takes longer than serving a hit. While a desktop boots, most events follow closely on the one
//! before, and polling shortens its wait by a third. But the cores are the desktops' first: the loop polls only while
//! that often finds something and the machine has cores to spare, and offers its core to other threads as it does.

use super::{clock, process};
use blockpool_block::Time;
use blockpool_cluster::socket::{Poller, Readiness};
use std::io;
use std::time::Duration;

const LONGEST_POLL: Duration = Duration::from_micros(250);
/// A wait that was slept through includes the waking.
const WAKING: Duration = Duration::from_micros(50);
/// The part of recent waits that must have been short enough to poll through.
const LEAST_ODDS: f64 = 0.3;
const RECENT_WAITS: f64 = 8.0;
/// After this long the host is idle, and the answers to its heartbeats are no reason to poll.
const IDLE: Duration = Duration::from_millis(20);

/// How often the machine's running threads are counted, and over how many counts they are averaged.
const COUNT_INTERVAL: Duration = Duration::from_millis(25);
const RECENT_COUNTS: f64 = 8.0;
/// The part of the cores that they may take, this thread included.
const MOST_LOAD: f64 = 0.8;

pub struct Polling {
    /// Zero if polling is turned off.
    cores: usize,
    odds: f64,
    running_threads: f64,
    next_count: Time,
}

impl Polling {
    pub fn new(enabled: bool) -> Polling {
        let cores = if enabled { std::thread::available_parallelism().map_or(0, usize::from) } else { 0 };
        Polling { cores, odds: 0.0, running_threads: 0.0, next_count: Time::default() }
    }

    /// Until something is ready or a signal comes.
    pub fn wait(&mut self, poller: &Poller, found: &mut Readiness) -> io::Result<()> {
        let start = clock::now();
        let mut polls = self.pays(start, process::running_threads);
        poller.wait(found, !polls)?;
        while polls && found.is_empty() {
            std::thread::yield_now();
            polls = clock::now().since(start) < LONGEST_POLL;
            poller.wait(found, !polls)?;
        }
        self.note_wait(clock::now().since(start));
        Ok(())
    }

    fn pays(&mut self, now: Time, running_threads: impl FnOnce() -> usize) -> bool {
        if self.cores == 0 || self.odds < LEAST_ODDS {
            return false;
        }
        if now >= self.next_count {
            self.next_count = now + COUNT_INTERVAL;
            self.running_threads += (running_threads() as f64 - self.running_threads) / RECENT_COUNTS;
        }
        self.running_threads <= self.cores as f64 * MOST_LOAD
    }

    fn note_wait(&mut self, time: Duration) {
        self.odds += (f64::from(u8::from(time < LONGEST_POLL + WAKING)) - self.odds) / RECENT_WAITS;
        if time > IDLE {
            self.odds = 0.0;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 10,000 waits, which take turns at these lengths, are polled for on a machine of ten cores.
    fn polls(micros: &[u64], running_threads: usize) -> usize {
        let (mut polling, mut now) = (Polling { cores: 10, ..Polling::new(true) }, Time::default());
        let mut wait = |time: Duration| {
            let polls = polling.pays(now, || running_threads);
            now = now + time;
            polling.note_wait(time);
            polls
        };
        micros.iter().cycle().take(10_000).filter(|micros| wait(Duration::from_micros(**micros))).count()
    }

    #[test]
    fn it_polls_only_while_that_finds_something_and_cores_are_spare() {
        assert!(polls(&[50, 1000], 7) > 9900);
        assert_eq!(polls(&[50, 1000, 1000, 1000, 1000, 1000, 1000], 7), 0);
        assert_eq!(polls(&[50, 50, 100_000], 7), 0);
        assert!(polls(&[50, 1000], 12) < 500);
    }
}
