//! Files that stay open between requests, since opening one costs an NFS server as much as reading it.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

/// An image has no owner to close it, and a request that was late may open a disk's file again after its owner has.
const IDLE_LIMIT: Duration = Duration::from_secs(30);
const SWEEP_EVERY: Duration = Duration::from_secs(5);

/// Closing a file may wait for the server, so none is dropped while the lock is held.
pub(super) struct KeptOpen<K, V> {
    capacity: usize,
    open: Mutex<HashMap<K, (Arc<V>, Instant)>>,
}

impl<K: Clone + Eq + Hash + Send + 'static, V: Send + Sync + 'static> KeptOpen<K, V> {
    pub fn start(capacity: usize) -> Arc<Self> {
        let kept = Arc::new(KeptOpen { capacity, open: Mutex::default() });
        let weak = Arc::downgrade(&kept);
        std::thread::spawn(move || Self::close_idle(&weak));
        kept
    }

    pub fn get(&self, key: &K, is_usable: impl FnOnce(&V) -> bool) -> Option<Arc<V>> {
        let mut open = self.open();
        let (file, used) = open.get_mut(key).filter(|(file, _)| is_usable(file))?;
        *used = Instant::now();
        Some(file.clone())
    }

    /// The file that was used longest ago makes way.
    pub fn keep(&self, key: K, file: Arc<V>) {
        let _closed = {
            let mut open = self.open();
            let oldest = || open.iter().min_by_key(|(_, (_, used))| *used).map(|(key, _)| key.clone());
            let evicted = (open.len() >= self.capacity).then(oldest).flatten().and_then(|key| open.remove(&key));
            (evicted, open.insert(key, (file, Instant::now())))
        };
    }

    /// Requests that are under way finish first.
    pub fn close(&self, is_chosen: impl Fn(&K, &V) -> bool) {
        let _closed: Vec<_> = self.open().extract_if(|key, (file, _)| is_chosen(key, file)).collect();
    }

    fn close_idle(kept: &Weak<Self>) {
        while let Some(kept) = kept.upgrade() {
            let closed: Vec<_> = kept.open().extract_if(|_, (_, used)| used.elapsed() >= IDLE_LIMIT).collect();
            drop((closed, kept));
            std::thread::sleep(SWEEP_EVERY);
        }
    }

    fn open(&self) -> MutexGuard<'_, HashMap<K, (Arc<V>, Instant)>> {
        self.open.lock().expect("not poisoned")
    }
}
