//! One client in NBD's transmission phase, which follows the handshake: its requests, from bytes to the host and back.
//! No I/O. A read that is a hit is answered here, and the host only hears of it later (S17).
//!
//! A request that doesn't fit the budget goes to the host in pieces, so even one of 32 MiB takes little memory.

use super::block_status;
use super::budget::{Budget, PIECE_BYTES, Share, cost};
use super::long_read::{LongRead, Room};
use super::outbox::Outbox;
use super::overhead::Overhead;
use crate::access::Access;
use crate::clock;
use crate::metrics::RequestStats;
use blockpool_block::{BLOCK_BYTES, Block, Time};
use blockpool_disk::{self as disk, Aspect, ConnectionId, Reply, RequestId, blocks_of};
use blockpool_figures::{Op, Tap};
use blockpool_host::{HitReader, Hits, Input};
use blockpool_nbd::{Command, Errno, ExportInfo, ProtocolError, Refusal, ReplyStyle, Request};
use slab::Slab;
use std::borrow::Cow;
use std::collections::VecDeque;

/// Bounds the replies that no budget counts, such as errors, for a client that doesn't read them.
const MAX_OUTBOX_PARTS: usize = 4096;
/// The same for open requests and replies together, while the connections' queues take too much memory.
const LEAN_QUEUE_LENGTH: usize = 16;
/// A connection's open reads, while all together overdraw their budget.
const OVERDRAWN_READS: usize = 8;
/// Flushes carry no data, so no budget counts them, and none waits for room behind writes.
const MAX_OPEN_FLUSHES: usize = 64;

/// What all of a host's transmissions share.
pub struct Shared {
    pub reads: Budget,
    pub writes: Budget,
    pub incoming_writes: Budget,
    pub stats: RequestStats,
    pub inputs: VecDeque<Input>,
    /// They came after all of `inputs`.
    pub hits: Hits,
    pub overhead: Overhead,
}

impl Shared {
    pub fn tell_host(&mut self, input: Input) {
        self.report_hits();
        self.inputs.push_back(input);
    }

    pub fn report_hits(&mut self) {
        if !self.hits.reads.is_empty() {
            self.inputs.push_back(Input::Hits(std::mem::take(&mut self.hits)));
        }
    }

    fn writes_of(&mut self, access: Access) -> &mut Budget {
        match access {
            Access::Incoming(_) => &mut self.incoming_writes,
            Access::Writer(_) | Access::ReadOnly => &mut self.writes,
        }
    }
}

/// Why no more bytes were taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pause {
    NeedsBytes,
    /// Until one of its own replies has come or gone out.
    NeedsRoom,
    /// The client has asked to disconnect, and its open requests are still to be finished.
    Goodbye,
}

/// A range of an open request. An empty one is a flush, or the flush that ends a FUA write.
#[derive(Clone, Copy)]
struct Piece {
    open: usize,
    offset: u64,
    length: u32,
}

struct Open {
    request: Request,
    arrived: Time,
    unanswered_bytes: u32,
    /// Of a write: how many bytes have been acknowledged by the host.
    written_bytes: u32,
    failure: Option<Failure>,
}

#[derive(Clone, Copy)]
enum Failure {
    Unreadable,
    /// The connection's token is gone (A4).
    Revoked,
}

impl Failure {
    fn of(reply: &Reply) -> Failure {
        if matches!(reply, Reply::Revoked) { Failure::Revoked } else { Failure::Unreadable }
    }
}

enum Step {
    Header,
    Begin(Request, Time),
    /// With its key among the open requests. Its reply is one run of bytes, so it is the connection's only read.
    LongRead(usize, Box<LongRead>),
    /// What is left of a write.
    Write(Piece),
    Payload {
        piece: Piece,
        rest: Piece,
        data: Vec<u8>,
    },
    /// What is left of a refused request's payload, and its cookie. A client expects no reply before it has sent all.
    Skip(usize, u64, Refusal),
    Goodbye,
}

pub struct Transmission {
    pub id: ConnectionId,
    info: ExportInfo,
    /// A guest's device has checked its requests already, by virtio's limits and by a size that may grow.
    pub is_checked: bool,
    style: ReplyStyle,
    /// What a request for block status asks about.
    aspects: Box<[Aspect]>,
    step: Step,
    access: Access,
    /// What its client has asked to read, in all.
    read_bytes: u64,
    has_refused_write: bool,
    open: Slab<Open>,
    /// Those that the host has not answered. Their keys are the cookies that it is given.
    pieces: Slab<Piece>,
    open_flushes: usize,
    /// Writes and flushes that are done, and whose replies wait for the end of a long read's.
    deferred: Vec<usize>,
    reads: Share,
    writes: Share,
    pub outbox: Outbox,
    pub tap: Tap,
    pub hits: HitReader,
}

/// `Err` is a reason to stop, and no failure.
type Progress = Result<Step, (Step, Pause)>;

impl Transmission {
    pub fn new(
        id: ConnectionId,
        info: ExportInfo,
        style: ReplyStyle,
        aspects: Box<[Aspect]>,
        access: Access,
    ) -> Transmission {
        Transmission {
            id,
            info,
            is_checked: false,
            style,
            aspects,
            step: Step::Header,
            access,
            read_bytes: 0,
            has_refused_write: false,
            open: Slab::new(),
            pieces: Slab::new(),
            open_flushes: 0,
            deferred: Vec::new(),
            reads: Share::default(),
            writes: Share::default(),
            outbox: Outbox::default(),
            tap: Tap::default(),
            hits: HitReader::default(),
        }
    }

    pub fn access(&self) -> Access {
        self.access
    }

    /// Its token has become the current one, so its writes no longer wait.
    pub fn note_handover(&mut self, shared: &mut Shared) {
        if let Access::Incoming(token) = self.access {
            shared.incoming_writes.pass_on(&self.writes, &mut shared.writes);
            self.access = Access::Writer(token);
        }
    }

    /// Call it every second while it needs room. Returns whether its writes may take more, so that reads get past them.
    pub fn note_lack_of_room(&mut self) -> bool {
        self.writes.note_full()
    }

    pub fn has_refused_write(&self) -> bool {
        self.has_refused_write
    }

    /// Whether the client has read no more than it takes to probe the format.
    pub fn is_unused(&self) -> bool {
        self.read_bytes < BLOCK_BYTES as u64
    }

    fn is_amid_reply(&self) -> bool {
        matches!(&self.step, Step::LongRead(_, read) if read.has_begun_reply())
    }

    /// Whether the client has said goodbye, or does so in these bytes, which are the next to be taken.
    pub fn has_goodbye(&self, bytes: &[u8]) -> bool {
        let mut next = match &self.step {
            Step::Goodbye => return true,
            Step::Header | Step::LongRead(..) => 0,
            Step::Begin(request, _) => request.payload_bytes(),
            Step::Write(rest) => rest.length as usize,
            Step::Payload { rest, .. } => self.awaited_payload_bytes() + rest.length as usize,
            Step::Skip(length, ..) => *length,
        };
        while let Some(Ok(request)) = bytes.get(next..).and_then(<[u8]>::first_chunk).map(Request::decode) {
            if request.command == Command::Disconnect {
                return true;
            }
            next += Request::BYTES + request.payload_bytes();
        }
        false
    }

    pub fn has_open_requests(&self) -> bool {
        !self.open.is_empty()
    }

    pub fn oldest_arrival(&self) -> Option<Time> {
        let unbegun = if let Step::Begin(_, arrived) = self.step { Some(arrived) } else { None };
        self.open.iter().map(|(_, open)| open.arrived).chain(unbegun).min()
    }

    fn has_open_reads(&self) -> bool {
        self.open.iter().any(|(_, open)| open.request.command.is_reading())
    }

    /// No memory is set aside for the tasks of the reads that overdraw the budget.
    fn has_enough_reads(&self, shared: &Shared) -> bool {
        let mut reads = self.open.iter().filter(|(_, open)| open.request.command == Command::Read);
        shared.reads.is_overdrawn() && reads.nth(OVERDRAWN_READS - 1).is_some()
    }

    /// How much of a write's payload the client has yet to send, of what can be taken now.
    pub fn awaited_payload_bytes(&self) -> usize {
        match &self.step {
            Step::Payload { piece, data, .. } => piece.length as usize - data.len(),
            Step::Skip(length, ..) => *length,
            _ => 0,
        }
    }

    /// What its queues take, besides the data that the budgets count.
    pub fn overhead_bytes(&self) -> usize {
        let requests = self.open.capacity() * size_of::<Open>() + self.pieces.capacity() * size_of::<Piece>();
        requests + self.outbox.overhead_bytes()
    }

    pub fn shrink(&mut self) {
        self.open.shrink_to_fit();
        self.pieces.shrink_to_fit();
        self.outbox.shrink();
    }

    fn is_queue_full(&self, shared: &Shared) -> bool {
        self.outbox.len() >= MAX_OUTBOX_PARTS
            || shared.overhead.is_excessive() && self.outbox.len() + self.open.len() >= LEAN_QUEUE_LENGTH
    }

    /// Takes what it can from the front of `bytes`.
    pub fn take(&mut self, now: Time, bytes: &mut &[u8], shared: &mut Shared) -> Result<Pause, ProtocolError> {
        loop {
            let progress = match std::mem::replace(&mut self.step, Step::Header) {
                Step::Header if self.is_queue_full(shared) => return Ok(Pause::NeedsRoom),
                Step::Header => {
                    let Some((header, rest)) = bytes.split_first_chunk() else { return Ok(Pause::NeedsBytes) };
                    *bytes = rest;
                    Ok(Step::Begin(Request::decode(header)?, now))
                }
                Step::Begin(request, arrived) => self.begin(request, arrived, shared),
                Step::LongRead(open, read) => self.continue_read(now, open, read, shared)?,
                Step::Write(rest) => self.continue_write(rest, shared),
                step @ Step::Payload { .. } if bytes.is_empty() => Err((step, Pause::NeedsBytes)),
                Step::Payload { piece, rest, data } => self.gather(piece, rest, data, bytes, shared),
                Step::Skip(length, cookie, refusal) => match length - cut(bytes, length).len() {
                    0 => {
                        self.refuse(cookie, refusal.errno, refusal.message, &mut shared.stats);
                        Ok(Step::Header)
                    }
                    left => Err((Step::Skip(left, cookie, refusal), Pause::NeedsBytes)),
                },
                Step::Goodbye => Err((Step::Goodbye, Pause::Goodbye)),
            };
            match progress {
                Ok(step) => self.step = step,
                Err((step, pause)) => {
                    self.step = step;
                    return Ok(pause);
                }
            }
        }
    }

    /// Fails if only hanging up can tell the client of an error.
    pub fn answer(&mut self, now: Time, cookie: u64, reply: Reply, shared: &mut Shared) -> Result<(), ProtocolError> {
        let Some(piece) = self.pieces.try_remove(cookie as usize) else { return Ok(()) };
        let failure = Failure::of(&reply);
        let unless_written = (!matches!(reply, Reply::Written)).then_some(failure);
        if piece.length == 0 {
            self.open_flushes -= 1;
            self.open[piece.open].failure = unless_written;
            return self.finish_answered(now, piece.open, &mut shared.stats);
        }
        if let open @ Open { request: Request { command: Command::BlockStatus, .. }, .. } = &mut self.open[piece.open] {
            let mut freed_bytes = piece.cost();
            if let Some(surveys) = block_status::surveys_in(reply) {
                block_status::push_reply(&open.request, &self.aspects, &surveys, self.style, &mut self.outbox);
                freed_bytes -= BLOCK_BYTES;
            } else {
                open.failure = Some(failure);
            }
            shared.reads.give_back(&mut self.reads, freed_bytes);
            return self.finish_answered(now, piece.open, &mut shared.stats);
        }
        let blocks = match reply {
            Reply::Blocks(blocks) if blocks.len() * BLOCK_BYTES == piece.cost() => Some(blocks),
            _ => None,
        };
        if let Step::LongRead(open, read) = &mut self.step
            && *open == piece.open
        {
            if blocks.is_none() {
                self.open[piece.open].failure = Some(failure);
            }
            let room = read.answer((piece.offset, piece.length), blocks, &mut self.outbox);
            if room.inspect_err(|_| shared.stats.errors += 1)? == Room::Free {
                shared.reads.give_back(&mut self.reads, piece.cost());
            }
            return Ok(());
        }
        let open = &mut self.open[piece.open];
        match (open.request.command, blocks) {
            (Command::Read, Some(blocks)) => {
                self.finish_read(now, piece.open, blocks, &mut shared.stats);
                return Ok(());
            }
            (Command::Read, None) => {
                shared.reads.give_back(&mut self.reads, piece.cost());
                open.failure = Some(failure);
            }
            (command, _) => {
                let taken_bytes = if command == Command::Write { piece.cost() } else { BLOCK_BYTES };
                shared.writes_of(self.access).give_back(&mut self.writes, taken_bytes);
                open.written_bytes += if unless_written.is_none() { piece.length } else { 0 };
                open.failure = unless_written.or(open.failure);
            }
        }
        open.unanswered_bytes -= piece.length;
        let is_fua = open.request.command.changes_content() && open.request.flags & Request::FUA != 0;
        if open.unanswered_bytes == 0 && is_fua && open.failure.is_none() {
            self.submit_flush(piece.open, shared);
        } else if open.unanswered_bytes == 0 {
            self.finish_answered(now, piece.open, &mut shared.stats)?;
        }
        Ok(())
    }

    /// EPERM says that nothing of a write has landed (A4). If the token ended between its pieces, no answer is true.
    fn finish_answered(&mut self, now: Time, open: usize, stats: &mut RequestStats) -> Result<(), ProtocolError> {
        if let Open { failure: Some(Failure::Revoked), written_bytes: 1.., .. } = self.open[open] {
            return Err(ProtocolError("its attachment has ended in the middle of a write"));
        }
        self.finish(now, open, stats);
        Ok(())
    }

    /// Call after sending from the outbox.
    pub fn free_sent_replies(&mut self, shared: &mut Shared) {
        shared.reads.give_back(&mut self.reads, self.outbox.take_freed_bytes());
    }

    pub fn end(mut self, shared: &mut Shared) {
        shared.reads.give_back_all(&mut self.reads);
        shared.writes_of(self.access).give_back_all(&mut self.writes);
    }

    fn begin(&mut self, request: Request, arrived: Time, shared: &mut Shared) -> Progress {
        if !self.is_checked
            && let Err(refusal) = self.info.check(&request, self.style)
        {
            self.has_refused_write |= refusal.errno == Errno::PERMISSION;
            return Ok(Step::Skip(request.payload_bytes(), request.cookie, refusal));
        }
        let wait = |pause| Err((Step::Begin(request, arrived), pause));
        let Request { offset, length, .. } = request;
        match request.command {
            Command::Disconnect => Ok(Step::Goodbye),
            Command::Flush if self.info.read_only => {
                let open = self.open(request, arrived).open;
                self.finish(arrived, open, &mut shared.stats);
                Ok(Step::Header)
            }
            Command::Flush if self.open_flushes >= MAX_OPEN_FLUSHES => wait(Pause::NeedsRoom),
            Command::Flush => {
                let open = self.open(request, arrived).open;
                self.submit_flush(open, shared);
                Ok(Step::Header)
            }
            Command::Read if self.has_enough_reads(shared) => wait(Pause::NeedsRoom),
            Command::Read if shared.reads.try_take(&mut self.reads, cost(offset, length)) => {
                let whole = self.open(request, arrived);
                self.read(whole, shared);
                Ok(Step::Header)
            }
            Command::Read if self.has_open_reads() || !self.outbox.is_empty() => wait(Pause::NeedsRoom),
            Command::Read => {
                Ok(Step::LongRead(self.open(request, arrived).open, Box::new(LongRead::new(request, self.style))))
            }
            Command::BlockStatus => {
                // It counts as one piece of a read, for the pages of the map that it holds.
                let charge = shared.reads.first_piece(0, PIECE_BYTES);
                if !shared.reads.try_take_piece(&mut self.reads, charge as usize) {
                    return wait(Pause::NeedsRoom);
                }
                let piece = Piece { offset: 0, length: charge, ..self.open(request, arrived) };
                self.submit(piece, block_status::request(offset, length, &self.aspects), shared);
                Ok(Step::Header)
            }
            Command::Write => Ok(Step::Write(self.open(request, arrived))),
            _ if shared.writes_of(self.access).try_take(&mut self.writes, BLOCK_BYTES) => {
                let whole = self.open(request, arrived);
                let zero = match request.flags & Request::NO_HOLE {
                    0 => disk::Request::Zero { offset, length },
                    _ => disk::Request::ZeroKeepingSpace { offset, length },
                };
                self.submit(whole, zero, shared);
                Ok(Step::Header)
            }
            _ => wait(Pause::NeedsRoom),
        }
    }

    fn read(&mut self, whole: Piece, shared: &mut Shared) {
        let Piece { open, offset, length } = whole;
        let (range, mut now) = (blocks_of(offset, length.into()), Time::default());
        let found = self.hits.read(range.clone(), || {
            now = clock::now();
            now
        });
        let Some(blocks) = found else { return self.submit(whole, disk::Request::Read { offset, length }, shared) };
        shared.hits.add(self.id, range, &blocks);
        shared.stats.hits += 1;
        self.finish_read(now, open, blocks, &mut shared.stats);
    }

    /// For one that was not cut into pieces.
    fn finish_read(&mut self, now: Time, open: usize, blocks: Vec<Block>, stats: &mut RequestStats) {
        let request = self.open[open].request;
        self.outbox.push_header(|out| self.style.data_header(&request, out));
        self.outbox.push_data(request.offset, request.length, blocks);
        self.finish(now, open, stats);
    }

    fn continue_read(
        &mut self,
        now: Time,
        open: usize,
        mut read: Box<LongRead>,
        shared: &mut Shared,
    ) -> Result<Progress, ProtocolError> {
        while let Some((offset, left)) = read.unasked() {
            let piece = Piece { open, offset, length: shared.reads.first_piece(offset, left) };
            if !shared.reads.try_take_piece(&mut self.reads, piece.cost()) {
                break;
            }
            read.note_asked(piece.length);
            if read.has_failed() {
                read.answer((offset, piece.length), None, &mut self.outbox)?;
            } else {
                self.submit(piece, disk::Request::Read { offset, length: piece.length }, shared);
            }
        }
        if !read.is_over() {
            return Ok(Err((Step::LongRead(open, read), Pause::NeedsRoom)));
        }
        if !read.has_failed() {
            self.outbox.push_header(|out| self.style.end_of_data(self.open[open].request.cookie, out));
        }
        for open in [open].into_iter().chain(std::mem::take(&mut self.deferred)) {
            self.finish(now, open, &mut shared.stats);
        }
        Ok(Ok(Step::Header))
    }

    fn continue_write(&mut self, rest: Piece, shared: &mut Shared) -> Progress {
        let (piece, later) = rest.split(shared.writes_of(self.access));
        if !shared.writes_of(self.access).try_take_piece(&mut self.writes, piece.cost()) {
            return Err((Step::Write(rest), Pause::NeedsRoom));
        }
        Ok(Step::Payload { piece, rest: later, data: Vec::new() })
    }

    fn gather(
        &mut self,
        piece: Piece,
        rest: Piece,
        mut data: Vec<u8>,
        bytes: &mut &[u8],
        shared: &mut Shared,
    ) -> Progress {
        let missing = piece.length as usize - data.len();
        let arrived = cut(bytes, missing);
        let data = if arrived.len() == piece.length as usize {
            Cow::Borrowed(arrived)
        } else {
            data.reserve_exact(missing);
            data.extend_from_slice(arrived);
            if arrived.len() < missing {
                return Err((Step::Payload { piece, rest, data }, Pause::NeedsBytes));
            }
            Cow::Owned(data)
        };
        self.submit(piece, disk::Request::write(piece.offset, data), shared);
        Ok(if rest.length == 0 { Step::Header } else { Step::Write(rest) })
    }

    fn open(&mut self, request: Request, arrived: Time) -> Piece {
        self.read_bytes += if request.command.is_reading() { request.length.into() } else { 0 };
        self.tap.arrive(arrived);
        let open = self.open.insert(Open {
            request,
            arrived,
            unanswered_bytes: request.length,
            written_bytes: 0,
            failure: None,
        });
        Piece { open, offset: request.offset, length: request.length }
    }

    fn submit(&mut self, piece: Piece, request: disk::Request, shared: &mut Shared) {
        let id = RequestId { connection: self.id, cookie: self.pieces.insert(piece) as u64 };
        shared.tell_host(Input::Request { id, request });
    }

    fn submit_flush(&mut self, open: usize, shared: &mut Shared) {
        self.open_flushes += 1;
        self.submit(Piece { open, offset: 0, length: 0 }, disk::Request::Flush, shared);
    }

    fn finish(&mut self, now: Time, open: usize, stats: &mut RequestStats) {
        if self.is_amid_reply() {
            return self.deferred.push(open);
        }
        let Open { request, arrived, failure, .. } = self.open.remove(open);
        stats.record(&request, now.since(arrived));
        let (op, bytes) = match request.command {
            Command::Read => (Op::Read, request.length),
            Command::Write => (Op::Write, request.length),
            Command::Flush => (Op::Flush, 0),
            command => (if command.changes_content() { Op::Write } else { Op::Other }, 0),
        };
        self.tap.answer(op, bytes, arrived, now);
        if request.command.changes_content() && failure.is_none() && matches!(self.access, Access::Writer(_)) {
            self.tap.note_write_of_current_token(arrived);
        }
        match failure {
            Some(Failure::Unreadable) => self.refuse(request.cookie, Errno::IO, "the array could not be read", stats),
            Some(Failure::Revoked) => {
                self.refuse(request.cookie, Errno::PERMISSION, "the attachment is revoked", stats)
            }
            None if request.command.is_reading() => {}
            None => self.outbox.push_header(|out| self.style.done(request.cookie, out)),
        }
    }

    fn refuse(&mut self, cookie: u64, errno: Errno, message: &str, stats: &mut RequestStats) {
        stats.errors += 1;
        self.tap.note_error();
        let mut reply = Vec::new();
        self.style.error(cookie, errno, message, &mut reply);
        self.outbox.push_error(reply);
    }
}

impl Piece {
    fn cost(self) -> usize {
        cost(self.offset, self.length)
    }

    fn split(self, budget: &Budget) -> (Piece, Piece) {
        let length = budget.first_piece(self.offset, self.length);
        let rest = Piece { offset: self.offset + u64::from(length), length: self.length - length, ..self };
        (Piece { length, ..self }, rest)
    }
}

/// Takes up to `length` bytes from the front.
fn cut<'a>(bytes: &mut &'a [u8], length: usize) -> &'a [u8] {
    let (front, rest) = bytes.split_at(length.min(bytes.len()));
    *bytes = rest;
    front
}
