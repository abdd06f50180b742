//! When dirty data goes to the array, and how fast.

pub mod contention;
pub mod pacer;
pub mod renewal;
pub mod urgency;
