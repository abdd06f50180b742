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

impl Order {
    /// The step's place, or `None` if it is new and now the last.
    fn find_or_add(&mut self, start: BlockAddr, blocks: u32) -> Option<usize> {
        let place = *self.places.entry(start).or_insert(self.steps.len() as u32) as usize;
        if place < self.steps.len() {
            return Some(place);
        }
        self.steps.push(Step { start, blocks, wasted: 0, repeated: false });
        None
    }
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

    /// Notes a read, and returns what to fetch for its reader now, or `None` if the read is new to this host.
    pub fn follow(
        &mut self,
        image: ImageId,
        cursor: &mut Cursor,
        range: &BlockRange,
        lead_blocks: usize,
    ) -> Option<Vec<BlockRange>> {
        self.make_way();
        let order = self.orders.entry(image).or_default();
        let blocks = (range.end - range.start) as u32;
        let Some(place) = order.find_or_add(range.start, blocks) else {
            self.steps += 1;
            cursor.pass(order.steps.len() - 1);
            return None;
        };
        let step = &mut order.steps[place];
        *step = Step { start: range.start, blocks: step.blocks.max(blocks), wasted: 0, repeated: true };
        let is_following = cursor.advance(place, blocks as usize);
        Some(if is_following { cursor.next_stretch(&mut order.steps, lead_blocks) } else { Vec::new() })
    }

    /// The steps that come after these reads, if they all lie close together.
    pub fn after(&self, image: ImageId, reads: &[BlockAddr]) -> Option<impl Iterator<Item = (BlockAddr, u32)>> {
        let order = self.orders.get(&image)?;
        let mut places: Vec<usize> = reads.iter().filter_map(|read| Some(*order.places.get(read)? as usize)).collect();
        places.sort_unstable();
        let close = places.windows(reads.len()).find(|most| most[most.len() - 1] - most[0] <= NEAR_STEPS)?;
        let steps = order.steps[close[0]..].iter().filter(|step| step.wasted < MAX_WASTED);
        Some(steps.map(|step| (step.start, step.blocks)))
    }

    /// Appends the steps that are new here, and returns how many.
    pub fn adopt(&mut self, image: ImageId, steps: impl Iterator<Item = (BlockAddr, u32)>) -> usize {
        self.make_way();
        let order = self.orders.entry(image).or_default();
        // More would only be forgotten again, and this host's own new steps with them.
        let room = self.limit_steps.saturating_sub(self.steps) / 2;
        let sound = steps.filter(|(start, blocks)| start.checked_add((*blocks).into()).is_some());
        let added = sound.filter(|(start, blocks)| order.find_or_add(*start, *blocks).is_none()).take(room).count();
        self.steps += added;
        added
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
    /// A reader at the order's end stays there as it adds steps.
    fn pass(&mut self, new_place: usize) {
        if new_place.abs_diff(self.place) <= NEAR_STEPS {
            self.place = new_place;
        }
    }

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
        // The order may have been shortened since the cursor last moved.
        let fetched = steps.get(self.place + 1..self.fetched_to).unwrap_or_default();
        let lead: usize = fetched.iter().map(|step| step.blocks as usize).sum();
        let wanted = self.followed.min(lead_blocks);
        if lead > wanted / 2 {
            return Vec::new();
        }
        let mut budget = wanted - lead;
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
