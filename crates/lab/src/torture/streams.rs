//! Guests that write runs of new blocks to a clone and to a blank disk, so that every fault meets direct writes (R24).
//!
//! The streams have random numbers of their own and are never the focus of an episode, so a seed deals the same faults
//! with them as without.

use super::Draw;
use super::guest::{Guest, Habits};
use super::rig::Rig;
use super::workload::Mix;
use crate::cluster::Node;
use anyhow::Result;
use blockpool_block::Random;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// About 0.7 MB of new blocks a second.
const STREAMING: Habits = Habits {
    mix: Mix::Stream,
    requests_per_second: 12,
    stay: Some(Duration::from_secs(8)),
    restarts: true,
    patience: Some(Duration::from_secs(3)),
    linger: Duration::from_secs(3),
};
/// A stream has then used a third of its disk, and what is left outlasts the longest episode.
const NEW_DISKS_AFTER: Duration = Duration::from_secs(22);

pub struct Streams {
    image: usize,
    slowdown: u32,
    random: Random,
    started: Instant,
    at_work: Vec<Guest>,
    /// Their disks stay, and are read back with all the others.
    stopped: Vec<Guest>,
    /// The latest reading of each daemon's counter, by its pid.
    written_directly: BTreeMap<u32, u64>,
}

impl Streams {
    pub fn start(rig: &Rig, image: usize, slowdown: u32, seed: u64) -> Result<Streams> {
        let (random, started, (at_work, stopped, written_directly)) =
            (Random::new(seed), Instant::now(), Default::default());
        let mut streams = Streams { image, slowdown, random, started, at_work, stopped, written_directly };
        streams.start_on_new_disks(rig).map(|()| streams)
    }

    /// Call it between episodes, so that the streams never run out of blocks that nobody has written.
    pub fn renew_if_due(&mut self, rig: &Rig) -> Result<()> {
        if self.started.elapsed() < NEW_DISKS_AFTER * self.slowdown {
            return Ok(());
        }
        self.at_work.iter().for_each(Guest::stop);
        self.stopped.append(&mut self.at_work);
        self.start_on_new_disks(rig)
    }

    /// How many blocks the running daemons have written directly since the last call.
    pub fn count_direct_writes(&mut self, rig: &Rig) -> u64 {
        let since_last_reading = |host: Node| {
            let total = blocks_written_directly(rig, host)?;
            Some(total.saturating_sub(self.written_directly.insert(rig.lab.pid(host), total).unwrap_or(0)))
        };
        rig.hosts().into_iter().filter_map(since_last_reading).sum()
    }

    /// Gives the guests that are at work, and those that have been told to stop.
    pub fn into_guests(self) -> (Vec<Guest>, Vec<Guest>) {
        (self.at_work, self.stopped)
    }

    fn start_on_new_disks(&mut self, rig: &Rig) -> Result<()> {
        let (number, bytes) = (self.stopped.len() / 2, rig.size_bytes(self.image));
        let clone = rig.clone_disk(&format!("stream-clone-{number}"), self.image)?;
        let blank = rig.create_disk(&format!("stream-blank-{number}"), bytes)?;
        for disk in [clone, blank] {
            let (host, seed) = (self.random.index(rig.lab.spec().hosts), self.random.next_u64());
            self.at_work.push(Guest::start(&rig.dialler, disk, host, STREAMING.slowed(self.slowdown), seed));
        }
        self.started = Instant::now();
        Ok(())
    }
}

/// Since the host's daemon started. None if it doesn't answer.
pub fn blocks_written_directly(rig: &Rig, host: Node) -> Option<u64> {
    rig.lab.metrics(host).ok().map(|metrics| metrics.sum("blockpool_directly_written_blocks_total") as u64)
}
