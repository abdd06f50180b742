//! `blockpool join`.

use super::arguments::HostOptions;
use super::invitation::Invitation;
use super::machine::{Machine, ensure_same};
use super::services;
use crate::commands::Operator;
use anyhow::{Context, Result, bail, ensure};
use blockpool_cluster::etcd::{Etcd, VOTERS};
use blockpool_cluster::tls::{Authority, JoinToken, Vault};
use blockpool_config::{Config, HostConfig, Managed, Seat};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, UdpSocket};

pub async fn join(token: &JoinToken, address: Option<IpAddr>, options: &HostOptions) -> Result<String> {
    let vault = Vault::on(&options.array);
    let cluster: Invitation = vault.invitation(token)?;
    let machine = Machine::take(
        address
            .or_else(|| address_towards(&cluster.endpoints))
            .context("this machine has no route to the other hosts")?,
    )?;
    let present = machine.present_set_up()?;
    ensure!(
        present.as_ref().is_none_or(|(_, secret)| *secret == cluster.vault_secret),
        "this machine is set up for another cluster; if it has left that, stop blockpool and blockpool-etcd, and move {} away",
        machine.managed.dir.display()
    );
    // This certificate is only for looking, and its key is never written.
    let authority = vault.authority(cluster.vault_secret)?;
    let etcd = Etcd::connect_patiently(&cluster.endpoints, &machine.issue_certificate(&authority, "joining")?).await;
    let etcd = etcd.context("can't reach the cluster; if its hosts have changed since, make a new token")?;
    let config = match present {
        Some((config, _)) if !etcd.revoked().await?.contains(&config.credentials()?.serial()?) => config,
        Some(_) => {
            // It has been forgotten, and starts afresh.
            services::stop(services::DAEMON)?;
            services::stop(services::ETCD)?;
            machine.managed.set_vault_secret(None)?;
            set_up(&machine, &cluster, &authority, &etcd, options).await?
        }
        None => set_up(&machine, &cluster, &authority, &etcd, options).await?,
    };
    ensure_same(&config, address, None, options)?;
    services::start(services::ETCD)?;
    services::start(services::DAEMON)?;
    services::wait_for_seat(&machine.managed).await?;
    let (name, members) = (&config.host()?.name, machine.managed.endpoints()?.len());
    let advice = if members < VOTERS { " Join a third host, or etcd stops when either of these does." } else { "" };
    Ok(format!("{name} has joined, and etcd has {members} members.{advice}"))
}

async fn set_up(
    machine: &Machine,
    cluster: &Invitation,
    authority: &Authority,
    etcd: &Etcd,
    options: &HostOptions,
) -> Result<Config> {
    let config = machine.plan(options, cluster).await?;
    let host = config.host()?;
    ensure_is_new(etcd, host).await?;
    let issued = machine.issue_certificate(authority, &host.name)?;
    let operator = Operator::with_etcd(&config, etcd.clone(), issued.clone()).await?;
    operator.record_certificate(&issued.serial()?, &host.name).await?;
    machine.write(&config, cluster, authority, &issued, &Seat::None)?;
    Ok(config)
}

async fn ensure_is_new(etcd: &Etcd, host: &HostConfig) -> Result<()> {
    let mut others = etcd.hosts().await?.into_iter().filter(|other| !other.retired);
    let Some(other) = others.find(|other| other.name == host.name || other.address == host.listen) else {
        return Ok(());
    };
    let (name, address) = (other.name, other.address.ip());
    bail!(
        "the cluster has a host {name} at {address}; if this machine replaces it, first run `blockpool forget {name}` \
         on another host, and otherwise choose another --name or --address"
    )
}

/// Asks the routing table. Nothing is sent.
fn address_towards(endpoints: &[String]) -> Option<IpAddr> {
    let member = Managed::port_of(endpoints.first()?)?;
    let any = if member.is_ipv4() { IpAddr::from(Ipv4Addr::UNSPECIFIED) } else { Ipv6Addr::UNSPECIFIED.into() };
    let socket = UdpSocket::bind((any, 0)).ok()?;
    socket.connect(member).ok()?;
    Some(socket.local_addr().ok()?.ip())
}
