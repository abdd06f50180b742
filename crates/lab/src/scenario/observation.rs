//! What is seen of a run, before it is made into figures.

use std::time::Duration;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::Start;
use super::watch::{Measure, Readings};
use crate::cluster::{Lab, Node};
use crate::content::BLOCK_BYTES;
use crate::desktops::Outcome;

/// What was seen while one plan played, and during the drain after it.
#[derive(Clone, Debug)]
pub struct Observation {
    pub outcome: Outcome,
    pub hosts: Vec<Readings>,
    pub array: Readings,
    /// From when the last desktop was ready until the array had everything.
    pub drain: Option<Duration>,
    /// What was read from the array between an earlier storm and this plan's start.
    pub read_early: ArrayReads,
}

impl Observation {
    /// From when the last desktop was ready until all was logged, rounded up to the next reading. For a build that
    /// doesn't report that, it is the drain.
    pub fn logged(&self) -> Option<Duration> {
        let (drain, last_ready) = (self.drain?, self.outcome.last_ready());
        let unlogged = Readings::sum(&self.hosts).series(Measure::UnloggedBytes);
        let is_reported = unlogged.iter().any(|bytes| *bytes > 0.0);
        let mut seconds = last_ready.as_secs() as usize + 1..unlogged.len();
        let all_logged = seconds.find(|second| is_reported && unlogged[*second] == 0.0);
        Some(all_logged.map_or(drain, |second| drain.min(Duration::from_secs(second as u64) - last_ready)))
    }
}

/// What the array has given in some period, and what the hosts have passed on.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ArrayReads {
    pub bytes: f64,
    /// The part of that which is images' content, and not their indexes or traces.
    pub image_bytes: f64,
    /// Between the hosts' pools.
    pub moved_bytes: f64,
}

impl ArrayReads {
    /// Since the array started.
    pub fn so_far(lab: &Lab) -> Result<ArrayReads> {
        let metrics = lab.metrics(Node::Array)?;
        let image_bytes = metrics.sum("array_image_blocks_read_total") * BLOCK_BYTES as f64;
        let hosts = (0..lab.spec().hosts).filter_map(|host| lab.metrics(Node::Host(host)).ok());
        let moved_bytes = hosts.map(|host| host.get("blockpool_link_sent_bytes_total", "\"pool\"")).sum();
        Ok(ArrayReads { bytes: metrics.get("array_bytes_total", "\"read\""), image_bytes, moved_bytes })
    }

    pub fn since(self, earlier: ArrayReads, start: Start) -> ArrayReads {
        ArrayReads {
            bytes: self.bytes - earlier.bytes,
            image_bytes: self.image_bytes - earlier.image_bytes,
            moved_bytes: self.moved_bytes - if start.restarts_hosts() { 0.0 } else { earlier.moved_bytes },
        }
    }
}
