//! An owner's dealings with one host that it sends heartbeats to: the lease, credit, and what it has sent there.

use super::lease::{LEASE_HELD, LogSet};
use crate::interface::message::{FloorNews, Heartbeat, LogId};
use blockpool_block::{Fingerprint, MinLatency, Time};
use std::collections::BTreeSet;
use std::time::Duration;

/// A peer takes in a log at least this fast. Without that allowance a heavy writer would find every peer slow.
const LEAST_BYTES_PER_SECOND: f64 = 50e6;
/// How many blocks are remembered as sent, and for how long. A peer drops a block once it is logged.
const REMEMBERED_BLOCKS: usize = 8192;
const REMEMBERED_FOR: Duration = Duration::from_secs(2);
/// A heavy writer's last piece may have taken 1 MiB of it.
const GREATEST_OVERDRAFT_BYTES: u64 = 2 << 20;
/// A peer has few owners, so together they take a small part of its room.
const ROOM_PER_OVERDRAFT: u64 = 64;
/// A log grows only to this many times the room that its peer has left. So logs whose files hang never fill a peer.
const LOG_PER_ROOM: u64 = 4;

#[derive(Default)]
pub(crate) struct Link {
    /// The logs that are streamed to it.
    pub logs: LogSet,
    /// Those of them whose inherited part it doesn't hold yet.
    pub copies: BTreeSet<LogId>,
    /// For the next heartbeat.
    pub ended: Vec<LogId>,
    term: u64,
    leased_until: Time,
    /// The bytes sent to it, and granted by it. Both only rise, so a lost or repeated message does no harm.
    spent: u64,
    credit: u64,
    /// For all its owners together, as it has last said.
    room_bytes: u64,
    /// In this tick and in the one before.
    sent_bytes: [usize; 2],
    /// Keys of fingerprints. A later one takes the slot of an earlier one.
    sent_blocks: Vec<(u64, Time)>,
}

impl Link {
    pub fn begin_log(&mut self, log: LogId) {
        self.logs.insert(log);
        self.copies.insert(log);
    }

    pub fn end_log(&mut self, log: LogId) {
        self.logs.remove(log);
        self.copies.remove(&log);
    }

    /// Whether it has answered a heartbeat that was sent then, or later.
    pub fn has_answered(&self, sent_at: Time) -> bool {
        sent_at + LEASE_HELD <= self.leased_until
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    /// For the logs that it has opened in this term.
    pub fn lease_end(&self, term: u64) -> Time {
        if self.term == term { self.leased_until } else { Time::default() }
    }

    /// The logs that the reply revokes must have been sealed. A lease counts from when it was asked for.
    pub fn handle_lease(&mut self, term: u64, asked_at: Time) {
        (self.term, self.leased_until) = (self.term, self.leased_until).max((term, asked_at + LEASE_HELD));
    }

    pub fn heartbeat(&mut self, now: Time, idle: MinLatency, late_share: f32, floor: FloorNews) -> Heartbeat {
        self.sent_bytes = [0, self.sent_bytes[0]];
        let ended = std::mem::take(&mut self.ended);
        Heartbeat { asked_at: now, spent: self.spent, digest: self.logs.digest(), ended, idle, late_share, floor }
    }

    pub fn has_credit(&self) -> bool {
        self.spent < self.credit
    }

    /// Heavy writers use up each grant as it arrives, and a light one shouldn't have to wait for the next.
    pub fn has_overdraft(&self) -> bool {
        self.spent < self.credit.saturating_add((self.room_bytes / ROOM_PER_OVERDRAFT).min(GREATEST_OVERDRAFT_BYTES))
    }

    pub fn lets_grow(&self, log_bytes: usize) -> bool {
        log_bytes as u64 / LOG_PER_ROOM <= self.room_bytes
    }

    pub fn room_bytes(&self) -> usize {
        self.room_bytes as usize
    }

    pub fn handle_room(&mut self, room_bytes: u64) {
        self.room_bytes = room_bytes;
    }

    pub fn spent(&self) -> u64 {
        self.spent
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent += bytes as u64;
    }

    /// Returns whether writers may have been waiting for it.
    pub fn handle_credit(&mut self, credit: u64) -> bool {
        let was_short = !self.has_credit();
        self.credit = self.credit.max(credit);
        was_short && self.has_credit()
    }

    pub fn note_sent(&mut self, bytes: usize) {
        self.sent_bytes[0] += bytes;
    }

    /// How long our own messages may keep the next one waiting.
    pub fn longest_queue(&self) -> Duration {
        Duration::from_secs_f64(self.sent_bytes[0].max(self.sent_bytes[1]) as f64 / LEAST_BYTES_PER_SECOND)
    }

    /// Guesses whether the peer still has a block that is about to be sent.
    pub fn has_seen(&mut self, now: Time, fingerprint: Fingerprint) -> bool {
        self.sent_blocks.resize(REMEMBERED_BLOCKS, Default::default());
        let key = fingerprint.key();
        let (old_key, at) = std::mem::replace(&mut self.sent_blocks[key as usize % REMEMBERED_BLOCKS], (key, now));
        old_key == key && now.since(at) < REMEMBERED_FOR
    }
}
