//! A disk on the host that numbers its writes, from the start of that host's takeover until it is sealed.

use super::log::{Log, Piece};
use super::marks::{Mark, Marks};
use super::mirror::Sealed;
use super::shared::Shared;
use super::stream::{Pending, Stream};
use crate::interface::client::{ConnectionId, RequestId};
use crate::interface::head::Head;
use crate::interface::status::Throttled;
use crate::policy::forecast::Forecast;
use crate::policy::memory::Charge;
use crate::runtime::io::Task;
use blockpool_block::{Block, BlockAddr, Time};
use blockpool_hits::Publication;
use blockpool_store::{Change, Position, Prepared, View};
use futures::channel::oneshot;
use futures::future::{LocalBoxFuture, WeakShared};
use std::collections::{BTreeMap, VecDeque};

pub(crate) struct Owner {
    /// It is served once this is the disk's witnessed head.
    pub head: Head,
    pub stream: Stream,
    /// The committed writes above its mark.
    pub log: Log,
    /// What other threads may answer reads from. It ends before any block changes other than by a commit (S17).
    pub publication: Option<Publication>,
    /// None until the base has been opened.
    pub marks: Option<Marks>,
    /// For the newest mark's view, if that has a tail.
    pub tail: Option<Charge>,
    /// The pieces up to this one are logged without waiting for the interval.
    pub hurried: u64,
    /// All who wait for the home volume need at least this position there. None until it has been logged.
    pub awaited_at_home: Option<Position>,
    /// A header since this checkpoint is lost, so no other host could open the disk until there is a later one.
    pub broken_trail: Option<Position>,
    /// This batch of its own is damaged at its end, so only a later epoch can log behind it (D2).
    pub bad_end: Option<Position>,
    /// When its last batch ended.
    pub logged_at: Time,
    pub alterations: VecDeque<Alteration>,
    /// A reset or revert is being written or doesn't count yet, so nothing may be read (D12).
    is_replacing: bool,
    /// A try at a change may be the last thing in the folder, where a reopen would find it (S10).
    pub has_stray_change: bool,
    pub upkeep: Upkeep,
    pub job_committed_at: Option<Time>,
    /// Other disks need the room that its garbage takes. A disk that logs finds that out by itself (D6).
    pub owes_room: bool,
    /// The folder has had the file that says that this epoch has no record yet.
    pub is_begun: bool,
    /// The head before was closed with no work left, so only its empty files are unneeded.
    pub is_base_swept: bool,
    /// The checkpoint for which S11 has last been carried out.
    pub swept: Option<Position>,
    /// The content of blocks that the log lacks and that writes cover in part.
    pub bases: BTreeMap<BlockAddr, Base>,
    /// The last question whether its peers are unsealed, while any read waits for it. The serial is from before it was sent.
    pub question: Option<(u64, WeakShared<LocalBoxFuture<'static, ()>>)>,
    pub forecast: Forecast,
    /// Newest first.
    pub reads_ahead: VecDeque<Task>,
    pub throttled: Option<Throttled>,
    /// Empty until its rename has landed.
    pub tasks: Vec<Task>,
}

pub(crate) struct Alteration {
    pub change: Change,
    /// The pieces up to this one come before it.
    pub after: u64,
    pub done: oneshot::Sender<blockpool_store::Result<Position>>,
}

pub(crate) enum Upkeep {
    /// The store had no job when it was last asked, which was under these conditions.
    Idle(Option<UpkeepConditions>),
    Running {
        _task: Task,
    },
    Prepared(Box<Prepared>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct UpkeepConditions {
    pub counted: Position,
    pub may_write_home: bool,
    /// This disk's logging, or another's, needs room on the array.
    pub is_full: bool,
    /// Somebody waits for a write-back.
    pub is_home_awaited: bool,
}

pub(crate) enum Base {
    Loading { _task: Task },
    Loaded(Block),
    Unreadable,
}

impl Owner {
    pub fn new(head: Head, stream: Stream) -> Owner {
        Owner {
            head,
            log: Log::default(),
            publication: None,
            marks: None,
            tail: None,
            // Inherited writes have waited already, and a disk that keeps moving must still be logged.
            hurried: stream.inherited(),
            awaited_at_home: None,
            broken_trail: None,
            bad_end: None,
            stream,
            logged_at: Time::default(),
            alterations: VecDeque::new(),
            is_replacing: false,
            has_stray_change: false,
            upkeep: Upkeep::Idle(None),
            job_committed_at: None,
            owes_room: false,
            is_begun: false,
            is_base_swept: false,
            swept: None,
            bases: BTreeMap::new(),
            question: None,
            forecast: Forecast::default(),
            reads_ahead: VecDeque::new(),
            throttled: None,
            tasks: Vec::new(),
        }
    }

    /// What lies under the log, unless reads have to wait.
    pub fn view(&self) -> Option<&View> {
        self.marks.as_ref().filter(|_| !self.is_replacing).map(|marks| &marks.newest().view)
    }

    /// Whether its mark is all of the disk.
    pub fn is_logged(&self) -> bool {
        self.log.is_empty() && self.stream.is_idle()
    }

    /// How many entries the newest record lacks, and when the first came. Only what is recorded is in every export.
    pub fn unrecorded_writes(&self) -> (usize, Option<Time>) {
        let batches = || self.marks.iter().flat_map(Marks::unrecorded);
        let oldest = batches().map(|batch| batch.since).chain(self.log.oldest().map(|cut| cut.since)).min();
        (batches().map(|batch| batch.entries).sum::<usize>() + self.log.entries(), oldest)
    }

    /// Moves what every peer holds into the log, and adds the writes that are thereby complete. Returns whether a
    /// task may be waiting for that.
    pub fn commit(&mut self, now: Time, complete: &mut Vec<RequestId>) -> bool {
        let before = (self.log.cuts(), self.stream.committed() < self.stream.inherited());
        while let Some((sequence, Pending { piece, parts })) = self.stream.commit_next() {
            self.withdraw(&piece);
            self.log.append(now, sequence, piece);
            complete.extend(completed(parts));
        }
        before != (self.log.cuts(), self.stream.committed() < self.stream.inherited())
    }

    fn withdraw(&mut self, piece: &Piece) {
        let Some(publication) = self.publication.as_ref().filter(|_| !planted!(CommitKeepsHits)) else { return };
        let ranges = piece.entries().iter().map(|(range, _)| range.clone());
        if ranges.clone().map(|range| range.end - range.start).sum::<u64>() <= Publication::LONGEST_WITHDRAWAL_BLOCKS {
            publication.withdraw(ranges);
        } else {
            self.publication = None;
        }
    }

    /// Nothing is read from now on, or may be again (D12).
    pub fn set_replacing(&mut self, is_replacing: bool) {
        self.is_replacing = is_replacing;
        self.publication.take_if(|_| is_replacing);
    }

    /// After the flush (S3).
    pub fn raise_mark(&mut self, shared: &Shared, mark: Mark) {
        self.has_stray_change = false;
        let (before, since) = (self.log.entries(), self.log.oldest().map(|cut| cut.since));
        self.log.forget(mark.through);
        let writes = Some(before - self.log.entries()).filter(|entries| *entries > 0).zip(since);
        self.marks.as_mut().expect("the writer began with the base").raise(mark, writes);
        self.charge_tail(shared);
        self.count(shared);
    }

    pub fn charge_tail(&mut self, shared: &Shared) {
        let bytes = self.view().map_or(0, View::tail_bytes);
        self.tail = (bytes > 0).then(|| shared.memory.tails.charge_for(bytes));
    }

    /// Returns whether another mark counts or is offered.
    pub fn count(&mut self, shared: &Shared) -> bool {
        let has_advanced = self.marks.as_mut().is_some_and(|marks| marks.advance(&self.stream));
        if has_advanced {
            self.offer_mark(shared);
        }
        has_advanced
    }

    fn offer_mark(&self, shared: &Shared) {
        if let Some(mark) = self.marks.as_ref().and_then(Marks::offered) {
            self.stream.send_mark(shared, mark.position(), mark.through);
        }
    }

    /// Repeats what may have been lost. Returns whether a peer still owes an answer.
    pub fn tick(&mut self, shared: &Shared) -> bool {
        self.stream.tick(shared);
        self.stream.send(shared);
        self.offer_mark(shared);
        !self.stream.is_idle() || self.marks.as_ref().is_some_and(|marks| !marks.all_count())
    }

    /// Ends its tasks. Also returns a copy of the clients' writes that had not committed.
    pub fn seal(self, shared: &Shared) -> (Sealed, Vec<Pending>) {
        let mark = self.marks.as_ref().map_or(self.head.base, |marks| marks.newest().position());
        let oldest_write = self.log.oldest().map(|cut| cut.since);
        let has_new_write = self.stream.has_new_write();
        let uncommitted = self.stream.end(shared);
        // They may go on with the last cut, which must stay within its bound (D5).
        let more_writes = uncommitted.iter().map(|pending| pending.piece.entries().len()).sum();
        let cut_writes = shared.memory.cut_writes.saturating_sub(more_writes);
        let (mut pieces, mut unanswered) = (self.log.into_pieces(shared.memory.piece_writes, cut_writes), Vec::new());
        for Pending { piece, parts } in uncommitted {
            if !parts.is_empty() {
                unanswered.push(Pending { piece: piece.copy(&shared.memory), parts });
            }
            pieces.push(piece);
        }
        (Sealed { has_new_write, ..Sealed::new(shared.io.now(), 0, mark, pieces, oldest_write) }, unanswered)
    }
}

/// The writes whose last part is among these.
pub(crate) fn completed(parts: Vec<(ConnectionId, Option<u64>)>) -> impl Iterator<Item = RequestId> {
    parts.into_iter().filter_map(|(connection, cookie)| Some(RequestId { connection, cookie: cookie? }))
}
