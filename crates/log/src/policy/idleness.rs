//! Notices that nobody is using a disk.

use blockpool_block::Time;
use std::time::Duration;

/// A disk keeps its segment for this long after its last client, since tools connect several times in a row.
const KEEP_SEGMENT_FOR: Duration = Duration::from_millis(500);
/// Nobody tells an owner that a clean disk was deleted. So it reads an unused disk's record this often, or the maps of
/// deleted disks would take room for ever.
const READ_RECORD_EVERY: Duration = Duration::from_secs(600);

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
