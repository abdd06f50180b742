# check-calls-running-disk-damaged

Found by a model that tested the operator's commands.

**How it showed.** With no fault, `disk check` of a busy disk sometimes said "damaged, 0 B unreadable" and named a `.header`.

**Cause.** A check reads the recorded position. The owner deletes that checkpoint's header once a later checkpoint counts, which may be 4 s before it records that.

**Fix.** A file that is gone is no damage if no block is lost by it, and the folder has a later checkpoint.

**Test.** `crates/lab/tests/regressions/stored/check-calls-running-disk-damaged`, and `a_check_misses_no_header_that_a_later_checkpoint_has_replaced` in `crates/store/tests`.

**Cost.** One more listing, if a check finds anything.
