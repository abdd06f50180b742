//! The code that decides when, where and how fast. A mistake here costs time, but never a right answer.

pub mod backpressure;
pub mod idleness;
pub mod members;
pub mod pacing;
pub mod read_widening;
pub mod takeover_trigger;
