# A repeated trim kept a drain from ending

**How it showed.** A guest trimmed 128 GiB twice a second. A drain never returned, and one block that was written before it never reached the volume.

**Cause.** An entry takes over the age of the oldest entry that it replaces (R15). So each trim was all as old as the last one's unapplied rest, and applying began again at block 0.

**Fix.** A run of more than 128 MiB is entered in up to three pieces. Only the span of the oldest entries that it replaces keeps their age, and that span shrinks with each round.

**Test.** `a_long_trim_that_is_repeated_does_not_start_applying_over` in `redo/tests.rs`.

**Cost.** Up to two more entries for such a run.
