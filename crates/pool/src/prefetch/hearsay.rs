//! Hearsay: a boot order that is learned from another host, so that a host's first desktop of an image follows one too.
//!
//! A reader that keeps making reads which are new to its host tells the latest to some other host, drawn at random.
//! If they lie close together in that host's order, it answers with the steps that came next. So an order spreads
//! from the first desktop to every host, no host is in charge of it, and random reads get no answer.

use crate::message::LANDMARKS;
use blockpool_block::BlockAddr;

pub const MAX_STEPS: usize = 4096;
/// Fewer steps than this mean that the other host is hardly ahead, and asking again can wait.
pub const WORTHWHILE_STEPS: usize = 64;
/// The new reads between two questions grow by this part of all since the last worthwhile answer.
const BACKOFF_SHARE: usize = 8;

/// One reader's reads that its host had never seen.
#[derive(Default)]
pub struct Novelties {
    latest: [BlockAddr; LANDMARKS],
    count: usize,
    count_when_asked: usize,
}

impl Novelties {
    /// Returns the reads to tell another host, if it is time to ask.
    pub fn note(&mut self, start: BlockAddr) -> Option<[BlockAddr; LANDMARKS]> {
        self.latest[self.count % LANDMARKS] = start;
        self.count += 1;
        if self.count - self.count_when_asked < LANDMARKS.max(self.count / BACKOFF_SHARE) {
            return None;
        }
        self.count_when_asked = self.count;
        Some(self.latest)
    }
}
