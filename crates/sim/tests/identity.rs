//! R19 in the simulator.

use blockpool_sim::{search, suite};

#[test]
fn the_promises_hold_while_mounts_go_missing_and_names_are_reused() {
    let findings = search(suite::IDENTITY, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}
