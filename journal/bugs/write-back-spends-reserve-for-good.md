# write-back-spends-reserve-for-good

Found by a model that tested the limits.

**How it showed.** A thin plain disk with data that compresses well was written back on a nearly full array, and the reserve was gone for good. A later shutdown lost other disks' last writes.

**Cause.** A round counted the reserve as free, since the emptied segments give their room back. A compressed segment gives back only a part. A round that empties no segment had no budget at all.

**Fix.** What a round takes beyond its segments' size must fit into the room beside the reserve, at its start and at each step (`upkeep/budget.rs`). While the reserve is short there is no such room. My first fix missed the rounds that empty no segment, which the short script showed.

**Test.** `write-back-spends-reserve-for-good` and the shorter `compressed-write-back-leaves-reserve`, in `crates/lab/tests/regressions/late_writes`. The first one no longer demands that its drain ends, since the data fits only with the reserve.

**Cost.** Such a drain now waits for room.
