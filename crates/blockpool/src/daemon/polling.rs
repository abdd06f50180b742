//! When to poll for the next event, and not sleep.
//!
//! Waking a thread takes longer than serving a hit. While a desktop boots, most events follow closely on the one
//! before, and polling shortens its wait by a third. But the cores are the desktops' first: the loop polls only while
//! that often finds something, and stops for a while as soon as another thread wants its core.

use super::clock;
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
/// Offering the core takes longer than this only if another thread accepts it.
const LONGEST_OFFER: Duration = Duration::from_micros(50);
const SHORTEST_REST: Duration = Duration::from_millis(1);
const LONGEST_REST: Duration = Duration::from_secs(1);

pub struct Polling {
    enabled: bool,
    odds: f64,
    rests_until: Time,
    rest: Duration,
}

impl Polling {
    pub fn new(enabled: bool) -> Polling {
        Polling { enabled, odds: 0.0, rests_until: Time::default(), rest: SHORTEST_REST }
    }

    /// Until something is ready or a signal comes.
    pub fn wait(&mut self, poller: &Poller, found: &mut Readiness) -> io::Result<()> {
        let start = clock::now();
        let (mut now, polls) = (start, self.pays(start));
        poller.wait(found, !polls)?;
        while polls && found.is_empty() {
            std::thread::yield_now();
            let before = std::mem::replace(&mut now, clock::now());
            if now.since(before) > LONGEST_OFFER {
                self.give_way(now);
            }
            let gives_up = now.since(start) > LONGEST_POLL || now < self.rests_until;
            poller.wait(found, gives_up)?;
            if gives_up {
                break;
            }
        }
        self.note_wait(clock::now().since(start) < LONGEST_POLL + WAKING);
        Ok(())
    }

    fn pays(&self, now: Time) -> bool {
        self.enabled && self.odds >= LEAST_ODDS && now >= self.rests_until
    }

    fn note_wait(&mut self, was_short: bool) {
        self.odds += (f64::from(u8::from(was_short)) - self.odds) / RECENT_WAITS;
    }

    /// The rest doubles while the core is wanted again soon after each, and halves while it isn't.
    fn give_way(&mut self, now: Time) {
        let is_soon = now.since(self.rests_until) < 4 * SHORTEST_REST;
        self.rest = (if is_soon { self.rest * 2 } else { self.rest / 2 }).clamp(SHORTEST_REST, LONGEST_REST);
        self.rests_until = now + self.rest;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of these waits, one a millisecond, were polled for.
    fn polls(polling: &mut Polling, now: &mut Time, short_one_in: usize, is_core_wanted: bool) -> usize {
        let mut wait = |number: usize| {
            *now = *now + Duration::from_millis(1);
            let polls = polling.pays(*now);
            if polls && is_core_wanted {
                polling.give_way(*now);
            }
            polling.note_wait(number.is_multiple_of(short_one_in));
            polls
        };
        (0..10_000).filter(|number| wait(*number)).count()
    }

    #[test]
    fn it_polls_only_while_that_finds_something_and_nobody_wants_the_core() {
        let (polling, now) = (&mut Polling::new(true), &mut Time::default());
        assert_eq!(polls(polling, now, 10, false), 0);
        assert!(polls(polling, now, 2, false) > 9900);
        assert!(polls(polling, now, 1, true) < 30);
        assert!(polls(polling, now, 1, false) > 8900);
        assert_eq!(polls(&mut Polling::new(false), now, 1, false), 0);
    }
}
