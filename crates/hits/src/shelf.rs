//! The content store's blocks that other threads may take, by the store's slot numbers.
//!
//! Rows hold tickets and not blocks, so evicting a block frees it at once, however many addresses have its content.

use crate::UNPOISONED;
use crate::lazy::LazyArray;
use crate::sync::Mutex;
use blockpool_block::{Block, planted};

/// Enough for a store of 256 GiB. Later slots are not shared.
const SLOT_BITS: u32 = 26;

/// Stands for one content for ever: a slot, and how many blocks that has had.
pub type Ticket = u64;
/// No slot's first block has one of these two.
pub const NO_TICKET: Ticket = 0;
pub const ZEROS_TICKET: Ticket = 1;

struct Place {
    /// The last that was given out.
    ticket: Ticket,
    /// Zeros while the place is empty.
    block: Block,
}

impl Default for Place {
    fn default() -> Place {
        Place { ticket: NO_TICKET, block: Block::ZERO }
    }
}

pub struct Shelf(LazyArray<Mutex<Place>>);

impl Shelf {
    pub fn new(slots: usize) -> Shelf {
        Shelf(LazyArray::new(slots.min(1 << SLOT_BITS)))
    }

    pub fn bytes(&self) -> usize {
        self.0.bytes()
    }

    /// None if the slot has used up its tickets.
    pub fn put(&self, slot: u32, block: Block) -> Option<Ticket> {
        let mut place = self.0.get_or_make(slot as usize)?.lock().expect(UNPOISONED);
        if place.block != block {
            let step = if planted!(TicketOutlivesBlock) && place.ticket != NO_TICKET { 0 } else { 1 << SLOT_BITS };
            *place = Place { ticket: (place.ticket | u64::from(slot)).checked_add(step)?, block };
        }
        Some(place.ticket)
    }

    pub fn clear(&self, slot: u32) {
        if let Some(place) = self.0.get(slot as usize) {
            place.lock().expect(UNPOISONED).block = Block::ZERO;
        }
    }

    pub fn get(&self, ticket: Ticket) -> Option<Block> {
        match ticket {
            NO_TICKET => None,
            ZEROS_TICKET => Some(Block::ZERO),
            _ => {
                let place = self.0.get((ticket % (1 << SLOT_BITS)) as usize)?.lock().expect(UNPOISONED);
                (place.ticket == ticket && !place.block.is_zero()).then(|| place.block.clone())
            }
        }
    }
}
