//! Splits memory between logs and the read cache, following the load.
//!
//! The cache has whatever the logs don't use. A larger log only lets a burst of writes go on for longer, whereas each
//! popular block that it evicts costs the busy array a read. So the logs may grow to their ceiling only while the
//! blocks that they evict are ones that nobody has read twice.

use super::limits::Limits;
use super::throttle;
use blockpool_block::{Random, Store};

const SAMPLES_PER_TICK: usize = 64;
/// Popular blocks stay only if local copies and blocks on probation have room beside them.
const CACHE_PER_POPULAR_BYTE: f64 = 1.4;
/// The logs are always allowed this share of their ceiling.
const LEAST_SHARE: f64 = 1.0 / 3.0;
/// While writers are throttled, the limit falls by only this share of what is destaged. If it fell by all of that,
/// they would get no room at all.
const YIELD_SHARE: f64 = 0.05;

pub(crate) struct MemorySplit {
    /// For the logs of the disks that this host owns. Their peers need N times as much.
    dirty_bytes: usize,
    popular_bytes: f64,
}

impl MemorySplit {
    pub fn new(limits: &Limits) -> MemorySplit {
        MemorySplit { dirty_bytes: limits.dirty_bytes, popular_bytes: 0.0 }
    }

    pub fn dirty_bytes(&self) -> usize {
        self.dirty_bytes
    }

    /// Updates the moving average of how much of the cache is read again and again.
    pub fn sample(&mut self, store: &Store, random: &mut Random) {
        self.popular_bytes +=
            (store.estimate_popular_bytes(SAMPLES_PER_TICK, random) as f64 - self.popular_bytes) / 32.0;
    }

    /// `own_bytes` are in this host's own logs now, and `drained_bytes` left them in the last tick.
    pub fn adjust(&mut self, limits: &Limits, own_bytes: usize, drained_bytes: f64) {
        let spare = limits.memory_bytes as f64 - CACHE_PER_POPULAR_BYTE * self.popular_bytes;
        let ceiling = limits.dirty_bytes as f64;
        let wanted = (spare / limits.copies as f64 / throttle::STOP).clamp(LEAST_SHARE * ceiling, ceiling);
        // Down to this limit, no writer is throttled.
        let unthrottled = own_bytes as f64 / throttle::START;
        let least = unthrottled.min(self.dirty_bytes as f64 - YIELD_SHARE * drained_bytes);
        self.dirty_bytes = wanted.max(least) as usize;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use blockpool_block::{BLOCK_BYTES, Block, Role};

    const MEMORY: usize = 8 << 20;

    /// The limit as a share of the ceiling, once three quarters of memory have been read by this many disks.
    fn share_left(readers: u64, own_share: f64) -> f64 {
        let (store, limits, mut random) = (Store::new(MEMORY), Limits::new(MEMORY, 1), Random::new(1));
        for number in 1..(MEMORY / BLOCK_BYTES * 3 / 4) as u64 {
            let block = Block::split(&number.to_le_bytes()).remove(0);
            store.insert(&block, Role::Primary);
            (0..readers).for_each(|reader| drop(store.get(&block.fingerprint(), reader)));
        }
        let mut split = MemorySplit::new(&limits);
        for _ in 0..200 {
            split.sample(&store, &mut random);
            split.adjust(&limits, (own_share * limits.dirty_bytes as f64) as usize, 0.0);
        }
        split.dirty_bytes as f64 / limits.dirty_bytes as f64
    }

    #[test]
    fn logs_yield_to_popular_blocks_but_not_to_a_scan_or_by_stopping_writers() {
        assert_eq!(share_left(1, 0.0), 1.0);
        assert!(share_left(3, 0.0) < 0.34);
        assert!((0.49..0.51).contains(&share_left(3, 0.3)));
        assert_eq!(share_left(3, 0.8), 1.0);
    }
}
