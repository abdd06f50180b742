//! Reads long runs of writes on a helper's thread, and hashes their blocks there.
//!
//! The helper only guesses where payloads lie. The transmission still parses every byte, and takes ready-made blocks
//! only where it expects a payload of just their length. So a wrong guess costs time, and changes nothing else.

use super::helper::Helper;
use crate::daemon::mailbox::Event;
use blockpool_block::{BLOCK_BYTES, Block};
use blockpool_cluster::socket::PlainSocket;
use blockpool_log::ConnectionId;
use blockpool_nbd::Request;

/// A connection's reading is lent if its recent reads brought this much.
const LEAST_BYTES: usize = 16 << 10;
/// What the helper has read is outside the budgets until the driver takes it, so only this many reads are out at once.
const MOST_LENT_READS: usize = 8;

pub struct RequestReader {
    helper: Helper,
    lent_reads: usize,
    driver_is_overloaded: bool,
}

impl RequestReader {
    pub fn new(helper: Helper) -> RequestReader {
        RequestReader { helper, lent_reads: 0, driver_is_overloaded: false }
    }

    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.driver_is_overloaded = is_overloaded;
    }

    pub fn is_worth_it(&self, recent_read_bytes: usize) -> bool {
        self.driver_is_overloaded && recent_read_bytes >= LEAST_BYTES && self.lent_reads < MOST_LENT_READS
    }

    /// Reads once, and answers with [`Event::Received`]. The next header is expected after `payload_bytes`.
    pub fn lend(&mut self, connection: ConnectionId, socket: PlainSocket, limit_bytes: usize, payload_bytes: usize) {
        self.lent_reads += 1;
        self.helper.run(move |buffers| {
            // The driver learns of an error, or of the stream's end, from its own next read.
            let bytes = socket.receive(buffers, limit_bytes).unwrap_or_default();
            Event::Received { connection, received: Received::cut(bytes, payload_bytes) }
        });
    }

    pub fn note_return(&mut self) {
        self.lent_reads -= 1;
    }
}

/// The bytes of one read, some of them as blocks.
pub struct Received {
    total_bytes: usize,
    /// All that is not in `payloads`.
    rest: Vec<u8>,
    /// Each with the number of bytes of `rest` between it and the one before.
    payloads: Vec<(usize, Vec<Block>)>,
}

impl Received {
    fn cut(bytes: &[u8], mut next_header: usize) -> Received {
        let mut received = Received { total_bytes: bytes.len(), rest: Vec::new(), payloads: Vec::new() };
        let mut copied = 0;
        while let Some(header) = bytes.get(next_header..).and_then(<[u8]>::first_chunk)
            && let Ok(request) = Request::decode(header)
        {
            let start = next_header + Request::BYTES;
            next_header = start + request.payload_bytes();
            let is_whole_blocks = request.offset.is_multiple_of(BLOCK_BYTES as u64)
                && request.payload_bytes().is_multiple_of(BLOCK_BYTES);
            if let Some(payload) =
                bytes.get(start..next_header).filter(|payload| is_whole_blocks && !payload.is_empty())
            {
                received.rest.extend_from_slice(&bytes[copied..start]);
                received.payloads.push((start - copied, Block::split(payload)));
                copied = next_header;
            }
        }
        received.rest.extend_from_slice(&bytes[copied..]);
        received
    }

    pub fn total_bytes(&self) -> usize {
        self.total_bytes
    }

    /// Gives `take` all of it in order, as bytes and the blocks that follow them.
    pub fn feed<E>(self, mut take: impl FnMut(&[u8], Vec<Block>) -> Result<(), E>) -> Result<(), E> {
        let mut rest = &self.rest[..];
        for (length, blocks) in self.payloads {
            let (before, after) = rest.split_at(length);
            take(before, blocks)?;
            rest = after;
        }
        take(rest, Vec::new())
    }
}
