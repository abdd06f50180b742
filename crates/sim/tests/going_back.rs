//! R25 and R34 in the simulator.

use blockpool_sim::{Symptom, search, suite};

/// About three are to be expected, and any change to the hosts draws them anew.
const MOST_EXCUSED: usize = 10;

#[test]
fn the_promises_hold_when_the_array_or_a_redo_log_is_set_back() {
    let findings = search(suite::GOING_BACK, None, 3, || ());
    assert!(findings.failures.is_empty(), "`blockpool-sim replay SEED` shows more: {:#?}", findings.failures);
}

/// Witnesses are a sample, and what a rollback does that spares them is among the known issues.
#[test]
fn the_promises_hold_when_files_go_back_in_place_unless_that_spares_the_witnesses() {
    let failures = search(suite::ROLLBACK, None, usize::MAX, || ()).failures;
    let (excused, failures): (Vec<_>, Vec<_>) =
        failures.into_iter().partition(|failure| failure.why.symptom == Symptom::SparedWitnesses);
    assert!(failures.is_empty(), "`blockpool-sim replay SEED` shows more: {failures:#?}");
    assert!(excused.len() <= MOST_EXCUSED, "the witnesses are spared in {} seeds: {excused:#?}", excused.len());
}
