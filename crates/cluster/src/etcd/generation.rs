//! The number by which an old copy of etcd is known (R27). The array has it too.

use super::client::{decode, encode, put, unchanged};
use super::{Etcd, EtcdError, keys};
use etcd_client::{Compare, CompareOp};

impl Etcd {
    pub async fn generation(&self) -> Result<u64, EtcdError> {
        self.value(keys::GENERATION).await?.as_ref().map_or(Ok(0), decode)
    }

    /// Afterwards it is higher than `seen`, whether this process has raised it or another.
    pub async fn raise_generation(&self, seen: u64) -> Result<u64, EtcdError> {
        let is_seen = match seen {
            0 => unchanged(keys::GENERATION, 0),
            _ => Compare::value(keys::GENERATION, CompareOp::Equal, encode(&seen)),
        };
        let next = seen.saturating_add(1);
        self.txn(vec![is_seen], vec![put(keys::GENERATION, encode(&next))], vec![]).await.map(|_| next)
    }
}
