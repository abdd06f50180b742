//! Keeps a disk's log on N good peers: the copy and swap that end a takeover (R7, step 5), replacing a peer (R3),
//! and marking the record clean.

use super::stream::{Append, SegmentStream};
use crate::context::Context;
use crate::interface::message::{AppendOutcome, Message, SegmentHead};
use crate::policy::backpressure::limits::{MESSAGE_ENTRIES, TICK};
use crate::policy::backpressure::usage::LogSize;
use crate::safety::contents::entries::Entry;
use crate::safety::metadata::record::{Record, Segment, SegmentId, Writer};
use crate::safety::metadata::view::RecordView;
use crate::safety::owner::{Demand, Owner};
use blockpool_block::{BlockAddr, Incarnation, Time};
use std::time::Duration;

/// Few enough that the disks' own writes, on the same links, don't wait long behind a copy.
const COPIES_IN_FLIGHT: usize = 8;
/// Tools connect several times in a row, and each should not cost a new segment.
const LINGER: Duration = Duration::from_millis(500);
/// A longer log is first mirrored on hosts that hold it already, and copied to this host's own peers while it serves.
const BORROW_PIECES: usize = 4;
/// Nobody tells an owner that a clean disk was deleted, and its maps would take room from those in use for ever.
const UNUSED_READ: Duration = Duration::from_secs(600);
/// A full peer is left after this many ticks on average. If all its disks left at once, they would fill the next.
const LEAVE_FULL_TICKS: u64 = 20;
const ADOPTION_RETRY: Duration = Duration::from_millis(500);

impl Owner {
    pub fn peers(&self) -> &[Incarnation] {
        self.stream.as_ref().map_or(&[], |stream| &stream.segment.peers)
    }

    pub fn head(&self) -> Option<SegmentHead> {
        self.stream.as_ref().map(|stream| self.head_of(&stream.segment))
    }

    fn head_of(&self, segment: &Segment) -> SegmentHead {
        let watermark = if planted!(MarkBeforeDestage) { self.committed } else { self.log.watermark() };
        SegmentHead { disk: self.disk, segment: segment.id, stamp: segment.stamp, watermark }
    }

    /// What each peer's heartbeat says of this disk.
    pub fn heads(&self) -> impl Iterator<Item = (Incarnation, SegmentHead)> {
        let segments = self.stream.iter().chain(&self.candidate).map(|stream| &stream.segment);
        segments.flat_map(|segment| segment.peers.iter().map(|peer| (*peer, self.head_of(segment))))
    }

    /// Only meaningful once the takeover is over, when the stream's segment is one in the record.
    pub fn has_lease(&self, now: Time) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.has_lease(now))
    }

    pub fn handle_lease(&mut self, peer: Incarnation, segment: SegmentId, asked_at: Time) {
        if let Some(stream) = self.stream.iter_mut().chain(&mut self.candidate).find(|it| it.segment.id == segment) {
            stream.leased(peer, asked_at);
        }
    }

    pub fn handle_appended(
        &mut self,
        cx: &mut Context,
        peer: Incarnation,
        segment: SegmentId,
        number: u64,
        outcome: AppendOutcome,
    ) {
        let (Some(head), Some(stream)) = (self.head().filter(|head| head.segment == segment), &mut self.stream) else {
            return;
        };
        let index = self.uncommitted.binary_search_by_key(&number, |numbered| numbered.append.number);
        let write = index.ok().map(|index| &mut self.uncommitted[index].append);
        stream.handle_appended(cx, peer, head, (number, write), outcome);
    }

    pub fn step_segments(&mut self, cx: &mut Context, view: &mut RecordView, demand: Demand) {
        if demand.clients > 0 {
            self.used_at = cx.now;
        } else if cx.now.since(self.used_at.max(self.record_read_at)) >= UNUSED_READ {
            self.record_read_at = cx.now;
            view.read_again();
        }
        if view.is_settled() {
            if view.record().is_recovering() {
                self.finish_takeover(cx, view, demand);
            } else {
                self.follow_record(cx, view.record());
                self.mend_segments(cx, view, demand);
            }
        }
        self.copy(cx, view.record());
        self.resend(cx);
    }

    fn new_segment(&mut self, cx: &mut Context, view: &RecordView) -> Option<Segment> {
        let may_borrow =
            view.record().is_recovering() && self.log.size().bytes() > BORROW_PIECES * cx.limits.piece_bytes;
        let borrowed = may_borrow.then(|| cx.peers.choose_among(cx.now, &self.earlier_replicas)).flatten();
        let is_borrowed = borrowed.is_some();
        let peers = borrowed.or_else(|| cx.peers.choose(cx.now, self.log.size().bytes() as u64))?;
        self.segments_proposed += 1;
        self.last_stamp = Some(view.known().revision);
        let id = SegmentId { epoch: self.epoch, index: self.segments_proposed };
        self.borrowed = is_borrowed.then_some(id).or(self.borrowed);
        Some(Segment { id, stamp: view.known().revision, peers })
    }

    fn is_empty(&self, cx: &Context) -> bool {
        self.dirty.blocks() == 0 && self.uncommitted.is_empty() && cx.session.is_quiet(self.disk)
    }

    /// Where the takeover goes on, if this is a slice and the array has all of it.
    pub fn next_slice(&self, cx: &Context) -> Option<BlockAddr> {
        self.slice_end.filter(|_| self.is_empty(cx))
    }

    fn stream_is_failing(&self, cx: &Context) -> bool {
        self.stream.as_ref().is_some_and(|stream| stream.is_full && !stream.is_copied())
            || self.peers().iter().any(|peer| cx.peers.is_failing(*peer))
    }

    /// Step 5: copy to N peers, or else destage it all, and only then swap the record.
    fn finish_takeover(&mut self, cx: &mut Context, view: &mut RecordView, demand: Demand) {
        if self.slice_end.is_some() {
            self.lacks_peers = true;
            return;
        }
        // At any later revision that doesn't name the segment, its peers may have let it go (R4).
        let is_stale = self.stream.as_ref().is_some_and(|stream| stream.segment.stamp != view.known().revision);
        let needs_segment = !cx.leaving && (demand.clients > 0 || !self.is_empty(cx));
        if is_stale || self.stream_is_failing(cx) || !needs_segment {
            self.stream = None;
        }
        if self.stream.is_none() && needs_segment {
            self.stream = self.new_segment(cx, view).map(|segment| SegmentStream::new(cx, segment, self.committed));
            self.copy(cx, view.record());
        }
        self.lacks_peers = self.stream.is_none();
        let segments = match &self.stream {
            Some(stream) if stream.is_copied() && stream.is_known_to_peers() => vec![stream.segment.clone()],
            None if self.is_empty(cx) => Vec::new(),
            _ => return,
        };
        view.propose(|record| {
            record.segments = segments;
            record.writer = Some(Writer { host: cx.me, epoch: self.epoch });
            record.former_owners.clear();
        });
    }

    /// Uses a new segment only once the record shows it (R5), and sends it all that is uncommitted.
    fn follow_record(&mut self, cx: &mut Context, record: &Record) {
        let last = record.segments.last();
        if last.map(|segment| segment.id) == self.stream.as_ref().map(|stream| stream.segment.id) {
            return;
        }
        let through = if planted!(DropWithoutCopy) { self.log.watermark() } else { self.committed };
        self.stream = last.map(|segment| SegmentStream::new(cx, segment.clone(), through));
        if let (Some(head), Some(stream)) = (self.head(), &self.stream) {
            for numbered in &mut self.uncommitted {
                stream.send(cx, head, &mut numbered.append, |_, _| false);
            }
        }
        self.copy(cx, record);
    }

    fn mend_segments(&mut self, cx: &mut Context, view: &mut RecordView, demand: Demand) {
        let is_failing = self.stream_is_failing(cx);
        let is_unused = demand.clients == 0 && (cx.leaving || demand.draining || cx.now.since(self.used_at) >= LINGER);
        let wants_segment =
            if self.stream.is_some() { is_failing || self.could_do_better(cx) } else { demand.clients > 0 };
        let wants_clean = self.stream.is_some() && is_unused && self.is_empty(cx);
        self.seek_candidate(cx, view, wants_segment && !wants_clean);
        self.lacks_peers = self.candidate.is_none() && (is_failing || self.stream.is_none());

        if let Some(SegmentStream { segment, .. }) = self.candidate.take_if(|candidate| candidate.is_known_to_peers()) {
            if self.stream.is_some() {
                let (from, slow) = (self.peers(), cx.peers.slow(cx.now));
                tracing::info!(disk = %view.record().volume, ?from, to = ?segment.peers, ?slow, "replacing peers");
                cx.stats.peers_replaced += 1;
            }
            if planted!(AppendAssumedDone) {
                self.stream = Some(SegmentStream::new(cx, segment.clone(), self.committed));
            }
            view.propose(|record| record.segments.push(segment));
        } else if self.candidate.is_some() {
            // Any other change would void its stamp.
        } else if wants_clean || is_failing && self.is_empty(cx) {
            self.stream = None;
            view.propose(|record| record.segments.clear());
        } else if view.record().segments.len() > 1 && self.stream.as_ref().is_some_and(SegmentStream::is_copied) {
            let first = usize::from(planted!(DropSomeSegments) && view.record().segments.len() > 2);
            view.propose(|record| drop(record.segments.drain(first..record.segments.len() - 1)));
        } else if self.last_stamp == Some(view.known().revision) {
            // The peers of an abandoned candidate can let it go only at a later revision (R4).
            view.propose(|_| ());
        } else if is_failing && !self.uncommitted.is_empty() && keeps_a_leaver(cx, view.record()) {
            // They can neither commit nor be abandoned, but a takeover may destage them.
            view.propose(|record| record.raise_epoch(Some(cx.me)));
        } else if cx.leaving {
            self.ask_adoption(cx, view);
        }
    }

    /// Whether the peers work, but should be replaced if others can be had. Looked into once a tick.
    fn could_do_better(&mut self, cx: &mut Context) -> bool {
        let Some(stream) = &mut self.stream else { return false };
        if cx.now >= stream.review_at {
            let is_borrowed =
                |peer| self.borrowed == Some(stream.segment.id) && !cx.peers.watched().any(|it| it == peer);
            let peers = &stream.segment.peers;
            stream.is_second_best = peers.iter().any(|peer| !cx.peers.is_member(*peer) || is_borrowed(*peer))
                || cx.peers.are_too_near(cx.now, peers)
                || cx.peers.are_too_slow(cx.now, peers)
                || cx.peers.are_too_full(cx.now, peers, self.log.size().bytes() as u64)
                    && cx.random.below(LEAVE_FULL_TICKS) == 0;
            stream.review_at = cx.now + TICK;
        }
        stream.is_second_best
    }

    fn seek_candidate(&mut self, cx: &mut Context, view: &RecordView, is_wanted: bool) {
        self.candidate.take_if(|SegmentStream { segment, .. }| {
            let is_failing = segment.peers.iter().any(|peer| cx.peers.is_failing(*peer));
            !is_wanted || is_failing || segment.stamp != view.known().revision
        });
        if is_wanted && self.candidate.is_none() {
            self.candidate = self.new_segment(cx, view).map(|segment| SegmentStream::new(cx, segment, self.committed));
        }
    }

    /// Destage runs meanwhile, and whichever ends first lets the host go.
    fn ask_adoption(&mut self, cx: &mut Context, view: &RecordView) {
        if cx.now >= self.ask_adoption_at
            && let Some(peer) = self.peers().iter().find(|peer| !cx.peers.is_failing(**peer))
        {
            cx.io.send(*peer, Message::Adopt(Box::new(view.known().clone())));
            self.ask_adoption_at = cx.now + ADOPTION_RETRY;
        }
    }

    /// Sends on the dirty blocks that were committed before the stream began. Later ones went through it.
    fn copy(&mut self, cx: &mut Context, record: &Record) {
        let (Some(head), Some(stream)) = (self.head(), &mut self.stream) else { return };
        while let Some((after, through)) = stream.to_copy.filter(|_| stream.copies.len() < COPIES_IN_FLIGHT) {
            let (mut entries, mut size) = (Vec::new(), LogSize::default());
            stream.to_copy = None;
            for (addr, version, block) in self.log.after(after).take_while(|(_, version, _)| *version <= through) {
                if self.dirty.contains(addr) {
                    size = size.plus(LogSize::of(block));
                    entries.push(Entry { addr, version, block: block.clone() });
                }
                if size.bytes() >= cx.limits.piece_bytes || size.entries == MESSAGE_ENTRIES {
                    stream.to_copy = Some((version, through));
                    break;
                }
            }
            if !entries.is_empty() {
                let mut earlier = record.segments.iter().filter(|segment| segment.id != head.segment);
                let earlier = earlier.next_back().map_or(&[][..], |segment| &segment.peers);
                let was_replica = |peer| record.is_recovering() && self.earlier_replicas.contains(&peer);
                let mut append = Append::new(cx, entries, true);
                stream.send(cx, head, &mut append, |peer, _| earlier.contains(&peer) || was_replica(peer));
                stream.copies.push(append);
            }
        }
    }

    fn resend(&mut self, cx: &mut Context) {
        let (Some(head), Some(stream)) = (self.head(), &mut self.stream) else { return };
        if cx.now >= stream.resend_at {
            stream.resend_at = cx.now + TICK / 2;
            let writes = self.uncommitted.iter_mut().map(|numbered| &mut numbered.append);
            writes
                .chain(&mut stream.copies)
                .for_each(|append| SegmentStream::resend_if_lost(&stream.segment, cx, head, append));
        }
    }
}

/// Whether a host that wants to stop has to wait for these segments.
fn keeps_a_leaver(cx: &Context, record: &Record) -> bool {
    cx.leaving || record.segments.iter().flat_map(|segment| &segment.peers).any(|peer| cx.peers.is_leaving(*peer))
}
