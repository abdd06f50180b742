//! How many cells there are. One key says so, and all hosts watch it, so that they agree. Whoever lists its own cell
//! also has etcd count all members, and changes that key if it no longer fits.

use super::client::{GETS_PER_TXN, count_all, decode, encode, get, get_all, put, unchanged};
use super::{Etcd, EtcdError, keys};
use blockpool_block::{CELL_HOSTS, Cell, HostId};
use etcd_client::KeyValue;
use std::time::Duration;
use tokio::time::Instant;

/// Cells split at once, but merge only when hosts have stayed away: a restart or a stall must not reshuffle the pools.
const MERGE_AFTER: Duration = Duration::from_secs(60);
/// A cell with fewer hosts than this is *stranded*: it may lack peers, and then its writes wait for a merge.
const LEAST_HOSTS: usize = 8;
const STRANDED_MERGE_AFTER: Duration = Duration::from_secs(5);

pub(super) struct Listing {
    pub cell: Cell,
    pub members: Vec<KeyValue>,
    pub revision: i64,
    cluster_hosts: usize,
    splits_revision: i64,
}

impl Etcd {
    /// How often the cluster has been halved into cells.
    pub async fn splits(&self) -> Result<u32, EtcdError> {
        let splits = self.value(keys::SPLITS).await?.as_ref().map_or(Ok(0), decode)?;
        Ok(splits.min(Cell::MOST_SPLITS))
    }

    /// Splits the cells first if they have grown too large. `guess` saves a round trip if it is still the host's cell.
    pub(super) async fn list_cell(&self, host: HostId, mut guess: Option<Cell>) -> Result<Listing, EtcdError> {
        loop {
            let mut gets = vec![get(keys::SPLITS), count_all(keys::MEMBERS)];
            gets.extend(guess.map(|cell| get_all(&keys::members_of(cell))));
            let outcome = self.read(gets).await?;
            let cell = Cell::of(host, outcome.first(0).and_then(|stored| decode(stored).ok()).unwrap_or(0));
            let (cluster_hosts, splits_revision) =
                (outcome.count(1), outcome.first(0).map_or(0, KeyValue::mod_revision));
            // Splitting comes first. When a whole site starts, its hosts would otherwise each list all the others.
            if Cell::splits_for(cluster_hosts, CELL_HOSTS) > cell.splits()
                && let wanted = self.splits_wanted(cluster_hosts).await?
                && wanted > cell.splits()
            {
                self.set_splits(wanted, splits_revision).await?;
                guess = None;
            } else if guess.replace(cell) == Some(cell) {
                let (members, revision) = (outcome.all(2).to_vec(), outcome.revision);
                return Ok(Listing { cell, members, revision, cluster_hosts, splits_revision });
            }
        }
    }

    /// As many as the cluster's size asks for, but not so many that a cell is stranded.
    async fn splits_wanted(&self, cluster_hosts: usize) -> Result<u32, EtcdError> {
        let mut splits = Cell::splits_for(cluster_hosts, CELL_HOSTS);
        while splits > 0 && self.would_strand_a_cell(splits).await? {
            splits -= 1;
        }
        Ok(splits)
    }

    async fn would_strand_a_cell(&self, splits: u32) -> Result<bool, EtcdError> {
        let counts: Vec<_> = Cell::all(splits).map(|cell| count_all(&keys::members_of(cell))).collect();
        for counts in counts.chunks(GETS_PER_TXN) {
            let outcome = self.read(counts.to_vec()).await?;
            if (0..counts.len()).any(|cell| outcome.count(cell) < LEAST_HOSTS) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn set_splits(&self, splits: u32, seen_revision: i64) -> Result<(), EtcdError> {
        let change = put(keys::SPLITS, encode(&splits));
        if self.txn(vec![unchanged(keys::SPLITS, seen_revision)], vec![change], vec![]).await?.held {
            tracing::info!(cells = 1 << splits, "changed the number of cells");
        }
        Ok(())
    }
}

#[derive(Default)]
pub(super) struct Merger {
    wanted_since: Option<Instant>,
}

impl Merger {
    /// Merges the cells if that is due. `steady_since` is when this host last had trouble with its lease.
    pub async fn review(
        &mut self,
        etcd: &Etcd,
        listing: &Listing,
        steady_since: Option<Instant>,
    ) -> Result<(), EtcdError> {
        let (splits, is_stranded) = (listing.cell.splits(), listing.members.len() < LEAST_HOSTS);
        let seems_right = Cell::splits_for(listing.cluster_hosts, CELL_HOSTS) >= splits && !is_stranded;
        let wanted = if seems_right { splits } else { etcd.splits_wanted(listing.cluster_hosts).await? };
        let patience = if is_stranded { STRANDED_MERGE_AFTER } else { MERGE_AFTER };
        if self.wanted_for(wanted < splits, steady_since, Instant::now()) >= patience {
            etcd.set_splits(wanted, listing.splits_revision).await?;
        }
        Ok(())
    }

    /// How long a merge has been wanted. Hosts that were missing while etcd had trouble don't count.
    fn wanted_for(&mut self, is_wanted: bool, steady_since: Option<Instant>, now: Instant) -> Duration {
        let unbroken = self.wanted_since.filter(|since| steady_since.is_some_and(|steady| steady <= *since));
        self.wanted_since = is_wanted.then_some(unbroken.unwrap_or(now));
        self.wanted_since.map_or(Duration::ZERO, |since| now - since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_for_a_merge_begins_again_when_hosts_come_back_or_etcd_stalls() {
        let (mut merger, start) = (Merger::default(), Instant::now());
        let at = |seconds| start + Duration::from_secs(seconds);
        let listings =
            [(true, 0, 10), (true, 0, 40), (false, 0, 50), (true, 0, 90), (true, 100, 160), (true, 100, 220)];
        let waits = listings.map(|(is_wanted, steady, now)| merger.wanted_for(is_wanted, Some(at(steady)), at(now)));
        assert_eq!(waits.map(|wait| wait.as_secs()), [0, 30, 0, 0, 0, 60]);
    }
}
