//! `blockpool etcd reset`.

use super::services;
use anyhow::{Context, Result, ensure};
use blockpool_cluster::etcd::{VOTERS, cluster_id_at};
use blockpool_config::{Config, Managed, Seat};
use std::net::{IpAddr, TcpStream};
use std::time::Duration;

/// Allows for a lost packet.
const ANSWERS_WITHIN: Duration = Duration::from_secs(3);

/// Only the seat changes here. The service sets the old data aside when it takes its new one.
pub async fn reset(config: &Config, first: IpAddr) -> Result<()> {
    let managed = config.etcd.managed.as_ref().context("this site runs an etcd of its own; see docs/own-etcd.md")?;
    let (lock, is_first) = (managed.lock_seat()?, first == managed.as_moved()?.address);
    if is_first {
        // Members that are only electing a leader would go on as a second etcd, so none may run at all.
        for member in managed.endpoints().iter().flatten().filter_map(|url| Managed::port_of(url)) {
            ensure!(
                TcpStream::connect_timeout(&member, ANSWERS_WITHIN).is_err(),
                "etcd still runs at {member}; if it is lost, first stop blockpool-etcd on every host, and otherwise give \
                 another host's address with --first"
            );
        }
    } else if let Ok(Seat::Learning { cluster_id, .. } | Seat::Voting { cluster_id, .. }) = managed.seat()
        && managed.endpoints().is_ok_and(|voters| voters.len() < VOTERS)
        && cluster_id_at(&Managed::client_url_at(first), &config.credentials()?).await == Some(cluster_id)
    {
        // A learner gets its vote before it can note that.
        eprintln!("blockpool: this host keeps its data, since the etcd at {first} has no quorum without it");
        drop(lock);
        return services::start(services::ETCD);
    }
    managed.set_endpoints(&[Managed::client_url_at(first)])?;
    managed.set_seat(&if is_first { Seat::Founding { token: rand::random() } } else { Seat::None })?;
    drop(lock);
    services::start(services::ETCD)?;
    // The others take their seats once `blockpool recover` has named them.
    if is_first { services::wait_for_seat(managed).await } else { Ok(()) }
}
