# While etcd is down, one failed flush of a volume stops a write-through disk (open)

**How it shows.** etcd is down, and one flush of a disk's volume fails. A write-through disk's writes then wait until etcd is back. Nothing is lost. By reading, any other disk is no longer applied, and its writes wait once its ring is full.

**Found by** a tester of [the fix for failed flushes](failed-write-stops-logging-without-etcd.md). The bug is older than that fix.

**Promise.** P44: while etcd is down, disks in use go on.

**Cause.** `Owner::forget_failed_flush` covers only the redo log. The volume stays in doubt until the next session, which etcd must record.

**The fix to try.** Forget it for the volume too, while there is neither a pass that applies nor a round with direct writes. That needs every write to the volume since its last good flush to be made again.

**Test.** `known_issues/failed-volume-flush-waits-for-etcd`.
