//! The logs that this host holds for others: as a peer, or as a writer that has lost its disk (R4).

pub mod pages;

use crate::context::Context;
use crate::interface::etcd::EtcdOp;
use crate::interface::io::Caller;
use crate::interface::message::{AppendOutcome, Content, Message, SealCursor, SealReply, SealSource, SegmentHead};
use crate::policy::backpressure::credit::CreditAccounts;
use crate::policy::backpressure::limits::LEASE_GIVEN;
use crate::safety::contents::entries::{Entries, Entry, Version};
use crate::safety::contents::maps::DiskMaps;
use crate::safety::metadata::record::{Epoch, Record, Revised, Revision, SegmentId};
use blockpool_block::{BlockAddr, DiskId, Incarnation, Map, Time};
use std::collections::BTreeMap;
use std::time::Duration;

/// A log whose owner has said nothing of it for this long makes us read the record, and again at this interval.
const SILENCE: Duration = Duration::from_secs(1);
/// How long a sealed writer delays its answer for its array writes to land. That spares it a fence, which would hit
/// all its other disks.
const QUIET_WAIT: Duration = Duration::from_millis(500);
const QUIET_POLL: Duration = Duration::from_millis(3);
/// Several, so that this host encrypts one while the other hashes the one before.
const PAGES_PER_SEAL: usize = 8;

#[derive(Default)]
pub(crate) struct Replicas {
    /// The newest record that has passed through this host. Kept for the whole incarnation, since a seal outlives
    /// the log that it sealed.
    seen: Map<DiskId, Revised>,
    held: BTreeMap<DiskId, Held>,
    accounts: CreditAccounts,
}

#[derive(Default)]
struct Held {
    mirrors: BTreeMap<SegmentId, Mirror>,
    stopped: Option<WriterLog>,
    read_at: Time,
    reading: bool,
}

struct Mirror {
    owner: Incarnation,
    stamp: Revision,
    entries: Entries,
    lease_until: Time,
    heard: Time,
}

/// What an owner leaves behind. Its log alone is complete.
pub(crate) struct WriterLog {
    pub epoch: Epoch,
    pub at: Time,
    pub entries: Entries,
    pub maps: DiskMaps,
}

fn names(seen: &Revised, segment: SegmentId) -> bool {
    seen.record.segments.iter().any(|named| named.id == segment)
}

fn has_dropped(seen: &Revised, segment: SegmentId, stamp: Revision) -> bool {
    seen.revision > stamp && !names(seen, segment)
}

impl Held {
    fn is_silent(&self, now: Time) -> bool {
        let heard = self.mirrors.values().map(|mirror| mirror.heard).chain(self.stopped.as_ref().map(|log| log.at));
        heard.min().is_some_and(|heard| now.since(heard) >= SILENCE)
    }
}

impl Replicas {
    /// Refuses older epochs from now on, and lets go of what the record no longer names. `stopped` is this host's own
    /// log, if this very record ended its ownership.
    pub fn observe(&mut self, cx: &mut Context, Revised { revision, record }: &Revised, stopped: Option<WriterLog>) {
        if let Some(stopped) = stopped {
            self.held.entry(record.id).or_default().stopped.replace(stopped);
        } else if self.seen.get(&record.id).is_some_and(|seen| seen.revision >= *revision) {
            return;
        }
        let seen = Revised { revision: *revision, record: record.clone() };
        if let Some(held) = self.held.get_mut(&record.id) {
            let stamp = |mirror: &Mirror| if planted!(PeerTrustsAnyRecord) { Revision(0) } else { mirror.stamp };
            held.mirrors.retain(|segment, mirror| !has_dropped(&seen, *segment, stamp(mirror)));
            held.stopped.take_if(|log| record.deleted || record.writer.is_none_or(|writer| writer.epoch != log.epoch));
            if held.mirrors.is_empty() && held.stopped.is_none() {
                self.held.remove(&record.id);
            }
            cx.mirrored = self.accounts.total();
        }
        self.seen.insert(record.id, seen);
    }

    pub fn newest_record(&self, disk: DiskId) -> Option<&Revised> {
        self.seen.get(&disk)
    }

    /// The segment's log, begun if need be and trimmed to the watermark. None if it takes nothing more.
    fn mirror(&mut self, now: Time, owner: Incarnation, head: SegmentHead) -> Option<&mut Mirror> {
        let seen =
            self.seen.get(&head.disk).filter(|_| !planted!(SealDiesWithLog) || self.held.contains_key(&head.disk));
        if seen
            .is_some_and(|seen| seen.record.epoch > head.segment.epoch || has_dropped(seen, head.segment, head.stamp))
        {
            return None;
        }
        let mirror = self.held.entry(head.disk).or_default().mirrors.entry(head.segment).or_insert_with(|| {
            let entries = Entries::new(self.accounts.usage(owner));
            Mirror { owner, stamp: head.stamp, entries, lease_until: Time::default(), heard: now }
        });
        mirror.heard = now;
        mirror.entries.raise_watermark(head.watermark, |_, _| ());
        Some(mirror)
    }

    pub fn handle_append(
        &mut self,
        cx: &mut Context,
        owner: Incarnation,
        head: SegmentHead,
        append: u64,
        spent: Option<u64>,
        entries: Vec<(BlockAddr, Version, Content)>,
    ) {
        let outcome = match self.mirror(cx.now, owner, head) {
            None => AppendOutcome::Refused,
            Some(_) if spent.is_none() && !cx.has_reserve() => AppendOutcome::NoRoom,
            Some(mirror) => insert_all(cx, &mut mirror.entries, entries),
        };
        cx.mirrored = self.accounts.total();
        let credit = self.accounts.credit(cx, owner, spent);
        cx.io.send(owner, Message::Appended { disk: head.disk, segment: head.segment, append, outcome, credit });
    }

    pub fn handle_heartbeat(
        &mut self,
        cx: &mut Context,
        owner: Incarnation,
        asked_at: Time,
        spent: u64,
        segments: Vec<SegmentHead>,
    ) {
        let (mut leased, mut refused) = (Vec::new(), Vec::new());
        for head in segments {
            if let Some(mirror) = self.mirror(cx.now, owner, head) {
                mirror.lease_until = cx.now + LEASE_GIVEN;
                leased.push((head.disk, head.segment));
            } else {
                refused.push(head.disk);
            }
        }
        cx.mirrored = self.accounts.total();
        let credit = self.accounts.credit(cx, owner, Some(spent));
        let room_bytes = cx.limits.mirrored_bytes.saturating_sub(cx.memory_of(cx.mirrored)) as u64;
        cx.io.send(owner, Message::HeartbeatReply { asked_at, credit, room_bytes, leased, refused });
    }

    /// Step 2 of a takeover. The seal's record has been observed, so the log can no longer change.
    pub fn handle_seal(
        &self,
        cx: &mut Context,
        from: Incarnation,
        record: &Record,
        source: SealSource,
        mut cursor: SealCursor,
    ) {
        let (disk, epoch) = (record.id, record.epoch);
        for pages_left in (0..PAGES_PER_SEAL).rev() {
            let (mut reply, mut next) = (self.seal(cx, disk, epoch, source, cursor), None);
            if let SealReply::Page(page) = &mut reply {
                next = page.next.filter(|_| pages_left > 0);
                page.next_follows = next.is_some();
            }
            cx.io.send(from, Message::Sealed { disk, epoch, source, cursor, reply });
            let Some(next) = next else { return };
            cursor = next;
        }
    }

    fn seal(&self, cx: &Context, disk: DiskId, epoch: Epoch, source: SealSource, cursor: SealCursor) -> SealReply {
        let Some(seen) = self.seen.get(&disk).filter(|seen| seen.record.epoch == epoch) else {
            return SealReply::Refused;
        };
        let held = self.held.get(&disk);
        let quiet = cx.session.is_quiet(disk);
        let mut page = match source {
            SealSource::Segment(segment) if !names(seen, segment) => return SealReply::Refused,
            SealSource::Segment(segment) => match held.and_then(|held| held.mirrors.get(&segment)) {
                Some(mirror) if cx.now < mirror.lease_until && !planted!(SealSkipsLease) => {
                    return SealReply::AskAgainIn(mirror.lease_until.since(cx.now));
                }
                Some(mirror) => pages::page(&mirror.entries, None, cursor),
                // Nothing of it ever arrived, so nothing was committed in it.
                None => Default::default(),
            },
            SealSource::Writer => {
                let Some(log) = held.and_then(|held| held.stopped.as_ref()) else { return SealReply::Refused };
                let page = pages::page(&log.entries, Some(&log.maps), cursor);
                if page.next.is_none() && !quiet && cx.now.since(log.at) < QUIET_WAIT {
                    return SealReply::AskAgainIn(QUIET_POLL);
                }
                page
            }
        };
        page.quiet = quiet || planted!(HandoverNeverFences);
        SealReply::Page(Box::new(page))
    }

    /// Silence means that a log has been dropped from the record, or that its owner is gone. The record tells which.
    pub fn read_silent_records(&mut self, cx: &mut Context, members_changed: bool) {
        self.held.retain(|_, held| !(planted!(PeerLetsGo) && held.is_silent(cx.now)));
        for (&disk, held) in &mut self.held {
            // Other changes of membership are as many as the cell is large, and must not each cost a read.
            let is_lost = |mirror: &Mirror| !cx.failure_detector.liveness(mirror.owner).seems_alive();
            let has_lost_owner = members_changed && held.mirrors.values().any(is_lost);
            if !held.reading && held.is_silent(cx.now) && (has_lost_owner || cx.now >= held.read_at) {
                cx.io.etcd(Caller::Replicas(disk), EtcdOp::Read { disk });
                (held.reading, held.read_at) = (true, cx.now + SILENCE);
            }
        }
        let mirrors = || self.held.values().flat_map(|held| held.mirrors.values());
        self.accounts.forget_idle(cx.now, |owner| mirrors().any(|mirror| mirror.owner == owner));
    }

    /// Whether we still hold a log for the disk, and still hear nothing of it.
    pub fn record_was_read(&mut self, now: Time, disk: DiskId) -> bool {
        self.held.get_mut(&disk).is_some_and(|held| {
            held.reading = false;
            held.is_silent(now)
        })
    }

    pub fn mirrored_segments(&self) -> Vec<(DiskId, SegmentId)> {
        self.held.iter().flat_map(|(disk, held)| held.mirrors.keys().map(|segment| (*disk, *segment))).collect()
    }

    /// Whether any disk may depend on this host. The writer of a clean record holds only maps.
    pub fn is_needed(&self) -> bool {
        self.held.iter().any(|(disk, held)| !held.mirrors.is_empty() || !self.seen[disk].record.segments.is_empty())
    }
}

fn insert_all(cx: &Context, log: &mut Entries, entries: Vec<(BlockAddr, Version, Content)>) -> AppendOutcome {
    let sent = entries.len();
    let find = |(addr, version, content)| match content {
        Content::Whole(block) => Some((addr, version, block)),
        Content::Known(fingerprint) => Some((addr, version, cx.store.peek(&fingerprint)?)),
    };
    let found: Vec<_> = entries.into_iter().filter_map(find).collect();
    if !cx.fits(found.iter().map(|(.., block)| block)) {
        return AppendOutcome::NoRoom;
    }
    let outcome = if found.len() == sent { AppendOutcome::Held } else { AppendOutcome::SendWhole };
    found
        .into_iter()
        .for_each(|(addr, version, block)| log.insert(Entry { addr, version, block: cx.store.pin(block) }));
    outcome
}
