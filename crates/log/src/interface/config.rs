//! How a host's log is set up.

use super::agent::FenceAgent;
use blockpool_block::Incarnation;
use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Config {
    pub me: Incarnation,
    /// N: how many peers mirror each disk.
    pub replicas: usize,
    pub fence_agent: Option<FenceAgent>,
    pub seed: u64,
    /// The time since 1970 when the log starts. Hosts use it only to hold their latency probes at the same moment.
    pub time_of_day: Duration,
}
