//! How far each run of a daemon has logged its disks (D3), so that a folder which goes back in a power cut is noticed.
//!
//! One key has all of a run's disks. A key for each disk would fill etcd between two compactions.

use super::client::{decode, delete, encode, get, put};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{DiskId, Incarnation};
use blockpool_disk::Witness;
use blockpool_store::Position;
use serde::{Deserialize, Serialize};

/// A position with its fields unnamed, which halves its size.
#[derive(Serialize, Deserialize)]
struct Entry(DiskId, [u64; Position::BYTES / 8]);

impl Entry {
    fn of(&(disk, position): &(DiskId, Position)) -> Entry {
        Entry(disk, std::array::from_fn(|index| u64::from_be_bytes(position.to_bytes().as_chunks().0[index])))
    }

    fn position(&self) -> Option<Position> {
        Position::from_bytes(self.1.map(u64::to_be_bytes).as_flattened().try_into().ok()?)
    }
}

impl Etcd {
    /// It has no lease, since it is needed once the run has died.
    pub async fn record_counted(&self, owner: Incarnation, disks: &[(DiskId, Position)]) -> Result<(), EtcdError> {
        let entries = Vec::from_iter(disks.iter().map(Entry::of));
        self.txn(vec![], vec![put(&keys::counted(owner), encode(&(owner, entries)))], vec![]).await.map(drop)
    }

    /// The disk's witness, with the furthest position of its epoch that a drain or its owner has told etcd of.
    pub async fn furthest_witness(&self, disk: DiskId) -> Result<Option<Witness>, EtcdError> {
        let Some(witness) = self.witness(disk).await? else { return Ok(None) };
        let Some(owner) = witness.head.owner() else { return Ok(Some(witness)) };
        let stored = self.read(vec![get(&keys::counted(owner))]).await?;
        let entries = stored.first(0).map(decode::<(Incarnation, Vec<Entry>)>).transpose()?;
        let counted = entries.and_then(|(_, entries)| entries.iter().find(|entry| entry.0 == disk)?.position());
        let drained = counted.filter(|counted| counted.epoch() == witness.head.epoch).max(witness.drained);
        Ok(Some(Witness { drained, ..witness }))
    }

    /// Removes the keys of this host's other runs, unless a disk still has such a run for its owner.
    pub async fn prune_counted(&self, me: Incarnation) -> Result<(), EtcdError> {
        'runs: for stored in self.list(&keys::counted_by(me.host)).await? {
            let (owner, entries): (Incarnation, Vec<Entry>) = decode(&stored)?;
            for Entry(disk, _) in entries {
                if self.witness(disk).await?.is_some_and(|witness| witness.head.owner() == Some(owner)) {
                    continue 'runs;
                }
            }
            if owner != me {
                self.txn(vec![], vec![delete(&keys::counted(owner))], vec![]).await?;
            }
        }
        Ok(())
    }
}
