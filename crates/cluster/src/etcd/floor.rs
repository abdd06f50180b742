//! The site's floor: the lowest level that it admits, and the highest whose formats may be written (D14).
//!
//! It is stored with the cluster's name, which every daemon and command reads first. 0.3.0 stored the bare name, and can't
//! read this form, so that locks it out.

use super::client::{decode, encode, get, get_all, put, unchanged};
use super::{Etcd, EtcdError, HostEntry, keys};
use blockpool_block::ClusterId;
use blockpool_host::Release;
use etcd_client::{Compare, CompareOp, KeyValue, TxnOp};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(untagged)]
pub(super) enum StoredCluster {
    WithFloor { name: ClusterId, floor: u32 },
    Bare(ClusterId),
}

impl StoredCluster {
    pub fn name(self) -> ClusterId {
        let (StoredCluster::WithFloor { name, .. } | StoredCluster::Bare(name)) = self;
        name
    }

    fn floor(self) -> u32 {
        if let StoredCluster::WithFloor { floor, .. } = self { floor } else { 0 }
    }

    /// Fails if this program is too old or too new for the site.
    pub fn admitting(stored: &KeyValue) -> Result<StoredCluster, EtcdError> {
        let cluster: StoredCluster = decode(stored)?;
        check_floor(cluster.floor()).map(|()| cluster)
    }
}

pub(super) fn put_cluster(name: ClusterId, floor: u32) -> TxnOp {
    put(keys::CLUSTER, encode(&StoredCluster::WithFloor { name, floor }))
}

/// Fails if this program is too old or too new for a site with that floor.
pub fn check_floor(floor: u32) -> Result<(), EtcdError> {
    let level = Release::OWN.level;
    match floor {
        _ if Release::OWN.works_on(floor) => Ok(()),
        0 => Err(EtcdError::WithoutFloor),
        _ if floor > level => Err(EtcdError::ProgramTooOld { level, floor }),
        _ => Err(EtcdError::ProgramTooNew { level, floor }),
    }
}

impl Etcd {
    /// With the cluster's name, whatever this program's level is. It is 0 for a site of 0.3.0, and None with no cluster.
    pub async fn floor(&self) -> Result<Option<(ClusterId, u32)>, EtcdError> {
        let stored = self.read(vec![get(keys::CLUSTER)]).await?.first(0).map(decode::<StoredCluster>).transpose()?;
        Ok(stored.map(|cluster| (cluster.name(), cluster.floor())))
    }

    /// Fails unless the floor admits this program. The condition then holds until the floor changes.
    pub(super) async fn while_admitted(&self) -> Result<Compare, EtcdError> {
        let outcome = self.read(vec![get(keys::CLUSTER)]).await?;
        outcome.first(0).map(StoredCluster::admitting).transpose()?;
        Ok(unchanged(keys::CLUSTER, outcome.first(0).map_or(0, KeyValue::mod_revision)))
    }

    /// Gives a site of 0.3.0 the first floor, unless one of its daemons is a member. Says whether the site has a floor now.
    pub async fn set_first_floor(&self, name: ClusterId) -> Result<bool, EtcdError> {
        let is_bare = Compare::value(keys::CLUSTER, CompareOp::Equal, encode(&StoredCluster::Bare(name)));
        let when = vec![is_bare, unchanged(keys::MEMBERS, 0).with_prefix()];
        self.txn(when, vec![put_cluster(name, Release::FIRST_LEVEL)], vec![]).await?;
        Ok(self.floor().await?.is_some_and(|(_, floor)| floor > 0))
    }

    /// Raises the floor to this program's level, unless some hosts are below that. It gives those.
    /// Hosts below `counted_from` are passed over.
    pub async fn raise_floor(&self, counted_from: u32) -> Result<Vec<HostEntry>, EtcdError> {
        loop {
            let outcome = self.read(vec![get(keys::CLUSTER), get_all(keys::HOSTS)]).await?;
            let stored = outcome.first(0).ok_or(EtcdError::Empty)?;
            let cluster = StoredCluster::admitting(stored)?;
            if cluster.floor() == Release::OWN.level {
                return Ok(Vec::new());
            }
            let mut behind = outcome.all(1).iter().map(decode).collect::<Result<Vec<HostEntry>, _>>()?;
            behind.retain(|host| host.is_below(Release::OWN.level) && host.release.level >= counted_from);
            let same_hosts = Compare::mod_revision(keys::HOSTS, CompareOp::Less, outcome.revision + 1).with_prefix();
            let when = vec![same_hosts, unchanged(keys::CLUSTER, stored.mod_revision())];
            if !behind.is_empty()
                || self.txn(when, vec![put_cluster(cluster.name(), Release::OWN.level)], vec![]).await?.held
            {
                return Ok(behind);
            }
        }
    }
}
