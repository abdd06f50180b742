# trim-behind-one-write-frees-nothing

Found by a model that tested the limits.

**How it showed.** On a full array, a trim of 200 MiB waited for good behind one earlier write of 4 KiB.

**Cause.** Batches go in order, and one could spend the reserve only for its own trims.

**An attempt, undone** (12b209e1). A batch also spent it if the cuts up to some later trim freed more than they took. That [lost data](trim-of-compressed-data-spends-reserve.md), since a trim of compressed blocks frees little. A fix must count the bytes that really come back, and so leave out what a snapshot or a thick volume keeps.

**Test.** `crates/lab/tests/known_issues/trim-behind-one-write-frees-nothing`, and `reserve::writes_before_a_trim_spend_the_reserve_only_if_they_fit_and_the_trim_frees_more` in `crates/disk/tests/hosts`. Both are expected to fail.
