//! Counts the memory that logs take, without anyone having to remember to give it back.

use crate::entries::ENTRY_BYTES;
use blockpool_block::{BLOCK_BYTES, Block};
use std::cell::Cell;
use std::rc::Rc;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Size {
    pub entries: usize,
    /// The entries that are not zeros.
    pub blocks: usize,
}

impl Size {
    /// Before deduplication.
    pub fn bytes(self) -> usize {
        self.blocks * BLOCK_BYTES + self.overhead_bytes()
    }

    pub fn zeros(self) -> usize {
        self.entries - self.blocks
    }

    pub fn overhead_bytes(self) -> usize {
        self.entries * ENTRY_BYTES
    }

    pub fn plus(self, other: Size) -> Size {
        Size { entries: self.entries + other.entries, blocks: self.blocks + other.blocks }
    }

    fn minus(self, other: Size) -> Size {
        Size { entries: self.entries - other.entries, blocks: self.blocks - other.blocks }
    }

    pub fn of(block: &Block) -> Size {
        Size { entries: 1, blocks: usize::from(!block.is_zero()) }
    }
}

/// The sum of some charges.
#[derive(Clone, Default)]
pub(crate) struct Tally(Rc<Cell<Size>>);

impl Tally {
    pub fn size(&self) -> Size {
        self.0.get()
    }

    pub fn charge(&self) -> Charge {
        Charge { size: Size::default(), tally: self.clone() }
    }
}

/// One log's part of a tally, for as long as it lives.
pub(crate) struct Charge {
    size: Size,
    tally: Tally,
}

impl Charge {
    pub fn size(&self) -> Size {
        self.size
    }

    pub fn add(&mut self, size: Size) {
        self.size = self.size.plus(size);
        self.tally.0.set(self.tally.size().plus(size));
    }

    pub fn remove(&mut self, size: Size) {
        self.size = self.size.minus(size);
        self.tally.0.set(self.tally.size().minus(size));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.remove(self.size);
    }
}
