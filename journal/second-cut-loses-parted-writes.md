# A second power cut lost writes that a shutdown had saved

**How it showed.** etcd and a disk's owner died, and the other hosts were shut down, so the peer saved the disk's last writes in a parting log. The site started again, a guest read those writes, and the power was cut. The reopen
then lost them, 28 s after they were written, and removed the file that still had them. They could have been days old. The window is short: on an array of 20 ms a cut right after the guest's first read lost them, and one 0.3 s later didn't. By reading,
it lasted for as long as the array took no batch. The test holds that batch back to fix the instant. Found by a tester of the operator's tools.

**Promise.** P35: a reopened disk is at most 10 s older than the loss. And the guide: a shutdown without a drain loses nothing.

**Cause.** A takeover that found N peers dropped the parting logs from the record in step 5 (`drop_spent_parting_logs`), while their writes were only in memory. A saved log of `recover` was logged before that step, and a
parting log was not.

**Fix.** If the record names a parting log that has entries, the new owner logs what it has inherited before step 5 (`Owner::owes_saved_log`). It sets the flag *fence first* for that, as for a disk that outruns its batches, so it needs no fence.
The record names the files until the batch has been flushed. The other way, to keep them named past step 5, would need a reopen that reads them, and that knows whether they were the whole log.

**Cost.** Such a disk is served one swap and one batch later, and not at all while the array takes no batch for it. If it changes hosts under the flag, the next takeover waits for [that host's fence](move-after-parting-waits-for-fence.md) (R23).

**Tests.** `second-cut-loses-parted-writes`, and `parted_writes_outlive_a_power_cut_…` in `corners/shutdown.rs`, which cuts the power after each step, with and without the dead owner's fence.
