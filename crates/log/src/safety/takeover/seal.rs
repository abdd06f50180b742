//! Steps 2 and 4 of R7: seal the writer, or one peer of every segment, and merge their logs.
//!
//! A log that doesn't fit waits while destage can make room. Failing that it is recovered in slices: as many blocks
//! as fit, by address, are gathered and destaged, and the takeover begins again from the next. Otherwise hosts whose
//! memory is full of each other's logs would wait for ever.

use crate::context::Context;
use crate::interface::message::{Message, SealCursor, SealPage, SealReply, SealSource};
use crate::policy::members::liveness::Liveness;
use crate::safety::contents::entries::{Entries, Entry, FULL_ENTRY_BYTES};
use crate::safety::contents::maps::DiskMaps;
use crate::safety::metadata::record::{Record, Revised};
use crate::safety::metadata::view::RecordView;
use crate::safety::takeover::Purpose;
use blockpool_block::{BlockAddr, Incarnation, Time};
use std::time::Duration;

/// A writer that answers brings the maps and needs no fence, so it gets a head start, renewed by each answer.
const HEAD_START: Duration = Duration::from_millis(400);
const RESEND: Duration = Duration::from_millis(300);

pub(crate) struct Sealing {
    /// As step 1 left it.
    record: Revised,
    purpose: Purpose,
    pub entries: Entries,
    /// The blocks below this have been destaged by earlier slices.
    start: BlockAddr,
    /// If this is a slice, where it ends.
    pub slice_end: Option<BlockAddr>,
    maps: DiskMaps,
    asked: Vec<Asked>,
    head_start_until: Time,
    /// The writer's whole log is here, and it has no array write that could still land.
    pub quiet_writer: Option<Incarnation>,
}

struct Asked {
    host: Incarnation,
    source: SealSource,
    /// None once its whole log is here.
    cursor: Option<SealCursor>,
    ask_at: Time,
}

impl Sealing {
    pub fn new(cx: &Context, known: &Revised, start: BlockAddr, purpose: Purpose) -> Sealing {
        let record = &known.record;
        let writer = record.writer.map(|writer| (writer.host, SealSource::Writer));
        let peers = record
            .segments
            .iter()
            .flat_map(|segment| segment.peers.iter().map(|peer| (*peer, SealSource::Segment(segment.id))));
        let cursor = if purpose == Purpose::Serve { SealCursor::Entries(start) } else { SealCursor::END };
        let ask = |(host, source)| Asked { host, source, cursor: Some(cursor), ask_at: cx.now };
        Sealing {
            record: known.clone(),
            purpose,
            entries: Entries::new(&cx.own),
            start,
            slice_end: None,
            maps: DiskMaps::default(),
            asked: writer.into_iter().chain(peers).map(ask).collect(),
            head_start_until: cx.now + HEAD_START,
            quiet_writer: None,
        }
    }

    fn has(&self, source: SealSource) -> bool {
        self.asked.iter().any(|asked| asked.source == source && asked.cursor.is_none())
    }

    /// Any one of these would get the takeover further.
    pub fn waits_for(&self) -> Vec<Incarnation> {
        let mut hosts: Vec<_> =
            self.asked.iter().filter(|asked| !self.has(asked.source)).map(|asked| asked.host).collect();
        hosts.sort();
        hosts.dedup();
        hosts
    }

    /// True once enough has been sealed. For a disk that is to be served, there is no giving up (R8).
    pub fn step(&mut self, cx: &mut Context) -> bool {
        let record = &self.record.record;
        if let Some(writer) = record.writer.filter(|_| cx.now < self.head_start_until) {
            cx.failure_detector.look_up(&mut cx.io, cx.now, writer.host);
        }
        let writer_may_answer = record.writer.is_some_and(|writer| {
            writer.host == cx.me
                || cx.failure_detector.liveness(writer.host).seems_alive() && !cx.peers.is_down(cx.now, writer.host)
        });
        let has_head_start = writer_may_answer && cx.now < self.head_start_until;
        let needed = if planted!(SealLastSegmentOnly) { 1 } else { usize::MAX };
        let has_every_segment =
            record.segments.iter().rev().take(needed).all(|segment| self.has(SealSource::Segment(segment.id)));
        let has_whole_log = self.has(SealSource::Writer) || has_every_segment && !has_head_start;
        if has_whole_log || self.purpose == Purpose::Quiesce && self.are_the_rest_gone(cx) {
            return true;
        }
        for index in 0..self.asked.len() {
            let Asked { host, source, cursor, ask_at } = self.asked[index];
            let is_due = cx.now >= ask_at && (source == SealSource::Writer || !has_head_start) && !self.has(source);
            let Some(cursor) = cursor.filter(|_| is_due) else { continue };
            if !self.is_worth_asking(cx, host) {
                cx.want_room();
            } else {
                cx.io.send(host, Message::Seal { record: Box::new(self.record.clone()), source, cursor });
                self.asked[index].ask_at = cx.now + RESEND;
            }
        }
        false
    }

    /// Whether none of the hosts that could get the takeover further seems to be alive.
    fn are_the_rest_gone(&self, cx: &mut Context) -> bool {
        if planted!(DeleteWithoutSeal) {
            return true;
        }
        let awaited = self.waits_for();
        awaited.iter().for_each(|host| cx.failure_detector.look_up(&mut cx.io, cx.now, *host));
        awaited.iter().all(|host| *host != cx.me && cx.failure_detector.liveness(*host) == Liveness::Dead)
    }

    /// Spares the network pages that would only be dropped, and lets logs that have begun to arrive finish first.
    fn is_worth_asking(&self, cx: &Context, from: Incarnation) -> bool {
        let needs_no_room = from == cx.me || self.purpose == Purpose::Quiesce;
        needs_no_room || self.entries.size().entries > 0 || cx.has_reserve() || !cx.has_dirty_blocks
    }

    pub fn handle_sealed(
        &mut self,
        cx: &mut Context,
        view: &mut RecordView,
        from: (Incarnation, SealSource, SealCursor),
        reply: SealReply,
    ) {
        let (host, source, cursor) = from;
        let is_awaited = |asked: &&mut Asked| (asked.host, asked.source, asked.cursor) == (host, source, Some(cursor));
        let Some(asked) = self.asked.iter_mut().find(is_awaited) else { return };
        if source == SealSource::Writer {
            self.head_start_until = if matches!(reply, SealReply::Refused) { cx.now } else { cx.now + HEAD_START };
        }
        match reply {
            SealReply::Refused => drop(view.read_again()),
            SealReply::AskAgainIn(wait) => {
                asked.ask_at = cx.now + wait.min(RESEND);
                cx.alarms.insert((asked.ask_at, self.record.record.id));
            }
            // No earlier owner can have such a watermark, and it would hide our own writes.
            SealReply::Page(page) if page.watermark.epoch >= self.record.record.epoch => {}
            SealReply::Page(page) => {
                // An empty log must not wait behind another disk's slice, which may be stuck on a fence.
                let fits = page.entries.is_empty() || cx.fits(page.entries.iter().map(|(.., block)| block));
                if self.slice_end.is_none() && !fits {
                    if cx.has_dirty_blocks || cx.log_bytes() + FULL_ENTRY_BYTES > cx.limits.slice_bytes {
                        return cx.want_room();
                    }
                    tracing::warn!(disk = %self.record.record.volume, "no room for the log: destaging it in slices");
                    self.slice_end = Some(self.record.record.blocks());
                }
                let is_wanted = |next: &SealCursor| {
                    self.slice_end.is_none_or(|end| matches!(*next, SealCursor::Entries(at) if at < end))
                };
                asked.cursor = page.next.filter(is_wanted);
                asked.ask_at = if page.next_follows { cx.now + RESEND } else { cx.now };
                if source == SealSource::Writer && page.next.is_none() && page.quiet {
                    self.quiet_writer = Some(host);
                }
                let bytes_before = self.entries.size().bytes();
                self.merge(cx, source, *page);
                cx.throttle.inherited(self.entries.size().bytes().saturating_sub(bytes_before));
            }
        }
    }

    /// The highest watermark, and above it the newest version of each block.
    fn merge(&mut self, cx: &Context, source: SealSource, page: SealPage) {
        let record = &self.record.record;
        let blocks = record.blocks();
        if !planted!(IgnoreMarks) {
            self.entries.raise_watermark(page.watermark, |_, _| ());
        }
        for (addr, version, block) in page.entries {
            if (self.start..self.slice_end.unwrap_or(blocks)).contains(&addr) && version.epoch < record.epoch {
                self.entries.insert(Entry { addr, version, block: cx.store.pin(block) });
            }
            while self.slice_end.is_some() && cx.log_bytes() > cx.limits.slice_bytes && self.entries.size().entries > 1
            {
                self.slice_end = self.entries.drop_last_block();
            }
        }
        if source == SealSource::Writer {
            for run in page.diverged {
                self.maps.diverged.insert_range(u64::from(*run.start())..blocks.min(u64::from(*run.end()) + 1));
            }
            for (addr, fingerprint) in page.fingerprints.into_iter().filter(|(addr, _)| *addr < blocks) {
                self.maps.own.insert(addr, fingerprint);
            }
        }
    }

    /// The writer's maps, if this is a handover with no other takeover in between (R11).
    pub fn take_maps(&mut self) -> Option<DiskMaps> {
        let Record { epoch, writer, .. } = self.record.record;
        let is_unbroken = self.has(SealSource::Writer) && writer.is_some_and(|writer| writer.epoch.0 + 1 == epoch.0);
        let is_whole = self.start == 0 && self.slice_end.is_none();
        (is_unbroken && is_whole).then(|| std::mem::take(&mut self.maps))
    }
}
