//! The sessions that may still write. They are kept in memory only, so a restart fences them all, and no host can
//! take a flush after the restart as covering writes from before it.

use blockpool_block::SessionId;
use std::collections::HashSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::RwLock;

#[derive(Default)]
pub struct Sessions(RwLock<HashSet<SessionId>>);

impl Sessions {
    pub fn open(&self) -> SessionId {
        let session = SessionId(RandomState::new().hash_one(std::time::Instant::now()));
        self.0.write().expect("not poisoned").insert(session);
        session
    }

    /// Waits for changes that are being applied. Those still in the queue are refused when their turn comes.
    pub fn fence(&self, session: SessionId) {
        self.0.write().expect("not poisoned").remove(&session);
    }

    /// A plain NBD client has no session, and can't be fenced.
    pub fn unless_fenced<T>(&self, session: Option<SessionId>, change: impl FnOnce() -> T) -> Option<T> {
        let open = self.0.read().expect("not poisoned");
        session.is_none_or(|session| open.contains(&session)).then(change)
    }
}
