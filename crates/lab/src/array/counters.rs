//! What the array has done, for the lab and for Prometheus.

use super::budget::Work;
use crate::content::Image;
use blockpool_nbd::Command;
use roaring::RoaringTreemap;
use serde::{Deserialize, Serialize};
use std::sync::Mutex;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Count {
    pub requests: u64,
    /// Not multiplied by the cost of a write.
    pub ops: u64,
    pub bytes: u64,
}

/// Since the array started. A request counts when it ends.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub read: Count,
    pub write: Count,
    pub discard: Count,
    pub flush: Count,
    /// Opening and fencing sessions; on a mount, names, attributes and locks.
    pub other: Count,
    /// Blocks of generated images that were read, directly or through a clone.
    pub image_blocks_read: u64,
    pub distinct_image_blocks_read: u64,
    /// How much of the budget has been used, in time.
    pub busy_seconds: f64,
    /// How long a request that came now would wait for its turn.
    pub queue_seconds: f64,
}

#[derive(Default)]
pub(super) struct Meter(pub Mutex<(Counters, RoaringTreemap)>);

impl Meter {
    pub fn count(&self, work: Work) {
        let (counters, _) = &mut *self.0.lock().expect("not poisoned");
        let count = match work.command {
            Command::Read => &mut counters.read,
            Command::Write => &mut counters.write,
            Command::Trim | Command::WriteZeroes => &mut counters.discard,
            Command::Flush => &mut counters.flush,
            Command::Disconnect | Command::BlockStatus | Command::Unknown(_) => &mut counters.other,
        };
        count.requests += 1;
        count.ops += u64::from(work.ops());
        count.bytes += u64::from(work.bytes());
    }

    pub fn count_image_blocks(&self, blocks: &[(Image, u64)]) {
        let (counters, seen) = &mut *self.0.lock().expect("not poisoned");
        for (image, block) in blocks {
            counters.image_blocks_read += 1;
            counters.distinct_image_blocks_read += u64::from(seen.insert(u64::from(image.index) << 32 | block));
        }
    }
}
