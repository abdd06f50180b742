//! A disk's owner, from the end of step 4 of its takeover until the record shows a later epoch.

pub mod commit;
pub mod reads;
pub mod replication;
pub mod stream;

use crate::context::Context;
use crate::interface::client::{DiskStatus, Throttled};
use crate::policy::backpressure::inheritance::Inheritance;
use crate::policy::backpressure::usage::Charge;
use crate::safety::contents::dirty::Dirty;
use crate::safety::contents::entries::{Entries, Version};
use crate::safety::contents::maps::{DiskMaps, FingerprintMap};
use crate::safety::destage::Destage;
use crate::safety::destage::truncation::Truncation;
use crate::safety::disk::Read;
use crate::safety::disk::writes::{ClientWrites, PartData, WritePart};
use crate::safety::metadata::record::{Epoch, Record, Revision, SegmentId};
use crate::safety::replica::WriterLog;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, DiskId, Fingerprint, Incarnation, Map, Time};
use commit::{Base, Numbered};
use reads::Reads;
use std::collections::VecDeque;
use stream::SegmentStream;

pub(crate) struct Owner {
    pub(crate) disk: DiskId,
    pub epoch: Epoch,
    pub(crate) is_clone: bool,
    /// The log is only a slice that ends here. It is destaged, and never served or copied.
    pub(crate) slice_end: Option<BlockAddr>,

    /// The newest committed version of each block above the watermark.
    pub(crate) log: Entries,
    pub(crate) inheritance: Inheritance,
    pub(crate) dirty: Dirty,
    pub(crate) maps: DiskMaps,
    pub(crate) reads: Reads,
    pub(crate) destage: Destage,
    pub(crate) truncation: Option<Truncation>,

    pub(crate) numbered: Version,
    pub(crate) committed: Version,
    /// Oldest first.
    pub(crate) uncommitted: VecDeque<Numbered>,
    pub(crate) uncommitted_charge: Charge,
    /// Committed, and in write-through mode not acknowledged until they are flushed.
    pub(crate) unflushed: VecDeque<Numbered>,
    /// The old content of blocks that are to be written in part.
    pub(crate) bases: Map<BlockAddr, Base>,
    pub(crate) throttled: Option<Throttled>,
    /// Only its own destage can let its writer go on.
    pub(crate) is_stopped_by_own_log: bool,
    pub(crate) paused_until: Time,
    pub(crate) slowed_at: Option<Time>,
    /// What it has numbered, halved at every tick.
    pub(crate) recent_bytes: f64,

    /// The segment that writes go to, or that step 5 copies to. None while the record is clean or about to be.
    pub(crate) stream: Option<SegmentStream>,
    /// The next segment, until its peers know of it and it can be proposed.
    pub(crate) candidate: Option<SegmentStream>,
    pub(crate) segments_proposed: u32,
    pub(crate) last_stamp: Option<Revision>,
    /// N peers can't be had, so the data must go to the array instead.
    pub(crate) lacks_peers: bool,
    /// Hosts that held this log when we took it over, and so can be sent fingerprints instead of blocks.
    pub(crate) earlier_replicas: Vec<Incarnation>,
    /// A segment whose peers were chosen for being among those.
    pub(crate) borrowed: Option<SegmentId>,
    pub(crate) used_at: Time,
    pub(crate) record_read_at: Time,
    pub(crate) ask_adoption_at: Time,
}

/// What clients and operators want of a disk just now.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub clients: usize,
    pub draining: bool,
}

impl Owner {
    pub fn new(cx: &mut Context, record: &Record, log: Entries, maps: DiskMaps, slice_end: Option<BlockAddr>) -> Owner {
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
            truncation: None,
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
            earlier_replicas: peers.chain(record.writer.map(|writer| writer.host)).collect(),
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
    pub fn stop(mut self, cx: &Context, writes: &mut ClientWrites) -> (WriterLog, Vec<Read>) {
        let again = self.unflushed.iter().chain(&self.uncommitted).map(|numbered| {
            let entries = numbered.append.entries.iter();
            let blocks = entries.map(|entry| self.newest(entry.addr).unwrap_or(&entry.block).clone());
            WritePart { write: numbered.write, start: numbered.start(), data: PartData::Again(blocks.collect()) }
        });
        let again = again.collect();
        writes.push_again(again);
        writes.unpark();
        for entry in self.uncommitted.drain(..).flat_map(|numbered| numbered.append.entries) {
            self.log.insert(entry);
        }
        (WriterLog { epoch: self.epoch, at: cx.now, entries: self.log, maps: self.maps }, self.reads.into_unanswered())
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

    pub fn fingerprint_map(&mut self) -> &mut FingerprintMap {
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
