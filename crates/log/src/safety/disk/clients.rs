//! Takes a disk's connections and their requests, and the reads that other hosts forward.

use super::Disk;
use super::ownership::Ownership;
use crate::interface::client::{ConnectionId, Reply, Request, RequestId, blocks_of};
use crate::interface::io::Io;
use crate::interface::message::{Forwarded, Message};
use crate::interface::output::Output;
use crate::policy::backpressure::limits::MESSAGE_BLOCKS;
use crate::policy::members::hosts::Hosts;
use crate::safety::owner::Owner;
use crate::safety::requests::connections::Access;
use crate::safety::requests::read::{Read, Reader};
use blockpool_block::{DiskId, Incarnation, Time, Token};
use std::time::Duration;

/// Forwarded reads beyond this many are dropped. Their hosts send them again.
const MOST_WAITING_READS: usize = 1024;

impl Disk {
    pub fn connect(&mut self, io: &mut Io, connection: ConnectionId, token: Option<Token>) {
        let attachments = self.view.record().attachments;
        if let Some(token) = token.filter(|_| !planted!(OlderConnectionStays)) {
            self.connections.superseded_by(token, &attachments).into_iter().for_each(|older| self.close(io, older));
        }
        // An attach has had the array checked for the VM that it starts.
        if self.connections.clients() == 0 && !self.audience.awaits_writer(io.now()) {
            self.check_array_again();
        }
        self.connections.set(connection, Access::of(token, &attachments));
    }

    pub fn disconnect(&mut self, connection: ConnectionId) {
        self.connections.remove(connection);
        self.writes.disconnect(connection);
        self.incoming.take(connection);
        let is_wanted = |read: &Read| read.connection() != Some(connection);
        self.reads.retain(is_wanted);
        self.forwards.retain(is_wanted);
        if let Ownership::Owner(owner) = &mut self.ownership {
            owner.drop_abandoned_reads(&self.writes, |id| self.connections.access(id).is_some());
        }
    }

    fn close(&mut self, io: &mut Io, connection: ConnectionId) {
        self.disconnect(connection);
        io.output(Output::Close { connection });
    }

    pub fn handle_request(&mut self, io: &mut Io, id: RequestId, request: Request) {
        let Some(access) = self.connections.access(id.connection) else { return };
        match (request, access) {
            (Request::Read { offset, length }, _) => {
                self.reads.push(Read { reader: Reader::Client(id), range: blocks_of(offset, length.into()) });
            }
            // Only the owner is sure to know whether the disk has durable flush.
            (Request::Flush, _) => self.reads.push(Read::flush(Reader::Client(id))),
            (write, Access::Writer(_)) => self.writes.push(id, io.serial(), write),
            (write, Access::Incoming(_)) => self.incoming.push(io.now(), id, write),
            (_, Access::ReadOnly | Access::Revoked) => io.output(Output::Reply { id, reply: Reply::Revoked }),
        }
    }

    /// Makes the connections and their requests agree with the record. Call before any of those is served (A4).
    pub(super) fn step_connections(&mut self, io: &mut Io) {
        if self.view.record().deleted {
            return self.connections.ids().into_iter().for_each(|connection| self.close(io, connection));
        }
        for (connection, access) in self.connections.changed_by(&self.view.record().attachments) {
            self.connections.set(connection, access);
            if access == Access::Revoked && self.writes.has_begun(connection) {
                // That write may have landed, so no answer would be true.
                self.close(io, connection);
            } else if access == Access::Revoked {
                self.writes.revoke(io, connection);
            }
            for (id, write) in self.incoming.take(connection) {
                self.handle_request(io, id, write);
            }
        }
        if self.connections.has_revoked() {
            self.refuse_revoked_reads(io);
        }
        if let Some(read) = self.incoming.next_read(io) {
            self.reads.push(read);
        }
        if self.incoming.is_record_due(io.now()) {
            self.view.read_again();
        }
    }

    /// A flush succeeds, unless that would say that the connection's writes are logged.
    fn refuse_revoked_reads(&mut self, io: &mut Io) {
        let is_revoked =
            |read: &Read| read.connection().and_then(|id| self.connections.access(id)) == Some(Access::Revoked);
        for read in self.reads.take_where(is_revoked).into_iter().chain(self.forwards.take_where(is_revoked)) {
            if let Reader::Client(id) = read.reader {
                let succeeds = read.is_flush() && !self.view.record().durable_flush;
                io.output(Output::Reply { id, reply: if succeeds { Reply::Written } else { Reply::Revoked } });
            }
        }
    }

    pub fn waiting_for_handover(&self, now: Time) -> Option<(DiskId, Token, Duration)> {
        let record = self.view.record();
        Some((record.id, record.attachments.incoming?.token, self.incoming.longest_wait(now)?))
    }

    // Other hosts' reads

    /// Takes another host's read, or says why not. `attachment_changes` is as in that host's record.
    pub fn handle_forwarded(
        &mut self,
        io: &Io,
        hosts: &Hosts,
        read: Read,
        attachment_changes: u64,
    ) -> Result<(), Forwarded> {
        let (record, range) = (self.view.record(), &read.range);
        let fits_one_message = range.end.checked_sub(range.start).is_some_and(|blocks| blocks <= MESSAGE_BLOCKS as u64);
        let is_fit = !hosts.this_host_is_leaving && !hosts.this_host_lacks_array;
        let stays_here =
            self.connections.clients() > 0 || record.is_recovering() || record.is_attached_on(io.me().host) && is_fit;
        if !fits_one_message || range.end > record.blocks() {
            return Err(Forwarded::Failed);
        } else if attachment_changes < record.attachment_changes {
            return Err(Forwarded::Outdated(Box::new(self.view.known().clone())));
        } else if self.ownership.epoch().is_none() {
            return Err(Forwarded::NotOwner);
        } else if !stays_here {
            return Err(Forwarded::NoClient);
        }
        self.audience.note_forwarded_read(io.now());
        // A read is sent again whenever it is slow, and doing it again would make a slow array slower still.
        let begun = self.owner().into_iter().flat_map(Owner::unanswered_reads);
        if self.reads.iter().chain(&self.forwarded).chain(begun).any(|other| other.reader == read.reader) {
            return Ok(());
        }
        if read.is_flush() && self.reads.iter().len() < MOST_WAITING_READS {
            self.reads.push(read);
        } else if !read.is_flush() && self.forwarded.len() < MOST_WAITING_READS {
            self.forwarded.push_back(read);
        }
        Ok(())
    }

    /// The attachments have changed, so the reads that have yet to begin go back to their hosts.
    pub(super) fn return_forwarded(&mut self, io: &mut Io) {
        let unconfirmed = self.reads.take_where(|read| matches!(read.reader, Reader::Host { .. }));
        for read in unconfirmed.into_iter().chain(self.forwarded.drain(..)) {
            if let Reader::Host { host, tag } = read.reader {
                let reply = Forwarded::Outdated(Box::new(self.view.known().clone()));
                io.send(host, Message::ReadReply { disk: self.view.record().id, tag, reply });
            }
        }
    }

    pub fn handle_read_reply(&mut self, io: &mut Io, from: Incarnation, tag: u64, reply: Forwarded) {
        let record = self.view.record();
        let blocks = match reply {
            Forwarded::Blocks(blocks) => Some(blocks),
            Forwarded::Failed => None,
            Forwarded::Outdated(known) if known.record.attachment_changes <= record.attachment_changes => {
                return self.forwards.send_again(tag);
            }
            Forwarded::NoClient if record.owner == Some(from) => return self.invite(record.epoch),
            Forwarded::NoClient | Forwarded::NotOwner | Forwarded::Outdated(_) => {
                self.view.read_again();
                return;
            }
        };
        if from == io.me() {
            self.incoming.handle_read(io, tag, blocks);
        } else {
            self.forwards.handle_answer(io, record.id, tag, blocks);
        }
    }
}
