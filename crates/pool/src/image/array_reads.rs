//! This host's reads of images from the array, and how long they take.

use crate::io::Io;
use crate::page::{Mask, PageId, span};
use blockpool_block::{ArrayOp, Time, Volume};
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

/// A slow answer is forgotten over this many times its own length.
const FADE: u32 = 8;

pub struct ArrayRead {
    pub page: PageId,
    pub mask: Mask,
    pub began: Time,
}

#[derive(Default)]
pub struct ArrayReads {
    /// By tag, and so the oldest first.
    open: BTreeMap<u64, ArrayRead>,
    last_latency: Duration,
    last_answered: Time,
}

impl ArrayReads {
    pub fn start(&mut self, io: &mut Io, volume: &Volume, page: PageId, run: Range<u32>) {
        let range = page.addr(run.start)..page.addr(run.end);
        let tag = io.start_array_op(ArrayOp::Read { volume: volume.clone(), range });
        self.open.insert(tag, ArrayRead { page, mask: span(run), began: io.now() });
    }

    pub fn finish(&mut self, now: Time, tag: u64) -> Option<ArrayRead> {
        let read = self.open.remove(&tag)?;
        (self.last_latency, self.last_answered) = (now.since(read.began), now);
        Some(read)
    }

    /// How long the oldest unanswered read has waited.
    pub fn oldest_wait(&self, now: Time) -> Duration {
        self.open.first_key_value().map_or(Duration::ZERO, |(_, read)| now.since(read.began))
    }

    /// How long a read that began now would probably take.
    pub fn expected_wait(&self, now: Time) -> Duration {
        self.oldest_wait(now).max(self.last_latency.saturating_sub(now.since(self.last_answered) / FADE))
    }
}
