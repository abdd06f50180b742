//! Which pair of slots in a linked clone's file a command may copy the block map to (R24).
//!
//! A command can't be fenced, so a pair is used again only once the last command to claim it has given it back.

use super::client::{decode, encode, get, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::DiskId;
use blockpool_log::Record;
use etcd_client::KeyValue;
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
struct LastPair {
    pair: u64,
    is_claimed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WhichPair {
    LastIfFree,
    /// One that hides even a write that was made without a claim.
    New,
}

pub struct ClaimedPair {
    pub pair: u64,
    /// As it was at the claim.
    pub record: Record,
    revision: i64,
}

impl Etcd {
    /// None if the disk has been removed. An etcd that is new knows nothing of the claims to the `pairs_in_file`.
    pub async fn claim_map_pair(
        &self,
        disk: DiskId,
        pairs_in_file: u64,
        which: WhichPair,
    ) -> Result<Option<ClaimedPair>, EtcdError> {
        let key = keys::map_pair(disk);
        while let Some(now) = self.record(disk).await?.filter(|now| !now.record.deleted) {
            let found = self.read(vec![get(&key)]).await?;
            let last: Option<LastPair> = found.first(0).map(decode).transpose()?;
            let pair = match last {
                Some(LastPair { pair, is_claimed: false })
                    if which == WhichPair::LastIfFree && pairs_in_file <= pair + 1 =>
                {
                    pair
                }
                Some(LastPair { pair, .. }) => pairs_in_file.max(pair + 1),
                None => pairs_in_file,
            };
            let when = vec![
                unchanged(&key, found.first(0).map_or(0, KeyValue::mod_revision)),
                unchanged(&keys::record(disk), now.revision.0.cast_signed()),
            ];
            let outcome = self.txn(when, vec![put(&key, encode(&LastPair { pair, is_claimed: true }))], vec![]).await?;
            if outcome.held {
                return Ok(Some(ClaimedPair { pair, record: now.record, revision: outcome.revision }));
            }
        }
        Ok(None)
    }

    pub async fn is_map_pair_claimed(&self, disk: DiskId) -> Result<bool, EtcdError> {
        let found = self.read(vec![get(&keys::map_pair(disk))]).await?;
        Ok(found.first(0).map(decode::<LastPair>).transpose()?.is_some_and(|last| last.is_claimed))
    }

    /// Call only if no write to the pair can still land.
    pub async fn give_back_map_pair(
        &self,
        ClaimedPair { pair, record, revision }: ClaimedPair,
    ) -> Result<(), EtcdError> {
        let key = keys::map_pair(record.id);
        let free = put(&key, encode(&LastPair { pair, is_claimed: false }));
        self.txn(vec![unchanged(&key, revision)], vec![free], vec![]).await.map(drop)
    }
}
