//! When to poll for the next event, and not sleep.
//!
//! Waking a thread takes longer than serving a hit. While a desktop boots, most events follow closely on the one
//! before, and polling can shorten its wait. But the cores are the desktops' first, so it is off unless configured.
//! Even then the loop polls only while that often finds something and its cores have time to spare, and offers its core
//! to other threads as it does.

use super::clock;
use super::process::{self, CoreTime};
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

/// How often the daemon's cores are looked at. The kernel counts their time in steps of 10 ms.
const LOOK_INTERVAL: Duration = Duration::from_millis(200);
/// The part of their time that they must have been idle, in spite of this thread.
const LEAST_IDLE_SHARE: f64 = 0.2;

pub struct Polling {
    is_enabled: bool,
    odds: f64,
    has_spare_cores: bool,
    core_time: CoreTime,
    next_look: Time,
}

impl Polling {
    pub fn new(is_enabled: bool) -> Polling {
        let (core_time, next_look) = Default::default();
        Polling { is_enabled, odds: 0.0, has_spare_cores: false, core_time, next_look }
    }

    /// Until something is ready or a signal comes.
    pub fn wait(&mut self, poller: &Poller, found: &mut Readiness) -> io::Result<()> {
        let start = clock::now();
        let mut polls = self.pays(start, process::core_time);
        poller.wait(found, !polls)?;
        while polls && found.is_empty() {
            std::thread::yield_now();
            polls = clock::now().since(start) < LONGEST_POLL;
            poller.wait(found, !polls)?;
        }
        self.note_wait(clock::now().since(start));
        Ok(())
    }

    fn pays(&mut self, now: Time, core_time: impl FnOnce() -> CoreTime) -> bool {
        if !self.is_enabled || self.odds < LEAST_ODDS {
            return false;
        }
        if now >= self.next_look {
            self.next_look = now + LOOK_INTERVAL;
            let before = std::mem::replace(&mut self.core_time, core_time());
            let (idle, all) =
                (self.core_time.idle.saturating_sub(before.idle), self.core_time.all.saturating_sub(before.all));
            self.has_spare_cores = idle as f64 > all as f64 * LEAST_IDLE_SHARE;
        }
        self.has_spare_cores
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

    /// How many of 10,000 waits, which take turns at these lengths, are polled for on cores that are this idle.
    fn polls(micros: &[u64], idle_percent: u64) -> usize {
        let (mut polling, mut now) = (Polling::new(true), Time::default());
        let mut wait = |time: Duration| {
            let all = now.since(Time::default()).as_millis() as u64;
            let polls = polling.pays(now, || CoreTime { idle: all * idle_percent / 100, all });
            now = now + time;
            polling.note_wait(time);
            polls
        };
        micros.iter().cycle().take(10_000).filter(|micros| wait(Duration::from_micros(**micros))).count()
    }

    #[test]
    fn it_polls_only_while_that_finds_something_and_cores_are_spare() {
        assert!(polls(&[50, 1000], 30) > 9500);
        assert_eq!(polls(&[50, 1000, 1000, 1000, 1000, 1000, 1000], 30), 0);
        assert_eq!(polls(&[50, 50, 100_000], 30), 0);
        assert_eq!(polls(&[50, 1000], 10), 0);
    }
}
