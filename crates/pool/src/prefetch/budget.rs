//! The one budget for all that is fetched ahead of a reader. Only using what was fetched earns much, so whatever a
//! guest reads, and whatever a trace says, the waste stays in proportion to the guest's own reads.

use crate::page::PAGE_BLOCKS;

/// A block that was fetched ahead and then read pays for this many. Guesses on a cold boot are right one time in three.
const REWARD: u32 = 7;
/// A miss pays for this much, so that prefetching can start again.
const MISS_REWARD_BLOCKS: u32 = 1;
const FIRST_BLOCKS: u32 = 4 * PAGE_BLOCKS;
const MOST_BLOCKS: u32 = 128 * PAGE_BLOCKS;

pub struct Budget {
    blocks: u32,
}

impl Default for Budget {
    fn default() -> Budget {
        Budget { blocks: FIRST_BLOCKS }
    }
}

impl Budget {
    pub fn blocks(&self) -> u32 {
        self.blocks
    }

    /// Whether prefetching has lately paid its way.
    pub fn is_healthy(&self) -> bool {
        self.blocks >= FIRST_BLOCKS
    }

    pub fn earn_for_hit(&mut self, blocks: u32) {
        self.blocks = (self.blocks + blocks * REWARD).min(MOST_BLOCKS);
    }

    pub fn earn_for_miss(&mut self) {
        self.blocks = (self.blocks + MISS_REWARD_BLOCKS).min(MOST_BLOCKS);
    }

    pub fn spend(&mut self, blocks: u32) {
        self.blocks = self.blocks.saturating_sub(blocks);
    }
}
