//! A disk's owner, from the end of step 4 of its takeover until the record shows a later epoch.

mod commit;
mod destage;
mod dirty;
mod extents;
mod inheritance;
mod reads;
mod retire;
mod segments;
mod stream;
mod windows;

pub(crate) use destage::Urgency;
pub use extents::ImageCache;

use crate::context::Context;
use crate::disk::Read;
use crate::disk::writes::{Data, Part, Writes};
use crate::entries::Entries;
use crate::holder::Stopped;
use crate::map::{Maps, OwnMap};
use crate::tally::Charge;
use crate::{DiskStatus, Epoch, Record, Revision, SegmentId, Throttled, Version};
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, DiskId, Fingerprint, Incarnation, Map, Time};
use commit::{Base, Numbered};
use destage::Destage;
use dirty::Dirty;
use inheritance::Inheritance;
use reads::Reads;
use retire::Retirement;
use std::collections::VecDeque;
use stream::Stream;

pub(crate) struct Owner {
    disk: DiskId,
    pub epoch: Epoch,
    is_clone: bool,
    /// The log is only a slice that ends here. It is destaged, and never served or copied.
    slice_end: Option<BlockAddr>,

    /// The newest committed version of each block above the watermark.
    log: Entries,
    inheritance: Inheritance,
    dirty: Dirty,
    maps: Maps,
    reads: Reads,
    destage: Destage,
    retirement: Option<Retirement>,

    numbered: Version,
    committed: Version,
    /// Oldest first.
    uncommitted: VecDeque<Numbered>,
    uncommitted_charge: Charge,
    /// Committed, and in write-through mode not acknowledged until they are flushed.
    unflushed: VecDeque<Numbered>,
    /// The old content of blocks that are to be written in part.
    bases: Map<BlockAddr, Base>,
    throttled: Option<Throttled>,
    /// Only its own destage can let its writer go on.
    is_stopped_by_own_log: bool,
    paused_until: Time,
    slowed_at: Option<Time>,
    /// What it has numbered, halved at every tick.
    recent_bytes: f64,

    /// The segment that writes go to, or that step 5 copies to. None while the record is clean or about to be.
    stream: Option<Stream>,
    /// The next segment, until its peers know of it and it can be proposed.
    candidate: Option<Stream>,
    segments_proposed: u32,
    last_stamp: Option<Revision>,
    /// N peers can't be had, so the data must go to the array instead.
    lacks_peers: bool,
    /// Hosts that held this log when we took it over, and so can be sent fingerprints instead of blocks.
    earlier_holders: Vec<Incarnation>,
    /// A segment whose peers were chosen for being among those.
    borrowed: Option<SegmentId>,
    used_at: Time,
    record_read_at: Time,
    ask_adoption_at: Time,
}

/// What clients and operators want of a disk just now.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub clients: usize,
    pub draining: bool,
}

impl Owner {
    pub fn new(cx: &mut Context, record: &Record, log: Entries, maps: Maps, slice_end: Option<BlockAddr>) -> Owner {
        let start = Version { epoch: record.epoch, sequence: 0 };
        let peers = record.segments.iter().flat_map(|segment| segment.peers.iter().copied());
        let mut owner = Owner {
            disk: record.id,
            epoch: record.epoch,
            is_clone: record.origin.is_some(),
            slice_end,
            inheritance: Inheritance::new(log.size().bytes()),
            log,
            dirty: Dirty::default(),
            maps,
            reads: Reads::default(),
            destage: Destage::default(),
            retirement: None,
            numbered: start,
            committed: start,
            uncommitted: VecDeque::new(),
            uncommitted_charge: cx.own.charge(),
            unflushed: VecDeque::new(),
            bases: Map::default(),
            throttled: None,
            is_stopped_by_own_log: false,
            paused_until: Time::default(),
            slowed_at: None,
            recent_bytes: 0.0,
            stream: None,
            candidate: None,
            segments_proposed: 0,
            last_stamp: None,
            lacks_peers: false,
            earlier_holders: peers.chain(record.writer.map(|writer| writer.host)).collect(),
            borrowed: None,
            used_at: cx.now,
            record_read_at: cx.now,
            ask_adoption_at: cx.now,
        };
        let recovered: Vec<_> = owner.log.after(Version::default()).map(|(addr, version, _)| (addr, version)).collect();
        recovered.into_iter().for_each(|(addr, version)| _ = owner.note_write(cx.now, addr, version));
        owner
    }

    /// What committing or recovering a write does besides logging it (R11). Returns what the map had there.
    fn note_write(&mut self, now: Time, addr: BlockAddr, version: Version) -> Option<Fingerprint> {
        self.dirty.written(now, addr, version);
        self.reads.spoil(addr);
        if self.is_clone {
            self.maps.diverged.insert(addr);
        }
        self.maps.own.remove(addr)
    }

    /// The newest numbered content of a block, if it is above the watermark or its write is unanswered.
    pub fn newest(&self, addr: BlockAddr) -> Option<&Block> {
        let unanswered = self.unflushed.iter().chain(&self.uncommitted).rev().find_map(|numbered| numbered.get(addr));
        unanswered.filter(|_| !planted!(MergeOntoCommitted)).or_else(|| self.log.get(addr).map(|(_, block)| block))
    }

    /// Gives back the reads and writes that have no answer yet, and leaves the log for the next owner.
    ///
    /// An unanswered write may or may not be in that owner's log, so it is made again, unless R10 then finds that
    /// another host has written. It takes each block's newest content along: made twice, it must not undo a later one.
    pub fn stop(mut self, cx: &Context, writes: &mut Writes) -> (Stopped, Vec<Read>) {
        let again = self.unflushed.iter().chain(&self.uncommitted).map(|numbered| {
            let entries = numbered.batch.entries.iter();
            let blocks = entries.map(|entry| self.newest(entry.addr).unwrap_or(&entry.block).clone());
            Part { write: numbered.write, start: numbered.start(), data: Data::Again(blocks.collect()) }
        });
        let again = again.collect();
        writes.push_again(again);
        writes.unpark();
        for entry in self.uncommitted.drain(..).flat_map(|numbered| numbered.batch.entries) {
            self.log.insert(entry);
        }
        (Stopped { epoch: self.epoch, at: cx.now, entries: self.log, maps: self.maps }, self.reads.into_unanswered())
    }

    pub fn committed(&self) -> Version {
        self.committed
    }

    /// Whether the array has each write up to this one, or a later write of the same block.
    pub fn has_flushed(&self, through: Version) -> bool {
        self.dirty.oldest().is_none_or(|oldest| oldest > through)
    }

    pub fn has_uncommitted(&self) -> bool {
        !self.uncommitted.is_empty()
    }

    pub fn own_map(&mut self) -> &mut OwnMap {
        &mut self.maps.own
    }

    pub fn map_bytes(&self) -> (usize, usize) {
        (self.maps.own.bytes(), self.maps.diverged.bytes())
    }

    pub fn dirty_bytes(&self) -> u64 {
        (self.dirty.blocks() * BLOCK_BYTES) as u64
    }

    pub fn oldest_dirty(&self, now: Time) -> std::time::Duration {
        now.since(self.dirty.oldest_time().unwrap_or(now))
    }

    pub fn report(&self, cx: &Context, record: &Record, status: &mut DiskStatus) {
        status.dirty_bytes = self.dirty_bytes();
        status.oldest_dirty = self.oldest_dirty(cx.now);
        status.throttled = self.throttled.or(self.is_heavy_writer(cx.now).then_some(Throttled::HeavyWriter));
        status.whole_segment = match record.segments.as_slice() {
            [only] if !record.is_recovering() => Some(only.id),
            _ => None,
        };
        let has_failing_peer = self.peers().iter().any(|peer| cx.peers.is_failing(*peer));
        status.short_of_copies =
            self.dirty.blocks() > 0 && (record.is_recovering() || record.segments.len() > 1 || has_failing_peer);
    }
}
