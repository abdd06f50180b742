# The writes that a reopen took over could undo a drain

**How it showed.** A review of [that step](bad-header-costs-the-chain.md) suspected two cases, and a test showed each. In both, a block of an old copy of the redo log replaced a drained one.

1. The copy was also damaged, and a full array cut the reopen short. The next run took over what the first had left out. A LUN that `recover` had held back was open to the same.
2. The copy was put back in place, and the owner wrote one more batch on top before it noticed (R34). The gap passed for a lost header.

**Cause.** A copy counted as old only if its last header was before the record's mark. The first run's swap clears that mark, and the batch on top lies beyond it.

**Fix (R18).** The swap keeps the mark in another field of the record. Nothing is taken over from before a missing batch that this mark covers and the note's doesn't.
Nor is anything for a disk that waits because its volume or its redo log seems old.

**Tests.** `a_reopen_that_a_full_array_has_cut_short_…` end to end, and `nothing_of_an_old_copy_is_carried_over_…` in `redo/tests.rs`.

**Cost.** The record has one more field. A header that is merely lost looks the same, if no note covers its batch and the disk has moved since. The batches before it are then given up too.

**Left.** A record that `recover` has made has no mark, so any copy passes then (R25), unless the volume is a LUN.
