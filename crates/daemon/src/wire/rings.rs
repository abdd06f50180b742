//! A guest's rings, which look to a connection like an NBD client that takes simple replies.
//!
//! So attachments, budgets, hits and hang-ups exist once, for both front ends. That costs a request 44 bytes of headers.
//! A read's blocks still go from the store straight to the guest, and a write is copied out before anything hashes it.

use blockpool_cluster::socket::{Interest, Poller, has_hung_up};
use blockpool_nbd::{Command, Request, SimpleReply};
use blockpool_vhost::{Device, Kind, Tag};
use std::io::{self, ErrorKind, IoSlice};

/// Before the other connections get their turn.
const REQUESTS_PER_TURN: usize = 32;

/// The data of one request, part way through.
#[derive(Clone, Copy)]
struct Transfer {
    tag: Tag,
    left_bytes: usize,
}

pub struct Rings {
    device: Device,
    poller: Poller,
    token: u64,
    wants_requests: bool,
    write: Option<Transfer>,
    read: Option<Transfer>,
    /// What has come of the next reply's header.
    reply: Vec<u8>,
    /// From a send, whose caller takes any error for a client that has gone.
    failure: Option<io::Error>,
}

impl Rings {
    pub fn new(device: Device, poller: &Poller, token: u64) -> io::Result<Rings> {
        poller.add(&device, token)?;
        let (write, read, reply, failure) = Default::default();
        Ok(Rings { device, poller: poller.clone(), token, wants_requests: true, write, read, reply, failure })
    }

    pub fn move_to(&mut self, poller: &Poller) -> io::Result<()> {
        std::mem::replace(&mut self.poller, poller.clone()).remove(&self.device)?;
        self.poller.add(&self.device, self.token)
    }

    /// The front end is answered whether or not requests are wanted.
    pub fn watch(&mut self, interest: Interest) -> io::Result<()> {
        self.failure.take().map_or(Ok(()), Err)?;
        self.wants_requests = interest.read;
        self.device.rest(interest.read, interest.read && self.write.is_some())
    }

    pub fn has_hung_up(&self) -> bool {
        has_hung_up(self.device.socket())
    }

    pub fn receive(&mut self, room: &mut [u8], mut take: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        match self.device.attend().and_then(|()| self.fill(room)) {
            Ok(0) => Ok(()),
            Ok(length) => take(&room[..length]),
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                self.failure = Some(error);
                Ok(())
            }
            Err(error) => Err(error),
        }
    }

    /// Says how many bytes it has put there.
    fn fill(&mut self, room: &mut [u8]) -> io::Result<usize> {
        let mut length = 0;
        for _ in 0..if self.wants_requests && self.failure.is_none() { REQUESTS_PER_TURN } else { 0 } {
            if self.write.is_none() {
                let Some(mut header) = room.get_mut(length..length + Request::BYTES) else { break };
                let Some(taken) = self.device.take()? else { break };
                let request = self.translate(taken);
                request.encode(&mut header);
                length += Request::BYTES;
                self.write = Transfer::unless_done(taken.tag, request.payload_bytes());
            }
            if let Some(Transfer { tag, left_bytes }) = self.write {
                let part = left_bytes.min(room.len() - length);
                self.device.copy_from_guest(tag, &mut room[length..][..part])?;
                (length, self.write) = (length + part, Transfer::unless_done(tag, left_bytes - part));
            }
        }
        Ok(length)
    }

    /// The cookie has the tag, and above it the length of the reply's data.
    fn translate(&self, blockpool_vhost::Request { tag, kind, offset, length }: blockpool_vhost::Request) -> Request {
        let (command, mut flags) = match kind {
            Kind::Read => (Command::Read, 0),
            Kind::Write => (Command::Write, 0),
            Kind::Flush => (Command::Flush, 0),
            Kind::Discard => (Command::Trim, 0),
            Kind::WriteZeroes { keeps_space } => (Command::WriteZeroes, if keeps_space { Request::NO_HOLE } else { 0 }),
        };
        if command.changes_content() && self.device.writes_through() {
            flags |= Request::FUA;
        }
        let reply_bytes = if kind == Kind::Read { u64::from(length) } else { 0 };
        Request { flags, command, cookie: reply_bytes << u32::BITS | tag.0 as u64, offset, length }
    }

    /// It takes all.
    pub fn send(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        if self.failure.is_none() {
            self.failure =
                slices.iter().try_for_each(|bytes| self.deliver(bytes)).and_then(|()| self.device.interrupt()).err();
        }
        Ok(slices.iter().map(|bytes| bytes.len()).sum())
    }

    fn deliver(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let wanted = self.read.map_or(SimpleReply::BYTES - self.reply.len(), |read| read.left_bytes);
            let part = bytes.split_off(..wanted.min(bytes.len())).expect("it has so many");
            let (tag, left_bytes, has_succeeded) = if let Some(Transfer { tag, left_bytes }) = self.read {
                self.device.copy_to_guest(tag, part)?;
                (tag, left_bytes - part.len(), true)
            } else {
                self.reply.extend(part);
                let Some(header) = self.reply.first_chunk() else { break };
                let SimpleReply { cookie, error } = SimpleReply::decode(header)?;
                self.reply.clear();
                let data_bytes = if error.is_none() { (cookie >> u32::BITS) as usize } else { 0 };
                (Tag(cookie as u32 as usize), data_bytes, error.is_none())
            };
            self.read = Transfer::unless_done(tag, left_bytes);
            if left_bytes == 0 {
                self.device.end(tag, has_succeeded)?;
            }
        }
        Ok(())
    }
}

impl Transfer {
    fn unless_done(tag: Tag, left_bytes: usize) -> Option<Transfer> {
        (left_bytes > 0).then_some(Transfer { tag, left_bytes })
    }
}
