//! What hosts tell each other about sessions, through the shared mount.
//!
//! Each writer process has a few counters, which serve all its sessions. Those are numbered from 0, so "all sessions
//! below n are fenced" is one number.

use blockpool_block::{SessionId, VolumeId};
use serde::{Deserialize, Serialize};
use std::io::{self, ErrorKind};

/// How many sessions one writer can have. A counter at this value covers them all.
pub const ALL_SESSIONS: u32 = 1 << 12;

/// Random, and the same for all the sessions of one writer process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    pub fn session(self, number: u32) -> SessionId {
        SessionId(self.0 * u64::from(ALL_SESSIONS) + u64::from(number))
    }

    /// The session's writer, and its number there.
    pub fn of(session: SessionId) -> (WriterId, u32) {
        (WriterId(session.0 / u64::from(ALL_SESSIONS)), (session.0 % u64::from(ALL_SESSIONS)) as u32)
    }
}

#[derive(Clone, Copy)]
pub enum Counter {
    /// Another host wants the sessions below this number to end.
    Revoked,
    /// No write of a session below this number can land any more. This counter is never removed.
    Fenced,
    /// Changes for as long as the holder is alive, and can't yet do as asked.
    Pulse,
}

/// The sessions below `closed` take no more writes, and can change no volumes but these. That stays true for ever, so
/// an old copy is safe to act on. Unlike a counter it needs space, and so may be missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    pub closed: u32,
    pub volumes: Vec<VolumeId>,
}

/// One writer's marks.
pub trait Marks: Sized {
    /// Asks the server, whatever this client has cached.
    async fn get(&self, counter: Counter) -> io::Result<u32>;

    /// Only [`Counter::Fenced`] has to be durable. The others are repeated for as long as they matter.
    async fn set(&self, counter: Counter, value: u32) -> io::Result<()>;

    /// None if it is missing or torn.
    async fn unfinished(&self) -> Option<Unfinished>;

    async fn set_unfinished(&self, unfinished: &Unfinished) -> io::Result<()>;

    /// The same writer's marks, in whatever is at the mount point now.
    async fn reopen(&self) -> Option<Self>;

    /// Always writes, so success shows that the mount takes marks. Of two hosts that race the lower may win, which is
    /// safe: a lower number claims less.
    async fn raise(&self, counter: Counter, value: u32) -> io::Result<()> {
        self.set(counter, value.max(self.get(counter).await?)).await
    }
}

/// Whether the error says that a counter is missing or damaged, which no retry mends.
pub(super) fn is_unusable(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::NotFound | ErrorKind::InvalidData)
}
