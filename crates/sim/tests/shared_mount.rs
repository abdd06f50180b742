//! An array that can't fence: a session ends only when its holder gives it up, or is reported off (R12).

use blockpool_sim::{DEAD_RACK_SEEDS, SHARED_MOUNT_SEEDS, Situation, run, search, suite};

#[test]
fn no_mix_of_faults_breaks_a_promise_on_a_shared_mount() {
    let findings = search(suite::SHARED_MOUNT, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    // Most crashes leave a writer process that gives its sessions up, and so need no report.
    assert!(findings.reached[&Situation::RingOpened] > findings.seeds / 2, "{:?}", findings.reached);
    assert!(findings.reached[&Situation::HostReportedOff] > findings.seeds / 10, "{:?}", findings.reached);
}

#[test]
fn a_dead_host_or_rack_fails_over_unattended() {
    let findings = search(DEAD_RACK_SEEDS..DEAD_RACK_SEEDS + 300, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    assert!(findings.reached[&Situation::HostReportedOff] > findings.seeds / 2, "{:?}", findings.reached);
}

#[test]
fn a_seed_with_a_shared_mount_replays_exactly() {
    for seed in SHARED_MOUNT_SEEDS..SHARED_MOUNT_SEEDS + 10 {
        let on_another_thread = std::thread::spawn(move || run(seed, true)).join().unwrap();
        assert!(run(seed, true) == on_another_thread, "seed {seed} ran differently");
    }
}
