//! Keeps a daemon that starts from ending other hosts' membership, by taking a name or by changing N.
//!
//! Silence can't tell a dead host from one that is paused or cut off. So a name stays with its address until the
//! operator forgets the host, and a daemon that holds that address knows that the one before it has ended.

use anyhow::{Result, bail, ensure};
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError, HostEntry, host_id};
use blockpool_cluster::links::HostClient;
use blockpool_cluster::tls::Credentials;
use blockpool_config::HostConfig;
use std::io::ErrorKind;
use std::net::{SocketAddr, UdpSocket};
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
         address, run `blockpool forget {name} --keep-certificate` first"
    );
    // A copied configuration may advertise another machine's address. If the call comes here, it is hung up on.
    // A refusal proves nothing, since it may come from a firewall or from a port forward that is down.
    let (called, has_arrived) = hanging_up(port, HostClient::connect(address, tls)).await?;
    match called.map_err(|error| error.kind()) {
        Err(kind) if has_arrived && is_hang_up(kind) => Ok(()),
        Ok(_) => bail!("{name} is already running at {address}; give this host its own host.name and host.advertise"),
        Err(kind) => bail!(
            "{address} doesn't lead to this daemon ({kind}), so {name} may still run there; check host.name, \
             host.advertise and whatever forwards that address"
        ),
    }
}

/// For a name that etcd doesn't know. Attachments may still have its number for a host that an earlier etcd knew.
pub async fn check_number_is_own(notices: &Notices, name: &str) -> Result<()> {
    let rival = notices.names_of(host_id(name)).await?.into_iter().find(|other| other != name);
    rival.map_or(Ok(()), |rival| Err(EtcdError::SameNumber(rival).into()))
}

/// Whether calls to the advertised address reach the daemon only through something else, such as a container's port.
pub fn is_forwarded(listen: SocketAddr, advertised: SocketAddr) -> bool {
    let is_own = || UdpSocket::bind((advertised.ip(), 0)).is_ok();
    listen != advertised && !(listen.ip().is_unspecified() && listen.port() == advertised.port() && is_own())
}

/// One host's setting may be a mistake, and a host that is paused or cut off could never join again under another N. So
/// N changes only once every host has been started with the new one. A daemon that is refused leaves its wish in etcd.
pub async fn check_may_set_replicas(
    etcd: &Etcd,
    mine: usize,
    name: &str,
    is_free: impl AsyncFn(&HostEntry) -> Result<()>,
) -> Result<()> {
    let Some(agreed) = etcd.replicas().await?.filter(|agreed| *agreed != mine) else { return Ok(()) };
    let own = etcd.hosts().await?.into_iter().find(|host| host.name == name);
    if let Some(own) = own.filter(|own| own.wished_replicas != Some(mine)) {
        is_free(&own).await?;
        etcd.wish_for_replicas(&own, mine).await?;
    }
    let mut others = etcd.hosts().await?;
    others.retain(|other| !other.retired && other.name != name);
    if let Some(other) = others.iter().find(|other| other.wished_replicas.unwrap_or(other.replicas) != mine) {
        bail!(
            "replicas is {mine} here but {agreed} in the cluster; it changes only once every host has been started with \
             {mine}, and {} has not; for those that are off, run `blockpool forget HOST --keep-certificate`",
            other.name
        );
    }
    Ok(())
}

/// Hangs up on whoever calls this daemon meanwhile, as it would if it had not started. Also says whether anyone did.
pub async fn hanging_up<T>(port: &TcpListener, calls: impl Future<Output = T>) -> Result<(T, bool)> {
    let mut has_arrived = false;
    let hang_up = async {
        while port.accept().await.is_ok() {
            has_arrived = true;
        }
    };
    let called = tokio::select! {
        called = calls => called,
        () = hang_up => bail!("can't accept connections on {}", port.local_addr()?),
    };
    Ok((called, has_arrived))
}

fn is_hang_up(kind: ErrorKind) -> bool {
    matches!(kind, ErrorKind::ConnectionReset | ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe)
}

#[cfg(test)]
mod tests {
    #[test]
    fn an_advertised_address_is_forwarded_unless_the_daemon_listens_there() {
        let is_forwarded = |listen: &str, at: &str| super::is_forwarded(listen.parse().unwrap(), at.parse().unwrap());
        assert!(!is_forwarded("192.0.2.1:7", "192.0.2.1:7") && !is_forwarded("0.0.0.0:7", "127.0.0.1:7"));
        assert!(is_forwarded("192.0.2.1:7", "127.0.0.1:7") && is_forwarded("0.0.0.0:7", "127.0.0.1:8"));
    }
}
