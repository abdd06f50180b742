//! Digests of many seeds, to compare before and after a change that should alter no behaviour.

use super::{
    DEAD_RACK_SEEDS, DELETING_SEEDS, FAILOVER_SEEDS, GOING_BACK_SEEDS, IDENTITY_SEEDS, INDEX_SEEDS, NEW_DATA_SEEDS,
    POWER_CUT_SEEDS, SHARED_MOUNT_SEEDS, Scene, Trial,
};
use crate::cluster::Digest;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

/// Each kind of trial: its name, its first seed, and the percentage of a digest's seeds that it gets.
const KINDS: [(&str, u64, u64); 11] = [
    ("ordinary", 0, 30),
    ("failover", FAILOVER_SEEDS.start, 5),
    ("new data", NEW_DATA_SEEDS.start, 5),
    ("index", INDEX_SEEDS.start, 5),
    ("going back", GOING_BACK_SEEDS.start, 5),
    ("power cut", POWER_CUT_SEEDS.start, 10),
    ("identity", IDENTITY_SEEDS.start, 10),
    ("delete", DELETING_SEEDS, 10),
    ("shared mount", SHARED_MOUNT_SEEDS, 10),
    ("delete, shared mount", DELETING_SEEDS + SHARED_MOUNT_SEEDS, 5),
    ("dead rack", DEAD_RACK_SEEDS, 5),
];

#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SeedDigest {
    pub seed: u64,
    pub kind: &'static str,
    pub digest: u64,
    pub has_passed: bool,
}

/// Runs about this many seeds, of every kind. The digests are in order of seed.
pub fn digests(seeds: u64, threads: usize) -> Vec<SeedDigest> {
    let of_kind = |(kind, first, percent)| (first..first + seeds * percent / 100).map(move |seed| (kind, seed));
    let scenes = Scene::all().iter().map(|scene| ("scene", scene.seeds().start, 1));
    let seeds: Vec<(&str, u64)> = KINDS.into_iter().chain(scenes).flat_map(of_kind).collect();
    let (next, digests) = (AtomicUsize::new(0), Mutex::new(Vec::new()));
    let work = || {
        while let Some(&(kind, seed)) = seeds.get(next.fetch_add(1, Relaxed)) {
            let mut trial = Trial::new(seed, false);
            trial.cluster.digest = Some(Digest::default());
            let has_passed = trial.run_catching_panics().is_ok();
            let digest = trial.cluster.digest.map_or(0, |digest| digest.finish());
            digests.lock().expect("a trial catches its panics").push(SeedDigest { seed, kind, digest, has_passed });
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut digests = digests.into_inner().expect("a trial catches its panics");
    digests.sort();
    digests
}
