//! A host's view of one disk's record, and its one change to it whose outcome is open (R5).

use super::record::{Epoch, Record, Revised};
use crate::context::Context;
use crate::interface::etcd::{EtcdOp, NewLog};
use crate::interface::io::Caller;
use crate::policy::backpressure::limits::TICK;
use crate::safety::power_off::orders::PowerOffOrders;
use blockpool_block::{SessionId, Time};

/// Names a read of the record that has not begun yet.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

pub(crate) struct RecordView {
    known: Revised,
    /// Against the known revision. It is sent again until the revision changes, since only that decides it.
    proposal: Option<Record>,
    wanted: Ticket,
    begun: Ticket,
    answered: Ticket,
    call: Option<Call>,
    retry_at: Time,
    /// The epoch that etcd showed after this session had been recorded (R12).
    confirmed: Option<(SessionId, Epoch)>,
}

struct Call {
    tag: u64,
    session: Option<SessionId>,
}

impl RecordView {
    pub fn new(known: Revised) -> RecordView {
        let (wanted, begun, answered, retry_at) = Default::default();
        RecordView { known, proposal: None, wanted, begun, answered, call: None, retry_at, confirmed: None }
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
            self.proposal = None;
            std::mem::replace(&mut self.known, later.clone()).record
        })
    }

    pub fn is_settled(&self) -> bool {
        self.proposal.is_none()
    }

    pub fn propose(&mut self, change: impl FnOnce(&mut Record)) {
        assert!(self.is_settled(), "one proposal at a time");
        change(self.proposal.insert(self.known.record.clone()));
    }

    pub fn read_again(&mut self) -> Ticket {
        self.wanted = Ticket(self.begun.0 + 1);
        self.wanted
    }

    pub fn has_read(&self, ticket: Ticket) -> bool {
        self.answered >= ticket
    }

    /// Whether the owner of `epoch` may write through the session. If not, finds out.
    pub fn confirms(&mut self, session: SessionId, epoch: Epoch) -> bool {
        let confirmed = self.confirmed == Some((session, epoch)) || planted!(NoConfirm);
        if !confirmed && self.call.is_none() {
            self.read_again();
        }
        confirmed
    }

    pub fn step(&mut self, cx: &mut Context) {
        if self.call.is_some() || cx.now < self.retry_at {
            return;
        }
        let disk = self.known.record.id;
        let new_log = self.check_against(cx.power_offs.orders());
        let op = match &self.proposal {
            Some(record) => EtcdOp::Swap { expected: self.known.revision, record: Box::new(record.clone()), new_log },
            None if self.wanted > self.answered => EtcdOp::Read { disk },
            None => return,
        };
        self.begun.0 += 1;
        self.call = Some(Call { tag: cx.io.etcd(Caller::Record(disk), op), session: cx.session.usable() });
    }

    /// A proposal that would give a new log to a host under an order becomes one that changes nothing (R20). That
    /// still moves the revision on, which is how its proposer learns that it failed.
    fn check_against(&mut self, orders: &PowerOffOrders) -> Option<NewLog> {
        let hosts = self.proposal.as_ref()?.new_replica_hosts(&self.known.record);
        if planted!(OrderedHostTakesLog) {
            return None;
        }
        if hosts.iter().any(|host| orders.of(*host).is_some()) {
            self.proposal = Some(self.known.record.clone());
            return None;
        }
        (!hosts.is_empty()).then_some(NewLog { hosts, orders: orders.revision })
    }

    /// `found` has been observed already.
    pub fn handle_etcd(&mut self, now: Time, tag: u64, found: Option<&Revised>) {
        let Some(call) = self.call.take_if(|call| call.tag == tag) else { return };
        match found {
            Some(found) => {
                self.answered = self.begun;
                self.confirmed = call.session.map(|session| (session, found.record.epoch));
            }
            None if planted!(SwapAssumedFailed) => self.proposal = None,
            None => self.retry_at = now + TICK / 2,
        }
    }
}
