//! `blockpool join`.

use super::arguments::HostOptions;
use super::invitation::Invitation;
use super::machine::{Machine, ensure_etcd_can_join, ensure_same};
use super::services;
use anyhow::{Context, Result, bail, ensure};
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::{Etcd, EtcdError, VOTERS};
use blockpool_cluster::tls::{Authority, Credentials, JoinToken, Vault};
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
    let authority = vault.authority(cluster.vault_secret)?;
    let (config, etcd) = match resume(&machine, &cluster, &authority).await? {
        Some(present) => present,
        None => set_up(&machine, &cluster, &authority, options).await?,
    };
    ensure_same(&config, address, None, options)?;
    let (name, managed) = (&config.host()?.name, config.etcd.managed.as_ref().unwrap_or(&machine.managed));
    services::start(services::ETCD)?;
    services::start(services::DAEMON)?;
    etcd.release_host_name(name, managed.address).await?;
    let members = services::wait_for_members(managed, &etcd).await;
    // It is no reason to refuse beforehand: the host may need no seat, or etcd may still have an older member.
    if members.is_err()
        && let Ok(version) = etcd.version().await
    {
        ensure_etcd_can_join(&version).context("this host can't become a member of etcd")?;
    }
    let members = members?;
    let advice = if members < VOTERS { " Join a third host, or etcd stops when either of these does." } else { "" };
    Ok(format!("{name} has joined, and etcd has {members} members.{advice}"))
}

/// For a machine that is this cluster's host already. It gets back what it may have lost from its state folder.
async fn resume(machine: &Machine, cluster: &Invitation, authority: &Authority) -> Result<Option<(Config, Etcd)>> {
    let present = machine.present_set_up()?;
    ensure!(
        present.as_ref().is_none_or(|(_, secret)| *secret == cluster.vault_secret),
        "this machine is set up for another cluster; if it has left that, stop blockpool and blockpool-etcd, and move {} away",
        machine.managed.dir.display()
    );
    let is_marked = present.is_some();
    let Some(config) = present.map(|(config, _)| config).or_else(|| machine.config_under(authority)) else {
        return Ok(None);
    };
    let etcd = match introduce(&config, cluster, &config.credentials()?).await {
        // It has been forgotten, and starts afresh.
        Err(error) if matches!(error.downcast_ref(), Some(EtcdError::Revoked)) => None,
        etcd => Some(etcd?),
    };
    let etcd = match etcd {
        Some(etcd) if is_marked || is_registered(&etcd, config.host()?).await? => etcd,
        _ if !is_marked => return Ok(None),
        _ => {
            services::stop(services::DAEMON)?;
            services::stop(services::ETCD)?;
            machine.managed.set_vault_secret(None)?;
            return Ok(None);
        }
    };
    let members = etcd.urls();
    if !machine.managed.endpoints().is_ok_and(|known| known.iter().any(|url| members.contains(url))) {
        machine.managed.set_endpoints(&members)?;
    }
    if !is_marked {
        machine.managed.set_vault_secret(Some(cluster.vault_secret))?;
    }
    Ok(Some((config, etcd)))
}

/// A machine that was cloned from a host has its files, but not its address.
async fn is_registered(etcd: &Etcd, host: &HostConfig) -> Result<bool> {
    let entry = etcd.host_named(&host.name).await?;
    let has_address = UdpSocket::bind((host.listen.ip(), 0)).is_ok();
    Ok(has_address && entry.is_some_and(|entry| !entry.retired && entry.address == host.advertised()))
}

async fn set_up(
    machine: &Machine,
    cluster: &Invitation,
    authority: &Authority,
    options: &HostOptions,
) -> Result<(Config, Etcd)> {
    let mut config = machine.plan(options, cluster).await?;
    let host = config.host()?;
    let issued = machine.issue_certificate(authority, &host.name)?;
    let enter = async {
        let etcd = introduce(&config, cluster, &issued).await?;
        reserve_name(&etcd, host, machine.managed.address).await.map(|()| etcd)
    };
    let entered = enter.await;
    if let (Err(_), Ok(notices)) = (&entered, notices(&config).await) {
        // Its key was never written, so a record that stays does no harm.
        _ = notices.withdraw_certificate(&issued.serial()?, &host.name).await;
    }
    let etcd = entered?;
    etcd.record_certificate(&issued.serial()?, &host.name).await?;
    // It may have changed since the token was made.
    config.replicas = etcd.replicas().await?.unwrap_or(config.replicas);
    machine.managed.set_superseded(&[])?;
    // A host that was forgotten with its certificate kept has kept its member too.
    etcd.remove_member_of(&config.host()?.name).await.context("can't take this name's former member out of etcd")?;
    machine.write(
        &config,
        &Invitation { endpoints: etcd.urls(), ..cluster.clone() },
        authority,
        &issued,
        &Seat::None,
    )?;
    Ok((config, etcd))
}

/// The members admit a certificate only once they find it on their array. So a copy of the array lets nobody in, even
/// with a token that still opens it.
async fn introduce(config: &Config, cluster: &Invitation, credentials: &Credentials) -> Result<Etcd> {
    let (notices, serial) = (notices(config).await?, credentials.serial()?);
    credentials.gate.revoke(notices.revocations().await?);
    ensure!(!credentials.gate.revoked().contains(&serial), EtcdError::Revoked);
    let recorded = notices.keep_certificate(&serial, &config.host()?.name).await;
    recorded.context("can't record the certificate on the array")?;
    let mut etcd = Etcd::connect_patiently(&cluster.endpoints, credentials).await;
    // The seats may have moved since the token was made.
    if matches!(etcd, Err(EtcdError::Unreachable(_)))
        && let Some(found) = blockpool_daemon::find_etcd(&Array::new(&config.array, None), credentials).await
    {
        etcd = Etcd::connect_patiently(&found.endpoints(), credentials).await;
    }
    let etcd = etcd.context("can't reach the cluster; check that this is its array and no copy")?;
    etcd.cluster().await?.ok_or(EtcdError::Empty)?;
    etcd.set_endpoints(etcd.census().await?.endpoints());
    Ok(etcd)
}

async fn notices(config: &Config) -> Result<Notices> {
    let cluster = Array::new(&config.array, None).read_marker().await?;
    let cluster = cluster.context("there is no array's marker here; check the mount")?;
    Ok(Notices::new(Array::new(&config.array, Some(cluster)), cluster))
}

/// A rival has either its reservation or its entry, so they are looked at in that order.
async fn reserve_name(etcd: &Etcd, host: &HostConfig, own_address: IpAddr) -> Result<()> {
    let holder = etcd.reserve_host_name(&host.name, own_address).await?;
    ensure!(
        holder == own_address,
        "the machine at {holder} is joining as {}; choose another --name, or if it has given up, wait a minute",
        host.name
    );
    let mut others = etcd.hosts().await?.into_iter().filter(|other| !other.retired);
    let Some(other) = others.find(|other| other.name == host.name || other.address == host.listen) else {
        return Ok(());
    };
    etcd.release_host_name(&host.name, own_address).await?;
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
