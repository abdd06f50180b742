# sizeless-array-counts-as-full

Found by a model that tested against earlier releases.

**How it showed.** On a mount that reports no size, hosts acknowledged writes and never logged one.

**Cause.** A size of 0 came with 0 free bytes, and a batch that seems not to fit is not tried.

**Fix.** All planning goes by `Room::usable_bytes`, which is unlimited for such a mount: batches, the cleaner, write-back, the reserve and `recover`. A refused write shows that it is full.

**Test.** `crates/lab/tests/regressions/late_writes/sizeless-array-counts-as-full`.

**Cost.** The reserve stays at 4 MiB there, as under a hidden quota.
