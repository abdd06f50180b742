//! Slow work that runs beside the writer's appends.
//!
//! A job reads the layers of one checkpoint that counts, and writes new files. Its result is an edit of that
//! checkpoint's layers, which stay at the bottom of the stack until it is committed. All that was written meanwhile
//! lies above the edit, and so wins over it.

mod budget;
mod clean;
mod compare;
mod edit;
mod fingerprint;
mod home;
mod job;
mod progress;
mod samples;

pub(crate) use clean::is_due as is_cleaning_due;
pub use compare::{confirm, confirm_whole_volume, needs_checkpoint};
pub(crate) use edit::merge;
pub(crate) use job::Ticket;
pub use job::{Chore, Job, Prepared};
pub(crate) use progress::Progress;
