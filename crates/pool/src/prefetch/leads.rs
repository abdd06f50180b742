//! How far ahead of each reader this host fetches. All that it has fetched must fit into the store until it is read.

use blockpool_block::{Store, TICK, Time};
use std::time::Duration;

/// 32 MiB.
const MOST_BLOCKS: usize = 8192;
/// The leads share three quarters of the room. The rest holds the blocks that guests have passed by.
const ROOM_QUARTERS: usize = 3;
/// Room is left for others to begin at any moment.
const LEAST_SHARES: usize = 3;
const GUESS_SHARE: usize = 4;
/// A reader that has paused for longer has no share, and what was fetched for it may be evicted.
pub const LONGEST_PAUSE: Duration = Duration::from_secs(3);

pub struct Leads {
    store: Store,
    followers: usize,
    counted: Time,
}

impl Leads {
    pub fn new(store: Store) -> Leads {
        Leads { store, followers: 0, counted: Time::default() }
    }

    /// Once in a tick, this has the readers counted that are following a trace.
    pub fn update(&mut self, now: Time, count_followers: impl FnOnce() -> usize) {
        if now.since(self.counted) >= TICK {
            (self.followers, self.counted) = (count_followers(), now);
        }
    }

    /// For each reader's guesses, which wait for it on probation.
    pub fn guessed_blocks(&self) -> u32 {
        (self.store.copy_probation_blocks() / GUESS_SHARE).min(MOST_BLOCKS) as u32
    }

    /// For each reader along a trace.
    pub fn blocks(&self) -> u32 {
        let room = self.store.awaited_room_blocks() * ROOM_QUARTERS / 4;
        room.div_ceil(self.followers.max(LEAST_SHARES)).min(MOST_BLOCKS) as u32
    }
}
