# trim-behind-one-write-frees-nothing

Found by a model that tested the limits.

**How it showed.** On a full array, a trim of 200 MiB waited for good behind one earlier write of 4 KiB.

**Cause.** Batches go in order, and one could spend the reserve only for its own trims.

**Fix.** A batch also spends it if the cuts up to some later trim free more than they take, and fit (`room::leads_to_trims`). Those batches leave the last 2 MiB to the trim.

**Test.** `crates/lab/tests/regressions/late_writes/trim-behind-one-write-frees-nothing`, and `reserve::writes_before_a_trim_spend_the_reserve_only_if_they_fit_and_the_trim_frees_more` in `crates/disk/tests/hosts`.

**Cost.** A trim still waits behind more writes than the reserve holds.
