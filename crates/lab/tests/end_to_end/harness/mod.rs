//! What every end-to-end test shares: a cluster, a VM manager's steps, ways to run programs, and a bare NBD client.

mod cluster;
mod etcd;
mod held;
mod manager;
pub mod nbd;
mod programs;
mod stored;
mod workload;

pub use cluster::Cluster;
pub use held::Held;
pub use programs::{Background, Run, copy_array_folder, libnbd, program, repository, target_dir, tool};
pub use stored::LAYOUTS;
pub use workload::{Workload, random_bytes};

use std::time::{Duration, Instant};

pub const MIB: usize = 1 << 20;

/// How long anything may take before it counts as hung. It says nothing about speed, which benchmarks measure.
pub const PATIENCE: Duration = Duration::from_secs(180);

#[track_caller]
pub fn wait_until(what: &str, mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// As `assert_eq`, but says where megabytes differ instead of printing them.
#[track_caller]
pub fn assert_same(what: &str, found: &[u8], expected: &[u8]) {
    assert_eq!(found.len(), expected.len(), "the length of {what}");
    if let Some(at) = found.iter().zip(expected).position(|(found, expected)| found != expected) {
        panic!("{what} has {:#04x} at byte {at}, and should have {:#04x}", found[at], expected[at]);
    }
}
