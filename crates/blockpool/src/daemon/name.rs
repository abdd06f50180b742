//! Keeps a second daemon from taking a host's name, which would end that host's membership.
//!
//! Silence can't tell a dead host from one that is paused or cut off. So a name stays with its address until the
//! operator forgets the host, and a daemon that holds that address knows that the one before it has ended.

use crate::config::HostConfig;
use anyhow::{Result, bail, ensure};
use blockpool_cluster::etcd::HostEntry;
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Credentials;
use std::io::ErrorKind;
use tokio::net::TcpListener;

/// `port` is this daemon's own, bound and not yet served.
pub async fn check_is_free(last: &HostEntry, host: &HostConfig, port: &TcpListener, tls: &Credentials) -> Result<()> {
    let (name, address) = (&host.name, last.address);
    if last.retired || address == host.listen {
        return Ok(());
    }
    ensure!(
        address == host.advertised(),
        "the name {name} belongs to the host at {address}; choose another host.name, or if this is that host at a new \
         address, run `blockpool forget {name}` first"
    );
    // A copied configuration may advertise another machine's address. If the call comes here, it is hung up on.
    let hang_up = async { while port.accept().await.is_ok() {} };
    let called = tokio::select! {
        called = HostClient::connect(address, tls) => called,
        () = hang_up => bail!("can't accept connections on {}", host.listen),
    };
    match called.map_err(|error| error.kind()) {
        Err(
            ErrorKind::ConnectionRefused
            | ErrorKind::ConnectionReset
            | ErrorKind::UnexpectedEof
            | ErrorKind::BrokenPipe,
        ) => Ok(()),
        Ok(_) => bail!("{name} is already running at {address}; give this host its own host.name and host.advertise"),
        Err(kind) => bail!(
            "{address} doesn't lead to this daemon ({kind}), so {name} may still run there; check host.name and \
             host.advertise"
        ),
    }
}
