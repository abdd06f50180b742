//! Finding out whether any host has a client of an image that is about to go.

use crate::attachments::readers::HANG_UP_WITHIN;
use crate::hosts::contacts::Answer;
use crate::{Operator, some_of};
use anyhow::{Result, bail, ensure};
use blockpool_cluster::etcd::HostEntry;
use futures::future::join_all;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// A host that has just died is waited for only until its membership lapses.
const WAITING_FOR_GOOD: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(200);

/// What every host said of its clients.
struct Clients(Vec<HostClients>);

struct HostClients {
    host: String,
    is_member: bool,
    by_export: Answer<BTreeMap<String, usize>>,
}

impl Clients {
    /// Nothing else guards an image against a host that is cut off, so every host must have answered.
    fn ensure_none(&self, name: &str) -> Result<()> {
        let has_client = |clients: &BTreeMap<String, usize>| clients.get(name).is_some_and(|count| *count > 0);
        let users = self.0.iter().filter(|host| host.by_export.as_ref().is_ok_and(has_client));
        let users: Vec<&String> = users.map(|user| &user.host).collect();
        ensure!(
            users.is_empty(),
            "{name} is in use on {}; disconnect its clients first, and end those that have yet to reconnect after a restart of the daemon",
            some_of(&users)
        );
        for HostClients { host, by_export, .. } in &self.0 {
            if let Err(why) = by_export {
                bail!(
                    "can't tell whether {name} is in use, since {host} doesn't answer ({why}); \
                     bring it back, or if it is off run `blockpool forget {host} --keep-certificate`"
                );
            }
        }
        Ok(())
    }

    /// For how long to ask again before a refusal is final.
    fn patience(&self) -> Duration {
        let has_silent_member = self.0.iter().any(|host| host.is_member && host.by_export.is_err());
        if has_silent_member { WAITING_FOR_GOOD } else { HANG_UP_WITHIN }
    }
}

impl Operator {
    /// Asks every host for its clients. From then on, a new client of these exports gets them only through etcd.
    async fn withdraw(&self, exports: &[String]) -> Result<Clients> {
        let (hosts, members) = (self.etcd.hosts().await?, self.contacts.members_now().await?);
        // The operator has forgotten these, so only an answer counts.
        let ask_replaced = async |host: HostEntry| {
            let clients = self.contacts.withdraw(host.address, exports).await.ok()?;
            Some(HostClients { host: host.name, is_member: false, by_export: Ok(clients) })
        };
        let replaced = join_all(hosts.iter().flat_map(HostEntry::predecessors).map(ask_replaced));
        let hosts = hosts.iter().filter(|host| members.contains_key(&host.id) || !host.retired);
        let ask = async |host: &HostEntry| HostClients {
            host: host.name.clone(),
            is_member: members.contains_key(&host.id),
            by_export: self.contacts.withdraw(host.address, exports).await,
        };
        let (mut answers, replaced) = tokio::join!(join_all(hosts.map(ask)), replaced);
        answers.extend(replaced.into_iter().flatten());
        Ok(Clients(answers))
    }

    pub(crate) async fn ensure_no_clients(&self, name: &str) -> Result<()> {
        let start = Instant::now();
        loop {
            let clients = self.withdraw(&[name.to_owned()]).await?;
            match clients.ensure_none(name) {
                Err(_) if start.elapsed() < clients.patience() => sleep(POLL).await,
                verdict => return verdict,
            }
        }
    }
}
