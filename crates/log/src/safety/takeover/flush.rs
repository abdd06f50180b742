//! The end of step 3 of a takeover (R7): flushes a volume, so that all that former owners wrote to it is durable.

use crate::interface::io::{Caller, Io};
use crate::policy::backpressure::limits::backoff;
use crate::safety::destage::session::Session;
use blockpool_block::{ArrayError, ArrayOp, ArrayResult, DiskId, SessionId, Time, Volume};
use std::time::Duration;

#[derive(Default)]
pub(crate) struct VolumeFlush {
    /// The tag of the flush that is under way, and the session that it went through.
    call: Option<(u64, SessionId)>,
    backoff: Duration,
    retry_at: Time,
    has_failed: bool,
    is_done: bool,
}

impl VolumeFlush {
    /// True once the volume is flushed.
    pub fn step(&mut self, io: &mut Io, own: &Session, disk: DiskId, volume: &Volume) -> bool {
        let is_due = !self.is_done && self.call.is_none() && io.now() >= self.retry_at;
        if let Some(session) = own.usable().filter(|_| is_due) {
            let op = ArrayOp::Flush { session, volume: volume.clone() };
            self.call = Some((io.array(Caller::Takeover(disk), op), session));
        }
        self.is_done
    }

    /// Whether a flush has failed since the last call.
    pub fn take_failure(&mut self) -> bool {
        std::mem::take(&mut self.has_failed)
    }

    pub fn handle_array(&mut self, now: Time, own: &mut Session, tag: u64, result: &ArrayResult) {
        let Some((_, session)) = self.call.take_if(|(call, _)| *call == tag) else { return };
        let Err(error) = result else {
            self.is_done = true;
            return;
        };
        // Other errors leave the session alone, as this owner has written nothing yet. A new session restarts every pass
        // of this host, which a missing or broken volume must not cause at each try.
        if *error == ArrayError::Fenced {
            own.give_up(session);
        }
        self.has_failed = true;
        self.backoff = backoff(self.backoff);
        self.retry_at = now + self.backoff;
    }
}
