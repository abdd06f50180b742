//! Reading and changing single keys, in [batches](super::batches).

use super::batches::Change;
use super::client::{GETS_PER_TXN, get};
use super::{Etcd, EtcdError};
use etcd_client::KeyValue;
use futures::{StreamExt, TryStreamExt, stream};
use std::collections::BTreeSet;

/// Enough to hide the round trips.
const LONG_READS_AT_ONCE: usize = 4;

impl Etcd {
    /// Linearizable, since its batch is sent after the call has begun.
    pub(super) async fn value(&self, key: &str) -> Result<Option<KeyValue>, EtcdError> {
        let etcd = self.clone();
        let send = move |keys: Vec<String>| async move {
            let distinct = Vec::from_iter(BTreeSet::from_iter(&keys));
            let outcome = etcd.read(distinct.iter().map(|key| get(key)).collect()).await?;
            Ok(keys.iter().map(|key| outcome.first(distinct.binary_search(&key).ok()?).cloned()).collect())
        };
        self.batches.reads.ask(key.into(), |batch, _| batch.len() < GETS_PER_TXN, send).await
    }

    /// Those that exist, in order.
    pub(super) async fn values(&self, keys: &[String]) -> Result<Vec<KeyValue>, EtcdError> {
        let reads =
            Vec::from_iter(keys.chunks(GETS_PER_TXN).map(|keys| self.read(keys.iter().map(|key| get(key)).collect())));
        let outcomes: Vec<_> = stream::iter(reads).buffered(LONG_READS_AT_ONCE).try_collect().await?;
        Ok(outcomes.into_iter().flat_map(|outcome| outcome.found).flatten().collect())
    }

    /// Gives the revision that it has made, or else what the key holds. That may be the work of an attempt whose answer
    /// was lost.
    pub(super) async fn change(&self, change: Change) -> Result<Result<i64, Option<KeyValue>>, EtcdError> {
        let etcd = self.clone();
        let send = move |changes: Vec<Change>| async move {
            let count = changes.len();
            let (when, then): (Vec<_>, Vec<_>) = changes.into_iter().map(|it| (it.when, it.then)).unzip();
            let outcome = etcd.txn(when.concat(), then.concat(), vec![]).await?;
            Ok(vec![outcome.held.then_some(outcome.revision); count])
        };
        if let Some(revision) = self.batches.changes.ask(change.clone(), fits, send).await? {
            return Ok(Ok(revision));
        }
        // The condition that has failed may be another's.
        self.change_alone(change).await
    }

    /// The same for a change that may concern others.
    pub(super) async fn change_alone(&self, change: Change) -> Result<Result<i64, Option<KeyValue>>, EtcdError> {
        let outcome = self.txn(change.when, change.then, vec![get(&change.key)]).await?;
        Ok(if outcome.held { Ok(outcome.revision) } else { Err(outcome.first(0).cloned()) })
    }
}

fn fits(batch: &[Change], next: &Change) -> bool {
    let size = |change: &Change| change.when.len().max(change.then.len());
    batch.iter().map(size).sum::<usize>() + size(next) <= GETS_PER_TXN && batch.iter().all(|it| it.key != next.key)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_batch_changes_a_key_twice_or_outgrows_a_transaction() {
        let change = |key: usize, ops| Change { key: key.to_string(), when: vec![], then: vec![get(""); ops] };
        let batch = Vec::from_iter((0..GETS_PER_TXN - 1).map(|key| change(key, 1)));
        assert_eq!(
            [(0, 1), (500, 1), (500, 2)].map(|(key, ops)| fits(&batch, &change(key, ops))),
            [false, true, false]
        );
    }
}
