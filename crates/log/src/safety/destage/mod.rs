//! Writes a disk's dirty blocks to the array in passes, one at a time: the diverged bitmap if need be (R11), the
//! extents, a flush (R6), and then the watermark (R2).

pub mod extents;
pub mod session;
pub mod truncation;

use crate::context::Context;
use crate::interface::client::Throttled;
use crate::interface::io::{Caller, DestageOp};
use crate::policy::backpressure::limits::backoff;
use crate::policy::backpressure::trims;
use crate::safety::contents::bitmap::{self, Diverged, SLOT_BLOCKS};
use crate::safety::contents::entries::Version;
use crate::safety::metadata::record::Record;
use crate::safety::metadata::view::RecordView;
use crate::safety::owner::{Demand, Owner};
use blockpool_block::{ArrayOp, ArrayResult, BLOCK_BYTES, Block, BlockAddr, SessionId, Set, Time, Volume};
use extents::{Extent, ImageCache};
use std::collections::VecDeque;
use std::time::Duration;
use truncation::Truncation;

/// Dirty data waits for overwrites and neighbours, but no longer than this,
const GREATEST_AGE: Duration = Duration::from_secs(30);
/// or than this after the end of a burst of at least this many blocks,
const QUIET: Duration = Duration::from_secs(1);
const BURST_BLOCKS: usize = 64;
/// unless the host reads the array this often, as when its cache is cold, and the reads come first;
const COLD_MISSES_PER_SECOND: f64 = 8.0;
/// or than until this share of the buffers is full.
const PRESSURE: f64 = 0.3;

#[derive(Default)]
pub(crate) struct Destage {
    pass: Option<Pass>,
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

/// How soon a disk should be destaged; the least goes first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Its writes are acknowledged only once flushed.
    WriteThrough,
    /// It has just moved here, and its writer waits for room. The pass has this many extents.
    Arrived(usize),
    /// Somebody waits for it, or it has too few copies.
    Awaited(Time),
    Due(Time),
}

impl Urgency {
    /// Whether its pass overtakes those that are under way.
    pub fn goes_first(self) -> bool {
        matches!(self, Urgency::WriteThrough | Urgency::Arrived(_))
    }
}

impl Pass {
    fn send(&mut self, cx: &mut Context, record: &Record, kind: DestageOp, op: ArrayOp) {
        if self.awaited.is_empty() {
            self.silent_since = cx.now;
        }
        if let ArrayOp::Write { volume, .. } | ArrayOp::Discard { volume, .. } = &op {
            cx.session.write_sent(record.id, volume.id);
        }
        self.awaited.insert(cx.io.array(Caller::Destage { disk: record.id, session: self.session, kind }, op));
    }

    fn flush(&mut self, cx: &mut Context, record: &Record, volume: Volume) {
        self.send(cx, record, DestageOp::Flush, ArrayOp::Flush { session: self.session, volume });
    }
}

impl Owner {
    /// None if a pass is under way, or none is wanted yet.
    pub fn urgency(&self, cx: &Context, record: &Record, demand: Demand) -> Option<Urgency> {
        let is_between_passes = self.destage.pass.is_none() && self.truncation.is_none();
        let oldest = self.dirty.oldest_time().filter(|_| is_between_passes && cx.now >= self.destage.retry_at)?;
        let quiet = cx.now.since(self.dirty.newest_time()?);
        if record.is_recovering() && !self.lacks_peers {
            None
        } else if !self.unflushed.is_empty() {
            Some(Urgency::WriteThrough)
        } else if let Some(extents) = self.short_pass(cx) {
            Some(Urgency::Arrived(extents))
        } else if self.is_awaited(cx, demand) {
            Some(Urgency::Awaited(oldest))
        } else {
            let has_settled = quiet >= QUIET && (self.dirty.blocks() >= BURST_BLOCKS || demand.clients == 0);
            // The pacer should learn the array's latency before there is a queue.
            let is_convenient = has_settled || cx.pacer.idle.seconds().is_none() && self.dirty.blocks() >= BURST_BLOCKS;
            let is_due = cx.now.since(oldest) >= GREATEST_AGE
                || is_convenient && cx.misses_per_second < COLD_MISSES_PER_SECOND
                || cx.pressure() >= PRESSURE
                || self.log.size().zeros() >= trims::DUE_BLOCKS
                || self.throttled.is_some();
            is_due.then_some(Urgency::Due(oldest))
        }
    }

    pub fn short_pass(&self, cx: &Context) -> Option<usize> {
        let lacks_room = matches!(self.throttled, Some(Throttled::BuffersFull | Throttled::PeerFull));
        self.inheritance.short_pass(cx.pacer.pass_extents()).filter(|_| lacks_room)
    }

    pub fn is_awaited(&self, cx: &Context, demand: Demand) -> bool {
        let by_writer = !self.unflushed.is_empty() || self.is_stopped_by_own_log;
        let by_host = cx.leaving || cx.now < cx.room_wanted_until;
        self.dirty.blocks() > 0 && (by_writer || by_host || demand.draining || self.lacks_peers)
    }

    /// False if the disk can't be written through this session yet (R12), or a write of a failed pass may land (R6).
    pub fn begin_pass(
        &mut self,
        cx: &mut Context,
        view: &mut RecordView,
        images: &dyn ImageCache,
        most_extents: usize,
    ) -> bool {
        let overlooks_earlier_ownership = planted!(OwnWritesOutstanding) && self.destage.backoff.is_zero();
        if !cx.session.is_quiet(self.disk) && !overlooks_earlier_ownership {
            return false;
        }
        let Some(session) = cx.session.usable().filter(|session| view.confirms(*session, self.epoch)) else {
            return false;
        };
        let record = view.record();
        let unsent: VecDeque<Extent> = self.plan(cx, record, images, most_extents).into();
        let is_marked =
            self.destage.durable.as_ref().filter(|(through, _)| *through == session).is_some_and(|(_, durable)| {
                unsent
                    .iter()
                    .all(|extent| (extent.start..).take(extent.blocks.len()).all(|addr| durable.contains(addr)))
            });
        let (awaited, sent) = Default::default();
        let mut pass = Pass {
            session,
            stage: Stage::Write,
            awaited,
            silent_since: cx.now,
            volume_answers: false,
            unsent,
            sent,
            committed: self.committed,
        };
        if let Some(origin) = record.origin.as_ref().filter(|_| !is_marked && !planted!(NoBitmap)) {
            // It marks all that is dirty, so the passes over the rest of a backlog need no write of their own. And a
            // gap is shorter than a region, so it lies in the regions of the blocks around it.
            let slot = self.maps.diverged.encode(record.id);
            pass.stage = Stage::WriteBitmap(bitmap::decode(record.id, &slot, record.blocks()).expect("just encoded"));
            let start = u64::from(origin.bitmap_slot) * SLOT_BLOCKS;
            let op = ArrayOp::Write { session, volume: Volume::metadata(), start, blocks: Block::split(&slot) };
            pass.send(cx, record, DestageOp::Bitmap, op);
        }
        self.destage.pass = Some(pass);
        true
    }

    /// None if there is no pass. What a pass wrote through a session that has ended is written again (R6).
    pub fn unsent_extents(&mut self, cx: &Context) -> Option<usize> {
        self.destage.pass.take_if(|pass| Some(pass.session) != cx.session.usable());
        self.destage.pass.as_ref().map(|pass| pass.unsent.len())
    }

    pub fn pass_is_hung(&self, cx: &Context) -> bool {
        let is_hung =
            |pass: &Pass| !pass.awaited.is_empty() && cx.now.since(pass.silent_since) >= cx.pacer.hung_after();
        self.destage.pass.as_ref().is_some_and(is_hung)
    }

    /// Whether its dirty data can't be expected to drain.
    pub fn is_stuck(&self, cx: &Context) -> bool {
        self.pass_is_hung(cx) || !self.destage.backoff.is_zero() || cx.session.lingers_for(self.disk)
    }

    /// Whether its pass has written to the volume, and had no answer yet.
    pub fn awaits_first_answer(&self) -> bool {
        self.destage.pass.as_ref().is_some_and(|pass| !pass.sent.is_empty() && !pass.volume_answers)
    }

    /// Leaves what has not been sent to a later pass, so that blocks that are overwritten meanwhile are not kept alive.
    pub fn cut_pass_short(&mut self) {
        if let Some(pass) = &mut self.destage.pass {
            pass.unsent.truncate(usize::from(pass.sent.is_empty()));
        }
    }

    /// Sends what the pacer allows. False if that was not all. While `another_hangs`, this volume may do so too. It
    /// then gets a single write, outside the pacer's window, until it has answered that.
    pub fn send_extents(&mut self, cx: &mut Context, record: &Record, another_hangs: bool) -> bool {
        let Some(pass) = self.destage.pass.as_mut().filter(|pass| matches!(pass.stage, Stage::Write)) else {
            return true;
        };
        let is_on_trial = another_hangs && !pass.volume_answers;
        loop {
            if is_on_trial && !pass.sent.is_empty() {
                return true;
            }
            let may_send = |_: &mut Extent| is_on_trial || cx.pacer.try_send(cx.now);
            let Some(Extent { start, blocks, versions }) = pass.unsent.pop_front_if(may_send) else { break };
            let kind = DestageOp::Extent { sent_at: cx.now, bytes: versions.len() * BLOCK_BYTES };
            let (session, volume) = (pass.session, record.volume.clone());
            let op = if blocks.iter().all(Block::is_zero) {
                ArrayOp::Discard { session, volume, range: start..start + blocks.len() as u64 }
            } else {
                ArrayOp::Write { session, volume, start, blocks }
            };
            pass.sent.extend(versions);
            pass.send(cx, record, kind, op);
        }
        pass.unsent.is_empty()
    }

    pub fn handle_destaged(&mut self, cx: &mut Context, record: &Record, tag: u64, result: ArrayResult) {
        let Some(mut pass) = self.destage.pass.take_if(|pass| pass.awaited.remove(&tag)) else { return };
        pass.silent_since = cx.now;
        pass.volume_answers |= matches!(pass.stage, Stage::Write);
        if let Err(error) = result
            && !planted!(FailedWriteCounts)
        {
            tracing::warn!(disk = %record.volume, %error, "an array write failed; the data stays in the log");
            self.destage.backoff = backoff(self.destage.backoff);
            self.destage.retry_at = cx.now + self.destage.backoff;
            return;
        }
        pass.stage = match std::mem::replace(&mut pass.stage, Stage::Write) {
            Stage::WriteBitmap(marked) => {
                pass.flush(
                    cx,
                    record,
                    if planted!(BitmapNotFlushed) { record.volume.clone() } else { Volume::metadata() },
                );
                Stage::FlushBitmap(marked)
            }
            Stage::FlushBitmap(marked) => {
                self.destage.durable = Some((pass.session, marked));
                Stage::Write
            }
            Stage::Write if pass.awaited.is_empty() && pass.unsent.is_empty() => {
                if planted!(NoFlush) {
                    return self.end_pass(cx, pass);
                }
                pass.flush(cx, record, record.volume.clone());
                Stage::Flush
            }
            Stage::Write => Stage::Write,
            Stage::Flush => return self.end_pass(cx, pass),
        };
        self.destage.pass = Some(pass);
    }

    fn end_pass(&mut self, cx: &mut Context, pass: Pass) {
        self.destage.backoff = Duration::ZERO;
        cx.stats.blocks_destaged += pass.sent.len() as u64;
        self.truncation = Some(Truncation::new(cx.now, pass.sent, pass.committed));
        self.step_truncation(cx);
    }
}
