# After a recovery, reopen gave up a redo log that only its own machine missed

**How it showed.** Found by reading, and then reproduced. After `recover --accept-data-loss`, `disk reopen --all` on a machine that couldn't find one redo log replaced it, with its durably flushed writes.

**Cause.** A host must miss a redo log too, except after an interrupted replacement. That was known by a record with no logged mark and no finished takeover, which a recovery leaves too.

**Fix** (R28). A replacement's identity ends in the token of its reopen, and only such a redo log gets the exception.

**Test.** `reopening::a_redo_log_that_only_the_operators_machine_misses_after_a_recovery_is_kept`.

**Cost.** Such an identity has 32 random bits instead of 64.
