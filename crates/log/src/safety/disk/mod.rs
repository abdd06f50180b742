//! One disk on a host that has a client for it, owns it, or is taking it over.

pub mod claim;
pub mod drain;
pub mod forward;
pub mod quiesce;
pub mod writes;

use crate::context::Context;
use crate::interface::client::{ConnectionId, DiskStatus, Reply, Request, RequestId, blocks_of};
use crate::interface::io::{Caller, Output};
use crate::interface::message::{Forwarded, Message};
use crate::policy::backpressure::limits::MESSAGE_BLOCKS;
use crate::safety::metadata::record::{Epoch, Record, Revised};
use crate::safety::metadata::view::{RecordView, Ticket};
use crate::safety::owner::{Demand, Owner};
use crate::safety::replica::WriterLog;
use crate::safety::takeover::{Purpose, Takeover};
use blockpool_block::{ArrayOp, BlockRange, DiskId, Incarnation};
use claim::Claim;
use drain::Drain;
use forward::Forwards;
use quiesce::Quiesce;
use std::collections::VecDeque;
use writes::ClientWrites;

/// Other hosts' reads beyond this many are dropped, and come again.
const MOST_WAITING_READS: usize = 1024;

pub(crate) struct Disk {
    pub id: DiskId,
    pub view: RecordView,
    pub ownership: Ownership,
    pub writes: ClientWrites,
    /// Until ownership has been checked for them (R9), with the read of the record that will do if no lease does.
    reads: VecDeque<(Read, Option<Ticket>)>,
    forwards: Forwards,
    drains: Vec<Drain>,
    claim: Claim,
    quiesce: Option<Quiesce>,
    /// It is on the list of disks to step.
    pub touched: bool,
}

pub(crate) enum Ownership {
    None,
    /// Steps 2 to 4 of R7.
    Recovering(Box<Takeover>),
    /// From step 5 on.
    Owner(Box<Owner>),
}

pub(crate) struct Read {
    pub reader: Reader,
    pub range: BlockRange,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Client(RequestId),
    Host {
        host: Incarnation,
        tag: u64,
    },
    /// The owner itself, for the old content of a block that is written in part.
    Merge,
}

impl Read {
    pub fn answer(self, cx: &mut Context, disk: DiskId, reply: Reply) {
        match self.reader {
            Reader::Client(id) => cx.io.output(Output::Reply { id, reply }),
            Reader::Host { host, tag } => {
                let reply =
                    if let Reply::Blocks(blocks) = reply { Forwarded::Blocks(blocks) } else { Forwarded::Failed };
                cx.io.send(host, Message::ReadReply { disk, tag, reply });
            }
            Reader::Merge => {}
        }
    }
}

impl Disk {
    pub fn new(known: Revised) -> Disk {
        let (writes, reads, forwards, drains, claim) = Default::default();
        let (id, view) = (known.record.id, RecordView::new(known));
        Disk {
            id,
            view,
            ownership: Ownership::None,
            writes,
            reads,
            forwards,
            drains,
            claim,
            quiesce: None,
            touched: false,
        }
    }

    pub fn owner(&self) -> Option<&Owner> {
        if let Ownership::Owner(owner) = &self.ownership { Some(owner) } else { None }
    }

    pub fn owner_mut(&mut self) -> Option<&mut Owner> {
        if let Ownership::Owner(owner) = &mut self.ownership { Some(owner) } else { None }
    }

    fn epoch_owned(&self) -> Option<Epoch> {
        match &self.ownership {
            Ownership::None => None,
            Ownership::Recovering(takeover) => Some(takeover.epoch),
            Ownership::Owner(owner) => Some(owner.epoch),
        }
    }

    /// Every change of role comes from here: from what the record says, never from what we asked it to say (R5).
    pub fn observe(&mut self, cx: &mut Context, later: &Revised) -> Option<WriterLog> {
        let before = self.view.advance(later)?;
        let record = &later.record;
        self.writes.observe(cx.me, &record.first_writes);
        let mut stopped = None;
        if self.epoch_owned().is_some_and(|epoch| epoch != record.epoch || record.deleted) {
            stopped = self.resign(cx);
        }
        if record.owner == Some(cx.me) && record.epoch > before.epoch && !record.deleted {
            self.ownership =
                Ownership::Recovering(Box::new(Takeover::new(cx, later, 0, self.purpose_of(record.epoch))));
            self.reads.extend(self.forwards.take_all().map(|read| (read, None)));
        } else if self.owner().is_some() {
            tell_those_dropped(cx, &before, later);
        }
        stopped
    }

    fn resign(&mut self, cx: &mut Context) -> Option<WriterLog> {
        self.restart_drains();
        self.reads.iter_mut().for_each(|(_, ticket)| *ticket = None);
        if !matches!(self.ownership, Ownership::None) {
            cx.io.array(Caller::Nobody, ArrayOp::Close { volume: self.view.record().volume.clone() });
        }
        let Ownership::Owner(owner) = std::mem::replace(&mut self.ownership, Ownership::None) else { return None };
        tracing::info!(disk = %self.view.record().volume, epoch = owner.epoch.0, "no longer the owner");
        let (stopped, reads) = owner.stop(cx, &mut self.writes);
        self.reads.extend(reads.into_iter().map(|read| (read, None)));
        // One that never got to serve was no writer, and must not displace the log of an earlier ownership.
        let is_writer = self.view.record().writer.is_some_and(|writer| writer.epoch == stopped.epoch);
        (is_writer && !planted!(WriterLetsGo)).then_some(stopped)
    }

    /// Asks this host to take the disk over, unless somebody does so first.
    pub fn invite(&mut self, epoch: Epoch) {
        self.claim.invited = self.claim.invited.max(Some(epoch));
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.writes.disconnect(connection);
        let wanted = |read: &Read| !matches!(read.reader, Reader::Client(id) if id.connection == connection);
        self.reads.retain(|(read, _)| wanted(read));
        self.forwards.retain(wanted);
    }

    pub fn handle_request(&mut self, cx: &mut Context, id: RequestId, request: Request) {
        match request {
            Request::Read { offset, length } => {
                self.reads
                    .push_back((Read { reader: Reader::Client(id), range: blocks_of(offset, length.into()) }, None));
            }
            Request::Write { offset, data } => {
                self.writes.push(id, cx.io.serial(), offset, data.len() as u64, Some(data))
            }
            Request::Zero { offset, length } => self.writes.push(id, cx.io.serial(), offset, length.into(), None),
        }
    }

    /// Another host's read. Returns a refusal, if any.
    pub fn handle_forwarded(&mut self, host: Incarnation, tag: u64, range: BlockRange) -> Option<Forwarded> {
        let record = self.view.record();
        let is_valid = !range.is_empty() && range.end - range.start <= MESSAGE_BLOCKS as u64;
        let is_about_to_serve = record.is_recovering() && self.quiescing_takeover().is_none();
        if !is_valid || range.end > record.blocks() {
            return Some(Forwarded::Failed);
        } else if self.epoch_owned().is_none() {
            return Some(Forwarded::NotOwner);
        } else if self.writes.clients() == 0 && !is_about_to_serve {
            return Some(Forwarded::NoClient);
        }
        // A read is sent again whenever it is slow, and doing it again would make a slow array slower still.
        let reader = Reader::Host { host, tag };
        let is_repeat = self.reads.iter().any(|(read, _)| read.reader == reader)
            || self.owner().is_some_and(|owner| owner.is_reading_for(reader));
        if !is_repeat && self.reads.len() < MOST_WAITING_READS {
            self.reads.push_back((Read { reader, range }, None));
        }
        None
    }

    pub fn handle_read_reply(&mut self, cx: &mut Context, from: Incarnation, tag: u64, reply: Forwarded) {
        let record = self.view.record();
        match reply {
            Forwarded::Blocks(blocks) => self.forwards.handle_answer(cx, self.id, tag, Some(blocks)),
            Forwarded::Failed => self.forwards.handle_answer(cx, self.id, tag, None),
            Forwarded::NoClient if record.owner == Some(from) => self.invite(record.epoch),
            Forwarded::NoClient | Forwarded::NotOwner => drop(self.view.read_again()),
        }
    }

    pub fn demand(&self) -> Demand {
        Demand { clients: self.writes.clients(), draining: !self.drains.is_empty() }
    }

    /// Does whatever has become possible.
    pub fn step(&mut self, cx: &mut Context) {
        let record = self.view.record();
        self.writes.close_ghosts(&mut cx.io, cx.me, (!record.deleted).then_some(&record.first_writes));
        if let Some(owner) = self.owner_mut() {
            owner.step_truncation(cx);
        }
        if let Some(start) = self.owner().and_then(|owner| owner.next_slice(cx)) {
            self.ownership =
                Ownership::Recovering(Box::new(Takeover::new(cx, self.view.known(), start, Purpose::Serve)));
        }
        if let Ownership::Recovering(takeover) = &mut self.ownership
            && takeover.step(cx, &mut self.view)
            && let Ownership::Recovering(takeover) = std::mem::replace(&mut self.ownership, Ownership::None)
        {
            self.ownership = Ownership::Owner(Box::new(takeover.finish(cx, self.view.record())));
        }
        self.step_quiesce(cx);
        self.step_drains(cx);
        let demand = self.demand();
        match &mut self.ownership {
            Ownership::None => self.step_as_stranger(cx),
            Ownership::Recovering(_) => {}
            Ownership::Owner(owner) => {
                owner.step_segments(cx, &mut self.view, demand);
                if !self.view.record().is_recovering() || planted!(ServeBeforeSwap) {
                    if self.view.is_settled() && self.writes.need_counting() {
                        self.view.propose(|record| self.writes.count(cx.me, &mut record.first_writes));
                    }
                    owner.step_writes(cx, self.view.record(), &mut self.writes);
                    self.admit_reads(cx);
                }
            }
        }
        cx.destage_wanted |= demand.draining;
        self.view.step(cx);
    }

    /// R9: by a lease that holds now, or by a read of the record that began after the request came.
    fn admit_reads(&mut self, cx: &mut Context) {
        let Ownership::Owner(owner) = &mut self.ownership else { return };
        owner.confirm_reads(cx, &mut self.view);
        let has_lease = owner.has_lease(cx.now) || planted!(NoLease);
        for _ in 0..self.reads.len() {
            let Some((read, ticket)) = self.reads.pop_front() else { break };
            if has_lease || ticket.is_some_and(|ticket| self.view.has_read(ticket)) {
                owner.read(cx, self.view.record(), read);
            } else {
                self.reads.push_back((read, ticket.or_else(|| Some(self.view.read_again()))));
            }
        }
    }

    fn step_as_stranger(&mut self, cx: &mut Context) {
        for (read, _) in self.reads.drain(..) {
            if matches!(read.reader, Reader::Client(id) if self.writes.is_connected(id.connection)) {
                self.forwards.push(cx, read, Vec::new());
            }
        }
        self.forwards
            .retain(|read| matches!(read.reader, Reader::Client(id) if self.writes.is_connected(id.connection)));
        self.consider_takeover(cx);
        if let Some(owner) = self.view.record().owner.filter(|owner| *owner != cx.me)
            && self.forwards.send(cx, self.id, owner)
        {
            self.view.read_again();
        }
    }

    /// Nothing would be lost by forgetting it.
    pub fn is_idle(&self) -> bool {
        let is_invited = self.claim.invited == Some(self.view.record().epoch) && !self.view.record().deleted;
        let is_wanted = is_invited || self.writes.clients() > 0 || !self.drains.is_empty() || self.quiesce.is_some();
        self.epoch_owned().is_none() && self.view.is_settled() && !is_wanted
    }

    /// Whether the host may exit, for all that this disk cares.
    pub fn is_dispensable(&self) -> bool {
        self.is_idle() || self.view.is_settled() && self.view.record().is_clean()
    }

    pub fn status(&self, cx: &Context) -> Option<DiskStatus> {
        let mut status = DiskStatus {
            serving: !self.view.record().is_recovering(),
            clients: self.writes.clients(),
            ..DiskStatus::new(self.id, self.epoch_owned()?)
        };
        match &self.ownership {
            Ownership::None => {}
            Ownership::Recovering(takeover) => takeover.report(cx, &mut status),
            Ownership::Owner(owner) => owner.report(cx, self.view.record(), &mut status),
        }
        Some(status)
    }
}

/// Those who miss this news read the record themselves, a little later.
fn tell_those_dropped(cx: &mut Context, before: &Record, later: &Revised) {
    let dropped = before.segments.iter().filter(|segment| !later.record.segments.contains(segment));
    let writer = before.writer.filter(|_| before.writer != later.record.writer).map(|writer| writer.host);
    for host in dropped.flat_map(|segment| segment.peers.iter().copied()).chain(writer) {
        cx.io.send(host, Message::Record(Box::new(later.clone())));
    }
}
