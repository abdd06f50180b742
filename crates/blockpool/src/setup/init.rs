//! `blockpool init`.

use super::arguments::{HostOptions, USUAL_VALIDITY, parse_validity};
use super::invitation::{Invitation, authority, invite};
use super::machine::{Machine, ensure_mounted, ensure_same};
use super::services;
use anyhow::{Result, ensure};
use blockpool_admin::{Consent, Operator, ensure_is_latest, init_array, recover};
use blockpool_array::Array;
use blockpool_array::notices::Notices;
use blockpool_cluster::etcd::Holding;
use blockpool_cluster::tls::{Authority, Secret, Vault};
use blockpool_config::{Config, Managed, RedoConfig, Seat};
use blockpool_disk::MAX_REPLICAS;
use std::net::IpAddr;

pub async fn init(
    address: IpAddr,
    replicas: Option<usize>,
    recovery: Option<Consent>,
    options: &HostOptions,
) -> Result<String> {
    let machine = Machine::take(address)?;
    let config = match machine.present_set_up()? {
        Some((config, _)) => config,
        None => set_up(&machine, replicas, recovery, options).await?,
    };
    ensure_same(&config, Some(address), replicas, options)?;
    // A repeated run may come after a reboot. Only the folder that the first run took for the array has the authority.
    ensure_mounted(&options.array)?;
    authority(&config)?;
    services::start(services::ETCD)?;
    services::wait_for_seat(&machine.managed).await?;
    if let Some(consent) = recovery {
        recover(&config, Consent { abandon_hosts: true, has_new_authority: true, ..consent }).await?;
    } else {
        init_array(&config, false).await?;
    }
    let name = &config.host()?.name;
    let operator = Operator::connect(&config).await?;
    operator.drop_former_certificates(&machine.managed.superseded()?).await?;
    operator.record_certificate(&config.credentials()?.serial()?, name).await?;
    services::start(services::DAEMON)?;
    let command = invite(&config, parse_validity(USUAL_VALIDITY)?).await?;
    Ok(format!("{name} is running. On each other host, within {USUAL_VALIDITY}, run:\n\n{command}"))
}

async fn set_up(
    machine: &Machine,
    replicas: Option<usize>,
    recovery: Option<Consent>,
    options: &HostOptions,
) -> Result<Config> {
    let cluster = Invitation {
        vault_secret: Secret::draw(),
        endpoints: vec![Managed::client_url_at(machine.managed.address)],
        replicas: replicas.unwrap_or(1),
        redo: RedoConfig::default(),
        fence: None,
    };
    let mut config = machine.plan(options, &cluster).await?;
    let array = Array::new(&config.array, None);
    let former = array.read_marker().await?;
    let (is_marked, recovers) = (former.is_some(), recovery.is_some());
    ensure!(
        recovers || !is_marked,
        "this array has a cluster; run `blockpool invite` on one of its hosts to join it, or if they are all gone for \
         good, add --recover"
    );
    ensure!(is_marked || !recovers, "there is no array's marker here, so nothing to recover; check the mount");
    let notices = former.map(|former| Notices::new(array, former));
    if let Some(notices) = notices.as_ref().filter(|_| recovery.is_some_and(|consent| !consent.allow_older)) {
        ensure_is_latest(notices, machine.managed.trace()?).await?;
    }
    let records = match &notices {
        Some(notices) => notices.certificates().await?,
        None => Vec::new(),
    };
    machine.managed.set_superseded(&Vec::from_iter(records.iter().filter_map(|record| Holding::parse(record))))?;
    if let (Some(notices), None) = (notices, replicas) {
        match notices.replicas().await?.filter(|kept| (1..=MAX_REPLICAS).contains(kept)) {
            Some(kept) => config.replicas = kept,
            None => eprintln!(
                "blockpool: this array doesn't say which N its site had, so N is 1; docs/sizing.md says \
                 how to change it"
            ),
        }
    }
    let authority = Authority::generate()?;
    Vault::on(&options.array).keep_authority(cluster.vault_secret, &authority)?;
    let issued = machine.issue_certificate(&authority, &config.host()?.name)?;
    machine.write(&config, &cluster, &authority, &issued, &Seat::Founding { token: rand::random() })?;
    Ok(config)
}
