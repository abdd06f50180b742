//! Writes dirty blocks to the array (R6), through a session that can be fenced (R12), and then drops them from the log.

pub mod array_access;
pub mod extents;
pub mod passes;
pub mod session;
pub mod truncation;
