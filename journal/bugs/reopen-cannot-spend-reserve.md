# reopen-cannot-spend-reserve

Found by a model that tested a site's operation.

**How it showed.** After a power cut amid a batch, `disk reopen` failed on a full array, although the reserve was whole.

**Cause.** Each step had to ask for the reserve, and keeping the given-up files did not.

**Fix.** The reopen has one handle that spends the reserve. Its copies of a home volume's blocks may be large, so they leave the last 2 MiB, as spare copies do.

**Test.** `crates/lab/tests/regressions/late_writes/reopen-cannot-spend-reserve`.

**Cost.** None known.
