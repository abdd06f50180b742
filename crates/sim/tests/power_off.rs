//! R20 in the simulator: an array that can't fence, and a fence agent that really ends the host.

use blockpool_sim::{DEAD_RACK_SEEDS, FENCE_AGENT_SEEDS, run, search, suite};

#[test]
fn no_mix_of_faults_makes_the_fence_agent_lose_a_log_or_end_a_host_that_answers() {
    let findings = search(suite::FENCE_AGENT, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    assert!(findings.power_cuts > findings.seeds / 2, "the agent ran too seldom to prove anything");
}

#[test]
fn a_dead_host_or_rack_fails_over_unattended() {
    let findings = search(DEAD_RACK_SEEDS..DEAD_RACK_SEEDS + 300, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
    assert!(findings.power_cuts > findings.seeds / 2, "the agent ran too seldom to prove anything");
}

#[test]
fn a_seed_with_a_fence_agent_replays_exactly() {
    for seed in FENCE_AGENT_SEEDS..FENCE_AGENT_SEEDS + 10 {
        let on_another_thread = std::thread::spawn(move || run(seed, true)).join().unwrap();
        assert!(run(seed, true) == on_another_thread, "seed {seed} ran differently");
    }
}
