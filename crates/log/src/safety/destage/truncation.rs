//! The end of a pass: what it flushed is no longer dirty, and leaves the log as the watermark rises (R2).
//!
//! That takes one step, unless the pass held a long trim. The disk's next pass waits for it.

use crate::context::Context;
use crate::interface::io::Output;
use crate::policy::backpressure::trims::{SLICE_BLOCKS, TrimPace};
use crate::safety::contents::entries::Version;
use crate::safety::owner::Owner;
use blockpool_block::{Block, BlockAddr, Role, Time};

pub(crate) struct Truncation {
    /// Flushed at these versions, and still marked dirty.
    flushed: std::vec::IntoIter<(BlockAddr, Version)>,
    /// The pass held no write later than this.
    committed: Version,
    pace: TrimPace,
    /// The rest of a long trim stays out of the disk's map, where it would take memory from the cache.
    is_first_slice: bool,
}

impl Truncation {
    pub fn new(now: Time, flushed: Vec<(BlockAddr, Version)>, committed: Version) -> Truncation {
        Truncation {
            flushed: flushed.into_iter(),
            committed,
            pace: TrimPace::for_truncating(now),
            is_first_slice: true,
        }
    }
}

impl Owner {
    pub fn step_truncation(&mut self, cx: &mut Context) {
        while let Some(mut truncation) = self.truncation.take_if(|truncation| truncation.pace.ready_at() <= cx.now) {
            let is_all_marked = self.mark_clean(&mut truncation);
            let is_all_dropped = self.raise_watermark(cx, truncation.is_first_slice);
            if is_all_marked && is_all_dropped {
                self.inheritance.pass_ended();
                // The peers' memory, and so our credit, waits for the watermark.
                cx.peers.beat_wanted = true;
                cx.destage_wanted = true;
                return;
            }
            truncation.is_first_slice = false;
            truncation.pace.spend(cx.now, SLICE_BLOCKS);
            self.truncation = Some(truncation);
        }
        if let Some(truncation) = &self.truncation {
            cx.alarms.insert((truncation.pace.ready_at(), self.disk));
        }
    }

    /// Stops after a slice of zeros, and then returns false.
    fn mark_clean(&mut self, truncation: &mut Truncation) -> bool {
        let mut zeros = 0;
        while zeros < SLICE_BLOCKS {
            let Some((addr, version)) = truncation.flushed.next() else { return true };
            let newest = self.log.get(addr);
            zeros += usize::from(newest.is_some_and(|(_, block)| block.is_zero()));
            let mut is_overwritten = newest.is_some_and(|(newest, _)| newest > version);
            if planted!(MarkPastOverwritten) {
                is_overwritten = false;
            }
            self.dirty.flushed(addr, is_overwritten.then(|| truncation.committed.next()));
        }
        false
    }

    /// Up to the oldest dirty block. Stops after a slice of zeros, and then returns false.
    fn raise_watermark(&mut self, cx: &mut Context, maps_zeros: bool) -> bool {
        let (mut clean, mut zeros, bytes_before) = (Vec::new(), 0, self.log.size().bytes());
        while zeros < SLICE_BLOCKS
            && let Some((version, _)) = self.log.oldest().filter(|(_, addr)| !self.dirty.contains(*addr))
        {
            self.log.raise_watermark(version, |addr, block| {
                if maps_zeros || !block.is_zero() {
                    self.maps.own.insert(addr, block.fingerprint());
                }
                if block.is_zero() { zeros += 1 } else { clean.push(block.clone()) }
            });
        }
        self.inheritance.drained(bytes_before - self.log.size().bytes());
        self.cache(cx, clean);
        zeros < SLICE_BLOCKS
    }

    fn cache(&self, cx: &mut Context, clean: Vec<Block>) {
        if self.is_heavy_writer(cx.now) {
            // A flood of writes must not wash out what desktops read.
            clean.iter().for_each(|block| _ = cx.store.insert(block, Role::Cached));
        } else if !clean.is_empty() {
            cx.io.output(Output::Keep(clean));
        }
    }
}
