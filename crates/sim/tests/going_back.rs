//! R25 in the simulator.

use blockpool_sim::{search, suite};

#[test]
fn the_promises_hold_when_the_array_or_a_redo_log_is_set_back() {
    let findings = search(suite::GOING_BACK, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}
