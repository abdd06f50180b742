# A backup's host that wakes from a pause takes the disk from an active guest (open)

**How it shows.** A guest's host has lost its path to the array, and a backup's read on another host waits for it. The backup's daemon is paused for 12 s. When it wakes it takes the disk,
and the guest's writes wait until the path is back. That breaks P45. Nothing is lost or wrong. A tester of [the fix for a backup's takeover](backup-stops-writes.md) found it.

**Likely cause.** The last `InUse` has aged during the pause, and `step_without_ownership` decides on a takeover before it repeats the read. A link that is down has the same effect after 1 s.

**A fix to try.** Count only time in which this host has been asking: after a gap in its own steps, begin the wait again.

**Test.** `known_issues/paused-backup-stops-writes` is expected to fail.
