//! Where an epoch's next batch goes. No place is ever given other bytes than it may already have (S3).

use crate::batch::{Batch, Draft, confirm};
use crate::error::{Error, Result};
use crate::file::{File, FileId, Kind};
use crate::files::Files;
use crate::header::Preamble;
use crate::io::Io;
use crate::output::Numbers;
use crate::position::{Epoch, Position};
use crate::settings::Settings;
use crate::staging::Reservations;

/// A new segment costs a few ops, and one more to delete.
const WORTH_FREEING_BYTES: u64 = 1 << 20;

pub(crate) struct Log {
    pub numbers: Numbers,
    pub settings: Settings,
    pub reservations: Reservations,
    epoch: Epoch,
    next: Next,
    /// No header has been sent to a segment from this number on.
    unused_from: u32,
    /// How many tries in a row the array has failed.
    failures: u32,
}

#[derive(Clone, Copy)]
enum Next {
    NewSegment,
    After(Position),
    /// This batch was begun, and any part of it may still land. Only the same bytes may go there.
    Again(Position),
}

impl Log {
    pub fn new(epoch: Epoch, settings: Settings) -> Log {
        let (numbers, reservations) = (Numbers::for_owner(epoch), Reservations::default());
        Log { numbers, settings, reservations, epoch, next: Next::NewSegment, unused_from: 0, failures: 0 }
    }

    /// Succeeds once the batch is durable and has been read back (D2). A staged one names its segment.
    pub async fn write(&mut self, files: Files<'_, impl Io>, draft: Draft, staged: Option<FileId>) -> Result<Batch> {
        let before = draft.before();
        // The batch would fail for this at its end, and leave another copy of itself.
        if let Some(before) = before.filter(|_| self.failures > 0 && !planted!(NoReadBack)) {
            confirm(files, before, before.epoch == self.epoch).await?;
        }
        let preamble = staged.map_or_else(|| self.place(&draft), |file| draft.place(file, 0))?;
        let position = preamble.position;
        if before.is_some_and(|before| before >= position) {
            return Error::refused("an epoch's number must exceed that of its base");
        }

        (self.next, self.unused_from) = (Next::Again(position), position.segment + 1);
        let result = draft.write(files, &preamble, before, &self.settings).await;
        match result {
            Ok(_) => (self.next, self.failures) = (Next::After(position), 0),
            // A bad sector, or a file that may have lost a write, can fail for ever. But a segment that is left can't be
            // deleted until a later one counts (S11), so they are left ever more rarely.
            Err(Error::Array(_)) => {
                self.failures = self.failures.saturating_add(1);
                if self.failures.is_power_of_two() {
                    self.next = Next::NewSegment;
                }
            }
            // That file has been deleted, and a copy of the request may still land. So its name is never needed again.
            Err(Error::Damaged(ref name)) if *name == File::Header(position).name() => self.next = Next::NewSegment,
            // On a full array, each new segment would use up whatever room appears.
            Err(_) => {}
        }
        result
    }

    /// No job drops the segment that batches go to, so this lets its room be freed.
    pub fn leave_segment(&mut self) {
        if self.is_worth_leaving() {
            self.next = Next::NewSegment;
        }
    }

    /// Whether the next batch's place is behind this position.
    pub fn writes_after(&self, mark: Position) -> bool {
        match self.next {
            Next::NewSegment => mark.epoch != self.epoch || mark.segment < self.numbers.next(),
            Next::After(last) => last == mark,
            Next::Again(begun) => begun > mark,
        }
    }

    /// Whether a batch at the start of this segment would follow all that has been begun.
    pub fn may_go_on_in(&self, segment: FileId) -> bool {
        segment.epoch == self.epoch && segment.number >= self.unused_from
    }

    pub fn is_worth_leaving(&self) -> bool {
        matches!(self.next, Next::After(last) if last.bytes().end >= WORTH_FREEING_BYTES)
    }

    fn place(&self, draft: &Draft) -> Result<Preamble> {
        match self.next {
            Next::After(last) if last.bytes().end < self.settings.segment_bytes.into() => {
                return draft.place(FileId::of(last), last.bytes().end);
            }
            Next::Again(begun) => {
                let preamble = draft.place(FileId::of(begun), begun.bytes().start)?;
                if preamble.position == begun || planted!(OtherBytesInPlace) {
                    return Ok(preamble);
                }
            }
            Next::After(_) | Next::NewSegment => {}
        }
        let in_gap = self.reservations.gap_from(self.unused_from);
        let in_gap = in_gap.map(|number| Ok(FileId { epoch: self.epoch, number, kind: Kind::Log }));
        draft.place(in_gap.unwrap_or_else(|| self.numbers.take(Kind::Log))?, 0)
    }
}
