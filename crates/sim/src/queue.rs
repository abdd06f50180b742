//! Simulated time, and things that are due in it.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

/// True time, which no host knows.
pub type Nanos = u64;

pub const MICROSECOND: Nanos = 1_000;
pub const MILLISECOND: Nanos = 1_000_000;
pub const SECOND: Nanos = 1_000_000_000;

/// Gives events back in order of time, and those of one instant in the order they were pushed.
pub struct Queue<T> {
    order: BinaryHeap<Reverse<(Nanos, u64, usize)>>,
    slots: Vec<Option<T>>,
    free_slots: Vec<usize>,
    pushed: u64,
}

impl<T> Queue<T> {
    pub fn new() -> Queue<T> {
        Queue { order: BinaryHeap::new(), slots: Vec::new(), free_slots: Vec::new(), pushed: 0 }
    }

    pub fn push(&mut self, at: Nanos, event: T) {
        let slot = self.free_slots.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() - 1
        });
        self.slots[slot] = Some(event);
        self.pushed += 1;
        self.order.push(Reverse((at, self.pushed, slot)));
    }

    pub fn next_time(&self) -> Nanos {
        self.order.peek().map_or(Nanos::MAX, |Reverse((at, ..))| *at)
    }

    pub fn pop(&mut self) -> Option<T> {
        let Reverse((_, _, slot)) = self.order.pop()?;
        self.free_slots.push(slot);
        self.slots[slot].take()
    }
}
