//! Faults under load on real processes, judged only by what can be seen from outside.
//!
//! Guests (`guest`, `workload`) use their disks through connections (`line`) that record all they send and get
//! (`history`). They attach them as a VM manager would (`dialler`).
//! Meanwhile `episode` does harm (`fault`) and waits for the cluster to recover, and `watcher` reads the
//! array behind its back. `finale` reads everything once more, and `check` holds the record against each promise.
//! `streams` keep direct writes going throughout, and `drained` reads what the array holds of a disk.
//! Then `power_cut` takes the whole site down under load, and judges what a reopen brings back.
//! With files, `unfenced` takes owners away that nobody fences, and their disks must be served all the same.
//! A run with a `crowd` adds booting desktops, `cells` that split and merge, and with files a `fence_agent`.
//! A run on the slow mount always has that agent, and adds `mount_faults` and racing commands (`clerk`).

mod ambush;
mod backlog;
mod cells;
pub mod check;
mod chores;
mod clerk;
pub mod cli;
mod crowd;
mod dialler;
mod drained;
mod episode;
mod fault;
mod fence_agent;
mod file_server;
mod finale;
mod fleet;
mod guest;
pub mod history;
mod line;
mod mount_faults;
mod moves;
mod power_cut;
mod report;
mod rig;
mod run;
mod stamp;
mod streams;
mod unfenced;
mod watcher;
mod workload;

pub use fence_agent::FenceAgent;
pub use report::Report;
pub use run::{Plan, run};

use blockpool_block::Random;
use std::time::Duration;

/// Ways of drawing that this module needs often.
trait Draw {
    fn one_in(&mut self, chances: u64) -> bool;
    fn index(&mut self, count: usize) -> usize;
    fn millis(&mut self, least: u64, most: u64) -> Duration;
}

impl Draw for Random {
    fn one_in(&mut self, chances: u64) -> bool {
        self.below(chances) == 0
    }

    fn index(&mut self, count: usize) -> usize {
        self.below(count as u64) as usize
    }

    fn millis(&mut self, least: u64, most: u64) -> Duration {
        Duration::from_millis(least + self.below(most - least + 1))
    }
}
