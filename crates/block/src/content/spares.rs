//! The memory of dropped blocks, kept for new ones.
//!
//! A full cache drops a block for each new one. Passed through the allocator, their places would be cut up for smaller
//! things, and the heap would outgrow what it holds. And one thread makes the blocks that another drops, so spares
//! move between threads, in batches.

use super::Hashed;
use std::cell::RefCell;
use std::mem::MaybeUninit;
use std::sync::{Arc, Mutex, MutexGuard};

const BATCH: usize = 64;
const MOST_BATCHES: usize = 24;
const STOCKED_BATCHES: usize = 8;

/// A new one is left unwritten. To clear it would cost the driver as much as to fill it.
type Spare = Arc<MaybeUninit<Hashed>>;
type Batch = Vec<Spare>;

static SHARED: Mutex<Vec<Batch>> = Mutex::new(Vec::new());

thread_local! {
    static OWN: RefCell<Batch> = const { RefCell::new(Vec::new()) };
    static RESERVED: RefCell<Vec<Batch>> = const { RefCell::new(Vec::new()) };
}

fn shared() -> MutexGuard<'static, Vec<Batch>> {
    SHARED.lock().expect("nothing panics under this lock")
}

pub(super) fn take() -> Option<Spare> {
    OWN.with_borrow_mut(|own| {
        if own.is_empty() {
            *own = RESERVED.with_borrow_mut(Vec::pop).or_else(|| shared().pop())?;
        }
        own.pop()
    })
}

pub(super) fn put(content: Arc<Hashed>) {
    // SAFETY: the two types have the same layout, and neither has anything to drop.
    let spare: Spare = unsafe { Arc::from_raw(Arc::into_raw(content).cast()) };
    // The list is gone if the thread is ending.
    let _ = OWN.try_with(|own| {
        let mut own = own.borrow_mut();
        own.push(spare);
        if own.len() == 2 * BATCH {
            let (batch, mut shared) = (own.split_off(BATCH), shared());
            if shared.len() < MOST_BATCHES {
                shared.push(batch);
            }
        }
    });
}

/// Allocates on this thread for the blocks that others will make. What they allocated themselves would lie in arenas
/// of their own, and be of no use to this thread's tables once it was freed.
pub fn stock_spares() {
    while shared().len() < STOCKED_BATCHES {
        let batch = (0..BATCH).map(|_| Arc::new_uninit()).collect();
        shared().push(batch);
    }
}

/// Sets stocked spares aside, so that this thread can make so many blocks whatever others take. Says whether there
/// were enough.
pub fn reserve_spares(blocks: usize) -> bool {
    RESERVED.with_borrow_mut(|reserved| {
        let lacking = blocks.div_ceil(BATCH).saturating_sub(reserved.len());
        reserved.extend((0..lacking).map_while(|_| shared().pop()));
        reserved.len() * BATCH >= blocks
    })
}
