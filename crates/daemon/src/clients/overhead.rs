//! The memory that connections take outside the budgets: bytes received and not yet understood, and queues.
//!
//! Each connection's is small, but thousands add up. While the sum is excessive, every connection receives only what
//! it can use at once and keeps its queues short. That costs speed, and stops nobody.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// As much as the host's buffers, within these bounds.
const LIMIT_BYTES: RangeInclusive<usize> = 4 << 20..=8 << 20;

/// Clones share one sum.
#[derive(Clone)]
pub struct Overhead {
    bytes: Arc<AtomicUsize>,
    limit_bytes: usize,
}

/// One connection's part of the sum.
#[derive(Default)]
pub struct Charge {
    bytes: usize,
}

impl Overhead {
    pub fn new(buffer_bytes: usize) -> Overhead {
        Overhead { bytes: Arc::default(), limit_bytes: buffer_bytes.clamp(*LIMIT_BYTES.start(), *LIMIT_BYTES.end()) }
    }

    pub fn is_excessive(&self) -> bool {
        self.bytes.load(Relaxed) > self.limit_bytes
    }

    pub fn set(&mut self, charge: &mut Charge, bytes: usize) {
        let before = std::mem::replace(&mut charge.bytes, bytes);
        if before != bytes {
            self.bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
    }
}
