//! Sending to the peers of one segment: batches, their acknowledgements, and the leases that come back.

use crate::context::Context;
use crate::interface::message::{AppendOutcome, Content, Message, SegmentHead};
use crate::policy::backpressure::limits::{LEASE_HELD, TICK};
use crate::policy::backpressure::usage::LogSize;
use crate::safety::contents::entries::{Entry, Version};
use crate::safety::metadata::record::Segment;
use blockpool_block::{Incarnation, Time};

pub(crate) struct SegmentStream {
    pub segment: Segment,
    /// For each peer.
    leases_until: Vec<Time>,
    /// What is still to be copied: the dirty blocks with versions after the first and up to the second.
    pub to_copy: Option<(Version, Version)>,
    pub copies: Vec<Append>,
    /// A peer had no room for the copy.
    pub is_full: bool,
    pub resend_at: Time,
    /// Better peers may be had, as of the last review.
    pub is_second_best: bool,
    pub review_at: Time,
}

/// Entries that are sent, and acknowledged, together.
pub(crate) struct Append {
    pub number: u64,
    pub entries: Vec<Entry>,
    is_copy: bool,
    /// A bit for each of the segment's peers that has yet to say that it holds them.
    awaited: u64,
    sent_at: Time,
}

impl Append {
    pub fn new(cx: &mut Context, entries: Vec<Entry>, is_copy: bool) -> Append {
        Append { number: cx.io.serial(), entries, is_copy, awaited: u64::MAX, sent_at: cx.now }
    }

    pub fn is_held_by_all(&self) -> bool {
        self.awaited == 0 || planted!(CommitWithoutPeers)
    }
}

impl SegmentStream {
    pub fn new(cx: &mut Context, segment: Segment, committed: Version) -> SegmentStream {
        cx.peers.beat_wanted = true;
        let leases_until = vec![Time::default(); segment.peers.len()];
        let to_copy = Some((Version::default(), committed));
        SegmentStream {
            segment,
            leases_until,
            to_copy,
            copies: Vec::new(),
            is_full: false,
            resend_at: cx.now,
            is_second_best: false,
            review_at: cx.now,
        }
    }

    pub fn has_lease(&self, now: Time) -> bool {
        let needed = if planted!(LeaseFromOnePeer) { 1 } else { usize::MAX };
        self.leases_until.iter().take(needed).all(|until| now < *until)
    }

    /// The record may name only peers that know of it. Any other would neither take over from a dead owner nor stay
    /// for the takeover when it is stopped, and one crash could leave the disk waiting (R8).
    pub fn is_known_to_peers(&self) -> bool {
        self.has_lease(Time::default())
    }

    /// A lease counts from when it was asked for (R9).
    pub fn leased(&mut self, peer: Incarnation, asked_at: Time) {
        if let Some(index) = self.index_of(peer) {
            self.leases_until[index] = self.leases_until[index].max(asked_at + LEASE_HELD);
        }
    }

    fn index_of(&self, peer: Incarnation) -> Option<usize> {
        self.segment.peers.iter().position(|other| *other == peer)
    }

    pub fn is_copied(&self) -> bool {
        self.to_copy.is_none() && self.copies.is_empty() || planted!(SwapBeforeCopy)
    }

    /// Sends to every peer, forgetting what any peer of an earlier segment said. `is_known` guesses whether a peer
    /// has an entry's block already.
    pub fn send(
        &self,
        cx: &mut Context,
        head: SegmentHead,
        append: &mut Append,
        is_known: impl Fn(Incarnation, usize) -> bool,
    ) {
        append.awaited =
            if planted!(OldPeersCount) { append.awaited } else { u64::MAX } & ((1 << self.segment.peers.len()) - 1);
        for &peer in &self.segment.peers {
            send_to(cx, peer, head, append, |index| is_known(peer, index));
        }
    }

    /// Links deliver in order, so a batch was lost if a later heartbeat has been answered. Going by time alone would
    /// pile more onto a peer that is merely slow.
    pub fn resend_if_lost(segment: &Segment, cx: &mut Context, head: SegmentHead, append: &mut Append) {
        let (awaited, sent_at) = (append.awaited, append.sent_at);
        for (index, &peer) in segment.peers.iter().enumerate() {
            if awaited & (1 << index) != 0 && cx.peers.link(peer).answered > sent_at + TICK {
                send_to(cx, peer, head, append, |_| false);
            }
        }
    }

    /// `write` is the batch of that number, unless it is a copy.
    pub fn handle_appended(
        &mut self,
        cx: &mut Context,
        peer: Incarnation,
        head: SegmentHead,
        (number, write): (u64, Option<&mut Append>),
        outcome: AppendOutcome,
    ) {
        let Some(bit) = self.index_of(peer).map(|index| 1 << index) else { return };
        let append = write.or_else(|| self.copies.iter_mut().find(|append| append.number == number));
        let Some(append) = append.filter(|append| append.awaited & bit != 0) else { return };
        cx.peers.link(peer).append_answered(cx.now.since(append.sent_at));
        match outcome {
            AppendOutcome::Held if planted!(CommitOnOnePeer) => append.awaited = 0,
            AppendOutcome::Held => append.awaited &= !bit,
            AppendOutcome::SendWhole => send_to(cx, peer, head, append, |_| false),
            AppendOutcome::NoRoom => {
                cx.peers.has_no_room(cx.now, peer);
                self.is_full = true;
            }
            AppendOutcome::Refused => {}
        }
        self.copies.retain(|append| !append.is_held_by_all());
    }
}

fn send_to(
    cx: &mut Context,
    peer: Incarnation,
    head: SegmentHead,
    append: &mut Append,
    is_known: impl Fn(usize) -> bool,
) {
    append.sent_at = cx.now;
    cx.peers.link(peer).append_sent(append.entries.iter().map(|entry| LogSize::of(&entry.block).bytes()).sum());
    let entries = append.entries.iter().enumerate().map(|(index, Entry { addr, version, block })| {
        let content = if is_known(index) && !block.is_zero() {
            cx.stats.blocks_mirrored_by_fingerprint += 1;
            Content::Known(block.fingerprint())
        } else {
            cx.stats.blocks_mirrored_whole += u64::from(!block.is_zero());
            Content::Whole((**block).clone())
        };
        (*addr, *version, content)
    });
    let entries = entries.collect();
    let spent = (!append.is_copy).then(|| cx.peers.link(peer).spent);
    cx.io.send(peer, Message::Append { head, append: append.number, spent, entries });
}
