//! Looking for a guest's next request, or for its answer, for a moment before sleeping (journal/polling.md).
//!
//! Waking a thread takes many times as long as serving a hit. So a thread polls if four things hold: it has just
//! worked for a guest, its last such waits were mostly short, the guests don't mainly wait for something slower, and
//! the machine has a core to spare. A mistake here costs only time.

mod latency;
mod spare_cores;

pub use latency::Latency;
pub use spare_cores::{PollingStats, SpareCores};

use crate::clock;
use blockpool_block::Time;
use blockpool_cluster::socket::{Poller, Readiness};
use std::io;
use std::time::Duration;

/// In a recorded boot, nine requests in ten come within 150 µs of an answer. Waking the guest takes the rest.
const WINDOW: Duration = Duration::from_micros(250);
/// Of the last eight waits, so many must have ended within the window.
const LEAST_SHORT_WAITS: u32 = 4;

/// What is likely to come next. A distant peer makes only answers slow, and an idle guest only requests.
#[derive(Clone, Copy, Debug)]
pub enum Awaited {
    Request,
    Answer,
}

/// One thread's.
pub struct Polling {
    cores: SpareCores,
    is_driver: bool,
    /// With the time at which the thread ran out of work, once it has.
    awaited: Option<(Awaited, Option<Time>)>,
    /// For each kind of wait, a bit for each of the last that was short.
    short_waits: [u8; 2],
    woke_at: Time,
}

impl Polling {
    /// The driver has the first claim to a spare core, since it serves all guests.
    pub fn for_driver(cores: SpareCores) -> Polling {
        Polling { is_driver: true, ..Polling::for_worker(cores) }
    }

    pub fn for_worker(cores: SpareCores) -> Polling {
        Polling { cores, is_driver: false, awaited: None, short_waits: [0; 2], woke_at: Time::default() }
    }

    /// Call it for all work that a guest waits for, and for nothing else. The last call before a wait counts.
    pub fn expect(&mut self, next: Awaited) {
        if let Some((awaited, Some(since))) = self.awaited.replace((next, None)) {
            let history = &mut self.short_waits[awaited as usize];
            *history = *history << 1 | u8::from(self.woke_at <= since + WINDOW);
        }
    }

    /// Until something is ready, if it may sleep. Says how long it has polled.
    pub fn wait(&mut self, poller: &Poller, found: &mut Readiness, may_sleep: bool) -> io::Result<Duration> {
        let (began, mut polled) = (clock::now(), Duration::ZERO);
        let until = self.begin_wait(began).filter(|_| may_sleep);
        found.clear();
        if let Some((until, mut core)) = until.and_then(|until| Some((until, self.cores.borrow(self.is_driver)?))) {
            while found.is_empty() && began + polled < until {
                // The kernel may have woken the guest on this very core.
                std::thread::yield_now();
                poller.wait(found, false)?;
                polled = clock::now().since(began);
            }
            core.note(polled, !found.is_empty());
        }
        if found.is_empty() {
            poller.wait(found, may_sleep)?;
        }
        self.woke_at = clock::now();
        Ok(polled)
    }

    /// Until when it is worth polling. Other work, such as a heartbeat, neither ends nor prolongs that.
    fn begin_wait(&mut self, now: Time) -> Option<Time> {
        let (awaited, since) = self.awaited.as_mut()?;
        let until = *since.get_or_insert(now) + WINDOW;
        (now < until && self.short_waits[*awaited as usize].count_ones() >= LEAST_SHORT_WAITS).then_some(until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mailbox::Mailbox;

    /// Says whether it would have polled.
    fn wait_for(polling: &mut Polling, awaited: Awaited, micros: u64) -> bool {
        polling.expect(awaited);
        let polls = polling.begin_wait(polling.woke_at).is_some();
        polling.woke_at = polling.woke_at + Duration::from_micros(micros);
        polls
    }

    fn polling() -> Polling {
        Polling::for_driver(SpareCores::default())
    }

    #[test]
    fn it_polls_through_a_burst_and_its_pauses_and_stops_once_the_guest_is_slow() {
        let mut polling = polling();
        let mut polls =
            |micros: &[u64]| Vec::from_iter(micros.iter().map(|it| wait_for(&mut polling, Awaited::Request, *it)));
        assert_eq!(polls(&[100; 6]), [false, false, false, false, true, true]);
        assert_eq!(polls(&[100, 100, 9000, 100, 100, 9000, 100, 100]), [true; 8]);
        assert!(polls(&[9000; 100])[5..].iter().all(|polls| !polls));
    }

    #[test]
    fn it_polls_for_a_near_peers_answer_to_a_slow_guest_and_the_other_way_round() {
        for (answer_micros, request_micros) in [(100, 9000), (9000, 100)] {
            let mut polling = polling();
            let mut write = || {
                let for_answer = wait_for(&mut polling, Awaited::Answer, answer_micros);
                (for_answer, wait_for(&mut polling, Awaited::Request, request_micros))
            };
            assert_eq!(std::iter::repeat_with(&mut write).nth(20), Some((answer_micros == 100, request_micros == 100)));
        }
    }

    #[test]
    fn a_wait_finds_its_work_whether_or_not_it_gets_a_core_to_poll_on() {
        let (poller, mailbox, mut found) = (Poller::new().unwrap(), Mailbox::new().unwrap(), Readiness::default());
        poller.add(&mailbox, 7).unwrap();
        mailbox.post(());
        for (allowed, may_sleep, polls) in [(0, true, 0), (1, false, 0), (1, true, 1)] {
            let mut polling = Polling { short_waits: [u8::MAX; 2], ..polling() };
            polling.cores.allow(allowed);
            polling.expect(Awaited::Request);
            polling.wait(&poller, &mut found, may_sleep).unwrap();
            assert_eq!(Vec::from_iter(found.iter().map(|(token, _)| token)), [7]);
            assert_eq!(polling.cores.stats().fruitful, polls);
        }
    }

    #[test]
    fn work_for_no_guest_starts_no_polling_and_prolongs_none() {
        let mut polling = polling();
        assert_eq!(polling.begin_wait(Time::default()), None);
        (0..8).for_each(|_| _ = wait_for(&mut polling, Awaited::Request, 100));
        polling.expect(Awaited::Request);
        let began = polling.woke_at;
        assert_eq!([began, began + WINDOW / 2].map(|now| polling.begin_wait(now)), [Some(began + WINDOW); 2]);
        assert_eq!(polling.begin_wait(began + WINDOW), None);
    }
}
