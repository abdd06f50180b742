//! A disk's owner, from the end of step 4 of its takeover until the record shows a later epoch.
//!
//! [`Owner`] only connects its parts. A write passes through them in this order: admission, the commit queue,
//! replication, the contents, and destage.

pub mod append;
pub mod commit;
pub mod merge;
pub mod reads;
pub mod replication;
pub mod stream;
#[cfg(test)]
mod tests;

use crate::interface::client::{DiskStatus, Throttled};
use crate::interface::ids::{Epoch, SegmentId};
use crate::interface::io::Io;
use crate::interface::message::SegmentHead;
use crate::interface::output::Output;
use crate::policy::backpressure::admission::{Admission, Applicant, Permit};
use crate::policy::backpressure::memory::Memory;
use crate::policy::backpressure::usage::LogSize;
use crate::policy::idleness::{Demand, Idleness};
use crate::policy::members::hosts::Hosts;
use crate::policy::pacing::urgency::{DirtyData, Urgency};
use crate::safety::contents::disk_contents::DiskContents;
use crate::safety::destage::extents::{ImageCache, plan_extents};
use crate::safety::destage::passes::Destage;
use crate::safety::destage::session::Session;
use crate::safety::destage::truncation::Truncated;
use crate::safety::metadata::ownership_check::OwnershipCheck;
use crate::safety::metadata::record::Record;
use crate::safety::metadata::view::RecordView;
use crate::safety::replica::WriterLog;
use crate::safety::requests::read::{Read, Reader};
use crate::safety::requests::writes::{ClientWrites, NextWrite, Piece};
use crate::safety::takeover::Recovered;
use crate::shared::Shared;
use blockpool_block::{ArrayResult, BLOCK_BYTES, Block, BlockAddr, DiskId, Incarnation, Role, Time};
use commit::CommitQueue;
use merge::{Base, MergeBases};
use reads::{Gathered, Reads};
use replication::{LogState, Replication};
use stream::AppendReply;

pub(crate) struct Owner {
    disk: DiskId,
    epoch: Epoch,
    /// The log is only a slice that ends here (R7). It is destaged, and never served or copied.
    slice_end: Option<BlockAddr>,
    admission: Admission,
    bases: MergeBases,
    queue: CommitQueue,
    replication: Replication,
    contents: DiskContents,
    destage: Destage,
    reads: Reads,
    /// Reads that have all their blocks, but had to wait for them. Ownership is checked once more (R9), since the disk
    /// may have been deleted meanwhile.
    gathered: OwnershipCheck<Gathered>,
    idleness: Idleness,
}

impl Owner {
    pub fn new(now: Time, memory: &Memory, record: &Record, Recovered { log, maps, slice_end }: Recovered) -> Owner {
        Owner {
            disk: record.id,
            epoch: record.epoch,
            slice_end,
            admission: Admission::new(record.id, log.size().bytes()),
            bases: MergeBases::default(),
            queue: CommitQueue::new(record.epoch, memory.own_usage()),
            replication: Replication::new(record),
            contents: DiskContents::new(now, record, log, maps),
            destage: Destage::new(record.id, record.epoch),
            reads: Reads::default(),
            gathered: OwnershipCheck::default(),
            idleness: Idleness::new(now),
        }
    }

    /// Leaves the log for the next owner. Unanswered writes go back to `writes`, and unanswered reads are returned.
    pub fn stop(mut self, now: Time, writes: &mut ClientWrites) -> (WriterLog, Vec<Read>) {
        let (mut entries, maps) = self.contents.into_parts();
        writes.push_again(self.queue.stop(&mut entries));
        writes.unpark();
        let reads = self.reads.into_unanswered().chain(self.gathered.drain().map(|gathered| gathered.read));
        (WriterLog { epoch: self.epoch, stopped_at: now, entries, maps }, reads.collect())
    }

    // Writes

    /// Commits what the peers hold, and numbers and sends as many queued writes as there is room for.
    pub fn step_writes(&mut self, shared: &mut Shared, record: &Record, writes: &mut ClientWrites) {
        self.commit(shared, record, writes);
        writes.unpark();
        self.admission.retry();
        while writes.has_queued() {
            let Some(permit) = self.admit(shared, record, writes.next_is_trim()) else { return };
            if let Some(piece) = self.next_piece(shared, record, writes) {
                let size = self.number_and_send(shared, piece);
                self.admission.spend(shared.io.now(), &mut shared.backpressure, permit, size);
            }
        }
        if !writes.has_parked() {
            self.bases.clear();
        }
        // With N = 0 there is no acknowledgement to wait for.
        if self.replication.peers().is_empty() {
            self.commit(shared, record, writes);
        }
    }

    fn admit(&mut self, shared: &mut Shared, record: &Record, is_trim: bool) -> Option<Permit> {
        let Shared { io, memory, backpressure, hosts, array, .. } = shared;
        let has_older_dirty_blocks = || self.contents.dirty().oldest().is_some_and(|it| it.epoch < self.epoch);
        let applicant = Applicant {
            is_trim,
            size: self.contents.log().size().plus(self.queue.uncommitted_size()),
            has_peers: self.replication.takes_writes(),
            is_stuck: self.destage.is_stuck(io.now(), array),
            is_behind_backlog: record.write_through && has_older_dirty_blocks(),
        };
        self.admission.admit(io, memory, backpressure, &applicant, || hosts.all_give_credit(self.replication.peers()))
    }

    /// None if the next write is of a partial block whose old content is not at hand.
    fn next_piece(&mut self, shared: &mut Shared, record: &Record, writes: &mut ClientWrites) -> Option<Piece> {
        let partial = match writes.pop(shared.memory.limits().piece_bytes)? {
            NextWrite::Piece(piece) => return Some(piece),
            NextWrite::Partial(partial) => partial,
        };
        let addr = partial.addr();
        if let Some(block) = self.newest(addr) {
            return Some(partial.merge_onto(block));
        }
        // This read needs no lease: if the block has changed under a later owner, the write can't commit.
        let begin_read = || {
            let read = Read { reader: Reader::Merge, range: addr..addr + 1 };
            let (number, gathered) = self.reads.begin(&mut shared.io, &mut self.contents, record, read);
            debug_assert!(gathered.is_none(), "the block is not in the log");
            number
        };
        match self.bases.take(addr, begin_read) {
            Base::Known(block) => return Some(partial.merge_onto(&block)),
            Base::Reading { .. } => writes.park(partial),
            Base::Unreadable => writes.fail(&mut shared.io, partial),
        }
        None
    }

    fn number_and_send(&mut self, shared: &mut Shared, piece: Piece) -> LogSize {
        let (io, store) = (&mut shared.io, shared.memory.store());
        // A block that is here already was probably written by another disk, and so is on the peers too.
        let is_known: Vec<bool> = piece.blocks.iter().map(|block| store.peek(&block.fingerprint()).is_some()).collect();
        self.bases.void(piece.start..piece.start + piece.blocks.len() as u64);
        let append = self.queue.number(io, store, piece);
        self.replication.send_write(io, &mut shared.hosts.peers, &self.contents, append, &is_known);
        append.size()
    }

    pub fn handle_appended(&mut self, shared: &mut Shared, reply: AppendReply) {
        self.replication.handle_reply(&mut shared.io, &mut shared.hosts.peers, &self.contents, &mut self.queue, reply);
    }

    fn commit(&mut self, shared: &mut Shared, record: &Record, writes: &mut ClientWrites) {
        let (now, mut overwritten) = (shared.io.now(), Vec::new());
        shared.array.is_destage_wanted |= self.queue.commit(&mut shared.io, writes, record.write_through, |entry| {
            self.reads.note_write(entry.addr);
            overwritten.extend(self.contents.commit(now, entry));
        });
        if !overwritten.is_empty() {
            shared.io.output(Output::Overwritten(overwritten));
        }
        let is_durable = |version| !record.write_through || self.contents.has_flushed(version);
        self.queue.answer_flushed(&mut shared.io, writes, is_durable);
    }

    // Peers

    pub fn step_replication(&mut self, shared: &mut Shared, view: &mut RecordView, demand: Demand) {
        let now = shared.io.now();
        if self.idleness.observe(now, demand) {
            view.read_again();
        }
        let log = LogState {
            contents: &self.contents,
            is_empty: self.is_empty(&shared.array.session),
            is_slice: self.slice_end.is_some(),
            has_clients: demand.clients > 0,
            is_unused: self.idleness.is_unused(now, demand, shared.hosts.this_host_is_leaving),
            piece_bytes: shared.memory.limits().piece_bytes,
        };
        self.replication.step(&mut shared.io, &mut shared.hosts, view, &mut self.queue, &log);
    }

    fn is_empty(&self, session: &Session) -> bool {
        self.contents.dirty().blocks() == 0 && !self.queue.has_uncommitted() && session.is_quiet(self.disk)
    }

    /// Where the takeover goes on, if the log is a slice and the array has all of it.
    pub fn next_slice(&self, session: &Session) -> Option<BlockAddr> {
        self.slice_end.filter(|_| self.is_empty(session))
    }

    pub fn heads(&self) -> impl Iterator<Item = (Incarnation, SegmentHead)> {
        self.replication.heads(&self.contents)
    }

    pub fn handle_lease(&mut self, peer: Incarnation, segment: SegmentId, asked_at: Time) {
        self.replication.handle_lease(peer, segment, asked_at);
    }

    // Reads

    /// Answers the gathered reads, and begins the `new` ones, as far as ownership is certain for them (R9).
    pub fn step_reads(&mut self, io: &mut Io, view: &mut RecordView, new: &mut OwnershipCheck<Read>) {
        let mut has_lease = self.replication.has_lease(io.now());
        while let Some(Gathered { read, blocks, .. }) = self.gathered.pop_confirmed(has_lease, view) {
            read.answer(io, self.disk, blocks);
        }
        if planted!(NoLease) {
            has_lease = true;
        }
        while let Some(read) = new.pop_confirmed(has_lease, view) {
            let (_, gathered) = self.reads.begin(io, &mut self.contents, view.record(), read);
            self.finish_read(io, gathered);
        }
    }

    pub fn handle_found(&mut self, io: &mut Io, record: &Record, tag: u64, found: Vec<Option<Block>>) {
        let gathered = self.reads.handle_found(io, &self.contents, record, tag, found);
        self.finish_read(io, gathered);
    }

    pub fn handle_array_read(&mut self, io: &mut Io, record: &Record, tag: u64, result: ArrayResult) {
        let gathered = self.reads.handle_array(io, &mut self.contents, record, tag, result);
        self.finish_read(io, gathered);
    }

    fn finish_read(&mut self, io: &mut Io, gathered: Option<Gathered>) {
        let Some(gathered) = gathered else { return };
        let has_waited = gathered.began != io.now();
        if gathered.read.reader == Reader::Merge {
            let block = gathered.blocks.and_then(|mut blocks| blocks.pop());
            self.bases.was_read(gathered.number, gathered.read.range.start, block);
        } else if has_waited && !self.replication.has_lease(io.now()) {
            self.gathered.push(gathered);
        } else {
            gathered.read.answer(io, self.disk, gathered.blocks);
        }
    }

    pub fn is_reading_for(&self, reader: Reader) -> bool {
        self.reads.is_reading_for(reader) || self.gathered.iter().any(|gathered| gathered.read.reader == reader)
    }

    // Destage

    /// None if a pass is under way, or none is wanted yet.
    pub fn urgency(&self, shared: &Shared, record: &Record, demand: Demand) -> Option<Urgency> {
        let (now, dirty) = (shared.io.now(), self.contents.dirty());
        let is_copying_to_peers = record.is_recovering() && !self.replication.lacks_peers();
        if !self.destage.may_begin_pass(now) || is_copying_to_peers {
            return None;
        }
        let (oldest, newest) = dirty.oldest_time().zip(dirty.newest_time())?;
        if self.queue.waits_for_flush() {
            return Some(Urgency::WriteThrough);
        } else if let Some(extents) = self.admission.short_pass(shared.array.pacer.pass_extents()) {
            return Some(Urgency::Arrived(extents));
        } else if self.is_awaited(shared, demand) {
            return Some(Urgency::Awaited(oldest));
        }
        let dirty = DirtyData {
            blocks: dirty.blocks(),
            zeros: self.contents.log().size().zeros(),
            age: now.since(oldest),
            quiet: now.since(newest),
            clients: demand.clients,
            is_throttled: self.admission.throttled().is_some(),
        };
        shared.array.timing.is_due(&shared.memory, &shared.array.pacer, &dirty).then_some(Urgency::Due(oldest))
    }

    /// Whether something can't go on until this disk's dirty blocks are destaged.
    pub fn is_awaited(&self, shared: &Shared, demand: Demand) -> bool {
        let by_writer = self.queue.waits_for_flush() || self.admission.is_stopped_by_own_log();
        let by_host = shared.hosts.this_host_is_leaving || shared.memory.is_room_wanted(shared.io.now());
        let is_wanted = by_writer || by_host || demand.is_draining || self.replication.lacks_peers();
        is_wanted && self.contents.dirty().blocks() > 0
    }

    pub fn begin_pass(
        &mut self,
        shared: &mut Shared,
        view: &mut RecordView,
        images: &dyn ImageCache,
        most_extents: usize,
    ) -> bool {
        let Some(session) = self.destage.session_for_pass(&shared.array.session, view) else { return false };
        let extents = plan_extents(&mut self.contents, &shared.memory, images, most_extents);
        self.destage.begin_pass(
            &mut shared.io,
            &mut shared.array.session,
            session,
            view.record(),
            &self.contents,
            extents,
        );
        true
    }

    pub fn handle_destaged(&mut self, shared: &mut Shared, record: &Record, tag: u64, result: ArrayResult) {
        if self.destage.handle_result(&mut shared.io, &mut shared.array.session, record, tag, result) {
            self.step_truncation(shared);
        }
    }

    /// Drops from the log what the last pass flushed, and hands it to the cache.
    pub fn step_truncation(&mut self, shared: &mut Shared) {
        while let Some(Truncated { clean, bytes, ends_pass }) =
            self.destage.truncate(&mut shared.io, &mut self.contents)
        {
            self.admission.drained(bytes);
            if self.admission.is_heavy_writer(shared.io.now()) {
                // These stay out of the pool, so that a flood of writes doesn't evict what desktops read.
                clean.iter().for_each(|block| _ = shared.memory.store().insert(block, Role::Cached));
            } else if !clean.is_empty() {
                shared.io.output(Output::Keep(clean));
            }
            if ends_pass {
                self.admission.pass_ended();
                // The peers free their memory, and renew our credit, when they hear of the new watermark.
                shared.hosts.peers.beat_wanted = true;
                shared.array.is_destage_wanted = true;
            }
        }
    }

    pub fn destage_mut(&mut self) -> &mut Destage {
        &mut self.destage
    }

    // Upkeep and reports

    pub fn tick(&mut self) {
        self.admission.tick();
    }

    pub fn shrink_map_to(&mut self, bytes: usize) {
        self.contents.shrink_map_to(bytes);
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn contents(&self) -> &DiskContents {
        &self.contents
    }

    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    pub fn has_uncommitted(&self) -> bool {
        self.queue.has_uncommitted()
    }

    /// The newest numbered content of a block, if it is in the log or its write is unanswered.
    pub fn newest(&self, addr: BlockAddr) -> Option<&Block> {
        self.queue.newest(self.contents.log(), addr)
    }

    pub fn report(&self, now: Time, hosts: &Hosts, record: &Record, status: &mut DiskStatus) {
        let dirty = self.contents.dirty();
        status.dirty_bytes = (dirty.blocks() * BLOCK_BYTES) as u64;
        status.oldest_dirty = dirty.age(now);
        let was_slowed = self.admission.is_heavy_writer(now);
        status.throttled = self.admission.throttled().or(was_slowed.then_some(Throttled::HeavyWriter));
        status.whole_segment = match record.segments.as_slice() {
            [only] if !record.is_recovering() => Some(only.id),
            _ => None,
        };
        let is_changing_peers = record.is_recovering() || record.segments.len() > 1;
        let has_failing_peer = hosts.any_is_failing(self.replication.peers());
        status.short_of_copies = dirty.blocks() > 0 && (is_changing_peers || has_failing_peer);
    }
}
