//! When a host that is not the owner takes a disk over: step 1 of R7.

use crate::context::Context;
use crate::policy::members::liveness::Liveness;
use crate::safety::disk::Disk;
use crate::safety::metadata::record::{Epoch, Record};
use blockpool_block::Time;
use std::time::Duration;

/// A forwarded read waits this long for an owner whose link is down or whose lease has lapsed, and this long for any.
const DOWN_PATIENCE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(10);
/// A host that is recovering is left alone for one to two of these, doubled for each takeover in a row that didn't end.
/// Those are counted in the record, since a guest that is restarted elsewhere brings a new rival each time.
const PREEMPTION_WAIT: Duration = Duration::from_secs(1);
const MOST_DOUBLINGS: u32 = 4;
const WAITING_READ: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Claim {
    /// The epoch whose owner is dead, is leaving, or has no client of its own.
    pub invited: Option<Epoch>,
    preempt: Option<(Epoch, Time)>,
    read_at: Time,
}

impl Disk {
    pub(crate) fn consider_takeover(&mut self, cx: &mut Context) {
        let record = self.view.record();
        if !self.view.is_settled() || record.deleted {
            return;
        }
        let is_needed = self.writes.are_pending() || self.claim.invited == Some(record.epoch);
        let (read_wait, is_draining) = (self.forwards.longest_wait(cx.now), self.drains_need_an_owner());
        if !is_needed && read_wait.is_none() && !is_draining {
            return;
        }
        let owner = record.owner.filter(|owner| *owner != cx.me);
        owner.inspect(|owner| cx.failure_detector.look_up(&mut cx.io, cx.now, *owner));
        let liveness = owner.map_or(Liveness::Dead, |owner| cx.failure_detector.liveness(owner));
        let patience = match liveness {
            Liveness::Dead => Duration::ZERO,
            _ if !liveness.may_be_listed() || owner.is_some_and(|it| cx.peers.is_down(cx.now, it)) => DOWN_PATIENCE,
            _ => PATIENCE,
        };
        // The operator's command finds hosts through etcd, and so can't take its drain to one that has lapsed.
        if !(is_needed || is_draining && !liveness.may_be_listed() || read_wait.is_some_and(|wait| wait >= patience)) {
            return;
        } else if record.is_recovering() && liveness.may_be_listed() && !self.claim.may_preempt(cx, record) {
            // Nobody tells us when that takeover ends, and it may have ended long ago.
            if cx.now >= self.claim.read_at {
                self.claim.read_at = cx.now + WAITING_READ;
                self.view.read_again();
            }
            return;
        }
        self.view.propose(|record| {
            record.raise_epoch(Some(cx.me));
            self.writes.count(cx.me, &mut record.first_writes);
        });
    }
}

impl Claim {
    fn may_preempt(&mut self, cx: &mut Context, record: &Record) -> bool {
        if let Some((_, at)) = self.preempt.filter(|(waited_for, _)| *waited_for == record.epoch) {
            return cx.now >= at;
        }
        let wait = PREEMPTION_WAIT * (1 << record.abandoned_takeovers().min(MOST_DOUBLINGS));
        self.preempt = Some((record.epoch, cx.now + wait.mul_f64(1.0 + cx.random.fraction())));
        false
    }
}
