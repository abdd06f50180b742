//! Keeps a name for a machine that joins, until its daemon has registered under it.

use super::client::{decode, delete, encode, get, unchanged};
use super::{Etcd, EtcdError, keys};
use etcd_client::{Client, Compare, CompareOp, KeyValue, PutOptions, TxnOp};
use std::net::IpAddr;

/// A join needs seconds. One that was killed keeps other machines from the name for this long.
const RESERVED_SECONDS: i64 = 60;

impl Etcd {
    /// Gives the address of the machine that has the name now.
    pub async fn reserve_host_name(&self, name: &str, address: IpAddr) -> Result<IpAddr, EtcdError> {
        let key = keys::joining(name);
        loop {
            let outcome = self.read(vec![get(&key)]).await?;
            if let Some(other) = outcome.first(0).map(decode).transpose()?.filter(|holder| *holder != address) {
                return Ok(other);
            }
            let grant = |mut client: Client| async move { Ok(client.lease_grant(RESERVED_SECONDS, None).await?.id()) };
            let lease = PutOptions::new().with_lease(self.endpoints.call(self.patience, grant).await?);
            let when = unchanged(&key, outcome.first(0).map_or(0, KeyValue::mod_revision));
            if self.txn(vec![when], vec![TxnOp::put(key.clone(), encode(&address), Some(lease))], vec![]).await?.held {
                return Ok(address);
            }
        }
    }

    pub async fn release_host_name(&self, name: &str, address: IpAddr) -> Result<(), EtcdError> {
        let is_own = Compare::value(keys::joining(name), CompareOp::Equal, encode(&address));
        self.txn(vec![is_own], vec![delete(&keys::joining(name))], vec![]).await.map(drop)
    }
}
