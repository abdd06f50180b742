//! Entries that go to a segment's peers in one message, and which peers have acknowledged them.

use crate::interface::config::MAX_REPLICAS;
use crate::interface::io::Io;
use crate::interface::message::{Content, Message, SegmentHead};
use crate::policy::backpressure::usage::LogSize;
use crate::policy::members::peers::PeerSet;
use crate::safety::contents::entries::Entry;
use blockpool_block::{Incarnation, Time};

pub(crate) struct Append {
    number: u64,
    entries: Vec<Entry>,
    size: LogSize,
    /// Its entries were committed before the segment began. A copy needs no credit.
    is_copy: bool,
    /// A bit for each of the segment's peers that has yet to acknowledge it.
    awaited: u64,
    sent_at: Time,
}

impl Append {
    pub fn of_write(io: &mut Io, entries: Vec<Entry>) -> Append {
        let size = entries.iter().fold(LogSize::default(), |sum, entry| sum.plus(LogSize::of(&entry.block)));
        Append { number: io.serial(), entries, size, is_copy: false, awaited: u64::MAX, sent_at: io.now() }
    }

    pub fn of_copies(io: &mut Io, entries: Vec<Entry>) -> Append {
        Append { is_copy: true, ..Append::of_write(io, entries) }
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }

    pub fn into_entries(self) -> Vec<Entry> {
        self.entries
    }

    pub fn size(&self) -> LogSize {
        self.size
    }

    pub fn sent_at(&self) -> Time {
        self.sent_at
    }

    pub fn is_held_by_all(&self) -> bool {
        if planted!(CommitWithoutPeers) {
            return true;
        }
        self.awaited == 0
    }

    /// Waits for all the peers of a segment. What the peers of an earlier segment said no longer counts (R3).
    pub fn await_all(&mut self, peers: usize) {
        assert!(peers <= MAX_REPLICAS, "an owner picks N peers, and the configuration limits N");
        let mut awaited = (1 << peers) - 1;
        if planted!(OldPeersCount) {
            awaited &= self.awaited;
        }
        self.awaited = awaited;
    }

    /// Peers are given by their place in the segment.
    pub fn awaits(&self, peer_index: usize) -> bool {
        self.awaited & (1 << peer_index) != 0
    }

    pub fn acknowledge(&mut self, peer_index: usize) {
        self.awaited &= !(1 << peer_index);
        if planted!(CommitOnOnePeer) {
            self.awaited = 0;
        }
    }

    /// `is_known` guesses, by an entry's index, whether the peer has that block already. It then gets the fingerprint.
    pub fn send(
        &mut self,
        io: &mut Io,
        peers: &mut PeerSet,
        to: Incarnation,
        head: SegmentHead,
        is_known: impl Fn(usize) -> bool,
    ) {
        self.sent_at = io.now();
        let stats = io.stats_mut();
        let entries = self.entries.iter().enumerate().map(|(index, Entry { range, version, block })| {
            let content = if is_known(index) && !block.is_zero() {
                stats.blocks_mirrored_by_fingerprint += 1;
                Content::Known(block.fingerprint())
            } else {
                stats.blocks_mirrored_whole += u64::from(!block.is_zero());
                Content::Whole((**block).clone())
            };
            (range.clone(), *version, content)
        });
        let entries = entries.collect();
        let link = peers.link(to);
        link.append_sent(self.size.bytes());
        let spent = (!self.is_copy).then_some(link.spent());
        io.send(to, Message::Append { head, append: self.number, spent, entries });
    }
}
