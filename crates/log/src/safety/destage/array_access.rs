//! A host's way to the array, which the destage of all its disks shares.

use super::session::Session;
use crate::interface::io::DestageOp;
use crate::policy::pacing::pacer::Pacer;
use crate::policy::pacing::urgency::DestageTiming;
use blockpool_block::{ArrayError, ArrayResult, DiskId, IdleLatency, Incarnation, SessionId, Time};
use std::time::Duration;

pub(crate) struct ArrayAccess {
    pub session: Session,
    pub pacer: Pacer,
    pub timing: DestageTiming,
    /// Something has happened that may let more be destaged, so the scheduler should run.
    pub is_destage_wanted: bool,
}

impl ArrayAccess {
    pub fn new(me: Incarnation, now: Time, time_of_day: Duration) -> ArrayAccess {
        let pacer = Pacer::new(IdleLatency::new(now, time_of_day));
        ArrayAccess { session: Session::new(me), pacer, timing: DestageTiming::default(), is_destage_wanted: false }
    }

    /// Call for every result of destage, even if the disk has another owner by now.
    pub fn handle_result(
        &mut self,
        now: Time,
        disk: DiskId,
        session: SessionId,
        kind: DestageOp,
        result: &ArrayResult,
    ) {
        let is_write = !matches!(kind, DestageOp::Flush);
        match result {
            Ok(_) => {}
            // A refused write is over, and can't land later (R6).
            Err(ArrayError::Refused(_)) if is_write => {}
            Err(_) => self.session.outcome_unknown(disk, session),
        }
        if matches!(result, Err(ArrayError::Fenced)) {
            self.session.give_up(session);
        }
        if is_write {
            self.session.write_ended(disk);
        }
        if let DestageOp::Extent { sent_at, .. } = kind {
            self.pacer.answered(now, sent_at, result.is_ok());
        }
        self.is_destage_wanted = true;
    }
}
