//! Brings a disk to a standstill so that the operator's command can delete it (R22).
//!
//! The host begins a takeover that seals and fences, but gathers no log and never serves. Nobody can then acknowledge
//! a write or change the array without raising the epoch again, so a compare-and-swap at this epoch may retire the
//! disk. The replicas keep their logs until they see that swap. If it doesn't come, an ordinary takeover follows.

use crate::interface::client::QuiesceError;
use crate::interface::ids::Epoch;
use crate::interface::io::Io;
use crate::interface::output::Output;
use crate::safety::metadata::record::Record;
use crate::safety::takeover::Takeover;
use crate::safety::takeover::seal::Purpose;
use blockpool_block::Time;
use std::time::Duration;

/// Each request is answered this soon, so that a command with many disks is not held up by one.
const ANSWER_WITHIN: Duration = Duration::from_secs(1);
/// How long the disk stands still after the last request. A command that says nothing for longer was interrupted.
const HOLD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Quiesce(Option<Hold>);

struct Hold {
    /// The epoch that this host raises, or has raised, the disk to.
    epoch: Epoch,
    until: Time,
    /// The tag of each unanswered request, and when it came.
    requests: Vec<(u64, Time)>,
}

impl Quiesce {
    pub fn is_requested(&self) -> bool {
        self.0.is_some()
    }

    /// `seen` is the epoch at which the operator found that the disk has no attachment. `takeover` is this host's, if it is
    /// quiescing the disk already.
    pub fn request(&mut self, now: Time, tag: u64, seen: Epoch, takeover: Option<&Takeover>) {
        let is_begun = takeover.is_some_and(|takeover| takeover.epoch() == seen);
        let epoch = if is_begun { seen } else { Epoch(seen.0.saturating_add(1)) };
        let hold = self.0.get_or_insert(Hold { epoch, until: now, requests: Vec::new() });
        hold.until = now + HOLD;
        hold.requests.push((tag, now));
    }

    /// What this host's takeover at this epoch is for.
    pub fn purpose_of(&self, epoch: Epoch) -> Purpose {
        if self.0.as_ref().is_some_and(|hold| hold.epoch == epoch) { Purpose::Quiesce } else { Purpose::Serve }
    }

    /// Answers the requests that are due. True if the epoch must be raised, to begin the standstill or to end it.
    pub fn step(&mut self, io: &mut Io, record: &Record, takeover: Option<&Takeover>) -> bool {
        if let Some(hold) = &mut self.0 {
            let (now, result) = (io.now(), hold.progress(record, takeover));
            let is_pending = result == Err(QuiesceError::NotYet);
            let is_due = |(_, asked_at): &mut (u64, Time)| !is_pending || now.since(*asked_at) >= ANSWER_WITHIN;
            for (tag, _) in hold.requests.extract_if(.., is_due) {
                io.output(Output::Quiesced { tag, result });
            }
            if result == Err(QuiesceError::Interrupted) || now >= hold.until {
                self.0 = None;
            }
        }
        match &self.0 {
            Some(hold) => record.epoch < hold.epoch,
            // The command may still make its swap, so nothing is served or destaged at the epoch that it was given.
            None => takeover.is_some(),
        }
    }
}

impl Hold {
    fn progress(&self, record: &Record, takeover: Option<&Takeover>) -> Result<Epoch, QuiesceError> {
        if !record.attachments.is_empty() || record.deleted {
            return Err(QuiesceError::Interrupted);
        }
        match takeover.filter(|takeover| takeover.epoch() == self.epoch) {
            Some(takeover) if takeover.has_quiesced() => Ok(self.epoch),
            Some(_) => Err(QuiesceError::NotYet),
            None if record.epoch.0 + 1 == self.epoch.0 => Err(QuiesceError::NotYet),
            None => Err(QuiesceError::Interrupted),
        }
    }
}
