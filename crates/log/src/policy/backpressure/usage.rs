//! Counts the memory that logs take. A log's share is given back by itself when the log is dropped.

use blockpool_block::{BLOCK_BYTES, Block};
use std::cell::Cell;
use std::rc::Rc;

/// What an entry costs in tables, besides its block.
pub(crate) const ENTRY_BYTES: usize = 192;
pub(crate) const FULL_ENTRY_BYTES: usize = ENTRY_BYTES + BLOCK_BYTES;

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

/// The total size of a group of logs.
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

/// One log's part of a [`Usage`], for as long as the log lives.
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

    pub fn set(&mut self, size: LogSize) {
        self.remove(self.size);
        self.add(size);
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
