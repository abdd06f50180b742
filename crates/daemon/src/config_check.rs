//! What would keep a daemon from starting with a configuration, as far as this machine alone can tell.

use super::{fence_agent, machine_memory};
use anyhow::{Context, Result, ensure};
use blockpool_config::{Config, HostConfig};
use std::net::UdpSocket;
use std::os::unix::fs::FileTypeExt;
use std::path::Path;

/// It may run beside a daemon, so it takes none of that one's ports or locks.
pub fn check_config(config: &Config) -> Result<()> {
    let credentials = config.credentials()?;
    credentials.client()?;
    let Some(host) = &config.host else { return Ok(()) };
    credentials.cluster_server()?;
    if host.nbd_listen.is_some_and(|address| !address.ip().is_loopback()) {
        credentials.nbd_server()?;
    }
    machine_memory::check(host.memory)?;
    fence_agent::configured(config.array.fence())?;
    check_addresses(host)?;
    check_socket(&host.nbd_socket).context("check host.nbd_socket")
}

fn check_addresses(host: &HostConfig) -> Result<()> {
    let settings =
        [("listen", Some(host.listen)), ("nbd_listen", host.nbd_listen), ("metrics_listen", host.metrics_listen)];
    let settings = Vec::from_iter(settings.into_iter().filter_map(|(setting, address)| Some((setting, address?))));
    for (place, (setting, address)) in settings.iter().enumerate() {
        UdpSocket::bind((address.ip(), 0))
            .with_context(|| format!("can't listen on {address}; check host.{setting}"))?;
        for (other, taken) in &settings[..place] {
            let overlaps = taken.ip() == address.ip() || taken.ip().is_unspecified() || address.ip().is_unspecified();
            let is_same_port = taken.port() == address.port() && address.port() != 0;
            ensure!(!(overlaps && is_same_port), "host.{setting} and host.{other} have the same port; change one");
        }
    }
    Ok(())
}

fn check_socket(path: &Path) -> Result<()> {
    socket2::SockAddr::unix(path)?;
    let is_free = path.symlink_metadata().map_or(true, |existing| existing.file_type().is_socket());
    ensure!(is_free, "{} exists and is not a socket", path.display());
    Ok(())
}
