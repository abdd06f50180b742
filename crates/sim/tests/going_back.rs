//! R25 in the simulator.

use blockpool_sim::{GOING_BACK_SEEDS, search};

#[test]
fn the_promises_hold_when_the_array_or_a_redo_log_is_set_back() {
    let findings = search(GOING_BACK_SEEDS.start..GOING_BACK_SEEDS.start + 2_000, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}
