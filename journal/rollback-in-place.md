# Files that went back in place were served, merged into writes and drained

**How it showed.** A NAS reverted a disk's files under a connected guest, which then read old data. A partial write kept that data even after the files were put right.
A disk that was being written lost drained data, and `drain` exited 0.

**Cause.** No session ends and no mount changes, so an owner looked at its redo log only for a drain or a first client. By then it had written new landmarks on top of the old copy.

**Fix.** R34. A read of the volume, and a round's writes, count only after a check that began afterwards has found the owner's own note or last header, and [a witness on the volume](old-volume-passes.md).
A note that has landed on the old copy is erased before the takeover, since it would hide the gap.

| Option | Verdict |
|---|---|
| Check every few seconds | Shortens the time of wrong reads, and doesn't end it |
| Compare times of modification or inodes | A `chmod`, a copy of the current files or NFS's attribute cache would mislead it, and a LUN has none |
| Check after each read and round, once for all who wait | Chosen |

**Tests.** [`rollback-in-place`](../crates/lab/tests/known_issues/rollback-in-place), `crates/log/tests/corners/rollbacks.rs`, and the simulator's seeds from `ROLLBACK_SEEDS`, which overwrite the array, a volume or a
redo log in place. The simulator no longer excuses a drain whose note an old redo log has overwritten.

The checks make up for the planted bugs `RemountIgnored`, `MapTrustedAfterRemount`, `StaleReadEntersMap` and `BareMountIsArray` in the seeds that found them.
So planting one of those now also switches off the checks that would hide it.

**Cost.** A read of the volume takes one more round trip, with up to three small reads that concurrent reads share. A round's check runs beside its flush, so a durable flush takes no longer.
Five bounds in `crates/sim/tests/pacing.rs` have moved, none of them in a test with a fault:

| Under a burst | Bound before | Measured | Bound now |
|---|--:|--:|--:|
| p99 of reads, in two tests | 15 ms | 15.4 to 17.3 ms | 18 ms |
| Least share of a writer, with jitter | 2.8 | 2.57 | 2.5 |
| The same on 120 hosts | 2.0 | 1.90 | 1.85 |
| Oldest dirty block on long paths | 60 s | 62.8 s | 65 s |

The readers there have disks that were never written, and so need no check themselves. Written disks pay more.

**What is left.**

- A rollback that is undone between a read and its check, for a block whose fingerprint the owner doesn't remember. Both reads then look as they would without it, so [only a stored hash for each block could tell](old-volume-passes.md#what-cant-be-told-apart). [An attempt at that failed](old-volume-passes.md#tried-a-stored-hash-of-each-block).
  `a_rollback_that_is_undone_between_a_read_and_its_check_is_noticed` is expected to fail.
- An owner that crashes before it has erased such a note leaves only the witnesses to show the gap.
- While a disk waits, its guest's writes are acknowledged from memory and not logged.
