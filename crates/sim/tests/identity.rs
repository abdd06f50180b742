//! R19 in the simulator.

use blockpool_sim::{IDENTITY_SEEDS, search};

#[test]
fn the_promises_hold_while_mounts_go_missing_and_names_are_reused() {
    let findings = search(IDENTITY_SEEDS.start..IDENTITY_SEEDS.start + 1_500, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}
