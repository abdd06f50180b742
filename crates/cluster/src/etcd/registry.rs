//! Every host that ever joined, with its latest incarnation, and the N that they agree on.

use super::client::{decode, delete, encode, get, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{HostId, Incarnation};
use etcd_client::KeyValue;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;
use std::time::{SystemTime, UNIX_EPOCH};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostEntry {
    pub id: Incarnation,
    pub name: String,
    pub domain: String,
    pub address: SocketAddr,
    /// The daemon doesn't listen at that address itself, so it may run although nothing does (R28).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forwarded: bool,
    /// For the URIs that `disk attach` prints. None until a daemon that knows attachments has started there.
    #[serde(default)]
    pub nbd_socket: Option<String>,
    pub replicas: usize,
    /// The N of a later daemon of this host, which was refused for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wished_replicas: Option<usize>,
    /// The operator has said that it is gone for good. Records may still name it.
    /// Its stored name keeps earlier versions from reading the entry. They would drop the fields that they don't know.
    #[serde(rename = "retired_in_format_3", alias = "retired")]
    pub retired: bool,
    /// The operator has said that this incarnation's machine is off (R28).
    #[serde(default)]
    pub powered_off: bool,
    /// Daemons that had this name at other addresses. The operator forgot them, but they may still serve clients.
    #[serde(default)]
    pub replaced: Vec<(Incarnation, SocketAddr)>,
}

/// Where a daemon is reached. The fields are those of its [`HostEntry`].
pub struct Whereabouts {
    pub address: SocketAddr,
    pub is_forwarded: bool,
    pub nbd_socket: Option<String>,
}

impl HostEntry {
    /// An entry for each daemon that this one has replaced.
    pub fn predecessors(&self) -> impl Iterator<Item = HostEntry> {
        self.replaced.iter().map(|&(id, address)| {
            let name = format!("{} (the one that was replaced, at {address})", self.name);
            HostEntry { id, name, address, retired: true, replaced: Vec::new(), ..self.clone() }
        })
    }
}

impl Etcd {
    /// Starts a new incarnation of the host with this name, and ends the membership of the one before.
    pub async fn register(
        &self,
        name: &str,
        domain: &str,
        address: SocketAddr,
        replicas: usize,
    ) -> Result<Incarnation, EtcdError> {
        let whereabouts = Whereabouts { address, is_forwarded: false, nbd_socket: None };
        self.register_if(name, domain, &whereabouts, replicas, async |_| Ok::<_, EtcdError>(())).await
    }

    /// As [`register`](Etcd::register), unless `may_replace` objects to the name's last entry. It is asked again if
    /// another daemon registers meanwhile.
    pub async fn register_if<E: From<EtcdError>>(
        &self,
        name: &str,
        domain: &str,
        &Whereabouts { address, is_forwarded, ref nbd_socket }: &Whereabouts,
        replicas: usize,
        may_replace: impl AsyncFn(&HostEntry) -> Result<(), E>,
    ) -> Result<Incarnation, E> {
        let host = self.host_number(name).await?;
        let key = keys::host(host);
        loop {
            let outcome = self.read(vec![get(&key)]).await?;
            let before = outcome.first(0).map(decode::<HostEntry>).transpose()?;
            if let Some(before) = &before {
                may_replace(before).await?;
            }
            self.agree_on_replicas(host, replicas).await?;
            // The clock keeps runs rising even if etcd was lost and has forgotten some.
            let run = before.as_ref().map_or(0, |before| before.id.run + 1).max(unix_seconds());
            let id = Incarnation { host, run };
            let mut replaced = Vec::new();
            if let Some(before) = before {
                replaced = before.replaced;
                replaced.extend((!before.powered_off).then_some((before.id, before.address)));
                // An entry that `blockpool recover` has made has no address.
                replaced.retain(|(_, old)| *old != address && old.port() != 0);
            }
            let (name, domain) = (name.into(), domain.into());
            let entry = HostEntry {
                id,
                name,
                domain,
                address,
                is_forwarded,
                nbd_socket: nbd_socket.clone(),
                replicas,
                wished_replicas: None,
                retired: false,
                powered_off: false,
                replaced,
            };
            let when = vec![unchanged(&key, outcome.first(0).map_or(0, KeyValue::mod_revision))];
            if self.txn(when, vec![put(&key, encode(&entry)), delete(&keys::member(host))], vec![]).await?.held {
                return Ok(id);
            }
        }
    }

    pub async fn host(&self, host: HostId) -> Result<Option<HostEntry>, EtcdError> {
        let outcome = self.read(vec![get(&keys::host(host))]).await?;
        outcome.first(0).map(decode).transpose()
    }

    pub async fn host_named(&self, name: &str) -> Result<Option<HostEntry>, EtcdError> {
        match self.read(vec![get(&keys::host_number(name))]).await?.first(0).map(decode).transpose()? {
            Some(host) => self.host(host).await,
            None => Ok(None),
        }
    }

    pub async fn hosts(&self) -> Result<Vec<HostEntry>, EtcdError> {
        self.list(keys::HOSTS).await?.iter().map(decode).collect()
    }

    /// Whether it had not started again since this entry was read.
    pub async fn retire(&self, entry: &HostEntry) -> Result<bool, EtcdError> {
        self.change_host(entry, |now| now.retired = true).await
    }

    /// The same. Only for a daemon that knows this entry's to have ended.
    pub async fn wish_for_replicas(&self, entry: &HostEntry, replicas: usize) -> Result<bool, EtcdError> {
        self.change_host(entry, |now| now.wished_replicas = Some(replicas)).await
    }

    /// Does nothing if it has started again since this entry was read.
    pub async fn mark_powered_off(&self, entry: &HostEntry) -> Result<(), EtcdError> {
        self.change_host(entry, |now| now.powered_off = true).await.map(drop)
    }

    async fn change_host(&self, entry: &HostEntry, change: impl FnOnce(&mut HostEntry)) -> Result<bool, EtcdError> {
        let key = keys::host(entry.id.host);
        let outcome = self.read(vec![get(&key)]).await?;
        let Some(stored) = outcome.first(0) else { return Ok(false) };
        let mut now: HostEntry = decode(stored)?;
        change(&mut now);
        let (when, changed) = (unchanged(&key, stored.mod_revision()), put(&key, encode(&now)));
        Ok(now.id == entry.id && self.txn(vec![when], vec![changed], vec![]).await?.held)
    }

    /// N, once a host has registered.
    pub async fn replicas(&self) -> Result<Option<usize>, EtcdError> {
        self.read(vec![get(keys::REPLICAS)]).await?.first(0).map(decode).transpose()
    }

    pub(super) async fn host_number(&self, name: &str) -> Result<HostId, EtcdError> {
        let key = keys::host_number(name);
        loop {
            // Counting by a key's version, a whole cluster can start at once without anyone having to try again.
            let draw = vec![put(keys::HOST_COUNTER, Vec::new()), get(&key), get(keys::HOST_COUNTER)];
            let outcome = self.txn(vec![unchanged(&key, 0)], draw, vec![get(&key)]).await?;
            if let Some(stored) = outcome.first(0) {
                return decode(stored);
            }
            let number = HostId(outcome.first(1).map_or(0, KeyValue::version) as u32);
            if self.txn(vec![unchanged(&key, 0)], vec![put(&key, encode(&number))], vec![]).await?.held {
                return Ok(number);
            }
        }
    }

    /// The first host to start sets N. Joining checks it again, in case two start at once.
    async fn agree_on_replicas(&self, me: HostId, mine: usize) -> Result<(), EtcdError> {
        match self.replicas().await? {
            Some(agreed) if agreed == mine => return Ok(()),
            Some(agreed) if self.members().await?.iter().any(|live| live.member.id.host != me) => {
                return Err(EtcdError::ReplicasDiffer { mine, agreed });
            }
            _ => {}
        }
        self.txn(vec![], vec![put(keys::REPLICAS, encode(&mine))], vec![]).await.map(drop)
    }
}

pub(super) fn unix_seconds() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).map_or(0, |since| since.as_secs() as u32)
}
