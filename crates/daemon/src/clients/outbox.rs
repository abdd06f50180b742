//! Replies on their way to one client. Blocks go from the store to the socket without a copy of ours.

use crate::wire::Wire;
use blockpool_block::{BLOCK_BYTES, Block};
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

#[derive(Default)]
pub struct Outbox {
    parts: VecDeque<Part>,
    /// Sent or discarded since the last `take_freed_bytes`.
    freed_blocks: usize,
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.parts.len()
    }

    pub fn is_empty(&self) -> bool {
        self.parts.is_empty()
    }

    /// At most what it takes besides blocks.
    pub fn overhead_bytes(&self) -> usize {
        self.parts.capacity() * size_of::<Part>() + self.parts.len() * ERROR_BYTES
    }

    pub fn shrink(&mut self) {
        self.parts.shrink_to(2 * self.parts.len());
    }

    pub fn push_header(&mut self, fill: impl FnOnce(&mut &mut [u8])) {
        let mut header = [0; HEADER_BYTES];
        let mut unfilled = &mut header[..];
        fill(&mut unfilled);
        let length = HEADER_BYTES - unfilled.len();
        if length > 0 {
            self.parts.push_back(Part { content: Payload::Header(header), unsent: 0..length });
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
    pub fn send(&mut self, socket: &mut Wire) -> io::Result<()> {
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
