//! Writes a disk's dirty blocks to the array in passes, one at a time: the diverged bitmap if need be (R11), the
//! extents, a flush (R6), and then the watermark (R2).

use super::array_access::ArrayAccess;
use super::extents::Extent;
use super::session::Session;
use super::truncation::{Truncated, Truncation};
use crate::interface::ids::{Epoch, Version};
use crate::interface::io::{Caller, DestageOp, Io};
use crate::policy::backpressure::limits::backoff;
use crate::policy::pacing::pacer::Pacer;
use crate::safety::contents::bitmap::{self, Diverged, SLOT_BLOCKS};
use crate::safety::contents::disk_contents::DiskContents;
use crate::safety::metadata::record::Record;
use crate::safety::metadata::view::RecordView;
use blockpool_block::{
    ArrayOp, ArrayReply, ArrayResult, BLOCK_BYTES, Block, BlockAddr, DiskId, SessionId, Set, Time, Volume,
};
use std::collections::VecDeque;
use std::time::Duration;

pub(crate) struct Destage {
    disk: DiskId,
    epoch: Epoch,
    pass: Option<Pass>,
    /// What is left to do of a pass that has been flushed.
    truncation: Option<Truncation>,
    /// What this owner has itself flushed to the bitmap's slot, and through which session. The next session may lead
    /// to another mount, whose metadata volume lacks it (R19).
    durable: Option<(SessionId, Diverged)>,
    /// A volume that keeps failing is tried less and less often.
    backoff: Duration,
    retry_at: Time,
}

struct Pass {
    session: SessionId,
    stage: Stage,
    /// The tags of its array operations.
    awaited: Set<u64>,
    /// Since when it has awaited some, and had no answer.
    silent_since: Time,
    /// The disk's own volume has answered one of its writes.
    volume_answers: bool,
    unsent: VecDeque<Extent>,
    sent: Vec<(BlockAddr, Version)>,
    /// It holds no write later than this.
    committed: Version,
}

enum Stage {
    WriteBitmap(Diverged),
    FlushBitmap(Diverged),
    Write,
    Flush,
}

impl Pass {
    fn send(&mut self, io: &mut Io, session: &mut Session, disk: DiskId, kind: DestageOp, op: ArrayOp) {
        if self.awaited.is_empty() {
            self.silent_since = io.now();
        }
        if let ArrayOp::Write { volume, .. } | ArrayOp::Discard { volume, .. } = &op {
            session.write_sent(disk, volume.id);
        }
        self.awaited.insert(io.array(Caller::Destage { disk, session: self.session, kind }, op));
    }

    fn flush(&mut self, io: &mut Io, session: &mut Session, disk: DiskId, volume: Volume) {
        debug_assert!(self.awaited.is_empty(), "a flush covers only the writes that have ended (R6)");
        self.send(io, session, disk, DestageOp::Flush, ArrayOp::Flush { session: self.session, volume });
    }
}

impl Destage {
    pub fn new(disk: DiskId, epoch: Epoch) -> Destage {
        let (pass, truncation, durable, backoff, retry_at) = Default::default();
        Destage { disk, epoch, pass, truncation, durable, backoff, retry_at }
    }

    pub fn may_begin_pass(&self, now: Time) -> bool {
        self.pass.is_none() && self.truncation.is_none() && now >= self.retry_at
    }

    /// None if a write of a failed pass may still land (R6), or the disk can't be written through the session yet (R12).
    pub fn session_for_pass(&self, session: &Session, view: &mut RecordView) -> Option<SessionId> {
        let mut is_quiet = session.is_quiet(self.disk);
        if planted!(OwnWritesOutstanding) && self.backoff.is_zero() {
            is_quiet = true;
        }
        session.usable().filter(|session| is_quiet && view.confirms(*session, self.epoch))
    }

    /// `through` is what `session_for_pass` gave.
    pub fn begin_pass(
        &mut self,
        io: &mut Io,
        session: &mut Session,
        through: SessionId,
        record: &Record,
        contents: &DiskContents,
        extents: Vec<Extent>,
    ) {
        debug_assert!(self.may_begin_pass(io.now()), "one pass at a time");
        let durable = self.durable.as_ref().filter(|(flushed_through, _)| *flushed_through == through);
        let mut addrs = extents.iter().flat_map(|extent| (extent.start..).take(extent.blocks.len()));
        let mut is_marked = durable.is_some_and(|(_, durable)| addrs.all(|addr| durable.contains(addr)));
        if planted!(NoBitmap) {
            is_marked = true;
        }
        let mut pass = Pass {
            session: through,
            stage: Stage::Write,
            awaited: Set::default(),
            silent_since: io.now(),
            volume_answers: false,
            unsent: extents.into(),
            sent: Vec::new(),
            committed: contents.committed(),
        };
        if let Some(origin) = record.origin.as_ref().filter(|_| !is_marked) {
            // It marks all that is dirty, so the passes over the rest of a backlog need no write of their own. And a
            // gap is shorter than a region, so it lies in the regions of the blocks around it.
            let slot = contents.maps().diverged.encode(self.disk);
            pass.stage = Stage::WriteBitmap(bitmap::decode(self.disk, &slot, record.blocks()).expect("just encoded"));
            let start = u64::from(origin.bitmap_slot) * SLOT_BLOCKS;
            let op =
                ArrayOp::Write { session: through, volume: Volume::metadata(), start, blocks: Block::split(&slot) };
            pass.send(io, session, self.disk, DestageOp::Bitmap, op);
        }
        self.pass = Some(pass);
    }

    /// None if there is no pass. What a pass wrote through a session that has ended is written again (R6).
    pub fn unsent_extents(&mut self, session: &Session) -> Option<usize> {
        self.pass.take_if(|pass| Some(pass.session) != session.usable());
        self.pass.as_ref().map(|pass| pass.unsent.len())
    }

    pub fn is_hung(&self, now: Time, pacer: &Pacer) -> bool {
        let is_hung = |pass: &Pass| !pass.awaited.is_empty() && now.since(pass.silent_since) >= pacer.hung_after();
        self.pass.as_ref().is_some_and(is_hung)
    }

    /// Whether its dirty data can't be expected to drain.
    pub fn is_stuck(&self, now: Time, array: &ArrayAccess) -> bool {
        let has_failed = !self.backoff.is_zero();
        has_failed || self.is_hung(now, &array.pacer) || array.session.lingers_for(self.disk)
    }

    /// Whether its pass has written to the volume, and had no answer yet.
    pub fn awaits_first_answer(&self) -> bool {
        self.pass.as_ref().is_some_and(|pass| !pass.sent.is_empty() && !pass.volume_answers)
    }

    /// Leaves what has not been sent to a later pass, so that blocks that are overwritten meanwhile are not kept alive.
    pub fn cut_pass_short(&mut self) {
        if let Some(pass) = &mut self.pass {
            pass.unsent.truncate(usize::from(pass.sent.is_empty()));
        }
    }

    /// Sends what the pacer allows. False if that was not all. While `another_hangs`, this volume may do so too. It
    /// then gets a single write, outside the pacer's window, until it has answered that.
    pub fn send_extents(&mut self, io: &mut Io, array: &mut ArrayAccess, record: &Record, another_hangs: bool) -> bool {
        let Some(pass) = self.pass.as_mut().filter(|pass| matches!(pass.stage, Stage::Write)) else { return true };
        let is_on_trial = another_hangs && !pass.volume_answers;
        loop {
            if is_on_trial && !pass.sent.is_empty() {
                return true;
            }
            let may_send = |_: &mut Extent| is_on_trial || array.pacer.try_send(io.now());
            let Some(Extent { start, blocks, versions }) = pass.unsent.pop_front_if(may_send) else { break };
            let kind = DestageOp::Extent { sent_at: io.now(), bytes: versions.len() * BLOCK_BYTES };
            let (session, volume) = (pass.session, record.volume.clone());
            let op = if blocks.iter().all(Block::is_zero) {
                ArrayOp::Discard { session, volume, range: start..start + blocks.len() as u64 }
            } else {
                ArrayOp::Write { session, volume, start, blocks }
            };
            pass.sent.extend(versions);
            pass.send(io, &mut array.session, self.disk, kind, op);
        }
        pass.unsent.is_empty()
    }

    /// True if the pass has now been flushed, so that `truncate` has work.
    pub fn handle_result(
        &mut self,
        io: &mut Io,
        session: &mut Session,
        record: &Record,
        tag: u64,
        mut result: ArrayResult,
    ) -> bool {
        let Some(mut pass) = self.pass.take_if(|pass| pass.awaited.remove(&tag)) else { return false };
        pass.silent_since = io.now();
        pass.volume_answers |= matches!(pass.stage, Stage::Write);
        if planted!(FailedWriteCounts) {
            result = Ok(ArrayReply::Done);
        }
        if let Err(error) = result {
            tracing::warn!(disk = %record.volume, %error, "an array write failed; the data stays in the log");
            self.backoff = backoff(self.backoff);
            self.retry_at = io.now() + self.backoff;
            return false;
        }
        pass.stage = match std::mem::replace(&mut pass.stage, Stage::Write) {
            Stage::WriteBitmap(marked) => {
                let mut volume = Volume::metadata();
                if planted!(BitmapNotFlushed) {
                    volume = record.volume.clone();
                }
                pass.flush(io, session, self.disk, volume);
                Stage::FlushBitmap(marked)
            }
            Stage::FlushBitmap(marked) => {
                self.durable = Some((pass.session, marked));
                Stage::Write
            }
            Stage::Write if pass.awaited.is_empty() && pass.unsent.is_empty() => {
                if planted!(NoFlush) {
                    self.end_pass(io, pass);
                    return true;
                }
                pass.flush(io, session, self.disk, record.volume.clone());
                Stage::Flush
            }
            Stage::Write => Stage::Write,
            Stage::Flush => {
                self.end_pass(io, pass);
                return true;
            }
        };
        self.pass = Some(pass);
        false
    }

    fn end_pass(&mut self, io: &mut Io, pass: Pass) {
        self.backoff = Duration::ZERO;
        io.stats_mut().blocks_destaged += pass.sent.len() as u64;
        self.truncation = Some(Truncation::new(io.now(), pass.sent, pass.committed));
    }

    /// Takes the next step in dropping a flushed pass from the log, if one is due.
    pub fn truncate(&mut self, io: &mut Io, contents: &mut DiskContents) -> Option<Truncated> {
        let truncation = self.truncation.as_mut()?;
        if io.now() < truncation.ready_at() {
            io.set_alarm(truncation.ready_at(), self.disk);
            return None;
        }
        let truncated = truncation.step(io.now(), contents);
        self.truncation.take_if(|_| truncated.ends_pass);
        Some(truncated)
    }
}
