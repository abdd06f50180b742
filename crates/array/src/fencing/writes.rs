//! Which of one writer's sessions are closed, and which of their writes may still land.
//!
//! The writer process keeps such a count, and so does the daemon, which needs it if that process dies.

use super::clock::Clock;
use super::marks::ALL_SESSIONS;
use crate::Error;
use blockpool_block::{VolumeId, planted};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

/// Writes that take longer than this to return are reported as unfinished, so that other disks need not wait for them.
pub(super) const PATIENCE: Duration = Duration::from_millis(200);
/// Far less than the interval between an asker's looks.
const COUNT_EVERY: Duration = Duration::from_millis(5);

/// Its clones share the count.
#[derive(Clone, Default)]
pub struct Writes(Arc<Mutex<State>>);

/// A session's number, and a volume.
pub type Target = (u32, VolumeId);

#[derive(Default)]
struct State {
    /// The sessions below this number take no more writes.
    closed: u32,
    in_flight: BTreeMap<Target, usize>,
    /// Writes that the writer process took and never answered.
    lost: Vec<Target>,
}

/// Stands for one write in flight, until it is dropped.
pub struct Permit {
    writes: Writes,
    target: Target,
}

impl Writes {
    /// All sessions are closed, and these writes will never be answered.
    pub(super) fn of_dead_writer(lost: Vec<Target>) -> Writes {
        Writes(Arc::new(Mutex::new(State { closed: ALL_SESSIONS, lost, ..State::default() })))
    }

    /// None if the session is closed.
    pub fn permit(&self, session: u32, volume: VolumeId) -> Option<Permit> {
        let mut state = self.state();
        (session >= state.closed || planted!(ClosedSessionWrites)).then(|| {
            *state.in_flight.entry((session, volume)).or_default() += 1;
            Permit { writes: self.clone(), target: (session, volume) }
        })
    }

    /// Returns how many sessions are closed now, which may be more.
    pub fn close_below(&self, session: u32) -> u32 {
        let mut state = self.state();
        state.closed = state.closed.max(session);
        state.closed
    }

    pub fn are_all_closed(&self) -> bool {
        self.state().closed >= ALL_SESSIONS
    }

    /// Lost writes don't count, since they never will.
    pub fn have_all_returned(&self) -> bool {
        self.state().in_flight.is_empty()
    }

    /// A daemon's fence of its own session. It closes the earlier ones too.
    pub async fn give_up(&self, clock: &impl Clock, session: u32) -> Result<(), Error> {
        self.close_below(session + 1);
        let unfinished = self.unfinished(clock, session..session + 1, PATIENCE).await;
        if unfinished.is_empty() || planted!(OwnFenceDoesNotWait) {
            return Ok(());
        }
        Err(Error::StillWriting { volumes: Some(volumes(&unfinished)) })
    }

    /// Gives these sessions' writes some time to return, and tells of those that may still land.
    pub(super) async fn unfinished(&self, clock: &impl Clock, sessions: Range<u32>, patience: Duration) -> Vec<Target> {
        let (is_ours, until) = (|(session, _): &&Target| sessions.contains(session), clock.now() + patience);
        while self.state().in_flight.keys().any(|target| is_ours(&target)) && clock.now() < until {
            clock.sleep(COUNT_EVERY).await;
        }
        let state = self.state();
        state.in_flight.keys().chain(&state.lost).filter(is_ours).copied().collect()
    }

    /// Only with proof that the lost writes are over.
    pub(super) fn forget_lost(&self) {
        self.state().lost.clear();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().expect("not poisoned")
    }
}

/// The volumes of these writes, each once.
pub(super) fn volumes(writes: &[Target]) -> Vec<VolumeId> {
    let mut volumes: Vec<_> = writes.iter().map(|(_, volume)| *volume).collect();
    volumes.sort();
    volumes.dedup();
    volumes
}

impl Permit {
    /// Nobody will ever say that this write has returned.
    pub fn lose(self) {
        self.writes.state().lost.push(self.target);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let mut state = self.writes.state();
        match state.in_flight.get_mut(&self.target) {
            Some(count) if *count > 1 => *count -= 1,
            _ => _ = state.in_flight.remove(&self.target),
        }
    }
}
