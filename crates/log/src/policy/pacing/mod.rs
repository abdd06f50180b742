//! When dirty data goes to the array, and how fast.

pub mod contention;
mod hurry;
pub mod pacer;
pub mod renewal;
mod slowdown;
pub mod urgency;
