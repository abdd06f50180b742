//! From surveys, in blocks, to NBD's block status, in bytes.

use super::outbox::Outbox;
use blockpool_block::{BLOCK_BYTES, Block, Fill, Survey};
use blockpool_disk::{self as disk, Aspect, Reply};
use blockpool_nbd::{Extent, ExtentState, ReplyStyle, Request};

/// `aspects` has one for each metadata context that the client has chosen.
pub fn request(offset: u64, length: u32, aspects: &[Aspect]) -> disk::Request {
    match aspects {
        [Aspect::Zeros] => disk::Request::Survey { offset, length },
        _ => disk::Request::Surveys { offset, length, aspects: aspects.into() },
    }
}

/// None for a failure.
pub fn surveys_in(reply: Reply) -> Option<Vec<Survey>> {
    match reply {
        Reply::Survey(survey) => Some(vec![survey]),
        Reply::Surveys(surveys) => Some(surveys),
        _ => None,
    }
}

/// The reply goes out as one block, so the budget for reads counts it until the client has taken it.
pub fn push_reply(request: &Request, aspects: &[Aspect], surveys: &[Survey], style: ReplyStyle, outbox: &mut Outbox) {
    let most = if request.flags & Request::ONE_EXTENT != 0 { 1 } else { Extent::most_in(BLOCK_BYTES / aspects.len()) };
    let extents = Vec::from_iter(aspects.iter().zip(surveys).map(|(aspect, it)| extents_of(request, aspect, it, most)));
    let mut reply = [0; BLOCK_BYTES];
    let mut unfilled = &mut reply[..];
    style.extents(request.cookie, &extents, &mut unfilled);
    let length = BLOCK_BYTES - unfilled.len();
    outbox.push_data(0, length as u32, vec![Block::new(&reply)]);
}

fn extents_of(request: &Request, aspect: &Aspect, survey: &Survey, most: usize) -> Vec<Extent> {
    let state = |fill| match (aspect, fill) {
        (Aspect::Zeros, Fill::Zeros) => ExtentState::Hole,
        (Aspect::Zeros, _) => ExtentState::Data,
        (Aspect::ChangesFrom(_), Fill::Below) => ExtentState::Clean,
        (Aspect::ChangesFrom(_), _) => ExtentState::Dirty,
    };
    let (mut rest, mut extents) = (request.offset..request.offset + u64::from(request.length), Vec::new());
    for (end, fill) in survey.runs() {
        let end = end.saturating_mul(BLOCK_BYTES as u64).min(rest.end);
        if end > rest.start {
            extents.push(Extent { length: (end - rest.start) as u32, state: state(fill) });
            rest.start = end;
        }
    }
    if extents.is_empty() {
        extents.push(Extent { length: request.length, state: state(Fill::Data) });
    }
    extents.truncate(most);
    extents
}
