//! A disk's connections, and their writes until these are numbered. Keeps ghosts out (R10).

use crate::interface::client::{ConnectionId, Reply, RequestId};
use crate::interface::io::{Io, Output};
use crate::safety::metadata::record::FirstWrites;
use blockpool_block::{BLOCK_BYTES, Block, BlockAddr, Incarnation, Map};
use bytes::Bytes;
use std::collections::{BTreeMap, VecDeque};

const BLOCK: u64 = BLOCK_BYTES as u64;
static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// A stretch of a write that is either whole blocks, or within one block.
pub(crate) struct WritePart {
    pub write: WriteId,
    pub start: BlockAddr,
    pub data: PartData,
}

pub(crate) enum PartData {
    Whole(std::vec::IntoIter<Block>),
    Zeros {
        blocks: u64,
    },
    Partial {
        offset: usize,
        bytes: Bytes,
    },
    /// Numbered under an ownership that has ended, and to be numbered again.
    Again(Vec<Block>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct WriteId {
    connection: ConnectionId,
    serial: u64,
}

struct Unanswered {
    cookie: u64,
    parts: usize,
    failed: bool,
}

struct Connection {
    count_at_handshake: u64,
    counted: bool,
    /// Its writes wait here until it is counted, so that they hold up no other connection.
    uncounted: Vec<WritePart>,
    unanswered: Map<u64, Unanswered>,
}

#[derive(Default)]
pub(crate) struct ClientWrites {
    connections: BTreeMap<ConnectionId, Connection>,
    pub queue: VecDeque<WritePart>,
    /// Partial blocks whose old content is being read.
    pub parked: Vec<WritePart>,
    /// The count that was proposed, and for whom.
    counting: Option<(u64, Vec<ConnectionId>)>,
}

impl ClientWrites {
    pub fn clients(&self) -> usize {
        self.connections.len()
    }

    pub fn connect(&mut self, id: ConnectionId, count_at_handshake: u64) {
        let (uncounted, unanswered) = Default::default();
        self.connections.insert(
            id,
            Connection { count_at_handshake, counted: planted!(FirstWriteNotCounted), uncounted, unanswered },
        );
    }

    pub fn disconnect(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
        self.queue.retain(|part| part.write.connection != id || planted!(HungUpWritesStay));
        self.parked.retain(|part| part.write.connection != id);
    }

    pub fn is_connected(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    pub fn are_pending(&self) -> bool {
        self.connections.values().any(|connection| !connection.unanswered.is_empty())
    }

    /// `bytes` is None for zeros.
    pub fn push(&mut self, id: RequestId, serial: u64, offset: u64, length: u64, mut bytes: Option<Bytes>) {
        let Some(connection) = self.connections.get_mut(&id.connection) else { return };
        let write = WriteId { connection: id.connection, serial };
        let (mut at, end, mut parts) = (offset, offset + length, 0);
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
            let part = WritePart { write, start: at / BLOCK, data };
            if connection.counted {
                self.queue.push_back(part)
            } else {
                connection.uncounted.push(part)
            }
            (at, parts) = (at + length, parts + 1);
        }
        connection.unanswered.insert(serial, Unanswered { cookie: id.cookie, parts, failed: false });
    }

    /// Puts back what is left of a part whose beginning has been numbered.
    pub fn push_rest(&mut self, rest: WritePart) {
        let connection = self.connections.get_mut(&rest.write.connection);
        if let Some(unanswered) = connection.and_then(|connection| connection.unanswered.get_mut(&rest.write.serial)) {
            unanswered.parts += 1;
            self.queue.push_front(rest);
        }
    }

    /// Puts these ahead of everything else, but for those of connections that are gone.
    pub fn push_again(&mut self, parts: Vec<WritePart>) {
        for part in parts.into_iter().rev().filter(|part| self.connections.contains_key(&part.write.connection)) {
            self.queue.push_front(part);
        }
    }

    /// They go behind any parts that are being numbered again, whose content doesn't include them.
    pub fn unpark(&mut self) {
        let again = self.queue.iter().take_while(|part| matches!(part.data, PartData::Again(_))).count();
        for part in self.parked.drain(..).rev() {
            self.queue.insert(again, part);
        }
    }

    pub fn part_done(&mut self, io: &mut Io, write: WriteId, succeeded: bool) {
        let Some(connection) = self.connections.get_mut(&write.connection) else { return };
        let Some(unanswered) = connection.unanswered.get_mut(&write.serial) else { return };
        unanswered.parts -= 1;
        unanswered.failed |= !succeeded;
        if unanswered.parts == 0 {
            let id = RequestId { connection: write.connection, cookie: unanswered.cookie };
            io.output(Output::Reply { id, reply: if unanswered.failed { Reply::Failed } else { Reply::Written } });
            connection.unanswered.remove(&write.serial);
        }
    }

    /// Closes the connections that want to write although another host has been counted since their handshake.
    /// With no `first_writes` the disk is gone, and all are closed.
    pub fn close_ghosts(&mut self, io: &mut Io, me: Incarnation, first_writes: Option<&FirstWrites>) {
        let is_ghost = |connection: &Connection| {
            first_writes.is_none_or(|counts| {
                !connection.unanswered.is_empty() && !counts.allows(me, connection.count_at_handshake)
            })
        };
        while let Some((&id, _)) = self.connections.iter().find(|(_, connection)| is_ghost(connection)) {
            self.disconnect(id);
            io.output(Output::Close { connection: id });
        }
    }

    pub fn need_counting(&self) -> bool {
        self.connections.values().any(|connection| !connection.uncounted.is_empty())
    }

    /// Adds the connections that wait with their first write to a proposal.
    pub fn count(&mut self, me: Incarnation, first_writes: &mut FirstWrites) {
        if self.need_counting() {
            first_writes.add(me);
            let waiting = self.connections.iter().filter(|(_, connection)| !connection.uncounted.is_empty());
            self.counting = Some((first_writes.count, waiting.map(|(id, _)| *id).collect()));
        }
    }

    /// The revision has changed, so a proposed count has been decided.
    pub fn observe(&mut self, me: Incarnation, first_writes: &FirstWrites) {
        let Some((count, ids)) = self.counting.take() else { return };
        if first_writes.count == count && first_writes.last_host == Some(me) {
            for (_, connection) in self.connections.iter_mut().filter(|(id, _)| ids.contains(id)) {
                connection.counted = true;
                self.queue.extend(connection.uncounted.drain(..));
            }
        }
    }
}
