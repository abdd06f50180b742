# damaged-folder-fills-with-copies

Found by a model, as tester array.

**How it showed.** Reads of a disk's last segment failed. Each retry of the next batch left another copy, until the array was full.

**Cause.** Each failure began a new segment, and the batch before was read only at the end.

**Fix.** A retry first confirms the batch before it. A new segment follows only the 1st, 2nd, 4th, 8th failure and so on, and the others repeat the same bytes. Deleting a failed segment would be unsafe, since a reopen may have taken it as its base.

**Test.** The script of this name in crates/lab/tests/known_issues, and `a_batch_that_keeps_failing_leaves_few_copies` in crates/disk/tests/hosts.

**Cost.** A flush that fails all day still leaves about 17 copies. This is not measured.
