//! Runs many seeds on many threads.

use super::{Situation, Violation};
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

#[derive(Debug)]
pub struct Failure {
    pub seed: u64,
    pub why: Violation,
}

#[derive(Debug, Default)]
pub struct Findings {
    /// In order of seed.
    pub failures: Vec<Failure>,
    pub seeds: u64,
    pub events: u64,
    pub requests_answered: u64,
    /// How many seeds have reached each.
    pub reached: BTreeMap<Situation, u64>,
}

/// Stops early after `enough` failures. There is a thread for each core, unless told. Each calls `prepare` first.
pub fn search(seeds: Range<u64>, threads: Option<usize>, enough: usize, prepare: impl Fn() + Sync) -> Findings {
    search_for(|_| true, seeds, threads, enough, prepare)
}

/// Like [`search`], and passes over the failures that are not `wanted`.
pub fn search_for(
    wanted: impl Fn(&Violation) -> bool + Sync,
    seeds: Range<u64>,
    threads: Option<usize>,
    enough: usize,
    prepare: impl Fn() + Sync,
) -> Findings {
    let threads = threads.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from));
    let (next, findings) = (AtomicU64::new(seeds.start), Mutex::new(Findings::default()));
    let work = || {
        prepare();
        for seed in std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|seed| *seed < seeds.end) {
            let outcome = super::run(seed, false);
            let mut findings = findings.lock().expect("a trial catches its panics");
            findings.seeds += 1;
            findings.events += outcome.events;
            findings.requests_answered += outcome.requests_answered;
            outcome.reached.into_iter().for_each(|situation| *findings.reached.entry(situation).or_default() += 1);
            findings.failures.extend(outcome.verdict.err().filter(&wanted).map(|why| Failure { seed, why }));
            if findings.failures.len() >= enough {
                break;
            }
        }
    };
    std::thread::scope(|scope| (0..threads).for_each(|_| drop(scope.spawn(work))));
    let mut findings = findings.into_inner().expect("a trial catches its panics");
    findings.failures.sort_by_key(|failure| failure.seed);
    findings
}
