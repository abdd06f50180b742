# A last host's flag stops a disk whose owner is back (partly open)

**How it showed.** A disk's owner stood still, and the only other host took the disk over. The array was full, so that host's batch failed. Then it hung in turn. The first owner ran again with its whole log,
a spare host came, and the array had room. The guest's reads hung, waiting for the second host's fence (P38). On an array of 100 ms that is not full, the same happens if the second host hangs during its batch.
Before [the last host logged](last-host-never-logs.md), the disk was served in both cases.

**Found by** a tester of that fix.

**Cause.** `Owner::must_log_before_fence` set *fence first* in any takeover without peers, once the oldest write is due. Only a finished batch or step 5 cleared it, so on a full array it stayed until peers came.
A takeover that finds the flag fences everyone first (R23).

**Fix.** The first batch of a new ring is in no chain until its note has landed. So the owner now has the record list its ring, writes the batch, and sets the flag only for the note (`Owner::may_write_first_batch`).
An array that refuses the batch leaves the flag alone.

**Cost.** One more swap in such a takeover.

**What is left.** The disk still waits for a host that hangs or loses power under the flag. That lasts from the swap until the note and its block map are flushed and the next swap is made, and longer if the array takes the batch and refuses the note.
An owner that keeps the ring, since no unfenced owner can write there, still needs the flag for its batch.

The flag can't just be dropped. That host's note may land late, with a batch that differs from its successor's log in a write that was never answered. The successor would have to hide that note with one
of its own before it serves, and to know that the host has written nothing but its ring. That has not been built.

**Tests.** `known_issues/last-hosts-flag-stops-disk`, and `a_last_host_that_hangs_in_its_…` in `corners/shutdown.rs`. The one for the note is expected to fail.
