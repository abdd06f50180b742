# What an interrupted import has left is imported through another path

**How it showed.** An import is killed, and its file on the array is imported through a loop device, or by its hidden name. Half of that image is zeros. Found by a tester of [the earlier fix](import-takes-incomplete-copy.md).

**Promise.** P50.

**Cause.** `ensure_is_filled` asks only about the array's file of the same name as the source.

**Fix.** It compares the source with every volume of the array.

**Cost.** One more look at each volume for each import.

**Test.** `regressions/names/incomplete-copy-has-other-path`.
