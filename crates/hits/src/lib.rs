//! The map from which any thread answers cache hits, without the driver (S17).
//!
//! The core decides what may be read, and until when. This crate only carries that decision to other threads, and takes
//! it back. The driver's thread is the one writer.
//!
//! | type | held by | stands for |
//! |---|---|---|
//! | [`Publisher`] | the host | the map, and its images' blocks |
//! | [`Publication`] | a disk's owner | one disk's blocks and lease. Dropping it withdraws them all |
//! | [`Subscription`] | a connection in the core | that connection's right to read. Dropping it ends that |
//! | [`HitReader`] | a front end | the other end of a subscription |
//!
//! The map may forget anything at any time, since a miss only sends a read to the driver. It holds no block that the
//! content store has evicted. Each of the map's locks is held only to copy a few words.

mod lazy;
mod publisher;
mod reader;
mod rows;
mod shelf;
mod terms;
#[cfg(test)]
mod tests;
mod unwritten;

pub use publisher::{Publication, Publisher, Subscription};
pub use reader::HitReader;

/// In this crate's tests, shuttle schedules the threads at each use of these.
#[cfg(test)]
use shuttle::sync;
#[cfg(not(test))]
use std::sync;

const UNPOISONED: &str = "nothing panics under this lock";
