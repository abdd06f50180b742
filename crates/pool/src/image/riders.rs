//! Decides whether a miss takes *riders* along: the rest of its window. No read's result depends on it.
//!
//! Riders cost the array no op, but they cost bytes, and room in the cache. So once the cache is full, an image gets few
//! unless they are soon used. A later use earns nothing: among random reads, as many are hits without riders.

use crate::page::{Mask, WINDOW_BLOCKS, windows};
use blockpool_block::{BLOCK_BYTES, ImageId, Map, Store};

/// A miss earns 1, so one in this many takes riders even if none is ever used.
const RIDE_COST: u64 = 32;
/// Every miss takes riders while those of one in five are used.
const USE_EARNS: u64 = 5 * RIDE_COST;
/// The latest rides, which would fill this part of the cache, may yet earn. So an image may owe as many.
const RECENT_SHARE: usize = 20;

/// One page's riders, in the windows where none of them has been wanted. Packed, it fits into the padding of its page's map.
#[derive(Clone, Copy, Default)]
#[repr(Rust, packed(4))]
pub struct PageRiders {
    unused: Mask,
    /// The number of the page's latest ride.
    ride: u32,
}

impl PageRiders {
    pub fn include_any(&self, mask: Mask) -> bool {
        self.unused & mask != 0
    }
}

pub struct Riders {
    rides: u32,
    recent_rides: u32,
    /// What each image's rides have cost beyond what they have earned.
    debts: Map<ImageId, u64>,
}

impl Riders {
    pub fn new(memory_bytes: usize) -> Riders {
        let recent_rides = memory_bytes / RECENT_SHARE / (WINDOW_BLOCKS as usize * BLOCK_BYTES);
        Riders { rides: 0, recent_rides: recent_rides.max(1) as u32, debts: Map::default() }
    }

    /// Asked once for each miss that could take these riders.
    pub fn admit(&mut self, store: &Store, image: ImageId, page: &mut PageRiders, riders: Mask) -> bool {
        if store.room_blocks() < WINDOW_BLOCKS as usize {
            let debt = self.debts.entry(image).or_default();
            *debt = debt.saturating_sub(1);
            if *debt > u64::from(self.recent_rides) * RIDE_COST {
                return false;
            }
            *debt += RIDE_COST;
        }
        let earlier = if self.is_recent(page) { page.unused } else { 0 };
        self.rides = self.rides.wrapping_add(1);
        *page = PageRiders { unused: earlier | riders, ride: self.rides };
        true
    }

    /// These blocks are wanted, and are here or on their way.
    pub fn note_use(&mut self, image: ImageId, page: &mut PageRiders, mask: Mask) {
        let used = windows(page.unused & mask);
        page.unused &= !used;
        let rides = if self.is_recent(page) { used.count_ones() / WINDOW_BLOCKS } else { 0 };
        self.debts.entry(image).and_modify(|debt| *debt = debt.saturating_sub(u64::from(rides) * USE_EARNS));
    }

    fn is_recent(&self, page: &PageRiders) -> bool {
        self.rides.wrapping_sub(page.ride) < self.recent_rides
    }
}
