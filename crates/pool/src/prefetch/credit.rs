//! Holds guessing to what right guesses earn, so that it all but stops under random reads.

use crate::page::{Mask, PAGE_BLOCKS};

/// A guess costs its size, and a right one earns this many times that.
const REWARD: u32 = 4;
/// A miss earns this part of its size, so that guessing can start again.
const MISS_REWARD_SHARE: u32 = 4;
const MOST_BLOCKS: u32 = 64 * PAGE_BLOCKS;

/// In blocks.
pub struct Credit(u32);

impl Default for Credit {
    /// Enough to find out whether guessing pays.
    fn default() -> Credit {
        Credit(4 * PAGE_BLOCKS)
    }
}

impl Credit {
    pub const FULL: Credit = Credit(MOST_BLOCKS);

    /// Blocks have been read for the first time, some of them thanks to a guess.
    pub fn earn(&mut self, read: Mask, guessed: Mask) {
        let (right, missed) = ((read & guessed).count_ones(), (read & !guessed).count_ones());
        self.0 = (self.0 + right * REWARD + missed / MISS_REWARD_SHARE).min(MOST_BLOCKS);
    }

    pub fn covers(&self, guess: Mask) -> bool {
        guess.count_ones() <= self.0
    }

    pub fn spend(&mut self, guess: Mask) {
        self.0 = self.0.saturating_sub(guess.count_ones());
    }
}
