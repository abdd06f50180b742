//! The content store: one copy of each block, whether dirty, mirrored or clean.

use crate::{BLOCK_BYTES, Block, Fingerprint, Map};
use std::cell::RefCell;
use std::ops::Deref;
use std::rc::Rc;

/// A handle on one host's store. The pool and the log each hold one.
#[derive(Clone)]
pub struct Store(Rc<RefCell<Inner>>);

struct Inner {
    capacity_bytes: usize,
    log_overhead_bytes: usize,
    pinned: Map<Fingerprint, (Block, usize)>,
}

impl Store {
    pub fn new(capacity_bytes: usize) -> Store {
        Store(Rc::new(RefCell::new(Inner { capacity_bytes, log_overhead_bytes: 0, pinned: Map::default() })))
    }

    pub fn capacity_bytes(&self) -> usize {
        self.0.borrow().capacity_bytes
    }

    /// The block, if it is here for any reason. Does not count as a use.
    pub fn peek(&self, fingerprint: &Fingerprint) -> Option<Block> {
        if *fingerprint == Fingerprint::ZERO {
            return Some(Block::ZERO);
        }
        self.0.borrow().pinned.get(fingerprint).map(|(block, _)| block.clone())
    }

    /// Holds the block until the pin is dropped. Never fails: clean blocks make way, and the log limits its pins.
    pub fn pin(&self, block: Block) -> Pinned {
        let mut inner = self.0.borrow_mut();
        let (block, pins) = inner.pinned.entry(block.fingerprint()).or_insert((block, 0));
        *pins += 1;
        Pinned { block: block.clone(), store: self.clone() }
    }

    /// The memory taken by distinct pinned blocks.
    pub fn pinned_bytes(&self) -> usize {
        self.0.borrow().pinned.len() * BLOCK_BYTES
    }

    /// Says how much the log's own tables take now, so that clean blocks make way for them too.
    pub fn set_log_overhead_bytes(&self, bytes: usize) {
        self.0.borrow_mut().log_overhead_bytes = bytes;
    }
}

/// A block that can't be evicted.
pub struct Pinned {
    block: Block,
    store: Store,
}

impl Deref for Pinned {
    type Target = Block;

    fn deref(&self) -> &Block {
        &self.block
    }
}

impl Clone for Pinned {
    fn clone(&self) -> Pinned {
        self.store.pin(self.block.clone())
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        let mut inner = self.store.0.borrow_mut();
        let fingerprint = self.block.fingerprint();
        let (_, pins) = inner.pinned.get_mut(&fingerprint).expect("a pinned block is in the store");
        *pins -= 1;
        if *pins == 0 {
            inner.pinned.remove(&fingerprint);
        }
    }
}
