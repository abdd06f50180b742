//! Keeps one host's entry among the members, and puts it back whenever it has expired.

use super::client::{decode, encode, get, put, unchanged};
use super::endpoints::ONE_ROUND;
use super::{Etcd, EtcdError, HostEntry, keys};
use blockpool_block::{Member, VisitId};
use blockpool_host::Release;
use etcd_client::{Client, Compare, CompareOp, LeaseKeepAliveStream, LeaseKeeper, PutOptions, TxnOp};
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

const LEASE_SECONDS: i64 = 3;
const LEASE: Duration = Duration::from_secs(LEASE_SECONDS.cast_unsigned());
const RENEW_EVERY: Duration = Duration::from_millis(700);
/// Leaves time to ask another of etcd's members too before the lease ends.
const RENEW_WITHIN: Duration = Duration::from_millis(700);
const RETRY_AFTER: Duration = Duration::from_millis(200);

type Renewals = (LeaseKeeper, LeaseKeepAliveStream);

pub(super) struct Lease {
    pub etcd: Etcd,
    /// Every change, even to the same value, is announced.
    pub entry: watch::Receiver<LiveHost>,
    /// Since when every renewal has come in time.
    pub steady_since: watch::Sender<Option<Instant>>,
    /// 0 while there is none.
    pub id: Arc<AtomicI64>,
}

impl Lease {
    pub async fn keep(mut self) {
        let mut complained = false;
        loop {
            let ended = self.hold(&mut complained).await;
            self.steady_since.send_replace(None);
            match ended {
                Ok(()) => {
                    tracing::warn!("this host's membership has expired, and it joins again");
                    self.id.store(0, Ordering::SeqCst);
                    continue;
                }
                Err(error @ EtcdError::Superseded) => return tracing::error!("{error}"),
                Err(error) if !complained => tracing::warn!("can't renew this host's membership: {error}"),
                Err(_) => {}
            }
            complained = true;
            self.etcd.failed_renewals.fetch_add(1, Ordering::Relaxed);
            sleep(RETRY_AFTER).await;
        }
    }

    /// Returns when the lease has expired.
    async fn hold(&mut self, complained: &mut bool) -> Result<(), EtcdError> {
        if self.id.load(Ordering::SeqCst) == 0 {
            let grant = |mut client: Client| async move { Ok(client.lease_grant(LEASE_SECONDS, None).await?.id()) };
            self.id.store(self.etcd.endpoints.call(ONE_ROUND, grant).await?, Ordering::SeqCst);
        }
        let id = self.id.load(Ordering::SeqCst);
        let Some((mut keeper, mut answers)) = self.etcd.endpoints.call(ONE_ROUND, |client| renew(client, id)).await?
        else {
            return Ok(());
        };
        self.announce(id).await?;
        self.note_steady();
        *complained = false;
        loop {
            tokio::select! {
                () = sleep(RENEW_EVERY) => {}
                Ok(()) = self.entry.changed() => self.announce(id).await?,
            }
            keeper.keep_alive().await?;
            let mut answer = timeout(RENEW_WITHIN, answers.message()).await;
            if answer.is_err() {
                // This lease may outlast a stall that others, renewed a little earlier, don't.
                self.steady_since.send_replace(None);
                let endpoints = &self.etcd.endpoints;
                tokio::select! {
                    late = timeout(LEASE - RENEW_EVERY - RENEW_WITHIN, answers.message()) => answer = late,
                    Ok(renewed) = endpoints.call_spare(ONE_ROUND, |client| renew(client, id)), if endpoints.has_spare() => {
                        let Some(renewals) = renewed else { return Ok(()) };
                        (keeper, answers) = renewals;
                        self.note_steady();
                        continue;
                    }
                }
            }
            match answer {
                Ok(answer) => match answer? {
                    Some(answer) if answer.ttl() > 0 => self.note_steady(),
                    Some(_) => return Ok(()),
                    None => return Err(EtcdError::Unreachable("it closed the connection".into())),
                },
                Err(_) => {
                    self.etcd.endpoints.give_up_current();
                    return Err(EtcdError::Unreachable("timed out".into()));
                }
            }
        }
    }

    fn note_steady(&self) {
        self.steady_since.send_modify(|since| *since = since.or(Some(Instant::now())));
    }

    /// Writes nothing if the entry is there already, since every write wakes the whole cell.
    async fn announce(&mut self, lease: i64) -> Result<(), EtcdError> {
        let live = self.entry.borrow_and_update().clone();
        let (host_key, key) = (keys::host(live.member.id.host), keys::member(live.member.id.host));
        let value = encode(&live);
        let outcome = self.etcd.read(vec![get(&host_key), get(&key)]).await?;
        let stored = outcome.first(0).ok_or(EtcdError::Superseded)?;
        let entry: HostEntry = decode(stored)?;
        if entry.id != live.member.id {
            return Err(EtcdError::Superseded);
        }
        if outcome.first(1).is_some_and(|stored| stored.lease() == lease && stored.value() == value) {
            return Ok(());
        }
        let same_replicas = Compare::value(keys::REPLICAS, CompareOp::Equal, encode(&entry.replicas));
        let join = TxnOp::put(key, value, Some(PutOptions::new().with_lease(lease)));
        let mut then = vec![join];
        let mut when = vec![unchanged(&host_key, stored.mod_revision()), same_replicas];
        // The operator took it for gone when it was only paused or cut off, and may have raised the floor since.
        if entry.retired || entry.powered_off {
            when.push(self.etcd.while_admitted().await?);
            then.push(put(&host_key, encode(&HostEntry { retired: false, powered_off: false, ..entry.clone() })));
        }
        let outcome = self.etcd.txn(when, then, vec![get(keys::REPLICAS)]).await?;
        match outcome.first(0).map(decode).transpose()? {
            _ if outcome.held => Ok(()),
            Some(agreed) if agreed != entry.replicas => Err(EtcdError::ReplicasDiffer { mine: entry.replicas, agreed }),
            // The next try tells whether that was a successor's doing.
            _ => Err(EtcdError::Unreachable("this host's entry has just changed".into())),
        }
    }
}

/// Gives `None` if the lease has expired.
pub(super) async fn renew(mut client: Client, lease: i64) -> Result<Option<Renewals>, EtcdError> {
    match client.lease_keep_alive(lease).await {
        Ok(renewals) => Ok(Some(renewals)),
        Err(etcd_client::Error::LeaseKeepAliveError(why)) if why.contains("not found") => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// If this fails, the lease expires by itself.
pub(super) async fn revoke(etcd: &Etcd, lease: i64) {
    let revoke = |mut client: Client| async move { Ok(client.lease_revoke(lease).await?) };
    let _ = etcd.endpoints.call(ONE_ROUND, revoke).await;
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LiveHost {
    pub member: Member,
    pub name: String,
    pub address: SocketAddr,
    /// The latest visit that etcd had when it started, which is usually its own (R19).
    pub visit: Option<VisitId>,
    #[serde(default)]
    pub release: Release,
}

impl LiveHost {
    /// As this program sees it: a host whose pool has another version shares nothing with it.
    pub fn as_member(&self) -> Member {
        Member { unshared: self.member.unshared || self.release.pool != Release::OWN.pool, ..self.member.clone() }
    }
}
