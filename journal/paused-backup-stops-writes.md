# A backup's host that woke from a pause took the disk from an active guest

**How it showed.** A guest's host had lost its path to the array, and a backup's read on another host waited for it. The backup's daemon was paused for 12 s. When it woke it took the disk,
and the guest's writes waited until the path was back. That broke P45. Nothing was lost or wrong. A tester of [the fix for a backup's takeover](backup-stops-writes.md) found it.

**Cause.** The last `InUse` had aged during the pause, and `step_without_ownership` decided on a takeover before it repeated the read.

**Fix.** A read is repeated every 500 ms. If one hasn't been for 2 s, its host was paused, and its wait begins again (`Forwards::restart_waits_after_pause`).

**Cost.** After a pause of its own host, a VM that has moved and only reads waits up to 10 s longer for an owner that is alive and doesn't answer.

**Limits.** A backup's host whose link to the owner is down for 1 s still takes the disk, since it can't tell that from the owner's death.

**Tests.** `regressions/clients/paused-backup-stops-writes`, and `a_backups_host_that_wakes_…` in `corners/backups.rs`.
