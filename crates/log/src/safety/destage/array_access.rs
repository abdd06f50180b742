//! A host's way to the array, which the destage of all its disks shares.

use super::session::Session;
use crate::interface::io::{DestageOp, OpKind};
use crate::policy::pacing::pacer::Pacer;
use crate::policy::pacing::urgency::DestageTiming;
use blockpool_block::{ArrayError, ArrayResult, IdleLatency, Incarnation, Time};
use std::time::Duration;

pub(crate) struct ArrayAccess {
    pub session: Session,
    pub pacer: Pacer,
    pub timing: DestageTiming,
    /// Something has happened that may let more be destaged, so the scheduler should run.
    pub is_destage_wanted: bool,
    /// The operator is waiting for every write to be logged (R27).
    pub must_log_now: bool,
}

impl ArrayAccess {
    pub fn new(me: Incarnation, now: Time, time_of_day: Duration, redo_interval: Duration) -> ArrayAccess {
        let pacer = Pacer::new(IdleLatency::new(now, time_of_day));
        ArrayAccess {
            session: Session::new(me),
            pacer,
            timing: DestageTiming::new(redo_interval),
            is_destage_wanted: false,
            must_log_now: false,
        }
    }

    /// Call for every result of destage, even if the disk has another owner by now.
    pub fn handle_result(&mut self, now: Time, op: DestageOp, result: &ArrayResult) {
        let is_write = matches!(op.kind, OpKind::Write | OpKind::Discard(_));
        match result {
            Ok(_) => {}
            Err(_) if op.kind == OpKind::Read => {}
            // A refused write is over, and can't land later (R6).
            Err(ArrayError::Refused(_)) if is_write => {}
            Err(ArrayError::Ended(_)) if is_write => self.session.write_failed(),
            Err(_) => self.session.outcome_unknown(op),
        }
        if matches!(result, Err(ArrayError::Fenced)) {
            self.session.give_up(op.session);
        }
        if is_write {
            self.session.write_ended(op.disk, op.volume);
        }
        if let Some(sent_at) = op.paced_at {
            // The pacer compares the latency of writes. An array's reads may be faster or slower for reasons of their own.
            self.pacer.answered(now, sent_at, is_write && result.is_ok());
        }
        self.is_destage_wanted = true;
    }
}
