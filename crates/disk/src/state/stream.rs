//! Numbers an owner's writes, sends them to its peers in order, and commits them (S1).
//!
//! An inherited log is the start of the stream, so copying it (S6) is the same as committing it.

use super::log::Piece;
use super::shared::Shared;
use crate::interface::client::ConnectionId;
use crate::interface::head::Head;
use crate::interface::message::{Append, Holding, LogId, Message};
use blockpool_block::{Block, BlockAddr, Incarnation, Invariant, Time, require};
use blockpool_store::Position;
use std::collections::VecDeque;

/// Credit doesn't limit an inherited log, so the copies to one peer share this many pieces on their way. Each may
/// have one, so that none waits for another.
const COPY_WINDOW: u64 = 8;
/// What a peer hasn't answered is sent again after this many ticks at the soonest.
const RESEND_TICKS: u32 = 3;

pub(crate) struct Stream {
    log: LogId,
    base: Position,
    /// The base holds the pieces up to this one: the first, if that is empty.
    pub in_base: u64,
    followers: Vec<Follower>,
    /// Another host may take over without a word, so there is no lease, and no mark counts (S15).
    is_alone: bool,
    /// Every peer holds the pieces up to this one. `pending` has those after it.
    committed: u64,
    pending: VecDeque<Pending>,
    /// The last piece of the inherited log.
    inherited: u64,
    inherited_bytes: usize,
    /// How many have been numbered since the last cut began.
    cut_writes: usize,
}

pub(crate) struct Pending {
    pub piece: Piece,
    /// The writes that it has a part of, each with its cookie if that is the last part.
    pub parts: Vec<(ConnectionId, Option<u64>)>,
}

struct Follower {
    host: Incarnation,
    /// It held the epoch before, and so probably has the inherited blocks.
    was_holder: bool,
    sent: u64,
    held: u64,
    /// The pieces up to this one go with all their blocks.
    whole_through: u64,
    /// As it has last answered: its mark, and the term of the leases that cover this log.
    answer: Option<(Position, u64)>,
    has_no_room: bool,
    stalled_ticks: u32,
    /// The first of those ticks.
    stalled_since: Time,
    /// When a piece was sent that had none before it on its way. Loss may delay writes, and spare the heartbeats.
    timed_since: Option<Time>,
}

impl Stream {
    pub fn new(shared: &Shared, log: LogId, head: &Head, former: &Head, mut pieces: Vec<Piece>) -> Stream {
        // The first piece opens the log on each peer.
        let in_base = pieces.is_empty().into();
        if pieces.is_empty() {
            pieces.push(Piece::new(&shared.memory.own, false));
        }

        let follower = |&host: &Incarnation| {
            shared.link(host).begin_log(log);
            let was_holder = former.holders().any(|holder| holder == host);
            Follower {
                host,
                was_holder,
                sent: 0,
                held: 0,
                whole_through: 0,
                answer: None,
                has_no_room: false,
                stalled_ticks: 0,
                stalled_since: Time::default(),
                timed_since: None,
            }
        };
        Stream {
            log,
            base: head.base,
            followers: head.peers().iter().map(follower).collect(),
            is_alone: head.is_alone,
            in_base,
            committed: 0,
            inherited: pieces.len() as u64,
            inherited_bytes: pieces.iter().map(Piece::bytes).sum(),
            // New writes begin a cut, since a cut is charged to one account.
            cut_writes: shared.memory.cut_writes,
            pending: pieces.into_iter().map(|piece| Pending { piece, parts: Vec::new() }).collect(),
        }
    }

    /// Returns what has not committed.
    pub fn end(self, shared: &Shared) -> VecDeque<Pending> {
        self.followers.iter().for_each(|follower| shared.link(follower.host).end_log(self.log));
        self.pending
    }

    pub fn check_invariants(&self) -> Invariant {
        let numbered = self.committed + self.pending.len() as u64;
        self.followers.iter().try_for_each(|follower| {
            require(self.committed <= follower.held, "S1: every peer holds what has committed")?;
            require(follower.held <= follower.sent && follower.sent <= numbered, "a peer holds only what it was sent")
        })
    }

    pub fn committed(&self) -> u64 {
        self.committed
    }

    pub fn inherited(&self) -> u64 {
        self.inherited
    }

    pub fn has_new_write(&self) -> bool {
        self.committed + self.pending.len() as u64 > self.inherited
    }

    pub fn inherited_bytes(&self) -> usize {
        self.inherited_bytes
    }

    pub fn is_idle(&self) -> bool {
        self.pending.is_empty()
    }

    pub fn has_full_peer(&self) -> bool {
        self.followers.iter().any(|follower| follower.has_no_room)
    }

    pub fn uncommitted(&self, addr: BlockAddr) -> Option<&Block> {
        self.pending.iter().rev().find_map(|pending| pending.piece.get(addr))
    }

    pub fn has_lease_at(&self, shared: &Shared, time: Time) -> bool {
        time < self.lease_end(shared)
    }

    /// Only a seal brings it forward.
    pub fn lease_end(&self, shared: &Shared) -> Time {
        let ends = self.followers.iter().map(|follower| {
            follower.answer.map_or(Time::default(), |(_, term)| shared.link(follower.host).lease_end(term))
        });
        if planted!(LeaseFromOnePeer) {
            return ends.max().unwrap_or_default();
        }
        if self.is_alone { Time::default() } else { ends.min().unwrap_or(Time { nanos: u64::MAX }) }
    }

    /// Whether the peer has since forgotten that it held this log.
    pub fn is_before_term(&self, peer: Incarnation, term: u64) -> bool {
        self.followers.iter().any(|it| it.host == peer && it.answer.is_some_and(|(_, opened_in)| opened_in < term))
    }

    /// S4.
    pub fn all_have_mark(&self, position: Position) -> bool {
        !self.is_alone && self.followers.iter().all(|follower| follower.has_mark(position))
    }

    /// The next piece begins a cut, unless one has begun within so many writes.
    pub fn end_cut(&mut self, shared: &Shared, least_writes: usize) {
        if self.cut_writes >= least_writes {
            self.cut_writes = shared.memory.cut_writes;
        }
    }

    /// The piece must not be empty. From now on it is never withdrawn.
    pub fn number(&mut self, shared: &Shared, mut pending: Pending) {
        let writes = pending.piece.entries().len();
        pending.piece.starts_cut = self.cut_writes + writes > shared.memory.cut_writes;
        if planted!(NeverCut) {
            pending.piece.starts_cut = false;
        }
        self.cut_writes = writes + if pending.piece.starts_cut { 0 } else { self.cut_writes };
        self.followers.iter().for_each(|follower| shared.link(follower.host).spend(pending.piece.bytes()));
        self.pending.push_back(pending);
    }

    /// Sends each peer what it hasn't been sent.
    pub fn send(&mut self, shared: &Shared) {
        let (io, numbered) = (&shared.io, self.committed + self.pending.len() as u64);
        for (follower, rank) in self.followers.iter_mut().zip(1..) {
            let last = match follower.held < self.inherited {
                true => {
                    follower.held + COPY_WINDOW / (shared.link(follower.host).copies.len() as u64).clamp(1, COPY_WINDOW)
                }
                false => numbered,
            };
            for sequence in follower.sent.max(self.committed) + 1..=last.min(numbered) {
                let piece = &self.pending[(sequence - self.committed - 1) as usize].piece;
                let mut link = shared.link(follower.host);
                let writes = piece.to_send(io.now(), |block| {
                    let has_it = match sequence <= self.inherited {
                        true => follower.was_holder,
                        false => link.has_seen(io.now(), block.fingerprint()),
                    };
                    let is_known = has_it && sequence > follower.whole_through;
                    let stats = &mut *io.stats();
                    *if is_known {
                        &mut stats.blocks_mirrored_by_fingerprint
                    } else {
                        &mut stats.blocks_mirrored_whole
                    } += 1;
                    is_known
                });
                link.note_sent(piece.bytes());
                let opening = (sequence == 1).then_some((self.base, rank));
                let is_copy = sequence <= self.inherited;
                let append = Append { log: self.log, sequence, opening, is_copy, spent: link.spent(), writes };
                io.send(follower.host, Message::Append(append));
                follower.sent = sequence;
                if !is_copy && sequence == follower.held + 1 {
                    follower.timed_since = Some(io.now());
                }
                shared.agenda.borrow_mut().streaming.insert(self.log.disk);
            }
        }
    }

    pub fn send_mark(&self, shared: &Shared, position: Position, through: u64) {
        for follower in self.followers.iter().filter(|follower| !follower.has_mark(position)) {
            shared.io.send(follower.host, Message::Mark { log: self.log, position, through });
            shared.agenda.borrow_mut().streaming.insert(self.log.disk);
        }
    }

    pub fn handle_holding(&mut self, shared: &Shared, peer: Incarnation, holding: Holding) {
        let numbered = self.committed + self.pending.len() as u64;
        let Some(follower) = self.followers.iter_mut().find(|follower| follower.host == peer) else { return };
        match holding {
            Holding::Through { sequence, mark, term } if sequence <= numbered => {
                if sequence > follower.held {
                    (follower.held, follower.has_no_room, follower.stalled_ticks) = (sequence, false, 0);
                    follower.sent = follower.sent.max(sequence);
                    if sequence >= self.inherited {
                        shared.link(peer).copies.remove(&self.log);
                    }
                    if let Some(since) = follower.timed_since.take() {
                        let delay = shared.io.now().since(since).saturating_sub(shared.link(peer).longest_queue());
                        shared.peers.borrow_mut().detector.request_delayed(peer, delay);
                    }
                }
                let (old_mark, first_term) = follower.answer.unwrap_or((mark, term));
                follower.answer = Some((mark.max(old_mark), first_term));
            }
            Holding::Lacks(sequence) if sequence > follower.whole_through.max(follower.held) => {
                follower.go_back(self.inherited);
                follower.whole_through = follower.whole_through.max(sequence);
            }
            Holding::NoRoom => follower.has_no_room = true,
            Holding::Through { .. } | Holding::Lacks(_) | Holding::Refused => {}
        }
    }

    /// The next piece that every peer holds, with its sequence number.
    pub fn commit_next(&mut self) -> Option<(u64, Pending)> {
        let is_held = |follower: &Follower| follower.held > self.committed;
        let mut commits = self.followers.iter().all(is_held);
        if planted!(CommitOnOnePeer) {
            commits |= self.committed >= self.inherited && self.followers.iter().any(is_held);
        }
        if planted!(CommitWithoutPeers) {
            commits |= self.committed >= self.inherited;
        }
        let pending = self.pending.pop_front_if(|_| commits)?;
        self.committed += 1;
        Some((self.committed, pending))
    }

    /// Makes `send` repeat what has been lost. A link keeps its messages in order, so until a later heartbeat is answered
    /// a piece may only be waiting in its queue, and a second copy would make that longer.
    pub fn tick(&mut self, shared: &Shared) {
        for follower in self.followers.iter_mut().filter(|follower| follower.held < follower.sent) {
            if follower.stalled_ticks == 0 {
                follower.stalled_since = shared.io.now();
            }
            follower.stalled_ticks = follower.stalled_ticks.saturating_add(1);
            if follower.stalled_ticks >= RESEND_TICKS && shared.link(follower.host).has_answered(follower.stalled_since)
            {
                follower.stalled_ticks = 0;
                follower.go_back(self.inherited);
            }
        }
    }
}

impl Follower {
    fn has_mark(&self, position: Position) -> bool {
        self.answer.is_some_and(|(mark, _)| mark >= position)
    }

    /// A peer drops all that follows a gap, so it hasn't got the new blocks that it was sent since.
    fn go_back(&mut self, inherited: u64) {
        if self.sent > inherited {
            self.whole_through = self.whole_through.max(self.sent);
        }
        self.sent = self.held;
    }
}
