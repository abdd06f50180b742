//! The memory that connections take outside the budgets: bytes received and not yet understood, and queues.
//!
//! Each connection's is small, but thousands add up. While the sum is excessive, every connection receives only what
//! it can use at once and keeps its queues short. That costs speed, and stops nobody.

const LIMIT_BYTES: usize = 4 << 20;

#[derive(Default)]
pub struct Overhead {
    bytes: usize,
}

/// One connection's part of the sum.
#[derive(Default)]
pub struct Charge {
    bytes: usize,
}

impl Overhead {
    pub fn is_excessive(&self) -> bool {
        self.bytes > LIMIT_BYTES
    }

    pub fn set(&mut self, charge: &mut Charge, bytes: usize) {
        self.bytes = self.bytes - std::mem::replace(&mut charge.bytes, bytes) + bytes;
    }
}
