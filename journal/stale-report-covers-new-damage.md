# A report of damage that had been put right covered new damage

**How it showed.** A drain told of an old copy of a redo log. That was put right, and the disk was written and drained. Much later another old copy turned up, and the first reopen went back to it.

**Found by** a tester of [the fix for a first reopen](first-reopen-takes-more.md).

**Cause.** Only a reopen or the disk's removal ended the note in etcd.

**Fix** (R28, `commands/drain.rs`). A drain that succeeds for a disk deletes its note, and so does the one that ends a reopen. A reopen that was paused meanwhile then made the note again, which `interrupted_commands` found. So none is made for a record from before the last reopen.

**Test.** The known issues' script `stale-report-covers-new-damage`.

**Cost.** One more read of etcd for each drain, and a write for each disk that has a note or is reopened.

**What it left.** If damage was put right and no drain followed, its note stayed, and [covered later damage of that kind](undrained-report-covers-new-damage.md).
