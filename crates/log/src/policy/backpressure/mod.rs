//! How much memory logs may take, and which writers wait when it runs short.

pub mod admission;
pub mod credit;
mod debt;
pub mod inheritance;
pub mod limits;
pub mod memory;
pub mod memory_split;
pub mod throttle;
pub mod usage;
