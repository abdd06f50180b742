//! What a desktop's wait was spent on.
//!
//! Requests overlap, so each stretch of the wait is charged to the answer that ends it. The parts add up to the wait.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Reads are classed by how long they took, in steps of this many to a doubling.
const CLASSES_PER_DOUBLING: f64 = 4.0;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Split {
    /// Attaching and opening the disk.
    pub opening: Duration,
    /// With flushes.
    pub writes: Duration,
    /// For each class of reads that took about equally long, the quickest first.
    pub reads: Vec<Duration>,
}

impl Split {
    /// The class of a read that took so long.
    pub fn class_of(latency: Duration) -> usize {
        ((latency.as_secs_f64() * 1e6).max(1.0).log2() * CLASSES_PER_DOUBLING) as usize
    }

    pub fn add_read(&mut self, latency: Duration, wait: Duration) {
        let class = Split::class_of(latency);
        self.reads.resize(self.reads.len().max(class + 1), Duration::ZERO);
        self.reads[class] += wait;
    }
}
