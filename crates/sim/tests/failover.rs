//! R23 in the simulator.

use blockpool_sim::{Scene, Situation, search, suite};
use clap::ValueEnum;

/// Any change to the code reshuffles what each seed does, so one lucky seed isn't enough.
const ENOUGH_SEEDS: u64 = 10;

#[test]
fn disks_that_are_served_before_the_fence_keep_the_promises_and_reach_every_situation() {
    let scenes = [Scene::LivelyStrays, Scene::HandoverWithoutEtcd, Scene::DoubtWithoutEtcd, Scene::SmallHeirOfStray];
    let runs = [suite::FAILOVER].into_iter().chain(scenes.map(suite::scene));
    let runs = Vec::from_iter(runs.map(|seeds| search(seeds, None, 3, || ())));
    for findings in &runs {
        assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    }
    for situation in Situation::value_variants().iter().filter(|situation| situation.rule() == 23) {
        let seeds: u64 = runs.iter().filter_map(|findings| findings.reached.get(situation)).sum();
        assert!(seeds >= ENOUGH_SEEDS, "only {seeds} seeds have reached {situation:?}");
    }
}
