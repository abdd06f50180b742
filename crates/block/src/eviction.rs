//! Chooses which clean block goes next: S3-FIFO, over the store's slot numbers.
//!
//! A new block is on probation. Only one that is used again joins the main queue, so a scan evicts nothing but itself.

pub(crate) type Slot = u32;

const NONE: Slot = Slot::MAX;
const MAX_USES: u8 = 4;
/// A block's first use is the read that it came for, and says nothing about the future.
const USES_TO_STAY: u8 = 2;

/// What eviction knows of one slot.
#[derive(Clone, Copy, Default)]
pub(crate) struct Standing {
    older: Slot,
    newer: Slot,
    uses: u8,
    in_main: bool,
}

impl Standing {
    pub fn is_popular(&self) -> bool {
        self.uses >= if self.in_main { 1 } else { USES_TO_STAY }
    }

    pub fn count_use(&mut self) {
        self.uses = (self.uses + 1).min(MAX_USES);
    }
}

struct Queue {
    oldest: Slot,
    newest: Slot,
    len: usize,
}

impl Queue {
    const EMPTY: Queue = Queue { oldest: NONE, newest: NONE, len: 0 };

    fn push(&mut self, slots: &mut [Standing], slot: Slot) {
        (slots[slot as usize].older, slots[slot as usize].newer) = (self.newest, NONE);
        match self.newest {
            NONE => self.oldest = slot,
            newest => slots[newest as usize].newer = slot,
        }
        self.newest = slot;
        self.len += 1;
    }

    fn remove(&mut self, slots: &mut [Standing], slot: Slot) {
        let Standing { older, newer, .. } = slots[slot as usize];
        match older {
            NONE => self.oldest = newer,
            older => slots[older as usize].newer = newer,
        }
        match newer {
            NONE => self.newest = older,
            newer => slots[newer as usize].older = older,
        }
        self.len -= 1;
    }
}

pub(crate) struct Eviction {
    probation: Queue,
    main: Queue,
    /// Probation has one in this many of the blocks.
    probation_share: usize,
    /// Part of the key of blocks that lately failed probation. A newer one overwrites an older.
    ghosts: Vec<u32>,
}

impl Eviction {
    pub fn new(capacity_blocks: usize, probation_share: usize) -> Eviction {
        Eviction {
            probation: Queue::EMPTY,
            main: Queue::EMPTY,
            probation_share,
            ghosts: vec![0; capacity_blocks.max(1)],
        }
    }

    pub fn len(&self) -> usize {
        self.probation.len + self.main.len
    }

    /// The standing of a block that has just come into the store.
    pub fn welcome(&mut self, key: u64) -> Standing {
        let (ghost, tag) = self.ghost(key);
        Standing { in_main: *ghost == tag, ..Standing::default() }
    }

    pub fn push(&mut self, slots: &mut [Standing], slot: Slot) {
        self.queue(slots[slot as usize].in_main).push(slots, slot);
    }

    pub fn remove(&mut self, slots: &mut [Standing], slot: Slot) {
        self.queue(slots[slot as usize].in_main).remove(slots, slot);
    }

    /// The slot to evict, which is still queued. There must be one.
    pub fn choose(&mut self, slots: &mut [Standing], key_of: impl Fn(Slot) -> u64) -> Slot {
        loop {
            let from_main = self.probation.len * self.probation_share < self.len();
            let slot = self.queue(from_main).oldest;
            let uses = slots[slot as usize].uses;
            if from_main && uses == 0 {
                return slot;
            }
            if !from_main && uses < USES_TO_STAY {
                if uses > 0 {
                    let (ghost, tag) = self.ghost(key_of(slot));
                    *ghost = tag;
                }
                return slot;
            }
            self.remove(slots, slot);
            slots[slot as usize].uses -= 1;
            slots[slot as usize].in_main = true;
            self.push(slots, slot);
        }
    }

    fn queue(&mut self, main: bool) -> &mut Queue {
        if main { &mut self.main } else { &mut self.probation }
    }

    fn ghost(&mut self, key: u64) -> (&mut u32, u32) {
        let index = (key >> 32) as usize % self.ghosts.len();
        (&mut self.ghosts[index], key as u32 | 1)
    }
}
