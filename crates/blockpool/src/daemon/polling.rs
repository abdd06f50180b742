//! When to poll for the next event, and not sleep.
//!
//! Waking a thread takes longer than serving a hit, and takes CPU too. While events follow each other closely, as
//! when a guest's every read waits for the one before, polling is faster and costs about the same. At any other time
//! it only takes a core from the desktops, so it has to be earned by a streak of short waits, and each poll that finds
//! nothing makes the streak longer.

use super::clock;
use blockpool_cluster::socket::{Poller, Readiness};
use std::io;
use std::time::Duration;

/// About a round trip to another host.
const LONGEST_POLL: Duration = Duration::from_micros(100);
/// A wait that was slept through includes the waking, at both ends.
const SHORT_SLEEP: Duration = Duration::from_micros(200);
const SHORTEST_STREAK: u32 = 4;
const LONGEST_STREAK: u32 = 256;

pub struct Polling {
    enabled: bool,
    short_waits: u32,
    needed_streak: u32,
    odds: f64,
}

impl Polling {
    pub fn new(enabled: bool) -> Polling {
        Polling { enabled, short_waits: 0, needed_streak: SHORTEST_STREAK, odds: 0.0 }
    }

    /// Until something is ready or a signal comes.
    pub fn wait(&mut self, poller: &Poller, found: &mut Readiness) -> io::Result<()> {
        let start = clock::now();
        let (least_odds, window) = (blockpool_block::trial!("ODDS", 0.0), blockpool_block::trial!("POLL_US", 100.0));
        if least_odds > 0.0 {
            let window = Duration::from_micros(window as u64);
            let polls = self.odds >= least_odds;
            poller.wait(found, !polls)?;
            while polls && found.is_empty() && clock::now().since(start) < window {
                poller.wait(found, false)?;
            }
            let mut was_short = polls || clock::now().since(start) < window + LONGEST_POLL / 2;
            if found.is_empty() {
                was_short = false;
                poller.wait(found, true)?;
            }
            self.odds += (f64::from(u8::from(was_short)) - self.odds) / 8.0;
            return Ok(());
        }
        if self.is_earned() {
            poller.wait(found, false)?;
            while found.is_empty() && clock::now().since(start) < LONGEST_POLL {
                poller.wait(found, false)?;
            }
            self.polled(!found.is_empty());
            if !found.is_empty() {
                return Ok(());
            }
        }
        poller.wait(found, true)?;
        self.slept(clock::now().since(start));
        Ok(())
    }

    fn is_earned(&self) -> bool {
        self.enabled && self.short_waits >= self.needed_streak
    }

    fn polled(&mut self, found: bool) {
        if found {
            self.needed_streak = SHORTEST_STREAK.max(self.needed_streak - 1);
        } else {
            self.needed_streak = LONGEST_STREAK.min(self.needed_streak * 2);
            self.short_waits = 0;
        }
    }

    fn slept(&mut self, time: Duration) {
        self.short_waits = if time < SHORT_SLEEP { self.short_waits.saturating_add(1) } else { 0 };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these waits were polled for.
    fn polls(polling: &mut Polling, waits: usize, micros: u64) -> usize {
        let time = Duration::from_micros(micros);
        let mut wait = || {
            let polls = polling.is_earned();
            if polls {
                polling.polled(time < LONGEST_POLL);
            }
            if !polls || time >= LONGEST_POLL {
                polling.slept(time);
            }
            polls
        };
        (0..waits).filter(|_| wait()).count()
    }

    #[test]
    fn it_polls_only_while_that_finds_something() {
        let polling = &mut Polling::new(true);
        assert_eq!(polls(polling, 10_000, 1000), 0);
        assert!(polls(polling, 10_000, 150) < 50, "polls that just miss");
        assert!(polls(polling, 10_000, 50) > 9700);
        assert_eq!(polls(polling, 10_000, 1000), 1);
        assert_eq!(polls(&mut Polling::new(false), 10_000, 50), 0);
    }
}
