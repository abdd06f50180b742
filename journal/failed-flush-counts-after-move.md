# A batch whose flush had failed counted for the next owner

**How it showed.** A redo log's flushes failed, and the VM was moved. The new owner showed nothing unlogged. After the storage had dropped its cache, one crash lost the writes.

**Cause.** After a failed flush the blocks stay readable for a while, and the next flush succeeds without them. The takeover flushed, read the batch, and counted it.

**Fix** (R17, `takeover/rewrite.rs`). Only a chain's last batch can be in that state. If no mark covers it, the takeover reads it, writes it back, flushes, and then reads the chain anew.
That works after a handover, a crash and a reopen alike. Leaving the batch out would do only after a handover: after a crash it may have been logged and half applied, unknown to the peers.

**Test.** `a_batch_whose_flush_has_failed_is_written_again_by_the_next_owner`, on an array that treats a failed flush as Linux does.

**Cost.** Such a takeover reads and writes one batch, and reads the whole chain again without the bookmark, before it serves. That is most reopens, and moves or crashes that fall between a batch's
last write and the news of its flush. It waits while the redo log takes no writes, as on a full array that copies on write.

**Its twin.** A note whose flush has failed is believed too. The other slot covers for that, except for a ring's first note, which goes to both at once. Once the cache had dropped that, the
chain ended before its mark. A first note that no mark covers is now copied like a lone one (R32), and until then no host is told that it may end (R29). That is one more write and flush in such a takeover.
`a_rings_first_note_whose_flush_has_failed_is_written_again_by_the_next_owner` and `without_etcd_no_host_ends_on_the_strength_of_a_note_that_has_yet_to_be_copied` show it.

**What the fix broke.** Rivals leave a takeover alone while it gets further, and the rewriting didn't count as that. So two hosts deposed each other for ever over a long batch on a slow array. And a
host whose writes failed read the chain again after each try, which did count, so it kept the disk from a sound host for ever. Now the rewriting counts, and nothing does after a try that has failed.
The tests are `a_takeover_that_writes_a_long_batch_again_ends_although_another_host_waits_to_read` and `a_host_that_cannot_write_the_last_batch_again_gives_way_to_one_that_can`.

**A planted bug.** Copying a first note that is in doubt flushes the redo log too, and so hid `RedoLogNotFlushed` from every seed. That bug now leaves the copy out as well, and 3 of the first 299 seeds find it.
