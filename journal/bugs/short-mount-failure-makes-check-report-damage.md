# short-mount-failure-makes-check-report-damage

Found by a model that tested the operator's commands.

**How it showed.** A mount that failed for half a second made `disk check` call a sound disk damaged.

**Cause.** Each failed read counted as damage, unless one listing at the very end failed too.

**Fix.** A pass in which reads fail is believed only if the next finds the same, and the array answers after each. Otherwise the array is blamed. That also holds for images, for the check before a revert, and for the count of a reopen.

**Test.** `crates/lab/tests/regressions/stored/short-mount-failure-makes-check-report-damage`, and `a_check_finds_no_damage_in_an_array_that_fails_for_a_moment` in `crates/store/tests`.

**Cost.** A disk with a bad sector, and a damaged image, are read twice.
