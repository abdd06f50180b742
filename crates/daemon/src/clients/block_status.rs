//! From a survey, in blocks, to NBD's block status, in bytes.

use super::outbox::Outbox;
use blockpool_block::{BLOCK_BYTES, Block, Fill, Survey};
use blockpool_nbd::{Extent, ReplyStyle, Request};

/// The reply goes out as one block, so the budget for reads counts it until the client has taken it.
pub fn push_reply(request: &Request, survey: &Survey, style: ReplyStyle, outbox: &mut Outbox) {
    let mut reply = [0; BLOCK_BYTES];
    let mut unfilled = &mut reply[..];
    style.extents(request.cookie, &extents_of(request, survey), &mut unfilled);
    let length = BLOCK_BYTES - unfilled.len();
    outbox.push_data(0, length as u32, vec![Block::new(&reply)]);
}

fn extents_of(request: &Request, survey: &Survey) -> Vec<Extent> {
    let (mut rest, mut extents) = (request.offset..request.offset + u64::from(request.length), Vec::new());
    for (end, fill) in survey.runs() {
        let end = end.saturating_mul(BLOCK_BYTES as u64).min(rest.end);
        if end > rest.start {
            extents.push(Extent { length: (end - rest.start) as u32, is_hole: fill == Fill::Zeros });
            rest.start = end;
        }
    }
    if extents.is_empty() {
        extents.push(Extent { length: request.length, is_hole: false });
    }
    if request.flags & Request::ONE_EXTENT != 0 {
        extents.truncate(1);
    }
    extents
}
