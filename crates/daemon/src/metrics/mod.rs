//! The Prometheus page. The driver counts in plain integers, and a scrape asks it for a copy.

mod page;
mod requests;
mod server;

pub use requests::RequestStats;
pub use server::serve;

use super::former_owners::Unfenced;
use super::process::Usage;
use crate::polling::PollingStats;
use blockpool_block::{DiskId, VolumeName};
use blockpool_cluster::links::{HostStatus, LinkStats};
use std::collections::BTreeMap;

/// All that one page shows.
#[derive(Debug)]
struct Scrape {
    snapshot: Snapshot,
    unfenced: Unfenced,
    stranded: Stranded,
}

#[derive(Debug)]
pub struct Snapshot {
    pub status: HostStatus,
    pub usage: Usage,
    pub clients: ClientStats,
    pub polling: PollingStats,
    pub links: LinkStats,
    pub background: BackgroundStats,
}

#[derive(Debug)]
pub struct ClientStats {
    pub requests: RequestStats,
    /// The threads that serve only clients whose reads are mostly hits.
    pub hit_threads: usize,
    pub read_buffer_bytes: usize,
    pub write_buffer_bytes: usize,
    /// The names of the disks that have incoming connections.
    pub incoming_disks: BTreeMap<DiskId, VolumeName>,
}

impl ClientStats {
    /// Adds another shard's. The buffers are the whole host's in both.
    pub fn with_sibling(mut self, other: ClientStats) -> ClientStats {
        self.requests.add(&other.requests);
        self.incoming_disks.extend(other.incoming_disks);
        self
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub struct BackgroundStats {
    pub array_reads: u64,
    pub array_writes: u64,
    pub array_others: u64,
    /// Of all three kinds, with each started 64 KiB as one.
    pub array_ops: u64,
    pub array_errors: u64,
    pub etcd_failures: u64,
}

/// How many attachments each host has that is not a member, by its name.
pub type Stranded = BTreeMap<String, usize>;
