//! An owner's dealings with one host that it sends heartbeats to: credit, room, and its own traffic there.

use blockpool_block::Time;
use std::time::Duration;

/// How long a refusal for want of room keeps a host from being chosen.
const AVOID_FOR: Duration = Duration::from_secs(1);
/// A peer takes in a log at least this fast. Without that allowance a heavy writer would find every peer slow.
const LEAST_BYTES_PER_SECOND: f64 = 50e6;

#[derive(Default)]
pub(crate) struct Link {
    /// Of logs, in this tick and in the one before.
    sent_bytes: [usize; 2],
    /// When the newest heartbeat that it answered was sent.
    answered: Time,
    full_until: Time,
    /// Its room for more logs as it last reported, less the logs that it has been chosen for since.
    room_bytes: Option<u64>,
    /// The bytes sent to it, and granted by it. Both only rise, so a lost or repeated message does no harm.
    spent: u64,
    credit: u64,
}

impl Link {
    pub fn has_credit(&self) -> bool {
        self.spent < self.credit
    }

    pub fn spent(&self) -> u64 {
        self.spent
    }

    pub fn spend(&mut self, bytes: usize) {
        self.spent += bytes as u64;
    }

    pub fn handle_credit(&mut self, credit: u64) {
        self.credit = self.credit.max(credit);
    }

    pub fn heartbeat_answered(&mut self, asked_at: Time, room_bytes: u64) {
        self.answered = self.answered.max(asked_at);
        self.room_bytes = Some(room_bytes);
    }

    pub fn has_answered_heartbeat_sent_after(&self, time: Time) -> bool {
        self.answered > time
    }

    /// It must have twice the room, since other owners may be choosing it too.
    pub fn has_room_for(&self, log_bytes: u64) -> bool {
        self.room_bytes.is_none_or(|room_bytes| room_bytes > 2 * log_bytes)
    }

    pub fn chosen_for(&mut self, log_bytes: u64) {
        self.room_bytes = self.room_bytes.map(|room_bytes| room_bytes.saturating_sub(log_bytes));
    }

    pub fn refused_for_room(&mut self, now: Time) {
        self.full_until = now + AVOID_FOR;
    }

    pub fn has_just_refused(&self, now: Time) -> bool {
        now < self.full_until
    }

    pub fn append_sent(&mut self, bytes: usize) {
        self.sent_bytes[0] += bytes;
    }

    pub fn tick(&mut self) {
        self.sent_bytes = [0, self.sent_bytes[0]];
    }

    /// How long our own messages may keep the next one waiting.
    pub fn longest_queue(&self) -> Duration {
        Duration::from_secs_f64(self.sent_bytes[0].max(self.sent_bytes[1]) as f64 / LEAST_BYTES_PER_SECOND)
    }
}
