# Two hosts took a disk from each other for ever

**How it showed.** With no fault, a takeover had a minute's worth to log while a read waited on another host. Neither client was ever answered.

**Cause.** A host left another's takeover alone for at most 32 s. Each takeover begins from nothing, so a longer one never ended.

**Fix.** A host that waits asks its rival whether it is getting further, and starts its wait again if so. A takeover is getting further if, in the last 5 s,
it has read from a sound redo log, written entries, or had a peer take a copy. One that is stuck is interrupted as before.

**Test.** `a_takeover_that_takes_minutes_ends_although_another_host_waits_to_read`, in `crates/log/tests/corners/moves.rs`. Without the fix the epoch reaches 23 in ten minutes, and nobody is served.

**A bug of the first fix.** A retry counted as getting further, and retries come every 5 s. So a host that could read but not write, or write but not flush, kept the disk for ever, also from
a guest that had been restarted on a sound host. Nothing counts now from a failure until the next success. `a_takeover_that_keeps_reading_a_batch_that_it_cannot_write_again_is_interrupted` and
`a_takeover_that_keeps_writing_a_slice_that_it_cannot_flush_is_interrupted` show it.

**Cost.** Two messages (protocol 13). A guest now waits for a slow host's takeover even if its own host would have been quicker.
