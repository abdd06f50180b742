# A rollback in the middle of a round loses some of its writes

**How it showed.** A volume went back in place between two writes of a round, to a copy that had all earlier rounds. The round counted, a note passed it, and then neither file had both writes. A review of R34 found that.
The simulator found its twin in the redo log while a fix was being tried: a rollback took a round's note and not its batch, and the disk waited whichever file it was given. A batch can lose its first write in the same way.

**Cause.** A round's checks read only what earlier rounds have written. Its own first block is read by a later check, when it is too late to write it again.

**Tests.** `a_rollback_in_the_middle_of_a_round_loses_nothing`, and the two that follow it, for direct writes and for a batch. The one for direct writes passes, and the other two are expected to fail.

**Fix for direct writes** (R34, `destage/read_back.rs`). A block of the first of them to end is read beside their flush. If that succeeds and the block is missing, the round doesn't count, and the volume is
treated as for a missing witness that the chain has: the owner takes the disk over from itself and writes them again, or waits if earlier rounds are gone too or no witness of them is left.
It costs one read for each pass with several direct writes. It is a sample: it misses a rollback to a copy that has that block, and one whose read fails. If only zeros had been applied before, no earlier witness is left, and the disk waits for the operator.

**What was tried for the rest.** The round's earliest write is read back beside its flush, and the round counts only if that is there. A miss counts only once the flush has succeeded, since an array that restarts may drop what is not flushed.
On the volume the owner then takes the disk over from itself, and on the redo log it repeats the round. Each form passed the tests for what it reads back, and failed one of `crates/sim/tests/pacing.rs`:

| What is read back | Fairness in `a_killed_hosts_logs_do_not_stop_…`, seeds 5 and 8 (bound 0.9) | Longest write in a tenfold burst of 20 s (bound 0.05 s) |
|---|---|---|
| Nothing | 0.906 and 0.902. Seeds 1 and 2 give 0.897 and 0.896 | 0 s |
| The volume, besides the later check's read | 0.889 and 0.891 | Within the bound |
| The volume, in the place of that read | 0.892 and 0.903 | 0 s |
| That, and a round's note and its batch's first write | 0.907 and 0.892 | 2.8 s, for a reason that has not been found |

The third form adds no read, and its fairness is within what other seeds give without it. It also failed seed 402653196 of `going_back.rs`, with `NotDrained`, which has not been explained.

One case [has been fixed](rollback-takes-early-note.md).

**A second attempt** tried forms that spare a slowed writer the read. The tests were stopped at the first failures.

| Form | Fairness, seeds 5 and 8 | What failed |
|---|---|---|
| The volume is read back in the place of the later read | 0.892 with seed 5 | That, and `hosts_on_long_and_noisy_paths_keep_up` |
| That, and the earliest write of a round on the redo log | 0.889 with seed 5 | Both, and the tenfold burst |
| The volume is read back only while its writer isn't slowed, which leaves the bug under load | 0.908 and 0.905 | On the long and noisy paths the oldest write is 72.8 s old. The bound is 70 s, and it was 67.8 s |
| No note passes a round of applying until the next round's check has read its first witness. Only the last round asks for a check | 0.891 with the first seed that failed | That, and `a_successor_that_lacks_the_newest_note_waits_for_the_fence` |

The last form adds no read while rounds follow each other, and passed `going_back.rs`. Any change to the requests of that burst draws its fairness anew, and the bound lies within the spread of its seeds.
So a fix for applying or for batches probably has to wait until the pacer is fairer there.
