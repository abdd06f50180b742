//! Counts the memory that logs take, without anyone having to remember to give it back.

use crate::safety::contents::entries::ENTRY_BYTES;
use blockpool_block::{BLOCK_BYTES, Block};
use std::cell::Cell;
use std::rc::Rc;

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct LogSize {
    pub entries: usize,
    /// The entries that are not zeros.
    pub blocks: usize,
}

impl LogSize {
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

    pub fn plus(self, other: LogSize) -> LogSize {
        LogSize { entries: self.entries + other.entries, blocks: self.blocks + other.blocks }
    }

    fn minus(self, other: LogSize) -> LogSize {
        LogSize { entries: self.entries - other.entries, blocks: self.blocks - other.blocks }
    }

    pub fn of(block: &Block) -> LogSize {
        LogSize { entries: 1, blocks: usize::from(!block.is_zero()) }
    }
}

/// The sum of some charges.
#[derive(Clone, Default)]
pub(crate) struct Usage(Rc<Cell<LogSize>>);

impl Usage {
    pub fn size(&self) -> LogSize {
        self.0.get()
    }

    pub fn charge(&self) -> Charge {
        Charge { size: LogSize::default(), usage: self.clone() }
    }
}

/// One log's part of a tally, for as long as it lives.
pub(crate) struct Charge {
    size: LogSize,
    usage: Usage,
}

impl Charge {
    pub fn size(&self) -> LogSize {
        self.size
    }

    pub fn add(&mut self, size: LogSize) {
        self.size = self.size.plus(size);
        self.usage.0.set(self.usage.size().plus(size));
    }

    pub fn remove(&mut self, size: LogSize) {
        self.size = self.size.minus(size);
        self.usage.0.set(self.usage.size().minus(size));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.remove(self.size);
    }
}
