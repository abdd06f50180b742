//! The content store: one copy of each block, whether dirty, mirrored or clean.

use crate::table::{Role, STORED_BLOCK_BYTES, Table};
use crate::{BLOCK_BYTES, Block, Fingerprint, Random, Residence, Time};
use std::cell::RefCell;
use std::ops::Deref;
use std::rc::Rc;

/// A handle on one host's store. The pool and the log each hold one.
#[derive(Clone)]
pub struct Store(Rc<RefCell<Table>>);

impl Store {
    pub fn new(capacity_bytes: usize) -> Store {
        Store(Rc::new(RefCell::new(Table::new(capacity_bytes))))
    }

    pub fn capacity_bytes(&self) -> usize {
        self.0.borrow().capacity_bytes
    }

    /// The block, if it is here for any reason. Does not count as a use.
    pub fn peek(&self, fingerprint: &Fingerprint) -> Option<Block> {
        if *fingerprint == Fingerprint::ZERO {
            return Some(Block::ZERO);
        }
        let table = self.0.borrow();
        table.find(fingerprint).map(|slot| table.block(slot).clone())
    }

    /// Whether the block is here goes by the key alone, and so is only a hint. A `user` is about to use it.
    pub fn touch(&self, fingerprint: &Fingerprint, user: Option<u64>) -> bool {
        let mut table = self.0.borrow_mut();
        let slot = table.find_key(fingerprint.key());
        slot.zip(user).into_iter().for_each(|(slot, user)| table.count_use(slot, user));
        slot.is_some() || *fingerprint == Fingerprint::ZERO
    }

    /// Like `peek`, and counts as a use. Uses in a row by one `user` count once: a guest that reads a block in two
    /// halves has not made it popular.
    pub fn get(&self, fingerprint: &Fingerprint, user: u64) -> Option<Block> {
        self.use_block(fingerprint, user, true)
    }

    /// Like `get`, for a user that is one search or request and no disk, and so says nothing of how widely the block is shared.
    pub fn get_for_search(&self, fingerprint: &Fingerprint, search: u64) -> Option<Block> {
        self.use_block(fingerprint, search, false)
    }

    fn use_block(&self, fingerprint: &Fingerprint, user: u64, is_reader: bool) -> Option<Block> {
        if *fingerprint == Fingerprint::ZERO {
            return Some(Block::ZERO);
        }
        let mut table = self.0.borrow_mut();
        let slot = table.find(fingerprint)?;
        table.count_use(slot, user);
        if is_reader {
            table.count_reader(slot, user);
        }
        Some(table.block(slot).clone())
    }

    /// Adds a clean block. Returns whether it has just become a primary. A primary stays one.
    pub fn insert(&self, block: &Block, role: Role) -> bool {
        !block.is_zero() && self.0.borrow_mut().insert(block, role, false)
    }

    /// Like `insert`, for a block that no read may want. Until its first use it is the first to be evicted, once it
    /// has had some time to be used.
    pub fn insert_prefetched(&self, block: &Block, role: Role) -> bool {
        !block.is_zero() && self.0.borrow_mut().insert(block, role, true)
    }

    /// Adds a cached copy that a guest is about to read. It outlasts the copies that have been read already.
    pub fn insert_awaited(&self, block: &Block) {
        if !block.is_zero() {
            self.0.borrow_mut().insert_awaited(block);
        }
    }

    /// The guest has passed this block by. If it was awaited, its probation begins.
    pub fn stop_awaiting(&self, fingerprint: &Fingerprint) {
        let mut table = self.0.borrow_mut();
        if let Some(slot) = table.find_key(fingerprint.key()) {
            table.stop_awaiting(slot);
        }
    }

    /// Makes a primary a cached copy.
    pub fn demote(&self, key: u64) {
        self.0.borrow_mut().demote(key);
    }

    /// Makes a block that one disk has no more use for the first to be evicted, unless it is pinned or others seem to
    /// have one. Until then it counts as room, and a use or an insert undoes this. Returns its role if it was given up.
    pub fn give_up(&self, key: u64) -> Option<Role> {
        self.0.borrow_mut().give_up(key)
    }

    /// Makes those of these blocks that are here *residents*, until this review has `limit` of them. Residents outlast
    /// all other clean blocks. When pins need their room, the last spare one to be named goes first.
    pub fn make_resident<'a>(
        &self,
        fingerprints: impl Iterator<Item = &'a Fingerprint>,
        residence: Residence,
        limit: usize,
    ) {
        let mut table = self.0.borrow_mut();
        for fingerprint in fingerprints {
            if let Some(slot) = table.find_key(fingerprint.key()).filter(|_| table.reviewed_residents() < limit) {
                table.make_resident(slot, residence);
            }
        }
    }

    /// Begins a *review*, which names again the residents that are to stay so.
    pub fn review_residents(&self) {
        self.0.borrow_mut().review_residents();
    }

    /// Makes up to `most` residents that this review hasn't named ordinary blocks. Returns whether more may be left.
    pub fn retire_residents(&self, most: usize) -> bool {
        let mut table = self.0.borrow_mut();
        (0..most).all(|_| table.retire_resident())
    }

    /// Makes up to `most` of the last spare residents ordinary blocks, while there are more than `limit` residents.
    pub fn retire_spare_residents(&self, limit: usize, most: usize) {
        let mut table = self.0.borrow_mut();
        (0..table.resident_blocks().saturating_sub(limit).min(most)).all(|_| table.retire_spare_resident());
    }

    /// Those that aren't pinned.
    pub fn resident_blocks(&self) -> usize {
        self.0.borrow().resident_blocks()
    }

    /// How often spare residents have been used so far, counted as in [`Store::get`].
    pub fn resident_uses(&self) -> u64 {
        self.0.borrow().resident_uses
    }

    /// The part of those that this review has named.
    pub fn reviewed_residents(&self) -> usize {
        self.0.borrow().reviewed_residents()
    }

    /// How many residents there is room for beside the pins.
    pub fn resident_limit_blocks(&self) -> usize {
        self.0.borrow().resident_limit_blocks()
    }

    /// Brings these blocks' entries into the processor's cache, for look-ups that are about to follow.
    pub fn warm<'a>(&self, fingerprints: impl Iterator<Item = &'a Fingerprint>) {
        self.0.borrow().warm(fingerprints);
    }

    /// The primaries that were evicted since the last call. Whoever inserts primaries must keep calling this.
    pub fn take_evicted(&self) -> Vec<Block> {
        std::mem::take(&mut self.0.borrow_mut().evicted)
    }

    /// Like `take_evicted`, for the keys of primaries that had been given up. Those are not among the evicted.
    pub fn take_discarded(&self) -> Vec<u64> {
        std::mem::take(&mut self.0.borrow_mut().discarded)
    }

    /// Like `peek`, for a block that is kept outside until [`Store::take_recalled`] gives its slot.
    pub fn lend(&self, fingerprint: &Fingerprint) -> Option<(u32, Block)> {
        let mut table = self.0.borrow_mut();
        table.find(fingerprint).map(|slot| (slot, table.lend(slot)))
    }

    /// The slots whose lent blocks have left the store since the last call.
    pub fn take_recalled(&self) -> Vec<u32> {
        std::mem::take(&mut self.0.borrow_mut().recalled)
    }

    /// Walks the store in steps: the keys of the primaries in `count` slots from `start`. `None` is the end.
    pub fn primary_keys(&self, start: usize, count: usize) -> Option<Vec<u64>> {
        self.0.borrow().primary_keys(start, count)
    }

    /// Holds the block until the pin is dropped. Never fails: clean blocks make way, and the log limits its pins.
    pub fn pin(&self, block: Block) -> Pinned {
        if block.is_zero() {
            return Pinned { block, slot: 0, store: self.clone() };
        }
        let mut table = self.0.borrow_mut();
        let slot = table.find_or_add(&block);
        table.pin(slot);
        Pinned { block: table.block(slot).clone(), slot, store: self.clone() }
    }

    /// Whether the block is here, and a disk other than this one has read it. One in 31 goes unnoticed.
    pub fn has_other_reader(&self, fingerprint: &Fingerprint, reader: u64) -> bool {
        let table = self.0.borrow();
        table.find(fingerprint).is_some_and(|slot| table.has_other_reader(slot, reader))
    }

    pub fn is_pinned(&self, fingerprint: &Fingerprint) -> bool {
        self.0.borrow().is_pinned(fingerprint)
    }

    /// The memory taken by distinct pinned blocks.
    pub fn pinned_bytes(&self) -> usize {
        self.0.borrow().pinned * BLOCK_BYTES
    }

    /// The content held in this role, and not pinned.
    pub fn clean_bytes(&self, role: Role) -> usize {
        self.0.borrow().clean_or_given_up(role) * BLOCK_BYTES
    }

    /// How many disks, on average, have read or hold each block that is here. It errs low, and beyond 31 readers of
    /// one block sees no more.
    pub fn dedup_ratio(&self) -> f64 {
        self.0.borrow().dedup_ratio()
    }

    /// The memory of primaries that have been used more than once, from this many slots drawn at random.
    pub fn estimate_popular_bytes(&self, samples: usize, random: &mut Random) -> usize {
        self.0.borrow().estimate_popular(samples, random) * STORED_BLOCK_BYTES
    }

    /// All that counts against the capacity.
    pub fn used_bytes(&self) -> usize {
        self.0.borrow().used_bytes()
    }

    /// How many more primaries would fit before one is evicted that has not been given up.
    pub fn room_blocks(&self) -> usize {
        self.0.borrow().room_blocks()
    }

    /// The part of that room which dirty data has not needed for a minute or two.
    pub fn lasting_room_blocks(&self) -> usize {
        self.0.borrow().lasting_room_blocks()
    }

    /// How many new copies can come in before one that has not been used is evicted.
    pub fn copy_probation_blocks(&self) -> usize {
        self.0.borrow().copy_probation_blocks()
    }

    /// How many copies can be awaited before the oldest of them is evicted.
    pub fn awaited_room_blocks(&self) -> usize {
        self.0.borrow().awaited_room_blocks()
    }

    /// Eviction goes by the minute.
    pub fn set_time(&self, now: Time) {
        self.0.borrow_mut().set_minute((now.since(Time::default()).as_secs() / 60) as u16);
    }

    /// Says how much the log's own tables take now, so that clean blocks make way for them too.
    pub fn set_log_overhead_bytes(&self, bytes: usize) {
        let mut table = self.0.borrow_mut();
        table.log_overhead_bytes = bytes;
        table.make_way();
    }

    /// The same for the pool's maps and directory.
    pub fn set_pool_overhead_bytes(&self, bytes: usize) {
        let mut table = self.0.borrow_mut();
        table.pool_overhead_bytes = bytes;
        table.make_way();
    }

    /// The same for what the process takes beyond all that is counted.
    pub fn set_withheld_bytes(&self, bytes: usize) {
        let mut table = self.0.borrow_mut();
        table.withheld_bytes = bytes;
        table.make_way();
    }
}

/// A block that can't be evicted.
pub struct Pinned {
    block: Block,
    slot: u32,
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
        if !self.block.is_zero() {
            self.store.0.borrow_mut().pin(self.slot);
        }
        Pinned { block: self.block.clone(), slot: self.slot, store: self.store.clone() }
    }
}

impl Drop for Pinned {
    fn drop(&mut self) {
        if !self.block.is_zero() {
            self.store.0.borrow_mut().unpin(self.slot);
        }
    }
}
