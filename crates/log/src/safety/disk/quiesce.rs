//! Brings a disk to a standstill so that the operator's command can delete it (R22).
//!
//! The host begins a takeover that seals and fences, but gathers no log and never serves. Nobody can then acknowledge
//! a write or change the array without raising the epoch again, so a compare-and-swap at this epoch may retire the
//! disk. The holders keep their logs until they see that swap. If it doesn't come, an ordinary takeover follows.

use crate::context::Context;
use crate::interface::client::QuiesceError;
use crate::interface::io::Output;
use crate::safety::disk::{Disk, Ownership};
use crate::safety::metadata::record::Epoch;
use crate::safety::takeover::{Purpose, Takeover};
use blockpool_block::Time;
use std::time::Duration;

/// Each request is answered this soon, so that a command with many disks is not held up by one.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How long the disk stands still after the last request. A command that says nothing for longer was interrupted.
const HOLD: Duration = Duration::from_secs(10);

pub(crate) struct Quiesce {
    /// The epoch that this host raises, or has raised, the disk to.
    epoch: Epoch,
    hold_until: Time,
    /// The tag of each unanswered request, and when it came.
    requests: Vec<(u64, Time)>,
}

impl Disk {
    /// `seen` is the epoch at which the operator found that the disk has no client.
    pub fn quiesce(&mut self, cx: &mut Context, tag: u64, seen: Epoch) {
        let is_begun = self.quiescing_takeover().is_some_and(|takeover| takeover.epoch == seen);
        let epoch = if is_begun { seen } else { Epoch(seen.0.saturating_add(1)) };
        let quiesce = self.quiesce.get_or_insert(Quiesce { epoch, hold_until: cx.now, requests: Vec::new() });
        quiesce.hold_until = cx.now + HOLD;
        quiesce.requests.push((tag, cx.now));
    }

    /// What this host's takeover at this epoch is for.
    pub(crate) fn purpose_of(&self, epoch: Epoch) -> Purpose {
        let is_asked = self.quiesce.as_ref().is_some_and(|quiesce| quiesce.epoch == epoch);
        if is_asked { Purpose::Quiesce } else { Purpose::Serve }
    }

    pub(crate) fn quiescing_takeover(&self) -> Option<&Takeover> {
        match &self.ownership {
            Ownership::Recovering(takeover) if takeover.purpose() == Purpose::Quiesce => Some(takeover),
            _ => None,
        }
    }

    pub(crate) fn step_quiesce(&mut self, cx: &mut Context) {
        let progress = self.quiesce.as_ref().map(|quiesce| self.progress(quiesce.epoch));
        if let (Some(quiesce), Some(result)) = (&mut self.quiesce, progress) {
            let is_pending = result == Err(QuiesceError::NotYet);
            let is_due = |(_, asked_at): &mut (u64, Time)| !is_pending || cx.now.since(*asked_at) >= ANSWER_WITHIN;
            for (tag, _) in quiesce.requests.extract_if(.., is_due) {
                cx.io.output(Output::Quiesced { tag, result });
            }
            if result == Err(QuiesceError::Interrupted) || cx.now >= quiesce.hold_until {
                self.quiesce = None;
            }
        }
        let needs_new_epoch = match &self.quiesce {
            Some(quiesce) => self.view.record().epoch < quiesce.epoch,
            // The command may still make its swap, so nothing is served or destaged at the epoch that it was given.
            None => self.quiescing_takeover().is_some(),
        };
        if planted!(ServeAtQuiescedEpoch) && needs_new_epoch && self.quiesce.is_none() {
            self.ownership = Ownership::Recovering(Box::new(Takeover::new(cx, self.view.known(), 0, Purpose::Serve)));
        } else if needs_new_epoch && self.view.is_settled() {
            self.view.propose(|record| {
                record.raise_epoch(Some(cx.me));
                if planted!(QuiesceDropsSegments) {
                    record.segments.clear();
                }
            });
        }
    }

    fn progress(&self, epoch: Epoch) -> Result<Epoch, QuiesceError> {
        let record = self.view.record();
        match self.quiescing_takeover().filter(|takeover| takeover.epoch == epoch) {
            _ if self.writes.clients() > 0 || record.deleted => Err(QuiesceError::Interrupted),
            Some(takeover) if takeover.has_quiesced() => Ok(epoch),
            Some(_) => Err(QuiesceError::NotYet),
            None if record.epoch.0 + 1 == epoch.0 => Err(QuiesceError::NotYet),
            None => Err(QuiesceError::Interrupted),
        }
    }
}
