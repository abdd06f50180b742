//! The simulator, as continuous integration runs it.

use blockpool_sim::scale::{Trouble, measure};
use blockpool_sim::{DELETING_SEEDS, SHARED_MOUNT_SEEDS, Scene, run, search, suite};

#[test]
fn ten_thousand_seeds_keep_the_promises() {
    let findings = search(suite::ORDINARY, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    assert!(findings.requests_answered > 50 * findings.seeds, "the guests got too little done to prove anything");
}

#[test]
fn deletes_keep_the_promises_amid_writers_moves_and_crashes() {
    let with_shared_mount = DELETING_SEEDS + SHARED_MOUNT_SEEDS;
    for seeds in [suite::DELETING, with_shared_mount..with_shared_mount + 500] {
        let findings = search(seeds, None, 3, || ());
        assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    }
}

#[test]
fn a_power_cut_leaves_each_disk_as_it_once_was() {
    let findings = search(suite::POWER_CUT, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}

#[test]
fn every_scene_keeps_the_promises() {
    for &scene in Scene::all() {
        let findings = search(suite::scene(scene), None, 3, || ());
        assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    }
}

#[test]
fn seeds_that_once_failed_keep_the_promises() {
    for seed in [21_841_324, 89_671_005, 95_920_426, 95_983_505] {
        assert_eq!(run(seed, false).verdict, Ok(()), "seed {seed}");
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let first = run(seed, true);
        let on_another_thread = std::thread::spawn(move || run(seed, true)).join().unwrap();
        assert!(first == on_another_thread, "seed {seed} ran differently");
        assert_eq!(run(seed, false).events, first.events, "tracing changed seed {seed}");
    }
}

#[test]
fn a_fleet_boots_and_drains_while_hosts_fail() {
    measure(16, Trouble::Crashes, 0).unwrap();
}

/// Only seeds that the other tests run count. Any change to the code reshuffles what each seed does, so one lucky seed
/// isn't enough. A bug that falls short needs a scene that reaches its situation more often.
#[cfg(debug_assertions)]
#[test]
fn every_planted_bug_is_found() {
    use blockpool_sim::planted::{hunt, seeds_for, simulated};
    const ENOUGH: usize = 3;
    for rule in (1..=19).chain(22..=25) {
        assert!(simulated().any(|(broken, _)| broken == rule), "no bug is planted against R{rule}");
    }
    for (rule, bug) in simulated() {
        let failures = hunt(bug, seeds_for(bug), None, ENOUGH).failures;
        assert!(failures.len() >= ENOUGH, "{bug:?}, against R{rule}, was found by only {} seeds", failures.len());
        let failure = &failures[0];
        assert_eq!(run(failure.seed, false).verdict, Ok(()), "seed {} fails without {bug:?} too", failure.seed);
    }
}
