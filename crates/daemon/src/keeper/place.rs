//! The address at which this host's member runs, and the certificate that names it.
//!
//! Both are those that `init` or `join` gave, unless the daemon has moved and the machine has given the old address up.

use anyhow::{Context, Result, ensure};
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Census, Etcd, HostEntry};
use blockpool_cluster::tls::{CertRole, Credentials};
use blockpool_config::{Config, Managed};
use std::net::{IpAddr, UdpSocket};

pub struct Place {
    pub managed: Managed,
    pub credentials: Credentials,
}

impl Place {
    /// `host` are the host's own credentials, whose gate the member shares.
    pub fn load(configured: &Managed, host: &Credentials) -> Result<Place> {
        let managed = configured.as_moved()?;
        let has_moved = managed.address != configured.address;
        let mut credentials = if has_moved { Credentials::load(&managed.moved_tls_dir())? } else { host.clone() };
        credentials.gate = host.gate.clone();
        Ok(Place { managed, credentials })
    }

    pub fn is_gone(&self) -> bool {
        !is_of_this_machine(self.managed.address)
    }

    /// Moves to the daemon's address. The new certificate is recorded under the host's name, so `forget` revokes it.
    pub async fn follow_daemon(&mut self, config: &Config, census: &Census) -> Result<()> {
        let HostEntry { name, address, .. } = census.host.as_ref().context("this host has not registered")?;
        let (address, cluster) = (address.ip(), census.cluster.context("etcd has no cluster yet")?);
        ensure!(is_of_this_machine(address), "this machine has no address {} for etcd", self.managed.address);
        let (configured, vault) = config.vault().context("this array has no vault")?;
        let secret = configured.vault_secret()?.context("this host's secret is lost; run `blockpool join` again")?;
        let authority = tokio::task::spawn_blocking(move || vault.authority(secret)).await??;
        let moved = Managed { address, ..configured.clone() };
        let issued = authority.issue(CertRole::Host, name, &[address.to_string()], &moved.moved_tls_dir())?;
        let notices = Notices::new(Array::new(&config.array, Some(cluster)), cluster);
        notices.keep_certificate(&issued.serial()?, name).await?;
        let etcd = Etcd::connect(&census.endpoints(), &self.credentials).await?;
        etcd.record_certificate(&issued.serial()?, name).await?;
        authority.hand_out(CertRole::Host, &issued)?;
        configured.set_moved_to(Some(address))?;
        *self = Place::load(configured, &self.credentials)?;
        Ok(())
    }
}

pub fn is_of_this_machine(address: IpAddr) -> bool {
    UdpSocket::bind((address, 0)).is_ok()
}
