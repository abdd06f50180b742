# check-lists-no-range-for-lost-trim

Found by a model that tested the store.

**How it showed.** After a volume had lost a trim, drains advised writing the blocks again that `disk check` lists. It listed none.

**Cause.** The check listed only unreadable ranges, and zeros are served without a read.

**Fix.** It lists those ranges apart, as `not_zeroed`.

**Test.** `crates/lab/tests/regressions/stored/check-lists-no-range-for-lost-trim`, and `a_check_lists_a_trim_that_the_volume_has_lost` in `crates/store/tests`.

**Cost.** None.
