# mended-array-is-still-blamed

Found by a model, as tester core.

**How it showed.** After a short failure of the array, `status` stayed critical for good.

**Cause.** Recording and sweeping set a trouble that they shared with jobs and fences, and never cleared it.

**Fix.** Each holds its own as a guard, which ends with its success or its task. An unfenced session shows only while the head names it.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_mended_array_is_no_longer_blamed` in crates/disk/tests/hosts.

**Cost.** None.
