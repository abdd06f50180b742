//! Guests that write runs of new blocks to a clone and to a blank disk, so that every fault meets direct writes (R24).
//!
//! The streams have random numbers of their own and are never the focus of an episode, so a seed deals the same faults
//! with them as without.

use super::Draw;
use super::guest::{Guest, Habits};
use super::line::lock;
use super::rig::Rig;
use super::workload::Mix;
use crate::cluster::Node;
use anyhow::Result;
use blockpool_block::Random;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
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
}

impl Streams {
    pub fn start(rig: &Rig, image: usize, slowdown: u32, seed: u64) -> Result<Streams> {
        let (random, started, (at_work, stopped)) = (Random::new(seed), Instant::now(), Default::default());
        let mut streams = Streams { image, slowdown, random, started, at_work, stopped };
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

/// Counts the blocks that the hosts write directly.
pub struct DirectWrites {
    began: Instant,
    increases: Mutex<Vec<(Duration, u64)>>,
}

impl DirectWrites {
    pub fn new() -> DirectWrites {
        DirectWrites { began: Instant::now(), increases: Mutex::default() }
    }

    /// Until `is_over`. Faults end daemons, and their counters with them, so every host is asked each second.
    pub fn follow(&self, rig: &Rig, host: Node, is_over: &AtomicBool) {
        let (mut last_pid, mut last_total) = (0, 0);
        while !is_over.load(Ordering::Relaxed) {
            let pid = rig.lab.pid(host);
            if let Some(total) = blocks_written_directly(rig, host).filter(|_| rig.lab.pid(host) == pid) {
                let increase = total.saturating_sub(if pid == last_pid { last_total } else { 0 });
                lock(&self.increases).push((self.began.elapsed(), increase));
                (last_pid, last_total) = (pid, total);
            }
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    /// In each half of the time until now.
    pub fn by_half(&self) -> [u64; 2] {
        let (middle, mut halves) = (self.began.elapsed() / 2, [0; 2]);
        lock(&self.increases).iter().for_each(|(time, blocks)| halves[usize::from(*time > middle)] += blocks);
        halves
    }
}

/// Since the host's daemon started. None if it doesn't answer.
pub fn blocks_written_directly(rig: &Rig, host: Node) -> Option<u64> {
    rig.lab.metrics(host).ok().map(|metrics| metrics.sum("blockpool_directly_written_blocks_total") as u64)
}
