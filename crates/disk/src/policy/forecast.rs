//! Guesses which of a disk's own blocks its guest will need next. The pool does that for images.
//!
//! There are two kinds of guess. A miss may take along *riders*: neighbours that fit into the ops which it costs anyway.
//! And a run of requests in address order is read ahead. journal/never-slower-than-no-cache.md has what each gains.

use blockpool_block::{BlockAddr, BlockRange, Time, mix};
use std::collections::VecDeque;
use std::time::Duration;

/// What the array gives for one op.
pub(crate) const OP_BLOCKS: u64 = 16;
/// So many runs are followed side by side.
const RUNS: usize = 8;
/// Two requests that follow each other are too often chance.
const LEAST_REQUESTS: u64 = 3;
/// What is read beyond a run's end is wasted, so a run is read ahead by one part in so many of its length.
const AHEAD_SHARE: u64 = 4;
/// Runs are read ahead only for this long after a miss, so that cached ones cost nothing.
const COLD_FOR: Duration = Duration::from_secs(1);

/// Riders cost bytes and room in the cache. A miss earns 1, so one in eight takes them even if none is ever used.
const RIDE_COST: u32 = 8;
/// Every miss takes riders while those of one in five are used.
const USE_EARNS: u32 = 5 * RIDE_COST;
const MOST_CREDIT: u32 = 64 * RIDE_COST;
/// For so many aligned stretches of an op, it is remembered which riders are still unused.
const REMEMBERED_RIDES: usize = 512;

#[derive(Default)]
pub(crate) struct Forecast {
    missed_at: Option<Time>,
    /// The one that went on last comes first.
    runs: VecDeque<Run>,
    /// How far the credit for riders is below its most.
    spent: u32,
    /// By a hash of the stretch: its number, and a bit for each of its blocks.
    unused_riders: Vec<(u64, u16)>,
}

struct Run {
    range: BlockRange,
    requests: u64,
    read_to: BlockAddr,
}

impl Forecast {
    /// The guest needs these blocks. Returns what to read ahead, which ends at most `reach` blocks after them.
    pub fn note_need(&mut self, now: Time, range: &BlockRange, reach: u64) -> Option<BlockRange> {
        let missed_at = self.missed_at?;
        self.reward_rider(range.start);
        if now.since(missed_at) > COLD_FOR {
            return None;
        }
        let goes_on = |run: &Run| (run.range.end - 1..=run.range.end + OP_BLOCKS).contains(&range.start);
        let known = self.runs.iter().position(goes_on).and_then(|place| self.runs.remove(place));
        let mut run = known.unwrap_or(Run { range: range.start..range.start + 1, requests: 0, read_to: 0 });
        (run.range.end, run.requests) = (run.range.end.max(range.end), run.requests + 1);
        let start = run.read_to.max(run.range.end);
        let wanted_to = run.range.end + ((run.range.end - run.range.start) / AHEAD_SHARE).min(reach);
        let ops = if run.requests < LEAST_REQUESTS { 0 } else { wanted_to.saturating_sub(start) / OP_BLOCKS };
        run.read_to = start + ops * OP_BLOCKS;
        let ahead = start..run.read_to;
        self.runs.truncate(RUNS - 1);
        self.runs.push_front(run);
        (ops > 0).then_some(ahead)
    }

    /// Some of the disk's own blocks were not on this host.
    pub fn note_miss(&mut self, now: Time) {
        self.missed_at = Some(now);
    }

    /// Asked once for each read of the array that a guest waits for.
    pub fn wants_riders(&mut self) -> bool {
        self.spent = self.spent.saturating_sub(1);
        self.spent + RIDE_COST <= MOST_CREDIT
    }

    pub fn note_riders(&mut self, riders: impl ExactSizeIterator<Item = BlockAddr>) {
        if riders.len() > 0 {
            self.spent += RIDE_COST;
            self.unused_riders.resize(REMEMBERED_RIDES, (0, 0));
        }
        for addr in riders {
            let (place, stretch, bit) = place_of(addr);
            let (known, bits) = self.unused_riders[place];
            self.unused_riders[place] = (stretch, if known == stretch { bits | bit } else { bit });
        }
    }

    fn reward_rider(&mut self, addr: BlockAddr) {
        let (place, stretch, bit) = place_of(addr);
        if let Some(ride) = self.unused_riders.get_mut(place).filter(|ride| ride.0 == stretch && ride.1 & bit != 0) {
            (*ride, self.spent) = ((0, 0), self.spent.saturating_sub(USE_EARNS));
        }
    }
}

fn place_of(addr: BlockAddr) -> (usize, u64, u16) {
    let stretch = addr / OP_BLOCKS;
    (mix(stretch) as usize % REMEMBERED_RIDES, stretch, 1 << (addr % OP_BLOCKS))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn riders_are_taken_as_long_as_some_are_used() {
        let rides = |used_one_in: u64| {
            let (mut forecast, mut rides) = (Forecast::default(), 0u64);
            forecast.note_miss(Time::default());
            for addr in (0..8000).map(|nth| nth * 100) {
                if forecast.wants_riders() {
                    rides += 1;
                    forecast.note_riders([addr + 1].into_iter());
                    let next = if rides.is_multiple_of(used_one_in) { addr + 1 } else { addr };
                    forecast.note_need(Time::default(), &(next..next + 1), 0);
                }
            }
            rides
        };
        assert!(rides(4) == 8000 && rides(u64::MAX) < 1100);
    }
}
