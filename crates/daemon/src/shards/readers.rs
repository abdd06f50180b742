//! Which connections get threads of their own. A mistake here costs only time (journal/hits-skip-the-driver.md).
//!
//! On a thread of its own a hit waits for no other guest, and costs no more wake-ups than on the driver. Any other
//! request costs one more there. So a connection has a thread while most of its requests are hits.

use blockpool_block::Map;
use blockpool_disk::ConnectionId;
use blockpool_host::Input;
use std::time::Duration;

/// Each review halves the counts, so they stand for twice this time.
pub const REVIEW_INTERVAL: Duration = Duration::from_millis(50);
/// About 300 a second. With fewer, a guest waits too little to be worth a thread.
const LEAST_HITS: f32 = 32.0;
/// A connection that counts fewer requests is idle.
const IDLE_REQUESTS: f32 = 0.5;
/// A thread is kept through a second without use, since a boot writes in bursts.
const KEPT_FOR_REVIEWS: u8 = 20;
/// Below this share of a core, a request seldom finds the driver busy.
const BUSY_DRIVER: f64 = 0.2;
/// A driver that polls needs no waking, so a request may queue there for as long as a wake-up takes.
const BUSY_POLLING_DRIVER: f64 = 0.5;

#[derive(Default)]
struct Counts {
    hits: f32,
    others: f32,
    /// Zero while it has no thread.
    kept_for_reviews: u8,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Change {
    GiveThread(ConnectionId),
    TakeBack(ConnectionId),
}

/// The connections that have lately had requests.
#[derive(Default)]
pub struct Readers {
    counts: Map<ConnectionId, Counts>,
    /// How long the driver has polled since the last review.
    polled: Duration,
}

impl Readers {
    pub fn note_polling(&mut self, polled: Duration) {
        self.polled += polled;
    }

    pub fn note(&mut self, input: &Input) {
        match input {
            Input::Request { id, .. } => self.counts.entry(id.connection).or_default().others += 1.0,
            Input::Hits(hits) => {
                for run in hits.reads.chunk_by(|one, next| one.0 == next.0) {
                    self.counts.entry(run[0].0).or_default().hits += run.len() as f32;
                }
            }
            _ => {}
        }
    }

    /// `driver` is its load, as a share of one core.
    pub fn review(&mut self, driver: f64) -> Vec<Change> {
        let is_polling = std::mem::take(&mut self.polled) > REVIEW_INTERVAL / 10;
        // A guest that has the driver to itself gains nothing from a thread.
        let is_contended = driver > if is_polling { BUSY_POLLING_DRIVER } else { BUSY_DRIVER } && self.counts.len() > 1;
        let mut changes = Vec::new();
        self.counts.retain(|id, Counts { hits, others, kept_for_reviews }| {
            let is_idle = *hits + *others < IDLE_REQUESTS;
            let had_thread = *kept_for_reviews > 0;
            let is_worth_one =
                *hits >= *others && if had_thread { !is_idle } else { is_contended && *hits >= LEAST_HITS };
            *kept_for_reviews = if is_worth_one { KEPT_FOR_REVIEWS } else { kept_for_reviews.saturating_sub(1) };
            let has_thread = *kept_for_reviews > 0;
            if has_thread != had_thread {
                changes.push(if has_thread { Change::GiveThread(*id) } else { Change::TakeBack(*id) });
            }
            (*hits, *others) = (*hits / 2.0, *others / 2.0);
            has_thread || !is_idle
        });
        changes
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_disk::{Request, RequestId};
    use blockpool_host::Hits;

    const GUEST: ConnectionId = ConnectionId(1);
    const OTHER: ConnectionId = ConnectionId(2);

    fn ask(readers: &mut Readers, connection: ConnectionId, hits: usize, others: usize) {
        readers.note(&Input::Hits(Hits { reads: vec![(connection, 0..1); hits], ..Hits::default() }));
        let flush = Input::Request { id: RequestId { connection, cookie: 0 }, request: Request::Flush };
        (0..others).for_each(|_| readers.note(&flush));
    }

    #[test]
    fn only_a_connection_that_mostly_hits_and_shares_a_busy_driver_gets_a_thread() {
        let mut readers = Readers::default();
        ask(&mut readers, GUEST, 1000, 100);
        assert_eq!(readers.review(0.9), []);
        ask(&mut readers, OTHER, 1000, 2000);
        assert_eq!(readers.review(0.1), []);
        readers.note_polling(REVIEW_INTERVAL / 2);
        assert_eq!(readers.review(0.4), []);
        assert_eq!(readers.review(0.9), [Change::GiveThread(GUEST)]);
        for review in 1..=KEPT_FOR_REVIEWS {
            ask(&mut readers, GUEST, 100, 1000);
            assert_eq!(readers.review(0.9) == [Change::TakeBack(GUEST)], review == KEPT_FOR_REVIEWS);
        }
    }

    #[test]
    fn an_idle_connection_gives_its_thread_back_and_is_forgotten() {
        let mut readers = Readers::default();
        ask(&mut readers, GUEST, 1000, 0);
        ask(&mut readers, OTHER, 0, 1);
        let changes = Vec::from_iter((0..40).flat_map(|_| readers.review(0.9)));
        assert_eq!(changes, [Change::GiveThread(GUEST), Change::TakeBack(GUEST)]);
        assert!(readers.counts.is_empty());
    }
}
