# A damaged segment hangs a write-through guest

**Found by** a model, as tester `plain`.

**How it showed.** One logged block rotted before its write-back. Writes to other blocks reached the volume, and were never answered.

**Cause.** A write waited until the volume had everything up to its position. A job that failed was also tried again before the checkpoint that would have given it the new writes.

**Fix.** Once a job has failed, a write is also answered when the map that counts shows its own blocks in the volume. `written_back` keeps its meaning, so a drain still doesn't succeed.
After a failure an awaited checkpoint comes first, and a pass that has only bad blocks left ends.

**Cost.** While the bad block is there, each write also waits for one failing job. Not measured. A migration's destination that repeats bytes before its handover still waits for all blocks.

**Test.** `regressions/upkeep/damaged-segment-hangs-write-through-guest`.
