# A last host's flag stops a disk whose owner is back (open)

**How it showed.** A disk's owner stood still, and the only other host took the disk over. The array was full, so that host's batch failed. Then it hung in turn. The first owner ran again with its whole log,
a spare host came, and the array had room. The guest's reads hung, waiting for the second host's fence (P38). On an array of 100 ms that is not full, the same happens if the second host hangs during its batch.
Before [the last host logged](last-host-never-logs.md), the disk was served in both cases.

**Found by** a tester of that fix.

**Cause.** `Owner::must_log_before_fence` now sets *fence first* in any takeover without peers, once the oldest write is due. Only a finished batch or step 5 clears it, so on a full array it stays until peers come.
A takeover that finds the flag fences everyone first (R23).

**An attempt.** The flag was set only for the new ring's note, after its batch. The script then passed, but [writes were lost](last-batch-gets-no-note-without-etcd.md) if etcd stopped during the batch, so that was undone.

**A fix to try.** Reserve the new ring's room before setting the flag, so that an array that refuses the batch leaves the record alone. The time of one batch would remain.

**Test.** `regressions/operating/last-hosts-flag-stops-disk`.
