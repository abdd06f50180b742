//! `blockpool host`: drives one host's state machines with real sockets and clocks.

use crate::config::{Config, HostConfig};

/// Runs until the host has left the cluster.
pub fn run(_config: &Config, _host: &HostConfig) -> anyhow::Result<()> {
    anyhow::bail!("the daemon is not built yet")
}
