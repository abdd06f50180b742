//! A read that has not been answered yet, and who waits for it.
//!
//! A flush counts as a read of no blocks, since it too must reach the owner, and be sure that it is one (R9).

use crate::interface::client::{ConnectionId, Reply, RequestId};
use crate::interface::io::Io;
use crate::interface::message::{Forwarded, Message};
use crate::interface::output::Output;
use blockpool_block::{Block, BlockRange, DiskId, Incarnation};

pub(crate) struct Read {
    pub reader: Reader,
    pub range: BlockRange,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Reader {
    Client(RequestId),
    /// Another host, which has forwarded a client's read.
    Host {
        host: Incarnation,
        tag: u64,
    },
    /// This host, to see whether a write of this incoming connection would change the disk (A5).
    Comparison {
        connection: ConnectionId,
        tag: u64,
    },
    /// The owner itself, for the old content of a block that is written in part.
    Merge,
}

impl Read {
    pub fn flush(reader: Reader) -> Read {
        Read { reader, range: 0..0 }
    }

    pub fn is_flush(&self) -> bool {
        self.range.is_empty()
    }

    /// The connection that it came by, if that is on this host.
    pub fn connection(&self) -> Option<ConnectionId> {
        match self.reader {
            Reader::Client(RequestId { connection, .. }) | Reader::Comparison { connection, .. } => Some(connection),
            Reader::Host { .. } | Reader::Merge => None,
        }
    }

    /// `blocks` is None if they could not be read.
    pub fn answer(self, io: &mut Io, disk: DiskId, blocks: Option<Vec<Block>>) {
        match self.reader {
            Reader::Client(id) if self.is_flush() && blocks.is_some() => {
                io.output(Output::Reply { id, reply: Reply::Written });
            }
            Reader::Client(id) => io.output(Output::Reply { id, reply: blocks.map_or(Reply::Failed, Reply::Blocks) }),
            Reader::Host { host, tag } => io.send(host, read_reply(disk, tag, blocks)),
            Reader::Comparison { tag, .. } => io.send(io.me(), read_reply(disk, tag, blocks)),
            Reader::Merge => {}
        }
    }
}

fn read_reply(disk: DiskId, tag: u64, blocks: Option<Vec<Block>>) -> Message {
    Message::ReadReply { disk, tag, reply: blocks.map_or(Forwarded::Failed, Forwarded::Blocks) }
}
