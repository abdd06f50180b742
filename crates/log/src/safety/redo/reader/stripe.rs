//! Reads the parts in one stripe of the ring, hopping from header to header.

use crate::Version;
use crate::safety::redo::batch::Header;
use crate::safety::redo::{Layout, Position, Ring};
use blockpool_block::{Block, BlockRange};
use std::collections::VecDeque;
use std::ops::Range;

/// An array charges no more for this many blocks than for one.
const WINDOW_BLOCKS: u64 = 16;

/// It is genuine, but may be left over from a batch that never counted.
pub(super) struct Part {
    pub header: Header,
    pub hash: [u8; blake3::OUT_LEN],
    /// Its data blocks match, or are known to have been flushed.
    pub is_whole: bool,
}

pub(super) struct Stripe {
    /// Where the next header is.
    next: Position,
    end: Position,
    /// A part whose data blocks have yet to be checked.
    unchecked: Option<Part>,
    parts: VecDeque<Part>,
    /// The last part was short, so the next may be too, and one read may find several.
    is_dense: bool,
    /// There is no header at `next`, or the part before it is torn.
    has_ended: bool,
    reading: Option<Range<Position>>,
}

impl Stripe {
    /// From `start` to the end of its stripe.
    pub fn new(layout: Layout, start: Position) -> Stripe {
        let (end, parts) = (layout.stripe_end(start), VecDeque::new());
        Stripe { next: start, end, unchecked: None, parts, is_dense: false, has_ended: false, reading: None }
    }

    pub fn end(&self) -> Position {
        self.end
    }

    /// Whether it has been read to its end, and is full of parts.
    pub fn is_whole(&self) -> bool {
        self.next == self.end && self.unchecked.is_none() && !self.has_ended
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn take_part(&mut self) -> Option<Part> {
        self.parts.pop_front()
    }

    pub fn poll_read(&mut self, layout: Layout, may_read_data: bool) -> Option<BlockRange> {
        if self.reading.is_some() || self.has_ended || self.is_whole() {
            return None;
        }
        let wanted = match &self.unchecked {
            Some(_) if !may_read_data => return None,
            Some(part) => part.header.position + 1..self.next + 1,
            None => self.next..self.next + 1,
        };
        let end = if self.is_dense { wanted.end.max(wanted.start + WINDOW_BLOCKS) } else { wanted.end };
        layout.addresses(self.reading.insert(wanted.start..end.min(self.end)).clone()).next()
    }

    /// If this is the read that it waits for, where that starts.
    pub fn take_read(&mut self, layout: Layout, range: &BlockRange) -> Option<Position> {
        let is_awaited = |asked: &mut Range<Position>| layout.addresses(asked.clone()).next().as_ref() == Some(range);
        self.reading.take_if(is_awaited).map(|asked| asked.start)
    }

    /// Goes as far as these blocks allow. Batches up to `logged` are taken on their headers' word.
    pub fn parse(&mut self, ring: &Ring, logged: Version, start: Position, blocks: &[Block]) {
        let at = |positions: Range<Position>| {
            blocks.get(positions.start.checked_sub(start)? as usize..(positions.end - start) as usize)
        };
        while !self.has_ended {
            if let Some(mut part) = self.unchecked.take() {
                let Some(data) = at(part.header.position + 1..self.next) else {
                    self.unchecked = Some(part);
                    return;
                };
                part.is_whole = data.iter().map(Block::fingerprint).eq(part.header.fingerprints());
                self.has_ended = !part.is_whole;
                self.parts.push_back(part);
                continue;
            }
            let Some([block]) = at(self.next..self.next + 1) else { return };
            let Some((header, hash)) = Header::decode(&ring.note().key, ring.layout(), self.next, block) else {
                self.has_ended = true;
                return;
            };
            (self.next, self.is_dense) = (header.end(), header.end() - header.position < WINDOW_BLOCKS);
            let part = Part { is_whole: header.through <= logged, header, hash };
            if part.is_whole { self.parts.push_back(part) } else { self.unchecked = Some(part) }
        }
    }
}
