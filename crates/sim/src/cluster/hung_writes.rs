//! For an array that can fence, but whose fence may find writes hung. It then only closes the session.

use blockpool_block::{SessionId, Set, VolumeId};
use std::collections::BTreeMap;

#[derive(Default)]
pub(super) struct HungWrites {
    /// Sessions that take no new writes, although those on their way still land.
    closed: Set<SessionId>,
    on_their_way: BTreeMap<(SessionId, VolumeId), usize>,
}

impl HungWrites {
    pub fn is_closed(&self, session: SessionId) -> bool {
        self.closed.contains(&session)
    }

    pub fn write_sent(&mut self, write: (SessionId, VolumeId)) {
        *self.on_their_way.entry(write).or_default() += 1;
    }

    pub fn write_ended(&mut self, write: (SessionId, VolumeId)) {
        self.on_their_way.entry(write).and_modify(|count| *count -= 1);
        self.on_their_way.retain(|_, count| *count > 0);
    }

    /// Gives the volumes that the session can still change.
    pub fn close(&mut self, session: SessionId) -> Vec<VolumeId> {
        self.closed.insert(session);
        self.on_their_way.keys().filter(|(of, _)| *of == session).map(|(_, volume)| *volume).collect()
    }
}
