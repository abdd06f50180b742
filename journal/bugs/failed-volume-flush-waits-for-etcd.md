# While etcd was down, one failed flush of a volume stopped a write-through disk

**How it showed.** etcd was down, and one flush of a disk's volume failed. A write-through disk's writes then waited until etcd was back. Nothing was lost. By reading, any other disk was no longer applied, and its writes waited once its ring was full.

**Found by** a tester of [the fix for failed flushes](../failed-write-stops-logging-without-etcd.md). The bug is older than that fix.

**Promise.** P44: while etcd is down, disks in use go on.

**Cause.** `Owner::forget_failed_flush` covered only the redo log. The volume stayed in doubt until the next session, which etcd must record.

**Fix** (R31). It covers the volume too, while there is neither a round that applies nor a pass of direct writes. A write counts only after its own pass's flush, so later rounds make again all that the failure may have dropped, as they would in a new session.

**Cost.** None is known.

**Test.** `regressions/without_etcd/failed-volume-flush-waits-for-etcd`.

## Again, with the new store

**Cause.** A failed flush ended the session, since Linux reports a lost write only once. Naming another takes a new head, and so etcd.

**Fix.** The session goes on if the writer process has answered the flush. A round of write-back has one flush, fails with it, and begins only when no earlier request is under way. So the next round makes again all that the failure may have dropped, just as it did in a new session.
The list of volumes that could no longer be flushed is gone.

**Tests.** The same script, which failed before, and `without_etcd_what_a_failed_flush_has_dropped_is_written_back_again`.
