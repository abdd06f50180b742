//! Every host that ever joined, with its latest incarnation, and the N that they agree on.
//!
//! Heads and attachments name hosts, and outlive etcd. So no part of an [`Incarnation`] comes from anything that can go
//! back: a host's number is a hash of its name, and a run is random (journal/names-of-hosts.md).

use super::client::{decode, delete, encode, get, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{HostId, Incarnation};
use blockpool_host::Release;
use etcd_client::KeyValue;
use serde::{Deserialize, Serialize};
use std::net::SocketAddr;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostEntry {
    pub id: Incarnation,
    pub name: String,
    pub domain: String,
    pub address: SocketAddr,
    /// The daemon doesn't listen at that address itself, so it may run although nothing does (R28).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_forwarded: bool,
    /// For the URIs that `disk attach` prints. None in an entry that `blockpool recover` has made.
    #[serde(default)]
    pub nbd_socket: Option<String>,
    pub replicas: usize,
    /// That of its latest daemon. The default if that was 0.3.0, or has not started since a recovery.
    #[serde(default)]
    pub release: Release,
    /// The same in the operator's words, such as 0.4.0.
    #[serde(default)]
    pub version: Option<String>,
    /// The N of a later daemon of this host, which was refused for that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wished_replicas: Option<usize>,
    /// The operator has said that it is gone for good. Heads may still name it.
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
    /// Whether it keeps the floor from rising to this level. A host that is down counts, since it may only be cut off.
    pub fn is_below(&self, level: u32) -> bool {
        !self.retired && self.release.level < level
    }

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
        let host = host_id(name);
        let key = keys::host(host);
        loop {
            let is_admitted = self.while_admitted().await?;
            let outcome = self.read(vec![get(&key)]).await?;
            let before = outcome.first(0).map(decode::<HostEntry>).transpose()?;
            if let Some(before) = &before {
                if before.name != name {
                    return Err(EtcdError::SameNumber(before.name.clone()).into());
                }
                may_replace(before).await?;
            }
            self.agree_on_replicas(host, replicas).await?;
            let id = Incarnation { host, run: rand::random::<std::num::NonZeroU32>().get() };
            let mut replaced = Vec::new();
            if let Some(before) = before {
                replaced = before.replaced;
                replaced.extend((!before.powered_off).then_some((before.id, before.address)));
                replaced.retain(|(_, old)| *old != address);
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
                release: Release::OWN,
                version: Some(env!("CARGO_PKG_VERSION").into()),
                wished_replicas: None,
                retired: false,
                powered_off: false,
                replaced,
            };
            let revision = outcome.first(0).map_or(0, KeyValue::mod_revision);
            let when = vec![unchanged(&key, revision), unchanged(&keys::run(id), 0), is_admitted];
            let then = vec![put(&key, encode(&entry)), put(&keys::run(id), Vec::new()), delete(&keys::member(host))];
            if self.txn(when, then, vec![]).await?.held {
                return Ok(id);
            }
        }
    }

    pub async fn host(&self, host: HostId) -> Result<Option<HostEntry>, EtcdError> {
        self.value(&keys::host(host)).await?.as_ref().map(decode).transpose()
    }

    pub async fn host_named(&self, name: &str) -> Result<Option<HostEntry>, EtcdError> {
        Ok(self.host(host_id(name)).await?.filter(|entry| entry.name == name))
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

    /// The same for a daemon that this entry's has replaced.
    pub async fn mark_replaced_off(&self, entry: &HostEntry, daemon: Incarnation) -> Result<(), EtcdError> {
        self.change_host(entry, |now| now.replaced.retain(|(id, _)| *id != daemon)).await.map(drop)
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
        self.value(keys::REPLICAS).await?.as_ref().map(decode).transpose()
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

/// Two names may have the same number. The later one is then refused.
pub fn host_id(name: &str) -> HostId {
    HostId(u32::from_be_bytes(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer")))
}
