# A drain rested on a note that had gone back while it waited to count

**How it showed.** Seed 402654935 of the simulator's rollbacks, after a change to sessions had drawn the seeds anew. An owner without a lease had flushed a note, and waited 3 s for etcd to confirm its ownership (R23).
Meanwhile the redo log went back in place to just before that note. A drain was asked for after that, and succeeded, although the note on the array didn't list a drained block.

**Cause.** A drain makes the owner check the redo log (R25), but a check looks only for the note that counts. That one was still there.

**Fix.** A check that is asked for while a note waits is made again once the note counts (`Continuity::note_counted`). It costs one round of reads in that case.

**Test.** `a_drain_does_not_rest_on_a_note_…` in `corners/rollbacks.rs`.
