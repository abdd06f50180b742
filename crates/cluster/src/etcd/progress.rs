//! Tells an etcd that has gone back by what it holds, since its revision may have been raised (R35).
//!
//! Each host has a key that only it writes, in the same transaction as each of its changes. An etcd that has that key at
//! some revision therefore has all that came before. All commands share one such key.

use super::client::{GETS_PER_TXN, get, put};
use super::{Etcd, EtcdError, keys};
use etcd_client::{Compare, CompareOp, KeyValue, TxnOp};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::watch;

/// What one process knows of etcd's past.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Progress {
    /// The highest revision at which it has seen its own key.
    pub revision: u64,
    /// Counts the moments at which etcd may have gone back: a broken connection, another member, or an election.
    pub breaks: u64,
    /// The connection of the last answer, its member, and that member's term.
    answerer: (usize, (u64, u64)),
}

#[derive(Clone, Default)]
pub(super) struct Memory {
    /// None for a process that has no key.
    pub key: Option<Arc<str>>,
    progress: Arc<watch::Sender<Progress>>,
    /// Only a command has this. See [`Etcd::with_notices`].
    noticed: Option<watch::Receiver<Option<u64>>>,
    has_unmarked_changes: Arc<AtomicBool>,
}

impl Memory {
    pub fn revision(&self) -> u64 {
        self.progress.borrow().revision
    }

    pub fn note_answer(&self, answerer: (usize, (u64, u64)), revision: u64) {
        self.progress.send_if_modified(|known| {
            let breaks = known.breaks + u64::from(known.answerer != answerer);
            let now = Progress { revision: known.revision.max(revision), breaks, answerer };
            std::mem::replace(known, now) != now
        });
    }

    pub fn note_break(&self) {
        self.progress.send_modify(|known| known.breaks += 1);
    }

    /// Adds a command's key to its changes.
    pub fn mark(&self, mut changes: Vec<TxnOp>) -> Vec<TxnOp> {
        match (&self.key, self.noticed.as_ref().filter(|_| !changes.is_empty())) {
            (Some(key), Some(noticed)) if noticed.borrow().is_some() => changes.push(put(key, Vec::new())),
            (_, Some(_)) => self.has_unmarked_changes.store(true, Ordering::Relaxed),
            (_, None) => {}
        }
        changes
    }

    pub async fn wait_for_notice(&self) {
        let (Some(mut noticed), revision) = (self.noticed.clone(), self.revision()) else { return };
        _ = noticed.wait_for(|noticed| noticed.is_none_or(|noticed| noticed >= revision)).await;
    }
}

impl Etcd {
    /// From now on its changes to records and sessions write the key of this name, and each of its transactions demands
    /// that key as it was last seen.
    pub fn with_progress_of(mut self, name: &str) -> Etcd {
        self.memory.key = Some(keys::progress(name).into());
        self
    }

    /// For a command. Each of its changes writes its key, and no answer is given until `noticed` has reached the key's
    /// revision. While that is None, no change writes the key, and no answer waits.
    pub fn with_notices(mut self, noticed: watch::Receiver<Option<u64>>) -> Etcd {
        self.memory.noticed = Some(noticed);
        self
    }

    pub fn progress(&self) -> watch::Receiver<Progress> {
        self.memory.progress.subscribe()
    }

    /// Whether a command has asked for a change that didn't write its key.
    pub fn has_unmarked_changes(&self) -> bool {
        self.memory.has_unmarked_changes.load(Ordering::Relaxed)
    }

    /// Writes this process's key, and gives its revision.
    pub async fn make_progress(&self) -> Result<u64, EtcdError> {
        self.txn(vec![], self.with_own_key(vec![]), vec![]).await.map(|_| self.memory.revision())
    }

    /// Ends etcd's identity, for every host, unless it has each of these names' keys at that revision or a later one.
    pub async fn demand_progress(&self, made: &[(String, u64)]) -> Result<(), EtcdError> {
        for made in made.chunks(GETS_PER_TXN) {
            let keys = Vec::from_iter(made.iter().map(|(name, _)| keys::progress(name)));
            let outcome = self.read(keys.iter().map(|key| get(key)).collect()).await?;
            for (index, (key, (_, revision))) in keys.iter().zip(made).enumerate() {
                if revision_of(outcome.first(index)) < *revision {
                    let explain = |client| async move { Err(self.explain_old_key(&client, key, *revision).await?) };
                    return self.endpoints.call(self.patience, explain).await;
                }
            }
        }
        Ok(())
    }

    /// A command's key is added later, to these changes as to all others.
    pub(super) fn with_own_key(&self, mut changes: Vec<TxnOp>) -> Vec<TxnOp> {
        let key = self.memory.key.as_ref().filter(|_| self.memory.noticed.is_none());
        changes.extend(key.map(|key| put(key, Vec::new())));
        changes
    }
}

/// 0 for an absent key.
pub(super) fn revision_of(stored: Option<&KeyValue>) -> u64 {
    stored.map_or(0, KeyValue::mod_revision).cast_unsigned()
}

pub(super) fn has_reached(key: &str, revision: u64) -> Compare {
    Compare::mod_revision(key, CompareOp::Greater, revision.cast_signed() - 1)
}

pub(super) fn is_before(key: &str, revision: u64) -> Compare {
    Compare::mod_revision(key, CompareOp::Less, revision.cast_signed())
}
