//! What only the array can tell a listing: the head of a disk that etcd has none of, and whether a log has been rescued.
//!
//! A listing must work while this machine's mount hangs, so the first question that takes too long is the last.

use crate::folders::{Storage, open_closed};
use blockpool_array::Array;
use blockpool_block::{DiskId, FolderOp, FolderReply};
use blockpool_disk::{Head, Trouble};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use tokio::sync::Semaphore;
use tokio::time::timeout;

/// Few enough that each is answered in time by an array of 200 ops a second.
const QUESTIONS_IN_FLIGHT: usize = 16;
const ANSWER_WITHIN: Duration = Duration::from_secs(3);

pub(crate) struct Glance<'a> {
    array: &'a Array,
    turns: Semaphore,
    is_silent: AtomicBool,
}

impl<'a> Glance<'a> {
    pub fn at(array: &'a Array) -> Glance<'a> {
        Glance { array, turns: Semaphore::new(QUESTIONS_IN_FLIGHT), is_silent: AtomicBool::new(false) }
    }

    /// None if the array is silent. etcd has not witnessed it, so it must reach no host (S7).
    pub async fn head(&self, disk: DiskId) -> Option<Result<Head, Trouble>> {
        Some(match self.ask(self.array.folder(FolderOp::ReadHead { disk })).await? {
            Ok(FolderReply::Head(name)) => Head::try_from(name).map_err(|error| Trouble::Damaged(error.to_string())),
            Ok(_) => Err(Trouble::Array("reading the head has got the wrong kind of answer".into())),
            Err(error) => Err(error.into()),
        })
    }

    /// Whether the array is known to stand in for the head's holders: by a whole rescue file (S9), or a lone owner's base (S15).
    pub async fn is_rescued(&self, disk: DiskId, head: &Head) -> bool {
        self.finds_rescued(disk, head).await == Some(true)
    }

    /// The same, but None if the array is silent.
    pub async fn finds_rescued(&self, disk: DiskId, head: &Head) -> Option<bool> {
        if head.is_alone {
            return Some(true);
        }
        Some(self.ask(blockpool_store::has_rescue(&Storage::of(self.array), disk, head.epoch)).await? == Ok(true))
    }

    /// None if the array can't tell in time.
    pub async fn has_rescue(&self, disk: DiskId, head: &Head) -> Option<bool> {
        self.ask(blockpool_store::has_rescue(&Storage::of(self.array), disk, head.epoch)).await?.ok()
    }

    /// Whether an export is known to have all that the folder has.
    pub async fn is_exported(&self, disk: DiskId, head: &Head) -> bool {
        let storage = Storage::of(self.array);
        head.is_alone
            || self.ask(blockpool_store::is_end_exported(&storage, disk, head.epoch, head.base)).await == Some(Ok(true))
    }

    /// Of a closed disk's adopted volume.
    pub async fn unchecked_bytes(&self, disk: DiskId, head: &Head) -> Option<u64> {
        Some(self.ask(open_closed(self.array, disk, head)).await?.ok()?.description().unchecked_bytes())
    }

    /// Whether the folder has files of a later epoch than this head's. None if it can't be listed.
    pub async fn is_old(&self, disk: DiskId, head: &Head) -> Option<bool> {
        let latest = self.ask(blockpool_store::latest_epoch(&Storage::of(self.array), disk)).await?.ok()?;
        Some(latest.is_some_and(|latest| latest.number > head.epoch.number))
    }

    async fn ask<T>(&self, question: impl Future<Output = T>) -> Option<T> {
        let _turn = self.turns.acquire().await.ok().filter(|_| !self.is_silent.load(Ordering::Relaxed))?;
        timeout(ANSWER_WITHIN, question).await.inspect_err(|_| self.is_silent.store(true, Ordering::Relaxed)).ok()
    }
}

/// A disk's head, as the array and etcd had it.
#[derive(Clone)]
pub(crate) struct Heads {
    /// None if the folder is lost, or its head has a name that is no head's.
    pub on_array: Option<Head>,
    pub witnessed: Option<Head>,
}

impl Heads {
    pub fn newest(&self) -> Option<&Head> {
        self.current().or(self.witnessed.as_ref())
    }

    /// None unless the array has the newest (S7).
    pub fn current(&self) -> Option<&Head> {
        self.on_array.as_ref().filter(|head| !self.witnessed.as_ref().is_some_and(|it| it.supersedes(head.epoch)))
    }
}
