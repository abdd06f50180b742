//! Clients that may have seen their handshakes end, and that the driver doesn't have yet.
//!
//! A first write waits for them, since it must deal with every connection to its disk that came before it (R10).

use blockpool_block::DiskId;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Default)]
pub struct Arrivals(Arc<Mutex<State>>);

#[derive(Default)]
struct State {
    begun: u64,
    /// Each with the value of `begun` before it.
    under_way: BTreeSet<(DiskId, u64)>,
}

/// Ends when it is dropped.
pub struct Arrival(Arrivals, (DiskId, u64));

impl Arrivals {
    pub fn begin(&self, disk: DiskId) -> Arrival {
        let mut state = self.state();
        let key = (disk, state.begun);
        state.under_way.insert(key);
        state.begun += 1;
        Arrival(self.clone(), key)
    }

    pub fn begun(&self) -> u64 {
        self.state().begun
    }

    /// Whether any of the first `begun` arrivals is for this disk, and still under way.
    pub fn has_any(&self, disk: DiskId, begun: u64) -> bool {
        self.state().under_way.range((disk, 0)..(disk, begun)).next().is_some()
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("nothing panics under this lock")
    }
}

impl Drop for Arrival {
    fn drop(&mut self) {
        self.0.state().under_way.remove(&self.1);
    }
}
