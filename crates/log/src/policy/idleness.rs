//! Notices who is using a disk, and that nobody is.

use blockpool_block::Time;
use std::time::Duration;

/// A disk keeps its segment for this long after its last client, since tools connect several times in a row.
const KEEP_SEGMENT_FOR: Duration = Duration::from_millis(500);
/// Nobody tells an owner that a clean disk was deleted. So it reads an unused disk's record this often, or the maps of
/// deleted disks would take room for ever.
const READ_RECORD_EVERY: Duration = Duration::from_secs(600);
/// After an attach, a disk keeps its peers for this long for a VM that has yet to connect. Not for ever, since the loss
/// of all hosts then calls for a reopen.
const AWAIT_WRITER_FOR: Duration = Duration::from_secs(60);
/// After a drain, readers leave the record clean for this long, so that the command can go on to release the disk.
const REST_AFTER_DRAIN: Duration = Duration::from_secs(10);

/// Decides who counts as a disk's client, and so makes its owner keep peers. Readers need those only for a lease (R9).
#[derive(Default)]
pub(crate) struct Audience {
    writer_awaited_until: Time,
    forwarded_until: Time,
    resting_until: Time,
}

impl Audience {
    pub fn await_writer(&mut self, now: Time) {
        self.writer_awaited_until = now + AWAIT_WRITER_FOR;
    }

    pub fn awaits_writer(&self, now: Time) -> bool {
        now < self.writer_awaited_until
    }

    pub fn stop_awaiting_writer(&mut self) {
        self.writer_awaited_until = Time::default();
    }

    pub fn note_forwarded_read(&mut self, now: Time) {
        self.forwarded_until = now + KEEP_SEGMENT_FOR;
    }

    pub fn note_drain(&mut self, now: Time) {
        self.stop_awaiting_writer();
        self.resting_until = now + REST_AFTER_DRAIN;
    }

    /// `writers` and `readers` count this host's connections.
    pub fn clients(&self, now: Time, writers: usize, readers: usize, host_is_leaving: bool) -> usize {
        let counts = |until: Time| usize::from(now < until && !host_is_leaving);
        let readers = if now < self.resting_until { 0 } else { readers + counts(self.forwarded_until) };
        writers + counts(self.writer_awaited_until) + readers
    }
}

/// What clients and operators want of a disk just now.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub clients: usize,
    pub is_draining: bool,
    /// A drain waits for writes that are not logged yet.
    pub drain_needs_logging: bool,
}

pub(crate) struct Idleness {
    used_at: Time,
    record_read_at: Time,
}

impl Idleness {
    pub fn new(now: Time) -> Idleness {
        Idleness { used_at: now, record_read_at: now }
    }

    /// Notes whether the disk is in use. True if it is time to read its record.
    pub fn observe(&mut self, now: Time, demand: Demand) -> bool {
        if demand.clients > 0 {
            self.used_at = now;
        }
        let is_read_due = now.since(self.used_at.max(self.record_read_at)) >= READ_RECORD_EVERY;
        if is_read_due {
            self.record_read_at = now;
        }
        is_read_due
    }

    /// Whether the disk should give up its segment once its log is empty.
    pub fn is_unused(&self, now: Time, demand: Demand, host_is_leaving: bool) -> bool {
        let has_waited = now.since(self.used_at) >= KEEP_SEGMENT_FOR;
        demand.clients == 0 && (host_is_leaving || demand.is_draining || has_waited)
    }
}
