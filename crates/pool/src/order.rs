//! Boot orders: each image's reads, in the order in which this host first saw them.
//!
//! Desktops of one image read nearly the same blocks in nearly the same order. For one that is seen to follow the
//! order, the next stretch is fetched before it asks, so that its reads are local although the host can't hold it all.

use blockpool_block::{BlockAddr, BlockRange, ImageId, Map};

/// A step, and its place in a hash table that has just doubled.
const STEP_BYTES: usize = 64;
/// A reader follows the order while its reads are no further than this from where it was expected.
const NEAR_STEPS: usize = 64;
/// After this many reads in a row from elsewhere, it has moved there.
const MAX_STRAYS: usize = 8;
/// A step that was fetched this many times in a row, and never read, was one desktop's own affair.
const MAX_WASTED: u8 = 4;
/// The next stretch is fetched when no more than this is left of the last.
const REFILL_STEPS: usize = 32;

struct Step {
    start: BlockAddr,
    blocks: u32,
    wasted: u8,
    repeated: bool,
}

#[derive(Default)]
struct Order {
    steps: Vec<Step>,
    places: Map<BlockAddr, u32>,
}

/// Where one reader is in an order.
#[derive(Default)]
pub struct Cursor {
    place: usize,
    fetched_to: usize,
    /// Blocks that it has read in order. No more than that is fetched ahead, which bounds the waste.
    followed: usize,
    strays: usize,
}

pub struct Orders {
    orders: Map<ImageId, Order>,
    steps: usize,
    limit_steps: usize,
}

impl Orders {
    pub fn new(limit_bytes: usize) -> Orders {
        Orders { orders: Map::default(), steps: 0, limit_steps: limit_bytes / STEP_BYTES }
    }

    pub fn bytes(&self) -> usize {
        self.steps * STEP_BYTES
    }

    /// Notes a read, and returns what to fetch for its reader now.
    pub fn follow(
        &mut self,
        image: ImageId,
        cursor: &mut Cursor,
        range: &BlockRange,
        lead_blocks: usize,
    ) -> Vec<BlockRange> {
        self.make_way();
        let order = self.orders.entry(image).or_default();
        let place = *order.places.entry(range.start).or_insert(order.steps.len() as u32) as usize;
        let blocks = (range.end - range.start) as u32;
        let Some(step) = order.steps.get_mut(place) else {
            order.steps.push(Step { start: range.start, blocks, wasted: 0, repeated: false });
            self.steps += 1;
            return Vec::new();
        };
        *step = Step { start: range.start, blocks: step.blocks.max(blocks), wasted: 0, repeated: true };
        if !cursor.advance(place, blocks as usize) {
            return Vec::new();
        }
        cursor.next_stretch(&mut order.steps, lead_blocks)
    }

    /// Forgets the reads that were never repeated, and if that is not enough, everything.
    fn make_way(&mut self) {
        if self.steps <= self.limit_steps {
            return;
        }
        self.orders.retain(|_, order| {
            order.steps.retain(|step| step.repeated && step.wasted < MAX_WASTED);
            order.steps.shrink_to_fit();
            order.places = order.steps.iter().map(|step| step.start).zip(0..).collect();
            !order.steps.is_empty()
        });
        self.steps = self.orders.values().map(|order| order.steps.len()).sum();
        if self.steps > self.limit_steps / 4 * 3 {
            self.orders.clear();
            self.steps = 0;
        }
    }
}

impl Cursor {
    /// Whether the read was where the reader was expected.
    fn advance(&mut self, place: usize, blocks: usize) -> bool {
        if place.abs_diff(self.place) <= NEAR_STEPS {
            *self = Cursor { place: self.place.max(place), followed: self.followed + blocks, strays: 0, ..*self };
            return true;
        }
        self.strays += 1;
        if self.strays >= MAX_STRAYS || self.followed == 0 {
            *self = Cursor { place, ..Cursor::default() };
        }
        false
    }

    /// Fetches in stretches and not step by step, so that the steps of one page go in one message.
    fn next_stretch(&mut self, steps: &mut [Step], lead_blocks: usize) -> Vec<BlockRange> {
        self.fetched_to = self.fetched_to.max(self.place + 1);
        if self.fetched_to - self.place > REFILL_STEPS {
            return Vec::new();
        }
        // The order may have been shortened since the cursor last moved.
        let fetched = steps.get(self.place + 1..self.fetched_to).unwrap_or_default();
        let lead: usize = fetched.iter().map(|step| step.blocks as usize).sum();
        let mut budget = self.followed.min(lead_blocks).saturating_sub(lead);
        let mut stretch = Vec::new();
        while let Some(step) = steps.get_mut(self.fetched_to).filter(|_| budget > 0) {
            let blocks = (step.blocks as usize).min(lead_blocks);
            if step.wasted < MAX_WASTED {
                step.wasted += 1;
                stretch.push(step.start..step.start + blocks as u64);
            }
            budget = budget.saturating_sub(blocks);
            self.fetched_to += 1;
        }
        stretch
    }
}
