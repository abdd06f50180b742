//! The writes of a migration's destination, which wait for the handover (A5).
//!
//! QEMU rewrites a UEFI variable store before the migration ends. So each write is compared with the disk, and answered
//! if it would change nothing. One short read is under way at a time, and the driver's budget limits the writes.

use super::read::{Read, Reader};
use crate::interface::client::{ConnectionId, Reply, Request, RequestId, blocks_of};
use crate::interface::io::Io;
use crate::interface::output::Output;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Time};
use std::ops::Range;
use std::time::Duration;

const BLOCK: u64 = BLOCK_BYTES as u64;
/// As much as the driver lets any connection read at once.
const BLOCKS_PER_READ: u64 = 32;
/// A handover or a detach may be made on another host, so the record is read this often while a write waits.
const READ_RECORD_EVERY: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct IncomingWrites {
    /// These change the disk, or overlap one that does. All arrived before those in `uncompared`.
    waiting: Vec<Held>,
    uncompared: std::collections::VecDeque<Held>,
    /// The read that is under way for the first of `uncompared`, with its tag.
    comparing: Option<(u64, BlockRange)>,
    read_record_at: Time,
}

struct Held {
    id: RequestId,
    request: Request,
    arrived_at: Time,
    /// Its blocks before this one are as on the disk.
    compared_to: BlockAddr,
}

impl Held {
    fn bytes(&self) -> Range<u64> {
        bytes_of(&self.request)
    }

    fn blocks(&self) -> BlockRange {
        blocks_of(self.bytes().start, self.bytes().end - self.bytes().start)
    }

    fn leaves_as_it_is(&self, addr: BlockAddr, block: &Block) -> bool {
        let bytes = self.bytes();
        let (start, end) = (bytes.start.max(addr * BLOCK), bytes.end.min((addr + 1) * BLOCK));
        let present = &block[(start - addr * BLOCK) as usize..(end - addr * BLOCK) as usize];
        let within = (start - bytes.start) as usize;
        match &self.request {
            Request::WriteBlocks { blocks, .. } => *present == blocks[within / BLOCK_BYTES][..],
            Request::Write { data, .. } => *present == data[within..][..present.len()],
            _ => present.iter().all(|byte| *byte == 0),
        }
    }
}

fn bytes_of(write: &Request) -> Range<u64> {
    match write {
        Request::WriteBlocks { offset, blocks } => *offset..offset + blocks.len() as u64 * BLOCK,
        Request::Write { offset, data } => *offset..offset + data.len() as u64,
        Request::Zero { offset, length } => *offset..offset + u64::from(*length),
        Request::Read { .. } | Request::Flush => unreachable!("only writes are held"),
    }
}

impl IncomingWrites {
    pub fn push(&mut self, now: Time, id: RequestId, request: Request) {
        let compared_to = bytes_of(&request).start / BLOCK;
        self.uncompared.push_back(Held { id, request, arrived_at: now, compared_to });
    }

    /// The read to make next, whose answer goes to `handle_read`.
    pub fn next_read(&mut self, io: &mut Io) -> Option<Read> {
        while self.comparing.is_none() {
            let write = self.uncompared.front()?;
            let overlaps = |it: &Held| it.bytes().start < write.bytes().end && write.bytes().start < it.bytes().end;
            if self.waiting.iter().any(overlaps) {
                // Answered now, it would be undone by the earlier write.
                self.waiting.extend(self.uncompared.pop_front());
                continue;
            }
            let range = write.compared_to..write.blocks().end.min(write.compared_to + BLOCKS_PER_READ);
            let tag = io.serial();
            self.comparing = Some((tag, range.clone()));
            return Some(Read { reader: Reader::Comparison { connection: write.id.connection, tag }, range });
        }
        None
    }

    /// `blocks` is None if they could not be read.
    pub fn handle_read(&mut self, io: &mut Io, tag: u64, blocks: Option<Vec<Block>>) {
        let Some((_, range)) = self.comparing.take_if(|(awaited, _)| *awaited == tag) else { return };
        let mut write = self.uncompared.pop_front().expect("a write is being compared");
        write.compared_to = range.end;
        let is_same = blocks.is_some_and(|it| range.zip(&it).all(|(addr, block)| write.leaves_as_it_is(addr, block)));
        if !is_same && !planted!(IncomingWriteIsDropped) {
            self.waiting.push(write);
        } else if write.compared_to < write.blocks().end {
            self.uncompared.push_front(write);
        } else {
            io.output(Output::Reply { id: write.id, reply: Reply::Written });
        }
    }

    /// Removes a connection's writes, and returns them in order of arrival.
    pub fn take(&mut self, connection: ConnectionId) -> Vec<(RequestId, Request)> {
        let is_its = |write: &Held| write.id.connection == connection;
        if self.uncompared.front().is_some_and(is_its) {
            self.comparing = None;
        }
        let (uncompared, kept) = self.uncompared.drain(..).partition(is_its);
        self.uncompared = kept;
        let waiting = self.waiting.extract_if(.., |write| is_its(write));
        waiting.chain(uncompared).map(|write| (write.id, write.request)).collect()
    }

    pub fn longest_wait(&self, now: Time) -> Option<Duration> {
        self.waiting.first().or(self.uncompared.front()).map(|write| now.since(write.arrived_at))
    }

    /// True at intervals while a write waits.
    pub fn is_record_due(&mut self, now: Time) -> bool {
        let is_due = self.longest_wait(now).is_some() && now >= self.read_record_at;
        if is_due {
            self.read_record_at = now + READ_RECORD_EVERY;
        }
        is_due
    }
}
