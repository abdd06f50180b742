//! The writes of the current attachment's connections, until they are numbered and answered.

use crate::interface::client::{ConnectionId, Reply, Request, RequestId};
use crate::interface::io::Io;
use crate::interface::output::Output;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, BlockRange, Map};
use bytes::Bytes;
use std::collections::{BTreeSet, VecDeque};

const BLOCK: u64 = BLOCK_BYTES as u64;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// A stretch of a write that is either whole blocks, or within one block.
struct WritePart {
    write: WriteId,
    start: BlockAddr,
    data: PartData,
}

enum PartData {
    Whole(std::vec::IntoIter<Block>),
    Zeros {
        blocks: u64,
    },
    Partial {
        offset: usize,
        bytes: Bytes,
    },
    /// Numbered under an ownership that has ended, and to be numbered again.
    Again(std::vec::IntoIter<Change>),
}

/// The new content of one block, or a range of zeros.
pub(crate) type Change = (BlockRange, Block);

/// Consecutive whole blocks of one write, which are numbered and sent together.
pub(crate) struct Piece {
    pub write: WriteId,
    pub changes: Vec<Change>,
}

impl Piece {
    pub fn range(&self) -> BlockRange {
        self.changes[0].0.start..self.changes[self.changes.len() - 1].0.end
    }
}

/// Bytes within one block. They become a piece when they are merged onto the block's old content.
pub(crate) struct PartialBlock {
    write: WriteId,
    addr: BlockAddr,
    offset: usize,
    bytes: Bytes,
}

impl PartialBlock {
    pub fn addr(&self) -> BlockAddr {
        self.addr
    }

    pub fn merge_onto(self, base: &Block) -> Piece {
        let mut merged = **base;
        merged[self.offset..self.offset + self.bytes.len()].copy_from_slice(&self.bytes);
        Piece { write: self.write, changes: vec![(self.addr..self.addr + 1, Block::new(&merged))] }
    }
}

pub(crate) enum NextWrite {
    Piece(Piece),
    Partial(PartialBlock),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct WriteId {
    connection: ConnectionId,
    serial: u64,
}

struct Unanswered {
    cookie: u64,
    /// How many of its parts are not done yet.
    parts: usize,
    failed: bool,
    /// Some of it has left the queue, and so may land.
    is_begun: bool,
}

#[derive(Default)]
pub(crate) struct ClientWrites {
    unanswered: Map<WriteId, Unanswered>,
    /// The parts that are ready to be numbered.
    queue: VecDeque<WritePart>,
    /// Partial blocks whose old content is being read.
    parked: Vec<WritePart>,
}

impl ClientWrites {
    /// Drops those of its writes that are not numbered. The others get no answer.
    pub fn disconnect(&mut self, id: ConnectionId) {
        self.unanswered.retain(|write, _| write.connection != id);
        self.parked.retain(|part| part.write.connection != id);
        if planted!(HungUpWritesStay) {
            return;
        }
        self.queue.retain(|part| part.write.connection != id);
    }

    /// Whether an unanswered write of the connection may have landed, or may yet.
    pub fn has_begun(&self, id: ConnectionId) -> bool {
        self.unanswered.iter().any(|(write, unanswered)| write.connection == id && unanswered.is_begun)
    }

    /// Fails the writes of a connection whose token is gone (A4).
    pub fn revoke(&mut self, io: &mut Io, connection: ConnectionId) {
        assert!(!self.has_begun(connection), "a write that is refused never lands");
        let mut refused = Vec::from_iter(self.unanswered.iter().filter(|(write, _)| write.connection == connection));
        refused.sort_by_key(|(write, _)| write.serial);
        for (_, Unanswered { cookie, .. }) in refused {
            io.output(Output::Reply { id: RequestId { connection, cookie: *cookie }, reply: Reply::Revoked });
        }
        self.disconnect(connection);
    }

    /// Whether any write is unanswered, at whatever stage.
    pub fn are_pending(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub fn push(&mut self, id: RequestId, serial: u64, request: Request) {
        let write = WriteId { connection: id.connection, serial };
        let queued_before = self.queue.len();
        match request {
            Request::WriteBlocks { offset, blocks } => {
                let data = PartData::Whole(blocks.into_iter());
                self.queue.push_back(WritePart { write, start: offset / BLOCK, data });
            }
            Request::Write { offset, data } => self.push_parts(write, offset, data.len() as u64, Some(data)),
            Request::Zero { offset, length } => self.push_parts(write, offset, length.into(), None),
            Request::Read { .. } | Request::Flush => unreachable!("only writes are queued"),
        }
        let parts = self.queue.len() - queued_before;
        self.unanswered.insert(write, Unanswered { cookie: id.cookie, parts, failed: false, is_begun: false });
    }

    /// Cuts a write into parts, and queues them. `bytes` is None for zeros.
    fn push_parts(&mut self, write: WriteId, offset: u64, length: u64, mut bytes: Option<Bytes>) {
        let (mut at, end) = (offset, offset + length);
        while at < end {
            let is_whole = at.is_multiple_of(BLOCK) && end - at >= BLOCK;
            let length = if is_whole { (end - at) / BLOCK * BLOCK } else { (end - at).min(BLOCK - at % BLOCK) };
            let data = match (is_whole, bytes.as_mut().map(|bytes| bytes.split_to(length as usize))) {
                (true, Some(bytes)) => PartData::Whole(Block::split(&bytes).into_iter()),
                (true, None) => PartData::Zeros { blocks: length / BLOCK },
                (false, bytes) => PartData::Partial {
                    offset: (at % BLOCK) as usize,
                    bytes: bytes.unwrap_or_else(|| Bytes::from_static(&ZEROS[..length as usize])),
                },
            };
            self.queue.push_back(WritePart { write, start: at / BLOCK, data });
            at += length;
        }
    }

    pub fn has_queued(&self) -> bool {
        !self.queue.is_empty()
    }

    pub fn has_parked(&self) -> bool {
        !self.parked.is_empty()
    }

    /// The blocks that queued or parked writes cover in part.
    pub fn partial_blocks(&self) -> BTreeSet<BlockAddr> {
        let parts = self.queue.iter().chain(&self.parked);
        parts.filter(|part| matches!(part.data, PartData::Partial { .. })).map(|part| part.start).collect()
    }

    /// Takes up to this many entries from the head of the queue.
    pub fn pop(&mut self, most_entries: usize) -> Option<NextWrite> {
        let WritePart { write, start, data } = self.queue.pop_front()?;
        self.unanswered.entry(write).and_modify(|unanswered| unanswered.is_begun = true);
        let (changes, rest) = match data {
            PartData::Partial { offset, bytes } => {
                return Some(NextWrite::Partial(PartialBlock { write, addr: start, offset, bytes }));
            }
            PartData::Again(mut changes) => {
                let piece = changes.by_ref().take(most_entries).collect();
                (piece, (changes.len() > 0).then_some(PartData::Again(changes)))
            }
            PartData::Whole(mut blocks) => {
                let piece = (start..).map(|addr| addr..addr + 1).zip(blocks.by_ref().take(most_entries)).collect();
                (piece, (blocks.len() > 0).then_some(PartData::Whole(blocks)))
            }
            PartData::Zeros { blocks } => (vec![(start..start + blocks, Block::ZERO)], None),
        };
        let piece = Piece { write, changes };
        if let Some(data) = rest {
            self.push_rest(WritePart { write, start: piece.range().end, data });
        }
        Some(NextWrite::Piece(piece))
    }

    /// Puts back what is left of a part whose beginning has been taken.
    fn push_rest(&mut self, rest: WritePart) {
        if let Some(unanswered) = self.unanswered.get_mut(&rest.write) {
            unanswered.parts += 1;
            self.queue.push_front(rest);
        }
    }

    /// Queues pieces that an ended ownership had numbered, ahead of all else. Those of closed connections are dropped.
    pub fn push_again(&mut self, pieces: Vec<Piece>) {
        for piece in pieces.into_iter().rev() {
            if self.unanswered.contains_key(&piece.write) {
                let (write, start) = (piece.write, piece.range().start);
                self.queue.push_front(WritePart { write, start, data: PartData::Again(piece.changes.into_iter()) });
            }
        }
    }

    /// Sets a partial block aside while its old content is read.
    pub fn park(&mut self, PartialBlock { write, addr, offset, bytes }: PartialBlock) {
        self.parked.push(WritePart { write, start: addr, data: PartData::Partial { offset, bytes } });
    }

    /// Fails the write of a partial block whose old content can't be read.
    pub fn fail(&mut self, io: &mut Io, partial: PartialBlock) {
        self.part_done(io, partial.write, false);
        if planted!(UnreadableBaseFailsAll) {
            for next in std::mem::take(&mut self.queue) {
                self.part_done(io, next.write, false);
            }
        }
    }

    /// Queues the parked blocks again. They go behind any pieces from `push_again`, which would otherwise undo them.
    pub fn unpark(&mut self) {
        if self.parked.is_empty() {
            return;
        }
        let again = self.queue.iter().take_while(|part| matches!(part.data, PartData::Again(_))).count();
        for part in self.parked.drain(..).rev() {
            self.queue.insert(again, part);
        }
    }

    /// Answers the write, if this was the last of its parts.
    pub fn part_done(&mut self, io: &mut Io, write: WriteId, succeeded: bool) {
        let Some(unanswered) = self.unanswered.get_mut(&write) else { return };
        unanswered.parts -= 1;
        unanswered.failed |= !succeeded;
        if unanswered.parts == 0 {
            let id = RequestId { connection: write.connection, cookie: unanswered.cookie };
            io.output(Output::Reply { id, reply: if unanswered.failed { Reply::Failed } else { Reply::Written } });
            self.unanswered.remove(&write);
        }
    }
}
