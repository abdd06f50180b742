//! The newest record of one disk that this host has seen, and the one change to it that the host is proposing (R5).

use super::record::{FormerOwner, Record, Revised};
use crate::interface::etcd::EtcdOp;
use crate::interface::ids::{Epoch, Version};
use crate::interface::io::{Caller, Io};
use crate::policy::backpressure::limits::TICK;
use crate::safety::redo::Rings;
use blockpool_block::{DiskId, SessionId, Time};

/// Stands for the next read of the record: one that had not begun when the ticket was given out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

pub(crate) struct RecordView {
    known: Revised,
    /// The record that should replace `known`. It is sent again until the revision changes, since only that shows
    /// whether it was applied.
    proposal: Option<Record>,
    /// Once the proposal has been sent: the session that was usable, and so recorded, before it first was.
    first_sent_in: Option<Option<SessionId>>,
    /// The latest read that has been asked for, has begun, and has been answered. A swap counts as a read too.
    wanted: Ticket,
    begun: Ticket,
    answered: Ticket,
    call: Option<Call>,
    retry_at: Time,
    has_last_call_failed: bool,
    progress_check: ProgressCheck,
    /// The epoch that etcd showed after this session had been recorded (R12).
    confirmed: Option<(SessionId, Epoch)>,
    /// Every proposal in its epoch records it.
    standing: Option<Standing>,
}

/// What an owner knows of its disk on the array, and has the record say at each swap.
pub(crate) struct Standing {
    pub epoch: Epoch,
    /// The logged mark (R25).
    pub logged: Version,
    /// The chain has yet to end in this epoch (R27).
    pub owes_batch: bool,
    pub former_owners: Vec<FormerOwner>,
    pub rings: Rings,
}

struct Call {
    tag: u64,
    session: Option<SessionId>,
}

/// Compares etcd with the array (R35). That can take seconds, so it has a call of its own, and holds up no swap.
#[derive(Default)]
struct ProgressCheck {
    /// The latest read that something has waited to see checked since the last `step`, and the latest that has been.
    wanted: Ticket,
    passed: Ticket,
    /// Its tag, and the latest read that had been answered when it began.
    call: Option<(u64, Ticket)>,
    retry_at: Time,
}

impl ProgressCheck {
    fn step(&mut self, io: &mut Io, disk: DiskId, answered: Ticket) {
        if std::mem::take(&mut self.wanted) > self.passed && self.call.is_none() && io.now() >= self.retry_at {
            self.call = Some((io.etcd(Caller::ProgressCheck(disk), EtcdOp::CheckProgress), answered));
        }
    }
}

impl RecordView {
    pub fn new(known: Revised) -> RecordView {
        let (wanted, begun, answered, retry_at) = Default::default();
        RecordView {
            known,
            proposal: None,
            first_sent_in: None,
            wanted,
            begun,
            answered,
            call: None,
            retry_at,
            has_last_call_failed: false,
            progress_check: ProgressCheck::default(),
            confirmed: None,
            standing: None,
        }
    }

    pub fn known(&self) -> &Revised {
        &self.known
    }

    pub fn record(&self) -> &Record {
        &self.known.record
    }

    /// Takes a later revision, which also decides the proposal, and returns the record before it.
    pub fn advance(&mut self, later: &Revised) -> Option<Record> {
        (later.revision > self.known.revision).then(|| {
            // Only this host proposes itself as the owner. So an epoch that it has won began after the proposal was
            // first sent, and whoever ends that epoch lists the session (R12), however this host has heard of it.
            let has_won = |proposed: &Record| {
                let is_same = (proposed.epoch, proposed.owner) == (later.record.epoch, later.record.owner);
                is_same && proposed.epoch > self.known.record.epoch
            };
            let session = self.first_sent_in.flatten();
            if let Some((won, session)) = self.proposal.take().filter(has_won).zip(session) {
                self.confirmed = Some((session, won.epoch));
            }
            std::mem::replace(&mut self.known, later.clone()).record
        })
    }

    /// Whether no proposal is open.
    pub fn is_settled(&self) -> bool {
        self.proposal.is_none()
    }

    pub fn proposal(&self) -> Option<&Record> {
        self.proposal.as_ref()
    }

    /// The proposal, for as long as it can still be changed.
    pub fn unsent_proposal(&mut self) -> Option<&mut Record> {
        self.proposal.as_mut().filter(|_| self.first_sent_in.is_none())
    }

    pub fn propose(&mut self, change: impl FnOnce(&mut Record)) {
        assert!(self.is_settled(), "one proposal at a time");
        self.first_sent_in = None;
        let record = self.proposal.insert(self.known.record.clone());
        if let Some(standing) = self.standing.as_ref().filter(|standing| standing.epoch == record.epoch) {
            record.logged = record.logged.max(standing.logged);
            if standing.owes_batch {
                record.owed_epoch = standing.epoch;
            }
            record.former_owners.clone_from(&standing.former_owners);
            record.rings = standing.rings;
        }
        change(record);
        record.drop_spent_parting_logs();
    }

    /// Call as the owner, before anything that may propose.
    pub fn set_standing(&mut self, standing: Standing) {
        self.standing = Some(standing);
    }

    /// Whether the record still lists a former owner that has been fenced, or a ring that has been freed.
    pub fn lags_standing(&self) -> bool {
        let Record { epoch, former_owners, rings, .. } = self.record();
        let standing = self.standing.as_ref().filter(|standing| standing.epoch == *epoch);
        standing.is_some_and(|standing| standing.former_owners != *former_owners || standing.rings != *rings)
    }

    /// Has the record read afresh. `has_read` says when that is done.
    pub fn read_again(&mut self) -> Ticket {
        self.wanted = Ticket(self.begun.0 + 1);
        self.wanted
    }

    pub fn has_read(&self, ticket: Ticket) -> bool {
        self.answered >= ticket
    }

    /// Whether etcd has also been compared with the array since that read. If it hasn't, the next `step` has that done.
    /// A successor may have used a copy of etcd, and then only its notice on the array shows the takeover (R35).
    pub fn has_read_and_checked(&mut self, ticket: Ticket) -> bool {
        if self.has_read(ticket) {
            self.progress_check.wanted = self.progress_check.wanted.max(ticket);
        }
        self.progress_check.passed >= ticket
    }

    /// Whether the owner of `epoch` may write through the session (R12). If that isn't known, the record is read.
    pub fn confirms(&mut self, session: SessionId, epoch: Epoch) -> bool {
        if planted!(NoConfirm) {
            return true;
        }
        let confirmed = self.confirmed == Some((session, epoch));
        if !confirmed && self.call.is_none() {
            self.read_again();
        }
        confirmed
    }

    /// Whether it doesn't, and etcd has failed to answer.
    pub fn fails_to_confirm(&mut self, session: SessionId, epoch: Epoch) -> bool {
        !self.confirms(session, epoch) && self.has_last_call_failed
    }

    /// Makes the next calls to etcd, if any are needed. `session` is the host's usable one.
    pub fn step(&mut self, io: &mut Io, session: Option<SessionId>) {
        let disk = self.known.record.id;
        self.progress_check.step(io, disk, self.answered);
        if self.call.is_some() || io.now() < self.retry_at {
            return;
        }
        let op = match &self.proposal {
            Some(record) => EtcdOp::Swap { expected: self.known.revision, record: Box::new(record.clone()) },
            None if self.wanted > self.answered => EtcdOp::Read { disk },
            None => return,
        };
        if self.proposal.is_some() {
            self.first_sent_in.get_or_insert(session);
        }
        self.begun.0 += 1;
        self.call = Some(Call { tag: io.etcd(Caller::Record(disk), op), session });
    }

    /// `found` is the record in the answer, if it had one. It must have been passed to `advance` already.
    pub fn handle_etcd(&mut self, now: Time, tag: u64, found: Option<&Revised>) {
        let Some(call) = self.call.take_if(|call| call.tag == tag) else { return };
        if planted!(SwapAssumedFailed) && found.is_none() {
            self.proposal = None;
            return;
        }
        self.has_last_call_failed = found.is_none();
        match found {
            Some(found) => {
                self.answered = self.begun;
                self.confirmed = call.session.map(|session| (session, found.record.epoch));
            }
            None => self.retry_at = now + TICK / 2,
        }
    }

    pub fn handle_progress_check(&mut self, now: Time, tag: u64, has_passed: bool) {
        let check = &mut self.progress_check;
        match check.call.take_if(|(call, _)| *call == tag) {
            Some((_, covered)) if has_passed => check.passed = covered,
            Some(_) => check.retry_at = now + TICK / 2,
            None => {}
        }
    }
}
