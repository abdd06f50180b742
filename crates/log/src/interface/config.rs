//! How a host's log is set up.

use blockpool_block::Incarnation;
use std::time::Duration;

/// A batch for each of 4,000 quiet disks this often takes 1,600 ops a second.
pub const USUAL_REDO_INTERVAL: Duration = Duration::from_secs(5);

/// An append has a bit for each peer that it awaits, and a mask of all 64 would overflow.
pub const MAX_REPLICAS: usize = 63;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// N: how many peers mirror each disk.
    pub replicas: usize,
    /// A batch is cut within this time of a commit (R14). It bounds what the loss of every host costs.
    pub redo_interval: Duration,
    pub seed: u64,
    /// The time since 1970 when the log starts. Hosts use it only to hold their latency probes at the same moment.
    pub time_of_day: Duration,
}
