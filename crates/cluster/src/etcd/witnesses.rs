//! The newest head that etcd has seen of each disk: all that the disks ask of etcd (S7).

use super::client::{decode, encode, get, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::DiskId;
use blockpool_disk::{EtcdOp, EtcdReply, Head, Witness};
use etcd_client::{KeyValue, TxnOp};
use std::collections::HashMap;

impl Etcd {
    pub async fn execute(&self, op: EtcdOp) -> EtcdReply {
        let entry = match op {
            EtcdOp::Read { disk } => self.witness(disk).await,
            EtcdOp::ReadFurthest { disk } => self.furthest_witness(disk).await,
            EtcdOp::TryWrite { disk } => self.try_write(disk).await.map(|()| None),
            EtcdOp::Raise { disk, .. } | EtcdOp::ChangeReaders { disk, .. } => {
                self.change_witness(disk, |stored| op.apply(stored)).await
            }
        };
        match entry {
            Ok(entry) => EtcdReply::Entry(entry.map(Box::new)),
            Err(error) => {
                tracing::debug!(%error, "a request to etcd has no known outcome");
                EtcdReply::Unknown
            }
        }
    }

    /// A full etcd refuses a transaction that has a put, even one whose condition never holds.
    async fn try_write(&self, disk: DiskId) -> Result<(), EtcdError> {
        let like_an_entry = put(&keys::witness(disk), vec![0; 2 * Head::NAME_BYTES]);
        self.txn(vec![unchanged(keys::IDENTITY, 0)], vec![like_an_entry], vec![]).await.map(drop)
    }

    /// None if nobody has looked at the disk since etcd was filled.
    pub async fn witness(&self, disk: DiskId) -> Result<Option<Witness>, EtcdError> {
        let outcome = self.read(vec![get(&keys::witness(disk))]).await?;
        Ok(outcome.first(0).map(decode_entry).transpose()?.map(|(_, witness)| witness))
    }

    /// Those of deleted disks too.
    pub async fn witnesses(&self) -> Result<HashMap<DiskId, Witness>, EtcdError> {
        self.list(keys::WITNESSES).await?.iter().map(decode_entry).collect()
    }

    /// Only for a head that has landed on the array. Gives the entry as it is afterwards.
    pub async fn raise_witness(&self, disk: DiskId, witness: Witness) -> Result<Witness, EtcdError> {
        Ok(self.change_witness(disk, |stored| witness.over(stored)).await?.unwrap_or(witness))
    }

    async fn change_witness(
        &self,
        disk: DiskId,
        change: impl Fn(Option<&Witness>) -> Option<Witness>,
    ) -> Result<Option<Witness>, EtcdError> {
        let key = keys::witness(disk);
        let mut outcome = self.read(vec![get(&key)]).await?;
        loop {
            let stored = outcome.first(0).map(decode_entry).transpose()?.map(|(_, witness)| witness);
            let Some(changed) = change(stored.as_ref()) else { return Ok(stored) };
            let when = vec![unchanged(&key, outcome.first(0).map_or(0, KeyValue::mod_revision))];
            outcome = self.txn(when, vec![put_witness(disk, &changed)], vec![get(&key)]).await?;
            if outcome.held {
                return Ok(Some(changed));
            }
        }
    }
}

pub(super) fn put_witness(disk: DiskId, witness: &Witness) -> TxnOp {
    put(&keys::witness(disk), encode(&(disk, witness)))
}

fn decode_entry(stored: &KeyValue) -> Result<(DiskId, Witness), EtcdError> {
    decode(stored)
}
