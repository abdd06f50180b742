//! R13 in the simulator.

use blockpool_sim::{INDEX_SEEDS, search};

#[test]
fn the_promises_hold_while_indexes_are_damaged_and_images_rot() {
    let findings = search(INDEX_SEEDS.start..INDEX_SEEDS.start + 1_500, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}
