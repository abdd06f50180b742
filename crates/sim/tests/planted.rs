//! The simulator finds each planted bug, by the harm that it does.
#![cfg(debug_assertions)]

use blockpool_disk::planted::{Bug, plant};
use blockpool_sim::planted::{all, hunt};
use blockpool_sim::{Findings, Verdict, run, search};
use std::collections::BTreeSet;

/// A hunt ends at its first find, which for most bugs is within a few trials.
const SEEDS: u64 = 10_000;
/// Each hunts one bug at a time. `make gate` waits for this test.
const THREADS: usize = 6;

/// A find counts only if the real code passes its seed. So the harm is the bug's, and the tests would fail if the real
/// code had that bug.
#[test]
fn every_planted_bug_is_found() {
    let (mut missed, mut finds) = (Vec::new(), BTreeSet::new());
    let share = |first| Vec::from_iter(all().skip(first).step_by(THREADS).map(|bug| (bug, hunt(bug, 0..SEEDS, 1, 1))));
    let hunts = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..THREADS).map(|first| scope.spawn(move || share(first))));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    for (bug, Findings { violations, .. }) in hunts {
        missed.extend(violations.is_empty().then_some(bug));
        finds.extend(violations.into_keys());
    }
    assert!(missed.is_empty(), "{missed:?}");
    for seed in finds {
        assert_eq!(run(seed, false).violation, None, "replay with `blockpool-sim replay {seed}`");
    }
}

/// These trials show no harm, since no fault comes at the right moment.
#[test]
fn the_invariants_find_bugs_that_a_trial_survives() {
    for bug in [Bug::CountsOnFlush, Bug::CommitOnOnePeer, Bug::RenameBeforeCopy] {
        let findings = search(0..SEEDS, 1, 1, |it| it.verdict == Verdict::Invariant, || plant(bug));
        let (seed, _) = findings.violations.first_key_value().unwrap_or_else(|| panic!("{bug:?} is missed"));
        assert_eq!(run(*seed, false).violation, None, "replay with `blockpool-sim replay {seed}`");
    }
}
