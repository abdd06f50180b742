//! Replies on their way to one client. Blocks go from the store to the socket without a copy of ours.

use blockpool_block::{BLOCK_BYTES, Block};
use blockpool_cluster::socket::Socket;
use std::collections::VecDeque;
use std::io::{self, IoSlice};
use std::ops::Range;

const SLICES_PER_WRITE: usize = 72;
const HEADER_BYTES: usize = 28;
/// About what an error's text takes on the heap.
const ERROR_BYTES: usize = 96;

enum Payload {
    Header([u8; HEADER_BYTES]),
    Error(Box<[u8]>),
    Block(Block),
}

struct Part {
    content: Payload,
    unsent: Range<usize>,
}

/// The first parts of an outbox, while the reply sender writes them.
pub struct Parcel(Vec<Part>);

impl Parcel {
    pub fn bytes(&self) -> impl Iterator<Item = &[u8]> {
        self.0.iter().map(Part::bytes)
    }
}

#[derive(Default)]
pub struct Outbox {
    is_lent: bool,
    /// The reply sender could write nothing, so the next try is the driver's.
    came_back_whole: bool,
    parts: VecDeque<Part>,
    /// Sent or discarded since the last `take_freed_bytes`.
    freed_blocks: usize,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.parts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && !self.is_lent
    }

    /// At most what it takes besides blocks.
    pub fn overhead_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<Part>() + self.parts.len() * ERROR_BYTES
    }

    pub fn shrink(&mut self) {
        self.parts.shrink_to(2 * self.parts.len());
    }

    pub fn is_lent(&self) -> bool {
        self.is_lent
    }

    /// How many replies the next parcel would begin.
    pub fn lendable_replies(&self) -> usize {
        let parts = self.parts.iter().take(if self.came_back_whole { 0 } else { SLICES_PER_WRITE });
        parts.filter(|part| !matches!(part.content, Payload::Block(_))).count()
    }

    /// Nothing may be sent or discarded until the parcel is taken back.
    pub fn lend(&mut self) -> Parcel {
        self.is_lent = true;
        Parcel(self.parts.drain(..self.parts.len().min(SLICES_PER_WRITE)).collect())
    }

    pub fn take_back(&mut self, parcel: Parcel, sent: usize) {
        (self.is_lent, self.came_back_whole) = (false, sent == 0);
        parcel.0.into_iter().rev().for_each(|part| self.parts.push_front(part));
        self.advance(sent);
    }

    pub fn push_header(&mut self, fill: impl FnOnce(&mut &mut [u8])) {
        let mut header = [0; HEADER_BYTES];
        let mut unfilled = &mut header[..];
        fill(&mut unfilled);
        let unsent = 0..HEADER_BYTES - unfilled.len();
        if !unsent.is_empty() {
            self.parts.push_back(Part { content: Payload::Header(header), unsent });
        }
    }

    pub fn push_error(&mut self, reply: Vec<u8>) {
        self.parts.push_back(Part { unsent: 0..reply.len(), content: Payload::Error(reply.into()) });
    }

    /// `blocks` are the whole blocks that the range touches.
    pub fn push_data(&mut self, offset: u64, length: u32, blocks: Vec<Block>) {
        let (mut start, mut left) = ((offset % BLOCK_BYTES as u64) as usize, length as usize);
        for block in blocks {
            let unsent = start..BLOCK_BYTES.min(start + left);
            (start, left) = (0, left - unsent.len());
            self.parts.push_back(Part { content: Payload::Block(block), unsent });
        }
    }

    /// Until it is empty or the socket is full.
    pub fn send(&mut self, socket: &mut Socket) -> io::Result<()> {
        self.came_back_whole = false;
        while !self.parts.is_empty() {
            let mut slices = [IoSlice::new(&[]); SLICES_PER_WRITE];
            let mut offered = 0;
            for (slice, part) in slices.iter_mut().zip(&self.parts) {
                *slice = IoSlice::new(part.bytes());
                offered += slice.len();
            }
            let sent = socket.send(&slices[..self.parts.len().min(SLICES_PER_WRITE)])?;
            self.advance(sent);
            if sent < offered {
                break;
            }
        }
        Ok(())
    }

    pub fn discard(&mut self) {
        self.advance(usize::MAX);
    }

    pub fn take_freed_bytes(&mut self) -> usize {
        std::mem::take(&mut self.freed_blocks) * BLOCK_BYTES
    }

    fn advance(&mut self, mut bytes: usize) {
        while let Some(part) = self.parts.front_mut() {
            if bytes < part.unsent.len() {
                part.unsent.start += bytes;
                return;
            }
            bytes -= part.unsent.len();
            self.freed_blocks += usize::from(matches!(part.content, Payload::Block(_)));
            self.parts.pop_front();
        }
        self.parts.shrink_to(2 * SLICES_PER_WRITE);
    }
}

impl Part {
    fn bytes(&self) -> &[u8] {
        let whole: &[u8] = match &self.content {
            Payload::Header(header) => header,
            Payload::Error(reply) => reply,
            Payload::Block(block) => &block[..],
        };
        &whole[self.unsent.clone()]
    }
}
