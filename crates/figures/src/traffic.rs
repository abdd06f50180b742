//! What a host counts of its clients' requests.

use blockpool_block::DiskId;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// Counted from some moment before the export's present clients came.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ExportTraffic {
    /// None for an image.
    pub disk: Option<DiskId>,
    pub traffic: Traffic,
    /// Since the arrival of the latest write of a current token.
    pub since_last_write: Option<Duration>,
}

/// Requests that have been answered.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Traffic {
    pub read: Tally,
    pub write: Tally,
    pub flush: Tally,
    pub errors: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub requests: u64,
    pub bytes: u64,
    /// The sum of their latencies.
    pub micros: u64,
}

impl Traffic {
    pub fn requests(&self) -> u64 {
        self.read.requests + self.write.requests + self.flush.requests
    }

    /// Combines each counter with the other's.
    pub fn zip(self, other: Traffic, combine: fn(u64, u64) -> u64) -> Traffic {
        let tally = |one: Tally, other: Tally| Tally {
            requests: combine(one.requests, other.requests),
            bytes: combine(one.bytes, other.bytes),
            micros: combine(one.micros, other.micros),
        };
        Traffic {
            read: tally(self.read, other.read),
            write: tally(self.write, other.write),
            flush: tally(self.flush, other.flush),
            errors: combine(self.errors, other.errors),
        }
    }
}

/// Where blocks were read from: this host's memory, another's, or the array.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reads {
    pub local: u64,
    pub remote: u64,
    pub array: u64,
}

impl Reads {
    /// As long as a few boots, and short enough to forget the morning's.
    pub const RECENT: Duration = Duration::from_secs(300);

    /// Since the host's start.
    pub fn of(blockpool_host::Status { pool, log, .. }: &blockpool_host::Status) -> Reads {
        Reads {
            local: pool.blocks_from_local + pool.blocks_zero + log.blocks_from_log + log.blocks_from_local,
            remote: pool.blocks_from_remote,
            array: pool.blocks_from_array + log.blocks_from_array,
        }
    }

    pub fn total(self) -> u64 {
        self.local + self.remote + self.array
    }

    /// None if there were no reads.
    pub fn hit_percent(self) -> Option<f64> {
        (self.total() > 0).then(|| 100.0 * (self.local + self.remote) as f64 / self.total() as f64)
    }

    pub fn since(self, earlier: Reads) -> Reads {
        self.zip(earlier, u64::saturating_sub)
    }

    pub fn plus(self, other: Reads) -> Reads {
        self.zip(other, u64::saturating_add)
    }

    fn zip(self, other: Reads, combine: fn(u64, u64) -> u64) -> Reads {
        let (local, remote) = (combine(self.local, other.local), combine(self.remote, other.remote));
        Reads { local, remote, array: combine(self.array, other.array) }
    }
}
