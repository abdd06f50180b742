//! Boot traces as data: their steps, how several boots merge into one trace, and their format on the array.
//!
//! A trace is only a hint. `prefetch` records, keeps and follows traces, and the operator's commands read and write them.

mod file;
mod merge;
mod step;

pub use file::{Header, SLOTS, Unusable, decode, encode, slot_start};
pub use merge::merge;
pub(crate) use step::by_page;
pub use step::{BOOTS, Boot, MAX_STEPS, Step};
