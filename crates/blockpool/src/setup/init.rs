//! `blockpool init`.

use super::arguments::{HostOptions, USUAL_VALIDITY, parse_validity};
use super::invitation::{Invitation, invite};
use super::machine::{Machine, ensure_same};
use super::services;
use crate::commands::{Consent, init_array, recover};
use anyhow::{Result, ensure};
use blockpool_array::Array;
use blockpool_cluster::tls::{Authority, Secret, Vault};
use blockpool_config::{Config, Managed, RedoConfig, Seat};
use std::net::IpAddr;

pub async fn init(address: IpAddr, replicas: Option<usize>, recovers: bool, options: &HostOptions) -> Result<String> {
    let machine = Machine::take(address)?;
    let config = match machine.present_set_up()? {
        Some((config, _)) => config,
        None => set_up(&machine, replicas.unwrap_or(1), recovers, options).await?,
    };
    ensure_same(&config, Some(address), replicas, options)?;
    services::start(services::ETCD)?;
    services::wait_for_seat(&machine.managed).await?;
    if recovers {
        recover(&config, Consent { abandon_hosts: true, ..Consent::default() }).await?;
    } else {
        init_array(&config, false).await?;
    }
    services::start(services::DAEMON)?;
    let (name, command) = (&config.host()?.name, invite(&config, parse_validity(USUAL_VALIDITY)?).await?);
    Ok(format!("{name} is running. On each other host, within {USUAL_VALIDITY}, run:\n\n{command}"))
}

async fn set_up(machine: &Machine, replicas: usize, recovers: bool, options: &HostOptions) -> Result<Config> {
    let cluster = Invitation {
        vault_secret: Secret::draw(),
        endpoints: vec![Managed::client_url_at(machine.managed.address)],
        replicas,
        redo: RedoConfig::default(),
        fence: None,
    };
    let config = machine.plan(options, &cluster).await?;
    let is_marked = Array::new(&config.array, None).read_marker().await?.is_some();
    ensure!(
        recovers || !is_marked,
        "this array has a cluster; run `blockpool invite` on one of its hosts to join it, or if they are all gone for \
         good, add --recover"
    );
    ensure!(is_marked || !recovers, "there is no array's marker here, so nothing to recover; check the mount");
    let authority = Authority::generate()?;
    Vault::on(&options.array).keep_authority(cluster.vault_secret, &authority)?;
    let issued = machine.issue_certificate(&authority, &config.host()?.name)?;
    machine.write(&config, &cluster, &authority, &issued, &Seat::Founding { token: rand::random() })?;
    Ok(config)
}
