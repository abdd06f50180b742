# Write through starves fingerprints

**Found by** a model, as tester `plain`.

**How it showed.** An adopted write-through disk with a write every few seconds never got fingerprints.

**Cause.** Each awaited write-back cancelled the job, with its pause and all its work.

**Fix.** The job has a turn once in each `redo.interval`, however often it was put off. If a write-back is awaited then, it commits what it has, which is at least one group or 4 MiB.

**Cost.** Until the volume is done, a write-through write or a drain may wait for one such step in each interval. Not measured. `status` still doesn't show what is unchecked.

**Test.** `regressions/fingerprints/write-through-starves-fingerprints`.
