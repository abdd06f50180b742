//! The pages that a host holds in memory.

use super::page::{Digest, Page};
use blockpool_block::{DiskId, Map};
use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// What a page costs in the tables here.
const OVERHEAD_BYTES: usize = 160;
/// A guest's lookup that misses holds a page of each height, and a branch can take half a MiB. So the lookups that go
/// side by side are one for each this much of the cache, within these bounds, and one more for each disk.
const BYTES_PER_LOOKUP: usize = 1 << 20;
const LOOKUPS: RangeInclusive<usize> = 16..=256;

/// Pages of the maps of all of a host's disks, within one bound (D5). Clones share it.
///
/// Pages are found by their digest, so none is ever stale. Eviction gives a page that was used a second chance.
#[derive(Clone)]
pub struct PageCache(Arc<Mutex<Pages>>);

#[derive(Default)]
struct Pages {
    capacity_bytes: usize,
    used_bytes: usize,
    held: Map<Digest, Held>,
    /// Oldest first.
    queue: VecDeque<Digest>,
    turns: Map<TurnFor, Weak<Turn>>,
    lookups: usize,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum TurnFor {
    /// Whoever reads a page holds this, so that the others who want it wait and don't read it too.
    Page(Digest),
    SharedLookup(usize),
    OwnLookup(DiskId),
}

struct Held {
    page: Arc<Page>,
    bytes: usize,
    was_used: bool,
}

pub(super) type Turn = futures::lock::Mutex<()>;

impl PageCache {
    pub fn new(capacity_bytes: usize) -> PageCache {
        PageCache(Arc::new(Mutex::new(Pages { capacity_bytes, ..Pages::default() })))
    }

    pub fn used_bytes(&self) -> usize {
        self.pages().used_bytes
    }

    fn pages(&self) -> MutexGuard<'_, Pages> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub(super) fn get(&self, digest: &Digest) -> Option<Arc<Page>> {
        let mut pages = self.pages();
        let held = pages.held.get_mut(digest)?;
        held.was_used = true;
        Some(held.page.clone())
    }

    /// Like `get`, and does not count as a use.
    pub(super) fn peek(&self, digest: &Digest) -> Option<Arc<Page>> {
        self.pages().held.get(digest).map(|held| held.page.clone())
    }

    pub(super) fn insert(&self, digest: Digest, page: Arc<Page>) {
        let bytes = page.memory_bytes() + OVERHEAD_BYTES;
        let pages = &mut *self.pages();
        if bytes > pages.capacity_bytes || pages.held.contains_key(&digest) {
            return;
        }
        while pages.used_bytes + bytes > pages.capacity_bytes && !planted!(CacheUnbounded) {
            let oldest = pages.queue.pop_front().expect("the used bytes are those of the queue");
            let held = pages.held.get_mut(&oldest).expect("the queue lists what is held");
            if std::mem::take(&mut held.was_used) {
                pages.queue.push_back(oldest);
            } else {
                pages.used_bytes -= held.bytes;
                pages.held.remove(&oldest);
            }
        }
        pages.used_bytes += bytes;
        pages.held.insert(digest, Held { page, bytes, was_used: false });
        pages.queue.push_back(digest);
    }

    pub(super) fn turn_to_load(&self, digest: Digest) -> Arc<Turn> {
        self.pages().turn(TurnFor::Page(digest))
    }

    /// Either will do. A disk has one of its own, since lookups in folders that hang may hold all that are shared.
    pub(super) fn turns_to_look_up(&self, disk: DiskId) -> [Arc<Turn>; 2] {
        let pages = &mut *self.pages();
        let shared = (pages.capacity_bytes / BYTES_PER_LOOKUP).clamp(*LOOKUPS.start(), *LOOKUPS.end());
        pages.lookups = (pages.lookups + 1) % shared;
        [TurnFor::OwnLookup(disk), TurnFor::SharedLookup(pages.lookups)].map(|purpose| pages.turn(purpose))
    }
}

impl Pages {
    fn turn(&mut self, purpose: TurnFor) -> Arc<Turn> {
        self.turns.retain(|_, turn| turn.strong_count() > 0);
        let turn = self.turns.get(&purpose).and_then(Weak::upgrade).unwrap_or_default();
        self.turns.insert(purpose, Arc::downgrade(&turn));
        turn
    }
}
