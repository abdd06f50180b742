//! A read that is too long to hold at once, and so is answered while it is still being read.
//!
//! The array may fail after the reply has begun. A structured reply is then filled up with zeros and ends in an error.
//! A simple reply states its outcome first, so its whole range is read once beforehand, and thrown away. That trial
//! finds any lasting error, and leaves the blocks in the cache.

use super::budget::cost;
use super::outbox::Outbox;
use blockpool_block::{BLOCK_BYTES, Block};
use blockpool_nbd::{ProtocolError, ReplyStyle, Request};
use std::collections::BTreeMap;

pub struct LongRead {
    request: Request,
    style: ReplyStyle,
    is_trial: bool,
    asked_bytes: u32,
    /// Put into the outbox or, in the trial, answered.
    done_bytes: u32,
    /// The lengths and blocks of pieces that overtook an earlier one, by offset.
    early: BTreeMap<u64, (u32, Vec<Block>)>,
    has_failed: bool,
}

/// What became of a piece's room in the budget.
#[derive(PartialEq, Eq)]
pub enum Room {
    Free,
    /// The outbox frees it once the piece is sent.
    InUse,
}

impl LongRead {
    pub fn new(request: Request, style: ReplyStyle) -> LongRead {
        let is_trial = style == ReplyStyle::Simple;
        LongRead { request, style, is_trial, asked_bytes: 0, done_bytes: 0, early: BTreeMap::new(), has_failed: false }
    }

    /// The offset and length of what is still to be asked for, if anything.
    pub fn unasked(&self) -> Option<(u64, u32)> {
        let left = self.request.length - self.asked_bytes;
        let is_given_up = self.is_trial && self.has_failed;
        (left > 0 && !is_given_up).then(|| (self.request.offset + u64::from(self.asked_bytes), left))
    }

    pub fn note_asked(&mut self, length: u32) {
        self.asked_bytes += length;
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// A part of its reply is in the outbox or sent, so no other reply may come until its end.
    pub fn has_begun_reply(&self) -> bool {
        !self.is_trial && self.done_bytes > 0
    }

    /// Only the reply's end, or its error, is missing.
    pub fn is_over(&self) -> bool {
        self.unasked().is_none() && self.done_bytes == self.asked_bytes
    }

    /// `blocks` is `None` for a piece that could not be read. If that first happens after a trial went well, the
    /// connection has to be closed. The client's next attempt has a trial of its own.
    pub fn answer(
        &mut self,
        (offset, length): (u64, u32),
        blocks: Option<Vec<Block>>,
        outbox: &mut Outbox,
    ) -> Result<Room, ProtocolError> {
        self.has_failed |= blocks.is_none();
        if self.is_trial {
            self.done_bytes += length;
            if self.is_over() && !self.has_failed {
                (self.is_trial, self.asked_bytes, self.done_bytes) = (false, 0, 0);
            }
            return Ok(Room::Free);
        }
        if self.has_failed && self.style == ReplyStyle::Simple {
            return Err(ProtocolError("a long read has failed after its reply had begun"));
        }
        let blocks = blocks.unwrap_or_else(|| vec![Block::ZERO; cost(offset, length) / BLOCK_BYTES]);
        self.early.insert(offset, (length, blocks));
        self.deliver_in_order(outbox);
        Ok(Room::InUse)
    }

    fn deliver_in_order(&mut self, outbox: &mut Outbox) {
        loop {
            let offset = self.request.offset + u64::from(self.done_bytes);
            let Some((length, blocks)) = self.early.remove(&offset) else { return };
            if self.done_bytes == 0 {
                outbox.push_header(|out| self.style.provisional_data_header(&self.request, out));
            }
            outbox.push_data(offset, length, blocks);
            self.done_bytes += length;
        }
    }
}
