//! R23 in the simulator.

use blockpool_sim::{Situation, search, suite};
use clap::ValueEnum;

/// Any change to the code reshuffles what each seed does, so one lucky seed isn't enough.
const ENOUGH_SEEDS: u64 = 10;

#[test]
fn disks_that_are_served_before_the_fence_keep_the_promises_and_reach_every_situation() {
    let findings = search(suite::FAILOVER, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    for situation in Situation::value_variants().iter().filter(|situation| situation.rule() == 23) {
        let seeds = findings.reached.get(situation).copied().unwrap_or(0);
        assert!(seeds >= ENOUGH_SEEDS, "only {seeds} seeds have reached {situation:?}");
    }
}
