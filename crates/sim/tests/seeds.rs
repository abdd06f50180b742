//! The simulator, as continuous integration runs it.

use blockpool_sim::scale::{Trouble, measure};
use blockpool_sim::{DELETING_SEEDS, FENCE_AGENT_SEEDS, POWER_CUT_SEEDS, run, search};

/// A few more, so that the seeds with special plans leave 9,400 ordinary ones.
#[test]
fn ten_thousand_seeds_keep_the_promises() {
    let findings = search(0..11_650, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    assert!(findings.requests_answered > 50 * findings.seeds, "the guests got too little done to prove anything");
}

#[test]
fn deletes_keep_the_promises_amid_writers_moves_and_crashes() {
    for (first, count) in [(DELETING_SEEDS, 2_000), (DELETING_SEEDS + FENCE_AGENT_SEEDS, 500)] {
        let findings = search(first..first + count, None, 3, || ());
        assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    }
}

#[test]
fn a_power_cut_leaves_each_disk_as_it_once_was() {
    let findings = search(POWER_CUT_SEEDS.start..POWER_CUT_SEEDS.start + 3_000, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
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

/// Most are found within a hundred seeds. The rarest takes a few thousand, so this limit leaves nothing to luck.
#[cfg(debug_assertions)]
#[test]
fn every_planted_bug_is_found() {
    use blockpool_block::planted::BUGS;
    for rule in (1..=20).chain([22, 25]) {
        assert!(BUGS.iter().any(|(broken, _)| *broken == rule), "no bug is planted against R{rule}");
    }
    for &(rule, bug) in BUGS {
        let findings = blockpool_sim::planted::hunt(bug, 0..100_000, None, 1);
        let failure = findings.failures.first().unwrap_or_else(|| panic!("{bug:?}, against R{rule}, was not found"));
        assert_eq!(run(failure.seed, false).verdict, Ok(()), "seed {} fails without {bug:?} too", failure.seed);
    }
}
