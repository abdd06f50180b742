//! The newest head that etcd has seen of each disk: all that the disks ask of etcd (S7).

use super::batches::Change;
use super::client::{decode, encode, end_of, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{Cell, DiskId};
use blockpool_disk::{Ender, EtcdOp, EtcdReply, Head, Witness};
use etcd_client::{KeyValue, TxnOp};
use std::collections::HashMap;
use std::iter::repeat;
use std::ops::RangeInclusive;
use std::sync::MutexGuard;

/// More than a host works on at once.
const MOST_REMEMBERED: usize = 100;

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
        let entry = self.value(&keys::witness(disk)).await?.as_ref().map(with_revision).transpose()?;
        Ok(entry.map(|(witness, revision)| self.remember(disk, witness, revision)))
    }

    /// Those of deleted disks too.
    pub async fn witnesses(&self) -> Result<HashMap<DiskId, Witness>, EtcdError> {
        self.witnesses_in(Cell::default()).await
    }

    /// The cells share all disks out, by the first bits of their ids.
    pub async fn witnesses_in(&self, cell: Cell) -> Result<HashMap<DiskId, Witness>, EtcdError> {
        let ids = share_of(cell);
        let (first, last) = (keys::witness(DiskId(*ids.start())), keys::witness(DiskId(*ids.end())));
        let take = |all: &mut HashMap<_, _>, stored| {
            decode_entry(&stored).map(|(disk, witness)| _ = all.insert(disk, witness))
        };
        Ok(self.scan(first.into(), end_of(&last), false, take).await?.0)
    }

    /// Those that etcd has of these disks, each as of some moment during the call.
    pub async fn witnesses_of(&self, disks: &[DiskId]) -> Result<HashMap<DiskId, Witness>, EtcdError> {
        let keys = Vec::from_iter(disks.iter().map(|disk| keys::witness(*disk)));
        self.values(&keys).await?.iter().map(decode_entry).collect()
    }

    /// Only for a head that has landed on the array. Gives the entry as it is afterwards.
    pub async fn raise_witness(&self, disk: DiskId, witness: Witness) -> Result<Witness, EtcdError> {
        Ok(self.change_witness(disk, |stored| witness.over(stored)).await?.unwrap_or(witness))
    }

    /// Sets [`Witness::may_end`], unless etcd has a later head. Only for a head that has landed on the array.
    pub async fn announce_end(&self, disk: DiskId, head: &Head, attempt: u32) -> Result<(), EtcdError> {
        let announce = |stored: Option<&Witness>| {
            let entry = Witness::new(head.clone(), None).over(stored).or(stored.cloned())?;
            let only = Ender::Only(attempt);
            let may_end = Some(if entry.may_end.is_none_or(|it| it == only) { only } else { Ender::Several });
            (entry.head.epoch == head.epoch && entry.may_end != may_end).then_some(Witness { may_end, ..entry })
        };
        self.change_witness(disk, announce).await.map(drop)
    }

    /// Only for an attempt whose rename can't land any more. The mark stays if another attempt relies on it.
    pub async fn withdraw_end(&self, disk: DiskId, attempt: u32) -> Result<(), EtcdError> {
        let withdraw = |stored: Option<&Witness>| {
            let own = stored.filter(|entry| entry.may_end == Some(Ender::Only(attempt)))?;
            Some(Witness { may_end: None, ..own.clone() })
        };
        self.change_witness(disk, withdraw).await.map(drop)
    }

    /// `change` gives the entry that is to replace the stored one, if any.
    async fn change_witness(
        &self,
        disk: DiskId,
        change: impl Fn(Option<&Witness>) -> Option<Witness>,
    ) -> Result<Option<Witness>, EtcdError> {
        let (key, recent) = (keys::witness(disk), self.recent().remove(&disk));
        // What is remembered may be old, so it is only ever the condition of a change, and never the answer.
        let mut stored = match recent.filter(|(recent, _)| change(Some(recent)).is_some()) {
            None => self.value(&key).await?.as_ref().map(with_revision).transpose()?,
            recent => recent,
        };
        loop {
            let Some(changed) = change(stored.as_ref().map(|(witness, _)| witness)) else {
                return Ok(stored.map(|(witness, revision)| self.remember(disk, witness, revision)));
            };
            let when = vec![unchanged(&key, stored.map_or(0, |(_, revision)| revision))];
            stored =
                match self.change(Change { key: key.clone(), when, then: vec![put_witness(disk, &changed)] }).await? {
                    Ok(revision) => return Ok(Some(self.remember(disk, changed, revision))),
                    Err(found) => found.as_ref().map(with_revision).transpose()?,
                };
        }
    }

    fn remember(&self, disk: DiskId, witness: Witness, revision: i64) -> Witness {
        let mut recent = self.recent();
        if recent.len() >= MOST_REMEMBERED {
            recent.clear();
        }
        recent.insert(disk, (witness.clone(), revision));
        witness
    }

    fn recent(&self) -> MutexGuard<'_, HashMap<DiskId, (Witness, i64)>> {
        self.recent_witnesses.lock().expect("nothing panics under this lock")
    }
}

fn share_of(cell: Cell) -> RangeInclusive<u64> {
    let with_rest =
        |bit: char| cell.path().chars().chain(repeat(bit)).take(64).fold(0, |id, it| id << 1 | u64::from(it == '1'));
    with_rest('0')..=with_rest('1')
}

fn with_revision(stored: &KeyValue) -> Result<(Witness, i64), EtcdError> {
    Ok((decode_entry(stored)?.1, stored.mod_revision()))
}

pub(super) fn put_witness(disk: DiskId, witness: &Witness) -> TxnOp {
    put(&keys::witness(disk), encode(&(disk, witness)))
}

fn decode_entry(stored: &KeyValue) -> Result<(DiskId, Witness), EtcdError> {
    decode(stored)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_disk_falls_to_one_cell() {
        for splits in [0, 1, 3] {
            let mut shares = Vec::from_iter(Cell::all(splits).map(share_of));
            shares.sort_by_key(|share| *share.start());
            assert_eq!((*shares[0].start(), *shares[shares.len() - 1].end()), (0, u64::MAX));
            assert!(shares.windows(2).all(|pair| pair[0].end() + 1 == *pair[1].start()));
        }
    }
}
