//! Reads of a disk that another host owns.

use crate::context::Context;
use crate::interface::client::Reply;
use crate::interface::message::Message;
use crate::policy::backpressure::limits::MESSAGE_BLOCKS;
use crate::safety::disk::Read;
use blockpool_block::{Block, DiskId, Incarnation, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const RESEND: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct Forwards(BTreeMap<u64, Forward>);

/// A long read is fetched one message at a time.
struct Forward {
    read: Read,
    blocks: Vec<Block>,
    began: Time,
    sent: Option<(Incarnation, Time)>,
}

impl Forward {
    fn next_range(&self) -> std::ops::Range<u64> {
        let start = self.read.range.start + self.blocks.len() as u64;
        start..self.read.range.end.min(start + MESSAGE_BLOCKS as u64)
    }
}

impl Forwards {
    pub fn push(&mut self, cx: &mut Context, read: Read, blocks: Vec<Block>) {
        self.0.insert(cx.io.serial(), Forward { read, blocks, began: cx.now, sent: None });
    }

    pub fn longest_wait(&self, now: Time) -> Option<Duration> {
        self.0.values().next().map(|forward| now.since(forward.began))
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = Read> + use<> {
        std::mem::take(&mut self.0).into_values().map(|forward| forward.read)
    }

    pub fn retain(&mut self, wanted: impl Fn(&Read) -> bool) {
        self.0.retain(|_, forward| wanted(&forward.read));
    }

    /// True if one had to be sent twice, which is a reason to doubt who the owner is.
    pub fn send(&mut self, cx: &mut Context, disk: DiskId, owner: Incarnation) -> bool {
        let mut repeated = false;
        for (&tag, forward) in &mut self.0 {
            let last = forward.sent.filter(|(to, _)| *to == owner);
            if last.is_none_or(|(_, at)| cx.now.since(at) >= RESEND) {
                repeated |= last.is_some();
                forward.sent = Some((owner, cx.now));
                cx.io.send(owner, Message::Read { disk, tag, range: forward.next_range() });
            }
        }
        repeated
    }

    /// `blocks` is None if the owner could not read them.
    pub fn handle_answer(&mut self, cx: &mut Context, disk: DiskId, tag: u64, blocks: Option<Vec<Block>>) {
        let Some(mut forward) = self.0.remove(&tag) else { return };
        let Some(blocks) = blocks.filter(|blocks| blocks.len() == forward.next_range().count()) else {
            return forward.read.answer(cx, disk, Reply::Failed);
        };
        forward.blocks.extend(blocks);
        if forward.next_range().is_empty() {
            cx.stats.reads_forwarded += 1;
            forward.read.answer(cx, disk, Reply::Blocks(forward.blocks));
        } else {
            self.push(cx, forward.read, forward.blocks);
        }
    }
}
