# Two tests of space detached in the middle of a batch

**Found** by a full run, and traced by a model as tester flakes. `a_disk_that_mkfs_has_trimmed_…` failed in 1 of 24 runs.

**Cause.** The test wrote 16 MiB and detached at once. A detach begins a new epoch, which stores the unfinished batch again: up to 4 MiB, where the test allows 2.
That is within P29, so the test measured something that it didn't mean to. `a_stream_is_written_once` had the same order.

| Order | Runs with blocks stored twice | Excess over the data |
|---|---|---|
| Write, detach, drain | 18 of 20 | 320 to 4,232 KiB |
| Write, drain, detach | 0 of 20 | 320 KiB |

**Fix.** Both drain before they detach. Their limits and their data are as before, and the product is unchanged.
