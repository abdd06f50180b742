//! What hosts measure of their guests' waits, and how a report sums that up (journal/morning-report.md). No I/O.
//!
//! Each connection has a [`Tap`] on its export's [`Meter`]. The difference of two readings is a [`Usage`]. A host keeps
//! a [`Boot`] for each attachment and a [`Period`] for each ten seconds, and answers a report with their [`Digest`].

mod digest;
mod latencies;
mod meter;
mod records;
mod stopwatch;
mod traffic;
mod usage;
mod waits;

pub use blockpool_disk::Cause;
pub use digest::{Digest, SLOWEST_BOOTS, Span};
pub use latencies::Latencies;
pub use meter::{Meter, Op, Tap, ops_of};
pub use records::{BOOT_LASTS, Boot, KEPT_FOR, PERIOD, Period, Stage, UnixMillis};
pub use traffic::{ExportTraffic, Reads, Tally, Traffic};
pub use usage::Usage;
pub use waits::Waits;
