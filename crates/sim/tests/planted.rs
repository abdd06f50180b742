//! The simulator finds each planted bug, by the harm that it does.
#![cfg(debug_assertions)]

use blockpool_sim::planted::{all, hunt};

/// A hunt ends at its first find, which for most bugs is within a few trials.
const SEEDS: u64 = 10_000;

#[test]
fn every_planted_bug_is_found() {
    let missed: Vec<_> = all().filter(|bug| hunt(*bug, 0..SEEDS, 1, 1).violations.is_empty()).collect();
    assert!(missed.is_empty(), "{missed:?}");
}
