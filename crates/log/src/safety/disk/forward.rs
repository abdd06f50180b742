//! Sends reads of a disk that another host owns on to that host.

use crate::interface::io::Io;
use crate::interface::message::Message;
use crate::policy::backpressure::limits::MESSAGE_BLOCKS;
use crate::safety::metadata::record::Record;
use crate::safety::requests::read::Read;
use blockpool_block::{Block, DiskId, Incarnation, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const RESEND: Duration = Duration::from_millis(500);
/// A read that has not been repeated for this long shows that this host was paused.
const PAUSE: Duration = Duration::from_secs(2);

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
    pub fn push(&mut self, io: &mut Io, read: Read) {
        self.ask_for_rest(io, read, Vec::new());
    }

    /// `blocks` are those that have arrived so far.
    fn ask_for_rest(&mut self, io: &mut Io, read: Read, blocks: Vec<Block>) {
        self.0.insert(io.serial(), Forward { read, blocks, began: io.now(), sent: None });
    }

    /// The owner couldn't answer what it wasn't asked, so after a pause of this host the wait begins again.
    pub fn restart_waits_after_pause(&mut self, now: Time) {
        let was_paused = |forward: &&mut Forward| forward.sent.is_some_and(|(_, at)| now.since(at) >= PAUSE);
        self.0.values_mut().filter(was_paused).for_each(|forward| forward.began = now);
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

    pub fn take_where(&mut self, is_meant: impl Fn(&Read) -> bool) -> Vec<Read> {
        self.0.extract_if(.., |_, forward| is_meant(&forward.read)).map(|(_, forward)| forward.read).collect()
    }

    pub fn send_again(&mut self, tag: u64) {
        self.0.entry(tag).and_modify(|forward| forward.sent = None);
    }

    /// Sends those that are new or overdue. True if one was overdue, which is a reason to doubt who the owner is.
    pub fn send(&mut self, io: &mut Io, record: &Record, owner: Incarnation) -> bool {
        let (disk, attachment_changes) = (record.id, record.attachment_changes);
        let mut repeated = false;
        for (&tag, forward) in &mut self.0 {
            let last = forward.sent.filter(|(to, _)| *to == owner);
            if last.is_none_or(|(_, at)| io.now().since(at) >= RESEND) {
                repeated |= last.is_some();
                forward.sent = Some((owner, io.now()));
                io.send(owner, Message::Read { disk, tag, range: forward.next_range(), attachment_changes });
            }
        }
        repeated
    }

    /// `blocks` is None if the owner could not read them.
    pub fn handle_answer(&mut self, io: &mut Io, disk: DiskId, tag: u64, blocks: Option<Vec<Block>>) {
        let Some(mut forward) = self.0.remove(&tag) else { return };
        let Some(blocks) = blocks.filter(|blocks| blocks.len() == forward.next_range().count()) else {
            return forward.read.answer(io, disk, None);
        };
        forward.blocks.extend(blocks);
        if forward.next_range().is_empty() {
            io.stats_mut().reads_forwarded += 1;
            forward.read.answer(io, disk, Some(forward.blocks));
        } else {
            self.ask_for_rest(io, forward.read, forward.blocks);
        }
    }
}
