//! `blockpool etcd reset`.

use super::services;
use anyhow::{Context, Result, ensure};
use blockpool_cluster::etcd::Quorum;
use blockpool_config::{Config, Managed, Seat};
use std::net::IpAddr;

/// Only the seat changes here. The service sets the old data aside when it takes its new one.
pub async fn reset(config: &Config, first: IpAddr) -> Result<()> {
    let managed = config.etcd.managed.as_ref().context("this site runs an etcd of its own; see docs/own-etcd.md")?;
    let (lock, is_first) = (managed.lock_seat()?, first == managed.address);
    if is_first && let Ok(endpoints) = managed.endpoints() {
        ensure!(
            Quorum::new(endpoints, &config.credentials()?).census(&config.host()?.name, None).await.is_err(),
            "etcd works without this host, so it is not lost; to join it again, give another host's address with --first"
        );
    }
    managed.set_endpoints(&[Managed::client_url_at(first)])?;
    managed.set_seat(&if is_first { Seat::Founding { token: rand::random() } } else { Seat::None })?;
    drop(lock);
    services::start(services::ETCD)?;
    // The others take their seats once `blockpool recover` has named them.
    if is_first { services::wait_for_seat(managed).await } else { Ok(()) }
}
