//! The end of a pass: what it flushed is no longer dirty, and leaves the log as the watermark rises (R2).
//!
//! That takes one step, unless the pass held a long trim. The disk's next pass waits for it.

use super::Owner;
use crate::Version;
use crate::calls::Output;
use crate::context::Context;
use crate::trims::{Pace, SLICE_BLOCKS};
use blockpool_block::{Block, BlockAddr, Role, Time};

pub(super) struct Retirement {
    /// Flushed at these versions, and still marked dirty.
    flushed: std::vec::IntoIter<(BlockAddr, Version)>,
    /// The pass held no write later than this.
    committed: Version,
    pace: Pace,
    /// The rest of a long trim stays out of the disk's map, where it would take memory from the cache.
    is_first_slice: bool,
}

impl Retirement {
    pub fn new(now: Time, flushed: Vec<(BlockAddr, Version)>, committed: Version) -> Retirement {
        Retirement { flushed: flushed.into_iter(), committed, pace: Pace::for_retiring(now), is_first_slice: true }
    }
}

impl Owner {
    pub fn step_retirement(&mut self, cx: &mut Context) {
        while let Some(mut retirement) = self.retirement.take_if(|retirement| retirement.pace.ready_at() <= cx.now) {
            let is_all_marked = self.mark_clean(&mut retirement);
            let is_all_dropped = self.raise_watermark(cx, retirement.is_first_slice);
            if is_all_marked && is_all_dropped {
                self.inheritance.pass_ended();
                // The peers' memory, and so our credit, waits for the watermark.
                cx.peers.beat_wanted = true;
                cx.destage_wanted = true;
                return;
            }
            retirement.is_first_slice = false;
            retirement.pace.spend(cx.now, SLICE_BLOCKS);
            self.retirement = Some(retirement);
        }
        if let Some(retirement) = &self.retirement {
            cx.alarms.insert((retirement.pace.ready_at(), self.disk));
        }
    }

    /// Stops after a slice of zeros, and then returns false.
    fn mark_clean(&mut self, retirement: &mut Retirement) -> bool {
        let mut zeros = 0;
        while zeros < SLICE_BLOCKS {
            let Some((addr, version)) = retirement.flushed.next() else { return true };
            let newest = self.log.get(addr);
            zeros += usize::from(newest.is_some_and(|(_, block)| block.is_zero()));
            let mut is_overwritten = newest.is_some_and(|(newest, _)| newest > version);
            if planted!(MarkPastOverwritten) {
                is_overwritten = false;
            }
            self.dirty.flushed(addr, is_overwritten.then(|| retirement.committed.next()));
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
            clean.iter().for_each(|block| _ = cx.store.insert(block, Role::Copy));
        } else if !clean.is_empty() {
            cx.calls.output(Output::Keep(clean));
        }
    }
}
