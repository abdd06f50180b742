# A redo log that was put right during a takeover's first reading

**How it showed.** Old copies of 30 redo logs were replaced by the right ones while their disks were being opened, on a mount that can't punch holes. Some disks later waited for good, and a reopen lost a flushed write.

**Cause.** The takeover had read the old copy's note, which led through the right ring as far as the record's mark. The owner went on from there, and the right note didn't lead to its batches.
Only a reopened disk's notes were read a second time.

**Fix** (R25). The notes are read again after every chain that is not empty, and a change starts the reading afresh. That includes handovers, since an old note voids the bookmark.

**Test.** `a_redo_log_that_is_put_right_during_the_first_reading_is_never_continued_from_the_old_note` repairs it at each of 20 moments.

**Cost.** One more read of the array in each takeover or handover of a disk with a backlog.

**What it uncovered.** With that read, a takeover on an array of 400 ms outlasted a rival's patience in the simulator's seed 71303511. Hosts whose forwarded reads had waited through it then deposed each new
owner within 0.3 s, for ever. A read's wait now counts only from when the owner began to serve (`takeover_trigger.rs`).
