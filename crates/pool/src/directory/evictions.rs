//! Remembers which blocks have lately left the pool, to tell when they are read from the array again.
//!
//! Keys are spread evenly over the shards. So each host sees its share of the whole cell's evictions, wherever they happen.

use blockpool_block::{STORED_BLOCK_BYTES, TICK, Time, mix};

/// One key in this many is watched, and stands for the others.
const SAMPLE: usize = 8;
/// A block that is back within a second was read ahead too far, as in a scan. It says nothing of what guests reuse.
const LEAST_TICKS_AWAY: u16 = 10;

#[derive(Clone, Copy, Default)]
struct Eviction {
    /// Part of the key, and 0 in a free slot.
    tag: u16,
    tick: u16,
}

/// A newer key overwrites an older. So a block is likely to be remembered if twice the memory would have kept it.
pub struct Evictions {
    /// Half a byte for each block that the host can store, which is part of [`STORED_BLOCK_BYTES`].
    slots: Vec<Eviction>,
}

impl Eviction {
    fn of(key: u64, now: Time) -> Eviction {
        Eviction { tag: key as u16 | 1, tick: (now.since(Time::default()).as_millis() / TICK.as_millis()) as u16 }
    }
}

impl Evictions {
    pub fn new(memory_bytes: usize) -> Evictions {
        Evictions { slots: vec![Eviction::default(); (memory_bytes / STORED_BLOCK_BYTES / SAMPLE).max(1)] }
    }

    pub fn note(&mut self, now: Time, key: u64) {
        if let Some(slot) = self.slot(key) {
            *slot = Eviction::of(key, now);
        }
    }

    /// The block is in the pool again. Returns how many reread blocks it stands for.
    pub fn take(&mut self, now: Time, key: u64) -> usize {
        let Eviction { tag, tick } = Eviction::of(key, now);
        let evicted = self.slot(key).filter(|slot| slot.tag == tag).map(std::mem::take);
        if evicted.is_some_and(|it| tick.wrapping_sub(it.tick) >= LEAST_TICKS_AWAY) { SAMPLE } else { 0 }
    }

    fn slot(&mut self, key: u64) -> Option<&mut Eviction> {
        let place = (mix(key) >> 32) as usize % (self.slots.len() * SAMPLE);
        self.slots.get_mut(place)
    }
}
