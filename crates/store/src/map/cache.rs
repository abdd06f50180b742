//! The pages that a host holds in memory.

use super::page::{Digest, Page};
use blockpool_block::Map;
use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, Weak};

/// What a page costs in the tables here.
const OVERHEAD_BYTES: usize = 160;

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
    loading: Map<Digest, Weak<Turn>>,
}

struct Held {
    page: Arc<Page>,
    bytes: usize,
    was_used: bool,
}

/// Whoever reads a page holds this, so that the others who want it wait and don't read it too.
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
        let loading = &mut self.pages().loading;
        loading.retain(|_, turn| turn.strong_count() > 0);
        let turn = loading.get(&digest).and_then(Weak::upgrade).unwrap_or_default();
        loading.insert(digest, Arc::downgrade(&turn));
        turn
    }
}
