//! Boot traces as data: their steps, how several boots merge into one trace, and their format on the array.
//!
//! A trace is only a hint. `prefetch` records, keeps and follows traces, and the operator's commands read and write them.

mod disk_boots;
mod file;
mod merge;
mod recognise;
mod step;
mod translate;

pub use disk_boots::{DiskBoot, DiskBoots, LONGEST_BOOT};
pub use file::{Header, SLOTS, Unusable, decode, encode, slot_start};
pub use merge::merge;
pub use recognise::{LEAST_BOOT_BYTES, is_boot, is_kept_resident, is_probe};
pub(crate) use step::by_page;
pub use step::{BOOTS, Boot, MAX_STEPS, Step};
pub use translate::{Places, blocks_to_follow, translate};
