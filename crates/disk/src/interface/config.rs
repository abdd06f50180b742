//! How a host's disks are set up.

use blockpool_block::Incarnation;
use std::time::Duration;

/// Half of the 10 s that a power cut may cost. The rest is for the array.
pub const USUAL_LOG_INTERVAL: Duration = Duration::from_secs(5);
/// A batch that takes longer to reach the array is late.
pub(crate) const TIME_TO_LOG: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// N: how many peers mirror each disk. At most [`crate::MAX_REPLICAS`].
    pub replicas: usize,
    /// A batch is cut within this time of a commit. It bounds what the loss of every host costs.
    pub log_interval: Duration,
    /// As in a VM that is paused. A lease may then seem to last when it has long run out, so no read rests on one alone.
    pub clock_may_stop: bool,
    /// Epochs' nonces are drawn from it, so no two runs of any hosts may share one.
    pub seed: u64,
    /// How many epochs' numbers a reopen leaves out. All hosts agree on it, and each recovery of etcd draws it anew (D16).
    pub reopen_skip: u16,
    /// The time since 1970 at the start. Hosts use it only to hold their latency probes at the same moment.
    pub time_of_day: Duration,
    pub store: blockpool_store::Settings,
}
