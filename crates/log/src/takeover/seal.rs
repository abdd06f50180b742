//! Steps 2 and 4 of R7: seal the writer, or one peer of every segment, and merge their logs.
//!
//! A log that doesn't fit waits while destage can make room. Failing that it is recovered in slices: as many blocks
//! as fit, by address, are gathered and destaged, and the takeover begins again from the next. Otherwise hosts whose
//! memory is full of each other's logs would wait for ever.

use super::Purpose;
use crate::context::Context;
use crate::disk::view::View;
use crate::entries::{Entries, Entry, FULL_ENTRY_BYTES};
use crate::map::Maps;
use crate::message::{Cursor, Page, SealReply, Source};
use crate::roll::Standing;
use crate::{Message, Record, Revised};
use blockpool_block::{BlockAddr, Incarnation, Time};
use std::time::Duration;

/// A writer that answers brings the maps and needs no fence, so it gets a head start, renewed by each answer.
const HEAD_START: Duration = Duration::from_millis(400);
const RESEND: Duration = Duration::from_millis(300);

pub(super) struct Sealing {
    /// As step 1 left it.
    record: Revised,
    purpose: Purpose,
    pub entries: Entries,
    /// The blocks below this have been destaged by earlier slices.
    start: BlockAddr,
    /// If this is a slice, where it ends.
    pub slice_end: Option<BlockAddr>,
    maps: Maps,
    asked: Vec<Asked>,
    head_start_until: Time,
    /// The writer's whole log is here, and it has no array write that could still land.
    pub quiet_writer: Option<Incarnation>,
}

struct Asked {
    host: Incarnation,
    source: Source,
    /// None once its whole log is here.
    cursor: Option<Cursor>,
    ask_at: Time,
}

impl Sealing {
    pub fn new(cx: &Context, known: &Revised, start: BlockAddr, purpose: Purpose) -> Sealing {
        let record = &known.record;
        let writer = record.writer.map(|writer| (writer.host, Source::Writer));
        let peers = record
            .segments
            .iter()
            .flat_map(|segment| segment.peers.iter().map(|peer| (*peer, Source::Segment(segment.id))));
        let cursor = if purpose == Purpose::Serve { Cursor::Entries(start) } else { Cursor::END };
        let ask = |(host, source)| Asked { host, source, cursor: Some(cursor), ask_at: cx.now };
        Sealing {
            record: known.clone(),
            purpose,
            entries: Entries::new(&cx.own),
            start,
            slice_end: None,
            maps: Maps::default(),
            asked: writer.into_iter().chain(peers).map(ask).collect(),
            head_start_until: cx.now + HEAD_START,
            quiet_writer: None,
        }
    }

    fn has(&self, source: Source) -> bool {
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
            cx.roll.look_up(&mut cx.calls, cx.now, writer.host);
        }
        let writer_may_answer = record.writer.is_some_and(|writer| {
            writer.host == cx.me
                || cx.roll.standing(writer.host).seems_alive() && !cx.peers.is_down(cx.now, writer.host)
        });
        let has_head_start = writer_may_answer && cx.now < self.head_start_until;
        let needed = if planted!(SealLastSegmentOnly) { 1 } else { usize::MAX };
        let has_every_segment =
            record.segments.iter().rev().take(needed).all(|segment| self.has(Source::Segment(segment.id)));
        let has_whole_log = self.has(Source::Writer) || has_every_segment && !has_head_start;
        if has_whole_log || self.purpose == Purpose::Quiesce && self.are_the_rest_gone(cx) {
            return true;
        }
        for index in 0..self.asked.len() {
            let Asked { host, source, cursor, ask_at } = self.asked[index];
            let is_due = cx.now >= ask_at && (source == Source::Writer || !has_head_start) && !self.has(source);
            let Some(cursor) = cursor.filter(|_| is_due) else { continue };
            if !self.is_worth_asking(cx, host) {
                cx.want_room();
            } else {
                cx.calls.send(host, Message::Seal { record: Box::new(self.record.clone()), source, cursor });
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
        awaited.iter().for_each(|host| cx.roll.look_up(&mut cx.calls, cx.now, *host));
        awaited.iter().all(|host| *host != cx.me && cx.roll.standing(*host) == Standing::Gone)
    }

    /// Spares the network pages that would only be dropped, and lets logs that have begun to arrive finish first.
    fn is_worth_asking(&self, cx: &Context, from: Incarnation) -> bool {
        let needs_no_room = from == cx.me || self.purpose == Purpose::Quiesce;
        needs_no_room || self.entries.size().entries > 0 || cx.has_reserve() || !cx.has_dirty_blocks
    }

    pub fn handle_sealed(
        &mut self,
        cx: &mut Context,
        view: &mut View,
        from: (Incarnation, Source, Cursor),
        reply: SealReply,
    ) {
        let (host, source, cursor) = from;
        let is_awaited = |asked: &&mut Asked| (asked.host, asked.source, asked.cursor) == (host, source, Some(cursor));
        let Some(asked) = self.asked.iter_mut().find(is_awaited) else { return };
        if source == Source::Writer {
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
                let is_wanted =
                    |next: &Cursor| self.slice_end.is_none_or(|end| matches!(*next, Cursor::Entries(at) if at < end));
                asked.cursor = page.next.filter(is_wanted);
                asked.ask_at = if page.next_follows { cx.now + RESEND } else { cx.now };
                if source == Source::Writer && page.next.is_none() && page.quiet {
                    self.quiet_writer = Some(host);
                }
                let bytes_before = self.entries.size().bytes();
                self.merge(cx, source, *page);
                cx.throttle.inherited(self.entries.size().bytes().saturating_sub(bytes_before));
            }
        }
    }

    /// The highest watermark, and above it the newest version of each block.
    fn merge(&mut self, cx: &Context, source: Source, page: Page) {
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
        if source == Source::Writer {
            for run in page.diverged {
                self.maps.diverged.insert_range(u64::from(*run.start())..blocks.min(u64::from(*run.end()) + 1));
            }
            for (addr, fingerprint) in page.fingerprints.into_iter().filter(|(addr, _)| *addr < blocks) {
                self.maps.own.insert(addr, fingerprint);
            }
        }
    }

    /// The writer's maps, if this is a handover with no other takeover in between (R11).
    pub fn take_maps(&mut self) -> Option<Maps> {
        let Record { epoch, writer, .. } = self.record.record;
        let is_unbroken = self.has(Source::Writer) && writer.is_some_and(|writer| writer.epoch.0 + 1 == epoch.0);
        let is_whole = self.start == 0 && self.slice_end.is_none();
        (is_unbroken && is_whole).then(|| std::mem::take(&mut self.maps))
    }
}
