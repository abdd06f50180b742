//! What a meter shows.

use crate::latencies::Latencies;
use crate::traffic::{Reads, Traffic};
use crate::waits::Waits;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub traffic: Traffic,
    pub read_latencies: Latencies,
    pub write_latencies: Latencies,
    pub waits: Waits,
    pub(crate) blocks_read: u64,
    pub(crate) blocks_from_hosts: u64,
    pub(crate) blocks_from_array: u64,
}

impl Usage {
    /// Whatever was read and not waited for came from this host's memory, so no hit goes uncounted.
    pub fn sources(&self) -> Reads {
        let (remote, array) = (self.blocks_from_hosts, self.blocks_from_array);
        Reads { local: self.blocks_read.saturating_sub(remote).saturating_sub(array), remote, array }
    }

    pub fn since(&self, earlier: &Usage) -> Usage {
        Usage {
            traffic: self.traffic.zip(earlier.traffic, u64::saturating_sub),
            read_latencies: self.read_latencies.since(&earlier.read_latencies),
            write_latencies: self.write_latencies.since(&earlier.write_latencies),
            waits: self.waits.since(&earlier.waits),
            blocks_read: self.blocks_read.saturating_sub(earlier.blocks_read),
            blocks_from_hosts: self.blocks_from_hosts.saturating_sub(earlier.blocks_from_hosts),
            blocks_from_array: self.blocks_from_array.saturating_sub(earlier.blocks_from_array),
        }
    }
}
